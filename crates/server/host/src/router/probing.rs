//! Sends the probes by which a route knows that its database is out.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Address, Operation, Query, Request};
use candor_router::{Cause, Client, Route};

use super::{Caller, Calls, SharedRoute};

/// To a node that is cut off, all the databases of a fleet lack copies.
const MAX_FURTHER_PROBES: usize = 64;

struct Prober;

impl Caller for Prober {
    const IS_COUNTED: bool = false;

    async fn still_waits(&mut self, _: Duration) -> bool {
        true
    }
}

impl Calls {
    /// Whether the client is told at once to try again. That is counted.
    pub(super) fn turns_away(&self, database: DatabaseId, client: Client) -> bool {
        let route = self.node.route(database);
        let is_out = route.read(Route::is_probed)
            && self.peers.with_links(|links| {
                route.update(|route| route.is_out_for(client, self.node.now().monotonic, links))
            });
        if is_out {
            self.admission.count_refusal(Cause::Outage);
        }
        is_out
    }

    /// For a call that has waited. Nodes that are lost take several databases with them, and a mail
    /// server must not wait for each in turn. So the others that lack copies are probed too.
    pub(super) fn probe(&self, database: DatabaseId, client: Option<Client>) {
        let lacks_copies = |route: &SharedRoute| {
            (self.peers).with_links(|links| route.read(|it| it.lacks_copies(links)))
        };
        if self.start_probe(database)
            && client == Some(Client::MailServer)
            && lacks_copies(self.node.route(database))
        {
            let is_due = |route: &SharedRoute| route.calls() > 0 && lacks_copies(route);
            let all = (0..self.node.layout().database_count()).map(DatabaseId);
            let due = all.filter(|&it| self.node.routes.get(it).is_some_and(is_due));
            let started = due.filter(|&it| self.start_probe(it));
            started.take(MAX_FURTHER_PROBES).for_each(drop);
        }
    }

    /// Returns false if one is under way.
    fn start_probe(&self, database: DatabaseId) -> bool {
        let (route, now) = (self.node.route(database), self.node.now().monotonic);
        let is_new =
            (self.peers).with_links(|links| route.update(|it| it.suspect_outage(now, links)));
        if is_new && let Some(calls) = self.this.upgrade() {
            tokio::spawn(calls.keep_probing(database));
        }
        is_new
    }

    async fn keep_probing(self: Arc<Self>, database: DatabaseId) {
        let request = Request {
            account: Address::anyone(),
            incarnation: None,
            operation: Operation::Query(Query::AccountsConfirmed),
            watch: None,
        };
        let route = self.node.route(database);
        while route.update(|route| route.probes_again(self.node.now().monotonic)) {
            // The route sees whether an active has answered.
            _ = (self.drive_call(database, &request, false, &mut Prober)).await;
        }
    }
}
