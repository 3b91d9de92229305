//! Activates a database that waits, at the price of whatever the missing copies alone hold.

mod orders;

use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::{Loss, NodeId};
use candor_store::Epoch;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::survey::{DatabaseState, Survey};
use crate::validity_marks::give_up_marked_validities;
use crate::{OperationError, Oversight};
use orders::OrderKeeper;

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
    /// How much more log the stand-ins have. It is kept too, if their nodes stay up.
    #[serde(default)]
    pub bytes_on_stand_ins: u64,
    /// Folders of earlier copies, which the forcing does not use, and which may hold what it gives up.
    #[serde(default)]
    pub old_copies: Vec<(NodeId, String)>,
    /// Set once the database is online.
    pub activated: Option<Activated>,
}

impl ForceReport {
    /// Whether something is known to be lost, and not merely unproved.
    pub fn has_known_loss(&self) -> bool {
        let loss = &self.loss;
        loss.known_commit > loss.kept + self.bytes_on_stand_ins
            || (loss.published_epoch > loss.kept_epoch && self.bytes_on_stand_ins == 0)
            || loss.lacks_pages
    }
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

pub async fn force(
    overseer: &impl Oversight,
    database: DatabaseId,
    order: ForceActivate,
) -> Result<ForceReport, OperationError> {
    let host = overseer.host();
    let ForceActivate {
        accept_data_loss,
        without_archive,
    } = order;
    let mut report = assess(host, database).await?;
    if accept_data_loss {
        let floor = host.archiving().archived_timeline(database).await;
        let floor = floor.or(without_archive.then_some(Epoch(0))).ok_or_else(|| {
            OperationError::CannotForce(format!(
                "the archive does not answer or is not mounted, so database {database} could get a \
                 lower timeline than one that is archived, and restores would give that one's mail. \
                 Bring the archive back, or add --without-archive"
            ))
        })?;
        let of_sources = overseer.membership().highest_source_timeline;
        let floor = floor.max(of_sources.unwrap_or_default());
        OrderKeeper::of(host)
            .keep_orders_through_forcing(database, &report.loss)
            .await?;
        give_up_marked_validities(overseer).await?;
        report.activated = Some(activate(host, database, &report.loss, floor).await?);
    }
    Ok(report)
}

async fn assess(host: &Host, database: DatabaseId) -> Result<ForceReport, OperationError> {
    let survey = Survey::of_database(host, database).await;
    let status = survey.describe(host, database);
    let refuse = |why: String| OperationError::CannotForce(format!("database {database} {why}"));
    let (DatabaseState::Waiting, Some(reason)) = (status.state, status.reason) else {
        return Err(refuse(format!("is {}, and does not wait", status.state)));
    };
    let losses = (survey.open_copies(database))
        .filter_map(|(node, copy)| Some((node, copy.loss.as_deref()?)));
    let best = losses.max_by_key(|(_, loss)| (loss.answering.len(), loss.kept_epoch, loss.kept));
    let (node, loss) = best.ok_or_else(|| {
        refuse(format!(
            "waits because {reason}. Forcing it would not help: it needs the coordinator, and a \
 second copy, for which an empty data folder will do"
        ))
    })?;
    let sites = host.stand_ins().sites();
    if let [node] = loss.answering[..]
        && !loss.missing.iter().all(|&it| sites.is_gone(it))
    {
        return Err(refuse(format!(
            "has only the copy on node {node} left, and mail is saved only once two copies have \
             it. Start another of its nodes, if need be with an empty data folder, and try again"
        )));
    }
    if let Some(record) = survey.record(host, database)
        && record.serves_alone()
        && loss.missing.contains(&record.active)
    {
        return Err(refuse(format!(
            "was last served by the copy on node {} alone, which no other copy can stop. Start that \
             node, if need be with an empty data folder, and try again",
            record.active
        )));
    }
    let kept = host.steering().kept_with_stand_ins(node, database).await;
    Ok(ForceReport {
        bytes_on_stand_ins: kept.map_or(0, |it| it - loss.kept),
        database,
        reason,
        loss: loss.clone(),
        old_copies: old_copies(&survey, host.node().hosts(database), database),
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
) -> Result<Activated, OperationError> {
    let keep =
        async |&node: &NodeId| match host.set_aside().keep_evidence(node, database, loss).await {
            Ok(path) => Ok(path.map(|path| (node, path))),
            Err(why) => Err(OperationError::CannotForce(format!(
                "node {node} could not keep what database {database} would give up: {why}"
            ))),
        };
    let evidence = try_join_all(loss.with_evidence.iter().map(keep)).await?;
    let evidence = evidence.into_iter().flatten().collect();
    let is_confirmed = (host.steering().force(database, loss, floor).await).map_err(|why| {
        OperationError::CannotForce(format!("database {database} was not forced: {why}"))
    })?;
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
    Err(match is_confirmed {
        true => OperationError::ForceUnfinished(database),
        false => OperationError::ForceUnconfirmed(database),
    })
}
