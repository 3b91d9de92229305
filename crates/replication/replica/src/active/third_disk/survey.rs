//! The disks that could be the third, as they stand now.

use candor_store::Position;

use super::{Lateness, OVERDUE_AFTER};
use crate::NodeId;
use crate::active::Active;
use crate::context::Context;

pub(super) struct Disk {
    pub holds: Position,
    /// The record names it, so an activation waits for it.
    pub is_named: bool,
    /// What it holds lies outside every copy's folder.
    pub is_apart: bool,
    pub is_overdue: bool,
    pub has_failed: bool,
}

impl Active {
    /// How far the ackers that count both have the log, if there are two. Stand-ins can drop that.
    pub(super) fn on_both_ackers(&self, cx: &Context) -> Option<(NodeId, Position)> {
        let mut counted = self.ackers.counted(&self.feeds, cx);
        let both = [counted.next()?, counted.next()?];
        let both = both.into_iter().map(|(node, ack)| (node, ack.durable));
        both.min_by_key(|it| it.1)
    }

    /// Whether its copy counts, or is about to.
    pub(super) fn follows_as_acker(&self, node: NodeId) -> bool {
        (self.feeds.get(&node))
            .is_some_and(|it| it.ack.is_some() && it.is_listed_in(&self.assignment))
    }

    /// A passive that takes the newest log, though it does not count: the record has yet to list it, or is dropping it.
    fn uncounted_passive(&self, cx: &Context) -> Option<(NodeId, Position)> {
        let in_ackers_place = self.stand_in_for_acker(cx);
        let counts = |node| (self.ackers.counted(&self.feeds, cx)).any(|it| it.0 == node);
        let passives = self.copy_feeds().filter_map(|(&node, feed)| {
            let ack = feed
                .ack
                .filter(|it| it.caught_up || self.follows_as_acker(node))?;
            (!counts(node) && Some(node) != in_ackers_place).then_some((node, ack.durable))
        });
        passives.max_by_key(|it| it.1)
    }

    /// Those in reach that have been sent log, or will be if the others are late.
    pub(super) fn survey_disks(&mut self, cx: &Context, paired: Position) -> Vec<Disk> {
        let mut disks = Vec::from_iter(self.survey_second_passive(cx, paired));
        let usable = self.usable_stand_ins(cx);
        self.third.feeds.retain(|node, _| usable.contains(node));
        let (in_ackers_place, third) = (self.stand_in_for_acker(cx), &mut self.third);
        for node in usable {
            let feed = third.feeds.entry(node).or_default();
            feed.observe(paired, third.secured, cx.now, &third.pace);
            let (is_overdue, alarm) = feed.lateness.judge(OVERDUE_AFTER, cx.now);
            let holds = feed.holds();
            if feed.is_silent(cx.now) {
                third.note_silence(node, cx.now);
            }
            let has_failed = third.failures.has_failed(cx, node);
            disks.extend((in_ackers_place != Some(node)).then_some(Disk {
                holds,
                is_named: true,
                is_apart: true,
                is_overdue: is_overdue || has_failed,
                has_failed,
            }));
            third.set_alarm(alarm);
        }
        disks.extend(self.survey_unnamed_node(cx, paired));
        disks
    }

    fn survey_second_passive(&mut self, cx: &Context, paired: Position) -> Option<Disk> {
        let counted = self.on_both_ackers(cx);
        let Some((node, holds)) = counted.or_else(|| self.uncounted_passive(cx)) else {
            self.third.second_passive = Lateness::default();
            return None;
        };
        let third = &mut self.third;
        let lateness = &mut third.second_passive;
        let had_failed = lateness.has_failed();
        lateness.observe(holds, paired, cx.now, &third.pace);
        let (is_overdue, alarm) = lateness.judge(OVERDUE_AFTER, cx.now);
        let has_failed = lateness.has_failed();
        // Its node's other files are most likely on the same disk, and are not waited for once more.
        match (had_failed, has_failed) {
            (false, true) => third.failures.note_silence(node),
            (true, false) => third.failures.forget(node),
            _ => {}
        }
        if counted.is_some() {
            third.passed_over.remove(&node);
        }
        third.gap.close_up_to(holds);
        third.set_alarm(alarm);
        let has_failed = third.failures.does_copy_still_hang(node, holds)
            || has_failed
            || self.feeds[&node].ack.is_some_and(|it| !it.disk_works)
            || cx.has_long_suspected(node);
        Some(Disk {
            holds,
            is_named: counted.is_some(),
            is_apart: false,
            is_overdue: is_overdue || has_failed,
            has_failed,
        })
    }

    /// A node counts only after the record names it, and stops before a swap takes it off.
    /// One whose copy counts has no further disk to offer.
    pub(super) fn usable_stand_ins(&self, cx: &Context) -> Vec<NodeId> {
        let stays = |node: &NodeId| {
            (cx.coordinator.proposal())
                .is_none_or(|next| next.nodes_that_may_stand_in().any(|it| it == *node))
        };
        let has_copy_that_counts =
            |node: &NodeId| (self.ackers.counted(&self.feeds, cx)).any(|(acker, _)| acker == *node);
        let mut nodes = Vec::from_iter(self.assignment.nodes_that_may_stand_in().filter(|node| {
            self.is_published()
                && cx.up.contains(node)
                && stays(node)
                && !has_copy_that_counts(node)
                && !self.follows_as_acker(*node)
        }));
        // Where any will do, one in this site spares the link between the sites.
        let needs_one_elsewhere = self.needs_stand_in_elsewhere(cx);
        nodes.sort_by_key(|&node| {
            let has_copy = self.assignment.copies.contains(&node);
            let is_elsewhere = cx.is_second_site(node);
            (
                needs_one_elsewhere && !is_elsewhere,
                self.should_spare(cx, node),
                has_copy,
                cx.is_far(node),
                cx.suspects(node),
                is_elsewhere,
            )
        });
        nodes
    }
}
