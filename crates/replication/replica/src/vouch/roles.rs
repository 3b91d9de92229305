//! When a copy polls the nodes, by its role.

use crate::Waiting;
use crate::context::Context;
use crate::roles::Role;

impl Role {
    fn wants_votes(&self, cx: &Context) -> bool {
        cx.quorum.is_needed() && (!matches!(self, Self::Passive(_)) || cx.has_unvouched_watch())
    }

    pub fn poll_nodes(&self, cx: &mut Context) {
        match self {
            _ if !self.wants_votes(cx) => {}
            Self::Candidate(candidate) => cx.poll_nodes(&candidate.claim),
            Self::Active(active) => cx.poll_nodes(active.recorded()),
            Self::Leaderless(_) | Self::Passive(_) => {
                if let Some(known) = cx.coordinator.known.clone() {
                    cx.poll_nodes(&known);
                }
            }
        }
    }

    pub fn repeat_poll(&self, cx: &mut Context) {
        if self.wants_votes(cx) {
            cx.repeat_poll();
        }
    }

    /// See [`crate::CopyStatus::unproven_watch`].
    pub fn unproven_watch(&self, cx: &Context) -> Option<u64> {
        let lacks_votes = match self {
            Self::Leaderless(canvass) => {
                canvass.waiting.as_ref().is_some_and(Waiting::is_for_votes)
            }
            Self::Candidate(candidate) => candidate
                .waiting
                .as_ref()
                .is_some_and(Waiting::is_for_votes),
            Self::Active(active) => active.lacks_votes(cx),
            Self::Passive(_) => false,
        };
        Some(cx.coordinator.watched?.watch).filter(|_| lacks_votes)
    }
}
