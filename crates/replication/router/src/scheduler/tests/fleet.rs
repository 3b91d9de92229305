//! A seeded model of many nodes, each with its clients and its scheduler, a millisecond at a time.
//!
//! Each node serves all others' calls in the order of their coming, and so much cost a millisecond.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::*;

pub const QUERY: Cost = Cost {
    units: 1,
    is_change: false,
    is_large: false,
};
pub const CHANGE: Cost = Cost {
    units: 2,
    is_change: true,
    is_large: false,
};
/// Of each node, a millisecond.
const CAPACITY_UNITS: u32 = 4;
/// A person's operation is a change or a query, three to seven.
const MEAN_UNITS: f64 = 1.3;
/// On the wire and the disk, which takes no capacity.
const DELAY_MS: u64 = 5;
const CALLS_AT_ONCE: u32 = 64;

pub struct Operation {
    door: usize,
    database: u32,
    cost: Cost,
    /// More than one, each for any database, make it a large one.
    pub calls: u32,
    begun_calls: u32,
    ended_calls: u32,
    spending: Spending,
    pass: Option<Pass>,
    pub began_ms: u64,
    pub ended_ms: Option<u64>,
    pub refusal: Option<Cause>,
}

type Call = (usize, Option<Turn>);

#[derive(Default)]
pub struct Node {
    scheduler: Scheduler<usize, usize>,
    queue: VecDeque<Call>,
    credit: u32,
    pub is_paused: bool,
    pub slowness_ms: u64,
}

pub struct Fleet {
    pub nodes: Vec<Node>,
    /// For each database.
    pub actives: Vec<usize>,
    pub operations: Vec<Operation>,
    answers: BTreeMap<u64, Vec<Call>>,
    pub now_ms: u64,
    pub random: ChaCha8Rng,
}

impl Fleet {
    /// It has run at half its capacity for a while.
    pub fn calm(seed: u64, nodes: usize, databases: usize) -> Self {
        let mut fleet = Self {
            nodes: Vec::from_iter((0..nodes).map(|_| Node::default())),
            actives: Vec::from_iter((0..databases).map(|it| it % nodes)),
            operations: Vec::new(),
            answers: BTreeMap::new(),
            now_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        fleet.run(2000, |fleet| fleet.offer(0.5));
        fleet
    }

    /// Of one node, in people's operations a millisecond.
    fn capacity() -> f64 {
        f64::from(CAPACITY_UNITS) / MEAN_UNITS
    }

    /// One millisecond's people, at so many times the whole fleet's capacity.
    pub fn offer(&mut self, times: f64) {
        let databases = self.actives.len() as u32;
        self.offer_to(times * self.nodes.len() as f64, |it| it % databases);
    }

    /// At so many times one node's capacity. `database` is given a random number.
    pub fn offer_to(&mut self, times: f64, database: impl Fn(u32) -> u32) {
        let count = 2.0 * times * Self::capacity() * self.random.random::<f64>();
        for _ in 0..(count + self.random.random::<f64>()) as usize {
            let door = self.random.random_range(0..self.nodes.len());
            let cost = [QUERY, CHANGE][usize::from(self.random.random_bool(0.3))];
            let database = database(self.random.random());
            self.begin(door, database, cost, 1, Spending::default());
        }
    }

    pub fn begin(
        &mut self,
        door: usize,
        database: u32,
        cost: Cost,
        calls: u32,
        spending: Spending,
    ) -> usize {
        let id = self.operations.len();
        self.operations.push(Operation {
            door,
            database,
            cost,
            calls,
            begun_calls: 0,
            ended_calls: 0,
            spending,
            pass: None,
            began_ms: self.now_ms,
            ended_ms: None,
            refusal: None,
        });
        let applicant = Applicant {
            account: AccountKey(id as u64),
            database,
            active: NodeId(self.actives[database as usize] as u32),
            is_change: cost.is_change,
        };
        let now = self.now();
        if let Some(pass) = self.nodes[door].scheduler.enter(now, applicant, || id) {
            self.start(id, pass);
        }
        id
    }

    /// Returns the operations that began meanwhile.
    pub fn run(&mut self, ms: u64, mut clients: impl FnMut(&mut Self)) -> std::ops::Range<usize> {
        let first = self.operations.len();
        for _ in 0..ms {
            clients(self);
            self.now_ms += 1;
            (0..self.nodes.len()).for_each(|node| self.serve(node));
            for call in self.answers.remove(&self.now_ms).unwrap_or_default() {
                self.end_call(call);
            }
            (0..self.nodes.len()).for_each(|node| self.schedule(node));
        }
        first..self.operations.len()
    }

    /// Its databases move to the others, and their calls go again.
    pub fn fail_over(&mut self, dead: usize) {
        let others = self.nodes.len() - 1;
        for active in self.actives.iter_mut().filter(|it| **it == dead) {
            *active = (dead + self.random.random_range(1..=others)) % (others + 1);
        }
        for call in std::mem::take(&mut self.nodes[dead].queue) {
            self.send(call);
        }
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    fn start(&mut self, id: usize, pass: Pass) {
        self.operations[id].pass = Some(pass);
        (0..CALLS_AT_ONCE.min(self.operations[id].calls)).for_each(|_| self.begin_call(id));
    }

    fn begin_call(&mut self, id: usize) {
        let (now, operation) = (self.now(), &mut self.operations[id]);
        if operation.begun_calls == operation.calls {
            return;
        }
        operation.begun_calls += 1;
        if !operation.spending.begin_call(operation.cost) {
            return self.send((id, None));
        }
        let (call, pass) = (
            (&mut operation.spending, operation.cost),
            operation.pass.take(),
        );
        match (self.nodes[operation.door].scheduler).enter_bulk(now, call, pass, || id) {
            Ok(None) => {}
            Ok(turn) => self.send((id, turn)),
            Err(cause) => {
                (operation.refusal, operation.begun_calls) = (Some(cause), operation.calls)
            }
        }
    }

    fn send(&mut self, call: Call) {
        let operation = &self.operations[call.0];
        let database = match operation.calls {
            1 => operation.database as usize,
            _ => self.random.random_range(0..self.actives.len()),
        };
        self.nodes[self.actives[database]].queue.push_back(call);
    }

    fn serve(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.credit += CAPACITY_UNITS * u32::from(!node.is_paused);
        let units = |call: &Call| self.operations[call.0].cost.units;
        while let Some(call) = node.queue.pop_front_if(|it| units(it) <= node.credit) {
            node.credit -= units(&call);
            let due = self.now_ms + DELAY_MS + node.slowness_ms;
            self.answers.entry(due).or_default().push(call);
        }
        if node.queue.is_empty() {
            node.credit = 0;
        }
    }

    fn end_call(&mut self, (id, turn): Call) {
        let (now, operation) = (self.now(), &mut self.operations[id]);
        let scheduler = &mut self.nodes[operation.door].scheduler;
        turn.into_iter()
            .for_each(|it| scheduler.leave_bulk(now, it));
        operation.ended_calls += 1;
        if operation.ended_calls < operation.calls {
            return self.begin_call(id);
        }
        operation.ended_ms = Some(self.now_ms);
        if let Some(pass) = operation.pass.take() {
            if now > pass.began + SLOW_CALL_DURATION {
                scheduler.note_slow_call(pass.applicant, now - pass.began);
            }
            scheduler.leave(now, pass);
        }
    }

    fn schedule(&mut self, node: usize) {
        let (now, scheduler) = (self.now(), &mut self.nodes[node].scheduler);
        let is_due = (self.now_ms + node as u64).is_multiple_of(SCHEDULER_TICK.as_millis() as u64);
        if is_due && scheduler.needs_ticks() {
            scheduler.tick(now, Vitals::default());
        }
        for verdict in scheduler.take_verdicts() {
            match verdict {
                Verdict::Pass(id, pass) => self.start(id, pass),
                Verdict::Refusal(id, cause) => self.operations[id].refusal = Some(cause),
                Verdict::Turn(id, turn) => self.send((id, Some(turn))),
            }
        }
    }

    /// Of people's operations among those, if their database is chosen.
    pub fn outcome(&self, ids: std::ops::Range<usize>, is_chosen: impl Fn(u32) -> bool) -> Outcome {
        let all = || (self.operations[ids.clone()].iter()).filter(|it| it.calls == 1);
        let chosen = || all().filter(|it| is_chosen(it.database));
        let mut waits = Vec::from_iter(chosen().filter_map(|it| Some(it.ended_ms? - it.began_ms)));
        waits.sort_unstable();
        let refused = chosen().filter(|it| it.refusal.is_some()).count();
        let outcome = Outcome {
            served: waits.len(),
            served_node_ms: (chosen().filter(|it| it.ended_ms.is_some()))
                .map(|it| f64::from(it.cost.units) / f64::from(CAPACITY_UNITS))
                .sum(),
            refused,
            p99_ms: waits[waits.len() * 99 / 100],
            unanswered: chosen().count() - waits.len() - refused,
        };
        println!("{outcome:?}");
        outcome
    }
}

#[derive(Debug)]
pub struct Outcome {
    pub served: usize,
    /// The time that those took of their nodes.
    pub served_node_ms: f64,
    pub refused: usize,
    pub unanswered: usize,
    pub p99_ms: u64,
}
