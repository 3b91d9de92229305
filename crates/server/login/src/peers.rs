//! Carries the keepers' messages over the links between nodes.

use std::sync::Arc;

use candor_auth::keepers::{Keepers, Peers};
use candor_host::Host;
use candor_replica::NodeId;
use futures_util::future::BoxFuture;

struct HostPeers(Host);

pub fn start_keepers(host: &Host, secret: &[u8; 32]) -> Arc<Keepers> {
    let keepers = Keepers::new(secret, HostPeers(host.clone()));
    let own = keepers.clone();
    host.serve_as_keeper(Box::new(move |message| own.respond(message)));
    keepers
}

impl Peers for HostPeers {
    fn me(&self) -> u32 {
        self.0.me().0
    }

    fn reachable(&self) -> Vec<u32> {
        let nodes = self.0.nodes();
        // A login must not wait for a slow keeper, so that one is passed over like a dead one.
        let is_well = |node| self.0.is_up(node) && !self.0.is_suspect(node);
        let others = nodes.iter().filter(|&&it| it != self.0.me() && is_well(it));
        others.map(|it| it.0).chain([self.me()]).collect()
    }

    fn ask(&self, node: u32, message: Vec<u8>) -> BoxFuture<'_, Option<Vec<u8>>> {
        Box::pin(self.0.ask_keeper(NodeId(node), message))
    }
}
