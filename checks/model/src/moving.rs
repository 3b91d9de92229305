//! Moving a copy from C to D (`active/moving.rs`, and `journal/moving-a-copy.md`).
//!
//! The search starts where D gets a voice. Before that it is only fed, and no rule looks at it.

use crate::ackers::Change;
use crate::copy::{Active, Replica};
use crate::record::{Identity, Node, Nodes, Record};
use crate::steps::Step;
use crate::world::World;
use crate::{Mutation, Scenario};

pub const LEAVING: Node = Node(2);
pub const JOINING: Node = Node(3);

/// A placement. They are in the order of their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Before,
    /// The joining copy is fed and fenced, but is no acker and no candidate.
    Closing,
    After,
    /// Closing was given up.
    Reopened,
}

impl Stage {
    /// The copies that may be active or ackers. There are always three.
    pub fn copies(self) -> Nodes {
        match self {
            Self::Before | Self::Closing | Self::Reopened => Nodes::ORIGINAL,
            Self::After => Nodes::ORIGINAL.without(LEAVING).with(JOINING),
        }
    }

    /// The copies that are fed and fenced.
    pub fn peers(self) -> Nodes {
        match self {
            Self::Closing => self.copies().with(JOINING),
            Self::Before | Self::After | Self::Reopened => self.copies(),
        }
    }
}

impl World {
    pub fn moving_steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        if self[JOINING].trusted && !self[JOINING].has_pages {
            steps.push(Step::VerifyPages);
        }
        let stage = self.record.stage;
        let all = Stage::Closing.peers();
        let behind: Nodes = all.iter().filter(|&it| self[it].saved < stage).collect();
        let one_by_one = behind.iter().map(|node| Nodes::from_iter([node]));
        // What a node has saved matters only if the coordinator can forget.
        match (scenario.budget.restores, scenario.saves_one_by_one, stage) {
            (0, ..) => {}
            (_, true, _) => steps.extend(one_by_one.map(Step::SavePlacement)),
            (_, false, Stage::Closing) if behind == all => {
                let all_but_one = Nodes::ORIGINAL.iter().map(|node| all.without(node));
                steps.extend(all_but_one.map(Step::SavePlacement));
                if scenario.moves_with_two_absent && !scenario.notices_restores {
                    let alone = Nodes::from_iter([self.record.active, JOINING]);
                    steps.push(Step::SavePlacement(alone));
                }
            }
            (_, false, _) => {}
        }
        // After a restore, a cancel may leave the leaving copy to be seeded again.
        let dismissed = match stage {
            Stage::After => Some(LEAVING),
            Stage::Reopened if scenario.budget.restores == 0 => Some(JOINING),
            _ => None,
        };
        let may_go = |&node: &Node| self[node].has_pages && self[node].saved <= stage;
        let dismissed = dismissed.filter(|it| may_go(it) && self.record.is_published());
        steps.extend(dismissed.map(Step::Retire));
    }

    /// Whether two of the new copies have the active's log up to `end`, if the move is closing.
    /// Without this, a deposed active could go on with the leaving copy alone.
    pub fn is_jointly_held(&self, scenario: &Scenario, me: Node, end: u8) -> bool {
        let Some(active) = self[me].active() else {
            return false;
        };
        let holds = |&node: &Node| node == me || active.feeds[node.index()].ack.durable >= end;
        active.record.stage != Stage::Closing
            || Stage::After.copies().iter().filter(holds).count() >= 2
            || scenario.has(Mutation::MoveWithoutJointMarks)
    }

    pub fn with_move_step(&self, scenario: &Scenario, me: Node, change: Change) -> Option<Record> {
        let active = self[me].active()?;
        let record = active.record;
        let with_stage = |stage| Record {
            stage,
            ..record.successor()
        };
        match (change, record.stage) {
            (Change::CloseMove, Stage::Before) if scenario.moves_a_copy && me != LEAVING => {
                Some(with_stage(Stage::Closing))
            }
            (Change::FinishMove, Stage::Closing) => self.with_move_finished(scenario, me),
            (Change::ReopenMove, Stage::Closing) if scenario.cancels_the_move => {
                let obeys = |&node: &Node| node == me || self.is_in_session(me, node);
                (Stage::After.copies().iter().filter(obeys).count() >= 2
                    || may_move_alone(scenario, active.has_lost_watch)
                    || scenario.has(Mutation::ReopenMoveWithoutProof))
                .then(|| with_stage(Stage::Reopened))
            }
            // A restore has undone closing, and the joining node asks to be let go.
            (Change::ReopenMove, Stage::Before) if scenario.cancels_the_move => {
                let obeys = |node| self.is_in_session(me, node);
                (self[JOINING].saved > Stage::Before
                    && Nodes::ORIGINAL.without(me).iter().all(obeys))
                .then(|| with_stage(Stage::Reopened))
            }
            _ => None,
        }
    }

    pub fn vouch_for_watch(&mut self, scenario: &Scenario, me: Node, peer: Node) {
        let is_early =
            |it: &Active| !it.record.is_published() && it.record.stage.copies().has(peer);
        if scenario.moves_with_two_absent
            && self.is_in_session(me, peer)
            && (self.counted(scenario, me).has(peer) || self[me].active().is_some_and(is_early))
            && let Some(active) = self[me].active_mut()
        {
            (active.has_lost_watch, active.is_unwatched) = (false, false);
        }
    }

    /// Whether a restore to that record would undo a finish that two old copies have not heard of.
    pub fn forgets_lone_move(&self, backup: Record) -> bool {
        let remembers = |&node: &Node| self[node].saved >= Stage::Closing;
        let is_after = |record: &Record| record.stage == Stage::After;
        backup.stage == Stage::Before
            && self.backups.iter().chain([&self.record]).any(is_after)
            && Nodes::ORIGINAL.iter().filter(remembers).count() < 2
    }

    fn with_move_finished(&self, scenario: &Scenario, me: Node) -> Option<Record> {
        let (copy, active) = (&self[me], self[me].active()?);
        let (record, feed) = (active.record, |node: Node| active.feeds[node.index()]);
        let remembers = |node: Node| {
            let ack = feed(node).ack;
            match (
                node == me,
                scenario.budget.restores > 0 && !scenario.has(Mutation::FinishMoveUnsaved),
            ) {
                (true, true) => copy.saved >= Stage::Closing,
                (true, false) => true,
                (false, true) => ack.has_saved,
                (false, false) => ack.caught_up,
            }
        };
        let mut passives = Nodes::ORIGINAL.without(me).iter();
        let staying = record.ackers.without(LEAVING).iter();
        let mut ackers = (staying.filter(|&node| record.names(node, feed(node).follower)))
            .chain([JOINING])
            .map(|node| feed(node).ack.durable);
        let may = me != LEAVING
            && (!active.is_reopening || scenario.has(Mutation::FinishAfterReopening))
            && remembers(me)
            && remembers(JOINING)
            && (passives.any(remembers) || may_move_alone(scenario, active.is_unwatched))
            && feed(JOINING).ack.caught_up
            && (self[JOINING].has_pages || scenario.has(Mutation::DropCopyUnverified))
            && (ackers.any(|durable| durable >= copy.committed)
                || scenario.has(Mutation::DropCopyWithLastCommits));
        may.then(|| Record {
            stage: Stage::After,
            ackers: record.ackers.without(LEAVING).with(JOINING),
            ..(record.successor()).enrolling(JOINING, feed(JOINING).follower)
        })
    }

    /// A copy reads a record without it, saves that, and deletes its files.
    pub fn retire(&mut self, scenario: &Scenario, me: Node) {
        self[me] = Replica {
            identity: Identity {
                instance: self.next_instance(scenario, me),
                ..self[me].identity
            },
            saved: self.record.stage,
            ..Replica::default()
        };
        self.observe(scenario, me, self.record);
    }
}

/// See `active/watch.rs`. A reopening first makes a trial write, and so notices a broken watch.
fn may_move_alone(scenario: &Scenario, is_watch_broken: bool) -> bool {
    scenario.moves_with_two_absent
        && (!is_watch_broken || scenario.has(Mutation::IgnoreBrokenWatch))
}
