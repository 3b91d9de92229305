//! Adds a disk to a node, or retires one. Each answers once the node has saved the order.

use axum::Json;
use axum::extract::{Path, State};
use candor_host::{DiskNumber, DiskOrder, DiskRefusal};
use serde_json::{Value, json};

use super::{ApiError, Shared};

pub(super) async fn order(
    State(admin): Shared,
    Path((node, disk, verb)): Path<(u32, DiskNumber, String)>,
) -> Result<Json<Value>, ApiError> {
    let (host, node) = (admin.host(), admin.node(node)?);
    let refuse = |why: String| ApiError::Disk { node, disk, why };
    let order = match verb.as_str() {
        "add" => DiskOrder::Add,
        "replace" => DiskOrder::Replace,
        "retire" => DiskOrder::Retire,
        "forget" => DiskOrder::Forget,
        _ => {
            return Err(ApiError::BadRequest(
                "a disk takes add, replace, retire or forget".into(),
            ));
        }
    };
    let report = host.peers().report(node).await;
    let report = report.ok_or_else(|| refuse(DiskRefusal::NoAnswer.to_string()))?;
    // The copies of a disk that is at fault, or retiring already, wait their turn instead.
    let sound = (report.disks.iter()).find(|it| it.disk == disk && it.is_sound());
    if let (DiskOrder::Retire, Some(sound)) = (order, sound) {
        for &database in &sound.databases {
            let sparing = host.disks().can_spare_copy(database, node).await;
            sparing.map_err(|why| {
                refuse(format!(
                    "database {database} would be left short, since {why}. Nothing was changed"
                ))
            })?;
        }
    }
    let ordering = host.disks().order_disk(node, disk, order).await;
    ordering.map_err(|why| refuse(why.to_string()))?;
    Ok(Json(json!({})))
}
