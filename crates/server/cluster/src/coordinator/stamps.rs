//! Each node's *stamp*: a counter in etcd that only that node raises, soon after it has seen a change.
//!
//! Other users' writes and leases can make up for the revisions and the raft log that a restore took
//! back. Nothing makes up for a stamp, so a node that remembers a higher one knows of the restore.

use std::time::Duration;

use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::backend::{Swap, Transaction};
use super::client::CALL_TIMEOUT;
use super::queue::Priority;
use super::records::Record;
use super::{Coordinator, CoordinatorError};

const MIN_STAMP_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(super) struct Stamp(u64);

impl Record for Stamp {
    const NAME: &str = "stamp";
}

impl Coordinator {
    /// Never ends, unless this is the built-in coordinator, of which nodes keep no memory.
    pub async fn keep_stamping(&self, node: NodeId) {
        self.stamping_node().get_or_init(|| node);
        // A large fleet's start keeps etcd busy enough.
        sleep_until(self.start_ends()).await;
        while self.is_etcd() {
            self.news().notified().await;
            if let Err(error) = self.raise_stamp(node).await {
                tracing::debug!(%error, "cannot raise this node's stamp");
                self.news().notify_one();
            }
            sleep(self.idle_interval(MIN_STAMP_INTERVAL)).await;
        }
    }

    pub(super) fn stamp_key(&self, node: NodeId) -> String {
        self.keys().other(&format!("stamps/{node}"))
    }

    async fn raise_stamp(&self, node: NodeId) -> Result<(), CoordinatorError> {
        // The check for a restore comes with the read, so that raising the stamp hides none.
        let (key, deadline) = (self.stamp_key(node), Instant::now() + CALL_TIMEOUT);
        let mut transaction = Transaction {
            swap: None,
            gets: vec![key.clone()],
        };
        let (mut values, _) = self
            .transact_checked(&transaction, Priority::Ordinary, deadline)
            .await?;
        let expected = values.remove(0);
        let stored = expected.as_ref().map(|it| Stamp::decode(&key, it));
        let new = Stamp(stored.transpose()?.unwrap_or_default().0.saturating_add(1)).encode();
        transaction.swap = Some(Swap { key, expected, new });
        self.transact_checked(&transaction, Priority::Ordinary, deadline)
            .await
            .map(drop)
    }
}
