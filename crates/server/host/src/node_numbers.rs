//! Whether this node can be sure of the highest number that a node has had.
//!
//! The coordinator can go back only while it is stopped, which ends every connection to it. So once
//! all nodes have told their highest number since the last connection was made, no higher one exists
//! that the coordinator lacks. They are asked at once, since one may be dead by the time it matters.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use candor_replica::NodeId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::node_state::NodeState;
use crate::peers::Peers;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Knows the highest number that a node has had.
pub struct NodeNumbers {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    census: Mutex<Census>,
    pub link_came_up: Notify,
}

#[derive(Default)]
struct Census {
    highest: Option<NodeId>,
    /// The count of connections to the coordinator for which the rest holds.
    connections: u64,
    answered: BTreeSet<NodeId>,
    is_complete: bool,
}

impl NodeNumbers {
    pub(crate) fn new(node: Arc<NodeState>, peers: Arc<Peers>) -> Self {
        Self {
            node,
            peers,
            census: Default::default(),
            link_came_up: Default::default(),
        }
    }

    /// The highest number that any node has told of, after asking all of them again.
    pub async fn highest_node_number(&self) -> Option<NodeId> {
        self.take_census(&self.node.nodes()).await;
        self.census.lock().highest
    }

    /// False if a silent node may know of a number that the coordinator has forgotten.
    pub fn knows_every_node_number(&self) -> bool {
        let census = self.census.lock();
        census.is_complete && census.connections == self.coordinator_connections()
    }

    fn coordinator_connections(&self) -> u64 {
        *self.node.coordinator.connections_made().borrow()
    }

    async fn take_census(&self, nodes: &[NodeId]) {
        let connections = self.coordinator_connections();
        let told = join_all(
            nodes
                .iter()
                .map(|&it| self.peers.highest_number_known_to(it)),
        )
        .await;
        let mut census = self.census.lock();
        census.highest = told.iter().copied().fold(census.highest, Option::max);
        if connections > census.connections {
            (census.connections, census.is_complete) = (connections, false);
            census.answered.clear();
        }
        if connections == census.connections {
            let answers = nodes.iter().zip(&told).filter(|(_, it)| it.is_some());
            census.answered.extend(answers.map(|(&node, _)| node));
            census.is_complete |= self
                .node
                .nodes()
                .iter()
                .all(|it| census.answered.contains(it));
        }
    }

    fn nodes_to_count(&self) -> Vec<NodeId> {
        let (mut nodes, census) = (self.node.nodes().to_vec(), self.census.lock());
        if census.connections == self.coordinator_connections() {
            nodes.retain(|it| !census.is_complete && !census.answered.contains(it));
        }
        nodes.retain(|&it| self.peers.is_up(it));
        nodes
    }
}

pub(crate) async fn keep_census(numbers: Arc<NodeNumbers>) {
    numbers.node.roster.await_admission().await;
    let mut connections = numbers.node.coordinator.connections_made();
    loop {
        let due = numbers.nodes_to_count();
        if due.is_empty() {
            tokio::select! {
                _ = connections.changed() => {}
                () = numbers.link_came_up.notified() => {}
            }
        } else {
            numbers.take_census(&due).await;
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}
