//! Which pages must be read back before the log that changed them is recycled.
//!
//! If every copy loses a write, only an older image and the log can bring it back. So a page's
//! records stay until the page has been seen right on this disk. That is put off as long as the ring
//! allows: straight after the write, the controller's cache might answer.

use std::collections::VecDeque;

use roaring::RoaringBitmap;

use super::Store;
use crate::{Config, Position};

/// The pages that changed between two checkpoints.
struct Batch {
    from: Position,
    pages: RoaringBitmap,
}

#[derive(Default)]
pub(super) struct ReadBack {
    batches: VecDeque<Batch>,
    /// The first batch has been handed out, so nothing may join it.
    is_under_way: bool,
}

impl ReadBack {
    pub fn add(&mut self, config: &Config, from: Position, pages: RoaringBitmap) {
        let may_join = self.batches.len() > usize::from(self.is_under_way);
        match self.batches.back_mut() {
            _ if !config.reads_back || pages.is_empty() => {}
            Some(last) if may_join && from - last.from < config.log_bytes / 16 => {
                last.pages |= pages
            }
            _ => self.batches.push_back(Batch { from, pages }),
        }
    }

    pub fn oldest(&self) -> Option<Position> {
        self.batches.front().map(|batch| batch.from)
    }
}

impl Store {
    /// How far the log may run ahead of a batch before writers wait for it. The rest of the ring
    /// is for the tail, and for what a tail that was cut may have overwritten.
    fn read_back_limit(&self) -> u64 {
        self.config.log_bytes - 5 * self.config.max_record_bytes()
    }

    fn unconfirmed_bytes(&self) -> u64 {
        (self.read_back.oldest()).map_or(0, |oldest| self.applied().position - oldest)
    }

    pub(super) fn may_recycle_more(&self) -> bool {
        self.unconfirmed_bytes() < self.read_back_limit()
    }

    /// Nearly half of the time for the read-back has gone, and writers wait when all has.
    pub fn is_read_back_late(&self) -> bool {
        self.unconfirmed_bytes() > self.read_back_limit() - self.config.log_bytes * 3 / 16
    }

    /// Pages whose log is soon needed for new records. [`Store::inspect`] them, repair those that
    /// are bad, and then call [`Store::finish_read_back`].
    pub fn begin_read_back(&mut self) -> Option<RoaringBitmap> {
        let due = self.read_back_limit() - self.config.log_bytes * 5 / 16;
        if self.read_back.is_under_way || self.unconfirmed_bytes() < due {
            return None;
        }
        self.read_back.is_under_way = true;
        Some(std::mem::take(
            &mut self.read_back.batches.front_mut()?.pages,
        ))
    }

    pub fn finish_read_back(&mut self) {
        if std::mem::take(&mut self.read_back.is_under_way) {
            self.read_back.batches.pop_front();
        }
    }
}
