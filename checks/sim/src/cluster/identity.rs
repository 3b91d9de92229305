//! A node that runs twice, and nodes that start in a new data folder while their own is kept (I11).
//!
//! Either way a node has a *spare* machine beside the one that the cluster meets. A spare twin stands
//! still, with all that it remembers, until the two are exchanged. No admission check is simulated:
//! the copies must be safe without it. A spare's disk is an old one, so no other disk lies meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::FaultRates;
use candor_replica::{
    CoordinatorRequest, DataFolderId, Input, InstanceId, Member, Message, NodeId, WaitReason,
};
use candor_store::Epoch;
use rand::RngExt;

use super::Path;
use super::faults::{Harm, Relief};
use super::node::Node;
use super::swarm::millis;
use super::world::{Cluster, Event, PerNode, Run};

const MEND_EVERY: Duration = Duration::from_millis(500);

type Leader = (NodeId, InstanceId);

struct Spare {
    machine: Node,
    /// What has come for its process meanwhile.
    missed: Vec<Event>,
}

#[derive(Default)]
pub(super) struct Identities {
    spares: BTreeMap<NodeId, Spare>,
    /// The node whose spare is a twin.
    twinned: Option<NodeId>,
    /// The process that claimed each epoch.
    claims: BTreeMap<Epoch, Run>,
    /// Each node's latest promise: by which instance, of which epoch, and to whom.
    promises: PerNode<Option<(InstanceId, Epoch, Leader)>>,
}

/// The later steps of these faults. They go on after the storm, until no spare is left.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// Exchanges the twins, and goes on doing so until that time.
    Alternate {
        until: Duration,
    },
    /// Exchanges them once, while a swap of theirs is on its way.
    Interrupt,
    /// The active dies as the twins are exchanged. The third copy has been cut off.
    Ambush,
    Remount(NodeId),
    Mend,
}

impl Identities {
    pub fn has_spares(&self) -> bool {
        !self.spares.is_empty()
    }
}

impl Cluster {
    /// A second process of the node starts, on a copy of the first one's disk or on an empty one.
    pub fn start_twin(&mut self, node: NodeId, is_clone: bool) {
        self.story(format_args!("a twin of {node} starts"));
        self.totals.hit(Path::TwinStarted);
        self.add_spare(node, is_clone);
        self.identities.twinned = Some(node);
        self.switch_twins();
    }

    /// The cluster meets the other twin from now on.
    pub fn switch_twins(&mut self) {
        if let Some(node) = self.identities.twinned {
            self.totals.hit(Path::TwinsSwitched);
            self.exchange(node);
            self.start(node);
        }
    }

    /// Kills the node, and gives it its other folder, which is empty the first time.
    pub fn change_folder(&mut self, node: NodeId) {
        self.kill(node);
        match self.identities.spares.contains_key(&node) {
            true => self.totals.hit(Path::FolderReturned),
            false => {
                self.totals.hit(Path::NewFolder);
                self.add_spare(node, false);
            }
        }
        self.exchange(node);
    }

    /// The hidden twin is switched off, and the folders that are not in use are thrown away.
    pub fn discard_spares(&mut self) {
        self.identities.twinned = None;
        for (node, mut spare) in std::mem::take(&mut self.identities.spares) {
            self.story(format_args!("the spare of {node} is gone"));
            std::mem::swap(&mut self.nodes[node], &mut spare.machine);
            self.end_process(node);
            std::mem::swap(&mut self.nodes[node], &mut spare.machine);
            self.totals.add_ledger(spare.machine.device.disk.ledger());
            self.liars.suspect(node);
        }
    }

    /// Leaves out of a stormy run the faults that take turns with these, so that these come often.
    pub fn favour_identity_faults(&mut self) {
        let harms = [
            Harm::NodeTwice,
            Harm::UnmountedDisks,
            Harm::RestoreBehindPausedActive,
        ];
        self.swarm.harms = [&harms[..], &[Harm::Kill, Harm::Switchover]].concat();
    }

    fn add_spare(&mut self, node: NodeId, is_clone: bool) {
        let mut machine = Node::new(&mut self.random, &self.swarm);
        machine.device.folder = DataFolderId(self.random.random());
        if is_clone {
            machine.device = self.nodes[node].device.duplicate(&mut self.random);
        }
        self.sources.note_new_spare(node, is_clone);
        let missed = Vec::new();
        (self.identities.spares).insert(node, Spare { machine, missed });
    }

    fn exchange(&mut self, node: NodeId) {
        self.story(format_args!("node {node} is its other self"));
        // Later relief reaches only the machine that is met then.
        self.resume(node);
        self.free_disk(node);
        self.calm_clock(node);
        self.disk(node).clear_script();
        self.nodes[node].device.set_rates(FaultRates::default());
        let linked = Vec::from_iter(
            self.other_machines(node)
                .filter(|&peer| self.network.is_up(node, peer)),
        );
        self.break_links(node);
        if self.run_of(node).is_some() {
            for peer in linked {
                self.input(node, Input::PeerDown(peer));
                self.fail_calls_to(node, peer);
            }
        }
        self.sources.note_exchange(node);
        let spare = (self.identities.spares.get_mut(&node)).expect("it has a spare");
        std::mem::swap(&mut self.nodes[node], &mut spare.machine);
        for event in std::mem::take(&mut spare.missed) {
            self.after(Duration::ZERO, event);
        }
    }

    /// Keeps an event that is for the hidden twin. Returns any other.
    pub(super) fn unless_hidden(&mut self, event: Event) -> Option<Event> {
        let (Event::Local(run, _) | Event::Disk(run, ..) | Event::Coordinator(Some((run, _)), _)) =
            event
        else {
            return Some(event);
        };
        match self.identities.spares.get_mut(&run.node) {
            Some(spare) if spare.machine.process.as_ref().map(|it| it.run) == Some(run) => {
                spare.missed.push(event);
                None
            }
            _ => Some(event),
        }
    }

    fn may_add_spare(&self) -> bool {
        !self.swarm.has_several_liars
            && self.liars.is_empty()
            && self.copies().iter().all(|&node| self.may_lose_data(node))
    }

    /// A copy that lacks pages is not a whole second copy yet.
    fn may_exchange(&self, node: NodeId) -> bool {
        !self.swarm.harms.is_empty()
            && (self.other_copies(node).iter()).all(|&it| !self.nodes[it].lacked_pages)
    }

    fn plan(&mut self, shortest_ms: u32, longest_ms: u32, step: Step) {
        let delay = millis(&mut self.random, shortest_ms, longest_ms);
        self.after(delay, Event::Identity(step));
    }

    pub(super) fn run_twice(&mut self, node: NodeId) {
        if self.may_add_spare() {
            let is_clone = self.random.random();
            self.start_twin(node, is_clone);
            let until = self.now + millis(&mut self.random, 4_000, 20_000);
            self.plan(100, 2_000, Step::Alternate { until });
        }
    }

    /// One node or two, alone or in a power cut of all.
    pub(super) fn unmount(&mut self, node: NodeId, peer: NodeId) {
        if !self.may_add_spare() {
            return;
        }
        if self.random.random() {
            self.cut_all_power(None);
        }
        let count = if self.random.random_bool(0.7) { 2 } else { 1 };
        for node in [node, peer].into_iter().take(count) {
            self.change_folder(node);
            self.relieve_later(Relief::Start(node));
            for _ in 0..self.random.random_range(0..4) {
                self.plan(1_000, 12_000, Step::Remount(node));
            }
        }
        self.plan(12_000, 16_000, Step::Mend);
    }

    pub(super) fn take_identity_step(&mut self, step: Step) {
        let twinned = self.identities.twinned;
        let switchable = twinned.filter(|&node| self.may_exchange(node));
        match (step, switchable) {
            (Step::Alternate { until }, _) if self.now >= until || self.swarm.harms.is_empty() => {
                self.discard_spares();
            }
            (Step::Alternate { until }, _) => self.alternate(switchable, until),
            (Step::Interrupt, Some(_)) => self.switch_twins(),
            (Step::Ambush, Some(node)) => {
                if let Some(active) = self.active().filter(|&active| active != node) {
                    self.kill(active);
                    self.relieve_later(Relief::Start(active));
                }
                self.switch_twins();
                self.heal_network();
            }
            (Step::Remount(node), _)
                if self.identities.spares.contains_key(&node) && self.may_exchange(node) =>
            {
                self.change_folder(node);
                self.start(node);
            }
            (Step::Mend, _) => self.mend_folders(),
            (Step::Interrupt | Step::Ambush | Step::Remount(_), _) => {}
        }
    }

    fn alternate(&mut self, switchable: Option<NodeId>, until: Duration) {
        if let Some(node) = switchable {
            self.switch_twins();
            let active = self.assignment().active;
            if active != node && self.random.random_bool(0.3) {
                let third = self.other_copies(node).into_iter().find(|&it| it != active);
                self.isolate(third.expect("there are three"));
                self.relieve_later(Relief::Network);
                self.plan(500, 1_500, Step::Ambush);
                return self.plan(3_000, 6_000, Step::Alternate { until });
            }
        }
        self.plan(20, 3_000, Step::Alternate { until });
    }

    /// Two new folders wait until a named one is mounted again. So if one of those was thrown away
    /// before the record had named its successor, only forcing may be left.
    pub(super) fn waits_for_discarded_folder(&self) -> bool {
        let is_discarded = |(node, member): (&NodeId, &Member)| {
            let spare = self.identities.spares.get(node).map(|it| &it.machine);
            (spare.into_iter().chain([&self.nodes[*node]]))
                .all(|it| it.device.folder != member.folder)
        };
        let waiting = self.copies().map(|node| self.status(node)?.waiting);
        waiting
            .iter()
            .flatten()
            .any(|it| it.reason == WaitReason::NewFolders)
            && self.assignment().members.iter().any(is_discarded)
    }

    /// After a restore, a move's new copy may count as one of two that faults have emptied. Only forcing ends that wait.
    pub fn waits_beside_two_empty_copies(&self) -> bool {
        let record = self.assignment();
        let voters = Vec::from_iter(record.hosts().filter_map(|node| self.status(node)));
        let empty = record.hosts().filter(|&node| {
            self.nodes[node].device.may_be_emptied
                && self
                    .status(node)
                    .is_some_and(|it| it.log_end == candor_store::Position::START)
        });
        let mut reasons = voters
            .iter()
            .filter_map(|it| Some(it.waiting.as_ref()?.reason));
        record.doubted
            && record.closing.is_some()
            && empty.count() >= 2
            && reasons.any(|it| it == WaitReason::NewFolders)
    }

    /// What an operator does if a database waits for a stand-in's folder: mounts it, or vouches if it is gone.
    pub(super) fn mend_folders_of_stand_ins(&mut self) {
        let waits = self.copies().map(|node| self.status(node)?.waiting);
        let waits = waits.into_iter().flatten();
        let waits = waits.filter(|it| it.reason == WaitReason::StandInInOtherFolder);
        for node in waits.flat_map(|it| it.nodes) {
            let named = self.assignment().stand_in_folders.get(&node).copied();
            let spare = self.identities.spares.get(&node);
            if spare.map(|it| it.machine.device.folder) == named {
                self.change_folder(node);
                self.start(node);
            } else if Some(self.nodes[node].device.folder) != named {
                self.vouch_for_silent_nodes();
            }
        }
    }

    /// What an operator does: where two folders are not the recorded ones, mounts the others.
    fn mend_folders(&mut self) {
        let is_misplaced = |node: &NodeId| {
            let member = self.assignment().members.get(node);
            member.is_some_and(|it| it.folder != self.nodes[*node].device.folder)
        };
        let misplaced = Vec::from_iter(self.copies().into_iter().filter(is_misplaced));
        if misplaced.is_empty() && self.is_healthy() {
            return self.discard_spares();
        }
        if misplaced.len() >= 2 {
            for node in misplaced {
                self.change_folder(node);
                self.start(node);
            }
        }
        self.after(MEND_EVERY, Event::Identity(Step::Mend));
    }

    /// Twins do most harm when each has a swap under way.
    pub(super) fn note_request(&mut self, run: Run, request: &CoordinatorRequest) {
        if self.identities.twinned == Some(run.node)
            && matches!(request, CoordinatorRequest::Swap { .. })
            && !self.swarm.harms.is_empty()
            && self.random.random_bool(0.4)
        {
            self.after(Duration::ZERO, Event::Identity(Step::Interrupt));
        }
    }

    pub(super) fn check_claim(&mut self, node: NodeId, epoch: Epoch) {
        let run = self.process(node).run;
        let earlier = self.identities.claims.insert(epoch, run);
        assert!(
            earlier.is_none_or(|it| it == run) || self.count(Path::CoordinatorRestored) > 0,
            "two leaders: epoch {epoch} was won again, by node {node}"
        );
    }

    /// A restored coordinator may give an epoch out twice, but no copy may obey both leaders.
    pub(super) fn check_promise(&mut self, from: NodeId, to: NodeId, message: &Message) {
        let (Message::Fenced {
            epoch,
            claimant,
            standing,
        }
        | Message::Follow {
            epoch,
            claimant,
            standing,
            ..
        }) = message
        else {
            return;
        };
        let (by, leader) = (standing.instance, (to, *claimant));
        let last = self.identities.promises[from].replace((by, *epoch, leader));
        assert!(
            last.is_none_or(|last| (last.0, last.1) != (by, *epoch) || last.2 == leader),
            "broken promise: node {from} obeys a second leader in epoch {epoch}"
        );
    }
}
