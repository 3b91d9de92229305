//! The routes of the status: whole, in parts, and as an overview.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use candor_host::DiskState;
use candor_replica::{Fullness, SpaceReport};
use serde::{Deserialize, Serialize};

use crate::overview::Overview;
use crate::routes::Encoded;
use crate::shared_answer::SharedAnswer;
use crate::status::{ClusterStatus, DatabaseState, DatabaseStatus, NodeStatus, Survey};
use crate::{ApiError, Shared, archive};

type Latest = Extension<Arc<SharedAnswer>>;

/// Counts, and the status without the nodes and databases that are well.
#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    node_count: usize,
    nodes_up: usize,
    database_count: usize,
    databases_online: usize,
    #[serde(flatten)]
    rest: ClusterStatus,
}

/// As fresh as the whole status, and asks only the database's own nodes.
pub(super) async fn database(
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

pub(super) async fn overview(State(admin): Shared, latest: Latest) -> Encoded<Overview> {
    let nodes = admin.host().node().nodes().len();
    let make = async move { admin.overview().await };
    latest.json(nodes, make).await
}

pub(super) async fn whole(State(admin): Shared, latest: Latest) -> Encoded<ClusterStatus> {
    let nodes = admin.host().node().nodes().len();
    let make = async move {
        let (archive, cold) = (
            archive::status(admin.host()),
            admin.cold_status(Duration::MAX),
        );
        let (status, archive, cold) = tokio::join!(admin.status(), archive, cold);
        ClusterStatus {
            archive,
            cold,
            ..status
        }
    };
    latest.json(nodes, make).await
}

pub(super) async fn summary(State(admin): Shared, latest: Latest) -> Encoded<Summary> {
    let nodes = admin.host().node().nodes().len();
    let make = async move { summarize(admin.status().await) };
    latest.json(nodes, make).await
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
    let is_filling =
        |space: Option<SpaceReport>| space.is_some_and(|it| it.fullness != Fullness::Normal);
    let has_bad_disk = node
        .disks
        .iter()
        .any(|it| it.state != DiskState::Retired && (it.fault.is_some() || is_filling(it.space)));
    !node.up
        || node.draining
        || node.suspected.is_some()
        || node.no_vote.is_some()
        || !node.set_aside.is_empty()
        || is_filling(node.disk)
        || has_bad_disk
}

fn is_notable_database(database: &DatabaseStatus) -> bool {
    !database.is_healthy()
        || database.short_of_room.is_some()
        || database.moving.is_some()
        || database.quarantined_mailboxes > 0
        || (database.copies.iter())
            .any(|it| it.disk_lies || it.kept_log_alarm.is_some() || !it.set_aside.is_empty())
}
