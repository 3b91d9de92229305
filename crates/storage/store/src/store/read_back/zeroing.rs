//! Zeroes old log that the ring is slow to come round to, since it holds deleted mail: journal/zeroing-old-log.md.
//!
//! 1. The checkpoint's position is noted. After [`Config::old_log_after`], the log before it is *old*.
//! 2. Its pages and the map are read back, by the same rules as before the ring reuses log (I9).
//! 3. A root is saved that no longer names the old log.
//! 4. The old log is overwritten, a piece at a time, while the log's writer stands aside.
//!
//! The copy is then like one that was seeded at that position. After a restart it begins again.

use std::time::Duration;

use candor_disk::BLOCK_BYTES;

use crate::Position;
use crate::log::{self, Stretch};
use crate::routine::Routine;
use crate::store::{Finished, Store};

/// Commits wait for the write of one piece.
const PIECE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Zeroing {
    /// A checkpoint's position, and when it was noted.
    noted: Option<(Position, Duration)>,
    /// The log before this is old.
    pub old_before: Position,
    has_just_grown: bool,
    zeroed_before: Position,
}

impl Zeroing {
    pub fn is_noted(&self, position: Position) -> bool {
        self.noted.is_some_and(|(noted, _)| noted == position)
    }
}

impl Store {
    /// Takes the next step. Call it a few times a second. No other copy, and no archive, may need
    /// the log before `unneeded_before`.
    pub fn zero_old_log(&mut self, now: Duration, unneeded_before: Position) {
        self.read_back.zeroing.has_just_grown = false;
        let is_whole = self.has_pages()
            && self.unread.is_none()
            && self.known_commit <= self.end().position
            && self.checkpoints.is_root_whole()
            && !self.checkpoints.root_is_amended
            && !self.is_seeding();
        if !is_whole {
            return;
        }
        let latest = (self.checkpoint().position, now);
        let zeroing = &mut self.read_back.zeroing;
        let noted = zeroing.noted.get_or_insert(latest);
        if now.saturating_sub(noted.1) >= self.config.old_log_after {
            zeroing.has_just_grown = noted.0 > zeroing.old_before;
            zeroing.old_before = std::mem::replace(noted, latest).0;
        }

        let in_ring_from = Position(self.rebuild_start().0.next_multiple_of(BLOCK_BYTES as u64));
        let from = self.read_back.zeroing.zeroed_before.max(in_ring_from);
        let old_before = self.read_back.zeroing.old_before;
        if old_before <= from.max(Position::START)
            || old_before > unneeded_before.min(self.read_back_from())
            || !self.unconfirmed().is_empty()
        {
            return;
        }
        if self.checkpoints.root.first_boundary() < old_before {
            self.give_up_log_before(old_before);
        } else if !self.log.is_writing() {
            let from = from.block_start();
            self.zero(from, old_before.min(from + PIECE_BYTES));
        }
    }

    /// Whether more log became old in the last step.
    pub fn has_newly_old_log(&self) -> bool {
        self.read_back.zeroing.has_just_grown
    }

    /// A checkpoint that is under way may bring the old marks back. Then this is done again.
    fn give_up_log_before(&mut self, boundary: Position) {
        let root = &mut self.checkpoints.root;
        // A root's marks lie at least a sixteenth of the ring apart.
        let next = boundary + root.log_bytes / 16;
        root.marks.retain(|&mark| mark >= next);
        root.marks.insert(0, boundary);
        self.checkpoints.root_is_amended = true;
        self.request_checkpoint();
    }

    fn zero(&mut self, from: Position, to: Position) {
        // Otherwise the next write would put the old bytes of the last block back.
        self.log.release(to);
        let mut stretch = Stretch::of_zeros(from..to);
        self.log.complete(&mut stretch);
        self.log.stand_aside();
        self.read_back.zeroing.zeroed_before = to;
        let config = self.config;
        self.proceed(Routine::start(move |io| async move {
            Finished::LogMended(log::mend(&io, &config, stretch).await)
        }));
    }
}
