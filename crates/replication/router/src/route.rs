//! What one process knows of one database: where it is active, and which changes are unanswered.

use std::collections::BTreeSet;

use candor_mail::{CommitPoint, Era};
use candor_replica::{Assignment, NodeId};
use candor_store::{Epoch, Lsn};

use crate::outage::Outage;

/// Those of the record, and as many again that it may lack.
const MAX_COPIES_KNOWN: usize = 6;

pub struct Route {
    pub(crate) me: NodeId,
    /// Random for each run of the process.
    pub(crate) run: u64,
    /// Where the active may be.
    pub(crate) copies: Vec<NodeId>,
    active: NodeId,
    assignment: Option<Assignment>,
    /// The latest that is known to have been published.
    epoch: Epoch,
    /// The active of that epoch, if another node has told of it and the coordinator has not.
    heard_active: Option<NodeId>,
    last_change: u64,
    /// The numbers of the changes that may still be sent again.
    pub(crate) unsettled: BTreeSet<u64>,
    pub(crate) era: Era,
    pub(crate) seen: CommitPoint,
    confirmed: Lsn,
    pub(crate) failed_witness: Option<NodeId>,
    pub(crate) outage: Option<Outage>,
}

impl Route {
    /// # Panics
    /// If there are no copies.
    pub fn new(me: NodeId, run: u64, copies: Vec<NodeId>) -> Self {
        Self {
            me,
            run,
            active: copies[0],
            copies,
            assignment: None,
            epoch: Epoch(0),
            heard_active: None,
            last_change: 0,
            unsettled: BTreeSet::new(),
            era: Era::default(),
            seen: CommitPoint::default(),
            confirmed: Lsn::NEVER,
            failed_witness: None,
            outage: None,
        }
    }

    /// The best guess. Whenever it or the epoch changes, each pending call needs [`crate::Event::ActiveChanged`].
    pub fn active(&self) -> NodeId {
        self.active
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The coordinator's record, as last seen.
    pub fn assignment(&self) -> Option<&Assignment> {
        self.assignment.as_ref()
    }

    pub fn assigned(&mut self, assignment: Assignment) {
        self.active = assignment.serving().unwrap_or(self.active);
        // Even an earlier one, since a restored coordinator counts on from there.
        (self.epoch, self.heard_active) = (assignment.published_epoch, None);
        // A restored coordinator may have forgotten a move.
        let last = self.assignment.as_ref().map(|it| it.placement_number);
        if last <= Some(assignment.placement_number) {
            self.copies.clone_from(&assignment.copies);
        }
        assignment
            .copies
            .iter()
            .for_each(|&node| self.add_copy(node));
        self.assignment = Some(assignment);
    }

    /// News from a copy, which also reaches a node that is cut off from the coordinator.
    pub fn heard_of(&mut self, epoch: Epoch, active: Option<NodeId>) {
        if epoch > self.epoch {
            (self.epoch, self.heard_active) = (epoch, active);
            active.into_iter().for_each(|node| self.add_copy(node));
            self.active = active.unwrap_or(self.active);
        }
    }

    fn add_copy(&mut self, node: NodeId) {
        if !self.copies.contains(&node) {
            self.copies.insert(0, node);
            self.copies.truncate(MAX_COPIES_KNOWN);
        }
    }

    pub fn believe(&mut self, active: NodeId) {
        self.active = active;
    }

    /// The active of [`Self::epoch`]. Unlike [`Self::active`], no call's outcome changes it.
    pub fn recorded_active(&self) -> Option<NodeId> {
        (self.heard_active).or_else(|| self.assignment.as_ref()?.serving())
    }

    /// The highest commit position that any reply has named, with the epoch that gave it.
    pub fn confirmed(&self) -> Lsn {
        self.confirmed
    }

    /// A reply to this node has named that, or an active is about to send one that does.
    pub fn note_confirmed(&mut self, commit: Lsn) {
        self.confirmed = self.confirmed.max(commit);
    }

    /// Whichever epoch answered last counts. If that was an old one, it costs a round trip.
    pub(crate) fn note_commit(&mut self, point: CommitPoint) {
        let CommitPoint { epoch, position } = point;
        self.note_confirmed(Lsn { epoch, position });
        if point.epoch != self.seen.epoch || point.position > self.seen.position {
            self.seen = point;
        }
    }

    pub(crate) fn number_change(&mut self) -> u64 {
        self.last_change += 1;
        self.unsettled.insert(self.last_change);
        self.last_change
    }
}
