//! Moves one of a database's copies to another node, or cancels that.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use bytesize::ByteSize;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_planner::Spread;
use candor_replica::{Move, NodeId};
use candor_store::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::status::{DatabaseStatus, Survey};
use super::{ApiError, Shared};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoveCopy {
    pub from: NodeId,
    pub to: NodeId,
}

/// Answers once the move has begun. The status shows how far it is.
pub(super) async fn begin(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<DatabaseStatus>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let MoveCopy { from, to } = parse_body(&body)?;
    let is_new = host.node().nodes().contains(&to) && !host.node().hosts(database).contains(&to);
    if is_new {
        check_target(host, database, to).await?;
    }
    // The planner would undo these.
    let orders = admin.coordinator.seen_orders().borrow().clone();
    let nodes = (admin.overseer).planned_nodes(host.node().nodes().iter().copied(), &orders);
    if let Some(target) = nodes.iter().find(|it| is_new && it.id == to) {
        let copies = host.node().copies(database);
        let staying = (nodes.iter()).filter(|it| it.id != from && copies.contains(&it.id));
        if let Some(crowding) = Spread::of(&nodes).crowding(target, staying) {
            return Err(ApiError::Misplaced(format!("node {to} {crowding}")));
        } else if target.is_draining {
            return Err(ApiError::Misplaced(format!("node {to} is draining")));
        }
    }
    let (leaving, joining) = (from, to);
    let begun = host
        .steering()
        .move_copy(database, Move { leaving, joining })
        .await;
    begun.map_err(|refusal| ApiError::Move(database, refusal))?;
    let survey = Survey::of_database(host, database).await;
    Ok(Json(survey.describe(host, database)))
}

async fn check_target(host: &Host, database: DatabaseId, node: NodeId) -> Result<(), ApiError> {
    let report = host
        .peers()
        .report(node)
        .await
        .ok_or(ApiError::TargetDown(node))?;
    let survey = Survey::of_database(host, database).await;
    let pages = survey
        .open_copies(database)
        .map(|(_, copy)| copy.scrubbed.1);
    let needed = u64::from(pages.max().unwrap_or(0)) * PAGE_BYTES as u64 + host.layout().log_bytes;
    match report.space.filter(|space| space.spare_bytes < needed) {
        Some(space) => Err(ApiError::TargetFull {
            node,
            spare: ByteSize(space.spare_bytes),
            needed: ByteSize(needed),
        }),
        None => Ok(()),
    }
}

/// Answers once the move can no longer finish.
pub(super) async fn cancel(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<Json<DatabaseStatus>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let cancelled = host.steering().cancel_move(database).await;
    cancelled.map_err(|refusal| ApiError::Move(database, refusal))?;
    let survey = Survey::of_database(host, database).await;
    Ok(Json(survey.describe(host, database)))
}
