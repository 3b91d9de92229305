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
        let for_room = self.obstacles_to_standing_in(stopped, fleet);
        let (on_copies, for_room) = join(join_all(asking), for_room).await;
        (on_copies.into_iter().flatten())
            .chain(for_room)
            .chain(self.obstacles_as_stand_in(stopped))
            .collect()
    }

    /// New mail is put off while a copy is out, and every node that could take its place is full.
    async fn obstacles_to_standing_in(&self, stopped: NodeId, fleet: &Fleet) -> Vec<String> {
        let peers = self.0.host.peers();
        let nodes = fleet.nodes.iter().map(|it| it.id);
        let nodes = nodes.filter(|&it| it != stopped && peers.is_up(it));
        let ask = |node| async move { Some((node, can_stand_in(&peers.report(node).await?))) };
        let answers = Vec::from_iter(join_all(nodes.map(ask)).await.into_iter().flatten());
        let mut obstacles = Vec::new();
        for database in (fleet.databases.iter()).filter(|it| it.copies.contains(&stopped)) {
            let others = || answers.iter().filter(|it| !database.copies.contains(&it.0));
            if others().all(|&(_, has_room)| !has_room) {
                obstacles.extend(others().map(|(node, _)| {
                    format!("node {node} would have to stand in, and has no room for new mail")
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

/// That log goes to the data folder, which is the first disk.
fn can_stand_in(report: &NodeReport) -> bool {
    let space = report.disks.first().map_or(report.space, |it| it.space);
    space.is_none_or(|it| it.spare_bytes > 0)
}

/// An active that is handing over tells its passives' room, so the disk's own figure counts too.
fn has_room(report: &NodeReport, database: &DatabaseId) -> bool {
    let copy = report.copies.get(database);
    report.space.is_none_or(|it| it.spare_bytes > 0)
        && !matches!(copy, Some(CopyReport::Open(it)) if matches!(it.room, Ok(0) | Err(_)))
}
