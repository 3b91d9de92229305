//! Brings the cluster to this build's format level. All its nodes run this build.

use std::time::Instant;

use candor_admin_api::status::ClusterStatus;
use candor_cluster::Build;
use candor_process::complain;

use super::{EXPLAIN_EVERY, POLL};
use crate::cli::client::Client;
use crate::cli::upgrade::finish;

/// A new cluster gets there by itself.
pub async fn reach_own_level(client: &Client) {
    let (own, mut explained) = (Some(Build::this().level), Instant::now());
    loop {
        if let Ok(ClusterStatus { nodes, .. }) = client.read(&["status"], &()).await {
            if nodes.iter().all(|node| node.level == own) {
                return;
            }
            if nodes
                .iter()
                .any(|node| node.level.is_some() && node.level < own)
                && let Err(error) = finish(client).await
                && explained.elapsed() > EXPLAIN_EVERY
            {
                complain(format_args!("Still upgrading: {error:#}"));
                explained = Instant::now();
            }
        }
        tokio::time::sleep(POLL).await;
    }
}
