//! Standing work on etcd: noticing that it is full or has a stray server, and keeping it from filling.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::backend::{Backend, Swap, Transaction};
use super::client::CALL_TIMEOUT;
use super::etcd::{self, Compaction};
use super::records::ROOT;
use super::{Coordinator, CoordinatorError};

const TRY_WRITING_EVERY: Duration = Duration::from_secs(3);
const LOOK_FOR_STRAYS_EVERY: Duration = Duration::from_secs(5);
/// Early, so that an operator who has just set etcd up sees any warning.
const FIRST_COMPACTION_AFTER: Duration = Duration::from_secs(10);
const COMPACT_EVERY: Duration = Duration::from_secs(300);
/// A few megabytes. A list is read within a second of its revision, and 150 nodes take minutes to
/// write this many.
const KEPT_REVISIONS: i64 = 10_000;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Half of etcd's default quota. An operator who compacts keeps it far below this.
const UNCOMPACTED_ALARM_BYTES: u64 = 1 << 30;
const STATUS_REFUSED: &str = "This release of etcd denies Candor's role the call Maintenance/Status. \
    Failovers work, but only nodes that saw the later state notice a restored snapshot. Upgrade etcd. \
    Until then, run `candor coordinator restored` after each restore, before any node can reach etcd.";

/// What needs an operator, although etcd still works.
#[derive(Default)]
pub(super) struct Warnings {
    strays: Vec<String>,
    filling: Option<String>,
    pub is_status_refused: bool,
}

impl Coordinator {
    /// The built-in coordinator keeps no old values, so writes do not fill it.
    pub fn is_etcd(&self) -> bool {
        matches!(self.backend(), Backend::Etcd(_))
    }

    /// The configured URL of each member of etcd that no longer answers this node.
    pub fn silent_members(&self) -> Vec<String> {
        match self.backend() {
            Backend::Etcd(client) => client.silent_members(),
            _ => Vec::new(),
        }
    }

    /// For the status. Each says what to do.
    pub fn warnings(&self) -> Vec<String> {
        let warnings = self.upkeep_warnings().lock();
        let refusal = warnings
            .is_status_refused
            .then(|| STATUS_REFUSED.to_owned());
        warnings
            .strays
            .iter()
            .chain(&warnings.filling)
            .cloned()
            .chain(refusal)
            .collect()
    }

    /// Never ends, unless this is the built-in coordinator, which has no history and no quota.
    pub async fn keep_up(self) {
        if let Backend::Etcd(client) = self.backend() {
            tokio::join!(
                self.keep_trying_writes(),
                self.keep_compacting(),
                self.keep_looking_for_strays(client)
            );
        }
    }

    async fn keep_looking_for_strays(&self, client: &etcd::Client) {
        loop {
            let found = client.find_strays().await;
            let known = std::mem::replace(&mut self.upkeep_warnings().lock().strays, found.clone());
            for stray in found.iter().filter(|it| !known.contains(it)) {
                tracing::warn!("{stray}");
            }
            sleep(self.idle_interval(LOOK_FOR_STRAYS_EVERY)).await;
        }
    }

    /// An idle cluster writes nothing, and would find etcd full only at its next failover.
    async fn keep_trying_writes(&self) {
        loop {
            sleep(self.idle_interval(TRY_WRITING_EVERY)).await;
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
        (self
            .transact(&transaction, Instant::now() + CALL_TIMEOUT)
            .await)
            .map(drop)
    }

    async fn keep_compacting(&self) {
        let mut last_reason = None;
        sleep(FIRST_COMPACTION_AFTER).await;
        loop {
            match self.try_compaction(KEPT_REVISIONS).await {
                Ok(Compaction::Done) => self.upkeep_warnings().lock().filling = None,
                Ok(Compaction::LeftToOperator { reason, etcd_bytes }) => {
                    let advice = format!(
                        "Candor does not compact etcd, since {reason}. Make sure that it runs \
                         with --auto-compaction-retention, or it will fill up and failovers will stop."
                    );
                    if last_reason.replace(reason) != Some(reason) {
                        tracing::warn!("{advice}");
                    }
                    self.upkeep_warnings().lock().filling = (etcd_bytes >= UNCOMPACTED_ALARM_BYTES)
                        .then(|| format!("etcd has grown to {} MiB. {advice}", etcd_bytes >> 20));
                }
                Err(error) => tracing::warn!(%error, "cannot compact etcd; trying again later"),
            }
            sleep(COMPACT_EVERY).await;
        }
    }

    /// Drops the old values of all but the latest revisions. Returns false, and does nothing, if
    /// others may use this etcd too.
    pub async fn compact(&self, kept_revisions: i64) -> Result<bool, CoordinatorError> {
        Ok(self.try_compaction(kept_revisions).await? == Compaction::Done)
    }

    async fn try_compaction(&self, kept_revisions: i64) -> Result<Compaction, CoordinatorError> {
        let Backend::Etcd(client) = self.backend() else {
            return Ok(Compaction::Done);
        };
        let outcome = timeout(COMPACTION_TIMEOUT, client.compact(ROOT, kept_revisions)).await;
        outcome.map_err(CoordinatorError::unavailable)?
    }
}
