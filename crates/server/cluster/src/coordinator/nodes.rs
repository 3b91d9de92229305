//! The nodes' records. What they mean is in `admission`.

use std::convert::Infallible;
use std::net::SocketAddr;

use bytes::Bytes;
use candor_replica::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::backend::{Entry, HEARTBEAT, PAGE_ENTRIES, Swap, Transaction};
use super::client::CALL_TIMEOUT;
use super::records::Record;
use super::watching::WATCH_AGAIN_AFTER;
use super::{Coordinator, CoordinatorError, Orders};
use crate::{FolderHistory, NodeRecord};

/// A record with the bytes that a swap must expect.
pub(crate) struct StoredNode {
    pub record: Option<NodeRecord>,
    bytes: Option<Bytes>,
}

impl Coordinator {
    /// From now on only a process at `address` may be `node`. Doing it twice is harmless.
    pub async fn move_node(
        &self,
        node: NodeId,
        address: SocketAddr,
    ) -> Result<(), CoordinatorError> {
        let mut stored = self.read_node(node).await?;
        loop {
            let moved = NodeRecord::moved(stored.record.as_ref(), address);
            if stored.record.as_ref() == Some(&moved) {
                return Ok(());
            }
            stored = self.swap_node(node, stored, &moved).await?;
        }
    }

    /// The address of its peer port, unless it has surely never been moved.
    pub async fn later_address_of(
        &self,
        node: NodeId,
    ) -> Result<Option<SocketAddr>, CoordinatorError> {
        let record = self.read_node(node).await?.record;
        let moved = record.filter(|it| it.generation > 1 || it.process.is_none());
        Ok(moved.map(|it| it.address))
    }

    /// A coordinator that was wiped or restored may have forgotten a change of folder.
    pub async fn folder_history(&self, node: NodeId) -> Result<FolderHistory, CoordinatorError> {
        let record = self.read_node(node).await?.record;
        let may_have_forgotten = self.generation().await? != 0 || self.has_forgotten();
        Ok(match record.map(|it| it.folders).unwrap_or_default() {
            FolderHistory::Unchanged if may_have_forgotten => FolderHistory::Unknown,
            recorded => recorded,
        })
    }

    pub(crate) async fn read_node(&self, node: NodeId) -> Result<StoredNode, CoordinatorError> {
        self.transact_node(node, None).await
    }

    /// Returns the record after the swap, whether that took effect or not.
    pub(crate) async fn swap_node(
        &self,
        node: NodeId,
        expected: StoredNode,
        new: &NodeRecord,
    ) -> Result<StoredNode, CoordinatorError> {
        let swap = Swap {
            key: self.keys().node(node),
            expected: expected.bytes,
            new: new.encode(),
        };
        self.transact_node(node, Some(swap)).await
    }

    /// Shows every record, and then each change. After any break it starts again with every record.
    /// Calls `listed` whenever it has shown every record.
    pub(crate) async fn follow_nodes(
        &self,
        show: impl Fn(NodeId, NodeRecord),
        listed: impl Fn(),
    ) -> Infallible {
        loop {
            let Err(error) = self.watch_nodes(&show, &listed).await;
            tracing::debug!(%error, "the watch on the nodes' records broke");
            sleep(WATCH_AGAIN_AFTER).await;
        }
    }

    async fn watch_nodes(
        &self,
        show: &impl Fn(NodeId, NodeRecord),
        listed: &impl Fn(),
    ) -> Result<Infallible, CoordinatorError> {
        let prefix = self.keys().nodes();
        let opening = timeout(CALL_TIMEOUT, self.backend().list_and_watch(&prefix));
        let mut watch = opening.await.map_err(CoordinatorError::unavailable)??;
        let (mut has_orders, mut doubts) = (false, self.doubts());
        loop {
            self.rest(&mut watch, &mut doubts).await;
            let entries = timeout(HEARTBEAT + CALL_TIMEOUT, watch.next()).await;
            let entries = entries.map_err(CoordinatorError::unavailable)??;
            let is_last_page = entries.len() < PAGE_ENTRIES;
            for Entry { key, value } in entries {
                if key == self.keys().orders() {
                    has_orders = true;
                    match Orders::decode(&key, &value) {
                        Ok(orders) => self.note_orders(orders),
                        Err(error) => tracing::error!(%error),
                    }
                    continue;
                }
                let node = key.strip_prefix(&prefix).and_then(|it| it.parse().ok());
                match (node, NodeRecord::decode(&key, &value)) {
                    (Some(node), Ok(record)) => show(NodeId(node), record),
                    (Some(_), Err(error)) => tracing::error!(%error),
                    (None, _) => {}
                }
            }
            if is_last_page {
                if !has_orders {
                    self.note_orders(Orders::default());
                }
                listed();
            }
        }
    }

    async fn transact_node(
        &self,
        node: NodeId,
        swap: Option<Swap>,
    ) -> Result<StoredNode, CoordinatorError> {
        let key = self.keys().node(node);
        let gets = vec![key.clone()];
        let (transaction, deadline) = (Transaction { swap, gets }, Instant::now() + CALL_TIMEOUT);
        let bytes = self.transact(&transaction, deadline).await?.remove(0);
        let record = bytes.as_ref().map(|it| NodeRecord::decode(&key, it));
        Ok(StoredNode {
            record: record.transpose()?,
            bytes,
        })
    }
}
