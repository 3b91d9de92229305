//! From links, reports and the coordinator's records to what the planner is told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use candor_cluster::Orders;
use candor_disk::DatabaseId;
use candor_host::{CopyReport, NodeReport};
use candor_planner::{COPIES, Database, Fleet, Health, Plan};
use candor_replica::{Assignment, NodeId};
use candor_store::PAGE_BYTES;
use parking_lot::Mutex;

use super::Overseer;
use super::outages::Outages;
use crate::status::{CopyState, MoveStatus, Survey};

pub struct Observation {
    pub fleet: Fleet,
    pub plan: Plan,
    pub moves: Vec<(DatabaseId, MoveStatus)>,
    pub old_copies: BTreeMap<NodeId, Vec<DatabaseId>>,
}

impl Overseer {
    /// Asks every node, which takes a second at most.
    pub async fn observe(&self, orders: Orders) -> Observation {
        let survey = Survey::take(&self.0.host, &self.0.host.node().nodes()).await;
        let overseer = self.clone();
        // For a large fleet this is too long to do among the sessions.
        let work = tokio::task::spawn_blocking(move || overseer.conclude(&survey, &orders));
        match work.await {
            Ok(observation) => observation,
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    pub(super) fn note_links(&self) {
        self.note_sites_down();
        let (host, mut reach) = (&self.0.host, 0);
        let mut all = self.0.outages.lock();
        for &node in host.node().nodes().iter() {
            let is_up = host.peers().is_up(node);
            reach += usize::from(is_up);
            let noted = Outages::note(
                all.remove(&node),
                is_up,
                Instant::now(),
                self.rebuild_after(),
            );
            all.extend(noted.map(|it| (node, it)));
        }
        if reach < 2 {
            all.values_mut().for_each(Outages::forget_earlier);
        }
    }

    pub(super) fn health_of(&self, node: NodeId) -> Health {
        if self.0.membership.borrow().removed.contains(&node) {
            return Health::Down(Duration::MAX);
        }
        let lasted = |since: &Mutex<BTreeMap<_, Instant>>| Some(since.lock().get(&node)?.elapsed());
        let down = (self.0.outages.lock().get(&node))
            .and_then(|it| it.health(Instant::now(), self.rebuild_after()));
        let bad_disk = || lasted(&self.0.bad_disk_since).map(Health::BadDisk);
        let stalled = || (self.0.stalls.lock().shuns(node)).then_some(Health::Stalled);
        down.or_else(bad_disk)
            .or_else(stalled)
            .unwrap_or(Health::Well)
    }

    fn conclude(&self, survey: &Survey, orders: &Orders) -> Observation {
        let host = &self.0.host;
        self.note_links();
        let mut stalled = (self.0.stalls.lock()).note(host, survey, self.rebuild_after());
        let (mut databases, mut moves) = (Vec::new(), Vec::new());
        for id in host.layout().database_ids() {
            let (database, moving) = self.describe_database(survey, id);
            databases.push(database);
            moves.extend(moving.map(|it| (id, it)));
        }
        // A restored coordinator may still give a copy to a node that was removed.
        let mut named = BTreeSet::from_iter(databases.iter().flat_map(|it| it.copies));
        named.extend(databases.iter().filter_map(|it| Some(it.moving?.1)));
        let removed = self.membership().removed;
        let mut ids = BTreeSet::from_iter(removed.intersection(&named).copied());
        ids.extend(host.node().nodes().iter());
        for &id in &ids {
            if let Some(report) = survey.report(id) {
                note(&self.0.bad_disk_since, id, has_bad_disk(report));
                self.note_broken_copies(id, report);
            }
        }
        let mut nodes = self.planned_nodes(ids.iter().copied(), orders);
        for node in &mut nodes {
            node.room_bytes = (survey.report(node.id)).and_then(|it| Some(it.space?.spare_bytes));
        }
        let fleet = Fleet {
            nodes,
            databases,
            is_rebalancing: orders.rebalancing,
            is_evening_actives: orders.evening_actives,
        };
        let mut plan = candor_planner::plan(&fleet, &self.policy());
        stalled.retain(|id| !plan.cancel.contains(id));
        plan.cancel.extend(stalled);
        let old_copies = ids.iter().map(|&id| (id, survey.old_copies(host, id)));
        Observation {
            fleet,
            plan,
            moves,
            old_copies: old_copies.collect(),
        }
    }

    fn describe_database(&self, survey: &Survey, id: DatabaseId) -> (Database, Option<MoveStatus>) {
        let host = &self.0.host;
        let known = host
            .node()
            .assignment(id)
            .filter(|it| it.copies.len() == COPIES);
        // Without a record, nothing may be planned for it.
        let leader = known.as_ref().and_then(|_| survey.leader(id));
        let record = known.unwrap_or_else(|| Assignment::new(host.layout().copies(id)));
        let status = survey.describe(host, id);
        let is_healthy = |node: NodeId| {
            // A node that does not answer here may still answer the active.
            let mut fed = leader.iter().flat_map(|(_, it)| &it.passives);
            let mut copies = status.copies.iter();
            match survey.report(node) {
                None => fed.any(|it| it.node == node && it.is_acker),
                Some(_) => copies.any(|it| it.node == node && it.state == CopyState::Healthy),
            }
        };
        let is_beyond_repair =
            |node| survey.report(node).is_some() && self.is_beyond_repair(node, id);
        let copies = [0, 1, 2].map(|rank| record.copies[rank]);
        let pages = leader.map_or(0, |(_, it)| u64::from(it.scrubbed.1));
        let database = Database {
            copies,
            is_healthy: copies.map(is_healthy),
            is_beyond_repair: copies.map(is_beyond_repair),
            preferred: record.preferred(),
            active: leader.map(|(node, _)| node),
            moving: (record.moving.or(record.closing)).map(|it| (it.leaving, it.joining)),
            bytes: pages * PAGE_BYTES as u64 + host.layout().log_bytes,
        };
        (database, status.moving)
    }
}

fn note(since: &Mutex<BTreeMap<NodeId, Instant>>, node: NodeId, holds: bool) {
    match holds {
        true => _ = since.lock().entry(node).or_insert_with(Instant::now),
        false => _ = since.lock().remove(&node),
    }
}

/// One copy that fails is no proof against the disk.
fn has_bad_disk(report: &NodeReport) -> bool {
    // A node that still has a sound disk keeps the copies that work. See `broken_copies`.
    if report.disks.iter().any(|it| it.takes_copies()) {
        return false;
    } else if report
        .disks
        .iter()
        .any(|it| it.fault.is_some() && !it.databases.is_empty())
    {
        return true;
    }
    let lies = |copy: &CopyReport| matches!(copy, CopyReport::Open(it) if it.disk_lies);
    let works =
        |copy: &CopyReport| matches!(copy, CopyReport::Open(it) if it.disk_trouble.is_none());
    let copies = || report.copies.values();
    copies().any(lies) || (copies().count() > 0 && !copies().any(works))
}
