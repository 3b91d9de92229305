//! Keeps a node from running under another layout than the one that its mail was stored under.
//!
//! The data folder and the coordinator each remember the layout, so that either may be lost. Neither
//! is told it before a commit has proved it: a wrong config must not shut out the right one.

use std::time::Duration;

use candor_cluster::{Coordinator, CoordinatorError, PeerTls, find_old_peers};
use candor_config::{Config, DataFolder};
use candor_host::Host;
use tokio::time::sleep;

const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const COMPARE_INTERVAL: Duration = Duration::from_secs(2);

/// There is no way back from converting a folder, and the nodes of its old build could not link to this one.
pub async fn refuse_to_skip_a_level(config: &Config, tls: Option<&PeerTls>) -> anyhow::Result<()> {
    let path = config.data_dir.clone();
    if !tokio::task::spawn_blocking(move || DataFolder::needs_conversion(&path)).await? {
        return Ok(());
    }
    let peers = (config.cluster.members.iter()).map(|(&id, node)| (id, node.peer.clone()));
    let old = find_old_peers(config.node, peers, tls).await;
    anyhow::ensure!(
        old.is_empty(),
        "this step would skip a format level: nodes {:?} still run a release that cannot run beside \
         this one. Nothing was changed. Start this node's old release again, or stop all nodes \
         before you upgrade them",
        Vec::from_iter(old.iter().map(|node| node.0))
    );
    Ok(())
}

/// Asks until the coordinator has answered. The only error is a mismatch.
pub async fn check(coordinator: &Coordinator, is_proved: bool) -> Result<(), CoordinatorError> {
    let mut has_warned = false;
    loop {
        let answer = match is_proved {
            true => coordinator.check_layout().await,
            false => coordinator.compare_layout().await,
        };
        match answer {
            Ok(())
            | Err(CoordinatorError::LayoutMismatch { .. } | CoordinatorError::OtherStorageSecret) =>
            {
                return answer;
            }
            Err(_) if has_warned => {}
            Err(error) => {
                tracing::warn!(%error, "cannot check the layout yet; going on");
                has_warned = true;
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Ends only if the node must stop.
pub async fn keep(host: &Host, coordinator: &Coordinator, folder: &DataFolder) -> CoordinatorError {
    if !folder.knows_layout {
        tokio::select! {
            () = await_commit(host) => remember(host, folder),
            mismatch = await_mismatch(coordinator) => return mismatch,
        }
    }
    let mut fresh_starts = coordinator.fresh_starts();
    if let Err(mismatch) = check(coordinator, true).await {
        return mismatch;
    }
    // A coordinator that comes back may have been wiped.
    while fresh_starts.changed().await.is_ok() {
        if let Err(error) = check(coordinator, true).await {
            tracing::error!(%error, "the coordinator's layout has changed");
        }
    }
    std::future::pending().await
}

async fn await_commit(host: &Host) {
    while !host.copies().has_commit() {
        sleep(COMMIT_POLL_INTERVAL).await;
    }
}

async fn await_mismatch(coordinator: &Coordinator) -> CoordinatorError {
    loop {
        if let Err(mismatch) = check(coordinator, false).await {
            return mismatch;
        }
        sleep(COMPARE_INTERVAL).await;
    }
}

/// On a thread, since the disk may hang. After a failure the next start tries again.
fn remember(host: &Host, folder: &DataFolder) {
    let (layout, folder) = (host.layout().clone(), folder.clone());
    tokio::task::spawn_blocking(move || {
        if let Err(error) = folder.remember(&layout) {
            tracing::warn!(%error, folder = %folder.path.display(), "cannot write the layout file");
        }
    });
}
