//! Commits that took long. Only the leader can tell: another copy may merely be behind.
//!
//! They are measured as durations, so no wrong clock gets into them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use candor_store::{Epoch, Position};
use tokio::time::Instant;

use crate::format::Stall;

/// A record's own time allows for a shorter wait.
const SHORTEST: Duration = Duration::from_millis(90);
const MAX_STALLS: usize = 4096;

struct Waiting {
    log: Range<Position>,
    first_seen: Instant,
    waited: Duration,
}

#[derive(Default)]
pub(crate) struct Stalls {
    epoch: Epoch,
    waiting: VecDeque<Waiting>,
    ended: VecDeque<Stall>,
}

impl Stalls {
    /// At `now`, this copy led `epoch`, and that part of its log was not committed.
    pub fn note(&mut self, now: Instant, epoch: Epoch, open: Range<Position>) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.waiting.clear();
        }
        for it in &mut self.waiting {
            let (start, end) = (it.log.start, it.log.end.min(open.start));
            if start < end && it.waited >= SHORTEST {
                let ms = it.waited.as_millis() as u64;
                (self.ended).push_back(Stall {
                    epoch,
                    start,
                    end,
                    ms,
                });
            }
            it.log.start = start.max(open.start);
            it.waited = now.saturating_duration_since(it.first_seen);
        }
        self.waiting.retain(|it| !it.log.is_empty());
        (self.ended).drain(..self.ended.len().saturating_sub(MAX_STALLS));
        let start = self.waiting.back().map_or(open.start, |it| it.log.end);
        if start < open.end {
            self.waiting.push_back(Waiting {
                log: start..open.end,
                first_seen: now,
                waited: Duration::ZERO,
            });
        }
    }

    pub fn within(&self, log: Range<Position>) -> Vec<Stall> {
        let overlaps = |it: &Stall| it.start < log.end && log.start < it.end;
        self.ended.iter().copied().filter(overlaps).collect()
    }
}
