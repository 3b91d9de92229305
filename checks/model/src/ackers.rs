//! Whose acknowledgements count, and the changes that an active makes to its record
//! (`active/ackers.rs`).

use crate::copy::Role;
use crate::log::Content;
use crate::moving::{LEAVING, Stage};
use crate::record::{Node, Nodes, Record, Swap};
use crate::world::World;
use crate::{Mutation, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Publish,
    AddAcker(Node),
    /// Another instance takes an acker's place.
    ReplaceAcker(Node),
    DropAcker(Node),
    CloseMove,
    FinishMove,
    ReopenMove,
}

impl World {
    pub fn counted(&self, scenario: &Scenario, me: Node) -> Nodes {
        let Some(active) = self[me].active() else {
            return Nodes::default();
        };
        let proposal = self[me]
            .proposal
            .filter(|_| !scenario.has(Mutation::CountLeavingAcker));
        let counts = |node: &Node| {
            let feed = active.feeds[node.index()];
            let is_named = |record: Record| {
                record.names(*node, feed.follower) || scenario.has(Mutation::CountByName)
            };
            is_named(active.record)
                && proposal.is_none_or(|swap| swap.new.ackers.has(*node) && is_named(swap.new))
                && feed.mark.is_some_and(|mark| feed.ack.durable >= mark)
                && !feed.awaits_new_copies
        };
        active.record.ackers.iter().filter(counts).collect()
    }

    /// The record after `change`, if the active may propose that now.
    pub fn revised(&self, scenario: &Scenario, me: Node, change: Change) -> Option<Record> {
        let copy = &self[me];
        let active = copy
            .active()
            .filter(|it| copy.proposal.is_none() && !it.is_in_doubt && !it.has_stopped)?;
        let (record, ack) = (active.record, |node: Node| active.feeds[node.index()].ack);
        if record.is_published() == (change == Change::Publish) {
            return None;
        }
        let follower = |node: Node| active.feeds[node.index()].follower;
        let passives = record.stage.copies().without(me);
        let ackers = match change {
            Change::Publish => {
                let ready = passives
                    .iter()
                    .filter(|&node| ack(node).durable >= active.opened);
                let ready: Nodes = ready.collect();
                (ready.count() > 0 && self.is_jointly_held(scenario, me, active.opened))
                    .then_some(ready)?
            }
            Change::AddAcker(node) => {
                let may = passives.has(node) && !record.ackers.has(node) && ack(node).caught_up;
                may.then(|| record.ackers.with(node))?
            }
            Change::ReplaceAcker(node) => {
                let is_due = record.ackers.has(node) && !record.names(node, follower(node));
                (is_due && ack(node).caught_up).then_some(record.ackers)?
            }
            Change::DropAcker(node) => {
                let staying = record.ackers.without(node);
                let needed = if scenario.has(Mutation::DropAckerEarly) {
                    0
                } else {
                    copy.committed
                };
                let has_all = |node| {
                    record.names(node, follower(node))
                        && ack(node).caught_up
                        && ack(node).durable >= needed
                };
                (record.ackers.has(node) && staying.iter().any(has_all)).then_some(staying)?
            }
            Change::CloseMove | Change::FinishMove | Change::ReopenMove => {
                return self.with_move_step(scenario, me, change);
            }
        };
        // It matters only when disks lie together, and would enlarge the other searches.
        let commit_at_drop = match change {
            Change::DropAcker(_) if scenario.liars_overlap => copy.committed,
            _ => record.commit_at_drop,
        };
        let next = Record {
            commit_at_drop,
            published: record.epoch,
            active: me,
            ackers,
            doubted: false,
            heir: None,
            stopped_at: 0,
            ..record.successor().enrolling(me, copy.identity)
        };
        let joining = match change {
            Change::Publish => ackers,
            Change::AddAcker(node) | Change::ReplaceAcker(node) => Nodes::from_iter([node]),
            _ => Nodes::default(),
        };
        Some((joining.iter()).fold(next, |next, node| next.enrolling(node, follower(node))))
    }

    /// What is proposed in the end. Before a removal the active writes its record unchanged. If that
    /// succeeds the removal follows at once, so the two are one step here. If not, it is still out.
    pub fn after_trial_write(
        &self,
        scenario: &Scenario,
        me: Node,
        change: Change,
        new: Record,
    ) -> Record {
        let is_stuck = matches!(change, Change::DropAcker(_))
            && self.is_coordinator_full
            && !scenario.has(Mutation::DropAckerAfterRead);
        let trial = self[me].leading().map(Record::successor);
        trial.filter(|_| is_stuck).unwrap_or(new)
    }

    pub fn propose(&mut self, scenario: &Scenario, me: Node, new: Record) {
        if let Some(active) = self[me].active_mut() {
            active.synced = active.synced.max(active.opened);
            let expected = active.record;
            active.is_reopening |= (expected.stage, new.stage) == (Stage::Closing, Stage::Reopened);
            let finishes = (expected.stage, new.stage) == (Stage::Closing, Stage::After);
            active.has_tried_to_finish |= finishes && scenario.notices_restores;
            if finishes && !scenario.has(Mutation::KeepLeavingMark) {
                let feed = &mut active.feeds[LEAVING.index()];
                (feed.mark, feed.awaits_new_copies) = (None, false);
            }
            self[me].proposal = Some(Swap { expected, new });
        }
    }

    pub fn swapped(&mut self, scenario: &Scenario, me: Node, record: Record) {
        let Some(active) = self[me].active_mut() else {
            return;
        };
        let last = std::mem::replace(&mut active.record, record);
        active.is_in_doubt = false;
        active.is_unwatched |= active.has_lost_watch && record.stage != last.stage;
        active.has_tried_to_finish &= record.stage == Stage::Closing;
        active.is_reopening &= record.stage == Stage::Closing;
        for (feed, node) in active.feeds.iter_mut().zip((0..).map(Node)) {
            let is_same = record.names(node, last.members[node.index()].identity);
            if !is_same || !record.ackers.has(node) {
                (feed.mark, feed.awaits_new_copies) = (None, false);
            }
        }
        self.mark_ackers(me);
        self[me].earn_trust();
        self.settle(scenario, me);
    }

    pub fn mark_ackers(&mut self, me: Node) {
        let copy = &mut self[me];
        let (marked_at, proposed) = (copy.log().end() + 1, copy.proposal.map(|it| it.new.stage));
        let Some(active) = copy.active_mut().filter(|it| !it.is_in_doubt) else {
            return;
        };
        let (record, mut needs_mark) = (active.record, false);
        let is_finishing = (record.stage, proposed) == (Stage::Closing, Some(Stage::After));
        for node in (record.ackers.iter()).filter(|_| record.is_published() && !is_finishing) {
            let feed = &mut active.feeds[node.index()];
            if feed.mark.is_none() {
                (feed.mark, needs_mark) = (Some(marked_at), true);
                feed.awaits_new_copies = record.stage == Stage::Closing;
            }
        }
        if needs_mark {
            let Record { epoch, version, .. } = record;
            copy.write(epoch, Content::Mark { version });
        }
    }

    pub fn note_joint_marks(&mut self, scenario: &Scenario, me: Node) {
        let Some(mut active) = self[me].active().copied() else {
            return;
        };
        for feed in active.feeds.iter_mut().filter(|it| it.awaits_new_copies) {
            feed.awaits_new_copies =
                (feed.mark).is_some_and(|mark| !self.is_jointly_held(scenario, me, mark));
        }
        self[me].role = Role::Active(active);
    }
}
