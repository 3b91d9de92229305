//! Moves a database's active role to another copy, on purpose.

use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::status::{CopyState, CopySummary, DatabaseStatus, Survey};
use super::{ApiError, Shared};

const PATIENCE: Duration = Duration::from_secs(10);
/// The request is a message, and may be lost.
const ASK_EVERY: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switchover {
    /// By default, the most preferred healthy passive.
    pub to: Option<NodeId>,
}

/// Answers once the database is online on the new node.
pub(super) async fn run(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<DatabaseStatus>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let Switchover { to } = parse_body(&body)?;
    let look = async || (Survey::of_database(host, database).await).describe(host, database);
    let mut status = look().await;
    let to = successor(&status, to)?;
    let (started, mut next_ask) = (Instant::now(), Instant::now());
    while status.active != Some(to) {
        if started.elapsed() > PATIENCE {
            return Err(ApiError::SwitchoverUnfinished(to));
        }
        if status.active.is_some() && Instant::now() >= next_ask {
            host.switchover(database, to);
            next_ask = Instant::now() + ASK_EVERY;
        }
        tokio::time::sleep(POLL).await;
        status = look().await;
    }
    Ok(Json(status))
}

fn successor(status: &DatabaseStatus, wanted: Option<NodeId>) -> Result<NodeId, ApiError> {
    let (id, mut copies) = (status.id, status.copies.iter());
    let active = status.active.ok_or(ApiError::Offline(id))?;
    let is_healthy = |copy: &CopySummary| copy.state == CopyState::Healthy;
    let has_honest_copy = (status.copies.iter()).any(|copy| is_healthy(copy) && !copy.disk_lies);
    let would_hand_back = |copy: &CopySummary| copy.disk_lies && has_honest_copy;
    let chosen = match wanted {
        None => copies
            .find(|copy| copy.node != active && is_healthy(copy) && !would_hand_back(copy))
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
