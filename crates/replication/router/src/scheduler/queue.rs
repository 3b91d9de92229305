//! One database's part of a lane.
//!
//! A database leaves a third of the window's room to others, and an account most of its database's.
//! Beside modest accounts, a greedy one has only a few operations under way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use candor_mail::AccountKey;

use super::window::Window;
use super::{Applicant, Cause, Pass};

/// An account's operations beyond this many are greedy.
const MODEST_OPERATIONS: usize = 4;
/// A long backlog drains slowly, and its oldest must not run out of time.
const MAX_PASSED_OVER: Duration = Duration::from_secs(3);
/// What has been asked, and has ended no operation for this long, is silent.
pub(super) const SILENCE: Duration = Duration::from_millis(500);

pub(super) struct Waiter<T> {
    pub token: T,
    pub applicant: Applicant,
    pub is_greedy: bool,
    pub since: Duration,
}

/// Who may go next. Of several databases' offers, the least is taken.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Offer {
    running: usize,
    choice: Choice,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Choice {
    Oldest { since: Duration },
    Newest { age: Duration },
    Greedy(AccountKey),
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Usage {
    running: usize,
    waiting: usize,
}

pub(super) struct Queue<T> {
    running: usize,
    greedy_running: usize,
    accounts: BTreeMap<AccountKey, Usage>,
    /// Each is oldest first.
    modest: VecDeque<Waiter<T>>,
    greedy: BTreeMap<AccountKey, VecDeque<Waiter<T>>>,
    unanswered_since: Option<Duration>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            running: 0,
            greedy_running: 0,
            accounts: BTreeMap::new(),
            modest: VecDeque::new(),
            greedy: BTreeMap::new(),
            unanswered_since: None,
        }
    }
}

impl<T> Queue<T> {
    pub fn is_idle(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn modest_waiting(&self) -> usize {
        self.modest.len()
    }

    /// When its oldest modest waiter came.
    pub fn oldest(&self) -> Option<Duration> {
        self.modest.front().map(|it| it.since)
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        self.unanswered_since.is_some_and(|it| now >= it + SILENCE)
    }

    pub fn is_greedy(&self, account: AccountKey) -> bool {
        (self.accounts.get(&account)).is_some_and(|it| it.running + it.waiting >= MODEST_OPERATIONS)
    }

    /// Greedy operations take none of it: the active holds them back, and lets modest ones pass.
    pub fn has_modest_room(&self, window: &Window) -> bool {
        2 * window.free_for_modest() > self.running - self.greedy_running
    }

    pub fn begin(&mut self, pass: &Pass) {
        self.greedy_running += usize::from(pass.is_greedy);
        self.running += 1;
        self.unanswered_since.get_or_insert(pass.began);
        self.count(pass.applicant.account, |usage| usage.running += 1);
    }

    pub fn end(&mut self, pass: &Pass) {
        self.greedy_running -= usize::from(pass.is_greedy);
        self.running -= 1;
        self.count(pass.applicant.account, |usage| usage.running -= 1);
    }

    pub fn note_answer(&mut self, now: Duration) {
        self.unanswered_since = (self.running > 0).then_some(now);
    }

    pub fn push(&mut self, waiter: Waiter<T>) {
        let account = waiter.applicant.account;
        self.count(account, |usage| usage.waiting += 1);
        match waiter.is_greedy {
            true => (self.greedy.entry(account).or_default()).push_back(waiter),
            false => self.modest.push_back(waiter),
        }
    }

    /// `is_long` is of the lane's whole queue.
    pub fn offer(&self, window: &Window, is_long: bool, now: Duration) -> Option<Offer> {
        let choice = match self.oldest().zip(self.modest.back()) {
            Some(_) if !self.has_modest_room(window) => return None,
            Some((since, newest)) if is_long && now < since + MAX_PASSED_OVER => Choice::Newest {
                age: now.saturating_sub(newest.since),
            },
            Some((since, _)) => Choice::Oldest { since },
            None => Choice::Greedy(self.next_greedy(window)?),
        };
        let running = self.running;
        Some(Offer { running, choice })
    }

    fn next_greedy(&self, window: &Window) -> Option<AccountKey> {
        let room = (2 * window.free()).saturating_sub(self.running);
        let greedy = self.greedy.iter().filter(|_| room > 0);
        let ranks =
            greedy.map(|(&account, it)| (self.accounts[&account].running, it[0].since, account));
        let (running, _, account) = ranks.min()?;
        (2 * running < room && running < window.greedy_limit()).then_some(account)
    }

    pub fn take(&mut self, offer: Offer) -> Waiter<T> {
        let waiter = match offer.choice {
            Choice::Newest { .. } => self.modest.pop_back(),
            Choice::Oldest { .. } => self.modest.pop_front(),
            Choice::Greedy(account) => self.greedy.get_mut(&account).and_then(VecDeque::pop_front),
        };
        let waiter = waiter.expect("it was just offered");
        let account = waiter.applicant.account;
        if (self.greedy.get(&account)).is_some_and(VecDeque::is_empty) {
            self.greedy.remove(&account);
        }
        self.count(account, |usage| usage.waiting -= 1);
        waiter
    }

    /// Takes out the modest and the greedy who have waited for so long.
    pub fn refuse(
        &mut self,
        now: Duration,
        [modest, greedy]: [(Duration, Cause); 2],
    ) -> Vec<(Waiter<T>, Cause)> {
        let mut refused = Vec::new();
        let mut cut = |waiters: &mut VecDeque<Waiter<T>>, (wait, cause)| {
            while let Some(waiter) = waiters.pop_front_if(|it| now >= it.since + wait) {
                refused.push((waiter, cause));
            }
            !waiters.is_empty()
        };
        cut(&mut self.modest, modest);
        self.greedy.retain(|_, waiters| cut(waiters, greedy));
        for (waiter, _) in &refused {
            self.count(waiter.applicant.account, |usage| usage.waiting -= 1);
        }
        refused
    }

    fn count(&mut self, account: AccountKey, change: impl FnOnce(&mut Usage)) {
        let usage = self.accounts.entry(account).or_default();
        change(usage);
        if *usage == Usage::default() {
            self.accounts.remove(&account);
        }
    }
}
