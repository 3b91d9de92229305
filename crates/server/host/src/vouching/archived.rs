//! The archive as one more witness, for copies that would go on while two nodes are silent.
//!
//! A failover on an operator's word, or a forcing, reaches no quorum. If the coordinator then forgets
//! it, only the archive may still know of the later mail.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::Seen;
use candor_store::Lsn;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Host;

/// After that the node votes without it, since no mail may wait for the archive for long.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

/// For each database: the connection to the coordinator under which the archive was last asked, and
/// whether that has ended.
#[derive(Default)]
pub(super) struct ArchiveChecks(Mutex<BTreeMap<DatabaseId, (u64, bool)>>);

impl Host {
    /// Whether this node's vote for its own active must wait. It asks the archive once after each
    /// time that the coordinator may have gone back.
    pub(super) fn awaits_archive(&self, database: DatabaseId) -> bool {
        if self.archive().is_none() {
            return false;
        }
        let copy = self.0.copies.get(&database);
        let status = copy.and_then(|it| it.inspect(|it| it.replica().is_lone_active()).ok());
        if status != Some(true) {
            return false;
        }
        let connection = *self.0.coordinator.connections_made().borrow();
        let mut checks = self.0.memory.archive_checks.0.lock();
        match checks.get(&database) {
            Some((_, false)) => return true,
            Some(&(asked_under, true)) if asked_under == connection => return false,
            _ => checks.insert(database, (connection, false)),
        };
        let host = self.clone();
        self.0.runtime.spawn(async move {
            let (memory, claimed) = (&host.0.memory, host.archived_end(database).await.epoch);
            memory.note(
                database,
                &Seen {
                    claimed,
                    ..Seen::default()
                },
            );
            (memory.archive_checks.0.lock()).insert(database, (connection, true));
        });
        true
    }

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
