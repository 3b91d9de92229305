//! What the cluster knows of the objects that a copy of it has put in the archive.

use std::ops::Range;

use candor_archive::{ArchiveError, ForeignLog, History};
use candor_disk::DatabaseId;
use tokio::time::timeout;

use super::Archiving;
use super::marks::COORDINATOR_TIMEOUT;

impl Archiving {
    pub(super) async fn foreign_log(&self, database: DatabaseId) -> Option<ForeignLog> {
        let known = &self.archive.get()?.foreign_logs;
        let read = self
            .node
            .with_coordinator(async move |it| it.foreign_log(database).await);
        if let Ok(Ok(Some((after, end)))) = timeout(COORDINATOR_TIMEOUT, read).await {
            known.lock().insert(database, ForeignLog { after, end });
        }
        known.lock().get(&database).copied()
    }

    /// The uploader repeats this for as long as that log is in the archive.
    pub(super) async fn record_foreign_log(&self, database: DatabaseId, log: ForeignLog) {
        if let Some(archive) = self.archive.get() {
            archive.foreign_logs.lock().insert(database, log);
        }
        _ = (self.node.with_coordinator(async move |it| {
            it.record_foreign_log(database, log.after, log.end).await
        }))
        .await;
    }

    /// The numbers of the archive's databases that the cluster does not have. They are the concern
    /// of the first database's uploader, so for any other there are none.
    pub(super) async fn foreign_databases(
        &self,
        history: &History,
        uploaded: DatabaseId,
    ) -> Result<Range<u32>, ArchiveError> {
        if uploaded != DatabaseId(0) {
            return Ok(0..0);
        }
        let archived = history.database_count().await?;
        if archived <= self.node.layout().database_count() {
            return Ok(0..0);
        }
        // This node may have missed a growth.
        let orders = self
            .node
            .with_coordinator(async |it| it.orders().await)
            .await;
        let orders = orders.map_err(|error| {
            ArchiveError::Stalled(format!("the archive has a database that this node does not know, and the coordinator cannot be asked: {error}"))
        })?;
        let own = self.node.layout().databases + orders.members.added_databases.len() as u32;
        Ok(own.max(self.node.layout().database_count())..archived)
    }
}
