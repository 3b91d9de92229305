//! While every disk that the record names is overdue or has failed, any other node saves the log.
//!
//! An activation does not wait for that node. So a reply also needs a trace of the commit, which makes an
//! activation that lacks the log ask every node. That is the coordinator's note, or else the position
//! on a named stand-in that has no room for the records.

use std::time::Duration;

use candor_store::Position;

use super::naming::spread;
use super::{Disk, OVERDUE_AFTER, StandInFeed};
use crate::NodeId;
use crate::active::Active;
use crate::context::Context;
use crate::stand_in::Request;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Unnamed {
    /// The node that saves the records. It is kept until it fails.
    pub feed: Option<(NodeId, StandInFeed)>,
    /// The highest position that a named stand-in has saved.
    pub saved_commit: Position,
    asked: Option<(Position, Duration)>,
}

impl Active {
    /// Those in reach that are not fed as stand-ins, and have no copy that counts or is about to.
    pub(super) fn unnamed_nodes(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let nodes = cx.nodes.iter().map(|it| it.id);
        nodes.filter(move |&node| self.is_unnamed(cx, node))
    }

    fn is_unnamed(&self, cx: &Context, node: NodeId) -> bool {
        self.is_published()
            && self.needs_three_disks(cx)
            && cx.up.contains(&node)
            && !self.third.feeds.contains_key(&node)
            && !self.follows_as_acker(node)
    }

    /// One that has failed is asked too if there is no other, so that its recovery shows.
    pub(super) fn best_unnamed_node(&self, cx: &Context) -> Option<NodeId> {
        let (third, database) = (&self.third, cx.store.config().database.0);
        let current = third.unnamed.feed.as_ref().map(|it| it.0);
        self.unnamed_nodes(cx).min_by_key(|&node| {
            (
                third.failures.has_failed(cx, node),
                Some(node) != current,
                third.full.contains(&node),
                cx.suspects(node),
                cx.is_far(node),
                spread(database, node),
            )
        })
    }

    pub(super) fn survey_unnamed_node(&mut self, cx: &Context, paired: Position) -> Option<Disk> {
        let node = self.third.unnamed.feed.as_ref()?.0;
        if !self.is_unnamed(cx, node) {
            self.third.unnamed.feed = None;
        }
        let third = &mut self.third;
        let (_, feed) = third.unnamed.feed.as_mut()?;
        feed.observe(paired, third.secured, cx.now, &third.pace);
        let (holds, is_silent) = (feed.holds(), feed.is_silent(cx.now));
        if is_silent {
            third.note_silence(node, cx.now);
        }
        // Both together are as good as the records on that stand-in.
        third.secured = third.secured.max(holds.min(third.unnamed.saved_commit));
        Some(Disk {
            holds,
            is_named: false,
            is_apart: true,
            is_overdue: false,
            has_failed: third.failures.has_failed(cx, node),
        })
    }

    /// Named stand-ins that answer, and have the blocks for a position, but no room for records.
    fn keepers_of_position(&self) -> impl Iterator<Item = NodeId> {
        let (feeds, full) = (self.third.feeds.iter(), &self.third.full);
        let keepers = feeds.filter(|(node, feed)| feed.is_refusing && full.contains(node));
        keepers.map(|(&node, _)| node)
    }

    /// Whether replies can go on without a named disk for the records, and without the coordinator.
    pub(super) fn may_keep_position(&self, cx: &Context) -> bool {
        let works = |node| !self.third.failures.has_failed(cx, node);
        self.keepers_of_position().next().is_some() && self.unnamed_nodes(cx).any(works)
    }

    pub(super) fn ship_to_unnamed_node(&mut self, cx: &mut Context) {
        let (secured, released) = (self.third.secured, self.dispatch.released());
        if secured >= released {
            return;
        }
        let (active, paired) = ((self.epoch(), cx.instance), self.progress(cx).paired());
        let best = self.best_unnamed_node(cx);
        let unnamed = &mut self.third.unnamed;
        unnamed.feed.take_if(|it| Some(it.0) != best);
        let Some(node) = best else {
            return;
        };
        let (_, feed) = (unnamed.feed).get_or_insert_with(|| (node, StandInFeed::default()));
        feed.ship(cx, node, active, secured..released, false);
        feed.observe(paired, secured, cx.now, &self.third.pace);
        let (_, alarm) = feed.lateness.judge(OVERDUE_AFTER, cx.now);
        let commit = cx.store.committed();
        let is_due = |(asked, at)| commit > asked || cx.since(at) >= ASK_AGAIN_AFTER;
        if commit > secured.max(unnamed.saved_commit) && unnamed.asked.is_none_or(is_due) {
            unnamed.asked = Some((commit, cx.now));
            for keeper in self.keepers_of_position() {
                cx.ask_stand_in(keeper, Request::SaveCommit { active, commit });
            }
        }
        self.third.set_alarm(alarm);
    }
}
