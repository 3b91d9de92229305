//! Keeps one account from taking a database, and one database from taking a node.
//!
//! Each job's [`cost`] is added to its account's *debt*, which time pays off. An account with too
//! much debt waits in a queue of its own, while the others' jobs run at once. Ordinary use never
//! comes near the limit, and nobody waits unless the node has a modest account to protect.
//!
//! Nothing here bears on what is safe: a job that waits is like a call that is slow to arrive.

pub(super) mod cost;
mod lines;
mod node;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use candor_store::JobId;

use crate::AccountKey;
use lines::Lines;
pub use node::NodeShares;

/// Debt is paid off at one part in so many of the time that passes. A few calls also hold
/// themselves back, by waiting for their commits. A crowd does not, and gets less.
const PARTS_FOR_FEW_CALLS: u32 = 2;
const PARTS_FOR_A_CROWD: u32 = 8;
/// However many accounts and databases share those parts.
const MAX_PARTS: u32 = 16;
const FEW_CALLS: usize = 4;
const LONG_QUEUE_CALLS: usize = 32;
const FORGET_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Claim {
    /// A new call that looks cheap. It may pass a few that wait, such as the pieces of a long message.
    Small,
    Large,
    /// It goes first among its account's, because those are waiting for it.
    Continuing,
}

#[derive(Default)]
struct Debt {
    amount: Duration,
    as_of: Duration,
}

#[derive(Default)]
pub(super) struct Shares {
    node: NodeShares,
    debts: BTreeMap<AccountKey, Debt>,
    /// None is empty.
    queues: BTreeMap<AccountKey, VecDeque<JobId>>,
    /// The jobs in these count as part of their account's crowd.
    pub lines: Lines,
    /// The accounts that wait on the whole node divide the parts by this, from this database's view.
    rivals: u32,
    forgotten_at: Duration,
    alarm: Option<Duration>,
}

impl Shares {
    pub fn new(node: NodeShares) -> Self {
        Self {
            node,
            ..Self::default()
        }
    }

    /// For a copy that begins or ceases to serve.
    pub fn restart(&mut self) {
        *self = Self::new(self.node.clone());
    }

    /// When a job's turn will come.
    pub fn alarm(&self) -> Option<Duration> {
        self.alarm
    }

    pub fn waiting(&self) -> impl Iterator<Item = JobId> {
        self.queues.values().flatten().copied()
    }

    /// Whether the account is held to its share, and many of its jobs wait.
    pub fn has_long_queue(&self, account: AccountKey, now: Duration) -> bool {
        self.calls_waiting(account) > LONG_QUEUE_CALLS && self.node.has_modest_besides(account, now)
    }

    fn calls_waiting(&self, account: AccountKey) -> usize {
        self.queues.get(&account).map_or(0, VecDeque::len) + self.lines.length(account)
    }

    /// Whether the job may run now. If not, [`Self::next`] will give it back.
    pub fn admits(&mut self, job: JobId, account: AccountKey, claim: Claim, now: Duration) -> bool {
        let (debt, limit) = (self.debt(account, now), self.node.max_debt());
        let ahead = self.queues.get(&account).map_or(0, VecDeque::len);
        let is_within_share = match claim {
            Claim::Small => debt < 2 * limit && ahead < FEW_CALLS,
            Claim::Large => debt < limit && ahead == 0,
            Claim::Continuing => debt < limit,
        };
        if is_within_share || ahead == 0 && !self.node.has_modest_besides(account, now) {
            return true;
        }
        let queue = self.queues.entry(account).or_default();
        match claim {
            Claim::Continuing => queue.push_front(job),
            Claim::Small | Claim::Large => queue.push_back(job),
        }
        self.node.count_delay();
        false
    }

    /// A job whose turn has come. After `None`, the alarm is up to date.
    pub fn next(&mut self, database: u32, now: Duration) -> Option<JobId> {
        self.alarm = None;
        if self.queues.is_empty() {
            self.rivals = 0;
            return None;
        }
        self.rivals = self.node.note_waiting(database, now) * self.queues.len() as u32;
        let turn_of = |&account: &AccountKey| {
            let excess = (self.debt(account, now)).saturating_sub(self.node.max_debt());
            let must_wait = !excess.is_zero() && self.node.has_modest_besides(account, now);
            (excess * self.parts(account) * u32::from(must_wait), account)
        };
        let (wait, account) = self.queues.keys().map(turn_of).min()?;
        if !wait.is_zero() {
            self.alarm = Some(now + wait);
            return None;
        }
        let queue = self.queues.get_mut(&account)?;
        let job = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&account);
        }
        job
    }

    /// A job that has ended must not make its account look like a crowd.
    pub fn forget(&mut self, job: JobId, account: AccountKey) {
        let Some(queue) = self.queues.get_mut(&account) else {
            return;
        };
        queue.retain(|&it| it != job);
        if queue.is_empty() {
            self.queues.remove(&account);
        }
        self.alarm.take_if(|_| self.queues.is_empty());
    }

    /// After a step of a long change, whose next ones would otherwise all follow at once.
    pub fn use_up_credit(&mut self, account: AccountKey, now: Duration) {
        let amount = self.debt(account, now).max(self.node.max_debt());
        self.debts.insert(account, Debt { amount, as_of: now });
    }

    pub fn charge(&mut self, account: AccountKey, cost: Duration, now: Duration) {
        let (before, limit) = (self.debt(account, now), self.node.max_debt());
        // Work that bothered nobody is not held against the account for long.
        let amount = before.min(2 * limit) + cost;
        self.debts.insert(account, Debt { amount, as_of: now });
        if amount < limit / 2 {
            self.node.note_modest(account, now);
        }
        if now >= self.forgotten_at + FORGET_INTERVAL {
            self.forgotten_at = now;
            (self.debts).retain(|_, debt| debt.as_of + debt.amount * MAX_PARTS > now);
        }
    }

    fn debt(&self, account: AccountKey, now: Duration) -> Duration {
        self.debts.get(&account).map_or(Duration::ZERO, |debt| {
            let paid = now.saturating_sub(debt.as_of) / self.parts(account);
            debt.amount.saturating_sub(paid)
        })
    }

    fn parts(&self, account: AccountKey) -> u32 {
        let parts = match self.calls_waiting(account) {
            0 => return PARTS_FOR_FEW_CALLS,
            1..=FEW_CALLS => PARTS_FOR_FEW_CALLS,
            _ => PARTS_FOR_A_CROWD,
        };
        parts.saturating_mul(self.rivals.max(1)).min(MAX_PARTS)
    }
}
