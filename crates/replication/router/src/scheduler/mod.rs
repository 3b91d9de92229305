//! Decides when a node's clients get their work done, and which are told to try again.
//!
//! | first to last | is | gives way by | its floor |
//! |---|---|---|---|
//! | replication | links and copies | nothing. When they run late, clients give way: [`Processor`] | |
//! | people | an operation's first calls | a [`Window`] for each other node, which follows the delay | the least window |
//! | bulk | its further calls | [`Bulk`]'s one window, which follows people's delay | 32 units of cost |
//! | background | calls that no client waits for | a smaller weight in that window | an eighth of a client's share |
//!
//! An operation that is refused has sent no call, so it has not happened and never will (I11).
//!
//! While few operations are under way, all begin at once. On a *crowded* node the rest wait in a
//! [`Lane`] for the active's node, where they cost nothing and can still be refused.
//!
//! | a long queue that | means |
//! |---|---|
//! | shrinks | a burst, or what a pause has left |
//! | follows a failover, or a fall in the rate of answers with no great rise in arrivals | a pause, or a slow peer |
//! | has a window that is still opening, or far over its target | nothing yet |
//! | is none of these for 200 ms | the node is overloaded |

mod bulk;
mod lane;
mod pace;
mod processor;
mod queue;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use candor_mail::AccountKey;
use candor_replica::NodeId;

use bulk::Bulk;
pub use bulk::{Cost, Spending, Turn};
use lane::{Lane, OVERLOAD_MEMORY};
pub use pace::Pace;
pub use processor::{Processor, Vitals};
use queue::Waiter;
pub use window::SLOW_CALL_DURATION;

/// How often [`Scheduler::tick`] is due, while [`Scheduler::needs_ticks`].
pub const SCHEDULER_TICK: Duration = Duration::from_millis(10);
/// Fewer operations cannot make a long queue. If they wait, something is slow or has failed.
const CROWD_OPERATIONS: usize = 128;
/// The same for one lane of a large fleet, whose node every other may be asking for as many.
const LEAST_CROWD_IN_A_LANE: usize = 16;
/// With more under way, a delay may be this node's own queue.
const CALM_OPERATIONS: usize = CROWD_OPERATIONS / 4;
/// Among more nodes, each has a smaller part of every other's time.
const SMALL_CLUSTER_NODES: usize = 16;
/// A queue must not shrink for so long. In a large cluster the longer time holds until so many have joined it, since
/// a few may come together by chance.
const OVERLOAD_EVIDENCE: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(1500)];
const EVIDENCE_OPERATIONS: usize = 64;

/// Why a client was told to try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Overload,
    Greed,
    Timeout,
    /// The node gets too little processor time to serve clients.
    Starvation,
    /// The database is known to be out. [`crate::Route`] decides that.
    Outage,
}

/// An operation that wants to begin.
#[derive(Clone, Copy, Debug)]
pub struct Applicant {
    pub account: AccountKey,
    pub database: u32,
    /// Where that is believed to be active.
    pub active: NodeId,
    pub is_change: bool,
}

impl Applicant {
    fn lane(&self) -> (NodeId, bool) {
        (self.active, self.is_change)
    }
}

/// An operation that has begun. It must be given back to [`Scheduler::leave`].
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    number: u64,
    applicant: Applicant,
    is_greedy: bool,
    began: Duration,
    expires: Duration,
}

/// For work that has waited, with the token by which the driver finds it.
pub enum Verdict<P, T> {
    Pass(P, Pass),
    Refusal(P, Cause),
    Turn(T, Turn),
}

/// `P` and `T` are the tokens of what waits for a pass and for a turn.
pub struct Scheduler<P, T> {
    lanes: BTreeMap<(NodeId, bool), Lane<P>>,
    /// Each database's, as last given.
    actives: BTreeMap<u32, NodeId>,
    /// 1 in a small cluster, and less in a large one.
    share: f64,
    /// Those that take up room, by expiry and number.
    passes: BTreeMap<(Duration, u64), Pass>,
    /// Those that take no room and say nothing of the load, with when each began.
    excused: BTreeMap<u64, Duration>,
    last_number: u64,
    waiting: usize,
    is_crowded: bool,
    /// Since when it has looked overloaded, how many waited then, and how many have joined them.
    evidence: Option<(Duration, usize, usize)>,
    overloaded_until: Duration,
    bulk: Bulk<T>,
    processor: Processor,
    verdicts: Vec<Verdict<P, T>>,
}

impl<P, T> Default for Scheduler<P, T> {
    fn default() -> Self {
        Self {
            lanes: BTreeMap::new(),
            actives: BTreeMap::new(),
            share: 1.0,
            passes: BTreeMap::new(),
            excused: BTreeMap::new(),
            last_number: 0,
            waiting: 0,
            is_crowded: false,
            evidence: None,
            overloaded_until: Duration::ZERO,
            bulk: Bulk::default(),
            processor: Processor::default(),
            verdicts: Vec::new(),
        }
    }
}

impl<P, T> Scheduler<P, T> {
    pub fn needs_ticks(&self) -> bool {
        self.is_crowded || self.bulk.waiting() > 0 || self.processor.needs_ticks()
    }

    /// Operations that have yet to begin.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn processor(&mut self) -> &mut Processor {
        &mut self.processor
    }

    /// Any of the other methods may leave some.
    pub fn take_verdicts(&mut self) -> Vec<Verdict<P, T>> {
        std::mem::take(&mut self.verdicts)
    }

    /// Without a pass, the operation waits for its verdict under the token that `wait` makes.
    pub fn enter(
        &mut self,
        now: Duration,
        applicant: Applicant,
        wait: impl FnOnce() -> P,
    ) -> Option<Pass> {
        if !self.processor.takes_operation(now) {
            (self.verdicts).push(Verdict::Refusal(wait(), Cause::Starvation));
            return None;
        }
        self.expire_passes(now);
        self.note_active(now, applicant);
        let lane_crowd = self.crowd_in_a_lane();
        let running = self.lane(applicant.lane()).window.running;
        if !self.is_crowded && (self.passes.len() >= CROWD_OPERATIONS || running >= lane_crowd) {
            self.is_crowded = true;
            self.lanes.values_mut().for_each(|it| it.window.restart());
        }
        let is_crowded = self.is_crowded;
        let lane = self.lane(applicant.lane());
        let is_greedy = lane.is_greedy(applicant);
        if !is_greedy {
            lane.window.count_arrival(now);
        }
        if !is_crowded || !is_greedy && lane.has_modest_room(applicant.database) {
            return Some(self.issue(now, applicant, is_greedy));
        }
        lane.push(Waiter {
            token: wait(),
            applicant,
            is_greedy,
            since: now,
        });
        self.waiting += 1;
        self.evidence.iter_mut().for_each(|it| it.2 += 1);
        self.fill(now, applicant.lane());
        None
    }

    pub fn leave(&mut self, now: Duration, pass: Pass) {
        self.release(pass);
        let (key, delay) = (pass.applicant.lane(), now.saturating_sub(pass.began));
        let is_excused = self.excused.remove(&pass.number).is_some();
        let is_calm = self.passes.len() < CALM_OPERATIONS && !self.bulk.is_busy();
        let lane = self.lanes.get_mut(&key).expect("entering made it");
        lane.window.count_answer(now, pass.is_greedy);
        if is_excused {
            return;
        }
        lane.note_answer(now, pass.applicant.database);
        if !pass.is_greedy {
            self.bulk.note_person(now, lane.window.is_noticed(delay));
        }
        if self.is_crowded {
            self.processor.count(false);
            let is_wanted = lane.waiting() > 0;
            (lane.window).note_delay(now, delay, pass.is_greedy, is_wanted);
            self.fill(now, key);
        } else if !pass.is_greedy {
            lane.window.note_uncrowded_delay(delay, is_calm);
        }
    }

    /// For a call that [`Spending::begin_call`] has found to be bulk. Its operation's pass, if it
    /// still has one, ends here. Without a turn, the call waits under the token that `wait` makes.
    ///
    /// # Errors
    /// For an operation's first such call, if that is a query and far too many wait.
    pub fn enter_bulk(
        &mut self,
        now: Duration,
        (spending, cost): (&mut Spending, Cost),
        pass: Option<Pass>,
        wait: impl FnOnce() -> T,
    ) -> Result<Option<Turn>, Cause> {
        if let Some(pass) = pass {
            self.release(pass);
            self.excused.remove(&pass.number);
            let lane = self.lane(pass.applicant.lane());
            lane.window.count_answer(now, pass.is_greedy);
            self.fill(now, pass.applicant.lane());
        }
        self.bulk.enter(now, spending, cost, wait)
    }

    pub fn leave_bulk(&mut self, now: Duration, turn: Turn) {
        self.bulk.leave(turn);
        self.fill_bulk(now);
    }

    /// The account's queries that are under way wait for a repair, which fewer of them would not hasten.
    pub fn excuse(&mut self, now: Duration, database: u32, account: AccountKey) {
        let is_its = |Pass { applicant: it, .. }: &Pass| {
            (it.database, it.account, it.is_change) == (database, account, false)
        };
        for pass in Vec::from_iter(self.passes.values().copied().filter(is_its)) {
            self.release(pass);
            self.excused.insert(pass.number, pass.began);
            self.fill(now, pass.applicant.lane());
        }
    }

    /// For a call that took over [`SLOW_CALL_DURATION`]. A greedy account's may have been held back.
    pub fn note_slow_call(&mut self, caller: Applicant, took: Duration) {
        if let Some(lane) = self.lanes.get_mut(&caller.lane())
            && !lane.is_greedy(caller)
        {
            lane.window.note_slow_call(took);
        }
    }

    pub fn tick(&mut self, now: Duration, vitals: Vitals) {
        let is_overloaded = now < self.overloaded_until;
        // One greedy account must not cost its neighbours their node.
        let modest: usize = self.lanes.values().map(Lane::modest_operations).sum();
        let has_crowd = self.is_crowded && modest > CROWD_OPERATIONS / 2;
        (self.processor).tick(now, vitals, has_crowd, is_overloaded);
        self.fill_bulk(now);
        if !self.is_crowded {
            return;
        }
        self.expire_passes(now);
        let has_queue = self.processor.is_short_of_time()
            || self.lanes.values().any(|it| it.window.keeps_a_queue());
        for lane in self.lanes.values_mut() {
            lane.window.tick(now, is_overloaded, has_queue);
        }
        self.weigh_evidence(now);
        let backlogged = self.lanes.iter().filter(|it| it.1.waiting() > 0);
        for key in Vec::from_iter(backlogged.map(|it| *it.0)) {
            self.fill(now, key);
            let (is_overloaded, is_starved) =
                (now < self.overloaded_until, self.processor.is_starved());
            for (token, cause) in self.lane(key).refuse(now, is_overloaded, is_starved) {
                if cause == Cause::Overload {
                    self.overloaded_until = now + OVERLOAD_MEMORY;
                }
                self.waiting -= 1;
                self.processor.count(true);
                self.verdicts.push(Verdict::Refusal(token, cause));
            }
        }
        let lane_crowd = self.crowd_in_a_lane();
        self.is_crowded = self.waiting > 0
            || self.passes.len() > CROWD_OPERATIONS / 2
            || (self.lanes.values()).any(|it| it.window.running > lane_crowd / 2)
            || now < self.overloaded_until;
    }

    /// One verdict for the node, since a queue that is spread over many lanes is short in each.
    fn weigh_evidence(&mut self, now: Duration) {
        if !self.lanes.values().any(|it| it.shows_overload(now)) {
            self.evidence = None;
            return;
        }
        let (since, waited, joined) = *self.evidence.get_or_insert((now, self.waiting, 0));
        let is_too_few = self.share < 1.0 && joined < EVIDENCE_OPERATIONS;
        if now >= since + OVERLOAD_EVIDENCE[usize::from(is_too_few)] {
            // Clients that have run out of connections keep a queue at one length.
            if self.waiting + self.waiting / 100 >= waited {
                if now >= self.overloaded_until {
                    (self.lanes.values_mut()).for_each(|it| it.window.reset_target());
                }
                self.overloaded_until = now + OVERLOAD_MEMORY;
            }
            self.evidence = None;
        }
    }

    /// Makes the lane if need be, and notices a failover.
    fn note_active(&mut self, now: Duration, applicant: Applicant) {
        let Applicant { active, .. } = applicant;
        if !self.lanes.contains_key(&applicant.lane()) {
            for is_change in [false, true] {
                self.lanes.insert((active, is_change), Lane::new(is_change));
            }
            self.share = (SMALL_CLUSTER_NODES as f64 / (self.lanes.len() / 2) as f64).min(1.0);
            (self.lanes.values_mut()).for_each(|it| it.window.set_share(self.share));
        }
        let earlier = self.actives.insert(applicant.database, active);
        if let Some(earlier) = earlier.filter(|&it| it != active) {
            for key in [earlier, active]
                .map(|it| [(it, false), (it, true)])
                .concat()
            {
                self.lane(key).note_failover(now);
            }
        }
    }

    fn crowd_in_a_lane(&self) -> usize {
        ((CROWD_OPERATIONS as f64 * self.share) as usize).max(LEAST_CROWD_IN_A_LANE)
    }

    fn fill(&mut self, now: Duration, key: (NodeId, bool)) {
        while !self.processor.is_starved()
            && let Some(waiter) = self.lane(key).take_next(now)
        {
            self.waiting -= 1;
            let pass = self.issue(now, waiter.applicant, waiter.is_greedy);
            self.verdicts.push(Verdict::Pass(waiter.token, pass));
        }
    }

    fn fill_bulk(&mut self, now: Duration) {
        while let Some((token, turn)) = self.bulk.take_next(now) {
            self.verdicts.push(Verdict::Turn(token, turn));
        }
    }

    fn issue(&mut self, now: Duration, applicant: Applicant, is_greedy: bool) -> Pass {
        self.last_number += 1;
        let lifetime = self.lane(applicant.lane()).window.pass_lifetime();
        let pass = Pass {
            number: self.last_number,
            applicant,
            is_greedy,
            began: now,
            expires: now + lifetime,
        };
        self.passes.insert((pass.expires, pass.number), pass);
        self.lane(applicant.lane()).begin(&pass);
        pass
    }

    fn release(&mut self, pass: Pass) {
        if self.passes.remove(&(pass.expires, pass.number)).is_some() {
            self.lane(pass.applicant.lane()).end(&pass);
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

    fn lane(&mut self, key: (NodeId, bool)) -> &mut Lane<P> {
        self.lanes.get_mut(&key).expect("entering made it")
    }
}
