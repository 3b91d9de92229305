//! Each node's memory of the coordinator's record: its votes, and how a new disk gets one.
//!
//! None of this draws from the cluster's random numbers, so it leaves a seed's faults as they are.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_replica::{Assignment, Ballot, Input, NodeId, NodeMemory, Poll, Replica, Seen, Stance};
use candor_replica::{Voters, Watched};

use super::process::{Copy, Local};
use super::world::Cluster;

const SAVE_TIME: Duration = Duration::from_millis(2);
const ARCHIVE_TIME: Duration = Duration::from_millis(20);
const HUNG_SAVE_LOOK: Duration = Duration::from_millis(100);

/// What a node's voter waits for.
pub(super) enum Awaited {
    Save(NodeMemory),
    Archive,
}

impl Cluster {
    pub(super) fn voters(&self, node: NodeId) -> Voters {
        let process = self.nodes[node].process.as_ref().expect("it is running");
        (process.voter.known()).voters(self.machines(), self.machines(), BTreeSet::new())
    }

    /// As the new disks of a new cluster are, once they have met. No node has started yet.
    pub(super) fn found_voters(&mut self) {
        for &node in self.machines() {
            self.nodes[node].device.memory = NodeMemory {
                enrolled: self.machines().iter().copied().collect(),
                may_vote: true,
                ..NodeMemory::default()
            };
        }
    }

    /// As the data folders of a release whose nodes kept none. All nodes must be down.
    pub fn lose_node_memories(&mut self) {
        for &node in self.machines() {
            self.nodes[node].device.memory = NodeMemory::default();
        }
    }

    pub(super) fn recall_forcing(&mut self, node: NodeId, replica: &Replica) {
        if let Some(forcing) = replica.unremembered_forcing() {
            self.remember(node, &forcing);
        }
    }

    /// As the watch shows it. A node that has no copy remembers it too.
    pub(super) fn show_record(&mut self, node: NodeId, record: &Assignment) {
        self.remember(node, &Seen::of(record));
        let watched = Watched::new(self.coordinator.breaks[node], record);
        self.input(node, Input::Watched(watched));
    }

    pub(super) fn watch_among_three(&mut self, node: NodeId) {
        if !self.swarm.moves_copies && self.reaches_coordinator(node) {
            self.show_record(node, &self.assignment().clone());
        }
    }

    /// Kills the node, and gives it an empty disk, which it will find to be a new data folder.
    pub fn replace_folder(&mut self, node: NodeId) {
        self.wipe_disk(node);
        self.nodes[node].device.folder.0 += 1;
    }

    fn carry(&mut self, from: NodeId, to: NodeId, local: Local) {
        let transit = match from == to {
            true => Some(Duration::ZERO),
            false => self.ping_transit(from, to),
        };
        if let Some(transit) = transit {
            self.tell(to, transit, local);
        }
    }

    pub(super) fn send_poll(&mut self, from: NodeId, to: NodeId, poll: Poll) {
        self.carry(from, to, Local::Poll(from, poll));
    }

    fn remember(&mut self, node: NodeId, seen: &Seen) {
        let database = self.swarm.config.database;
        self.process(node).voter.note(database, seen);
        self.save_memory(node);
    }

    /// One write at a time. Three nodes need no votes, and save nothing.
    fn save_memory(&mut self, node: NodeId) {
        let (time, is_needed) = (
            self.nodes[node].device.small_write_time(),
            self.swarm.moves_copies,
        );
        let process = self.process(node);
        if is_needed
            && !process.is_saving_memory
            && let Some(memory) = process.voter.unsaved()
        {
            process.is_saving_memory = true;
            let time = time.unwrap_or_default().max(SAVE_TIME);
            self.tell(node, time, Local::Voter(Awaited::Save(memory)));
        }
    }

    /// The node's `memory-a` and `memory-b` take no write, while its copy's files do.
    pub fn hang_memory_files(&mut self, node: NodeId, hang: bool) {
        self.nodes[node].device.do_memory_files_hang = hang;
    }

    pub(super) fn resume_voter(&mut self, node: NodeId, awaited: Awaited) {
        let device = &mut self.nodes[node].device;
        match awaited {
            Awaited::Save(_)
                if device.do_memory_files_hang || device.small_write_time().is_none() =>
            {
                return self.tell(node, HUNG_SAVE_LOOK, Local::Voter(awaited));
            }
            Awaited::Save(memory) => {
                device.memory = memory.clone();
                let process = self.process(node);
                process.is_saving_memory = false;
                process.voter.note_saved(memory);
                for asker in process.voter.askers() {
                    self.answer_polls(node, asker);
                }
            }
            Awaited::Archive => {
                let (database, end) = (self.swarm.config.database, self.archived_end());
                (self.process(node).voter).note_archived(database, end.unwrap_or_default().epoch);
            }
        }
        self.save_memory(node);
    }

    pub(super) fn take_poll(&mut self, node: NodeId, asker: NodeId, poll: Poll) {
        let database = self.swarm.config.database;
        self.process(node).voter.take_poll(asker, database, poll);
        self.answer_polls(node, asker);
        self.save_memory(node);
    }

    fn answer_polls(&mut self, node: NodeId, asker: NodeId) {
        let (voters, connection) = (self.voters(node), self.coordinator.breaks[node]);
        let connection = self.archive.as_ref().map(|_| connection);
        for (database, poll) in self.process(node).voter.take_covered(asker) {
            let process = self.process(node);
            let stance = match &process.copy {
                Copy::Open(it) => Stance::of(it.replica(), node == asker, &poll),
                copy => Stance::without_open_copy(matches!(copy, Copy::Opening(_)), &poll),
            };
            match (process.voter).vote((database, &poll), &voters, stance, connection) {
                Ballot::Vote(vote) => {
                    self.carry(node, asker, Local::Input(Input::Vote(node, vote)));
                }
                Ballot::AskArchive => self.tell(node, ARCHIVE_TIME, Local::Voter(Awaited::Archive)),
                Ballot::None => {}
            }
        }
    }

    /// One try at the present round. A node that has to save first answers a later try.
    pub(super) fn enrol(&mut self, node: NodeId) {
        if self.process(node).voter.known().may_vote {
            return;
        }
        let mut enrolment = std::mem::take(&mut self.process(node).enrolment);
        for peer in self.other_machines(node) {
            let is_linked = (self.ping_transit(node, peer)).and(self.ping_transit(peer, node));
            if is_linked.is_some() && self.nodes[peer].is_awake() {
                let newcomer = enrolment.asks_to_enrol().then_some(node);
                if let Some(theirs) = self.process(peer).voter.answer_enrolment(newcomer).cloned() {
                    (self.process(node).voter).take_answer(&mut enrolment, peer, &theirs);
                }
                self.save_memory(peer);
            }
        }
        let voters = self.voters(node);
        let process = self.process(node);
        process.voter.advance(&mut enrolment, node, &voters);
        process.enrolment = enrolment;
        self.save_memory(node);
    }
}
