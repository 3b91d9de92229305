//! What an active without an acker tells the operator.

use super::Active;
use crate::context::Context;
use crate::failover::Heard;
use crate::standing::Standing;
use crate::{NodeId, WaitReason, Waiting};

impl Active {
    pub(super) fn is_alone(&self, cx: &Context) -> bool {
        self.is_published() && self.ackers.counted(&self.feeds, cx).next().is_none()
    }

    pub fn waiting(&self, cx: &Context) -> Option<Waiting> {
        if !self.is_alone(cx) || self.goes_on_alone(cx) {
            return None;
        }
        let is_in_doubt = self.is_in_doubt(cx);
        let is_awaited = |node: &NodeId| match is_in_doubt {
            true => self.assignment.placement().has_voter(*node) && !self.feeds[node].answers(),
            false => self.assignment.copies.contains(node),
        };
        let is_moving = self.assignment.moving.or(self.assignment.closing).is_some();
        let has_new_copy = is_moving || self.ackers.newcomers.is_some();
        Some(Waiting {
            reason: match is_in_doubt {
                true => WaitReason::CoordinatorRestored,
                false if has_new_copy && self.lacks_votes(cx) => WaitReason::UnconfirmedActive,
                false => WaitReason::NoSecondCopy,
            },
            nodes: self.feeds.keys().copied().filter(is_awaited).collect(),
        })
    }

    /// It has published, and no other copy is left to commit with.
    pub fn is_abandoned(&self, cx: &Context) -> bool {
        self.is_published() && self.copy_feeds().all(|(node, _)| !cx.up.contains(node))
    }

    /// The copies that answer. The passives' logs are prefixes of this one, so they add nothing.
    pub fn standings(&self, cx: &Context) -> Heard {
        let passives = self.copy_feeds().filter(|(_, feed)| feed.answers());
        let trusted = Standing {
            trusted: true,
            ..Standing::default()
        };
        let passives = passives.filter(|(node, _)| cx.up.contains(node));
        let passives = passives.map(|(&node, _)| (node, trusted.clone()));
        passives.chain([(cx.me, cx.standing())]).collect()
    }
}
