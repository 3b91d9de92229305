//! Elects one planner while there is something to plan, and has it give its orders.
//!
//! The planner remembers nothing: each round starts from the records, so another node can go on at
//! any point. Two at once would only exceed the caps, since each order is a swap of one record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use candor_cluster::{CoordinatorError, Orders, PlannerLease};
use candor_disk::DatabaseId;
use candor_planner::{
    ABSENT_TARGET_TIMEOUT, COPIES, Fleet, Health, Node, Plan, PlannedMove, Reason, Spread,
};
use candor_replica::{Move, NodeId};
use futures_util::future::{join, join_all};
use tokio::time::{sleep, timeout};

use super::{Observation, Overseer};

/// The nodes with the lowest ids that are up.
const CANDIDATES: usize = 3;
const MIN_ROUND: Duration = Duration::from_secs(1);
/// A round asks every node, so larger fleets have longer rounds.
const ROUND_PER_NODE: Duration = Duration::from_millis(20);
/// Longer than a round whose survey and orders both run into their timeouts.
const LEASE_ROUNDS: u32 = 5;
const ORDER_ROUNDS: u32 = 2;
const DISK_SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// Each is a write to the coordinator.
const PREFERENCES_PER_ROUND: usize = 128;

struct Duty {
    overseer: Overseer,
    /// The lease as last seen, and since when it has been so.
    lease: Option<(Option<PlannerLease>, Instant)>,
    surveyed_at: Instant,
}

pub(super) async fn run(overseer: Overseer) {
    let mut duty = Duty {
        overseer,
        lease: None,
        surveyed_at: Instant::now(),
    };
    loop {
        sleep(duty.round()).await;
        duty.overseer.note_links();
        if duty.rank().is_some()
            && let Err(error) = duty.serve().await
        {
            tracing::debug!(%error, "cannot plan");
        }
    }
}

impl Duty {
    fn round(&self) -> Duration {
        MIN_ROUND.max(ROUND_PER_NODE * self.overseer.0.host.node().nodes().len() as u32)
    }

    /// A site that is gone may still reach the coordinator, but no active takes its orders.
    fn is_in_use(&self, node: NodeId) -> bool {
        !(self.overseer.site_of(node)).is_some_and(|it| self.overseer.is_site_gone(&it))
    }

    /// The nodes in use that this one reaches, itself included.
    fn reached(&self) -> Vec<NodeId> {
        let host = &self.overseer.0.host;
        let mut nodes = host.node().nodes().to_vec();
        nodes.retain(|&it| host.peers().is_up(it) && self.is_in_use(it));
        nodes
    }

    /// Among the candidates.
    fn rank(&self) -> Option<usize> {
        let mut lowest = self.reached().into_iter().take(CANDIDATES);
        lowest.position(|node| node == self.overseer.0.host.me())
    }

    async fn serve(&mut self) -> Result<(), CoordinatorError> {
        let overseer = self.overseer.clone();
        let (host, coordinator) = (&overseer.0.host, &overseer.0.coordinator);
        let seen = coordinator.seen_orders().borrow().clone();
        // Only a survey shows a bad disk. With three nodes its copies would have nowhere to go.
        let interval = DISK_SURVEY_INTERVAL.min(overseer.rebuild_after() / 2);
        if host.node().nodes().len() > COPIES && self.surveyed_at.elapsed() >= interval {
            self.surveyed_at = Instant::now();
            overseer.observe(seen.clone()).await;
        }
        if self.may_have_work(&seen) && self.hold_lease().await? {
            let orders = coordinator.orders().await?;
            let Observation { fleet, plan, .. } = overseer.observe(orders.clone()).await;
            self.surveyed_at = Instant::now();
            // A drain that was cancelled during the survey would have its moves begun again.
            if !plan.begin.is_empty() && coordinator.orders().await? != orders {
                return Ok(());
            }
            self.carry_out(&fleet, &plan).await?;
        }
        Ok(())
    }

    /// From what this node knows already, so that a fleet at rest costs the coordinator nothing.
    fn may_have_work(&self, orders: &Orders) -> bool {
        let (overseer, host) = (&self.overseer, &self.overseer.0.host);
        let grace = ABSENT_TARGET_TIMEOUT.min(overseer.rebuild_after());
        let nodes = overseer.planned_nodes(host.node().nodes().iter().copied(), orders);
        let spread = Spread::of(&nodes);
        let nodes = BTreeMap::from_iter(nodes.iter().map(|it| (it.id, it)));
        let is_unwanted = |node: &Node| match node.health {
            Health::Down(time) | Health::BadDisk(time) if time >= grace => true,
            _ => node.is_draining,
        };
        let is_misplaced = |id| {
            let hosts = host
                .node()
                .hosts(id)
                .into_iter()
                .map(|it| nodes.get(&it).copied());
            // One of them has been removed.
            let Some(hosts) = hosts.collect::<Option<Vec<_>>>() else {
                return true;
            };
            let copies = &hosts[..COPIES.min(hosts.len())];
            let is_crowded =
                |(rank, &it)| (spread.crowding(it, copies[..rank].iter().copied())).is_some();
            (hosts.iter()).any(|it| is_unwanted(it) || overseer.is_beyond_repair(it.id, id))
                || copies.iter().enumerate().any(is_crowded)
                || (spread.lone_copy(copies).zip(host.node().assignment(id)))
                    .is_some_and(|(lone, record)| copies[lone].id != record.preferred())
        };
        orders.rebalancing
            || orders.evening_actives
            || (host.node().nodes().len() > COPIES
                && host.layout().database_ids().any(is_misplaced))
    }

    async fn hold_lease(&mut self) -> Result<bool, CoordinatorError> {
        let (me, term) = (self.overseer.0.host.me(), self.round() * LEASE_ROUNDS);
        let last = self.lease;
        let has_lapsed = |lease| last.is_some_and(|(it, at)| it == lease && at.elapsed() >= term);
        let host = &self.overseer.0.host;
        let reach = self.reached().len();
        // To a node that is cut off all others are down. It sees work, and can order none of it.
        if reach < 2 {
            return Ok(false);
        }
        // A holder that lacks one link cannot order that node's actives. Two of its renewals must show
        // that, since a node that has just started is not linked to all at the same moment.
        let earlier = last.and_then(|(it, _)| it).filter(|it| it.reach < reach);
        let has_lasted = |lease: PlannerLease| {
            earlier.is_some_and(|it| it.holder == lease.holder && it != lease)
        };
        let is_cut_off = |lease: PlannerLease| {
            lease.reach < reach && (!host.peers().is_up(lease.holder) || has_lasted(lease))
        };
        let may = |lease: Option<PlannerLease>| {
            has_lapsed(lease)
                || lease.map_or(self.rank() == Some(0), |it| {
                    it.holder == me || is_cut_off(it) || !self.is_in_use(it.holder)
                })
        };
        let coordinator = &self.overseer.0.coordinator;
        let lease = coordinator.claim_planner_lease(me, reach, may).await?;
        if last.is_none_or(|(it, _)| it != lease) {
            self.lease = Some((lease, Instant::now()));
        }
        let is_mine = lease.is_some_and(|it| it.holder == me);
        if is_mine && (last.and_then(|(it, _)| it)).is_none_or(|it| it.holder != me) {
            tracing::info!("this node now plans for the fleet");
        }
        Ok(is_mine)
    }

    async fn carry_out(&self, fleet: &Fleet, plan: &Plan) -> Result<(), CoordinatorError> {
        let (host, coordinator) = (&self.overseer.0.host, &self.overseer.0.coordinator);
        // Once empty, a bad disk would look like a good one, and get copies again.
        let bad = plan.begin.iter().filter(|it| it.reason == Reason::BadDisk);
        let bad = BTreeSet::from_iter(bad.map(|it| it.from));
        // A new copy takes the old one's place in the order of preference, however busy its node is.
        let upsets_actives = !plan.begin.is_empty() && !fleet.is_evening_actives;
        if plan.is_balanced || upsets_actives || !bad.is_empty() {
            let change = |orders: &mut Orders| {
                if plan.is_balanced && fleet.is_rebalancing {
                    orders.set_rebalancing(false);
                }
                orders.evening_actives = !plan.is_balanced;
                for &node in &bad {
                    orders.set_draining(node, true);
                }
                Ok::<_, CoordinatorError>(())
            };
            coordinator.change_orders(change).await?;
        }
        for &(database, node) in plan.prefer.iter().take(PREFERENCES_PER_ROUND) {
            host.steering().prefer(database, node);
        }
        for &(database, node) in plan.lead.iter().take(PREFERENCES_PER_ROUND) {
            host.steering().switchover(database, node);
        }
        let begin = async |it: &PlannedMove| {
            let (database, leaving, joining, reason) = (it.database, it.from, it.to, it.reason);
            tracing::info!(
                ?reason,
                "database {database}: moving its copy on node {leaving} to node {joining}"
            );
            if let Err(refusal) = host
                .steering()
                .move_copy(database, Move { leaving, joining })
                .await
            {
                tracing::warn!("database {database}: {refusal}");
            }
        };
        let cancel = async |&database: &DatabaseId| {
            tracing::info!(
                "database {database}: cancelling a move that cannot finish, or can wait"
            );
            _ = host.steering().cancel_move(database).await;
        };
        let cap = self.overseer.policy().moves_in_fleet as usize;
        let orders = join(
            join_all(plan.begin.iter().map(begin)),
            join_all(plan.cancel.iter().take(cap).map(cancel)),
        );
        // The next round sees which orders were recorded, and repeats the others.
        _ = timeout(self.round() * ORDER_ROUNDS, orders).await;
        Ok(())
    }
}
