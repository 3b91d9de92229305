//! Where a database's copies are, and the orders that change that: `journal/moving-a-copy.md`.

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, LogPoint};
use serde::{Deserialize, Serialize};

use crate::{Assignment, InstanceId, NodeId};

/// One copy is to be replaced by a new one on another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub leaving: NodeId,
    pub joining: NodeId,
}

impl Move {
    /// The joining copy takes the other's place in the order of preference.
    pub fn applied_to(self, copies: &[NodeId]) -> Vec<NodeId> {
        let replace = |&node| match node == self.leaving {
            true => self.joining,
            false => node,
        };
        copies.iter().map(replace).collect()
    }
}

/// The part of the [`Assignment`] that says who has a voice in a failover. Each node that it
/// concerns saves it on disk, since a restored coordinator forgets it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Zero for the layout's own. The higher number wins.
    pub number: u64,
    pub copies: Vec<NodeId>,
    pub closing: Option<Move>,
}

impl Placement {
    /// The copies, and the joining one of a move that is closing.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        (self.copies.iter().copied()).chain(self.closing.map(|it| it.joining))
    }

    pub fn has_voter(&self, node: NodeId) -> bool {
        self.voters().any(|voter| voter == node)
    }

    /// Whether `node`, which has saved this placement, is to run a copy. A joining copy has no
    /// voice, so it may run on an older record too: a restore may have undone this placement for good.
    /// So may one that a doubted record waits for. It tells the others of this later placement.
    pub fn runs_on(&self, node: NodeId, record: Option<&Assignment>) -> bool {
        match record.filter(|record| record.placement_number >= self.number) {
            Some(record) => record.hosts().any(|host| host == node),
            None => {
                let awaits =
                    |it: &Assignment| it.doubted && it.closing.is_some_and(|it| it.joining == node);
                self.has_voter(node) || record.is_some_and(|it| it.is_joining(node) || awaits(it))
            }
        }
    }
}

/// Asks the active to begin or cancel a move. It names what its sender saw, so one that arrives
/// late does not undo a later move (I11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveOrder {
    seen_version: u64,
    pub(crate) wanted: Option<Move>,
}

impl MoveOrder {
    pub(crate) fn applies_to(self, assignment: &Assignment) -> bool {
        self.seen_version == assignment.version
            && self.wanted != assignment.moving
            && (self.wanted).is_none_or(|it| assignment.check_move(it).is_ok())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoveRefusal {
    #[error("node {0} has no copy of this database")]
    NoCopy(NodeId),
    #[error("node {0} has a copy of this database already")]
    HasCopy(NodeId),
    #[error(
        "its copy on node {} is moving to node {}; wait for that, or cancel it",
        .0.leaving,
        .0.joining
    )]
    UnderWay(Move),
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    #[error("no move is under way. If there was one, it has ended")]
    NothingToCancel,
    #[error("a move has begun and ended since this order was given; it may have been cancelled")]
    Overtaken,
    #[error(
        "no active copy has recorded the order, though one still may. A move needs the database's \
         active copy and the coordinator; see `candor status`"
    )]
    NotRecorded,
}

impl Assignment {
    /// The record with which the two other copies can have the first activation, unless that is over.
    /// The caller must know, by other means than this record, that the database has no mail.
    pub fn first_without(&self, absent: NodeId) -> Option<Self> {
        let present = Vec::from_iter(self.copies.iter().copied().filter(|&it| it != absent));
        let [active, acker] = present[..] else {
            return None;
        };
        let is_awaited = self.active == absent || self.ackers.contains(&absent);
        // A copy that is activating would take any other change to its claim for a restore.
        let epoch = Epoch(self.epoch.0.checked_add(1)?);
        (self.published_epoch == Epoch(0) && !self.doubted && is_awaited).then(|| Self {
            epoch,
            candidate: absent,
            claimant: InstanceId::default(),
            active,
            ackers: vec![acker],
            ..self.successor()
        })
    }

    /// Whether it comes from [`Self::first_without`].
    pub(crate) fn is_known_to_be_new(&self) -> bool {
        self.published_epoch == Epoch(0) && !self.doubted && self.ackers.len() == 1
    }

    pub fn placement(&self) -> Placement {
        Placement {
            number: self.placement_number,
            copies: self.copies.clone(),
            closing: self.closing,
        }
    }

    /// Whether a move brings `node` in, and is not closing yet.
    pub(crate) fn is_joining(&self, node: NodeId) -> bool {
        self.closing.is_none() && self.moving.is_some_and(|it| it.joining == node)
    }

    /// The nodes that are to run a copy: three, and a fourth during a move.
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        let joining = self.closing.or(self.moving).map(|it| it.joining);
        self.copies.iter().copied().chain(joining)
    }

    /// Whether `node` may once have had one of the three copies, which began on the nodes `first`.
    /// Each change of a copy raises the placement's number by two at least. So if the newcomers
    /// account for all of that, only first nodes have left.
    pub fn may_have_left(&self, node: NodeId, first: &[NodeId]) -> bool {
        let newcomers = self.copies.iter().filter(|it| !first.contains(it));
        first.contains(&node) || self.placement_number > 2 * newcomers.count() as u64
    }

    /// Whether `node` may delete its copy, if the coordinator has just answered with this record.
    /// `saved` is the placement on that node's disk. An older record has been restored from a backup,
    /// so it counts only where the two agree. One that is not published may still need the copy's log.
    /// One that has never moved a copy dismisses none of the layout's.
    pub fn dismisses(&self, node: NodeId, saved: &Placement) -> bool {
        (self.placement_number >= saved.number.max(1)
            || !saved.has_voter(node)
            || Sabotage::DeleteOnOldRecord.is_on())
            && self.serving().is_some()
            && (!self.doubted || Sabotage::DeleteOnOldRecord.is_on())
            && self.hosts().all(|host| host != node)
    }

    /// Whether this record is as late as a dismissed copy's log, and on its timeline. Only if so, and
    /// if the active's [`crate::EpochHistory`] includes the copy's, is it deleted and not set aside (I11).
    pub fn has_history_of(&self, end: LogPoint) -> bool {
        let (epoch, version) = (end.last.epoch, end.mark);
        let is_empty = end == LogPoint::GENESIS;
        let was_forced_since = self.published_epoch.starts_timeline(epoch);
        is_empty || (epoch <= self.published_epoch && version <= self.version && !was_forced_since)
    }

    /// Whether `wanted` may begin, or is the move that is under way.
    pub fn check_move(&self, wanted: Move) -> Result<(), MoveRefusal> {
        match self.moving.or(self.closing) {
            _ if self.moving == Some(wanted) => Ok(()),
            Some(other) => Err(MoveRefusal::UnderWay(other)),
            None if !self.copies.contains(&wanted.leaving) => {
                Err(MoveRefusal::NoCopy(wanted.leaving))
            }
            None if self.copies.contains(&wanted.joining) => {
                Err(MoveRefusal::HasCopy(wanted.joining))
            }
            None => Ok(()),
        }
    }

    /// `None` cancels. The order is void once the record has changed.
    pub fn order_move(&self, wanted: Option<Move>) -> MoveOrder {
        MoveOrder {
            seen_version: self.version,
            wanted,
        }
    }

    /// The copies as they will be, if a move is closing.
    pub(crate) fn next_copies(&self) -> Option<Vec<NodeId>> {
        self.closing.map(|it| it.applied_to(&self.copies))
    }

    /// Gives up closing. That outnumbers the finish, which some node may have seen before the
    /// coordinator was restored.
    pub(crate) fn reopen_move(&mut self) {
        if self.closing.take().is_some() {
            self.placement_number = self.placement_number.saturating_add(2);
        }
    }

    /// Ends a move by force, unless that has been done. The new copy answers for the one that it
    /// replaces, and is named for nothing.
    pub(crate) fn swap_in(&mut self, swap: Move) {
        let is_joining =
            (self.closing.or(self.moving)).is_some_and(|it| it.joining == swap.joining);
        if is_joining && self.copies.contains(&swap.leaving) {
            self.reopen_move();
            self.copies = swap.applied_to(&self.copies);
            self.ackers = swap.applied_to(&self.ackers);
            self.active = swap.applied_to(&[self.active])[0];
            self.members.remove(&swap.leaving);
            (self.moving, self.placement_number) = (None, self.placement_number.saturating_add(3));
        }
    }

    /// Puts into a claim a later placement than the coordinator's. Who was active in it, and who
    /// acknowledged, is not known.
    pub(crate) fn recall(&mut self, placement: &Placement) {
        let others = placement.copies.iter().copied();
        self.ackers = others.filter(|&node| node != self.candidate).collect();
        self.members.retain(|&node, _| placement.has_voter(node));
        self.copies.clone_from(&placement.copies);
        (self.placement_number, self.closing) = (placement.number, placement.closing);
        (self.active, self.moving, self.doubted) = (self.candidate, None, true);
        self.guarantors = None;
    }
}

#[cfg(test)]
mod tests {
    use candor_store::{Epoch, Lsn};

    use super::*;

    fn published(epoch: u32) -> Assignment {
        Assignment {
            version: 20,
            epoch: Epoch(epoch),
            published_epoch: Epoch(epoch),
            placement_number: 2,
            ..Assignment::new([1, 2, 4].map(NodeId).into())
        }
    }

    #[test]
    fn only_a_published_record_that_is_no_older_than_the_disks_dismisses_a_copy() {
        let (record, gone) = (published(5), NodeId(3));
        let saved = |number| Placement {
            number,
            copies: [1, 2, 3].map(NodeId).into(),
            closing: None,
        };
        assert!(record.dismisses(gone, &saved(2)) && !record.dismisses(NodeId(4), &saved(2)));
        assert!(!record.dismisses(gone, &saved(3)) && record.dismisses(NodeId(5), &saved(3)));
        let unmoved = Assignment {
            placement_number: 0,
            ..record.clone()
        };
        assert!(!unmoved.dismisses(gone, &saved(0)) && unmoved.dismisses(NodeId(5), &saved(0)));
        let claimed = Assignment {
            epoch: Epoch(6),
            ..record
        };
        assert!(!claimed.dismisses(gone, &saved(2)));
    }

    #[test]
    fn a_copy_that_may_hold_what_the_database_gave_up_is_not_deleted() {
        let end = |epoch, mark| {
            let last = Lsn {
                epoch: Epoch(epoch),
                ..Lsn::NEVER
            };
            LogPoint {
                last,
                mark,
                ..LogPoint::GENESIS
            }
        };
        let (plain, forced) = (published(5), published(5 + Epoch::TIMELINE_GAP));
        assert!(plain.has_history_of(end(5, 20)));
        assert!(!plain.has_history_of(end(6, 20)) && !plain.has_history_of(end(5, 21)));
        assert!(!forced.has_history_of(end(5, 20)));
        assert!(forced.has_history_of(end(forced.epoch.0, 20)));
    }

    #[test]
    fn an_order_that_arrives_after_the_record_has_changed_is_void() {
        let (leaving, joining) = (NodeId(1), NodeId(3));
        let order = published(5).order_move(Some(Move { leaving, joining }));
        assert!(order.applies_to(&published(5)) && !order.applies_to(&published(5).successor()));
    }
}
