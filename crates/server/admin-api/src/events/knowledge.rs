//! What another node has heard from the coordinator.

use std::time::Duration;

use candor_cluster::AddedDatabase;
use candor_disk::DatabaseId;
use candor_replica::{Assignment, NodeId};

use super::{Events, Question};

type Records = Vec<(DatabaseId, Assignment)>;

impl Events {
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
