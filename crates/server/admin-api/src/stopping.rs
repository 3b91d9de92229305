//! Whether a node may be stopped. A yes rests only on what was read for this very answer.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, State};
use candor_cluster::{CoordinatorError, Orders};
use candor_disk::DatabaseId;
use candor_planner::{COPIES, Fleet, stop_risks};
use candor_replica::{CoordinatorRequest, NodeId};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::fleet::StopVerdict;
use crate::status::Survey;
use crate::{Admin, ApiError, Shared};

const READS_AT_ONCE: usize = 32;

pub(super) async fn judge(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<Json<StopVerdict>, ApiError> {
    let (host, node, nodes) = (admin.host(), admin.node(id)?, admin.host().node().nodes());
    let unknown = admin.all_databases().await.err();
    let observing = admin.overseer.observe(Orders::default());
    let (observation, survey) = tokio::join!(observing, Survey::take(host, &nodes));
    let fleet = observation.fleet;
    let mut reasons = admin.overseer.obstacles_of_sites(node);
    reasons.extend(stop_risks(&fleet, node).iter().map(ToString::to_string));
    let (obstacles, recorded) = tokio::join!(
        admin.overseer.obstacles_without(node, &fleet),
        obstacles_on_record(&admin, node, &fleet, &survey)
    );
    reasons.extend(obstacles);
    reasons.extend(recorded.unwrap_or_else(|it| vec![no_failover(it)]));
    reasons.extend(unknown.map(|it| it.to_string()));
    let safe = reasons.is_empty();
    Ok(Json(StopVerdict { safe, reasons }))
}

fn no_failover(why: impl std::fmt::Display) -> String {
    format!("no database could fail over: {why}")
}

/// The databases of which anything suggests that the node has a copy. If it is silent, all.
fn databases_of(node: NodeId, fleet: &Fleet, survey: &Survey) -> Vec<DatabaseId> {
    let all = (0..).map(DatabaseId).zip(&fleet.databases);
    let held = all.filter(|(id, database)| {
        database.copies.contains(&node)
            || (survey.report(node)).is_none_or(|it| it.copies.contains_key(id))
    });
    held.map(|(id, _)| id).collect()
}

/// Reads the records of the node's databases anew. `fleet` counts only where it agrees with them.
async fn obstacles_on_record(
    admin: &Admin,
    node: NodeId,
    fleet: &Fleet,
    survey: &Survey,
) -> Result<Vec<String>, CoordinatorError> {
    let read = async |id| {
        let reply = admin.coordinator.ask(id, CoordinatorRequest::Read).await;
        reply.map(|it| (id, it.assignment))
    };
    let reading = stream::iter(databases_of(node, fleet, survey)).map(read);
    let records: Vec<_> = reading.buffered(READS_AT_ONCE).try_collect().await?;
    let (me, mut obstacles) = (admin.host().me(), Vec::new());
    for (id, record) in &records {
        let known = BTreeSet::from(fleet.databases[id.0 as usize].copies);
        if known != BTreeSet::from_iter(record.copies.iter().copied()) {
            obstacles.push(format!(
                "node {me} has not yet heard where the copies of database {id} are"
            ));
        } else if record.doubted && known.contains(&node) {
            obstacles.push(format!(
                "database {id} could not fail over until its active has written its record to the coordinator"
            ));
        }
    }
    let mut own = records.iter().filter(|(_, it)| it.copies.contains(&node));
    if own.clone().next().is_some() {
        obstacles.extend(admin.coordinator.write_problem().map(no_failover));
    }
    let nodes = admin.host().node().nodes();
    let can_vote =
        |it: NodeId| it != node && survey.report(it).is_some_and(|it| it.no_vote.is_none());
    let votes = nodes.iter().filter(|&&it| can_vote(it)).count();
    if nodes.len() > COPIES && 2 * votes < nodes.len() && own.any(|(_, it)| !it.waives_votes) {
        let all = nodes.len();
        obstacles.push(no_failover(format!(
            "only {votes} of the {all} nodes could vote"
        )));
    }
    Ok(obstacles)
}
