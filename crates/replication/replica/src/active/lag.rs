//! Turns a distance in the log into a time, for the operator.

use std::collections::VecDeque;
use std::time::Duration;

use candor_store::Position;

const SAMPLE_EVERY: Duration = Duration::from_millis(20);
const MAX_SAMPLES: usize = 512;

/// When the log first went beyond each of some positions.
pub(super) struct LagClock {
    samples: VecDeque<(Position, Duration)>,
    end: Position,
}

impl LagClock {
    pub fn new(now: Duration) -> Self {
        Self {
            samples: [(Position(0), now)].into(),
            end: Position(0),
        }
    }

    pub fn observe(&mut self, end: Position, now: Duration) {
        let is_due = self
            .samples
            .back()
            .is_none_or(|&(_, at)| now >= at + SAMPLE_EVERY);
        if end > self.end && is_due {
            if self.samples.len() == MAX_SAMPLES {
                // Thin out the older half, where precision matters least.
                let mut index = 0;
                self.samples.retain(|_| {
                    index += 1;
                    index % 2 == 1 || index > MAX_SAMPLES / 2
                });
            }
            self.samples.push_back((self.end, now));
        }
        self.end = end;
    }

    /// How long ago the first record after `position` was written.
    pub fn lag(&self, position: Position, now: Duration) -> Duration {
        if position >= self.end {
            return Duration::ZERO;
        }
        let after = self.samples.partition_point(|&(from, _)| from <= position);
        now.saturating_sub(self.samples[after.saturating_sub(1)].1)
    }
}
