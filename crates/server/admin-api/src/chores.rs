//! Checkpoints and verification, on every copy of a database at once.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, State};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::{Chore, ChoreReport, NodeId};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::status::Survey;
use super::{ApiError, Shared};

/// Long enough for a failover.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub struct Checkpointed {
    nodes: Vec<NodeId>,
}

/// The figures are sums over the copies.
#[derive(Serialize, Deserialize)]
pub struct Verified {
    pub pages: u64,
    pub bad: u64,
    pub repaired: u64,
    pub unrepairable: u64,
    /// No pages are compared between copies. Each copy was checked, page by page, against a flush
    /// map whose digest matches the shared log, and a page and version name exactly one content.
    pub copies_identical: bool,
    /// The copies that were out of reach, or did not finish.
    pub unverified: Vec<NodeId>,
    /// Damage to logs, maps and roots.
    pub findings: Vec<String>,
}

pub async fn checkpoint(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<Json<Checkpointed>, ApiError> {
    let mut nodes = Vec::new();
    for (node, report) in on_every_copy(admin.host(), admin.database(id)?, false).await? {
        match report {
            Some(_) => nodes.push(node),
            None if admin.host().peers().is_up(node) => {
                return Err(ApiError::CheckpointFailed(node));
            }
            None => {}
        }
    }
    Ok(Json(Checkpointed { nodes }))
}

pub async fn verify(State(admin): Shared, Path(id): Path<u32>) -> Result<Json<Verified>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let reports: Vec<_> = (on_every_copy(host, database, true).await?.into_iter())
        .filter_map(|(node, report)| Some((node, report?)))
        .collect();
    let copies = host.node().copies(database);
    let afterwards = Survey::of_every_copy(host, database).await;
    let whole = (afterwards.open_copies(database))
        .filter(|(node, copy)| copies.contains(node) && copy.pages_pending == 0 && !copy.seeding)
        .count();

    let sum = |figure: fn(&ChoreReport) -> u64| reports.iter().map(|(_, it)| figure(it)).sum();
    let (bad, unrepairable): (u64, u64) = (sum(|it| it.bad), sum(|it| it.unrepairable));
    let unverified: Vec<_> = (copies.iter().copied())
        .filter(|node| reports.iter().all(|(finished, _)| finished != node))
        .collect();
    let findings = reports.iter().flat_map(|(node, report)| {
        (report.findings.iter()).map(move |finding| format!("node {node}: {finding}"))
    });
    Ok(Json(Verified {
        pages: sum(|it| it.pages),
        bad,
        repaired: bad.saturating_sub(unrepairable),
        unrepairable,
        copies_identical: unverified.is_empty() && unrepairable == 0 && whole == copies.len(),
        unverified,
        findings: findings.collect(),
    }))
}

/// Each reachable copy first catches up with all that the active has applied by now.
pub(super) async fn on_every_copy(
    host: &Host,
    database: DatabaseId,
    verify: bool,
) -> Result<Vec<(NodeId, Option<ChoreReport>)>, ApiError> {
    let deadline = Instant::now() + LEADER_PATIENCE;
    loop {
        let survey = Survey::of_every_copy(host, database).await;
        if let Some((_, leader)) = survey.leader(database) {
            let through = leader.applied;
            let chore = Chore { through, verify };
            let mut nodes = host.node().copies(database);
            nodes.retain(|&node| survey.open_copies(database).any(|(open, _)| open == node));
            nodes.sort();
            let run = async |node| (node, host.peers().chore(node, database, chore).await);
            return Ok(join_all(nodes.into_iter().map(run)).await);
        }
        if Instant::now() > deadline {
            return Err(ApiError::Offline(database));
        }
        tokio::time::sleep(POLL).await;
    }
}
