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
    host.peers()
        .serve_as_keeper(Box::new(move |message| own.respond(message)));
    keepers
}

impl Peers for HostPeers {
    fn me(&self) -> u32 {
        self.0.me().0
    }

    fn reachable(&self) -> Vec<u32> {
        let nodes = self.0.node().nodes();
        // A login must not wait for a slow or far keeper, so that one is passed over like a dead one.
        let far = self.0.node().far_nodes();
        let is_well = |node| {
            self.0.peers().is_up(node) && !self.0.node().is_suspect(node) && !far.contains(&node)
        };
        let others = nodes.iter().filter(|&&it| it != self.0.me() && is_well(it));
        others.map(|it| it.0).chain([self.me()]).collect()
    }

    fn are_apart(&self, one: u32, other: u32) -> bool {
        self.0.node().are_apart(NodeId(one), NodeId(other))
    }

    fn ask(&self, node: u32, message: Vec<u8>) -> BoxFuture<'_, Option<Vec<u8>>> {
        Box::pin(self.0.peers().ask_keeper(NodeId(node), message))
    }
}
