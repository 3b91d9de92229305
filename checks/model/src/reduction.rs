//! Keeping the search small: states that cannot differ in what follows are made equal.

use crate::Scenario;
use crate::copy::{Ack, Replica, Role};
use crate::identity::Spare;
use crate::log::Log;
use crate::moving::Stage;
use crate::network::{Message, Parcel};
use crate::record::{NODES, Node, Nodes, Record, Swap};
use crate::world::World;

impl World {
    /// Forgets what nothing will look at again.
    pub fn compress(&mut self, scenario: &Scenario) {
        // A session with the twin that is not met now may go on later.
        if self.held.is_empty() && !self.has_twins() {
            self.end_dead_sessions(scenario);
        }
        let left = self.left;
        self.is_coordinator_harmed &= left.lies > 0;
        for copy in &mut self.copies {
            if left.lies == 0 {
                copy.before_cut = Log::default();
                copy.is_harmed &= scenario.liars_overlap || left.restores > 0;
            }
            if scenario.budget.restores == 0 {
                copy.highest_version = 0;
            }
            let may_revise = left.acker_changes > 0 || copy.proposal.is_some();
            let Some(active) = copy.active_mut() else {
                continue;
            };
            let may_revise =
                may_revise || (scenario.moves_a_copy && active.record.stage < Stage::After);
            for (feed, node) in active.feeds.iter_mut().zip((0..).map(Node)) {
                let is_unnamed = !active.record.names(node, feed.follower);
                let may_revise = may_revise || (is_unnamed && active.record.ackers.has(node));
                let ack = &mut feed.ack;
                // Whatever it could commit, it has.
                let is_spent = active.record.is_published() && !may_revise && !ack.echoes;
                if is_spent || ack.durable < active.opened {
                    *ack = Ack::default();
                }
                if !feed.is_streaming && feed.ack == Ack::default() {
                    feed.follower = active.record.members[node.index()].identity;
                }
            }
        }
    }

    fn end_dead_sessions(&mut self, scenario: &Scenario) {
        let nodes = Stage::Closing.peers();
        for me in nodes.iter() {
            // The finer searches keep such an active, to show that it can do no harm.
            if scenario.is_coarse && self.is_shut_out(me) {
                self[me].change_role(Role::Idle);
            }
        }
        for me in nodes.iter() {
            if matches!(self[me].role, Role::Passive(it) if !self.is_in_session(it.leader, me)) {
                self[me].role = Role::Idle;
            }
            let following: Nodes = nodes
                .iter()
                .filter(|&it| self.is_in_session(me, it))
                .collect();
            if let Some(active) = self[me].active_mut() {
                for peer in nodes.iter() {
                    active.feeds[peer.index()].is_streaming = following.has(peer);
                }
            }
        }
    }

    /// An active that neither the coordinator nor any peer will ever heed again.
    fn is_shut_out(&self, me: Node) -> bool {
        self[me].active().is_some_and(|active| {
            let Record { epoch, stage, .. } = active.record;
            self.left.restores == 0
                && self.record.epoch > epoch
                && stage
                    .peers()
                    .without(me)
                    .iter()
                    .all(|peer| self[peer].promised.0 > epoch)
        })
    }

    /// No copy can come to lead but one that serves already, so there is nobody to contradict it.
    pub fn is_decided(&self) -> bool {
        let mut leaders = self.copies.iter().filter(|copy| copy.leading().is_some());
        let is_unrivalled = |copy: &Replica| copy.is_serving() && copy.log().starts_with(self.owed);
        self.left.claims == 0
            && !self.has_twins()
            && self
                .copies
                .iter()
                .all(|copy| copy.active().is_some() || copy.proposal.is_none())
            && self
                .held
                .iter()
                .all(|parcel| !matches!(parcel.message, Message::Ask(_)))
            && leaders.next().is_none_or(is_unrivalled)
            && leaders.next().is_none()
    }

    /// The same state with the three copies in a standard order, since their names mean nothing.
    pub fn representative(&self) -> Self {
        let key = |&node: &Node| {
            let (copy, record) = (&self[node], self.record);
            let place = (
                record.candidate == node,
                record.active == node,
                record.ackers.has(node),
            );
            let role = match copy.role {
                Role::Idle => (0, None),
                Role::Passive(passive) => (1, passive.trusted_at),
                Role::Candidate(_) | Role::Active(_) => (2, None),
            };
            (
                place,
                role,
                copy.promised.0,
                copy.trusted,
                copy.committed,
                copy.log().epoch(),
                copy.log().end(),
                copy.identity.instance,
                record.members[node.index()].identity.instance,
            )
        };
        let mut order: [Node; NODES] = std::array::from_fn(|index| Node(index as u8));
        order[..3].sort_by_key(key);
        Renaming(order).world(self)
    }
}

/// The old names, in their new order.
struct Renaming([Node; NODES]);

impl Renaming {
    fn node(&self, node: &mut Node) {
        *node = Node(self.0.iter().take_while(|&old| old != node).count() as u8);
    }

    fn each<T: Clone>(&self, items: &mut [T; NODES]) {
        *items = self.0.map(|old| items[old.index()].clone());
    }

    fn record(&self, record: &mut Record) {
        self.node(&mut record.candidate);
        self.node(&mut record.active);
        record.heir.iter_mut().for_each(|heir| self.node(heir));
        self.each(&mut record.members);
        let ackers = (0..)
            .map(Node)
            .zip(self.0)
            .filter(|&(_, old)| record.ackers.has(old));
        record.ackers = ackers.map(|(new, _)| new).collect();
    }

    fn swap(&self, swap: &mut Option<Swap>) {
        if let Some(swap) = swap {
            self.record(&mut swap.expected);
            self.record(&mut swap.new);
        }
    }

    fn copy(&self, copy: &mut Replica) {
        copy.promised
            .1
            .iter_mut()
            .for_each(|(node, _)| self.node(node));
        self.swap(&mut copy.proposal);
        match &mut copy.role {
            Role::Idle => {}
            Role::Passive(passive) => self.node(&mut passive.leader),
            Role::Candidate(candidate) => {
                self.record(&mut candidate.claim);
                self.each(&mut candidate.heard);
            }
            Role::Active(active) => {
                self.record(&mut active.record);
                self.each(&mut active.feeds);
            }
        }
    }

    fn parcel(&self, parcel: &mut Parcel) {
        self.node(&mut parcel.from);
        self.node(&mut parcel.to);
        match &mut parcel.message {
            Message::Ask(swap) => self.swap(swap),
            Message::Reply(reply) => {
                self.swap(&mut reply.asked);
                self.record(&mut reply.record);
            }
            Message::Fence { .. }
            | Message::Fenced { .. }
            | Message::Append(_)
            | Message::Ack(_) => {}
        }
    }

    fn world(&self, world: &World) -> World {
        let mut world = world.clone();
        self.each(&mut world.copies);
        world.copies.iter_mut().for_each(|copy| self.copy(copy));
        self.each(&mut world.spares);
        for spare in &mut world.spares {
            if let Some(Spare::Twin(twin)) = spare {
                self.copy(twin);
            }
        }
        self.record(&mut world.record);
        world
            .backups
            .iter_mut()
            .for_each(|record| self.record(record));
        world.held.iter_mut().for_each(|parcel| self.parcel(parcel));
        world
    }
}
