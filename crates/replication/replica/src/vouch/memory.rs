//! All that a node keeps of the coordinator's records, and how a new disk comes to vote.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};

use super::rule::COPIES;
use super::{Poll, Seen, Vote, Voters};
use crate::NodeId;

/// It only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeMemory {
    pub databases: BTreeMap<DatabaseId, Seen>,
    /// The nodes that have asked to vote, with this disk or an earlier one.
    pub enrolled: BTreeSet<NodeId>,
    /// False until a new disk has learnt what the node may have saved on an earlier one.
    pub may_vote: bool,
}

impl NodeMemory {
    /// Returns whether anything was new.
    pub fn note(&mut self, database: DatabaseId, seen: &Seen) -> bool {
        self.databases.entry(database).or_default().merge(seen)
    }

    /// Takes in another node's.
    pub fn merge(&mut self, other: &Self) {
        for (&database, seen) in &other.databases {
            self.note(database, seen);
        }
        self.enrolled.extend(&other.enrolled);
    }

    /// The cluster's `first` nodes count from the start, and one that was added once it has enrolled.
    /// The oldest of the `present` ones count too, so that there are voters when the first have gone.
    pub fn voters(
        &self,
        first: &[NodeId],
        present: &[NodeId],
        removed: BTreeSet<NodeId>,
    ) -> Voters {
        let oldest = present
            .iter()
            .filter(|it| !removed.contains(it))
            .take(COPIES);
        let all = self.enrolled.iter().chain(first).chain(oldest).copied();
        let enrolled = all.filter(|node| !removed.contains(node)).collect();
        Voters { enrolled, removed }
    }

    pub(super) fn covers(&self, database: DatabaseId, poll: &Poll) -> bool {
        // A record that nobody has claimed yet is no news, and so is never saved.
        self.may_vote && !self.seen(database).merge(&poll.seen)
    }

    fn seen(&self, database: DatabaseId) -> Seen {
        self.databases.get(&database).cloned().unwrap_or_default()
    }

    /// Call it on the memory as it has been saved. It gives no vote until that covers the poll.
    pub fn vote(&self, database: DatabaseId, poll: &Poll, voters: &Voters) -> Option<Vote> {
        self.covers(database, poll).then(|| Vote {
            ticket: poll.ticket,
            seen: self.seen(database),
            voters: voters.clone(),
        })
    }
}

/// A node's way to its vote, in two rounds. In the first it merges the memories of a majority of the
/// voters. In the second, a majority saves that it votes, so that any quorum counts it from then on.
///
/// A node that has lost its own memory is no part of the first majority. If too many have, all must answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Enrolment {
    is_second_round: bool,
    answered: BTreeSet<NodeId>,
    /// Those of them that had no vote in the first round.
    voteless: BTreeSet<NodeId>,
}

impl Enrolment {
    /// Whether the nodes are to add this one to `enrolled` before they answer.
    pub fn asks_to_enrol(&self) -> bool {
        self.is_second_round
    }

    /// One that has forgotten may have caught up since. The others answer once.
    pub fn wants_answer_of(&self, node: NodeId, memory: &NodeMemory) -> bool {
        !self.answered.contains(&node)
            || (self.voteless.contains(&node) && memory.enrolled.contains(&node))
    }

    /// `memory` is this node's, and `theirs` what `node` has answered in this round.
    pub fn take_answer(&mut self, memory: &mut NodeMemory, node: NodeId, theirs: &NodeMemory) {
        match theirs.may_vote || self.is_second_round {
            true => self.voteless.remove(&node),
            false => self.voteless.insert(node),
        };
        memory.merge(theirs);
        self.answered.insert(node);
    }

    /// Ends the round, if enough of the `voters` have answered. Returns whether it has.
    pub fn advance(&mut self, me: NodeId, memory: &mut NodeMemory, voters: &Voters) -> bool {
        let voters = &voters.enrolled;
        let has_answered = |node: &NodeId| *node == me || self.answered.contains(node);
        let has_forgotten = |node: &NodeId| {
            let is_voteless = *node == me || self.voteless.contains(node);
            is_voteless && !self.is_second_round && memory.enrolled.contains(node)
        };
        let counts = |node: &&NodeId| has_answered(node) && !has_forgotten(node);
        let has_ended = 2 * voters.iter().filter(counts).count() > voters.len()
            || voters.iter().all(has_answered);
        if has_ended {
            if self.is_second_round {
                memory.enrolled.insert(me);
                memory.may_vote = true;
            }
            self.is_second_round = true;
            (self.answered, self.voteless) = Default::default();
        }
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: NodeId = NodeId(0);

    fn five() -> Vec<NodeId> {
        (0..5).map(NodeId).collect()
    }

    /// Each node is given with whether it has kept its disk.
    fn ends_first_round(answers: &[(u32, bool)]) -> bool {
        let (mut enrolment, mut memory) = (Enrolment::default(), NodeMemory::default());
        for &(node, may_vote) in answers {
            let theirs = NodeMemory {
                enrolled: five().into_iter().filter(|_| may_vote).collect(),
                may_vote,
                ..NodeMemory::default()
            };
            enrolment.take_answer(&mut memory, NodeId(node), &theirs);
        }
        let voters = memory.voters(&five(), &five(), BTreeSet::new());
        enrolment.advance(ME, &mut memory, &voters)
    }

    #[test]
    fn a_new_disk_learns_from_a_majority_that_has_kept_its_disks_or_from_all() {
        assert!(!ends_first_round(&[(1, true), (2, true)]));
        assert!(ends_first_round(&[(1, true), (2, true), (3, true)]));
        assert!(!ends_first_round(&[(3, false), (1, true), (2, true)]));
        assert!(ends_first_round(&[
            (3, false),
            (1, true),
            (2, true),
            (3, true)
        ]));
        assert!(ends_first_round(&[
            (1, true),
            (2, true),
            (3, false),
            (4, false)
        ]));
    }

    /// Or a fleet that starts slowly would send all memories to all nodes, again and again.
    #[test]
    fn only_a_node_that_has_forgotten_is_asked_again() {
        let (mut enrolment, mut memory) = (Enrolment::default(), NodeMemory::default());
        enrolment.take_answer(&mut memory, NodeId(1), &NodeMemory::default());
        assert!(!enrolment.wants_answer_of(NodeId(1), &memory));
        memory.enrolled.insert(NodeId(1));
        assert!(enrolment.wants_answer_of(NodeId(1), &memory));
    }

    #[test]
    fn a_new_cluster_needs_only_a_majority() {
        assert!(!ends_first_round(&[(1, false)]));
        assert!(ends_first_round(&[(1, false), (2, false)]));
    }
}
