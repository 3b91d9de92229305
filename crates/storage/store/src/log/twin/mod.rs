//! The log's twin: a second file with the log since the checkpoint, in case another program destroys the first.
//!
//! It is a ring of its own, as long as its file: position `p` lies at byte `p % length`.
//!
//! 1. The leader's disk counts for every commit, so the leader writes each record to its twin, unless
//!    its caller has synced that record in a file of its own.
//! 2. A record that the twin could not take gets its second place from a checkpoint. Its reply waits for that.
//! 3. The twin may have records that the log lacks. So it is not touched until the log is known to be current.
//! 4. Nothing after the checkpoint is ever overwritten there, or removed.

mod merge;

use std::ops::Range;
use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, FileKind, Request};

pub use merge::OtherFile;
pub(crate) use merge::{FoundTwin, merge};

use super::Log;
use crate::sabotage::Sabotage;
use crate::{Config, Position};

/// What this copy knows of its twin's file.
pub(crate) struct Twin {
    pub bytes: u64,
    /// It has failed or been harmed, and takes no more writes until it has been made anew.
    pub is_broken: bool,
    /// It has all of this part of the log.
    pub whole: Range<Position>,
    /// It has no record beyond this.
    pub reach: Position,
    /// The leader has logged records up to here that the twin did not take.
    pub missed_through: Position,
    /// The log's file may have a tail that was cut. Only a synced write is sure to replace that.
    pub is_log_cut: bool,
}

impl Twin {
    pub fn new(found: &FoundTwin, checkpoint: Position) -> Self {
        let is_unread = found.unreadable.is_some();
        Self {
            bytes: found.bytes,
            is_broken: is_unread || !found.bytes.is_multiple_of(BLOCK_BYTES as u64),
            whole: checkpoint..found.whole_through,
            reach: found.reach,
            missed_through: Position(0),
            is_log_cut: false,
        }
    }

    pub fn give_up(&mut self) {
        self.is_broken = true;
        self.whole = Position(0)..Position(0);
    }

    /// The log from `end` on has been dropped.
    pub fn cut(&mut self, end: Position) {
        self.whole = self.whole.start.min(end)..self.whole.end.min(end);
        self.missed_through = self.missed_through.min(end);
        self.is_log_cut = true;
    }

    /// The writes that bring it up to `stop`, beginning no later than `applied`. `None` if it cannot take them.
    pub fn writes(
        &mut self,
        config: &Config,
        log: &Log,
        checkpoint: Position,
        Range {
            start: applied,
            end: stop,
        }: Range<Position>,
    ) -> Option<Vec<Request>> {
        let start = self.whole.end.max(applied).min(stop);
        let first_block = start.block_start();
        let fits =
            stop.0.next_multiple_of(BLOCK_BYTES as u64) <= checkpoint.block_start().0 + self.bytes;
        if self.is_broken || !fits || first_block < log.memory_start() {
            return None;
        }
        let (mut requests, mut from) = (Vec::new(), first_block);
        while from < stop {
            let offset = from.0 % self.bytes;
            let length = (stop - from).min(self.bytes - offset);
            let mut buffer = Buffer::zeroed(length as usize);
            log.copy_from_memory(from, &mut buffer[..length as usize]);
            requests.push(Request::Write {
                file: config.file(FileKind::Twin),
                offset,
                data: vec![Arc::new(buffer)],
                sync: !Sabotage::AckBeforeSync.is_on(),
            });
            from = from + length;
        }
        if self.whole.end < start {
            self.whole.start = start;
        }
        (self.whole.end, self.reach) = (stop, self.reach.max(stop));
        Some(requests)
    }
}
