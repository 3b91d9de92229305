//! Which nodes are slow. A node's copies share one [`Health`]. Nothing here bears on what is safe:
//! suspicion only ever leads to an ordinary switchover.
//!
//! - `gauges` measures this node's own disk and processor.
//! - `disks` names the copies that are not on its slow disk.
//! - `distances` measures how far away the other sites are, so that distance is not taken for sickness.
//! - `pace` remembers how long its requests take.
//! - `judge` pings a few *partners*, compares them, and may vote against one.
//! - `spells` times each run of waits for a node, so that a sudden sickness is seen at once.
//! - `votes` hears every node's vote. Two against a node make it a *suspect*.
//! - `passing` keeps actives in place through stalls that are common in the fleet.
//! - `returns` paces the way back to this node of the databases that prefer it.

mod disks;
mod distances;
mod gauges;
mod history;
mod judge;
mod losses;
mod pace;
mod partner;
mod passing;
mod returns;
mod spells;
mod symptoms;
#[cfg(test)]
mod tests;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Sites};
use disks::{Copies, DiskKey, Disks};
use distances::{Distances, is_probe};
use gauges::{Gauges, Vitals, millis};
use judge::Judge;
pub use losses::PacketCounts;
use pace::{Pace, PaceGauge};
use passing::PassingStalls;
use returns::Returns;
pub use symptoms::{Evidence, Suspicion, Symptom};
use votes::{Vote, Votes};

/// It does not divide 100 ms, so that pings cannot keep step with a processor quota.
const BUSY_TICK: Duration = Duration::from_millis(60);
const IDLE_TICK: Duration = Duration::from_millis(500);
/// Between two ticks, while a partner is silent on quiet machines.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A new vote is repeated sooner, since the others judge by it how bad the stall is getting.
const REPEAT_NEW_VOTE_AFTER: Duration = Duration::from_millis(120);
const REPEAT_VOTE_EVERY: Duration = Duration::from_millis(500);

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
    /// The receiver's site is far. It goes only with the answer to a probe, which older releases never send.
    YourSiteIsFar,
}

#[derive(Default)]
pub struct HealthActions {
    pub messages: Vec<(NodeId, HealthMessage)>,
    /// Other nodes are suspects now, or one has lost its excuse. So each copy should get [`crate::Input::HealthChanged`].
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
    distances: Distances,
    pace: PaceGauge,
    judge: Judge,
    votes: Votes,
    passing: PassingStalls,
    returns: Returns,
    /// The last vote that the others were told of, and when they were first and last told.
    told: Option<(NodeId, Duration, Duration)>,
    suspects: BTreeMap<NodeId, Suspicion>,
    tick_due_at: Option<Duration>,
    /// The next call comes before the tick is due, to look at the silent partners.
    is_looking: bool,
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
        if let Some(due_at) = state.tick_due_at.filter(|&at| state.is_looking && now < at) {
            state.judge.note_silences(now);
            state.tell_vote(now, &mut actions);
            state.count_votes(now, &mut actions);
            return (actions, state.shorten(due_at - now, now));
        }
        let lateness = now.saturating_sub(state.tick_due_at.unwrap_or(now));
        let own = state.gauges.sample(now, lateness);
        state.judge.note_own_wait(now, lateness);
        state.note_own_write(now);
        state.tell_quick_copies(now, &mut actions);
        if let Some(me) = state.me {
            let is_up = |node| link(node).is_some();
            for (node, number) in state.distances.tick(now, me, &state.nodes, is_up) {
                actions.send(node, Content::Ping(number));
            }
        }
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
        (actions, state.shorten(wait, now))
    }

    pub fn receive(&self, now: Duration, from: NodeId, message: HealthMessage) -> HealthActions {
        let state = &mut *self.0.lock();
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
                if is_probe(number) && state.distances.finds_far(from) {
                    actions.send(from, Content::YourSiteIsFar);
                }
            }
            Content::YourSiteIsFar => state.distances.hear_that_this_site_is_far(now),
            Content::Pong { number, .. } if is_probe(number) => {
                state.distances.answered(now, from, number);
                state.judge.heed_distances(|node| state.distances.to(node));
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
        let mut state = self.0.lock();
        state.judge.peer_down(now, node);
        state.distances.peer_down(node);
    }

    pub fn set_sites(&self, sites: Sites) {
        self.0.lock().distances.set_sites(sites);
    }

    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        self.0.lock().distances.sites().are_apart(one, other)
    }

    /// The round trip to that node's site, without queues. Zero within this site, and while it is unknown.
    pub fn distance_to(&self, node: NodeId) -> Duration {
        self.0.lock().distances.to(node)
    }

    /// The nodes of a site that is far from two others that are near each other. This node may be one.
    pub fn far_nodes(&self) -> Arc<BTreeSet<NodeId>> {
        self.0.lock().distances.far_nodes.clone()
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
    pub(crate) fn may_pass(&self, suspect: NodeId) -> bool {
        self.0.lock().passing.may_pass(suspect)
    }

    /// Whether a copy that has been following since then may take its database back now.
    pub(crate) fn allow_return(&self, following_since: Duration, now: Duration) -> bool {
        self.0.lock().returns.allow(following_since, now)
    }
}

impl State {
    /// How soon to be called again, if the next tick is due after `wait`.
    fn shorten(&mut self, wait: Duration, now: Duration) -> Duration {
        self.is_looking = wait > LOOK_EVERY && self.judge.should_look_sooner(now);
        if self.is_looking { LOOK_EVERY } else { wait }
    }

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
        let is_due = |(_, first_at, at): (_, Duration, Duration)| {
            now >= at + (at - first_at).clamp(REPEAT_NEW_VOTE_AFTER, REPEAT_VOTE_EVERY)
        };
        let is_new = against != self.told.map(|it| it.0);
        if is_new || self.told.is_some_and(is_due) {
            let first_at = self
                .told
                .filter(|_| !is_new)
                .map_or(now, |it| it.1.min(now));
            self.told = against.map(|node| (node, first_at, now));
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
        actions.has_changed |= self.passing.note(now, &suspects);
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
