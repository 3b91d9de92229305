//! The archive as one more witness, for copies that have all restarted, or would go on while two nodes are silent.
//!
//! A failover on an operator's word, or a forcing, reaches no quorum. If the coordinator then forgets
//! it, only the archive may still know of the later mail.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_store::Lsn;
use tokio::time::timeout;

use super::Votes;
use crate::archive::Archiving;

/// After that the node votes without it, since no mail may wait for the archive for long.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

impl Archiving {
    /// [`Lsn::NEVER`] without an archive, or if that does not tell in time.
    pub(crate) async fn archived_end(&self, database: DatabaseId) -> Lsn {
        let Some((history, runtime)) = self.archive() else {
            return Lsn::NEVER;
        };
        let history = history.clone();
        let asking = async move { timeout(ARCHIVE_TIMEOUT, history.archived_end(database)).await };
        match timeout(ARCHIVE_TIMEOUT, runtime.spawn(asking)).await {
            Ok(Ok(Ok(Ok(end)))) => end,
            _ => {
                tracing::warn!("database {database}: the archive did not tell where its log ends");
                Lsn::NEVER
            }
        }
    }
}

impl Votes {
    pub(super) fn ask_archive(self: &Arc<Self>, database: DatabaseId) {
        let votes = self.clone();
        self.node.runtime.spawn(async move {
            let claimed = votes.archiving.archived_end(database).await.epoch;
            votes.memory.voter.lock().note_archived(database, claimed);
            votes.memory.changed.notify_one();
        });
    }
}
