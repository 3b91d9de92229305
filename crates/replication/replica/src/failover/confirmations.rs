//! What the nodes have confirmed to clients, as a last check on an activation.
//!
//! Two disks can forget a commit together, and both nodes restart. Nothing gives that mail back. But
//! each reply names the commit position, so the node that passed the `250` on knows that it is
//! missing, whether or not it has a copy. The database then waits for an operator.

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Lsn};

use crate::context::Context;
use crate::{Action, NotedCommit};

#[derive(Default)]
pub(crate) enum Confirmations {
    #[default]
    Unasked,
    Awaited,
    /// The highest, with the epoch of the active that gave it.
    Known(Lsn),
}

impl Confirmations {
    /// Whether this copy's log, which is the best, reaches all that the nodes have confirmed.
    /// It asks them at the first call, which comes after the other copies were fenced.
    pub fn are_in_log(&mut self, cx: &mut Context, claimed: Epoch) -> bool {
        let highest = match *self {
            _ if Sabotage::IgnoreConfirmations.is_on() => return true,
            Self::Unasked => {
                cx.actions.push_back(Action::AskForConfirmed(claimed));
                *self = Self::Awaited;
                return false;
            }
            Self::Awaited => return false,
            Self::Known(highest) => highest,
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
