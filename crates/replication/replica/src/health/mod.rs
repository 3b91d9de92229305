//! Which nodes are slow. A node's copies share one [`Health`]. Nothing here bears on what is safe:
//! suspicion only ever leads to an ordinary switchover.
//!
//! - `gauges` measures this node's own disk and processor.
//! - `disks` names the copies that are not on its slow disk.
//! - `pace` remembers how long its requests take.
//! - `judge` pings a few *partners*, compares them, and may vote against one.
//! - `spells` times each run of waits for a node, so that a sudden sickness is seen at once.
//! - `votes` hears every node's vote. Two against a node make it a *suspect*.
//! - `passing` keeps actives in place through stalls that are common in the fleet.
//! - `returns` paces the way back to this node of the databases that prefer it.

mod disks;
mod gauges;
mod history;
mod judge;
mod losses;
mod pace;
mod passing;
mod returns;
mod spells;
#[cfg(test)]
mod tests;
mod votes;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use disks::{Copies, DiskKey, Disks};
use gauges::{Gauges, Vitals, millis};
use judge::Judge;
pub use losses::PacketCounts;
use pace::{Pace, PaceGauge};
use passing::PassingStalls;
use returns::Returns;
use votes::{Vote, Votes};

/// It does not divide 100 ms, so that pings cannot keep step with a processor quota.
const BUSY_TICK: Duration = Duration::from_millis(60);
const IDLE_TICK: Duration = Duration::from_millis(500);
const REPEAT_VOTE_EVERY: Duration = Duration::from_millis(500);

/// In the order in which they explain each other: a storm keeps the processor busy, and a starved
/// processor makes links and disk look slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    /// How many bad pages it has found in the last few seconds.
    BadPages,
    /// How late its timers ring, in milliseconds.
    Processor,
    /// How many packets in a thousand are lost, on the way to it or from it.
    PacketLoss,
    /// How long a ping takes, in milliseconds.
    Link,
    /// How long a write of the log takes, in milliseconds.
    Disk,
}

impl Symptom {
    pub const ALL: [Self; 5] = [
        Self::BadPages,
        Self::Processor,
        Self::PacketLoss,
        Self::Link,
        Self::Disk,
    ];
}

/// A node's figure beside its peers', as of the last time that it stood out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub symptom: Symptom,
    pub measured: u32,
    pub peers: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suspicion {
    pub evidence: Evidence,
    pub voters: Vec<NodeId>,
    /// When two of them last saw the symptom. Suspicion outlasts that by some seconds.
    pub seen_at: Duration,
}

/// What nodes, rather than copies, say to each other. Any may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HealthMessage(Content);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    Ping(u64),
    Pong {
        number: u64,
        vitals: Vitals,
        /// Of what the sender has sent to the receiver.
        lost_per_thousand: u32,
        /// The age of its oldest write of the log, as it answers.
        unfinished_write_ms: u32,
    },
    /// A storm has begun, with that many bad pages. Pongs tell it too, but some ticks later.
    Storm(u32),
    /// Repeated while it stands, and forgotten by those who stop hearing it.
    Vote(Option<Vote>),
    /// One of its disks is slow, and these copies are on others. Level 4.
    QuickCopies(Copies),
}

#[derive(Default)]
pub struct HealthActions {
    pub messages: Vec<(NodeId, HealthMessage)>,
    /// Other nodes are suspects now, so each copy should get [`crate::Input::HealthChanged`].
    pub has_changed: bool,
}

/// Call [`Health::start`] once, and then [`Health::tick`] whenever it is due.
#[derive(Clone, Default)]
pub struct Health(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    me: Option<NodeId>,
    nodes: Vec<NodeId>,
    gauges: Gauges,
    disks: Disks,
    pace: PaceGauge,
    judge: Judge,
    votes: Votes,
    passing: PassingStalls,
    returns: Returns,
    /// The last vote that the others were told of, and when.
    told: Option<(NodeId, Duration)>,
    suspects: BTreeMap<NodeId, Suspicion>,
    tick_due_at: Option<Duration>,
}

/// A write of the log that is under way. One that is merely dropped is not measured.
pub struct LogWrite {
    health: Health,
    database: DatabaseId,
}

impl Health {
    /// `nodes` is the whole cluster, in the same order on every node. It may be called again.
    pub fn start(&self, me: NodeId, nodes: &[NodeId], now: Duration) {
        let mut state = self.0.lock();
        if state.me.replace(me).is_none() {
            state.returns = Returns::new(now);
        }
        state.nodes = nodes.to_vec();
        state.judge.choose_partners(me, nodes);
    }

    /// `link` tells what this node has sent on its link to another, or `None` if that is down.
    /// Also returns how soon to call again.
    pub fn tick(
        &self,
        now: Duration,
        link: impl Fn(NodeId) -> Option<PacketCounts>,
    ) -> (HealthActions, Duration) {
        let state = &mut *self.0.lock();
        let mut actions = HealthActions::default();
        let lateness = now.saturating_sub(state.tick_due_at.unwrap_or(now));
        let own = state.gauges.sample(now, lateness);
        state.judge.note_own_wait(now, lateness);
        state.note_own_write(now);
        state.tell_quick_copies(now, &mut actions);
        for (partner, number) in state.judge.tick(now, own, link) {
            actions.send(partner, Content::Ping(number));
        }
        state.tell_vote(now, &mut actions);
        state.count_votes(now, &mut actions);
        let wait = match own.is_busy || state.judge.is_alert() {
            true => BUSY_TICK,
            false => IDLE_TICK,
        };
        state.tick_due_at = Some(now + wait);
        (actions, wait)
    }

    pub fn receive(&self, now: Duration, from: NodeId, message: HealthMessage) -> HealthActions {
        let mut state = self.0.lock();
        let mut actions = HealthActions::default();
        match message.0 {
            Content::Ping(number) => {
                // Ahead of the answer that may bring the votes.
                state.tell_quick_copies(now, &mut actions);
                let pong = Content::Pong {
                    number,
                    vitals: state.gauges.last,
                    lost_per_thousand: state.judge.lost_per_thousand(from),
                    unfinished_write_ms: state.gauges.unfinished_write(now).map_or(0, millis),
                };
                actions.send(from, pong);
            }
            Content::Pong {
                number,
                vitals,
                lost_per_thousand,
                unfinished_write_ms,
            } => {
                state.note_own_write(now);
                (state.judge).answered(now, from, number, vitals, lost_per_thousand);
                (state.judge).note_wait(now, from, Symptom::Disk, unfinished_write_ms);
                state.tell_vote(now, &mut actions);
                state.count_votes(now, &mut actions);
            }
            Content::Storm(bad_pages) => {
                state.judge.hear_of_storm(now, from, bad_pages);
                state.tell_vote(now, &mut actions);
                state.count_votes(now, &mut actions);
            }
            Content::QuickCopies(copies) => {
                let has_shrunk = state.disks.hear(from, copies, now);
                actions.has_changed = has_shrunk && state.suspects.contains_key(&from);
            }
            Content::Vote(vote) => {
                let vote = vote.filter(|vote| state.nodes.contains(&vote.against));
                state.votes.hear(now, from, vote);
                state.count_votes(now, &mut actions);
            }
        }
        actions
    }

    /// Call it after each [`crate::Notice::Fault`].
    pub fn report_storm(&self) -> HealthActions {
        let mut state = self.0.lock();
        let mut actions = HealthActions::default();
        if let Some(bad_pages) = state.gauges.take_storm() {
            for partner in state.judge.partners() {
                actions.send(partner, Content::Storm(bad_pages));
            }
        }
        actions
    }

    pub fn peer_down(&self, now: Duration, node: NodeId) {
        self.0.lock().judge.peer_down(now, node);
    }

    pub fn suspects(&self) -> BTreeMap<NodeId, Suspicion> {
        self.0.lock().suspects.clone()
    }

    /// The nodes that this one pings.
    pub fn partners(&self) -> Vec<NodeId> {
        self.0.lock().judge.partners().collect()
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.0.lock().suspects.contains_key(&node)
    }

    /// How often this node has become a suspect since it started.
    pub fn times_suspected(&self) -> u64 {
        self.0.lock().returns.times_suspected
    }

    pub(crate) fn note_work(&self, now: Duration) {
        self.0.lock().gauges.worked_at = Some(now);
    }

    pub(crate) fn note_request(&self, took: Duration, now: Duration) {
        self.0.lock().pace.note_request(took, now);
    }

    pub(crate) fn pace(&self, now: Duration) -> Pace {
        self.0.lock().pace.read(now)
    }

    pub(crate) fn note_bad_page(&self) {
        self.0.lock().gauges.note_bad_page();
    }

    pub(crate) fn is_on_a_quick_disk(
        &self,
        node: NodeId,
        database: DatabaseId,
        now: Duration,
    ) -> bool {
        self.0.lock().disks.is_quick(node, database, now)
    }

    /// `disk` has the gauges of the copy's own disk.
    pub fn note_disk_of(&self, database: DatabaseId, disk: &Self) {
        let key = Arc::as_ptr(&disk.0) as DiskKey;
        self.0.lock().disks.note_home(database, key);
    }

    pub fn begin_log_write(&self, database: DatabaseId, now: Duration) -> LogWrite {
        self.0.lock().gauges.begin_log_write(database, now);
        let health = self.clone();
        LogWrite { health, database }
    }

    /// Whether that suspect should keep its actives for now, since its stall is likely to pass.
    pub(crate) fn may_pass(&self, suspect: NodeId, now: Duration) -> bool {
        let state = self.0.lock();
        state.passing.may_pass(now, suspect, state.nodes.len())
    }

    /// Whether a copy that has been following since then may take its database back now.
    pub(crate) fn allow_return(&self, following_since: Duration, now: Duration) -> bool {
        self.0.lock().returns.allow(following_since, now)
    }
}

impl State {
    fn tell_quick_copies(&mut self, now: Duration, actions: &mut HealthActions) {
        for (&database, &began_at) in &self.gauges.log_writes_began_at {
            self.disks.note_write(database, began_at, now);
        }
        let is_suspect = self.me.is_some_and(|me| self.suspects.contains_key(&me));
        if let Some(copies) = self.disks.word(is_suspect, now) {
            for &node in self.nodes.iter().filter(|&&it| Some(it) != self.me) {
                actions.send(node, Content::QuickCopies(copies.clone()));
            }
        }
    }

    fn note_own_write(&mut self, now: Duration) {
        let age = self.gauges.unfinished_write(now).unwrap_or_default();
        self.judge.note_own_wait(now, age);
    }

    fn tell_vote(&mut self, now: Duration, actions: &mut HealthActions) {
        let (Some(me), vote) = (self.me, self.judge.vote(now)) else {
            return;
        };
        self.votes.hear(now, me, vote);
        let against = vote.map(|vote| vote.against);
        let is_due = |(_, at)| now >= at + REPEAT_VOTE_EVERY;
        if against != self.told.map(|(node, _)| node) || self.told.is_some_and(is_due) {
            self.told = against.map(|node| (node, now));
            for &node in self.nodes.iter().filter(|&&it| it != me) {
                actions.send(node, Content::Vote(vote));
            }
        }
    }

    fn count_votes(&mut self, now: Duration, actions: &mut HealthActions) {
        let suspects = self.votes.count(now);
        actions.has_changed = !suspects.keys().eq(self.suspects.keys());
        let is_suspect = self.me.is_some_and(|me| suspects.contains_key(&me));
        self.returns.note_suspicion(is_suspect, now);
        self.passing.note(now, &suspects);
        self.suspects = suspects;
    }
}

impl HealthActions {
    fn send(&mut self, to: NodeId, content: Content) {
        self.messages.push((to, HealthMessage(content)));
    }
}

impl LogWrite {
    pub fn end(self, now: Duration) {
        let mut state = self.health.0.lock();
        if let Some(began_at) = state.gauges.measure_log_write(self.database, now) {
            state.judge.note_finished_write(began_at);
            state.disks.note_write(self.database, began_at, now);
        }
    }
}

impl Drop for LogWrite {
    fn drop(&mut self) {
        self.health.0.lock().gauges.forget_log_write(self.database);
    }
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (own, peers) = (self.measured, self.peers);
        match self.symptom {
            Symptom::Processor => write!(f, "its work waits {own} ms for a processor"),
            Symptom::PacketLoss => write!(f, "its links lose {own} packets in 1,000"),
            Symptom::Link => write!(f, "it takes {own} ms to answer a ping"),
            Symptom::Disk => write!(f, "its disk takes {own} ms to write the log"),
            Symptom::BadPages => write!(f, "its disk gave {own} bad pages within seconds"),
        }?;
        write!(f, ", against {peers} on other nodes")
    }
}
