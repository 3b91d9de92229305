//! Whether the loss of each site would be survived: `docs/operating/sites.md`.

use std::collections::{BTreeMap, BTreeSet};

use candor_replica::{NodeId, SITES_LEVEL};
use serde::{Deserialize, Serialize};

use super::{ClusterStatus, CopyState, DatabaseStatus, NodeStatus};
use crate::words::{count, name_nodes};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteStatus {
    pub name: String,
    pub nodes: usize,
    pub nodes_up: usize,
    /// An operator has said that it will not be back.
    pub gone: bool,
    /// If it were lost now, every database would have a healthy copy left.
    pub mail_is_kept: bool,
    /// The other sites would also go on serving all of it.
    pub loss_is_survived: bool,
    /// With two sites, they would do so only after `candor site gone`.
    pub needs_operator: bool,
    /// What stands in the way of that.
    pub risks: Vec<String>,
}

pub struct EtcdMembers<'a> {
    /// The site of each. Empty if the config does not say.
    pub sites: &'a [String],
    /// Those that do not answer: the site if that is known, and the URL.
    pub silent: Vec<(Option<&'a str>, String)>,
}

impl EtcdMembers<'_> {
    /// A silent member whose site is not known is taken to be in one that is left.
    fn risk(&self, is_left: impl Fn(&str) -> bool) -> Option<String> {
        let silent = self.silent.iter().filter(|it| it.0.is_none_or(&is_left));
        let silent = Vec::from_iter(silent.map(|it| it.1.as_str()));
        let placed = self.sites.iter().filter(|it| is_left(it)).count();
        let (left, all) = (placed.saturating_sub(silent.len()), self.sites.len());
        let cause = match silent.is_empty() {
            true => String::new(),
            false => format!(", with no answer from {}", silent.join(" and ")),
        };
        (all > 0 && 2 * left <= all)
            .then(|| format!("only {left} of etcd's {all} members would be left{cause}"))
    }
}

pub fn judge_sites(
    status: &ClusterStatus,
    etcd: &EtcdMembers,
    is_gone: impl Fn(&str) -> bool,
) -> Vec<SiteStatus> {
    let mut sites = BTreeMap::<&str, Vec<&NodeStatus>>::new();
    for node in &status.nodes {
        if let Some(site) = &node.site {
            sites.entry(site).or_default().push(node);
        }
    }
    let is_down = |site: &str| (sites.get(site)).is_some_and(|it| it.iter().all(|node| !node.up));
    let in_use = sites.keys().filter(|it| !is_gone(it)).count();
    let judge = |(&name, nodes): (&&str, &Vec<&NodeStatus>)| {
        let is_outside = |node: &&NodeStatus| node.site.as_ref().is_some_and(|it| it != name);
        let outside = status.nodes.iter().filter(is_outside);
        let loss = Loss {
            status,
            has_two_sites: in_use == 2,
            // No commit waits for those, so they may lack the newest mail at any moment.
            given_up: (sites.iter().filter(|it| is_gone(it.0)))
                .flat_map(|(_, nodes)| nodes.iter().map(|it| it.id))
                .collect(),
            outside: outside.map(|it| (it.id, it)).collect(),
        };
        let mail_risk = loss.risk_to_mail();
        let risks = match mail_risk.clone() {
            Some(risk) => vec![risk],
            None => Vec::from_iter(
                [
                    loss.risk_of_lone_copies(),
                    loss.risk_to_second_copies(),
                    loss.risk_to_votes(),
                    etcd.risk(|it| it != name && !is_down(it)),
                    // Nothing has to fail over from a site that is down already.
                    loss.risk_to_failovers().filter(|_| !is_down(name)),
                    loss.risk_of_unfinished_setup(),
                ]
                .into_iter()
                .flatten(),
            ),
        };
        SiteStatus {
            name: name.to_owned(),
            nodes: nodes.len(),
            nodes_up: nodes.iter().filter(|it| it.up).count(),
            gone: is_gone(name),
            mail_is_kept: mail_risk.is_none(),
            needs_operator: loss.has_two_sites && !is_gone(name),
            loss_is_survived: risks.is_empty(),
            risks,
        }
    };
    sites.iter().map(judge).collect()
}

/// The cluster without one site.
struct Loss<'a> {
    status: &'a ClusterStatus,
    outside: BTreeMap<NodeId, &'a NodeStatus>,
    /// The nodes of the sites that were declared gone.
    given_up: BTreeSet<NodeId>,
    has_two_sites: bool,
}

impl Loss<'_> {
    fn healthy_copies(&self, database: &DatabaseStatus) -> BTreeSet<NodeId> {
        let healthy = (database.copies.iter()).filter(|it| it.state == CopyState::Healthy);
        let nodes = healthy.map(|it| it.node);
        (nodes.filter(|it| self.outside.contains_key(it) && !self.given_up.contains(it))).collect()
    }

    fn databases_left_with(&self, copies: usize) -> impl Iterator<Item = &DatabaseStatus> {
        (self.status.databases.iter()).filter(move |it| self.healthy_copies(it).len() == copies)
    }

    fn risk_to_mail(&self) -> Option<String> {
        if let Err(why) = self.status.all_databases() {
            return Some(why.to_string());
        }
        let number = self.databases_left_with(0).count() as u64;
        (number > 0).then(|| format!("{} would have no healthy copy", count(number, "database")))
    }

    /// A lone copy that is active needs no other to prove that it has all mail. A lone passive may.
    fn risk_of_lone_copies(&self) -> Option<String> {
        let lone = self.databases_left_with(1);
        let is_led =
            |it: &&DatabaseStatus| it.active.is_some_and(|it| self.outside.contains_key(&it));
        let (number, why) = match self.has_two_sites {
            true => (
                lone.filter(|it| !is_led(it)).count(),
                "which is not the active",
            ),
            false => (lone.count(), "and would wait"),
        };
        let databases = count(number as u64, "database");
        (number > 0).then(|| format!("{databases} would have one healthy copy, {why}"))
    }

    /// In the one site that is left, a lone copy needs another rack to fill.
    fn risk_to_second_copies(&self) -> Option<String> {
        let takers = (self.outside.values())
            .filter(|it| it.up && !it.draining && !self.given_up.contains(&it.id));
        let racks = BTreeSet::from_iter(takers.map(|it| &it.rack));
        let has_no_place = |database: &&DatabaseStatus| {
            let own = self.healthy_copies(database);
            (own.iter()).all(|node| racks.iter().all(|&it| *it == self.outside[node].rack))
        };
        let number = self.databases_left_with(1).filter(has_no_place).count() as u64;
        let databases = count(number, "database");
        (self.has_two_sites && number > 0)
            .then(|| format!("{databases} would have no node in another rack for a second copy"))
    }

    /// One of two sites has half at best. That is a quorum, or else the operator's word stands in.
    fn risk_to_votes(&self) -> Option<String> {
        let voters = (self.outside.values()).filter(|it| it.up && it.no_vote.is_none());
        let (votes, all) = (voters.count(), self.status.nodes.len());
        let is_enough = 2 * votes > all || (self.has_two_sites && 2 * votes == all);
        (!is_enough).then(|| format!("only {votes} of the {all} nodes could vote"))
    }

    fn risk_to_failovers(&self) -> Option<String> {
        let works = self.status.coordinator_reachable && self.status.coordinator_problem.is_none();
        (!works).then(|| "nothing could fail over, since the coordinator takes no writes".into())
    }

    fn risk_of_unfinished_setup(&self) -> Option<String> {
        let nodes = self.status.nodes.iter();
        let without = nodes.clone().filter(|it| it.site.is_none());
        let without = Vec::from_iter(without.map(|it| it.id));
        if !without.is_empty() {
            return Some(format!("the site of {} is not known", name_nodes(&without)));
        }
        let is_too_old = nodes.filter_map(|it| it.level).any(|it| it < SITES_LEVEL);
        is_too_old.then(|| "the sites are not in force until `candor upgrade finish`".into())
    }
}
