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
        let third_disks = self.obstacles_of_third_disks(stopped, fleet);
        let (obstacles, of_third_disks) = join(join_all(asking), third_disks).await;
        (obstacles.into_iter().flatten())
            .chain(of_third_disks)
            .chain(self.obstacles_as_stand_in(stopped))
            .collect()
    }

    /// While a copy is out, new mail is put off if every node that could stand in for it is full.
    async fn obstacles_of_third_disks(&self, stopped: NodeId, fleet: &Fleet) -> BTreeSet<String> {
        let host = &self.0.host;
        let is_full = async |node: NodeId| {
            let report = host.peers().report(node).await?;
            Some((node, report.space.is_some_and(|it| it.spare_bytes == 0)))
        };
        let nodes = host.node().nodes();
        let answers = join_all(Vec::from_iter(nodes.iter().map(|&it| is_full(it)))).await;
        let mut obstacles = BTreeSet::new();
        for database in (fleet.databases.iter()).filter(|it| it.copies.contains(&stopped)) {
            let others =
                || (answers.iter().flatten()).filter(|it| !database.copies.contains(&it.0));
            if others().all(|it| it.1) {
                obstacles.extend(others().map(|(node, _)| {
                    format!(
                        "node {node} would be needed as a stand-in, and has no room for new mail"
                    )
                }));
            }
        }
        obstacles
    }

    /// While a site is down, the others have no node to spare. And a commit needs a second site.
    pub fn obstacles_of_sites(&self, stopped: NodeId) -> Vec<String> {
        let mut sites = self.sites();
        sites.retain(|name, _| !self.is_site_gone(name));
        let has_several = sites.len() > 1;
        let obstacle = |(name, nodes): (String, Vec<NodeId>)| {
            let up = Vec::from_iter(nodes.iter().filter(|&&it| self.0.host.peers().is_up(it)));
            match up[..] {
                [] if !nodes.contains(&stopped) => Some(format!("site {name} is down")),
                [&last] if last == stopped && has_several && nodes.len() > 1 => Some(format!(
                    "node {stopped} is the last of site {name} that is up"
                )),
                _ => None,
            }
        };
        sites.into_iter().filter_map(obstacle).collect()
    }

    /// While copies are out, stand-ins make up a database's three disks.
    fn obstacles_as_stand_in(&self, stopped: NodeId) -> impl Iterator<Item = String> {
        let host = &self.0.host;
        let is_third_disk = move |&database: &DatabaseId| {
            host.node().assignment(database).is_some_and(|record| {
                let others = record
                    .stand_ins
                    .iter()
                    .flatten()
                    .filter(|&&it| it != stopped);
                record.ackers.len() < 2
                    && !record.copies.contains(&stopped)
                    && others.filter(|&&it| host.peers().is_up(it)).count() + record.ackers.len()
                        < 2
            })
        };
        let databases = host
            .stand_ins()
            .databases_with_stand_in(stopped)
            .into_iter();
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
        let reach = host
            .peers()
            .reach_of(node, others.iter().copied().collect());
        let (Some(report), Some(reach)) = join(host.peers().report(node), reach).await else {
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
