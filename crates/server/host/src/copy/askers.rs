//! What an open copy owes to those who have asked it something.

use candor_disk::DatabaseId;
use candor_mail::{Call, CommitPoint, Ticket};
use candor_replica::Replica;
use candor_router::is_visible_change;
use candor_store::Lsn;

use super::{Open, Outgoing};
use crate::Host;
use crate::peers::Asker;
use crate::push::{Interest, Recipient, Word};
use crate::vouching::Commit;
use crate::wire::Response;

/// Replies to changes that were committed together.
#[derive(Default)]
pub(super) struct HeldReplies {
    replies: Vec<(Asker, Response)>,
    highest: Lsn,
}

impl HeldReplies {
    pub fn send_once_noted(self, host: &Host, database: DatabaseId, replica: &Replica) {
        if self.replies.is_empty() {
            return;
        }
        let commit = Commit {
            point: self.highest,
            timeline: replica.store().committed_timeline(),
        };
        let (host, holders) = (host.clone(), replica.holders());
        host.0.runtime.clone().spawn(async move {
            host.await_third_parties(database, commit, &holders).await;
            for (asker, response) in self.replies {
                host.respond(asker, response);
            }
        });
    }
}

impl Open {
    pub(super) fn answer(
        &mut self,
        ticket: u64,
        response: Response,
        outgoing: &mut Outgoing,
        held: &mut HeldReplies,
    ) {
        let is_change = self.changes.remove(&ticket);
        let Some(asker) = self.askers.remove(&ticket) else {
            return;
        };
        if is_change
            && let Response::Call(result) = &response
            && let Ok(reply) = &**result
        {
            let CommitPoint { epoch, position } = reply.committed;
            held.highest = held.highest.max(Lsn { epoch, position });
            return held.replies.push((asker, response));
        }
        outgoing.responses.push((asker, response));
    }

    pub(super) fn ticket_for(&mut self, asker: Asker) -> u64 {
        self.next_ticket += 1;
        self.askers.insert(self.next_ticket, asker);
        self.next_ticket
    }

    /// Notes the interest before the read, so that no commit can fall between the two.
    pub(super) fn ticket_for_call(
        &mut self,
        database: DatabaseId,
        call: &Call,
        interest: Option<Interest>,
        asker: Asker,
        outgoing: &mut Outgoing,
    ) -> Ticket {
        if let Some(interest) = interest.filter(|_| self.database.replica().serving().is_some()) {
            let (node, account) = (call.id.origin, call.request.account.key());
            let recipient = match asker {
                Asker::Here(_) => Recipient::direct(node),
                Asker::Peer(hop, _) => Recipient { node, hop },
            };
            let forgotten = self.interests.add(account, recipient, interest).into_iter();
            (outgoing.words).extend(forgotten.map(|to| (to, Word::Forgotten(database))));
        }
        let ticket = self.ticket_for(asker);
        if is_visible_change(&call.request) {
            self.changes.insert(ticket);
        }
        Ticket(ticket)
    }

    pub(super) fn epoch_word(&self, database: DatabaseId) -> Word {
        let replica = self.database.replica();
        Word::Epoch(
            database,
            replica.store().applied().last.epoch,
            replica.leader(),
        )
    }
}
