//! What another node has heard from the coordinator.

use std::time::Duration;

use candor_cluster::AddedDatabase;
use candor_disk::DatabaseId;
use candor_replica::{Assignment, NodeId};
use serde::{Deserialize, Serialize};

use super::{Events, Question};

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
            nodes: self.host.nodes().to_vec(),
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
        let record = |id| Some((id, self.host.assignment(id)?));
        databases.into_iter().filter_map(record).collect()
    }

    pub(crate) async fn databases_of(
        &self,
        node: NodeId,
        within: Duration,
    ) -> Option<Vec<AddedDatabase>> {
        self.ask(node, &Question::AddedDatabases, within).await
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
