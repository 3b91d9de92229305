//! Gives the cluster more databases, and tells how far their slots have moved.

pub mod archived;
mod databases;
pub mod duties;
mod first_actives;
pub mod listing;
pub mod plans;

use std::time::Duration;

use candor_cluster::{AddedDatabase, Orders};
use candor_disk::DatabaseId;
use candor_mail::{Operation, Query, Refusal, SlotRange};
use candor_mover::{MoveError, Mover};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::oversight::standing_orders;
use crate::validity_marks::mark_growth;
use crate::{OperationError, Oversight};
use databases::HostDatabases;

/// Each is listed in one record of the coordinator, and in one file of each node.
const MAX_DATABASES: u32 = 16_384;
/// Five times what a server is meant for. Each copy takes its log's size at once, so this is what
/// stops a mistyped number, which nothing could take back.
const MAX_COPIES_PER_NODE: u32 = 240;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grow {
    pub to: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Growth {
    pub databases: u32,
    pub growing: bool,
    /// These two are absent while some database does not answer.
    pub slots_to_move: Option<u32>,
    /// Those whose accounts have moved, and are still at their sources too.
    pub slots_to_clear: Option<u32>,
    /// What the last try ran into. It is tried again by itself.
    pub problem: Option<String>,
    /// All is done but for the slots of mailboxes in quarantine. They follow by themselves.
    #[serde(default)]
    pub awaits_quarantine: bool,
}

pub async fn progress(overseer: &impl Oversight) -> Result<Growth, OperationError> {
    let orders = standing_orders(overseer).await?;
    overseer.learn(&orders.members);
    let reports = timeout(PROGRESS_TIMEOUT, mover(overseer).reports()).await;
    let reports = reports.ok().and_then(Result::ok);
    let tables: Option<Vec<_>> = match orders.members.added_databases.is_empty() {
        true => Some(Vec::new()),
        false => {
            (reports.as_ref()).and_then(|all| all.iter().map(|it| it.table.as_ref()).collect())
        }
    };
    Ok(Growth {
        databases: overseer.host().layout().database_count(),
        growing: orders.growing_to.is_some(),
        slots_to_move: (tables.as_ref()).map(|it| {
            mover(overseer)
                .moves_left(it)
                .iter()
                .map(|it| it.slots.count())
                .sum()
        }),
        slots_to_clear: tables.as_ref().map(|tables| {
            let runs = tables.iter().flat_map(|it| it.within(SlotRange::ALL));
            runs.filter(|it| it.1.is_kept())
                .map(|it| it.0.count())
                .sum()
        }),
        problem: orders.growth_problem,
        awaits_quarantine: orders.growth_awaits_quarantine,
    })
}

/// Returns once the order is recorded. With the present number, it only evens the slots out.
pub async fn grow(overseer: &impl Oversight, to: u32) -> Result<(), OperationError> {
    let (host, mover) = (overseer.host(), mover(overseer));
    overseer.host().node().await_level().await?;
    let layout = host.layout();
    overseer.learn(&overseer.host().node().coordinator().orders().await?.members);
    let known = overseer.membership();
    let present = layout.databases + known.added_databases.len() as u32;
    check_number(overseer, present, to)?;
    let mut added = place(overseer, to - present).await?;
    if let Some(mut plan) = plans::with(layout, &known.added_databases) {
        plan.share_out(DatabaseId(present), to);
        plans::store(plan, &mut added);
    }

    let reports = mover.reports().await.map_err(cannot_grow)?;
    require_confirmed_accounts(overseer).await?;
    // Read after the reports: no database in one of those timelines can have given a slot away.
    let has_grown = !overseer
        .host()
        .node()
        .coordinator()
        .orders()
        .await?
        .members
        .added_databases
        .is_empty();
    if !has_grown && known.added_databases.is_empty() {
        if added.is_empty() {
            return Ok(());
        }
        mover.prepare(&reports).await.map_err(cannot_grow)?;
    }
    mark_growth(overseer).await?;
    let wanted = [&known.added_databases[..], &added].concat();
    let change = |orders: &mut Orders| {
        if !wanted.starts_with(&orders.members.added_databases) {
            return Err(cannot_grow("another order has just added databases"));
        }
        orders.members.added_databases.clone_from(&wanted);
        orders.recall(&known);
        orders.set_growing_to(Some(to));
        orders.growth_awaits_quarantine = false;
        Ok(())
    };
    let orders = overseer
        .host()
        .node()
        .coordinator()
        .change_orders(change)
        .await?;
    overseer.save(&orders).await;
    tracing::info!("the cluster grows from {present} to {to} databases");
    Ok(())
}

fn mover(overseer: &impl Oversight) -> Mover<HostDatabases> {
    Mover(HostDatabases(
        overseer.host().clone(),
        overseer.host().node().coordinator().clone(),
    ))
}

fn cannot_grow(why: impl ToString) -> OperationError {
    OperationError::CannotGrow(why.to_string())
}

fn check_number(overseer: &impl Oversight, present: u32, to: u32) -> Result<(), OperationError> {
    let nodes = overseer.host().node().nodes().len() as u32;
    let most = MAX_DATABASES.min(nodes * MAX_COPIES_PER_NODE / candor_planner::COPIES as u32);
    if to < present {
        return Err(cannot_grow(format!(
            "it has {present} databases, and cannot have fewer"
        )));
    }
    if to > most.max(present) {
        return Err(cannot_grow(format!(
            "{nodes} nodes take at most {most} databases"
        )));
    }
    Ok(())
}

async fn place(
    overseer: &impl Oversight,
    count: u32,
) -> Result<Vec<AddedDatabase>, OperationError> {
    let orders = standing_orders(overseer).await?;
    let fleet = overseer.fleet(orders).await;
    // Each saves the new list, so that no restore of the coordinator can bring a shorter one back.
    if let Some(node) = fleet.nodes.iter().find(|it| count > 0 && !it.is_up()) {
        return Err(cannot_grow(format!(
            "node {} is down; bring it back or remove it",
            node.id
        )));
    }
    let bytes = overseer.host().layout().log_bytes;
    let placed = candor_planner::place_new(&fleet, count as usize, bytes);
    let placed =
        placed.ok_or_else(|| cannot_grow("fewer than three racks have a sound node with room"))?;
    let is_restored = false;
    Ok((placed.into_iter().map(|copies| AddedDatabase {
        copies,
        is_restored,
        slots: None,
    }))
    .collect())
}

async fn require_confirmed_accounts(overseer: &impl Oversight) -> Result<(), OperationError> {
    let (host, query) = (overseer.host(), Operation::Query(Query::AccountsConfirmed));
    let answers = join_all(
        host.layout()
            .database_ids()
            .map(|id| host.calls().ask_database(id, query.clone())),
    );
    match (answers.await.iter()).position(|it| *it == Err(Refusal::AccountsInDoubt)) {
        Some(id) => Err(cannot_grow(MoveError::AccountsInDoubt(DatabaseId(
            id as u32,
        )))),
        None => Ok(()),
    }
}
