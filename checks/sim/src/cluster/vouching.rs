//! Each node's memory of the coordinator's record: its votes, and how a new disk gets one.
//!
//! None of this draws from the cluster's random numbers, so it leaves a seed's faults as they are.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_replica::{Assignment, Input, NodeId, NodeMemory, Poll, Replica, Seen, Voters, Watched};

use super::process::{Copy, Local};
use super::world::Cluster;

const SAVE_TIME: Duration = Duration::from_millis(2);

impl Cluster {
    pub(super) fn voters(&self, node: NodeId) -> Voters {
        (self.nodes[node].device.memory).voters(self.machines(), self.machines(), BTreeSet::new())
    }

    /// As the new disks of a new cluster are, once they have met.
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
            (self.nodes[node].device.memory).note(self.swarm.config.database, &forcing);
        }
    }

    /// As the watch shows it. A node that has no copy remembers it too.
    pub(super) fn show_record(&mut self, node: NodeId, record: &Assignment) {
        let database = self.swarm.config.database;
        (self.nodes[node].device.memory).note(database, &Seen::of(record));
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

    fn carry(&mut self, from: NodeId, to: NodeId, delay: Duration, local: Local) {
        let transit = match from == to {
            true => Some(Duration::ZERO),
            false => self.ping_transit(from, to),
        };
        if let Some(transit) = transit {
            self.tell(to, delay + transit, local);
        }
    }

    pub(super) fn send_poll(&mut self, from: NodeId, to: NodeId, poll: Poll) {
        self.carry(from, to, Duration::ZERO, Local::Poll(from, poll));
    }

    pub(super) fn answer_poll(&mut self, node: NodeId, asker: NodeId, poll: &Poll) {
        let (database, voters) = (self.swarm.config.database, self.voters(node));
        let is_contested = match &self.process(node).copy {
            Copy::Open(it) => it.replica().contests(&poll.seen),
            Copy::Opening(_) => poll.seen.has_forgotten_forcing(),
            Copy::Closed => false,
        };
        let asks_archive =
            (self.nodes[node].replica()).filter(|it| node == asker && it.is_lone_active());
        let archived = asks_archive.and_then(|_| self.archived_end());
        let claimed = poll.seen.claimed.max(archived.unwrap_or_default().epoch);
        let memory = &mut self.nodes[node].device.memory;
        memory.note(
            database,
            &Seen {
                claimed,
                ..poll.seen.clone()
            },
        );
        if let Some(vote) = memory
            .vote(database, poll, &voters)
            .filter(|_| !is_contested)
        {
            self.carry(
                node,
                asker,
                SAVE_TIME,
                Local::Input(Input::Vote(node, vote)),
            );
        }
    }

    /// One try at the present round. Each node that it reaches answers at once.
    pub(super) fn enrol(&mut self, node: NodeId) {
        let mut memory = self.nodes[node].device.memory.clone();
        if memory.may_vote {
            return;
        }
        let mut enrolment = std::mem::take(&mut self.process(node).enrolment);
        for peer in self.other_machines(node) {
            let is_linked = self
                .ping_transit(node, peer)
                .and(self.ping_transit(peer, node));
            if is_linked.is_some() && self.nodes[peer].is_awake() {
                let theirs = &mut self.nodes[peer].device.memory;
                theirs
                    .enrolled
                    .extend(enrolment.asks_to_enrol().then_some(node));
                enrolment.take_answer(&mut memory, peer, theirs);
            }
        }
        enrolment.advance(node, &mut memory, &self.voters(node));
        self.process(node).enrolment = enrolment;
        self.nodes[node].device.memory = memory;
    }
}
