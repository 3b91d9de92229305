//! The cluster's state, and the agenda that moves it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use candor_disk::Request;
use candor_mail::NodeShares;
use candor_replica::{CoordinatorRequest, CopyStatus, Incident, NodeId, RepairSettings};
use candor_store::IoId;
use rand::SeedableRng;

use super::coordinator::Coordinator;
use super::faults::Relief;
use super::identity::{self, Identities};
use super::liars::Liars;
use super::logs::Logs;
use super::mail_state::MailState;
use super::moves::{self, Moves};
use super::network::Network;
use super::node::Node;
use super::operator::Operator;
use super::process::Local;
use super::sources::Sources;
use super::swarm::Swarm;
use super::workload::Workload;
use super::{Path, Totals};
use crate::chance::Random;

pub const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
/// Those, and the nodes that a copy may move to.
pub const MACHINES: [NodeId; 5] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
/// More events than this within one simulated second are a livelock.
const MAX_EVENTS_A_SECOND: u64 = 200_000;

#[derive(Clone, Copy, Default)]
pub(super) struct PerNode<T>(pub [T; MACHINES.len()]);

impl<T> Index<NodeId> for PerNode<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        &self.0[node.0 as usize]
    }
}

impl<T> IndexMut<NodeId> for PerNode<T> {
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        &mut self.0[node.0 as usize]
    }
}

pub(super) fn others(node: NodeId) -> [NodeId; 2] {
    [1, 2].map(|step| NodeId((node.0 + step) % 3))
}

/// One run of a node's process. What was meant for an earlier run never reaches a later one.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Run {
    pub node: NodeId,
    pub number: u64,
}

#[expect(clippy::large_enum_variant, reason = "the agenda is short")]
pub(super) enum Event {
    Local(Run, Local),
    /// The disk gets round to a request. One without an id belongs to the opening of the store.
    Disk(Run, Option<IoId>, Request),
    /// A request reaches the coordinator, with its sender and number if it is still waited for.
    Coordinator(Option<(Run, u64)>, CoordinatorRequest),
    Heartbeat,
    LinksChanged,
    NoteCommits,
    ReviewLiars,
    Operator,
    Harm,
    Identity(identity::Step),
    Move(moves::Step),
    Relief(Relief),
}

/// Three nodes, their coordinator and their clients. Every method panics on a broken promise.
pub struct Cluster {
    pub(super) now: Duration,
    pub(super) random: Random,
    pub(super) swarm: Swarm,
    pub(super) nodes: PerNode<Node>,
    pub(super) network: Network,
    pub(super) coordinator: Coordinator,
    pub(super) workload: Workload,
    pub(super) logs: Logs,
    pub(super) mail_state: MailState,
    pub(super) liars: Liars,
    pub(super) operator: Operator,
    pub(super) identities: Identities,
    pub(super) moves: Moves,
    pub(super) sources: Sources,
    pub(super) archive: Option<super::archive::Archive>,
    pub(super) was_restored: bool,
    pub(super) incidents: Vec<(NodeId, Incident)>,
    pub(super) totals: Totals,
    /// By node. Without these, each opening of a copy has the usual ones.
    pub(super) shares: Vec<NodeShares>,
    /// When a copy last took a tick, used its disk, or spoke.
    pub(super) stirred_at: Duration,
    /// The time before that, if the last was the tick that an active takes when the leases end.
    pub(super) stirred_before_lease_tick: Option<Duration>,
    agenda: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    events_in_second: (u64, u64),
    tells_story: bool,
}

impl Cluster {
    /// A cluster that suffers only what the caller does to it. It serves, with both passives as
    /// ackers, and its clients are at work.
    pub fn calm(seed: u64) -> Self {
        Self::settled(seed, Swarm::calm)
    }

    /// The same, but its clients also rename and delete folders, and changes go in many steps.
    pub fn calm_with_short_steps(seed: u64) -> Self {
        Self::settled(seed, |random| Swarm::calm(random).reshaping())
    }

    /// The same, but the caller may [`Cluster::force`] it, and a copy may diverge.
    pub fn calm_with_operator(seed: u64) -> Self {
        Self::settled(seed, |random| Swarm::calm(random).with_operator())
    }

    /// The same, on all the [`MACHINES`], so that the caller may move copies.
    pub fn calm_with_spare_nodes(seed: u64) -> Self {
        Self::settled(seed, |random| Swarm::calm(random).with_moves())
    }

    pub fn calm_with_spare_nodes_and_operator(seed: u64) -> Self {
        Self::settled(seed, |it| Swarm::calm(it).with_moves().with_operator())
    }

    pub fn calm_with_short_lived_log(seed: u64) -> Self {
        Self::settled(seed, |random| Swarm::calm(random).with_short_lived_log())
    }

    /// A calm cluster before its first activation.
    pub fn unsettled(seed: u64) -> Self {
        Self::new(seed, Swarm::calm)
    }

    pub(super) fn settled(seed: u64, swarm: impl FnOnce(&mut Random) -> Swarm) -> Self {
        let mut cluster = Self::new(seed, swarm);
        cluster.await_health();
        cluster.run_for(Duration::from_secs(2));
        cluster
    }

    /// A cluster whose seed has chosen its faults. See [`Cluster::weather`].
    pub fn stormy(seed: u64) -> Self {
        let mut cluster = Self::new(seed, Swarm::stormy);
        // Some runs have room for little more than one ring of kept log.
        if cluster.swarm.config.identity.0[1].is_multiple_of(6) {
            let capacity = 150 * cluster.swarm.config.log_bytes;
            for node in NODES {
                cluster.disk(node).inner().set_capacity(Some(capacity));
            }
            cluster.set_repair(RepairSettings {
                kept_log_percent: 1,
                ..cluster.swarm.repair
            });
        }
        cluster
    }

    pub fn stormy_with_operator(seed: u64) -> Self {
        let mut cluster = Self::new(seed, |random| Swarm::stormy(random).with_operator());
        cluster.after(Duration::ZERO, Event::Operator);
        cluster
    }

    pub fn stormy_with_moves(seed: u64) -> Self {
        let mut cluster = match seed % 8 {
            7 => Self::new(seed, |random| {
                Swarm::stormy(random).with_operator().with_moves()
            }),
            _ => Self::new(seed, |random| Swarm::stormy(random).with_moves()),
        };
        if cluster.swarm.has_operator {
            cluster.after(Duration::ZERO, Event::Operator);
        }
        cluster.after(Duration::ZERO, Event::Move(moves::Step::Order));
        cluster
    }

    /// For a cluster that has not run yet.
    pub fn with_shares(self, shares: [NodeShares; 3]) -> Self {
        let shares = shares.into();
        Self { shares, ..self }
    }

    /// `CANDOR_SIM_SHIFT` is added to every seed, to show which tests pass only by luck.
    pub(super) fn new(seed: u64, swarm: impl FnOnce(&mut Random) -> Swarm) -> Self {
        let shift = std::env::var("CANDOR_SIM_SHIFT").map_or(Ok(0), |it| it.parse());
        let seed = seed + shift.expect("the shift is a number");
        let mut random = Random::seed_from_u64(seed);
        let swarm = swarm(&mut random);
        let mut cluster = Self {
            now: Duration::ZERO,
            nodes: PerNode(MACHINES.map(|node| match NODES.contains(&node) {
                true => Node::new(&mut random, &swarm),
                false => Node::new(
                    &mut Random::seed_from_u64(!seed ^ u64::from(node.0)),
                    &swarm,
                ),
            })),
            random,
            swarm,
            network: Network::default(),
            coordinator: Coordinator::new(),
            workload: Workload::new(),
            logs: Logs::new(),
            mail_state: MailState::new(),
            liars: Liars::default(),
            operator: Operator::default(),
            identities: Identities::default(),
            moves: Moves::new(),
            sources: Sources::default(),
            archive: None,
            was_restored: false,
            incidents: Vec::new(),
            totals: Totals::default(),
            shares: Vec::new(),
            stirred_at: Duration::ZERO,
            stirred_before_lease_tick: None,
            agenda: BTreeMap::new(),
            scheduled: 0,
            events_in_second: (0, 0),
            tells_story: std::env::var_os("CANDOR_SIM_STORY").is_some(),
        };
        for event in [Event::Heartbeat, Event::NoteCommits, Event::ReviewLiars] {
            cluster.after(Duration::ZERO, event);
        }
        cluster.found_voters();
        (cluster.machines().iter()).for_each(|&node| cluster.start(node));
        cluster
    }

    /// Runs the seed's faults, and then [`Cluster::finish`].
    pub fn weather(self) -> Totals {
        self.weather_with(Self::run_storm)
    }

    /// The faults go on for as long as the script does.
    pub fn weather_with(mut self, script: impl FnOnce(&mut Self)) -> Totals {
        if self.swarm.has_several_liars {
            self.totals.hit(Path::RunWithSeveralLiars);
        }
        self.plan_harm();
        script(&mut self);
        self.finish()
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// How often something has happened so far.
    pub fn count(&self, path: Path) -> u64 {
        self.totals.path(path)
    }

    pub fn status(&self, node: NodeId) -> Option<CopyStatus> {
        Some(self.nodes[node].replica()?.status())
    }

    /// The copy that serves the latest epoch, as far as it knows itself.
    pub fn active(&self) -> Option<NodeId> {
        let serving = |node| Some((self.nodes[node].replica()?.serving()?, node));
        self.machines()
            .iter()
            .copied()
            .filter_map(serving)
            .max()
            .map(|(_, node)| node)
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Returns false if the time ran out first.
    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + limit;
        while !is_done(self) {
            let Some(next) = self
                .agenda
                .first_entry()
                .filter(|it| it.key().0 <= deadline)
            else {
                self.now = deadline;
                return false;
            };
            let ((at, number), event) = next.remove_entry();
            self.now = at;
            self.totals.trace =
                (self.totals.trace.rotate_left(7) ^ number).wrapping_mul(at.as_micros() as u64 | 1);
            self.count_event();
            self.dispatch(event);
        }
        true
    }

    fn count_event(&mut self) {
        let (second, events) = &mut self.events_in_second;
        if *second != self.now.as_secs() {
            (*second, *events) = (self.now.as_secs(), 0);
        }
        *events += 1;
        assert!(
            *events < MAX_EVENTS_A_SECOND,
            "livelock: {}",
            self.describe()
        );
    }

    fn dispatch(&mut self, event: Event) {
        let Some(event) = self.unless_hidden(event) else {
            return;
        };
        match event {
            Event::Local(run, local) => self.receive(run, local),
            Event::Disk(run, id, request) => self.execute(run, id, request),
            Event::Coordinator(asker, request) => self.serve_coordinator(asker, request),
            Event::Heartbeat => self.heartbeat(),
            Event::LinksChanged => self.update_links(),
            Event::NoteCommits => self.note_commits(),
            Event::ReviewLiars => self.review_liars(),
            Event::Operator => self.look_as_operator(),
            Event::Harm => self.harm(),
            Event::Identity(step) => self.take_identity_step(step),
            Event::Move(step) => self.take_move_step(step),
            Event::Relief(relief) => self.relieve(relief),
        }
    }

    pub(super) fn after(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.agenda
            .insert((self.now + delay, self.scheduled), event);
    }

    /// For the node's present process, if it has one.
    pub(super) fn tell(&mut self, node: NodeId, delay: Duration, local: Local) {
        if let Some(run) = self.run_of(node) {
            self.after(delay, Event::Local(run, local));
        }
    }

    pub(super) fn story(&self, line: fmt::Arguments) {
        if self.tells_story {
            eprintln!("{:10.4} {line}", self.now.as_secs_f64());
        }
    }

    pub(super) fn describe(&self) -> String {
        let describe = |&node| format!("\n  node {node}: {:?}", self.status(node));
        let copies = Vec::from_iter(self.machines().iter().map(describe));
        format!(
            "at {:.3?}{}\n  {:?}",
            self.now,
            copies.concat(),
            self.assignment()
        )
    }
}
