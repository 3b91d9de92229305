//! The operations that wait for one database: who goes next, and who is refused.
//!
//! In a long queue the newest modest one goes first. So whatever is let in is quick, even before
//! it is known what the queue means. After a pause it drains, and all are served.
//!
//! | the database | a modest waiter is refused after | a greedy one |
//! |---|---|---|
//! | is overloaded | 20 ms | 200 ms |
//! | answers | 10 s | 2 s |
//! | is silent, or has just failed over | 10 s | 10 s |

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use candor_mail::AccountKey;
use candor_replica::NodeId;

use super::window::Window;
use crate::CALL_TIMEOUT;

/// An account's operations beyond this many are greedy.
const MODEST_OPERATIONS: usize = 4;
/// A queue is long if it has this many more than two rounds of the window would serve.
const SHORT_QUEUE_OPERATIONS: usize = 8;
/// A long backlog drains slowly, and its oldest must not run out of time.
const MAX_PASSED_OVER: Duration = Duration::from_secs(3);
/// A queue whose oldest has waited less is only a burst.
const STANDING_DELAY: Duration = Duration::from_millis(100);
/// Overload ends when no modest operation has been refused for this long.
pub(super) const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// Long enough to keep the window full, and to slow a client that tries again at once.
const OVERLOADED_WAIT: Duration = Duration::from_millis(20);
const OVERLOADED_GREEDY_WAIT: Duration = Duration::from_millis(200);
const GREEDY_WAIT: Duration = Duration::from_secs(2);
/// A database that has ended no operation for this long is silent.
const SILENCE: Duration = Duration::from_millis(500);

/// Why an operation was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Overload,
    Greed,
    Timeout,
}

pub(super) struct Waiter<T> {
    pub token: T,
    pub account: AccountKey,
    pub is_greedy: bool,
    pub since: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Choice {
    Modest,
    Greedy(AccountKey),
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Usage {
    running: usize,
    waiting: usize,
}

pub(super) struct Queue<T> {
    pub active: NodeId,
    pub served_at: Duration,
    running: usize,
    greedy_running: usize,
    accounts: BTreeMap<AccountKey, Usage>,
    /// Each is oldest first.
    modest: VecDeque<Waiter<T>>,
    greedy: BTreeMap<AccountKey, VecDeque<Waiter<T>>>,
    answered_at: Duration,
    /// When its latest silence ended.
    answers_since: Duration,
    overloaded_until: Duration,
}

impl<T> Queue<T> {
    pub fn new(active: NodeId) -> Self {
        Self {
            active,
            served_at: Duration::ZERO,
            running: 0,
            greedy_running: 0,
            accounts: BTreeMap::new(),
            modest: VecDeque::new(),
            greedy: BTreeMap::new(),
            answered_at: Duration::ZERO,
            answers_since: Duration::ZERO,
            overloaded_until: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.modest.is_empty() && self.greedy.is_empty()
    }

    pub fn running(&self) -> usize {
        self.running
    }

    pub fn is_greedy(&self, account: AccountKey) -> bool {
        (self.accounts.get(&account)).is_some_and(|it| it.running + it.waiting >= MODEST_OPERATIONS)
    }

    /// Greedy operations take none of it: the active holds them back, and lets modest ones pass.
    pub fn has_modest_room(&self, window: &Window) -> bool {
        2 * window.free_for_modest() > self.running - self.greedy_running
    }

    fn room(&self, window: &Window) -> usize {
        (2 * window.free()).saturating_sub(self.running)
    }

    pub fn begin(&mut self, account: AccountKey, is_greedy: bool) {
        self.greedy_running += usize::from(is_greedy);
        self.running += 1;
        self.count(account, |usage| usage.running += 1);
    }

    pub fn end(&mut self, account: AccountKey, is_greedy: bool) {
        self.greedy_running -= usize::from(is_greedy);
        self.running -= 1;
        self.count(account, |usage| usage.running -= 1);
    }

    pub fn note_answer(&mut self, now: Duration) {
        if now > std::mem::replace(&mut self.answered_at, now) + SILENCE {
            self.answers_since = now;
        }
    }

    pub fn push(&mut self, waiter: Waiter<T>) {
        self.count(waiter.account, |usage| usage.waiting += 1);
        match waiter.is_greedy {
            true => (self.greedy.entry(waiter.account).or_default()).push_back(waiter),
            false => self.modest.push_back(waiter),
        }
    }

    /// Who may go next, if anybody.
    pub fn choose(&self, window: &Window) -> Option<Choice> {
        let room = self.room(window);
        if !self.modest.is_empty() {
            return self.has_modest_room(window).then_some(Choice::Modest);
        } else if room == 0 {
            return None;
        }
        let greedy = self.greedy.iter();
        let ranks =
            greedy.map(|(&account, it)| (self.accounts[&account].running, it[0].since, account));
        let (running, _, account) = ranks.min()?;
        (2 * running < room && running < window.greedy_limit()).then_some(Choice::Greedy(account))
    }

    pub fn take(&mut self, choice: Choice, now: Duration) -> Waiter<T> {
        let waiter = match choice {
            Choice::Modest if self.is_long() && now < self.modest[0].since + MAX_PASSED_OVER => {
                self.modest.pop_back()
            }
            Choice::Modest => self.modest.pop_front(),
            Choice::Greedy(account) => self.greedy.get_mut(&account).and_then(VecDeque::pop_front),
        };
        let waiter = waiter.expect("it was just chosen");
        if (self.greedy.get(&waiter.account)).is_some_and(VecDeque::is_empty) {
            self.greedy.remove(&waiter.account);
        }
        self.count(waiter.account, |usage| usage.waiting -= 1);
        self.served_at = now;
        waiter
    }

    /// Whether it is long and old, although its database answers.
    pub fn stands(&self, now: Duration) -> bool {
        let is_old = (self.modest.front()).is_some_and(|it| now >= it.since + STANDING_DELAY);
        is_old && self.is_long() && now < self.answered_at + SILENCE
    }

    pub fn declare_overload(&mut self, now: Duration) {
        self.overloaded_until = now + OVERLOAD_MEMORY;
    }

    /// For each tick.
    pub fn refuse(&mut self, now: Duration, is_excused: bool) -> Vec<(T, Cause)> {
        let answers = now < self.answered_at + SILENCE && !is_excused;
        let is_overloaded = now < self.overloaded_until;
        let timeout = (CALL_TIMEOUT, Cause::Timeout);
        let (modest, greedy) = match (is_overloaded, answers) {
            (true, _) => (
                (OVERLOADED_WAIT, Cause::Overload),
                (OVERLOADED_GREEDY_WAIT, Cause::Greed),
            ),
            (false, true) if now >= self.answers_since + GREEDY_WAIT => {
                (timeout, (GREEDY_WAIT, Cause::Greed))
            }
            (false, _) => (timeout, timeout),
        };
        let mut refused = Vec::new();
        let mut cut = |waiters: &mut VecDeque<Waiter<T>>, (wait, cause)| {
            while let Some(waiter) = waiters.pop_front_if(|it| now >= it.since + wait) {
                refused.push((waiter, cause));
            }
            !waiters.is_empty()
        };
        cut(&mut self.modest, modest);
        self.greedy.retain(|_, waiters| cut(waiters, greedy));
        let settle = |(waiter, cause): (Waiter<T>, Cause)| {
            self.count(waiter.account, |usage| usage.waiting -= 1);
            if cause == Cause::Overload {
                self.declare_overload(now);
            }
            (waiter.token, cause)
        };
        refused.into_iter().map(settle).collect()
    }

    fn is_long(&self) -> bool {
        self.modest.len() > 2 * self.running + SHORT_QUEUE_OPERATIONS
    }

    fn count(&mut self, account: AccountKey, change: impl FnOnce(&mut Usage)) {
        let usage = self.accounts.entry(account).or_default();
        change(usage);
        if *usage == Usage::default() {
            self.accounts.remove(&account);
        }
    }
}
