//! What an open copy owes to those who have asked it something.

use candor_disk::DatabaseId;
use candor_mail::{Call, Ticket};

use super::{Open, Outgoing};
use crate::peers::Asker;
use crate::push::{Interest, Recipient, Word};
use crate::wire::Response;

impl Open {
    pub(super) fn answer(&mut self, ticket: u64, response: Response, outgoing: &mut Outgoing) {
        if let Some(asker) = self.askers.remove(&ticket) {
            let unheld = (self.held).hold(self.database.replica(), ticket, (asker, response));
            outgoing.responses.extend(unheld);
        }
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
        self.held.note_call(ticket, call);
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
