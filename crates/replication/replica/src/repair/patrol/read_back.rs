//! Reads back what this copy has written: each batch before the ring reuses its log, and each repair.

use std::time::Duration;

use candor_store::{PageId, Position, ReadId};
use roaring::RoaringBitmap;

use crate::context::Context;
use crate::repair::BulkSeed;
use crate::repair::pass::{Pace, PageSetReader};
use crate::repair::retention::Retention;

/// A repair is read back after this long, or after half a ring of log. Any sooner, and the
/// controller's cache would be likely to answer.
const REPAIR_READ_BACK_DELAY: Duration = Duration::from_secs(10);
/// More bad pages in one batch are a storm. Hurrying those would only keep readers waiting.
const MAX_URGENT_PAGES: u64 = 32;

/// The batch whose log is the oldest in the ring.
#[derive(Default)]
pub(super) struct BatchReadBack {
    pass: PageSetReader,
    /// The batch's pages that have been repaired, and put in the pass once more.
    read_again: RoaringBitmap,
}

impl BatchReadBack {
    /// A batch that only waits for the log to move on needs no ticks.
    pub fn is_idle(&self) -> bool {
        self.pass.is_done()
    }

    /// The batch's damaged pages, if repairing them first may save copying its log to a segment.
    pub fn damaged_pages(cx: &Context) -> Vec<PageId> {
        let (batch, pending) = (cx.store.read_back_pages(), cx.store.pending());
        let few = batch.filter(|it| (1..=MAX_URGENT_PAGES).contains(&it.intersection_len(pending)));
        let pages = few.into_iter().flat_map(|it| it & pending).map(PageId);
        pages
            .filter(|&page| cx.store.damage(page).is_some())
            .collect()
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        self.pass.inspected(cx, id);
    }

    pub fn advance(&mut self, cx: &mut Context, retention: &mut Retention) {
        while self.pass.is_done() {
            if let Some(pages) = cx.store.begin_read_back() {
                self.pass.add(&pages);
                self.read_again.clear();
                break;
            }
            let Some(batch) = cx.store.read_back_pages() else {
                return;
            };
            // Most repairs hold. Seeing that at once saves copying the batch's log to a segment.
            let repaired = (batch & cx.store.unconfirmed()) - cx.store.pending() - &self.read_again;
            if retention.lets_batch_go(cx) {
                cx.store.finish_read_back();
            } else if repaired.is_empty() {
                return;
            } else {
                self.pass.add(&repaired);
                self.read_again |= repaired;
            }
        }
        let pace = match cx.store.is_read_back_late() {
            true => Pace::Hurried,
            false => Pace::Steady,
        };
        self.pass.advance(cx, pace);
    }
}

/// The pages that were repaired or seeded. One that is bad again is repaired again, for ever.
#[derive(Default)]
pub(super) struct RepairReadBack {
    pub pass: PageSetReader,
    schedule: Schedule,
}

#[derive(Default)]
struct Schedule {
    /// The pages for the next pass.
    waiting: RoaringBitmap,
    /// The time and the log's position when the last of those was repaired, or later.
    since: (Duration, Position),
    /// The same for the pages that have been repaired since those were chosen.
    last_repair: Option<(Duration, Position)>,
    was_repairing: bool,
}

impl RepairReadBack {
    /// The delay needs no ticks: `Input::Patrol` ends it.
    pub fn is_idle(&self) -> bool {
        self.pass.is_done()
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        self.pass.inspected(cx, id);
    }

    pub fn advance(&mut self, cx: &mut Context, seed: &BulkSeed) {
        // A copy that a move brings in reads every page as soon as it has all. Once is enough.
        let is_left_to_move =
            cx.is_verifying() || (seed.is_streaming() && cx.is_being_brought_in());
        let (store, now) = (&cx.store, (cx.now, cx.store.applied().position));
        let (unconfirmed, pending) = (store.unconfirmed(), store.pending());
        self.schedule.note(now, unconfirmed, pending);
        let since = self.schedule.since;
        let is_due = cx.since(since.0) >= REPAIR_READ_BACK_DELAY
            || now.1 - since.1 >= store.config().log_bytes / 2;
        if !unconfirmed.is_empty()
            && self.pass.is_done()
            && !is_left_to_move
            && (is_due || (self.schedule.waiting.is_empty() && pending.is_empty()))
        {
            self.pass
                .add(&self.schedule.take_due(now, unconfirmed - pending));
        }
        let pace = match seed.has_unconfirmed() {
            true => Pace::Seed,
            false => Pace::Background,
        };
        self.pass.advance(cx, pace);
    }
}

impl Schedule {
    fn note(
        &mut self,
        now: (Duration, Position),
        unconfirmed: &RoaringBitmap,
        pending: &RoaringBitmap,
    ) {
        let is_repairing = !pending.is_empty();
        if std::mem::replace(&mut self.was_repairing, is_repairing) || is_repairing {
            self.last_repair = Some(now);
        }
        if unconfirmed.is_empty() {
            (self.waiting, self.since, self.last_repair) = (RoaringBitmap::new(), now, None);
        }
    }

    /// The other repaired pages wait for the next pass.
    fn take_due(&mut self, now: (Duration, Position), repaired: RoaringBitmap) -> RoaringBitmap {
        let due = std::mem::take(&mut self.waiting) & &repaired;
        self.waiting = repaired - &due;
        self.since = self.last_repair.take().unwrap_or(now);
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repair_just_after_another_is_read_back_as_soon_after_it_was_made() {
        let at = |seconds| (Duration::from_secs(seconds), Position::START);
        let (mut schedule, none) = (Schedule::default(), RoaringBitmap::new());
        assert_eq!(schedule.take_due(at(0), [1].into()), none);
        schedule.note(at(1), &[1, 2].into(), &[2].into());
        (2..=10).for_each(|second| schedule.note(at(second), &[1, 2].into(), &none));
        assert_eq!(schedule.take_due(at(10), [1, 2].into()), [1].into());
        assert_eq!(schedule.since, at(2));
        // The first page is still unconfirmed, and is not read again at once.
        assert_eq!(schedule.take_due(at(12), [1, 2].into()), [2].into());
        assert_eq!(schedule.since, at(12));
    }
}
