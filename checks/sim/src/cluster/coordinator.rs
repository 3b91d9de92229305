//! The coordinator: one record, changed by compare-and-swap, behind an unreliable connection.

use std::time::Duration;

use candor_replica::{
    Assignment, CoordinatorReply, CoordinatorRequest, Input, NodeId, NotedCommit,
};
use candor_store::sabotage::Sabotage;
use rand::RngExt;

use super::Path;
use super::process::Local;
use super::router::Routing;
use super::swarm::{micros, millis};
use super::world::{Cluster, Event, MACHINES, NODES, PerNode, Run};

const TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Coordinator {
    state: CoordinatorReply,
    backup: CoordinatorReply,
    is_cut_off: PerNode<bool>,
    /// How often each node's watch has broken. It outlasts being cut off.
    pub breaks: PerNode<u64>,
    room: Room,
    /// While it is there, swaps that finish a move are put in it instead of being made.
    held_swaps: Option<Vec<CoordinatorRequest>>,
    is_doubted_after_next_swap: bool,
    has_stopped_noting: bool,
    tells_third_parties: bool,
    /// Some record has allowed UIDs to skip.
    pub has_had_skips: bool,
}

/// As in etcd, a full coordinator answers reads, and fails every swap whether it matches or not.
#[derive(Clone, Copy, PartialEq)]
enum Room {
    Plenty,
    /// The next swap takes effect, and fails all the same.
    ForOneSwap,
    None,
}

impl Coordinator {
    pub fn new() -> Self {
        let state = CoordinatorReply {
            assignment: Assignment::new(NODES.to_vec()),
            noted_commit: NotedCommit::default(),
        };
        Self {
            backup: state.clone(),
            state,
            is_cut_off: PerNode::default(),
            breaks: PerNode::default(),
            room: Room::Plenty,
            held_swaps: None,
            is_doubted_after_next_swap: false,
            has_stopped_noting: false,
            tells_third_parties: true,
            has_had_skips: false,
        }
    }
}

impl Cluster {
    pub fn assignment(&self) -> &Assignment {
        &self.coordinator.state.assignment
    }

    /// As a node does for an added database that has been given no slot yet.
    pub fn allow_first_active_without(&mut self, absent: NodeId) {
        if let Some(new) = self.assignment().first_without(absent) {
            self.coordinator.state.assignment = new;
            self.send_hints();
        }
    }

    pub fn stop_coordinator(&mut self) {
        self.totals.hit(Path::CoordinatorDown);
        self.coordinator.is_cut_off = PerNode([true; MACHINES.len()]);
        self.break_watches();
    }

    pub fn cut_off_coordinator(&mut self, node: NodeId) {
        self.totals.hit(Path::CoordinatorCutOff);
        self.coordinator.is_cut_off[node] = true;
    }

    fn break_watches(&mut self) {
        (self.coordinator.breaks.0.iter_mut()).for_each(|it| *it += 1);
    }

    /// It takes no writes until [`Cluster::reconnect_coordinator`].
    pub fn fill_coordinator(&mut self) {
        self.totals.hit(Path::CoordinatorFull);
        self.coordinator.room = [Room::ForOneSwap, Room::None][self.random.random_range(0..2)];
    }

    /// It works for every node again. A watch that reconnects reports the record that it finds.
    pub fn reconnect_coordinator(&mut self) {
        self.reconnect_coordinator_without_hints();
        self.send_hints();
    }

    pub(super) fn reconnect_coordinator_without_hints(&mut self) {
        self.story(format_args!("the coordinator is back"));
        self.coordinator.is_cut_off = PerNode::default();
        self.coordinator.room = Room::Plenty;
    }

    /// Runs until the swap that finishes the move is under way, and keeps it there.
    pub fn hold_finishing_swap(&mut self) -> CoordinatorRequest {
        self.coordinator.held_swaps = Some(Vec::new());
        self.expect("the move does not finish", |it| {
            it.coordinator.held_swaps.iter().flatten().count() > 0
        });
        (self
            .coordinator
            .held_swaps
            .take()
            .and_then(|mut it| it.pop()))
        .expect("it has come")
    }

    pub fn land_swap(&mut self, swap: CoordinatorRequest) {
        self.serve_coordinator(None, swap);
    }

    pub fn back_up_coordinator(&mut self) {
        self.coordinator.backup = self.coordinator.state.clone();
    }

    pub(super) fn reaches_coordinator(&self, node: NodeId) -> bool {
        !self.coordinator.is_cut_off[node]
    }

    pub(super) fn backed_up_record(&self) -> &Assignment {
        &self.coordinator.backup.assignment
    }

    /// As if its files were copied back with nobody looking.
    pub fn restore_coordinator(&mut self) {
        self.restore_coordinator_as(self.backed_up_record().generation);
    }

    /// As from a snapshot of etcd, which the nodes notice.
    pub fn restore_coordinator_visibly(&mut self) {
        match Sabotage::BelieveRestore.is_on() {
            true => self.restore_coordinator(),
            false => self.restore_coordinator_as(self.count(Path::CoordinatorRestored) + 1),
        }
    }

    /// As when a node returns, and notices an earlier restore between the next swap and its answer.
    pub fn notice_restore_after_next_swap(&mut self) {
        self.coordinator.is_doubted_after_next_swap = true;
    }

    fn restore_coordinator_as(&mut self, generation: u64) {
        self.totals.hit(Path::CoordinatorRestored);
        self.break_watches();
        self.operator.has_restore_undone_forcing |=
            (self.assignment().epoch).starts_timeline(self.backed_up_record().epoch);
        self.coordinator.state = self.coordinator.backup.clone();
        self.coordinator.state.assignment = self.assignment().clone().as_of(generation);
        self.story(format_args!("restored {:?}", self.assignment()));
        self.send_hints();
    }

    fn is_unlucky(&mut self) -> bool {
        self.random.random_bool(self.swarm.noise.coordinator / 2.0)
    }

    fn coordinator_delay(&mut self) -> Duration {
        match self.is_unlucky() {
            true => millis(&mut self.random, 10, 500),
            false => micros(&mut self.random, 500, 8_000),
        }
    }

    pub(super) fn ask_coordinator(&mut self, run: Run, request: CoordinatorRequest) {
        self.note_request(run, &request);
        self.process(run.node).requests += 1;
        let number = self.process(run.node).requests;
        let is_cut_off = self.coordinator.is_cut_off[run.node];
        if !is_cut_off && !self.is_unlucky() {
            let delay = self.coordinator_delay();
            return self.after(delay, Event::Coordinator(Some((run, number)), request));
        }
        self.story(format_args!("a request of {} will time out", run.node));
        self.after(TIMEOUT, Event::Local(run, Local::Coordinator(number, None)));
        if !is_cut_off && self.random.random() {
            let delay = TIMEOUT + millis(&mut self.random, 1, 8_000);
            self.after(delay, Event::Coordinator(None, request));
        }
    }

    pub(super) fn serve_coordinator(
        &mut self,
        asker: Option<(Run, u64)>,
        request: CoordinatorRequest,
    ) {
        if let Some(held) = &mut self.coordinator.held_swaps
            && matches!(&request, CoordinatorRequest::Swap { expected, new } if expected.copies != new.copies)
        {
            held.push(request);
            if let Some((run, number)) = asker {
                self.after(TIMEOUT, Event::Local(run, Local::Coordinator(number, None)));
            }
            return;
        }
        let room = self.coordinator.room;
        let is_refused = room != Room::Plenty && matches!(request, CoordinatorRequest::Swap { .. });
        if is_refused {
            self.coordinator.room = Room::None;
        }
        if let CoordinatorRequest::Swap { expected, new } = request
            && expected == *self.assignment()
            && room != Room::None
        {
            self.totals.add(Path::RefusedSwapApplied, is_refused.into());
            self.story(format_args!("{new:?}"));
            self.coordinator.has_had_skips |= new.skips > 0;
            self.totals
                .add(Path::SwapAppliedLate, asker.is_none().into());
            self.check_move(&new);
            self.coordinator.state.assignment = new;
            if std::mem::take(&mut self.coordinator.is_doubted_after_next_swap) {
                self.back_up_coordinator();
                self.restore_coordinator_visibly();
            }
            self.send_hints();
        }
        let Some((run, number)) = asker else {
            return;
        };
        let (delay, reply) = match self.coordinator.is_cut_off[run.node] || self.is_unlucky() {
            true => (TIMEOUT, None),
            false if is_refused => (self.coordinator_delay(), None),
            false => (
                self.coordinator_delay(),
                Some(self.coordinator.state.clone()),
            ),
        };
        self.totals
            .add(Path::CoordinatorReplyLost, reply.is_none().into());
        self.after(delay, Event::Local(run, Local::Coordinator(number, reply)));
    }

    fn send_hints(&mut self) {
        let version = self.assignment().version;
        let is_restored = self.assignment().doubted && self.assignment().serving().is_some();
        for &node in self.machines() {
            // The version may be the same. A node tells its copies of a new generation.
            if is_restored && !self.coordinator.is_cut_off[node] {
                self.tell(node, Duration::ZERO, Local::Input(Input::CoordinatorBack));
            }
            if !self.coordinator.is_cut_off[node] && !self.is_unlucky() {
                let delay = self.coordinator_delay();
                self.tell(node, delay, Local::Input(Input::AssignmentSeen { version }));
                self.tell_router_of_assignment(node, delay);
            }
        }
    }

    /// Also for a new process, whose watch reports the record that it finds.
    pub(super) fn tell_router_of_assignment(&mut self, node: NodeId, delay: Duration) {
        if !self.coordinator.is_cut_off[node] {
            let assigned = Routing::Assigned(self.assignment().clone());
            self.tell(node, delay, Local::Routing(assigned));
        }
    }

    /// As if all that follows happened between two of the notes that nodes make every few seconds.
    pub fn stop_regular_notes(&mut self) {
        self.coordinator.has_stopped_noting = true;
    }

    /// The same, and as if no third party could be told of any commit.
    pub fn stop_noting_commits(&mut self) {
        self.stop_regular_notes();
        self.tell_no_third_party();
    }

    /// Only the regular notes are left then.
    pub fn tell_no_third_party(&mut self) {
        self.coordinator.tells_third_parties = false;
    }

    pub(super) fn tells_third_parties(&self) -> bool {
        self.coordinator.tells_third_parties
    }

    /// Returns whether the coordinator has taken it.
    pub(super) fn try_note(&mut self, node: NodeId, commit: NotedCommit) -> bool {
        let is_taken = self.reaches_coordinator(node) && self.coordinator.room == Room::Plenty;
        if is_taken {
            let noted = &mut self.coordinator.state.noted_commit;
            *noted = commit.max(*noted);
        }
        is_taken
    }

    pub(super) fn note_commits(&mut self) {
        if self.coordinator.has_stopped_noting {
            return;
        }
        for &node in self.machines() {
            if let Some(replica) = self.nodes[node].replica()
                && let Some(commit) = replica.commit_to_note(0)
                && self.nodes[node].is_awake()
            {
                self.try_note(node, commit);
            }
        }
        let delay = millis(&mut self.random, 2_000, 8_000);
        self.after(delay, Event::NoteCommits);
    }
}
