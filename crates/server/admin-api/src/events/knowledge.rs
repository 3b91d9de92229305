//! What another node has heard from the coordinator.

use std::time::Duration;

use candor_cluster::{AddedDatabase, Membership};
use candor_disk::DatabaseId;
use candor_replica::{Assignment, NodeId};
use serde::{Deserialize, Serialize};

use super::{Events, QUICK_ANSWER_TIMEOUT, Question};

const ASK_A_PEER_EVERY: Duration = Duration::from_millis(500);

type Records = Vec<(DatabaseId, Assignment)>;

/// How large a node knows the cluster to be.
#[derive(Serialize, Deserialize)]
pub(crate) struct Extent {
    pub databases: u32,
    pub nodes: Vec<NodeId>,
    /// False also if the node lacks the coordinator.
    pub is_growing: bool,
}

impl Events {
    pub(super) fn own_extent(&self) -> Extent {
        let order = self.overseer.membership().growth_order;
        Extent {
            databases: self.host.layout().database_count(),
            nodes: self.host.node().nodes().to_vec(),
            is_growing: self.overseer.reaches_coordinator()
                && order.is_some_and(|it| it.to.is_some()),
        }
    }

    pub(crate) async fn extents(
        &self,
        nodes: &[NodeId],
        within: Duration,
    ) -> Vec<(NodeId, Extent)> {
        self.ask_each(nodes, Question::Extent, within).await.0
    }

    pub(super) fn own_records(&self, databases: Vec<DatabaseId>) -> Records {
        let record = |id| Some((id, self.host.node().assignment(id)?));
        databases.into_iter().filter_map(record).collect()
    }

    pub(crate) fn learn_databases(&self, members: &Membership) {
        self.host.layout().added.learn(&members.added_databases);
        self.overseer.learn(members);
    }

    pub(crate) async fn learn_databases_from(&self, node: NodeId, within: Duration) {
        let added = self.ask::<Vec<AddedDatabase>>(node, &Question::AddedDatabases, within);
        if let Some(added_databases) = added.await {
            self.learn_databases(&Membership {
                added_databases,
                ..Membership::default()
            });
        }
    }

    /// A node cannot route mail to a database that it has not heard of. So while it lacks the
    /// coordinator, it asks its peers in turn.
    pub(crate) async fn keep_learning_databases(self) {
        let host = &self.host;
        for turn in host.me().0 as usize.. {
            tokio::time::sleep(ASK_A_PEER_EVERY).await;
            if self.overseer.reaches_coordinator() {
                continue;
            }
            let mut peers = host.node().nodes().to_vec();
            peers.retain(|&it| it != host.me() && host.peers().is_up(it));
            let Some(peer) = turn.checked_rem(peers.len()).map(|place| peers[place]) else {
                continue;
            };
            let extent = self.ask::<Extent>(peer, &Question::Extent, QUICK_ANSWER_TIMEOUT);
            if (extent.await).is_some_and(|it| it.databases > host.layout().database_count()) {
                self.learn_databases_from(peer, QUICK_ANSWER_TIMEOUT).await;
            }
        }
    }

    pub(crate) async fn records_of(
        &self,
        node: NodeId,
        databases: Vec<DatabaseId>,
        within: Duration,
    ) -> Option<Records> {
        self.ask(node, &Question::Records(databases), within).await
    }
}
