//! Which sources have failed a page, and when to try them again.
//!
//! A round tries each source once. A page is *unrepairable* once whole rounds have failed for a
//! while with every source that is up saying no. The rounds go on, so that ends when one returns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use candor_store::PageId;

use super::pacer::Supplier;
use crate::NodeId;
use crate::context::Context;

const FIRST_REST: Duration = Duration::from_millis(125);
const MAX_DOUBLINGS: u32 = 4;
/// By then a peer that was damaged too has had time to rebuild the page from its own log.
const ROUNDS_TO_DESPAIR: u32 = 4;
/// The log and this disk seldom change their answer, and a bad sector can stall for seconds.
const ROUNDS_BETWEEN_LOCAL_TRIES: u32 = 3;
/// Each source gives a page at most three, and they go at the end of its round.
const MAX_PAGES_WITH_OLDER_IMAGES: usize = 256;

#[derive(Default)]
struct Attempt {
    tried: Vec<Supplier>,
    /// A source was too busy or too slow in this round, so the round proves nothing.
    is_unsure: bool,
    /// A short walk of the log has failed. A long one comes after the peers.
    needs_long_walk: bool,
    /// The last search of the set-aside copies met a read error.
    is_unread_in_set_aside: bool,
    failed_rounds: u32,
    /// How many rounds had failed when the archive was first, and last, searched to the end.
    archive_searched_after: Option<(u32, u32)>,
    /// How many had failed when each peer began to say that it has tried all it can.
    denied_after: BTreeMap<NodeId, u32>,
    rests_until: Duration,
}

#[derive(Default)]
pub(super) struct Attempts {
    pages: BTreeMap<PageId, Attempt>,
    /// Other copies' images that were too old, for the log to roll forward.
    older_images: BTreeMap<PageId, Vec<Bytes>>,
    pub unrepairable: BTreeSet<PageId>,
    /// Counts the changes to `unrepairable`.
    pub changes: u64,
}

impl Attempts {
    pub fn is_resting(&self, page: PageId, now: Duration) -> bool {
        self.pages
            .get(&page)
            .is_some_and(|attempt| now < attempt.rests_until)
    }

    pub fn is_exhausted(&self, page: PageId) -> bool {
        (self.pages.get(&page)).is_some_and(|attempt| attempt.failed_rounds >= ROUNDS_TO_DESPAIR)
    }

    /// Whole rounds have failed between two searches. So the log has had time to roll an older image
    /// forward, and they did not both go by one listing of a folder that was just going away.
    pub fn has_exhausted_archive(&self, page: PageId) -> bool {
        self.pages.get(&page).is_some_and(|attempt| {
            (attempt.archive_searched_after)
                .is_some_and(|(first, last)| last - first >= ROUNDS_TO_DESPAIR)
        })
    }

    pub fn archive_searched(&mut self, page: PageId) {
        if let Some(attempt) = self.pages.get_mut(&page) {
            let rounds = attempt.failed_rounds;
            let first = attempt.archive_searched_after.map_or(rounds, |it| it.0);
            attempt.archive_searched_after = Some((first, rounds));
        }
    }

    /// A round has ended since, so the log has had any older image that came with that word.
    pub fn has_denied(&self, page: PageId, peer: NodeId) -> bool {
        self.pages.get(&page).is_some_and(|attempt| {
            (attempt.denied_after.get(&peer)).is_some_and(|&it| it < attempt.failed_rounds)
        })
    }

    pub fn note_denial(&mut self, page: PageId, peer: NodeId, is_final: bool) {
        if let Some(attempt) = self.pages.get_mut(&page) {
            match is_final {
                true => _ = (attempt.denied_after.entry(peer)).or_insert(attempt.failed_rounds),
                false => _ = attempt.denied_after.remove(&peer),
            }
        }
    }

    pub fn may_try(&self, page: PageId, supplier: Supplier) -> bool {
        self.pages.get(&page).is_none_or(|attempt| {
            let is_its_turn = !matches!(supplier, Supplier::Log | Supplier::SetAside)
                || attempt
                    .failed_rounds
                    .is_multiple_of(ROUNDS_BETWEEN_LOCAL_TRIES);
            is_its_turn && !attempt.tried.contains(&supplier)
        })
    }

    pub fn failed(&mut self, page: PageId, supplier: Supplier, is_sure: bool) {
        let attempt = self.pages.entry(page).or_default();
        attempt.tried.push(supplier);
        attempt.is_unsure |= !is_sure;
    }

    pub fn set_aside_failed(&mut self, page: PageId, has_read_error: bool) {
        self.failed(page, Supplier::SetAside, true);
        self.pages.entry(page).or_default().is_unread_in_set_aside = has_read_error;
    }

    pub fn is_unread_in_set_aside(&self, page: PageId) -> bool {
        (self.pages.get(&page)).is_some_and(|attempt| attempt.is_unread_in_set_aside)
    }

    pub fn needs_long_walk(&self, page: PageId) -> bool {
        self.pages
            .get(&page)
            .is_some_and(|attempt| attempt.needs_long_walk)
    }

    /// Only a long walk's failure is the log's last word.
    pub fn log_failed(&mut self, page: PageId) {
        let attempt = self.pages.entry(page).or_default();
        if std::mem::replace(&mut attempt.needs_long_walk, true) {
            attempt.tried.push(Supplier::Log);
        }
    }

    /// All are kept: the log may not reach back to the oldest, and the newest may be another history's.
    pub fn keep_older(&mut self, page: PageId, image: Bytes) {
        let has_room = self.older_images.len() < MAX_PAGES_WITH_OLDER_IMAGES
            || self.older_images.contains_key(&page);
        if has_room && !(self.older_images.get(&page)).is_some_and(|kept| kept.contains(&image)) {
            self.older_images.entry(page).or_default().push(image);
            let attempt = self.pages.entry(page).or_default();
            attempt.needs_long_walk = true;
            attempt.tried.retain(|&supplier| supplier != Supplier::Log);
        }
    }

    pub fn take_older(&mut self, page: PageId) -> Vec<Bytes> {
        self.older_images.remove(&page).unwrap_or_default()
    }

    pub fn rest(&mut self, page: PageId, now: Duration) {
        self.pages.entry(page).or_default().rests_until = now + FIRST_REST;
    }

    /// Returns whether it is time to read the page from this disk again: a read error may have
    /// passed, or a late write may have landed.
    pub fn end_round(&mut self, cx: &mut Context, page: PageId) -> bool {
        self.older_images.remove(&page);
        let attempt = self.pages.entry(page).or_default();
        attempt.tried.clear();
        attempt.rests_until = cx.now + FIRST_REST * (1 << attempt.failed_rounds.min(MAX_DOUBLINGS));
        if std::mem::take(&mut attempt.is_unsure) {
            return false;
        }
        attempt.failed_rounds = attempt.failed_rounds.saturating_add(1);
        cx.store.mark_at_risk(page);
        if attempt.failed_rounds >= ROUNDS_TO_DESPAIR && self.unrepairable.insert(page) {
            self.changes += 1;
            cx.actions.extend(cx.cases.unsolved(page, cx.now));
        }
        attempt
            .failed_rounds
            .is_multiple_of(ROUNDS_BETWEEN_LOCAL_TRIES)
    }

    pub fn forget(&mut self, page: PageId) {
        self.pages.remove(&page);
        self.older_images.remove(&page);
        self.changes += u64::from(self.unrepairable.remove(&page));
    }

    /// A page that is overwritten before it was read stops being pending without a word.
    pub fn forget_settled(&mut self, cx: &Context) {
        let is_settled = |page: &&PageId| !cx.store.pending().contains(page.0);
        let known = self.pages.keys().chain(&self.unrepairable);
        for page in known.filter(is_settled).copied().collect::<Vec<_>>() {
            self.forget(page);
        }
    }

    /// Gives every source a new chance at every page. Unrepairable pages stay so until it succeeds.
    pub fn start_afresh(&mut self) {
        self.pages.clear();
    }

    pub fn forget_all(&mut self) {
        *self = Self {
            changes: self.changes + u64::from(!self.unrepairable.is_empty()),
            ..Self::default()
        };
    }
}
