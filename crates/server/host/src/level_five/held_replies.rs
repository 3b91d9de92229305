//! Holds an open copy's replies to changes, until a third party has saved their position.

use std::sync::Arc;

use candor_disk::DatabaseId;
use candor_mail::{Call, CommitPoint};
use candor_replica::Replica;
use candor_router::is_visible_change;
use candor_store::Lsn;
use rustc_hash::FxHashSet;

use super::LevelFive;
use crate::commit_notes::Commit;
use crate::peers::Asker;
use crate::wire::Response;

#[derive(Default)]
pub(crate) struct HeldReplies {
    /// The tickets of changes that a client can see.
    changes: FxHashSet<u64>,
    /// Replies to those that were committed together.
    replies: Vec<(Asker, Response)>,
    highest: Lsn,
}

impl HeldReplies {
    pub fn note_call(&mut self, ticket: u64, call: &Call) {
        if is_visible_change(&call.request) {
            self.changes.insert(ticket);
        }
    }

    /// Gives the response back, unless it has to be held.
    pub fn hold(
        &mut self,
        replica: &Replica,
        ticket: u64,
        (asker, response): (Asker, Response),
    ) -> Option<(Asker, Response)> {
        if self.changes.remove(&ticket)
            && !replica.secures_replies()
            && let Response::Call(result) = &response
            && let Ok(reply) = &**result
        {
            let CommitPoint { epoch, position } = reply.committed;
            self.highest = self.highest.max(Lsn { epoch, position });
            self.replies.push((asker, response));
            return None;
        }
        Some((asker, response))
    }

    pub fn send_once_noted(
        &mut self,
        level_five: &Arc<LevelFive>,
        database: DatabaseId,
        replica: &Replica,
    ) {
        if self.replies.is_empty() {
            return;
        }
        let commit = Commit {
            point: std::mem::take(&mut self.highest),
            timeline: replica.store().committed_timeline(),
        };
        let replies = std::mem::take(&mut self.replies);
        let (level_five, holders) = (level_five.clone(), replica.holders());
        level_five.node.runtime.clone().spawn(async move {
            level_five
                .await_third_parties(database, commit, &holders)
                .await;
            for (asker, response) in replies {
                level_five.peers.respond(asker, response);
            }
        });
    }
}
