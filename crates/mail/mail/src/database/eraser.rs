//! Blanks free pages, so that deleted mail leaves the disks: journal/erasing.md.
//!
//! A deleted account's pages are blanked as they are freed. All others are left to a *round* over
//! the free pages every few hours, since new mail takes most of them before that.
//!
//! A change of active puts neither off. A stored note says that a deleted account's pages
//! are not blank yet, and an active that finds it begins a round at once. And each copy keeps
//! its time to the next round, and its place in one, through all its roles.
//!
//! With `return_space`, free pages that the database can spare go back to the file system on the way.

use std::mem::{replace, take};
use std::time::Duration;

use candor_replica::Replica;
use candor_store::{JobId, PageId, Position, WritePages};
use candor_tree::space::erase;
use roaring::RoaringBitmap;

use crate::account::returned_pages::give_back;
use crate::job::Result;
use crate::job::stop::unless_damaged;
use crate::request::receipts::{BLANKING_OWED, TREE};

/// 4 MiB a second. A round over 200 GB of free pages then takes 14 hours.
const STEP_PAGES: usize = 64;
const STEP_EVERY: Duration = Duration::from_millis(250);
/// The calls that waited for a new active go first.
const NEW_ACTIVE_DELAY: Duration = Duration::from_secs(10);
/// A node that has just started has a cold cache, and often a copy to bring up to date.
pub(super) const FIRST_ROUND_AFTER: Duration = Duration::from_secs(15 * 60);
pub(super) const REST_BETWEEN_ROUNDS: Duration = Duration::from_secs(6 * 3600);

/// All its times are in the time served.
pub(super) struct Eraser {
    /// These were just freed, so they need no reading.
    freed: RoaringBitmap,
    note: Note,
    round: Option<Round>,
    /// As of the last patrol.
    served: Duration,
    next_round: Duration,
    next_step: Duration,
    /// The free pages that the latest round has seen blank, or made so.
    blank: RoaringBitmap,
    /// What was committed when that round began.
    last_round: Position,
}

/// What this active knows of the stored note.
#[derive(Clone, Copy, PartialEq)]
enum Note {
    Unseen,
    /// An earlier active left it, so only a round can find the pages.
    NeedsRound,
    InRound,
    /// It can go once the pages that this active has freed are blank.
    NeedsFreedPages,
}

struct Round {
    was_blank: RoaringBitmap,
    /// A page that was blank in the round before, and is no newer than this, still is.
    unchanged_through: Position,
    /// The groups of pages that are left. Absent until they have been counted.
    groups: Option<Vec<u32>>,
    to_read: RoaringBitmap,
}

impl Default for Eraser {
    fn default() -> Self {
        Self {
            freed: RoaringBitmap::new(),
            note: Note::Unseen,
            round: None,
            served: Duration::ZERO,
            next_round: FIRST_ROUND_AFTER,
            next_step: Duration::ZERO,
            blank: RoaringBitmap::new(),
            last_round: Position::START,
        }
    }
}

impl Eraser {
    /// The time served begins again. What it blanked last may never be committed, so it forgets what is blank.
    pub fn after_change_of_role(self) -> Self {
        let forget = |round| Round {
            was_blank: RoaringBitmap::new(),
            ..round
        };
        Self {
            freed: self.freed,
            round: self.round.map(forget),
            next_round: (self.next_round.saturating_sub(self.served)).max(NEW_ACTIVE_DELAY),
            ..Self::default()
        }
    }

    /// `was_noted` is what [`note_owed_blanking`] returned.
    pub fn blank_soon(&mut self, freed: Vec<PageId>, was_noted: bool) {
        self.note = match self.note {
            Note::Unseen if was_noted => Note::NeedsRound,
            Note::Unseen if !freed.is_empty() => Note::NeedsFreedPages,
            known => known,
        };
        self.freed.extend(freed.into_iter().map(|page| page.0));
    }

    pub fn note_time(&mut self, served: Duration) {
        self.served = served;
    }

    pub fn begin_round_if_due(&mut self, committed: Position) {
        let is_owed = self.note == Note::NeedsRound;
        if self.round.is_none() && (is_owed || self.served >= self.next_round) {
            if is_owed {
                self.note = Note::InRound;
            }
            self.round = Some(Round {
                was_blank: take(&mut self.blank),
                unchanged_through: replace(&mut self.last_round, committed),
                groups: None,
                to_read: RoaringBitmap::new(),
            });
        }
    }

    pub fn has_work(&self) -> bool {
        self.round.is_some() || !self.freed.is_empty() || self.note == Note::NeedsFreedPages
    }

    pub fn is_step_due(&self, served: Duration) -> bool {
        self.has_work() && served >= self.next_step
    }

    /// After an error, take the step again, or call [`Self::pass_over_step`].
    pub fn step(
        &mut self,
        replica: &mut Replica,
        job: JobId,
        served: Duration,
        return_space: bool,
    ) -> Result<()> {
        self.next_step = served + STEP_EVERY;
        let identity = replica.store().config().identity;
        let offer = |pages: &mut dyn WritePages, batch: &[PageId]| match return_space {
            true => give_back(pages, identity, batch),
            false => Ok(()),
        };
        if !self.freed.is_empty() {
            let batch = first_pages(&self.freed);
            replica.write(job, |pages| {
                erase::blank(pages, &batch)?;
                offer(pages, &batch)
            })?;
        } else if self.note == Note::NeedsFreedPages {
            replica.write(job, |pages| TREE.delete(pages, BLANKING_OWED))?;
        } else if let Some(round) = &mut self.round {
            match &round.groups {
                None => {
                    round.groups = Some(list_groups(replica, job)?);
                    return Ok(());
                }
                Some(_) if !round.to_read.is_empty() => {
                    let batch = first_pages(&round.to_read);
                    let blank = replica.write(job, |pages| {
                        let blank = erase::blank_if_needed(pages, &batch)?;
                        offer(pages, &batch).map(|()| blank)
                    })?;
                    self.blank.extend(blank.into_iter().map(|page| page.0));
                }
                Some(groups) if let Some(&group) = groups.last() => {
                    let free = replica.read(job, |pages| erase::free_pages_of(pages, group))?;
                    for page in free {
                        let is_blank = round.was_blank.contains(page.0)
                            && replica.store().version(page).position <= round.unchanged_through;
                        match is_blank {
                            true => self.blank.insert(page.0),
                            false => round.to_read.insert(page.0),
                        };
                    }
                    round.groups.as_mut().and_then(Vec::pop);
                    return Ok(());
                }
                Some(_) => {}
            }
        }
        self.pass_over_step(served);
        Ok(())
    }

    /// For a step that needs a damaged page. The next round makes up for it.
    pub fn pass_over_step(&mut self, served: Duration) {
        if !self.freed.is_empty() {
            return self.freed.remove_smallest(STEP_PAGES as u64);
        } else if self.note == Note::NeedsFreedPages {
            self.note = Note::Unseen;
            return;
        }
        let Some(round) = &mut self.round else {
            return;
        };
        if !round.to_read.is_empty() {
            round.to_read.remove_smallest(STEP_PAGES as u64);
        } else if round.groups.as_mut().and_then(Vec::pop).is_none() {
            self.round = None;
            self.next_round = served + REST_BETWEEN_ROUNDS;
            if self.note == Note::InRound {
                self.note = Note::NeedsFreedPages;
            }
        }
    }
}

/// For the transaction that has `freed` those pages of a deleted account. Returns whether the note was there before.
pub(super) fn note_owed_blanking(pages: &mut dyn WritePages, freed: &[PageId]) -> Result<bool> {
    // Freeing must not wait for a repair.
    let is_noted = unless_damaged(
        TREE.get(pages, BLANKING_OWED)
            .map(|it| it.is_some())
            .map_err(Into::into),
    )?;
    if is_noted == Some(false) && !freed.is_empty() {
        TREE.put(pages, BLANKING_OWED, &[])?;
    }
    Ok(is_noted == Some(true))
}

/// Each epoch begins elsewhere, so that frequent failovers leave no group out.
fn list_groups(replica: &mut Replica, job: JobId) -> Result<Vec<u32>> {
    let count = replica.read(job, erase::group_count)?;
    let first = replica.store().end().last.epoch.0 as usize % count.max(1) as usize;
    let mut groups = Vec::from_iter(0..count);
    groups.rotate_left(first);
    Ok(groups)
}

fn first_pages(set: &RoaringBitmap) -> Vec<PageId> {
    set.iter().take(STEP_PAGES).map(PageId).collect()
}
