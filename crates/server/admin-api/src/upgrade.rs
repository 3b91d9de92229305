//! Where an upgrade stands, and finishing it: `docs/operating/upgrading.md`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use candor_cluster::{Build, Orders};
use candor_disk::DatabaseId;
use candor_mail::{Answer, Change, LOWEST_SERVED_LEVEL, Operation, Query, is_too_old_to_serve};
use candor_replica::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::status::{ClusterStatus, DatabaseState, NodeStatus};
use super::{Admin, ApiError, Shared};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const HEARING_TIMEOUT: Duration = Duration::from_secs(10);
const HEARING_POLL_PAUSE: Duration = Duration::from_millis(100);
const RAISING_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// From this level on, a cluster marks how high its UIDVALIDITYs have been.
const VALIDITY_MARKS_LEVEL: u64 = 5;

#[derive(Serialize, Deserialize)]
pub struct Upgrade {
    /// The cluster's format level.
    pub level: u64,
    pub nodes: Vec<NodeStatus>,
    /// Those that are below `level`, and follow with their next change.
    pub databases_behind: Vec<DatabaseId>,
    /// Those that did not answer.
    pub databases_unknown: Vec<DatabaseId>,
    /// Those whose mailboxes are being converted in the background.
    pub databases_converting: Vec<DatabaseId>,
}

pub(super) async fn show(State(admin): Shared) -> Json<Upgrade> {
    Json(survey(&admin, admin.host().node().level()).await)
}

pub(super) async fn finish(State(admin): Shared) -> Result<Json<Upgrade>, ApiError> {
    let status = admin.status().await;
    let builds = status.nodes.iter().filter_map(|node| node.build_level);
    let level = builds.max().unwrap_or_default();
    if let Some(id) = raise_cluster(&admin, &status, level).await? {
        return Err(ApiError::SpellingsUnsaved(id));
    }
    Ok(Json(survey(&admin, level).await))
}

/// Raises a cluster that an earlier release left below the lowest level at which mail is served.
/// It ends this node instead if older nodes are serving that cluster, since they can finish their own upgrade.
pub(super) async fn reach_served_level(admin: Arc<Admin>) {
    let (host, mut last_problem) = (admin.host(), String::new());
    while !host.node().has_served_level() {
        sleep(RAISING_RETRY_PAUSE).await;
        if !is_too_old_to_serve(host.node().level()) {
            continue;
        }
        // This node's folder may be an old copy, or may have lost its note of the level.
        let Ok(orders) = admin.coordinator.orders().await else {
            continue;
        };
        let status = admin.status().await;
        let known = status.nodes.iter().filter_map(|it| it.level);
        let level = known.fold(orders.levels.cluster, u64::max);
        if !is_too_old_to_serve(level) {
            continue;
        }
        let is_older = |it: &&NodeStatus| it.build_level.is_some_and(|it| it < Build::this().level);
        let older = Vec::from_iter(status.nodes.iter().filter(is_older).map(|it| it.id.0));
        if !older.is_empty() {
            return host.node().give_up(format!(
                "the cluster is at format level {level}, at which this release serves no mail, and nodes \
                 {older:?} run an older release. Start that release on this node again, run `candor \
                 upgrade finish`, and then upgrade this node"
            ));
        }
        // One node is enough to survey the accounts. It has to be up in any case.
        let first = status.nodes.iter().find(|it| it.up);
        if first.is_some_and(|it| it.id == host.me())
            && let Err(error) = raise_cluster(&admin, &status, LOWEST_SERVED_LEVEL).await
            && error.to_string() != last_problem
        {
            last_problem = error.to_string();
            tracing::warn!("mail waits until the cluster has left format level {level}: {error}");
        }
    }
}

/// The swap in the coordinator decides. All that follows it happens by itself too, only later.
/// Returns a database whose spellings are still to be saved, since it has lost a page.
async fn raise_cluster(
    admin: &Admin,
    status: &ClusterStatus,
    level: u64,
) -> Result<Option<DatabaseId>, ApiError> {
    let refuse_if = |what: &str, applies: &dyn Fn(&NodeStatus) -> bool| {
        let nodes = Vec::from_iter(status.nodes.iter().filter(|it| applies(it)).map(|it| it.id));
        nodes
            .is_empty()
            .then_some(())
            .ok_or_else(|| refusal(&nodes, what))
    };
    let raise = |orders: &mut Orders| {
        if orders.levels.cluster >= level {
            return Ok(());
        }
        refuse_if("are down; start or remove them", &|node| !node.up)?;
        refuse_if("run an older release", &|node| {
            node.build_level < Some(level)
        })?;
        if let Some(waiting) = status
            .databases
            .iter()
            .find(|it| it.state != DatabaseState::Online)
        {
            let problem = format!("database {} is not online", waiting.id);
            return Err(ApiError::CannotFinishUpgrade(problem));
        }
        // A node may have been added since the status was taken.
        let mut members = Vec::from_iter(status.nodes.iter().map(|node| node.id));
        members.extend(orders.members.added.keys());
        members.retain(|node| !orders.members.removed.contains(node));
        (orders.levels.finish(level, &members))
            .map_err(|nodes| refusal(&nodes, "have not told the coordinator of their release yet"))
    };
    let mut trial = admin.coordinator.orders().await?;
    let before = admin.host().node().level().max(trial.levels.cluster);
    raise(&mut trial)?;
    if before < VALIDITY_MARKS_LEVEL {
        admin.mark_upgrade_from(before).await?;
        admin.start_accounts_above_freed_names().await?;
    }
    let is_pass_due = before < candor_mail::SPELLING_NOTES_LEVEL || trial.levels.lacks_spellings;
    let unspelled = match is_pass_due {
        true => note_spellings(admin, status).await?,
        false => None,
    };
    let finish = |orders: &mut Orders| {
        if is_pass_due {
            orders.levels.lacks_spellings = unspelled.is_some();
        }
        raise(orders).map(|()| crate::tokens::seal_older_tokens(admin, orders))
    };
    admin.coordinator.change_orders(finish).await?;
    ask_all(admin, Operation::Change(Change::RaiseLevel { to: level })).await;
    _ = timeout(HEARING_TIMEOUT, await_nodes(admin, level)).await;
    let notes = admin.host().order_notes();
    if before < candor_mail::OPERATORS_WORD_LEVEL && level >= candor_mail::OPERATORS_WORD_LEVEL {
        notes.mark_earlier_notes_as_incomplete().await;
    }
    notes.renew_all_safeguards().await;
    Ok(unspelled)
}

/// A lost page may never come back, so no upgrade waits for it. Returns a database that it has kept from being read.
async fn note_spellings(
    admin: &Admin,
    status: &ClusterStatus,
) -> Result<Option<DatabaseId>, ApiError> {
    let unread = admin.note_all_spellings().await;
    for &id in &unread {
        let database = status.databases.iter().find(|it| it.id == id);
        let report = match database.and_then(|it| it.active) {
            Some(active) => admin.host().peers().report(active).await,
            None => None,
        };
        if !report.is_some_and(|it| it.quarantines.contains_key(&id)) {
            let problem =
                format!("the spellings of database {id}'s addresses could not be saved; try again");
            return Err(ApiError::CannotFinishUpgrade(problem));
        }
    }
    Ok(unread.first().copied())
}

/// Until no node that answers is below the level, so that what the operator does next holds on all.
async fn await_nodes(admin: &Admin, level: u64) {
    let host = admin.host();
    let hears = async |node| {
        while host
            .peers()
            .report(node)
            .await
            .is_some_and(|it| it.level < level)
        {
            sleep(HEARING_POLL_PAUSE).await;
        }
    };
    join_all(host.node().nodes().iter().copied().map(hears)).await;
}

fn refusal(nodes: &[NodeId], what: &str) -> ApiError {
    let numbers = Vec::from_iter(nodes.iter().map(|node| node.0));
    ApiError::CannotFinishUpgrade(format!("nodes {numbers:?} {what}"))
}

async fn survey(admin: &Admin, level: u64) -> Upgrade {
    let (status, answers, conversions) = tokio::join!(
        admin.status(),
        ask_all(admin, Operation::Query(Query::Level)),
        ask_all(admin, Operation::Query(Query::Converting))
    );
    let (mut databases_behind, mut databases_unknown) = (Vec::new(), Vec::new());
    for (id, answer) in answers {
        match answer {
            Some(Answer::Level(its)) => databases_behind.extend((its < level).then_some(id)),
            _ => databases_unknown.push(id),
        }
    }
    let converting = conversions
        .into_iter()
        .filter(|(_, it)| *it == Some(Answer::Converting(true)));
    Upgrade {
        databases_converting: converting.map(|(id, _)| id).collect(),
        level,
        nodes: status.nodes,
        databases_behind,
        databases_unknown,
    }
}

async fn ask_all(admin: &Admin, operation: Operation) -> Vec<(DatabaseId, Option<Answer>)> {
    let host = admin.host();
    let ask = async |id| {
        let answer = timeout(
            ANSWER_TIMEOUT,
            host.calls().ask_database(id, operation.clone()),
        )
        .await;
        (id, answer.ok().and_then(Result::ok))
    };
    join_all(host.layout().database_ids().map(ask)).await
}
