//! This node's changes, or its queries, for one other node: which goes next, and which are refused.
//!
//! The database that has least under way goes first. In a long queue its newest waiter does, so
//! whatever is let in is quick, even before it is known what the queue means. After a pause the
//! queue drains, and all are served.
//!
//! | the other node | a modest waiter is refused after | a greedy one |
//! |---|---|---|
//! | is overloaded | 20 ms | 200 ms |
//! | answers | 10 s | 2 s |
//! | is silent for that database, or has just had a failover | 10 s | 10 s |

use std::collections::BTreeMap;
use std::time::Duration;

use super::queue::{Queue, SILENCE, Waiter};
use super::window::Window;
use super::{Applicant, Cause, Pass};
use crate::CALL_TIMEOUT;

/// A queue whose oldest has waited less is only a burst.
const STANDING_DELAY: Duration = Duration::from_millis(100);
/// Overload ends when no modest operation has been refused for this long.
pub(super) const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// Long enough to keep the window full, and to slow a client that tries again at once.
const OVERLOADED_WAIT: Duration = Duration::from_millis(20);
const OVERLOADED_GREEDY_WAIT: Duration = Duration::from_millis(200);
const GREEDY_WAIT: Duration = Duration::from_secs(2);
/// The backlog of a failover is no overload. It gets this long to begin to shrink.
const FAILOVER_GRACE: Duration = Duration::from_secs(5);

pub(super) struct Lane<T> {
    pub window: Window,
    /// Of the databases that have anything under way or waiting.
    queues: BTreeMap<u32, Queue<T>>,
    modest_waiting: usize,
    greedy_waiting: usize,
    answered_at: Duration,
    /// When its latest silence ended.
    answers_since: Duration,
    overloaded_until: Duration,
    grace_ends: Duration,
}

impl<T> Lane<T> {
    pub fn new(is_change: bool) -> Self {
        Self {
            window: Window::new(is_change),
            queues: BTreeMap::new(),
            modest_waiting: 0,
            greedy_waiting: 0,
            answered_at: Duration::ZERO,
            answers_since: Duration::ZERO,
            overloaded_until: Duration::ZERO,
            grace_ends: Duration::ZERO,
        }
    }

    pub fn waiting(&self) -> usize {
        self.modest_waiting + self.greedy_waiting
    }

    /// Under way or waiting.
    pub fn modest_operations(&self) -> usize {
        self.modest_waiting + self.window.running - self.window.greedy_running
    }

    pub fn is_greedy(&self, applicant: Applicant) -> bool {
        (self.queues.get(&applicant.database)).is_some_and(|it| it.is_greedy(applicant.account))
    }

    pub fn has_modest_room(&self, database: u32) -> bool {
        match self.queues.get(&database) {
            Some(queue) => queue.has_modest_room(&self.window),
            None => self.window.free_for_modest() > 0,
        }
    }

    pub fn begin(&mut self, pass: &Pass) {
        self.window.running += 1;
        self.window.greedy_running += usize::from(pass.is_greedy);
        self.change(pass.applicant.database, |queue| queue.begin(pass));
    }

    pub fn end(&mut self, pass: &Pass) {
        self.window.running -= 1;
        self.window.greedy_running -= usize::from(pass.is_greedy);
        self.change(pass.applicant.database, |queue| queue.end(pass));
    }

    pub fn push(&mut self, waiter: Waiter<T>) {
        *self.count_of(&waiter) += 1;
        self.change(waiter.applicant.database, |queue| queue.push(waiter));
    }

    pub fn note_answer(&mut self, now: Duration, database: u32) {
        if now > std::mem::replace(&mut self.answered_at, now) + SILENCE {
            self.answers_since = now;
        }
        if let Some(queue) = self.queues.get_mut(&database) {
            queue.note_answer(now);
        }
    }

    pub fn note_failover(&mut self, now: Duration) {
        self.grace_ends = now + FAILOVER_GRACE;
    }

    /// If there is room for anybody.
    pub fn take_next(&mut self, now: Duration) -> Option<Waiter<T>> {
        if self.waiting() == 0 || self.window.free_for_modest() == 0 {
            return None;
        }
        let is_long = self.window.is_long_queue(self.modest_waiting);
        let offers = self.queues.iter().filter_map(|(&database, queue)| {
            Some((queue.offer(&self.window, is_long, now)?, database))
        });
        let (offer, database) = offers.min()?;
        let waiter = self.change(database, |queue| queue.take(offer));
        *self.count_of(&waiter) -= 1;
        Some(waiter)
    }

    /// Whether its queue is long and old, and more operations would only wait longer.
    pub fn shows_overload(&self, now: Duration) -> bool {
        let answering = self.queues.values().filter(|it| !it.is_silent(now));
        self.window.is_long_queue(self.modest_waiting)
            && self.window.is_at_capacity()
            && !self.is_excused(now)
            && self.stands(now)
            && (self.window).is_long_queue(answering.map(Queue::modest_waiting).sum())
    }

    /// For each tick.
    pub fn refuse(
        &mut self,
        now: Duration,
        node_is_overloaded: bool,
        node_is_starved: bool,
    ) -> Vec<(T, Cause)> {
        if node_is_overloaded && self.stands(now) {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
        let answers = now < self.answered_at + SILENCE
            && now >= self.answers_since + GREEDY_WAIT
            && !self.is_excused(now);
        let timeout = (CALL_TIMEOUT, Cause::Timeout);
        let mut refused = Vec::new();
        self.queues.retain(|_, queue| {
            let limits = if node_is_starved {
                [(Duration::ZERO, Cause::Starvation); 2]
            } else if now < self.overloaded_until {
                [
                    (OVERLOADED_WAIT, Cause::Overload),
                    (OVERLOADED_GREEDY_WAIT, Cause::Greed),
                ]
            } else if answers && !queue.is_silent(now) {
                [timeout, (GREEDY_WAIT, Cause::Greed)]
            } else {
                [timeout; 2]
            };
            refused.extend(queue.refuse(now, limits));
            !queue.is_idle()
        });
        let settle = |(waiter, cause): (Waiter<T>, Cause)| {
            *self.count_of(&waiter) -= 1;
            if cause == Cause::Overload {
                self.overloaded_until = now + OVERLOAD_MEMORY;
            }
            (waiter.token, cause)
        };
        refused.into_iter().map(settle).collect()
    }

    fn is_excused(&self, now: Duration) -> bool {
        now < self.grace_ends || self.window.has_slumped(now)
    }

    /// Whether somebody has waited long for a database that answers.
    fn stands(&self, now: Duration) -> bool {
        let is_old = |since| now >= since + STANDING_DELAY;
        now < self.answered_at + SILENCE
            && (self.queues.values())
                .any(|it| !it.is_silent(now) && it.oldest().is_some_and(is_old))
    }

    fn count_of(&mut self, waiter: &Waiter<T>) -> &mut usize {
        match waiter.is_greedy {
            true => &mut self.greedy_waiting,
            false => &mut self.modest_waiting,
        }
    }

    fn change<R>(&mut self, database: u32, change: impl FnOnce(&mut Queue<T>) -> R) -> R {
        let queue = self.queues.entry(database).or_default();
        let result = change(queue);
        if queue.is_idle() {
            self.queues.remove(&database);
        }
        result
    }
}
