//! Which passive to ask for a witness while a query goes to the active, so that a read takes one
//! round trip from any node: `journal/reads-in-one-round-trip.md`.

use std::time::Duration;

use candor_mail::{Call, Operation};
use candor_replica::NodeId;

use crate::{Links, Route, Way};

/// How long an answer waits for its witness. Then the query is sent again, for the active to prove.
pub const WITNESS_TIMEOUT: Duration = Duration::from_millis(10);

impl Route {
    /// `None` leaves the proof to the active. For its own node, its probe is the only round trip.
    pub fn choose_witness(
        &self,
        call: &Call,
        way: Way,
        links: Links,
        distance_to: impl Fn(NodeId) -> Duration,
    ) -> Option<NodeId> {
        let is_query = matches!(call.request.operation, Operation::Query(_));
        if !is_query || call.id.is_retry || way.through.is_some() || way.to == self.me {
            return None;
        }
        let ackers = self.assignment()?.ackers.iter().copied();
        // The witness of an acker that is farther away would never be in time.
        let reach = distance_to(way.to) + WITNESS_TIMEOUT;
        ackers
            .filter(|&node| distance_to(node) < reach)
            .filter(|&node| node != way.to && (links.is_up)(node) && !(links.is_suspect)(node))
            .min_by_key(|&node| (Some(node) == self.failed_witness, node != self.me))
    }

    /// Its witness was late, or proved nothing. The other acker is asked from now on.
    pub fn witness_failed(&mut self, node: NodeId) {
        self.failed_witness = Some(node);
    }
}
