//! Whether a pool has the kind of load at which it pays to work in rounds.
//!
//! Between rounds the first thread sleeps, and nothing wakes it. Events then share a wake-up, frames share
//! a write, and helpers are seldom needed. Each event waits for half a round more.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Twice as long saves another 8% of the processor, and adds over 2 ms to a delivery.
pub(crate) const ROUND: Duration = Duration::from_micros(250);
/// In place of the usual patience, which each round's own turns would use up.
pub(crate) const PATIENCE_IN_ROUNDS: Duration = Duration::from_micros(700);
/// Each window is judged by the one before it.
pub(crate) const WINDOW: Duration = Duration::from_millis(20);
/// With fewer, each task mostly waits for another, so a pause would gather nothing and slow them all.
const MIN_TASKS: u32 = 16;
/// With fewer, most rounds would find one event at most.
const MIN_TURNS: u32 = 100;
/// With more work the threads are seldom asleep anyway, and a pause would leave helpers idle.
const MAX_BUSY_CORES: u32 = 2;

/// The last window in which a task was counted.
#[derive(Default)]
pub(crate) struct Mark(AtomicU32);

#[derive(Default)]
pub(crate) struct Load {
    window: u32,
    began: Option<Instant>,
    tasks: u32,
    turns: u32,
    work: Duration,
    suits_rounds: bool,
}

impl Load {
    pub fn note_turn(&mut self, task: &Mark, estimate: Duration, now: Instant) {
        let length = self.length(now);
        if length >= WINDOW {
            *self = Self {
                window: self.window.wrapping_add(1),
                began: Some(now),
                suits_rounds: length < 2 * WINDOW
                    && self.tasks >= MIN_TASKS
                    && self.turns >= MIN_TURNS
                    && self.work < length * MAX_BUSY_CORES,
                ..Self::default()
            };
        }
        self.tasks += u32::from(task.0.swap(self.window, Relaxed) != self.window);
        self.turns += 1;
        self.work += estimate;
    }

    pub fn suits_rounds(&self, now: Instant) -> bool {
        self.suits_rounds && self.length(now) < 2 * WINDOW
    }

    fn length(&self, now: Instant) -> Duration {
        (self.began).map_or(Duration::MAX, |it| now.saturating_duration_since(it))
    }
}
