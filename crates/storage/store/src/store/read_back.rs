//! When the ring may reuse its oldest part (I9).
//!
//! If every copy loses a write, only an older image and the log can bring it back. So a page's
//! records stay until the page has been seen right on this disk, or until they are in a segment.
//! The read-back is put off as long as the ring allows, since straight after the write the
//! controller's cache might answer.
//!
//! The steps come as the log runs ahead of the oldest batch, in sixteenths of the ring before the limit:
//!
//! | before the limit | step |
//! |--:|---|
//! | 5 | The batch is read back |
//! | 4 | If its log must be kept, that is copied to a segment |
//! | 3 | The read-back hurries |
//! | 0 | Writers wait |
//!
//! For a few seconds after a copy has gone, all but the last can come later.
//! Old log, which is to be zeroed, takes the first step early.
//! A seed discards the whole ring, so before one every batch takes these steps at once.

mod zeroing;

use std::collections::VecDeque;
use std::ops::Range;

use roaring::RoaringBitmap;

use super::Store;
use crate::map::MapExtent;
use crate::root::{OldLog, Root};
use crate::{Config, Position};

/// The pages that changed between two checkpoints.
struct Batch {
    /// The part of their log that only the ring has.
    log: Range<Position>,
    pages: RoaringBitmap,
    /// The map at the log's end, if it was saved since the start.
    map: Option<MapExtent>,
}

#[derive(Default)]
pub(super) struct ReadBack {
    batches: VecDeque<Batch>,
    /// The first batch is being read back, so nothing may join it.
    is_under_way: bool,
    /// A seed waits for the last batch to go.
    is_draining: bool,
    /// The steps come that many sixteenths later.
    put_off: u64,
    zeroing: zeroing::Zeroing,
}

impl ReadBack {
    pub fn new(root: &Root) -> Self {
        Self {
            zeroing: zeroing::Zeroing::new(root),
            ..Self::default()
        }
    }

    pub fn old_log(&self) -> OldLog {
        self.zeroing.old_log
    }

    pub fn add(&mut self, config: &Config, log: Range<Position>, pages: RoaringBitmap) {
        // New pages must not be read back early, along with those of old log.
        let may_join = !self.zeroing.is_noted(log.start)
            && self.batches.len() > usize::from(self.is_under_way);
        match self.batches.back_mut() {
            // Log that changes no page counts too: recovery cannot cross a gap between segments.
            _ if !config.reads_back || (pages.is_empty() && log.is_empty()) => {}
            Some(last) if may_join && log.start - last.log.start < config.log_bytes / 16 => {
                last.log.end = log.end;
                last.pages |= pages;
            }
            _ => self.batches.push_back(Batch {
                log,
                pages,
                map: None,
            }),
        }
    }

    pub fn note_map(&mut self, root: &Root) {
        let last = self.batches.back_mut();
        if let Some(batch) = last.filter(|batch| batch.log.end == root.checkpoint.position) {
            batch.map = Some(root.map);
        }
    }

    /// The end of the batch under way, and the map as of then.
    pub fn map_under_way(&self) -> Option<(Position, Option<MapExtent>)> {
        self.under_way().map(|batch| (batch.log.end, batch.map))
    }

    /// The ring must keep everything from here on.
    pub fn oldest(&self) -> Option<Position> {
        self.batches.front().map(|batch| batch.log.start)
    }

    fn under_way(&self) -> Option<&Batch> {
        self.batches.front().filter(|_| self.is_under_way)
    }

    /// A segment has that log now, so the ring need not keep it.
    pub fn note_segment(&mut self, log: Range<Position>, ring_start: Position) {
        for batch in &mut self.batches {
            if log.start <= batch.log.start.max(ring_start) {
                batch.log.start = log.end.clamp(batch.log.start, batch.log.end);
            }
        }
    }

    pub fn check_invariants(&self, applied: Position) {
        assert!(!self.is_under_way || !self.batches.is_empty());
        let bounds = (self.batches.iter()).flat_map(|batch| [batch.log.start, batch.log.end]);
        assert!(bounds.chain([applied]).is_sorted(), "batches are in order");
    }
}

impl Store {
    /// Whether the log is within that many sixteenths of the ring of making writers wait.
    ///
    /// The rest of the ring is for the tail, and for what a tail that was cut may have overwritten.
    pub(super) fn is_near_ring_limit(&self, sixteenths: u64) -> bool {
        let limit = self.config.log_bytes - 5 * self.config.max_record_bytes();
        let ahead = (self.read_back.oldest()).map_or(0, |oldest| self.applied().position - oldest);
        ahead >= limit - self.config.log_bytes * sixteenths / 16
    }

    pub(super) fn may_recycle_more(&self) -> bool {
        !self.is_near_ring_limit(0)
    }

    /// Whether it is time for the step that comes that many sixteenths before the limit.
    fn is_step_due(&self, sixteenths: u64) -> bool {
        (self.read_back.is_draining && self.read_back.oldest().is_some())
            || self.is_near_ring_limit(sixteenths - self.read_back.put_off)
    }

    /// Whether the ring has room for [`Store::put_off_read_back`] to spare the disk any copying.
    pub fn can_put_off_read_back(&self) -> bool {
        !self.is_near_ring_limit(4)
    }

    /// Lets the steps come up to three sixteenths of the ring later. The limit stays where it is.
    pub fn put_off_read_back(&mut self, sixteenths: u64) {
        self.read_back.put_off = sixteenths.min(3);
    }

    /// Nearly half of the time for the read-back has gone, and writers wait when all has.
    pub fn is_read_back_late(&self) -> bool {
        self.is_step_due(3)
    }

    /// While this is set, all applied log is checkpointed and read back without delay.
    pub fn set_draining(&mut self, is_draining: bool) {
        self.read_back.is_draining = is_draining && self.config.reads_back;
    }

    pub(super) fn is_draining(&self) -> bool {
        self.read_back.is_draining
    }

    /// Whether no page depends on the ring any more, so that a seed may discard it.
    pub fn is_drained(&self) -> bool {
        let is_applied = self.applied() == self.end() || self.log.is_held_up_by_read_error();
        !self.config.reads_back
            || (is_applied && self.unsaved_bytes() == 0 && self.read_back.oldest().is_none())
    }

    /// Starts on the oldest batch, if it is due. [`Store::inspect`] its pages. Then keep its log,
    /// if any of them is unconfirmed or until [`Store::is_map_read_back`], and call [`Store::finish_read_back`].
    pub fn begin_read_back(&mut self) -> Option<RoaringBitmap> {
        let is_old =
            (self.read_back.oldest()).is_some_and(|it| it < self.read_back.old_log().old_before);
        if self.read_back.is_under_way || !(is_old || self.is_step_due(5)) {
            return None;
        }
        self.read_back.is_under_way = true;
        self.read_back_pages().cloned()
    }

    /// The pages of the batch under way. A seed ends it.
    pub fn read_back_pages(&self) -> Option<&RoaringBitmap> {
        self.read_back.under_way().map(|batch| &batch.pages)
    }

    /// Where the log of the batch under way ends.
    pub fn read_back_end(&self) -> Option<Position> {
        self.read_back.under_way().map(|batch| batch.log.end)
    }

    /// The log of the batch under way that only the ring has.
    pub fn read_back_log(&self) -> Option<Range<Position>> {
        (self.read_back.under_way()).map(|batch| self.ring_part_of(batch))
    }

    /// Whether segments hold all the log of the batch under way.
    pub fn is_batch_in_segments(&self) -> bool {
        self.read_back_log().is_some_and(|log| log.is_empty())
    }

    fn ring_part_of(&self, batch: &Batch) -> Range<Position> {
        // After a restart, the batch may begin with log that was rightly recycled before.
        batch.log.start.max(self.rebuild_start())..batch.log.end
    }

    /// The next piece of the batch's log to copy to a segment, once that can wait no longer.
    pub fn log_due_for_segment(&self) -> Option<Range<Position>> {
        let log = self.read_back_log()?;
        let shortest = log.start + self.config.log_bytes / 16;
        let end = (self.retained_boundaries()).find(|&boundary| boundary >= shortest);
        let end = end.map_or(log.end, |end| end.min(log.end));
        (log.start < end && self.is_step_due(4)).then_some(log.start..end)
    }

    /// Lets the ring reuse the batch's log.
    pub fn finish_read_back(&mut self) {
        if std::mem::take(&mut self.read_back.is_under_way) {
            self.read_back.batches.pop_front();
        }
    }

    /// Every page that was changed from `position` on.
    pub(super) fn pages_changed_since(&self, position: Position) -> RoaringBitmap {
        let changed = self.changed_since(0..u32::MAX, position);
        changed.map(|(page, _)| page.0).collect()
    }

    /// The pages that `log` changes, and maybe more.
    pub(super) fn pages_changed_by(&self, log: &Range<Position>) -> RoaringBitmap {
        match self.read_back.under_way() {
            Some(batch) if batch.log.start <= log.start && log.end <= batch.log.end => {
                batch.pages.clone()
            }
            _ => self.pages_changed_since(log.start),
        }
    }

    /// Where the log begins whose pages have not all been read back.
    pub fn read_back_from(&self) -> Position {
        (self.read_back.oldest()).unwrap_or(self.checkpoint().position)
    }
}
