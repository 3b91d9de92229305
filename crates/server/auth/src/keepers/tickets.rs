//! Two keepers gather the keys of TLS tickets, and tell them to each node that asks.

use futures_util::future::join_all;

use super::{KEEPER_REPLY_TIMEOUT, Keepers, Responder, Subject, Topic};

const TICKET_KEYS: Subject = Subject(0);

impl Keepers {
    /// # Panics
    /// If called twice.
    pub fn serve_ticket_keys(&self, responder: Responder) {
        assert!(
            self.ticket_keys.set(responder).is_ok(),
            "a node has one set of keys"
        );
    }

    /// Gives the keepers this node's list, and returns theirs.
    pub async fn swap_ticket_keys(&self, list: Vec<u8>) -> Vec<Vec<u8>> {
        let mut keepers = self.keepers_of(TICKET_KEYS);
        keepers.retain(|&it| it != self.peers.me());
        let swap = |keeper| {
            self.exchange(
                keeper,
                Topic::TicketKeys(list.clone()),
                KEEPER_REPLY_TIMEOUT,
            )
        };
        let lists = join_all(keepers.into_iter().map(swap)).await;
        lists.into_iter().flatten().collect()
    }
}
