//! Standing work on etcd: noticing that it is full, and keeping it from filling.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::backend::{Backend, Swap, Transaction};
use super::client::PATIENCE;
use super::records::ROOT;
use super::{Coordinator, CoordinatorError};

const TRY_WRITING_EVERY: Duration = Duration::from_secs(3);
const COMPACT_EVERY: Duration = Duration::from_secs(300);
/// A few megabytes. A list is read within a second of its revision, and 150 nodes take minutes to
/// write this many.
const KEPT_REVISIONS: i64 = 10_000;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(10);

impl Coordinator {
    /// Never ends, unless this is the built-in coordinator, which has no history and no quota.
    pub async fn keep_up(self) {
        if matches!(self.backend(), Backend::Etcd(_)) {
            tokio::join!(self.keep_trying_writes(), self.keep_compacting());
        }
    }

    /// An idle cluster writes nothing, and would find etcd full only at its next failover.
    async fn keep_trying_writes(&self) {
        loop {
            sleep(TRY_WRITING_EVERY).await;
            // The outcome goes into `write_problem`.
            drop(self.write_nothing().await);
        }
    }

    /// A full etcd refuses even a swap that cannot match. A sound one logs it, and stores nothing.
    pub(super) async fn write_nothing(&self) -> Result<(), CoordinatorError> {
        let swap = Swap {
            key: format!("{ROOT}never-written"),
            expected: Some("absent".into()),
            new: "absent".into(),
        };
        let transaction = Transaction {
            swap: Some(swap),
            gets: Vec::new(),
        };
        (self.transact(&transaction, Instant::now() + PATIENCE).await).map(drop)
    }

    async fn keep_compacting(&self) {
        let mut has_warned = false;
        loop {
            sleep(COMPACT_EVERY).await;
            match self.compact(KEPT_REVISIONS).await {
                Ok(false) if !std::mem::replace(&mut has_warned, true) => tracing::warn!(
                    "etcd holds keys that are not Candor's, so Candor does not compact it. Make sure \
                     that it runs with --auto-compaction-retention, or it will fill up"
                ),
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot compact etcd"),
            }
        }
    }

    /// Drops the old values of all but the latest revisions. Returns false, and does nothing, if
    /// others use this etcd too.
    pub async fn compact(&self, kept_revisions: i64) -> Result<bool, CoordinatorError> {
        let Backend::Etcd(client) = self.backend() else {
            return Ok(true);
        };
        let outcome = timeout(COMPACTION_TIMEOUT, client.compact(ROOT, kept_revisions)).await;
        outcome.map_err(CoordinatorError::unavailable)?
    }
}
