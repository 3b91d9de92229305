//! Which nodes the record names as stand-ins.
//!
//! They are replaced like ackers. One stops counting before a swap takes it off, and that swap has the
//! commit position, since an activation will no longer wait for that node.

use std::cmp::Reverse;
use std::time::Duration;

use candor_store::sabotage::Sabotage;

use crate::active::{Active, SETTLING_IN};
use crate::context::Context;
use crate::{Assignment, NodeId, NodeInfo, NotedCommit};

const STAND_INS: usize = 2;
/// If it fails again while the coordinator is down too, changes may wait for 2 s.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);

impl Active {
    pub(in crate::active) fn review_stand_ins_soon(&mut self) {
        self.third.is_review_due = true;
    }

    /// The record with other stand-ins, if that is due. They matter only with an acker, or in its place.
    pub(in crate::active) fn next_stand_ins(&mut self, cx: &Context) -> Option<Assignment> {
        let has_acker = self.ackers.counted(&self.feeds, cx).next().is_some();
        let do_they_matter = has_acker || self.assignment.serves_alone();
        if !(std::mem::take(&mut self.third.is_review_due) && do_they_matter) {
            return None;
        }
        let mut next = self.assignment.successor();
        let is_due = self.name_stand_ins(cx, &mut next);
        // After a trial write, the real one follows at once.
        self.third.is_review_due = is_due;
        is_due.then_some(next)
    }

    /// Puts the best stand-ins into `next`. Returns whether they are others than it had.
    ///
    /// One that is to leave does not count until the swap is settled. So it stays in `next` unless the
    /// coordinator has just taken a write: `next` is then the trial.
    pub(in crate::active) fn name_stand_ins(&self, cx: &Context, next: &mut Assignment) -> bool {
        if !self.needs_three_disks(cx) {
            return false;
        }
        let wanted = self.best_stand_ins(cx, next);
        if next.stand_ins.as_deref() == Some(&wanted) {
            return false;
        }
        let leaves = |node: &NodeId| !wanted.contains(node) && !next.ackers.contains(node);
        let has_leaver = next.stand_ins.iter().flatten().any(leaves);
        if self.is_published() && has_leaver && !cx.coordinator.is_writable(cx.now) {
            return true;
        }
        // The first stand-ins replace the third parties of format level 5.
        if self.is_published()
            && (has_leaver || next.stand_ins.is_none())
            && !Sabotage::DropAckerWithoutCommit.is_on()
        {
            next.commit_at_drop = Some(NotedCommit::of(&cx.store, 0));
        }
        next.stand_ins = Some(wanted.into());
        true
    }

    pub(super) fn note_room_of(&mut self, node: NodeId, is_full: bool) {
        self.third.is_review_due |= match is_full {
            true => self.third.full.insert(node),
            false => self.third.full.remove(&node),
        };
    }

    /// Before that stand-in has to refuse log, since a node that failed a while ago may have room.
    pub(super) fn try_failed_nodes_again(&mut self, cx: &Context, node: NodeId) {
        if node == cx.me || !self.third.full.contains(&node) || self.has_room_beside(cx, node) {
            return;
        }
        let is_due = |_: &NodeId, at: &mut Duration| cx.since(*at) >= TRY_AGAIN_AFTER;
        for (failed, _) in self.third.passed_over.extract_if(.., is_due) {
            self.third.feeds.remove(&failed);
            self.third.is_review_due = true;
        }
    }

    /// Whether another node that is named, or could be, can take the log once that stand-in is full.
    pub(super) fn has_room_beside(&self, cx: &Context, node: NodeId) -> bool {
        self.nodes_with_room(cx).any(|it| it != node)
    }

    fn nodes_with_room(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let needs_one_elsewhere = self.needs_stand_in_elsewhere(cx);
        let nodes = self
            .possible_stand_ins(cx, &self.assignment)
            .filter(move |it| {
                // A node whose copy has fallen silent is most likely down, though its link is not yet.
                let is_silent = self
                    .feeds
                    .get(&it.id)
                    .is_some_and(|feed| !feed.keeps_up(cx));
                cx.up.contains(&it.id)
                    && !is_silent
                    && !self.third.full.contains(&it.id)
                    && !self.third.passed_over.contains_key(&it.id)
                    && (cx.is_second_site(it.id) || !needs_one_elsewhere)
            });
        nodes.map(|it| it.id)
    }

    /// A full stand-in is still better than a node that may not answer.
    pub(super) fn should_spare(&self, cx: &Context, node: NodeId) -> bool {
        self.third.full.contains(&node) && self.has_room_beside(cx, node)
    }

    fn possible_stand_ins<'a>(
        &self,
        cx: &'a Context,
        next: &Assignment,
    ) -> impl Iterator<Item = &'a NodeInfo> {
        let is_named = |node| next.stand_ins.iter().flatten().any(|&it| it == node);
        let is_settling_in = cx.since(self.began) < SETTLING_IN;
        // Until then, a stand-in may hold log that is on only two copies, or that a repair needs.
        let has_all_copies = self.on_three_sound_copies(cx).is_some();
        let lacks_acker = next.ackers.len() < 2 && !is_settling_in;
        // An activation would wait for that disk, where it now waits for no dropped acker.
        let is_copy_with_bad_disk = |node| {
            let ack = self.feeds.get(&node).and_then(|feed| feed.ack);
            next.copies.contains(&node)
                && (self.third.passed_over.contains_key(&node)
                    || ack.is_some_and(|it| !it.disk_works))
        };
        cx.nodes.iter().filter(move |it| {
            it.id != cx.me
                && !is_copy_with_bad_disk(it.id)
                && !next.ackers.contains(&it.id)
                && (cx.up.contains(&it.id)
                    || (is_settling_in && is_named(it.id) && !it.is_site_gone))
                && (!it.is_draining || lacks_acker || (is_named(it.id) && !has_all_copies))
        })
    }

    fn best_stand_ins(&self, cx: &Context, next: &Assignment) -> Vec<NodeId> {
        let is_named = |node| next.stand_ins.iter().flatten().any(|&it| it == node);
        let database = cx.store.config().database.0;
        let needs_second_site = self.needs_second_site(cx);
        let is_last_resort = |it: &NodeInfo| it.is_draining && !is_named(it.id);
        let is_fit = |it: &&NodeInfo| {
            !self.third.passed_over.contains_key(&it.id) && !self.third.full.contains(&it.id)
        };
        let mut chosen = Vec::<&NodeInfo>::new();
        while chosen.len() < STAND_INS {
            let rank = |it: &&NodeInfo| {
                (
                    chosen.is_empty() && needs_second_site && !cx.is_second_site(it.id),
                    self.third.passed_over.contains_key(&it.id),
                    self.should_spare(cx, it.id),
                    is_last_resort(it),
                    next.copies.contains(&it.id),
                    // Whichever site is lost, one of them is left.
                    (chosen.iter()).any(|other| other.site.is_some() && other.site == it.site),
                    chosen.iter().any(|other| other.rack == it.rack),
                    Reverse(is_named(it.id)),
                    cx.suspects(it.id),
                    spread(database, it.id),
                )
            };
            let others = self.possible_stand_ins(cx, next);
            match others.filter(|it| !chosen.contains(it)).min_by_key(rank) {
                Some(best) if is_last_resort(best) && chosen.iter().any(is_fit) => break,
                Some(best) => chosen.push(best),
                None => break,
            }
        }
        let mut nodes = Vec::from_iter(chosen.iter().map(|it| it.id));
        nodes.sort_by_key(|&it| spread(database, it));
        nodes
    }
}

/// Orders the nodes differently for each database, so that they share the work.
pub(super) fn spread(database: u32, node: NodeId) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = (u64::from(database) << 32 | u64::from(node.0)).wrapping_mul(ODD);
    (mixed ^ mixed >> 32).wrapping_mul(ODD)
}
