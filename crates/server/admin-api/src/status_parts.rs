//! Parts of the status that stay cheap in a large fleet.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::Mutex;

use crate::status::{ClusterStatus, DatabaseState, DatabaseStatus, NodeStatus, Survey};
use crate::{Admin, ApiError, Shared};

const SUMMARY_LIFETIME: Duration = Duration::from_secs(2);

type LastSummary = Arc<Mutex<Option<(Instant, Box<RawValue>)>>>;

/// Counts, and the status without the nodes and databases that are well.
#[derive(Serialize)]
struct Summary {
    node_count: usize,
    nodes_up: usize,
    database_count: usize,
    databases_online: usize,
    #[serde(flatten)]
    rest: ClusterStatus,
}

pub(super) fn routes() -> Router<Arc<Admin>> {
    Router::new()
        .route(
            "/v1/status/summary",
            get(summary).layer(Extension(LastSummary::default())),
        )
        .route("/v1/databases/{id}/status", get(database))
}

/// As fresh as the whole status, and asks only the database's own nodes.
async fn database(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<Json<DatabaseStatus>, ApiError> {
    let (host, id) = (admin.host(), admin.database(id)?);
    Ok(Json(
        Survey::of_database(host, id)
            .await
            .describe_service(host, id),
    ))
}

/// However many ask, they share one survey.
async fn summary(
    State(admin): Shared,
    Extension(last): Extension<LastSummary>,
) -> Json<Box<RawValue>> {
    let mut last = last.lock().await;
    if let Some((_, body)) = last.as_ref().filter(|it| it.0.elapsed() < SUMMARY_LIFETIME) {
        return Json(body.clone());
    }
    let body = to_raw_value(&summarize(admin.status().await)).expect("it is plain data");
    *last = Some((Instant::now(), body.clone()));
    Json(body)
}

fn summarize(status: ClusterStatus) -> Summary {
    let online = status
        .databases
        .iter()
        .filter(|it| it.state == DatabaseState::Online);
    let mut summary = Summary {
        node_count: status.nodes.len(),
        nodes_up: status.nodes.iter().filter(|it| it.up).count(),
        database_count: status.databases.len(),
        databases_online: online.count(),
        rest: status,
    };
    summary.rest.nodes.retain(is_notable_node);
    summary.rest.databases.retain(is_notable_database);
    summary
}

fn is_notable_node(node: &NodeStatus) -> bool {
    let is_filling = node
        .disk
        .is_some_and(|it| it.fullness != candor_replica::Fullness::Normal);
    !node.up || node.draining || node.suspected.is_some() || node.no_vote.is_some() || is_filling
}

fn is_notable_database(database: &DatabaseStatus) -> bool {
    !database.is_healthy()
        || database.short_of_room.is_some()
        || database.moving.is_some()
        || database.quarantined_mailboxes > 0
        || (database.copies.iter())
            .any(|it| it.disk_lies || it.kept_log_alarm.is_some() || !it.set_aside.is_empty())
}
