//! Where the log goes while every named stand-in is full. Only the coordinator can name another, and it may be down.
//!
//! A node with room that the record does not name saves the records. An activation does not wait for it.
//! So a named stand-in also saves their position after the commit, which takes no room. An activation
//! that lacks log up to there then asks every node.

use std::time::Duration;

use candor_store::Position;

use super::{STAND_IN_OVERDUE_AFTER, StandInFeed};
use crate::NodeId;
use crate::active::Active;
use crate::context::Context;
use crate::stand_in::Request;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Overflow {
    /// The node that saves the records.
    pub feed: Option<(NodeId, StandInFeed)>,
    /// The highest position that a named stand-in has saved.
    pub saved_commit: Position,
    asked: Option<(Position, Duration)>,
}

impl Active {
    /// Those that answer, but have no room. None unless all others have failed too.
    fn refusing_stand_ins(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let feeds = &self.third.feeds;
        let have_all_failed = (feeds.values()).all(|it| it.is_refusing || it.is_silent(cx.now));
        let is_full = move |(node, feed): &(&NodeId, &StandInFeed)| {
            have_all_failed && feed.is_refusing && self.third.full.contains(node)
        };
        feeds.iter().filter(is_full).map(|(&node, _)| node)
    }

    /// Secures what it can. Returns whether it may secure more.
    pub(super) fn secure_with_overflow(&mut self, cx: &Context, paired: Position) -> bool {
        let is_wanted = self.refusing_stand_ins(cx).next().is_some();
        let third = &mut self.third;
        let Some((node, feed)) = &mut third.overflow.feed else {
            return is_wanted && self.unnamed_node_with_room(cx).is_some();
        };
        feed.observe(paired, third.secured, cx.now, &third.pace);
        third.secured = (third.secured).max(feed.holds().min(third.overflow.saved_commit));
        if feed.is_silent(cx.now) {
            third.passed_over.entry(*node).or_insert(cx.now);
        }
        is_wanted
    }

    pub(super) fn ship_to_overflow(&mut self, cx: &mut Context) {
        let keepers = Vec::from_iter(self.refusing_stand_ins(cx));
        if keepers.is_empty() {
            return;
        }
        let node = self.unnamed_node_with_room(cx);
        let (secured, released) = (self.third.secured, self.dispatch.released());
        let (active, paired) = ((self.epoch(), cx.instance), self.progress(cx).paired());
        let overflow = &mut self.third.overflow;
        overflow.feed.take_if(|it| Some(it.0) != node);
        let Some(node) = node else {
            return;
        };
        let (_, feed) = (overflow.feed).get_or_insert_with(|| (node, StandInFeed::default()));
        feed.ship(cx, node, active, secured..released, false);
        feed.observe(paired, secured, cx.now, &self.third.pace);
        let (_, alarm) = feed.lateness.judge(STAND_IN_OVERDUE_AFTER, cx.now);
        let commit = cx.store.committed();
        let is_due = |(asked, at)| commit > asked || cx.since(at) >= ASK_AGAIN_AFTER;
        if commit > secured.max(overflow.saved_commit) && overflow.asked.is_none_or(is_due) {
            overflow.asked = Some((commit, cx.now));
            for keeper in keepers {
                cx.ask_stand_in(keeper, Request::SaveCommit { active, commit });
            }
        }
        self.third.set_alarm(alarm);
    }
}
