//! All that a node keeps of the coordinator's records, and how a new disk comes to vote.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};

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
    pub fn voters(&self, first: &[NodeId], removed: BTreeSet<NodeId>) -> Voters {
        let all = self.enrolled.iter().chain(first).copied();
        let enrolled = all.filter(|node| !removed.contains(node)).collect();
        Voters { enrolled, removed }
    }

    /// Call it on the memory as it has been saved. It gives no vote until that covers the poll.
    pub fn vote(&self, database: DatabaseId, poll: &Poll, voters: &Voters) -> Option<Vote> {
        let mut seen = self.databases.get(&database)?.clone();
        let lacks_poll = seen.merge(&poll.seen);
        (self.may_vote && !lacks_poll).then(|| Vote {
            ticket: poll.ticket,
            seen,
            voters: voters.clone(),
        })
    }
}

/// A node's way to its vote, in two rounds. In the first it merges the memories of a majority of the
/// voters. In the second, a majority saves that it votes, so that any quorum counts it from then on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Enrolment {
    /// The node is known to have had a disk before, so it cannot answer for itself.
    has_forgotten: bool,
    is_second_round: bool,
    answered: BTreeSet<NodeId>,
}

impl Enrolment {
    /// Whether the nodes are to add this one to `enrolled` before they answer.
    pub fn asks_to_enrol(&self) -> bool {
        self.is_second_round
    }

    pub fn has_answer_of(&self, node: NodeId) -> bool {
        self.answered.contains(&node)
    }

    /// `memory` is this node's, and `theirs` what `node` has answered in this round.
    pub fn take_answer(
        &mut self,
        me: NodeId,
        memory: &mut NodeMemory,
        node: NodeId,
        theirs: &NodeMemory,
    ) {
        self.has_forgotten |= !self.is_second_round && theirs.enrolled.contains(&me);
        memory.merge(theirs);
        self.answered.insert(node);
    }

    /// Ends the round, if enough of the `voters` have answered. Returns whether it has.
    pub fn advance(&mut self, me: NodeId, memory: &mut NodeMemory, voters: &Voters) -> bool {
        let voters = &voters.enrolled;
        let counts = |node: &&NodeId| match **node == me {
            true => !self.has_forgotten || self.is_second_round,
            false => self.answered.contains(node),
        };
        let has_majority = 2 * voters.iter().filter(counts).count() > voters.len();
        if has_majority {
            if self.is_second_round {
                memory.enrolled.insert(me);
                memory.may_vote = true;
            }
            self.is_second_round = true;
            self.answered.clear();
        }
        has_majority
    }
}
