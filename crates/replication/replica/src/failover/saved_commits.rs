//! The commit positions that third parties keep on their disks, and which of them an activation must
//! hear: `journal/bugs/two-forgetful-disks-went-on-in-silence.md`.
//!
//! Before a reply, its position is saved by the other acker's node, by most of the active's *stand-ins*,
//! or by the coordinator. Only the two holders knew which. So once both have restarted, all three count.

use candor_store::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::{Assignment, NodeId};

const STAND_INS: usize = 3;
/// So many save a position, and so many must tell an activation. One node is then among both.
pub const STAND_IN_QUORUM: usize = STAND_INS / 2 + 1;
/// A smaller cluster's notes do not fill the coordinator.
const MIN_NODES_FOR_STAND_INS: usize = 8;
/// A cluster that has shrunk to so many may have had stand-ins at its last commit.
const MIN_NODES_AFTER_REMOVALS: usize = 6;

/// The nodes with the next lower numbers, or else the lowest. An added node displaces none of them.
pub fn stand_ins(active: NodeId, nodes: &[NodeId]) -> Vec<NodeId> {
    if nodes.len() < MIN_NODES_FOR_STAND_INS {
        return Vec::new();
    }
    nodes_before(active, nodes)
}

fn nodes_before(active: NodeId, nodes: &[NodeId]) -> Vec<NodeId> {
    let mut others = Vec::from_iter(nodes.iter().copied().filter(|&it| it != active));
    others.sort();
    let end = others.partition_point(|&it| it < active).max(STAND_INS);
    others[end - STAND_INS..end].to_vec()
}

/// What a third party keeps of one database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedCommit {
    highest: Lsn,
    /// The last that it was told of an earlier epoch. An operator may have chosen a lower timeline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    earlier: Option<Lsn>,
}

impl SavedCommit {
    pub fn note(&mut self, commit: Lsn) {
        self.highest = self.highest.max(commit);
        if commit.epoch < self.highest.epoch {
            let same_epoch = self.earlier.filter(|it| it.epoch == commit.epoch);
            self.earlier = same_epoch.max(Some(commit));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.note(other.highest);
        other.earlier.into_iter().for_each(|it| self.note(it));
    }

    /// The highest that an activation in epoch `claimed` can follow.
    pub fn before(&self, claimed: Epoch) -> Lsn {
        let mut known = [self.highest].into_iter().chain(self.earlier);
        known.find(|it| it.epoch < claimed).unwrap_or_default()
    }
}

/// The nodes' answers to [`crate::Action::AskForConfirmed`].
#[derive(Clone, Debug, Default)]
pub struct Confirmed {
    /// With the epoch of the active that gave it.
    pub highest: Lsn,
    /// All nodes of the cluster.
    pub asked: Vec<NodeId>,
    /// Those that may have saved a position, and have not told it.
    pub silent: Vec<NodeId>,
}

impl Confirmed {
    /// The silent nodes that may be alone in knowing of a commit of the `record`'s active.
    pub(super) fn missing_third_parties(&self, record: &Assignment, removed: usize) -> Vec<NodeId> {
        let count = self.asked.len();
        let mut stand_ins =
            match count >= MIN_NODES_AFTER_REMOVALS && count + removed >= MIN_NODES_FOR_STAND_INS {
                true => nodes_before(record.active, &self.asked),
                false => Vec::new(),
            };
        stand_ins.retain(|it| self.silent.contains(it));
        let is_needed = |node: &NodeId| {
            (record.ackers.contains(node) && record.ackers.len() > 1)
                || (stand_ins.contains(node) && stand_ins.len() >= STAND_IN_QUORUM)
        };
        self.silent.iter().copied().filter(is_needed).collect()
    }
}

#[cfg(test)]
mod tests {
    use candor_store::Position;

    use super::*;

    fn nodes(numbers: impl IntoIterator<Item = u32>) -> Vec<NodeId> {
        numbers.into_iter().map(NodeId).collect()
    }

    #[test]
    fn a_cluster_that_grows_keeps_its_stand_ins() {
        for active in nodes(0..8) {
            let first = stand_ins(active, &nodes(0..8));
            assert!(first.len() == STAND_INS && !first.contains(&active));
            assert_eq!(stand_ins(active, &nodes((0..20).rev())), first);
        }
    }

    #[test]
    fn an_activation_needs_the_ackers_nodes_and_most_stand_ins() {
        let record = Assignment::new(nodes([5, 6, 7]));
        let missing = |silent: &[u32]| {
            let answers = Confirmed {
                asked: nodes(0..9),
                silent: nodes(silent.iter().copied()),
                ..Confirmed::default()
            };
            answers.missing_third_parties(&record, 0)
        };
        assert_eq!(missing(&[0, 1, 4, 8]), []);
        assert_eq!(missing(&[0, 7]), nodes([7]));
        assert_eq!(missing(&[0, 2, 4]), nodes([2, 4]));
        let shrunk = Confirmed {
            asked: nodes(1..8),
            silent: nodes([2, 4]),
            ..Confirmed::default()
        };
        assert_eq!(shrunk.missing_third_parties(&record, 1), nodes([2, 4]));
    }

    #[test]
    fn a_timeline_that_was_given_up_hides_no_commit_of_a_lower_one() {
        let at = |epoch, position| Lsn {
            epoch: Epoch(epoch),
            position: Position(position),
        };
        let mut saved = SavedCommit::default();
        for commit in [at(900, 50), at(7, 30), at(7, 20)] {
            saved.note(commit);
        }
        assert_eq!(saved.before(Epoch(8)), at(7, 30));
        assert_eq!(saved.before(Epoch(901)), at(900, 50));
    }
}
