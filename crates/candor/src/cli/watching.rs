//! For the commands that watch work which goes on without them.

use std::time::Duration;

use candor_admin_api::max_status_age;
use candor_admin_api::status::ClusterStatus;
use candor_process::complain;

use super::client::Client;

/// A wait outlasts a restart of the nodes that it asks, or the loss of the coordinator's leader.
const MAX_FAILED_POLLS: u32 = 30;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Repeats a poll that fails. `work` names what is watched.
pub async fn poll<T>(work: &str, look: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    for _ in 0..MAX_FAILED_POLLS {
        match look().await {
            Ok(seen) => return Ok(seen),
            Err(error) => complain(format_args!("{error:#}; trying again")),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    (look().await).map_err(|error| error.context(format!("{work} goes on unwatched")))
}

pub async fn poll_status(work: &str, client: &Client) -> anyhow::Result<ClusterStatus> {
    poll(work, async || client.read(&["status"], &()).await).await
}

/// The nodes of a large cluster give many callers one status. After this, none is from before the call.
pub async fn outlast_old_status(work: &str, client: &Client) -> anyhow::Result<()> {
    let nodes = poll_status(work, client).await?.nodes.len();
    tokio::time::sleep(max_status_age(nodes)).await;
    Ok(())
}
