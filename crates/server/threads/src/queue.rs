//! The tasks that are ready, and the rule for when they need another thread.
//!
//! A *turn* is one poll of a task. A task whose last turns were long is kept from a pool's first thread,
//! which must stay free to hear the sockets and to serve everybody else.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// About the longest that a short turn waits while there is a core to spare. Less costs more wake-ups.
pub(crate) const PATIENCE: Duration = Duration::from_micros(300);
/// A turn of this length is worth a wake-up of its own.
pub(crate) const LONG_TURN: Duration = Duration::from_micros(400);
/// A wait counts for half after this.
const LAG_MEMORY: Duration = Duration::from_millis(10);

/// How long a task's next turn is likely to take, in nanoseconds.
#[derive(Default)]
pub(crate) struct Estimate(AtomicU32);

impl Estimate {
    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed).into())
    }

    pub fn set(&self, next: Duration) {
        self.0.store(next.as_nanos() as u32, Relaxed);
    }
}

struct Turn<T> {
    task: T,
    ready_at: Instant,
    estimate: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Takes {
    ShortTurns,
    AnyTurn,
}

/// A task is here once at most, so whatever bounds the tasks bounds this too.
pub(crate) struct Queue<T> {
    short: VecDeque<Turn<T>>,
    long: VecDeque<Turn<T>>,
    /// The sum of the short turns' estimates.
    short_work: Duration,
    /// The smoothed wait of short turns, and when the last one began.
    wait: Option<(Duration, Instant)>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            short: VecDeque::new(),
            long: VecDeque::new(),
            short_work: Duration::ZERO,
            wait: None,
        }
    }
}

impl<T> Queue<T> {
    pub fn push(&mut self, task: T, estimate: Duration, now: Instant) {
        let turn = Turn {
            task,
            ready_at: now,
            estimate,
        };
        if estimate >= LONG_TURN {
            return self.long.push_back(turn);
        }
        self.short_work += estimate;
        self.short.push_back(turn);
    }

    pub fn has_turn(&self, takes: Takes) -> bool {
        !self.short.is_empty() || takes == Takes::AnyTurn && !self.long.is_empty()
    }

    /// The one that has waited longest, so that neither kind can starve the other.
    pub fn pop(&mut self, takes: Takes, now: Instant) -> Option<T> {
        let is_older =
            |long: &Turn<T>| (self.short.front()).is_none_or(|it| long.ready_at < it.ready_at);
        if takes == Takes::AnyTurn && self.long.front().is_some_and(is_older) {
            return self.long.pop_front().map(|it| it.task);
        }
        let turn = self.short.pop_front()?;
        self.short_work -= turn.estimate;
        let waited = now.saturating_duration_since(turn.ready_at);
        self.wait = Some(((7 * self.recent_wait(now) + waited) / 8, now));
        Some(turn.task)
    }

    /// `called` helpers are on their way, and `threads` are at work.
    pub fn wants_helper(
        &self,
        called: usize,
        threads: usize,
        patience: Duration,
        now: Instant,
    ) -> bool {
        let is_behind =
            || self.short_work > patience * threads as u32 || self.longest_wait(now) > patience;
        self.long.len() > called || called == 0 && is_behind()
    }

    /// How long a short turn waits these days.
    pub fn lag(&self, now: Instant) -> Duration {
        self.longest_wait(now).max(self.recent_wait(now))
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        (self.short.front()).map_or(Duration::ZERO, |it| {
            now.saturating_duration_since(it.ready_at)
        })
    }

    fn recent_wait(&self, now: Instant) -> Duration {
        let Some((wait, at)) = self.wait else {
            return Duration::ZERO;
        };
        let halvings = now.saturating_duration_since(at).as_millis() / LAG_MEMORY.as_millis();
        wait / (1 << halvings.min(31))
    }
}
