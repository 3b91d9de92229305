//! Decides whether a client's operation may begin. One that is refused has sent no call, so it has
//! not happened and never will (I11).
//!
//! While few operations are under way, all begin at once. On a *crowded* node, each active's node
//! has a [`Window`] for changes and one for queries, which follow the measured delay. The rest wait
//! here, in a [`Queue`] for each database, where they cost nothing and can still be refused.
//!
//! A database leaves a third of the window's room to others, and an account most of its database's.
//! Beside modest accounts, a greedy one has only a few operations under way.
//!
//! | a long queue that | means |
//! |---|---|
//! | shrinks | a burst, or what a pause has left |
//! | follows a failover, or a fall in the rate of answers with no great rise in arrivals | a pause, or a slow peer |
//! | has a window that is still opening, or far over its target | nothing yet |
//! | is none of these for 200 ms | overload |

mod processor;
mod queue;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_mail::AccountKey;
use candor_replica::NodeId;

use processor::Processor;
pub use queue::Cause;
use queue::{OVERLOAD_MEMORY, Queue, Waiter};
pub use window::SLOW_CALL_DURATION;
use window::Window;

/// How often a crowded node needs [`Admission::tick`].
pub const ADMISSION_TICK: Duration = Duration::from_millis(10);
/// Fewer operations cannot make a long queue. If they wait, something is slow or has failed.
const CROWD_OPERATIONS: usize = 128;
const OVERLOAD_EVIDENCE: Duration = Duration::from_millis(200);
/// The backlog of a failover is no overload. It gets this long to begin to shrink.
const FAILOVER_GRACE: Duration = Duration::from_secs(5);

/// An operation that wants to begin.
#[derive(Clone, Copy, Debug)]
pub struct Applicant {
    pub account: AccountKey,
    pub database: u32,
    /// Where that is believed to be active.
    pub active: NodeId,
    pub is_change: bool,
}

/// An operation that has begun. It must be given back to [`Admission::leave`].
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    number: u64,
    applicant: Applicant,
    is_greedy: bool,
    began: Duration,
    expires: Duration,
}

/// `T` is how the driver finds an operation that waits.
pub struct Admission<T> {
    windows: BTreeMap<(NodeId, bool), Window>,
    queues: BTreeMap<(u32, bool), Queue<T>>,
    /// The queues that may have waiters.
    backlogged: BTreeSet<(u32, bool)>,
    /// Those that take up room, by expiry and number.
    passes: BTreeMap<(Duration, u64), Pass>,
    /// Those that take no room and say nothing of the load, with when each began.
    excused: BTreeMap<u64, Duration>,
    last_number: u64,
    waiting: usize,
    is_crowded: bool,
    /// Since when it has looked overloaded, and how many waited then.
    evidence: Option<(Duration, usize)>,
    overloaded_until: Duration,
    grace_ends: Duration,
    processor: Processor,
    verdicts: Vec<(T, Result<Pass, Cause>)>,
}

impl<T> Default for Admission<T> {
    fn default() -> Self {
        Self {
            windows: BTreeMap::new(),
            queues: BTreeMap::new(),
            backlogged: BTreeSet::new(),
            passes: BTreeMap::new(),
            excused: BTreeMap::new(),
            last_number: 0,
            waiting: 0,
            is_crowded: false,
            evidence: None,
            overloaded_until: Duration::ZERO,
            grace_ends: Duration::ZERO,
            processor: Processor::default(),
            verdicts: Vec::new(),
        }
    }
}

impl<T> Admission<T> {
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn is_short_of_time(&self) -> bool {
        self.processor.is_short
    }

    /// Whether a client that has just connected may stay.
    pub fn takes_connection(&mut self) -> bool {
        self.processor.takes_connection()
    }

    /// How long to wait before telling a client of a refusal.
    pub fn refusal_delay(&self) -> Duration {
        self.processor.refusal_delay
    }

    /// For operations that have waited. Any of the other methods may leave some.
    pub fn take_verdicts(&mut self) -> Vec<(T, Result<Pass, Cause>)> {
        std::mem::take(&mut self.verdicts)
    }

    /// Without a pass, the operation waits for its verdict under the token that `wait` makes.
    pub fn enter(
        &mut self,
        now: Duration,
        applicant: Applicant,
        wait: impl FnOnce() -> T,
    ) -> Option<Pass> {
        self.expire_passes(now);
        if !self.is_crowded && self.passes.len() >= CROWD_OPERATIONS {
            self.is_crowded = true;
            self.windows.values_mut().for_each(Window::restart);
        }
        let (key, active) = ((applicant.database, applicant.is_change), applicant.active);
        let window = (self.windows.entry((active, applicant.is_change)))
            .or_insert_with(|| Window::new(applicant.is_change));
        let queue = self.queues.entry(key).or_insert_with(|| Queue::new(active));
        if std::mem::replace(&mut queue.active, active) != active {
            self.grace_ends = now + FAILOVER_GRACE;
        }
        let is_greedy = queue.is_greedy(applicant.account);
        if !is_greedy {
            window.count_arrival(now);
        }
        if !self.is_crowded || !is_greedy && queue.has_modest_room(window) {
            return Some(self.issue(now, applicant, is_greedy));
        }
        queue.push(Waiter {
            token: wait(),
            account: applicant.account,
            is_greedy,
            since: now,
        });
        self.waiting += 1;
        self.backlogged.insert(key);
        self.fill(now, active, applicant.is_change);
        None
    }

    pub fn leave(&mut self, now: Duration, pass: Pass) {
        self.release(pass);
        let Applicant {
            active,
            is_change,
            database,
            ..
        } = pass.applicant;
        let delay = now.saturating_sub(pass.began);
        self.window(active, is_change)
            .count_answer(now, pass.is_greedy);
        if self.excused.remove(&pass.number).is_some() {
            return;
        }
        if !self.is_crowded {
            if !pass.is_greedy {
                self.window(active, is_change).note_calm_delay(delay);
            }
            return;
        }
        self.processor.count(false);
        let is_wanted = self.waiters_for(active, is_change).next().is_some();
        (self.queue((database, is_change))).note_answer(now);
        let window = self.window(active, is_change);
        window.note_delay(now, delay, pass.is_greedy, is_wanted);
        self.fill(now, active, is_change);
    }

    /// The account's queries that are under way wait for a repair, which fewer of them would not hasten.
    pub fn excuse(&mut self, now: Duration, database: u32, account: AccountKey) {
        let is_its = |Pass { applicant: it, .. }: &Pass| {
            (it.database, it.account, it.is_change) == (database, account, false)
        };
        for pass in Vec::from_iter(self.passes.values().copied().filter(is_its)) {
            self.release(pass);
            self.excused.insert(pass.number, pass.began);
            self.fill(now, pass.applicant.active, false);
        }
    }

    /// For a call that took over [`SLOW_CALL_DURATION`]. A greedy account's may have been held back.
    pub fn note_slow_call(&mut self, caller: Applicant, took: Duration) {
        let queue = self.queues.get(&(caller.database, caller.is_change));
        if !queue.is_some_and(|it| it.is_greedy(caller.account))
            && let Some(window) = self.windows.get_mut(&(caller.active, caller.is_change))
        {
            window.note_slow_call(took);
        }
    }

    /// `lateness` is how long ago it was due.
    pub fn tick(&mut self, now: Duration, lateness: Duration) {
        self.processor.tick(lateness, now < self.overloaded_until);
        self.expire_passes(now);
        let has_queue = self.processor.is_short || self.windows.values().any(Window::keeps_a_queue);
        for window in self.windows.values_mut() {
            window.tick(now, now < self.overloaded_until, has_queue);
        }
        self.weigh_evidence(now);
        for key in self.backlogged.clone() {
            let active = self.queue(key).active;
            self.fill(now, active, key.1);
            if now < self.overloaded_until && self.queue(key).stands(now) {
                self.queue(key).declare_overload(now);
            }
            let is_excused = now < self.grace_ends || self.window(active, key.1).has_slumped(now);
            for (token, cause) in self.queue(key).refuse(now, is_excused) {
                if cause == Cause::Overload {
                    self.overloaded_until = now + OVERLOAD_MEMORY;
                }
                self.waiting -= 1;
                self.processor.count(true);
                self.verdicts.push((token, Err(cause)));
            }
            if self.queue(key).is_empty() {
                self.backlogged.remove(&key);
            }
        }
        self.is_crowded &= self.waiting > 0
            || self.passes.len() > CROWD_OPERATIONS / 2
            || now < self.overloaded_until;
        if !self.is_crowded {
            self.processor = Processor::default();
        }
    }

    fn weigh_evidence(&mut self, now: Duration) {
        let is_evidence = |key: &(u32, bool)| {
            let queue = &self.queues[key];
            let window = &self.windows[&(queue.active, key.1)];
            queue.stands(now) && window.is_at_capacity() && !window.has_slumped(now)
        };
        if now < self.grace_ends || !self.backlogged.iter().any(is_evidence) {
            self.evidence = None;
            return;
        }
        let (since, waited) = *self.evidence.get_or_insert((now, self.waiting));
        if now >= since + OVERLOAD_EVIDENCE {
            // Clients that have run out of connections keep a queue at one length.
            if self.waiting + self.waiting / 100 >= waited {
                if now >= self.overloaded_until {
                    self.windows.values_mut().for_each(Window::reset_target);
                }
                self.overloaded_until = now + OVERLOAD_MEMORY;
            }
            self.evidence = None;
        }
    }

    fn waiters_for(
        &self,
        active: NodeId,
        is_change: bool,
    ) -> impl Iterator<Item = (u32, &Queue<T>)> {
        let keys = self.backlogged.iter().filter(move |key| key.1 == is_change);
        keys.map(|key| (key.0, &self.queues[key]))
            .filter(move |(_, queue)| queue.active == active && !queue.is_empty())
    }

    /// Lets waiters in while there is room, each time from the database that has least under way.
    fn fill(&mut self, now: Duration, active: NodeId, is_change: bool) {
        loop {
            let window = &self.windows[&(active, is_change)];
            let ready = self.waiters_for(active, is_change).filter_map(|it| {
                let (database, queue) = it;
                let choice = queue.choose(window)?;
                Some((queue.running(), queue.served_at, database, choice))
            });
            let Some((.., database, choice)) = ready.min() else {
                return;
            };
            let waiter = self.queue((database, is_change)).take(choice, now);
            let applicant = Applicant {
                account: waiter.account,
                database,
                active,
                is_change,
            };
            self.waiting -= 1;
            let pass = self.issue(now, applicant, waiter.is_greedy);
            self.verdicts.push((waiter.token, Ok(pass)));
        }
    }

    fn issue(&mut self, now: Duration, applicant: Applicant, is_greedy: bool) -> Pass {
        self.last_number += 1;
        let pass = Pass {
            number: self.last_number,
            applicant,
            is_greedy,
            began: now,
            expires: now
                + self
                    .window(applicant.active, applicant.is_change)
                    .pass_lifetime(),
        };
        self.passes.insert((pass.expires, pass.number), pass);
        let window = self.window(applicant.active, applicant.is_change);
        window.running += 1;
        window.greedy_running += usize::from(is_greedy);
        (self.queue((applicant.database, applicant.is_change))).begin(applicant.account, is_greedy);
        pass
    }

    fn release(&mut self, pass: Pass) {
        let applicant = pass.applicant;
        if self.passes.remove(&(pass.expires, pass.number)).is_some() {
            let window = self.window(applicant.active, applicant.is_change);
            window.running -= 1;
            window.greedy_running -= usize::from(pass.is_greedy);
            (self.queue((applicant.database, applicant.is_change)))
                .end(applicant.account, pass.is_greedy);
        }
    }

    fn expire_passes(&mut self, now: Duration) {
        while let Some((_, &oldest)) = self.passes.first_key_value()
            && now >= oldest.expires
        {
            self.release(oldest);
        }
        // A pass that nobody waited for is never given back.
        while let Some(oldest) = self.excused.first_entry()
            && now >= *oldest.get() + crate::CALL_TIMEOUT
        {
            oldest.remove();
        }
    }

    fn window(&mut self, active: NodeId, is_change: bool) -> &mut Window {
        (self.windows.get_mut(&(active, is_change))).expect("entering made it")
    }

    fn queue(&mut self, key: (u32, bool)) -> &mut Queue<T> {
        self.queues.get_mut(&key).expect("entering made it")
    }
}
