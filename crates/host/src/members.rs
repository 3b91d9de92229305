//! Nodes that join or leave the cluster while this one runs.

use std::sync::Arc;

use candor_replica::NodeId;

use crate::Host;

impl Host {
    /// All of the cluster's, in the order of their ids.
    pub fn nodes(&self) -> Arc<[NodeId]> {
        self.0.nodes.read().clone()
    }

    /// Does nothing for a node that is known already, or has been removed.
    pub fn add_node(&self, node: NodeId, peer_address: &str) {
        if self.nodes().contains(&node) || self.0.roster.is_removed(node) {
            return;
        }
        self.0.questions.add_node(node);
        self.change_nodes(|nodes| nodes.push(node));
        (self.0.links).add_peer(node, peer_address.to_owned(), Arc::new(self.clone()));
    }

    /// Ends its link, and refuses it another, for good.
    pub fn remove_node(&self, node: NodeId) {
        self.0.roster.note_removal(node);
        if node != self.me() && self.nodes().contains(&node) {
            self.change_nodes(|nodes| nodes.retain(|&it| it != node));
        }
    }

    fn change_nodes(&self, change: impl FnOnce(&mut Vec<NodeId>)) {
        let mut shared = self.0.nodes.write();
        let mut nodes = shared.to_vec();
        change(&mut nodes);
        nodes.sort();
        nodes.dedup();
        *shared = nodes.into();
        drop(shared);
        (self.0.health).start(self.me(), &self.nodes(), self.now().monotonic);
    }
}
