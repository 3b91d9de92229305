//! Which passive an active asks to take over.

use super::{Active, Feed, HAND_OVER_EVERY};
use crate::context::Context;
use crate::message::Ack;
use crate::{NodeId, Notice};

impl Ack {
    /// For an active that could go on. Only one that cannot hands over to a copy without its pages.
    pub(super) fn is_worth_a_move(self) -> bool {
        self.disk_works && !self.is_filling
    }
}

impl Active {
    pub(super) fn seek_successor(&mut self, cx: &mut Context, will_do: impl Fn(Ack) -> bool) {
        if let Some(node) = self.next_successor(cx, will_do) {
            cx.notice(Notice::HandingOver(node));
            self.hand_over(cx, node, false);
        }
    }

    /// The passives take turns, since one of them may be unable to reach the coordinator.
    pub(super) fn next_successor(
        &self,
        cx: &Context,
        will_do: impl Fn(Ack) -> bool,
    ) -> Option<NodeId> {
        if self
            .handed_over
            .is_some_and(|(_, at)| cx.since(at) < HAND_OVER_EVERY)
        {
            return None;
        }
        let is_fit = |feed: &Feed| feed.keeps_up(cx) && feed.ack.is_some_and(&will_do);
        let shunned = self.shunned_successor(cx);
        let fit =
            (self.copy_feeds()).filter(|&(&node, feed)| is_fit(feed) && Some(node) != shunned);
        let fit = fit.filter(|&(&node, feed)| !self.would_claim_in_vain(cx, node, feed));
        let last = self.handed_over.map(|(node, _)| node);
        let best = fit.min_by_key(|&(&node, feed)| {
            let is_slow = feed.ack.is_some_and(|ack| ack.disk_wait.is_long());
            (
                Some(node) == last,
                feed.ack.is_some_and(|ack| ack.is_filling),
                is_slow,
                cx.suspects(node),
                cx.is_far(node),
                Some(node) < last,
            )
        });
        best.map(|(&node, _)| node)
    }

    /// Among equally slow disks, a move only adds to their queues.
    pub(super) fn seek_quicker_disk(&mut self, cx: &mut Context) {
        let will_do = |ack: Ack| ack.is_worth_a_move() && cx.disk_is_far_slower_than(ack.disk_wait);
        if let Some(node) = self.next_successor(cx, will_do) {
            cx.notice(Notice::HandingOver(node));
            self.hand_over(cx, node, false);
        }
    }

    /// A claim deposes this copy, and only a second write lets its successor serve. So a trial write
    /// goes first: if that fills the coordinator or gets stuck, this copy goes on.
    pub(super) fn answer_asker(&mut self, cx: &mut Context) {
        self.asker
            .take_if(|(_, at)| cx.since(*at) >= HAND_OVER_EVERY);
        if let Some((node, _)) = self.asker
            && self.is_published()
            && cx.coordinator.proposal().is_none()
            && !self.is_in_doubt(cx)
        {
            if !cx.coordinator.is_writable(cx.now) {
                return cx.coordinator.propose(self.assignment.successor());
            }
            self.asker = None;
            self.hand_over(cx, node, false);
        }
    }

    pub fn step_down(&mut self, cx: &mut Context) {
        if let Some(node) = self.next_successor(cx, |ack| ack.disk_works) {
            cx.notice(match cx.stopping {
                Some(_) => Notice::HandingOverToStop(node),
                None => Notice::HandingOver(node),
            });
            self.hand_over(cx, node, false);
        }
    }
}
