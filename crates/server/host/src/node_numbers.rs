//! Whether this node can be sure of the highest number that a node has had.
//!
//! The coordinator can go back only while it is stopped, which ends every connection to it. So once
//! all nodes have told their highest number since the last connection was made, no higher one exists
//! that the coordinator lacks. They are asked at once, since one may be dead by the time it matters.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_replica::NodeId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::Host;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct NodeNumbers {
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

impl Host {
    /// The highest number that any node has told of, after asking all of them again.
    pub async fn highest_node_number(&self) -> Option<NodeId> {
        self.take_census(&self.nodes()).await;
        self.0.node_numbers.census.lock().highest
    }

    /// False if a silent node may know of a number that the coordinator has forgotten.
    pub fn knows_every_node_number(&self) -> bool {
        let census = self.0.node_numbers.census.lock();
        census.is_complete && census.connections == self.coordinator_connections()
    }

    fn coordinator_connections(&self) -> u64 {
        *self.0.coordinator.connections_made().borrow()
    }

    async fn take_census(&self, nodes: &[NodeId]) {
        let connections = self.coordinator_connections();
        let told = join_all(nodes.iter().map(|&it| self.highest_number_known_to(it))).await;
        let mut census = self.0.node_numbers.census.lock();
        census.highest = told.iter().copied().fold(census.highest, Option::max);
        if connections > census.connections {
            (census.connections, census.is_complete) = (connections, false);
            census.answered.clear();
        }
        if connections == census.connections {
            let answers = nodes.iter().zip(&told).filter(|(_, it)| it.is_some());
            census.answered.extend(answers.map(|(&node, _)| node));
            census.is_complete |= self.nodes().iter().all(|it| census.answered.contains(it));
        }
    }

    fn nodes_to_count(&self) -> Vec<NodeId> {
        let (mut nodes, census) = (self.nodes().to_vec(), self.0.node_numbers.census.lock());
        if census.connections == self.coordinator_connections() {
            nodes.retain(|it| !census.is_complete && !census.answered.contains(it));
        }
        nodes.retain(|&it| self.is_up(it));
        nodes
    }
}

pub(crate) async fn keep_census(host: Host) {
    host.0.roster.await_admission().await;
    let mut connections = host.0.coordinator.connections_made();
    loop {
        let due = host.nodes_to_count();
        if due.is_empty() {
            tokio::select! {
                _ = connections.changed() => {}
                () = host.0.node_numbers.link_came_up.notified() => {}
            }
        } else {
            host.take_census(&due).await;
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}
