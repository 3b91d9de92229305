//! How far behind the archive is, taking it over, flushing it, and verifying it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_archive::{ArchiveError, Mismatch, Status, Takeover, Verification};
use candor_disk::DatabaseId;
use candor_host::{Host, TakeoverError};
use candor_operations::uploads::{ask_uploader, flush_one, saved_through};
use candor_replica::NodeId;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{ApiError, Shared};

const DATABASES_AT_ONCE: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub url: String,
    /// One whose uploader does not answer is left out.
    pub databases: Vec<Archived>,
    /// How many other histories and folders in `set-aside/` it has. Nothing prunes those.
    #[serde(default)]
    pub remnants: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Archived {
    pub id: DatabaseId,
    pub uploader: NodeId,
    #[serde(flatten)]
    pub status: Status,
}

pub(super) async fn status(host: &Host) -> Option<ArchiveStatus> {
    status_within(host, Duration::MAX).await
}

pub(super) async fn status_within(host: &Host, limit: Duration) -> Option<ArchiveStatus> {
    let url = host.archiving().archive()?.0.bucket().url();
    let ask = async |&node: &NodeId| {
        let told = tokio::time::timeout(limit, host.archiving().archive_status(node)).await;
        (node, told.unwrap_or_default())
    };
    let mut databases = BTreeMap::new();
    for (uploader, told) in join_all(host.node().nodes().iter().map(ask)).await {
        for (id, status) in told {
            let archived = Archived {
                id,
                uploader,
                status,
            };
            // A copy that stands in for a stuck one knows better how the archive is.
            if (databases.get(&id)).is_none_or(|it: &Archived| it.status.problem.is_some()) {
                databases.insert(id, archived);
            }
        }
    }
    let databases = databases.into_values().collect();
    Some(ArchiveStatus {
        url,
        databases,
        remnants: host.archiving().archive()?.0.known_remnants(),
    })
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BeginArchive {
    /// The cluster has had an archive, and that is gone for good or was at another URL.
    pub anew: bool,
    /// Begin none. Only give a label to one that a release without labels wrote.
    pub only_upgrade: bool,
}

#[derive(Serialize, Deserialize)]
pub struct TakenOver {
    pub url: String,
    /// Those of another cluster with this id, which `resume` has moved to `set-aside/`.
    pub objects_set_aside: u64,
}

pub(super) async fn begin(State(admin): Shared, body: Bytes) -> Result<Json<TakenOver>, ApiError> {
    let takeover = match parse_body(&body)? {
        BeginArchive {
            only_upgrade: true, ..
        } => Takeover::Upgrade,
        BeginArchive { anew: true, .. } => Takeover::BeginAnew,
        BeginArchive { .. } => Takeover::Begin,
    };
    take_over(admin.host(), takeover).await.map(Json)
}

pub(super) async fn claim(State(admin): Shared) -> Result<Json<TakenOver>, ApiError> {
    take_over(admin.host(), Takeover::Claim).await.map(Json)
}

pub(super) async fn resume(State(admin): Shared) -> Result<Json<TakenOver>, ApiError> {
    let host = admin.host();
    let mut done = take_over(host, Takeover::Resume).await?;
    let clear = async |id| {
        let applied = saved_through(host, id).await?.position;
        ask_uploader(host, id, |it| {
            host.archiving().set_foreign_objects_aside(it, id, applied)
        })
        .await
    };
    let counts = stream::iter(admin.all_databases().await?).map(clear);
    // One database that is offline must not keep the others from going on.
    let counts: Vec<_> = counts.buffer_unordered(DATABASES_AT_ONCE).collect().await;
    done.objects_set_aside = counts.into_iter().sum::<Result<_, _>>()?;
    if let Some((history, _)) = host.archiving().archive() {
        _ = history.count_remnants().await;
    }
    Ok(Json(done))
}

async fn take_over(host: &Host, takeover: Takeover) -> Result<TakenOver, ApiError> {
    let (history, _) = host.archiving().archive().ok_or(ApiError::NoArchive)?;
    match host.archiving().take_over_archive(history, takeover).await {
        Ok(()) => Ok(TakenOver {
            url: history.bucket().url(),
            objects_set_aside: 0,
        }),
        Err(TakeoverError::Archive(error)) if !may_pass(&error) => {
            Err(ApiError::ArchiveRefused(error.to_string()))
        }
        Err(error) => Err(ApiError::Archive(error.to_string())),
    }
}

/// Whether the same request may succeed a little later.
pub(super) fn may_pass(error: &ArchiveError) -> bool {
    match error {
        ArchiveError::NotOurs { reason, .. } => *reason == Mismatch::NotShared,
        ArchiveError::Unavailable { .. } | ArchiveError::Damaged(_) => true,
        _ => false,
    }
}

pub(super) async fn flush(State(admin): Shared) -> Result<Json<serde_json::Value>, ApiError> {
    let host = admin.host();
    host.archiving().archive().ok_or(ApiError::NoArchive)?;
    let flushes = stream::iter(admin.all_databases().await?)
        .map(|id| async move { flush_one(host, id).await.map(drop) });
    let () = (flushes.buffer_unordered(DATABASES_AT_ONCE).try_collect()).await?;
    admin.require_cold_mail_in_archive().await?;
    Ok(Json(
        serde_json::json!({ "databases": host.layout().database_count() }),
    ))
}

pub(super) async fn verify(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<Json<Verification>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    host.archiving().archive().ok_or(ApiError::NoArchive)?;
    let verified = ask_uploader(host, database, |node| {
        host.archiving().verify_archive(node, database)
    });
    Ok(Json(verified.await?))
}

/// A name, its help, and how to read it.
type Figure = (&'static str, &'static str, fn(&Status) -> u64);

const GAUGES: &[Figure] = &[
    (
        "archive_restorable",
        "Whether the archive has a whole page set and the log since",
        |it| it.is_restorable.into(),
    ),
    (
        "archive_lag_bytes",
        "Committed log that a restore would lack",
        |it| it.lag_bytes,
    ),
    (
        "archive_lag_seconds",
        "The age of the oldest change that a restore would lack",
        |it| it.lag_ms / 1000,
    ),
    (
        "archive_problem",
        "Whether uploading, pruning or scrubbing fails",
        |it| it.problem.is_some().into(),
    ),
    (
        "archive_damaged_objects",
        "What the last scrub found",
        |it| it.damaged_objects,
    ),
];

/// The gauges are of the databases that this node uploads.
pub(super) fn add_metrics(registry: &mut Registry, host: &Host) {
    let Some((history, _)) = host.archiving().archive() else {
        return;
    };
    let uploaded = host.archiving().own_archive_status();
    for &(name, help, figure) in GAUGES {
        let family = Family::<[(&str, u32); 1], Gauge>::default();
        for (database, status) in &uploaded {
            let gauge = family.get_or_create(&[("database", database.0)]);
            gauge.set(figure(status) as i64);
        }
        registry.register(name, help, family);
    }
    let traffic = history.bucket().traffic();
    for (name, help, count) in [
        (
            "archive_requests",
            "Requests to the archive",
            traffic.requests,
        ),
        (
            "archive_failed_requests",
            "Those that failed",
            traffic.failed_requests,
        ),
        (
            "archive_written_bytes",
            "Bytes uploaded",
            traffic.bytes_written,
        ),
        ("archive_read_bytes", "Bytes downloaded", traffic.bytes_read),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}
