//! What a node last saw of etcd, in the file `etcd-seen`. So a node that has restarted notices a
//! restore or a stray etcd, just as one that kept running would.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::Coordinator;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::files::{read_checked, write_checked};
use crate::node_state::NodeState;

const NAME: &str = "etcd-seen";
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// A node whose disk hangs still passes requests on.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

impl NodeState {
    /// Call it before the coordinator is first used.
    pub async fn recall_coordinator(coordinator: &Coordinator, folder: PathBuf) {
        let reading = spawn_blocking(move || read_checked(&folder.join(NAME)));
        if let Ok(Ok(Some(seen))) = timeout(READ_TIMEOUT, reading).await {
            coordinator.recall(seen);
        }
    }
}

pub(super) async fn keep_saving(node_state: Arc<NodeState>, folder: PathBuf) {
    let mut saved = None;
    node_state.roster.await_admission().await;
    loop {
        let seen = node_state.coordinator.last_seen();
        if let Some(new) = seen.filter(|_| seen != saved) {
            let (identify_folder, path) = (node_state.identify_folder.clone(), folder.join(NAME));
            let save = move || identify_folder().is_ok() && write_checked(&path, &new).is_ok();
            if spawn_blocking(save).await.unwrap_or(false) {
                saved = seen;
            }
        }
        candor_cluster::sleep_aligned(SAVE_EVERY).await;
    }
}
