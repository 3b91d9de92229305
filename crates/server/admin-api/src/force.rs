//! Activates a database that waits, at the price of whatever the missing copies alone hold.

use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::{Loss, NodeId};
use candor_store::Epoch;
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::status::{DatabaseState, Survey};
use super::{ApiError, Shared};

/// Longer than the copies act on an order, with their last attempt.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(25);
const POLL_EVERY: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForceActivate {
    /// Without it, nothing is changed.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// Go on though the archive cannot tell of earlier forcings.
    #[serde(default)]
    pub without_archive: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ForceReport {
    pub database: DatabaseId,
    /// Why it waits, or did.
    pub reason: String,
    pub loss: Loss,
    /// Folders of earlier copies, which the forcing does not use, and which may hold what it gives up.
    #[serde(default)]
    pub old_copies: Vec<(NodeId, String)>,
    /// Set once the database is online.
    pub activated: Option<Activated>,
}

#[derive(Serialize, Deserialize)]
pub struct Activated {
    pub active: NodeId,
    pub epoch: Epoch,
    /// Where each node has kept what its copy held beyond the kept log.
    pub evidence: Vec<(NodeId, String)>,
    /// It has yet to compare its slots with every other database's.
    #[serde(default)]
    pub awaits_others: bool,
}

pub(super) async fn run(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<ForceReport>, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    let ForceActivate {
        accept_data_loss,
        without_archive,
    } = parse_body(&body)?;
    let mut report = assess(host, database).await?;
    if accept_data_loss {
        let floor = host.archived_timeline(database).await;
        let floor = floor.or(without_archive.then_some(Epoch(0))).ok_or_else(|| {
            ApiError::CannotForce(format!(
                "the archive does not answer or is not mounted, so database {database} could get a \
                 lower timeline than one that is archived, and restores would give that one's mail. \
                 Bring the archive back, or add --without-archive"
            ))
        })?;
        let of_sources = admin.overseer.membership().highest_source_timeline;
        let floor = floor.max(of_sources.unwrap_or_default());
        admin
            .keep_orders_through_forcing(database, &report.loss)
            .await?;
        admin.give_up_marked_validities().await?;
        report.activated = Some(activate(host, database, &report.loss, floor).await?);
        host.log_taken_names(database).await;
    }
    Ok(Json(report))
}

async fn assess(host: &Host, database: DatabaseId) -> Result<ForceReport, ApiError> {
    let survey = Survey::of_database(host, database).await;
    let status = survey.describe(host, database);
    let refuse = |why: String| ApiError::CannotForce(format!("database {database} {why}"));
    let (DatabaseState::Waiting, Some(reason)) = (status.state, status.reason) else {
        return Err(refuse(format!("is {}, and does not wait", status.state)));
    };
    let losses = (survey.open_copies(database)).filter_map(|(_, copy)| copy.loss.as_deref());
    let best = losses.max_by_key(|loss| (loss.answering.len(), loss.kept_epoch, loss.kept));
    let loss = best.ok_or_else(|| {
        refuse(format!(
            "waits because {reason}. Forcing it would not help: it needs the coordinator, and a \
 second copy, for which an empty data folder will do"
        ))
    })?;
    if let [node] = loss.answering[..] {
        return Err(refuse(format!(
            "has only the copy on node {node} left, and mail is saved only once two copies have \
             it. Start another of its nodes, if need be with an empty data folder, and try again"
        )));
    }
    Ok(ForceReport {
        database,
        reason,
        loss: loss.clone(),
        old_copies: old_copies(&survey, host.hosts(database), database),
        activated: None,
    })
}

fn old_copies(survey: &Survey, nodes: Vec<NodeId>, database: DatabaseId) -> Vec<(NodeId, String)> {
    let mut found = Vec::new();
    for node in nodes {
        let disks = survey.report(node).into_iter().flat_map(|it| &it.disks);
        let holders = disks.filter(|it| it.old_copies.contains(&database));
        found.extend(holders.map(|it| (node, format!("{}/db{database}", it.path))));
    }
    found
}

async fn activate(
    host: &Host,
    database: DatabaseId,
    loss: &Loss,
    floor: Epoch,
) -> Result<Activated, ApiError> {
    let keep = async |&node: &NodeId| match host.keep_evidence(node, database, loss).await {
        Ok(path) => Ok(path.map(|path| (node, path))),
        Err(why) => Err(ApiError::CannotForce(format!(
            "node {node} could not keep what database {database} would give up: {why}"
        ))),
    };
    let evidence = try_join_all(loss.with_evidence.iter().map(keep)).await?;
    let evidence = evidence.into_iter().flatten().collect();
    join_all((loss.answering.iter()).map(|&node| host.force(node, database, loss, floor))).await;
    let ordered = Instant::now();
    while ordered.elapsed() < ACTIVATION_TIMEOUT {
        let status = (Survey::of_database(host, database).await).describe(host, database);
        if let Some(active) = status.active {
            let epoch = status.epoch;
            return Ok(Activated {
                active,
                epoch,
                evidence,
                awaits_others: host.layout().added.count() > 0,
            });
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
    Err(ApiError::ForceUnfinished(database))
}
