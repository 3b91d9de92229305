//! Queries whose asker gets the proof itself, from an acker: `journal/reads-in-one-round-trip.md`.

use candor_replica::Witnesses;
use candor_store::JobId;

use super::{Clock, Database, Ticket};
use crate::{Call, Operation};

impl Database {
    /// Like [`Self::submit`], but the reply may come without a proof. So the caller must ask
    /// [`Self::take_witnesses`] about it.
    pub fn submit_unproven(&mut self, now: Clock, ticket: Ticket, call: Call) {
        let witnesses = self.replica.witnesses();
        let is_query = matches!(call.request.operation, Operation::Query(_));
        let presumed = witnesses
            .first()
            .filter(|_| is_query && self.epoch.is_some());
        if presumed.is_some() {
            self.unproven.insert(ticket, witnesses);
        }
        self.submit(now, ticket, call, presumed);
    }

    /// No client may hear that reply without the word of one of these. `None` if it is proven.
    pub fn take_witnesses(&mut self, ticket: Ticket) -> Option<Witnesses> {
        self.unproven.remove(&ticket)
    }

    /// An asker whose witness is late drops the reply. The \Recent in it would then go to nobody.
    pub(super) fn prove_if_claiming(&mut self, id: JobId) {
        if self.claims.untold().any(|it| it == id)
            && let Some(job) = self.jobs.get_mut(&id)
            && self.unproven.remove(&job.ticket).is_some()
        {
            job.proof = self.replica.request_proof(None);
        }
    }
}
