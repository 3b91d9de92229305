//! Blanks free pages, so that deleted mail leaves the disks: journal/erasing.md.
//!
//! A deleted account's pages are blanked as they are freed. All others are left to a *round* over
//! the free pages every few hours, since new mail takes most of them before that. Nothing of this is
//! stored: whatever one active had left to do, the next finds in its first round.
//! With `return_space`, free pages that the database can spare go back to the file system on the way.

use std::mem::{replace, take};
use std::time::Duration;

use candor_replica::Replica;
use candor_store::{JobId, PageId, Position, WritePages};
use candor_tree::space::erase;
use roaring::RoaringBitmap;

use crate::account::returned_pages::give_back;
use crate::job::Result;

/// 4 MiB a second. A round over 200 GB of free pages then takes 14 hours.
const STEP_PAGES: usize = 64;
const STEP_EVERY: Duration = Duration::from_millis(250);
/// A new active has a cold cache, and often a copy to bring up to date.
pub(super) const FIRST_ROUND_AFTER: Duration = Duration::from_secs(15 * 60);
pub(super) const REST_BETWEEN_ROUNDS: Duration = Duration::from_secs(6 * 3600);

/// All its times are in the time served.
pub(super) struct Eraser {
    /// These were just freed, so they need no reading.
    freed: RoaringBitmap,
    round: Option<Round>,
    next_round: Duration,
    next_step: Duration,
    /// The free pages that the latest round has seen blank, or made so.
    blank: RoaringBitmap,
    /// What was committed when that round began.
    last_round: Position,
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
            round: None,
            next_round: FIRST_ROUND_AFTER,
            next_step: Duration::ZERO,
            blank: RoaringBitmap::new(),
            last_round: Position::START,
        }
    }
}

impl Eraser {
    pub fn blank_soon(&mut self, freed: Vec<PageId>) {
        self.freed.extend(freed.into_iter().map(|page| page.0));
    }

    pub fn begin_round_if_due(&mut self, served: Duration, committed: Position) {
        if self.round.is_none() && served >= self.next_round {
            self.round = Some(Round {
                was_blank: take(&mut self.blank),
                unchanged_through: replace(&mut self.last_round, committed),
                groups: None,
                to_read: RoaringBitmap::new(),
            });
        }
    }

    pub fn has_work(&self) -> bool {
        self.round.is_some() || !self.freed.is_empty()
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
        let offer = |pages: &mut dyn WritePages, batch: &[PageId]| match return_space {
            true => give_back(pages, batch),
            false => Ok(()),
        };
        if !self.freed.is_empty() {
            let batch = first_pages(&self.freed);
            replica.write(job, |pages| {
                erase::blank(pages, &batch)?;
                offer(pages, &batch)
            })?;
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
        }
        let Some(round) = &mut self.round else {
            return;
        };
        if !round.to_read.is_empty() {
            round.to_read.remove_smallest(STEP_PAGES as u64);
        } else if round.groups.as_mut().and_then(Vec::pop).is_none() {
            self.round = None;
            self.next_round = served + REST_BETWEEN_ROUNDS;
        }
    }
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
