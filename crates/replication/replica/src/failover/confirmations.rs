//! What the nodes have confirmed to clients, as a last check on an activation.
//!
//! Two disks can forget a commit together, and both nodes restart. Nothing gives that mail back. But
//! each reply names the commit position, so the node that passed the `250` on knows that it is
//! missing, and at format level 5 so does a third party: see `saved_commits`. The database then waits for an operator.

use std::time::Duration;

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use crate::context::Context;
use crate::{Action, Assignment, Confirmed, NodeId, NotedCommit};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Confirmations {
    pub is_awaited: bool,
    /// All answers so far, and when the last came.
    answers: Option<(Confirmed, Duration)>,
}

impl Confirmations {
    pub fn take(&mut self, mut new: Confirmed, now: Duration) {
        if let Some((old, _)) = &self.answers {
            new.highest = new.highest.max(old.highest);
            new.silent
                .retain(|it| old.silent.contains(it) || !old.asked.contains(it));
        }
        (self.answers, self.is_awaited) = (Some((new, now)), false);
    }

    fn ask(&mut self, cx: &mut Context, claimed: Epoch) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            cx.actions.push_back(Action::AskForConfirmed(claimed));
        }
    }

    /// The third parties that were asked in vain. It asks again once one of them is in reach.
    pub fn missing_third_parties(&mut self, cx: &mut Context, claim: &Assignment) -> Vec<NodeId> {
        let Some((answers, at)) = self.answers.as_ref().filter(|_| claim.stand_ins.is_none())
        else {
            return Vec::new();
        };
        let missing = answers.missing_third_parties(claim, cx.quorum.voters.removed.len());
        let may_have_news = |node: &NodeId| {
            *node == cx.me || cx.up.contains(node) || cx.quorum.voters.removed.contains(node)
        };
        if cx.since(*at) >= ASK_AGAIN_AFTER && missing.iter().any(may_have_news) {
            self.ask(cx, claim.epoch);
        }
        missing
    }

    /// Whether this copy's log, which is the best, reaches all that the nodes have confirmed.
    /// It asks them at the first call, which comes after the other copies were fenced.
    pub fn are_in_log(&mut self, cx: &mut Context, claimed: Epoch) -> bool {
        let highest = match &self.answers {
            _ if Sabotage::IgnoreConfirmations.is_on() => return true,
            Some((answers, _)) => answers.highest,
            None => {
                self.ask(cx, claimed);
                return false;
            }
        };
        // A forced activation has kept or given up all that came before its timeline.
        let timeline = cx.store.timeline();
        let is_lost = highest.epoch >= timeline && highest.position > cx.store.end().position;
        if is_lost {
            // The usual rule takes it from here, on every copy that hears this one.
            cx.told_commit = cx.told_commit.max(NotedCommit {
                timeline,
                position: highest.position,
                unix_seconds: 0,
            });
        }
        !is_lost
    }
}
