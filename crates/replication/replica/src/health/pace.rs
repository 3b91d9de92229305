//! How slow this node's disk has lately been, over all its copies. It tells a busy disk from a hung one.

use std::time::Duration;

/// A figure is remembered for one to two of these, and so across many epochs.
const PERIOD: Duration = Duration::from_secs(30);
const QUICK: Duration = Duration::from_millis(500);
/// A disk that is quick again this long after its last pause is not excused another.
const PAUSES_END_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The longest that a request took, with its time in the node's queues.
    pub slowest: Duration,
    /// The longest that a request waited while no other ended.
    pub longest_pause: Duration,
    /// When any request last ended.
    pub moved_at: Duration,
    /// All requests that have ended in the last few seconds were quick.
    pub is_calm: bool,
}

#[derive(Default)]
pub(super) struct PaceGauge {
    period: u64,
    current: Pace,
    previous: Pace,
    paused_at: Duration,
    slow_at: Duration,
    /// The longest pause since the disk was last calm.
    stall: Duration,
}

impl PaceGauge {
    pub fn note_request(&mut self, took: Duration, now: Duration) {
        self.turn(now);
        if took >= QUICK {
            self.slow_at = now;
        }
        let pace = &mut self.current;
        let pause = took.min(now.saturating_sub(pace.moved_at));
        *pace = Pace {
            slowest: pace.slowest.max(took),
            longest_pause: pace.longest_pause.max(pause),
            moved_at: pace.moved_at.max(now),
            is_calm: now >= self.slow_at + PAUSES_END_AFTER,
        };
        if pause >= QUICK {
            self.paused_at = now;
        } else if took < QUICK && now >= self.paused_at + PAUSES_END_AFTER {
            (self.current.longest_pause, self.previous.longest_pause) = Default::default();
        }
        self.stall = self.stall.max(pause);
        if self.current.is_calm {
            // Requests that only sat out a stall say nothing of the disk's queues.
            let stall = std::mem::take(&mut self.stall);
            for pace in [&mut self.current, &mut self.previous] {
                if stall >= QUICK && pace.slowest <= stall * 2 {
                    pace.slowest = took;
                }
            }
        }
    }

    pub fn read(&mut self, now: Duration) -> Pace {
        self.turn(now);
        Pace {
            slowest: self.current.slowest.max(self.previous.slowest),
            longest_pause: self.current.longest_pause.max(self.previous.longest_pause),
            ..self.current
        }
    }

    fn turn(&mut self, now: Duration) {
        let period = now.as_secs() / PERIOD.as_secs();
        if period > self.period {
            let fresh = Pace {
                moved_at: self.current.moved_at,
                is_calm: self.current.is_calm,
                ..Pace::default()
            };
            let ended = std::mem::replace(&mut self.current, fresh);
            let is_next = period == self.period + 1;
            (self.period, self.previous) = (period, if is_next { ended } else { fresh });
        }
    }
}
