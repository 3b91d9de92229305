//! Whether the copies that a stopped node leaves behind could go on by themselves.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_host::{CopyReport, NodeReport};
use candor_planner::Fleet;
use candor_replica::NodeId;
use futures_util::future::{join, join_all};

use super::Overseer;

impl Overseer {
    /// Healthy copies are not enough: the two must answer, have room, and reach each other and the
    /// coordinator. Each is asked, which takes three seconds at most.
    pub async fn obstacles_without(&self, stopped: NodeId, fleet: &Fleet) -> BTreeSet<String> {
        let mut partners = BTreeMap::<NodeId, BTreeMap<DatabaseId, NodeId>>::new();
        for (id, database) in (0..).map(DatabaseId).zip(&fleet.databases) {
            let others = Vec::from_iter(database.copies.into_iter().filter(|&it| it != stopped));
            if let [one, other] = others[..] {
                partners.entry(one).or_default().insert(id, other);
                partners.entry(other).or_default().insert(id, one);
            }
        }
        let asking = (partners.iter()).map(|(&node, partners)| self.obstacles_on(node, partners));
        let obstacles = join_all(asking).await.into_iter().flatten();
        obstacles
            .chain(self.obstacles_as_stand_in(stopped))
            .collect()
    }

    /// While a copy is out, a database's last stand-in is its third disk.
    fn obstacles_as_stand_in(&self, stopped: NodeId) -> impl Iterator<Item = String> {
        let host = &self.0.host;
        let is_third_disk = move |&database: &DatabaseId| {
            host.assignment(database).is_some_and(|record| {
                let mut others = record
                    .stand_ins
                    .iter()
                    .flatten()
                    .filter(|&&it| it != stopped);
                record.ackers.len() < 2
                    && !record.copies.contains(&stopped)
                    && !others.any(|&it| host.is_up(it))
            })
        };
        let databases = host.databases_with_stand_in(stopped).into_iter();
        databases.filter(is_third_disk).map(move |database| {
            format!("database {database} has a copy out, and node {stopped} is its last stand-in")
        })
    }

    async fn obstacles_on(
        &self,
        node: NodeId,
        partners: &BTreeMap<DatabaseId, NodeId>,
    ) -> Vec<String> {
        let (host, others) = (
            &self.0.host,
            BTreeSet::from_iter(partners.values().copied()),
        );
        let reach = host.reach_of(node, others.iter().copied().collect());
        let (Some(report), Some(reach)) = join(host.report(node), reach).await else {
            return vec![format!("node {node} would be needed, and does not answer")];
        };
        let unreached = others.iter().filter(|it| !reach.nodes.contains(it));
        let mut obstacles = Vec::from_iter(
            unreached.map(|it| format!("node {node} would need node {it}, and does not reach it")),
        );
        obstacles.extend(
            (reach.coordinator_problem)
                .map(|it| format!("no database could fail over to node {node}: {it}")),
        );
        if !partners.keys().all(|id| has_room(&report, id)) {
            obstacles.push(format!(
                "node {node} would be needed, and has no room for new mail"
            ));
        }
        obstacles
    }
}

/// An active that is handing over tells its passives' room, so the disk's own figure counts too.
fn has_room(report: &NodeReport, database: &DatabaseId) -> bool {
    let copy = report.copies.get(database);
    report.space.is_none_or(|it| it.spare_bytes > 0)
        && !matches!(copy, Some(CopyReport::Open(it)) if matches!(it.room, Ok(0) | Err(_)))
}
