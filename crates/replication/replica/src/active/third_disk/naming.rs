//! Which nodes the record names as stand-ins.
//!
//! They are replaced like ackers. One stops counting before a swap takes it off, and that swap has the
//! commit position, since an activation will no longer wait for that node.

use std::cmp::Reverse;

use candor_store::sabotage::Sabotage;

use crate::active::{Active, SETTLING_IN};
use crate::context::Context;
use crate::{Assignment, NodeId, NodeInfo, NotedCommit};

const STAND_INS: usize = 2;

impl Active {
    pub(in crate::active) fn review_stand_ins_soon(&mut self) {
        self.third.is_review_due = true;
    }

    /// The record with other stand-ins, if that is due. Without an acker they matter to nobody.
    pub(in crate::active) fn next_stand_ins(&mut self, cx: &Context) -> Option<Assignment> {
        let has_acker = self.ackers.counted(&self.feeds, cx).next().is_some();
        if !(std::mem::take(&mut self.third.is_review_due) && has_acker) {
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

    fn best_stand_ins(&self, cx: &Context, next: &Assignment) -> Vec<NodeId> {
        let is_named = |node| next.stand_ins.iter().flatten().any(|&it| it == node);
        let is_settling_in = cx.since(self.began) < SETTLING_IN;
        // Until then, a stand-in may hold log that is on only two copies.
        let has_all_copies = self.on_both_ackers(cx).is_some();
        // An activation would wait for that disk, where it now waits for no dropped acker.
        let is_copy_with_bad_disk = |node| {
            let ack = self.feeds.get(&node).and_then(|feed| feed.ack);
            next.copies.contains(&node)
                && (self.third.passed_over.contains(&node) || ack.is_some_and(|it| !it.disk_works))
        };
        let may_serve = |it: &&NodeInfo| {
            it.id != cx.me
                && !is_copy_with_bad_disk(it.id)
                && !next.ackers.contains(&it.id)
                && (cx.up.contains(&it.id) || (is_settling_in && is_named(it.id)))
                && (!it.is_draining || (is_named(it.id) && !has_all_copies))
        };
        let database = cx.store.config().database.0;
        let mut chosen = Vec::<&NodeInfo>::new();
        while chosen.len() < STAND_INS {
            let rank = |it: &&NodeInfo| {
                (
                    self.third.passed_over.contains(&it.id),
                    next.copies.contains(&it.id),
                    chosen.iter().any(|other| other.rack == it.rack),
                    Reverse(is_named(it.id)),
                    cx.suspects(it.id),
                    spread(database, it.id),
                )
            };
            let others = cx.nodes.iter().filter(may_serve);
            match others.filter(|it| !chosen.contains(it)).min_by_key(rank) {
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
fn spread(database: u32, node: NodeId) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = (u64::from(database) << 32 | u64::from(node.0)).wrapping_mul(ODD);
    (mixed ^ mixed >> 32).wrapping_mul(ODD)
}
