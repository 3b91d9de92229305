//! The machines' sites, an operator's word that one is gone, and the promise that goes with them.

use std::sync::Arc;

use candor_replica::{Input, NodeId, NodeInfo, SiteId};
use candor_store::{Epoch, Position};

use super::swarm::Swarm;
use super::world::{Cluster, MACHINES};

/// Little enough to hold up a copy that has been away.
const STORMY_CATCH_UP_BYTES_A_SECOND: u64 = 8 << 20;

/// For each of the [`MACHINES`]. The first three begin with the copies.
pub type SiteNumbers = [u32; MACHINES.len()];

#[derive(Default)]
pub(super) struct Sites {
    numbers: Option<SiteNumbers>,
    gone: Option<u32>,
    catch_up_bytes_a_second: Option<u64>,
    /// A site was declared gone at some time, so some mail may rightly be in only one.
    has_served_alone: bool,
}

impl Swarm {
    fn in_sites(self, numbers: SiteNumbers) -> Self {
        let sites = Sites {
            numbers: Some(numbers),
            ..Sites::default()
        };
        Self {
            sites,
            ..self.with_moves()
        }
    }
}

impl Cluster {
    pub fn calm_in_sites(seed: u64, numbers: SiteNumbers) -> Self {
        Self::settled(seed, |random| Swarm::calm(random).in_sites(numbers))
    }

    pub fn calm_in_sites_with_operator(seed: u64, numbers: SiteNumbers) -> Self {
        Self::settled(seed, |random| {
            Swarm::calm(random).with_operator().in_sites(numbers)
        })
    }

    /// The copies stay where they are.
    pub fn stormy_in_sites(seed: u64, numbers: SiteNumbers) -> Self {
        let mut cluster = Self::new(seed, |random| Swarm::stormy(random).in_sites(numbers));
        cluster.limit_catching_up(STORMY_CATCH_UP_BYTES_A_SECOND);
        cluster
    }

    pub fn site_of(&self, node: NodeId) -> Option<u32> {
        self.swarm.sites.numbers.map(|it| it[node.0 as usize])
    }

    pub(super) fn is_in_site_that_is_gone(&self, node: NodeId) -> bool {
        self.site_of(node)
            .is_some_and(|it| Some(it) == self.swarm.sites.gone)
    }

    /// `None` takes that word back.
    pub fn declare_site_gone(&mut self, site: Option<u32>) {
        self.swarm.sites.gone = site;
        self.swarm.sites.has_served_alone = true;
        let has_lost_two = self.copies().map(|it| self.is_in_site_that_is_gone(it));
        self.logs.counts_stand_ins |= has_lost_two.into_iter().filter(|&it| it).count() == 2;
        self.describe_nodes();
    }

    pub fn limit_catching_up(&mut self, bytes_a_second: u64) {
        self.swarm.sites.catch_up_bytes_a_second = Some(bytes_a_second);
        self.describe_nodes();
    }

    fn describe_nodes(&mut self) {
        for node in MACHINES {
            if self.nodes[node].is_awake() {
                self.input(node, Input::Nodes(self.node_infos()));
            }
        }
    }

    pub(super) fn node_infos(&self) -> Arc<[NodeInfo]> {
        let info = |&id: &NodeId| {
            let site = self.site_of(id);
            let is_site_gone = self.is_in_site_that_is_gone(id);
            NodeInfo {
                site: site.map(SiteId),
                is_site_gone,
                is_draining: is_site_gone || self.nodes[id].is_draining,
                catch_up_bytes_a_second: self.swarm.sites.catch_up_bytes_a_second,
                ..NodeInfo::alone(id)
            }
        };
        self.machines().iter().map(info).collect()
    }

    /// Judged by what the disks have really done.
    pub(super) fn check_second_site(&mut self, active: NodeId, timeline: Epoch, end: Position) {
        let holders = self.logs.holders_of(timeline, end);
        let is_elsewhere = |node: &NodeId| self.site_of(*node) != self.site_of(active);
        let is_promised =
            self.copies().iter().any(is_elsewhere) && !self.swarm.sites.has_served_alone;
        assert!(
            !is_promised
                || holders
                    .as_ref()
                    .is_none_or(|it| it.iter().any(is_elsewhere)),
            "early reply: node {active} confirmed the log up to {end}, which is only on {holders:?}, in its own site"
        );
    }
}
