//! Drains, rebalancing, their progress, and whether a node may be stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use candor_cluster::Orders;
use candor_disk::DatabaseId;
use candor_operations::oversight;
use candor_planner::check_drain;
use candor_replica::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::status::MoveStatus;
use super::{Admin, ApiError, Shared};
use crate::overseer::Observation;

const RECORDS_TIMEOUT: Duration = Duration::from_secs(5);
const RECORDS_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub struct FleetStatus {
    /// The node that plans, or last did.
    pub planner: Option<NodeId>,
    pub rebalancing: bool,
    pub nodes: Vec<NodeLoad>,
    pub moves: Vec<MoveUnderWay>,
    /// Moves that are wanted and have not begun. Rebalancing finds its moves a few at a time.
    pub queued: usize,
    pub blocked: Vec<BlockedMove>,
}

#[derive(Serialize, Deserialize)]
pub struct NodeLoad {
    pub id: NodeId,
    pub rack: String,
    pub site: Option<String>,
    pub up: bool,
    pub draining: bool,
    /// With those that are moving to it.
    pub copies: usize,
    /// As in the status.
    #[serde(default)]
    pub old_copies: Vec<DatabaseId>,
    /// For how many databases it is a stand-in.
    #[serde(default)]
    pub stands_in: usize,
    pub actives: usize,
    /// The databases that are active here when all is well.
    pub preferred: usize,
}

#[derive(Serialize, Deserialize)]
pub struct MoveUnderWay {
    pub database: DatabaseId,
    #[serde(flatten)]
    pub status: MoveStatus,
}

/// A copy that should leave its node, and cannot yet.
#[derive(Serialize, Deserialize)]
pub struct BlockedMove {
    pub database: DatabaseId,
    pub node: NodeId,
    pub reason: String,
}

#[derive(Serialize, Deserialize)]
pub struct StopVerdict {
    pub safe: bool,
    pub reasons: Vec<String>,
}

type Answer<T> = Result<Json<T>, ApiError>;

pub(super) async fn show(State(admin): Shared) -> Answer<FleetStatus> {
    let orders = standing_orders(&admin).await?;
    // Else a node that got its copies by moves would pass for drained.
    let (host, databases) = (admin.host(), admin.all_databases().await?);
    let has_records = async {
        while databases
            .iter()
            .any(|&id| host.node().assignment(id).is_none())
        {
            sleep(RECORDS_POLL_INTERVAL).await;
        }
    };
    (timeout(RECORDS_TIMEOUT, has_records).await).map_err(|_| ApiError::LacksRecords(host.me()))?;
    let planner = admin.coordinator.planner_lease().await?.map(|it| it.holder);
    let Observation {
        fleet,
        plan,
        moves,
        old_copies,
    } = admin.overseer.observe(orders).await;
    let load = |node: &candor_planner::Node| NodeLoad {
        id: node.id,
        rack: admin.overseer.rack_of(node.id),
        site: admin.overseer.site_of(node.id),
        up: node.is_up(),
        draining: node.is_draining,
        copies: 0,
        stands_in: host.stand_ins().databases_with_stand_in(node.id).len(),
        old_copies: old_copies.get(&node.id).cloned().unwrap_or_default(),
        actives: 0,
        preferred: 0,
    };
    let mut nodes = BTreeMap::from_iter(fleet.nodes.iter().map(|it| (it.id, load(it))));
    let mut count = |node, figure: fn(&mut NodeLoad) -> &mut usize| {
        nodes.entry(node).and_modify(|it| *figure(it) += 1);
    };
    for database in &fleet.databases {
        for node in (database.copies.into_iter()).chain(database.moving.map(|(_, to)| to)) {
            count(node, |it| &mut it.copies);
        }
        count(database.preferred, |it| &mut it.preferred);
        if let Some(active) = database.active {
            count(active, |it| &mut it.actives);
        }
    }
    let moves = moves.into_iter();
    let blocked = plan
        .blocked
        .iter()
        .map(|&(database, node, why)| BlockedMove {
            database,
            node,
            reason: why.to_string(),
        });
    Ok(Json(FleetStatus {
        planner,
        rebalancing: fleet.is_rebalancing,
        nodes: nodes.into_values().collect(),
        moves: (moves.map(|(database, status)| MoveUnderWay { database, status })).collect(),
        queued: plan.begin.len() + plan.queued.len(),
        blocked: blocked.collect(),
    }))
}

/// With those that a restored coordinator has forgotten, and is about to be told again.
pub(super) async fn standing_orders(admin: &Admin) -> Result<Orders, ApiError> {
    Ok(oversight::standing_orders(&admin.overseer).await?)
}

pub(super) async fn give_order(
    admin: &Admin,
    change: impl FnMut(&mut Orders) -> Result<(), ApiError>,
) -> Result<Orders, ApiError> {
    oversight::give_order(&admin.overseer, change).await
}

/// Answers once the order is recorded.
pub(super) async fn drain(State(admin): Shared, Path(id): Path<u32>) -> Answer<Orders> {
    let node = admin.node(id)?;
    let mut fleet = admin.overseer.observe(Orders::default()).await.fleet;
    // Checked within the swap, or two drains at once could each count on the other's node.
    let change = |orders: &mut Orders| {
        if !orders.set_draining(node, true) {
            return Ok(());
        }
        (fleet.nodes.iter_mut())
            .for_each(|it| it.is_draining = orders.draining.contains(&it.id) || it.is_site_gone);
        check_drain(&fleet, node).map_err(|refusal| ApiError::CannotDrain(node, refusal))
    };
    Ok(Json(give_order(&admin, change).await?))
}

/// The copies that have left stay where they are now.
pub(super) async fn cancel_drain(State(admin): Shared, Path(id): Path<u32>) -> Answer<Orders> {
    let (host, node) = (admin.host(), admin.node(id)?);
    let mut was_draining = false;
    let change = |orders: &mut Orders| {
        was_draining |= orders.set_draining(node, false);
        Ok::<_, ApiError>(())
    };
    let orders = give_order(&admin, change).await?;
    let is_leaving = |&id: &DatabaseId| {
        let moving = host.node().assignment(id).and_then(|it| it.moving);
        was_draining && moving.is_some_and(|it| it.leaving == node)
    };
    let leaving = host.layout().database_ids().filter(is_leaving);
    // A move that is not stopped in time finishes, which harms nothing.
    join_all(leaving.map(|id| host.steering().cancel_move(id))).await;
    Ok(Json(orders))
}

pub(super) async fn rebalance(State(admin): Shared, is_wanted: bool) -> Answer<Orders> {
    let change = |orders: &mut Orders| {
        orders.set_rebalancing(is_wanted);
        Ok::<_, ApiError>(())
    };
    Ok(Json(give_order(&admin, change).await?))
}
