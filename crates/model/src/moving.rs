//! Moving a copy from C to D. The product does not do this yet: this is the rule that it is to
//! follow, as `journal/moving-a-copy.md` states it.

use crate::copy::{Replica, Standing};
use crate::record::{Node, Nodes, Record};
use crate::world::World;
use crate::{Mutation, Scenario};

pub const LEAVING: Node = Node(2);
pub const JOINING: Node = Node(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Before,
    /// The joining copy is fed and fenced, but is no acker and no candidate.
    Moving,
    After,
}

impl Stage {
    /// The copies that may be active or ackers. There are always three.
    pub fn copies(self) -> Nodes {
        match self {
            Self::Before | Self::Moving => Nodes::ORIGINAL,
            Self::After => Nodes::ORIGINAL.without(LEAVING).with(JOINING),
        }
    }

    /// The copies that are fed and fenced.
    pub fn peers(self) -> Nodes {
        match self {
            Self::Moving => self.copies().with(JOINING),
            Self::Before | Self::After => self.copies(),
        }
    }
}

impl Record {
    /// A copy may have logged a later stage than a restored coordinator remembers.
    pub fn recalling_move(self, standing: &Standing) -> Self {
        let stage = self.stage.max(standing.disk.log.mark().1);
        Self {
            stage,
            doubted: self.doubted || stage > self.stage,
            ..self
        }
    }

    /// The copies and the ackers that the failover rule is to ask for. A doubted record never waits
    /// for the leaving copy, which may be gone for good.
    pub fn whom_to_hear(self) -> (Nodes, Nodes) {
        match self.doubted && self.stage > Stage::Before {
            true => (Stage::After.copies(), Nodes::default()),
            false => (self.stage.copies(), self.ackers),
        }
    }
}

impl World {
    /// Whether two of the new copies have the active's log up to `end`, if that was written during
    /// the move. Without this, a deposed active could go on with the leaving copy alone.
    pub fn is_jointly_held(&self, scenario: &Scenario, me: Node, end: u8) -> bool {
        let Some(active) = self[me].active() else {
            return false;
        };
        let is_marked_before =
            active.record.is_published() && self[me].log().until(end).mark().1 == Stage::Before;
        let holds = |&node: &Node| node == me || active.feeds[node.index()].ack.durable >= end;
        active.record.stage != Stage::Moving
            || is_marked_before
            || Stage::After.copies().iter().filter(holds).count() >= 2
            || scenario.has(Mutation::MoveWithoutJointMarks)
    }

    pub fn with_move_begun(&self, scenario: &Scenario, me: Node) -> Option<Record> {
        let record = self[me].active()?.record;
        (scenario.moves_a_copy && record.stage == Stage::Before).then(|| Record {
            stage: Stage::Moving,
            ..record.successor()
        })
    }

    pub fn with_move_finished(&self, scenario: &Scenario, me: Node) -> Option<Record> {
        let (copy, active) = (&self[me], self[me].active()?);
        let record = active.record;
        let knows = |end| copy.log().until(end).mark().1 == Stage::Moving;
        let is_ready = |node: Node| {
            let ack = active.feeds[node.index()].ack;
            ack.caught_up && (knows(ack.durable) || scenario.has(Mutation::FinishMoveUnlogged))
        };
        let may = record.stage == Stage::Moving
            && me != LEAVING
            && (knows(active.synced) || scenario.has(Mutation::FinishMoveUnlogged))
            && Stage::After.copies().without(me).iter().all(is_ready)
            && (self[JOINING].has_pages || scenario.has(Mutation::DropCopyUnverified))
            && (!record.ackers.has(LEAVING) || scenario.has(Mutation::DropCopyWhileAcker));
        let ackers = record.ackers.without(LEAVING);
        (may && ackers.count() > 0).then(|| Record {
            stage: Stage::After,
            ackers,
            ..record.successor()
        })
    }

    /// The leaving copy reads that the move has finished, and deletes its files.
    pub fn retire(&mut self, scenario: &Scenario) {
        self[LEAVING] = Replica {
            identity: self[LEAVING].identity,
            ..Replica::default()
        };
        self.observe(scenario, LEAVING, self.record);
    }
}
