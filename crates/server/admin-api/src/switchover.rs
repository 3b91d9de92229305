//! Moves a database's active role to another copy, on purpose, or says where it belongs.

use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::status::{CopyState, CopySummary, DatabaseStatus, Survey};
use super::{ApiError, Shared};

const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// The request is a message, and may be lost.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// A suspect takes a database once it has gone this long without its symptom.
const WELL_FOR: Duration = Duration::from_secs(1);
/// A copy that was healthy a moment ago may lag, or its database be changing hands.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switchover {
    /// By default, the most preferred healthy passive.
    pub to: Option<NodeId>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Preference {
    node: NodeId,
}

/// Answers once the coordinator has the preference. The database moves in its own time.
pub(super) async fn prefer(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<DatabaseStatus>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let Preference { node } = parse_body(&body)?;
    let look = async || (Survey::of_database(host, database).await).describe(host, database);
    if !look().await.copies.iter().any(|copy| copy.node == node) {
        let reason = format!("node {node} has no copy of database {id}");
        return Err(ApiError::NoSuccessor(reason));
    }
    record_preference(host, database, node).await?;
    Ok(Json(look().await))
}

async fn record_preference(
    host: &Host,
    database: DatabaseId,
    node: NodeId,
) -> Result<(), ApiError> {
    let (started, mut next_ask) = (Instant::now(), Instant::now());
    while (host.node().assignment(database)).is_none_or(|record| record.preferred() != node) {
        if started.elapsed() > SWITCHOVER_TIMEOUT {
            return Err(ApiError::PreferenceUnrecorded(node));
        }
        if Instant::now() >= next_ask {
            host.steering().prefer(database, node);
            next_ask = Instant::now() + ASK_EVERY;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Suspicion outlasts a fault, so an operator who has just mended a node is not refused.
async fn await_recovery(host: &Host, node: NodeId) -> Result<(), ApiError> {
    let started = Instant::now();
    while let Some(suspect) =
        (host.node().suspects().remove(&node)).filter(|it| it.well_for < WELL_FOR)
    {
        if started.elapsed() > SWITCHOVER_TIMEOUT {
            return Err(ApiError::NoSuccessor(format!(
                "node {node} would lose the database straight away, since {}",
                suspect.evidence
            )));
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Answers once the database is online on the new node, which is the preferred one from then on.
pub(super) async fn run(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<DatabaseStatus>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let Switchover { to } = parse_body(&body)?;
    let look = async || (Survey::of_database(host, database).await).describe(host, database);
    let (mut status, to) = await_successor(host, database, to).await?;
    if status.active != Some(to) {
        await_recovery(host, to).await?;
    }
    let (started, mut next_ask) = (Instant::now(), Instant::now());
    while status.active != Some(to) {
        if started.elapsed() > SWITCHOVER_TIMEOUT {
            return Err(ApiError::SwitchoverUnfinished(to));
        }
        if status.active.is_some() && Instant::now() >= next_ask {
            host.steering().switchover(database, to);
            next_ask = Instant::now() + ASK_EVERY;
        }
        tokio::time::sleep(POLL).await;
        status = look().await;
    }
    // It may have become the active for a reason of its own, which records no preference.
    record_preference(host, database, to).await?;
    Ok(Json(look().await))
}

/// Refuses at once only for a reason that cannot pass by itself.
async fn await_successor(
    host: &Host,
    database: DatabaseId,
    wanted: Option<NodeId>,
) -> Result<(DatabaseStatus, NodeId), ApiError> {
    let started = Instant::now();
    loop {
        let status = (Survey::of_database(host, database).await).describe(host, database);
        let suspects = host.node().suspects();
        let may_recover = |copy: &CopySummary| {
            wanted.is_none_or(|node| node == copy.node) && copy.state != CopyState::Healthy
        };
        let may_pass = status.active.is_none() || status.copies.iter().any(may_recover);
        match successor(&status, wanted, |node| suspects.contains_key(&node)) {
            Err(_) if may_pass && started.elapsed() < SETTLING_TIME => {}
            chosen => return Ok((status, chosen?)),
        }
        tokio::time::sleep(POLL).await;
    }
}

fn successor(
    status: &DatabaseStatus,
    wanted: Option<NodeId>,
    is_suspect: impl Fn(NodeId) -> bool,
) -> Result<NodeId, ApiError> {
    let (id, mut copies) = (status.id, status.copies.iter());
    let active = status.active.ok_or(ApiError::Offline(id))?;
    let is_healthy = |copy: &CopySummary| copy.state == CopyState::Healthy;
    let has_honest_copy = (status.copies.iter()).any(|copy| is_healthy(copy) && !copy.disk_lies);
    let would_hand_back = |copy: &CopySummary| copy.disk_lies && has_honest_copy;
    let chosen = match wanted {
        None => copies
            .filter(|copy| copy.node != active && is_healthy(copy) && !would_hand_back(copy))
            .min_by_key(|copy| is_suspect(copy.node))
            .map(|copy| copy.node)
            .ok_or_else(|| format!("database {id} has no healthy passive on an honest disk")),
        Some(node) if node == active => Ok(node),
        Some(node) => match copies.find(|copy| copy.node == node) {
            Some(copy) if would_hand_back(copy) => Err(format!(
                "the disk of node {node} keeps lying, so it would hand the database straight back"
            )),
            Some(copy) if is_healthy(copy) => Ok(node),
            Some(copy) => Err(format!("the copy on node {node} is {}", copy.state)),
            None => Err(format!("node {node} has no copy of database {id}")),
        },
    };
    chosen.map_err(ApiError::NoSuccessor)
}
