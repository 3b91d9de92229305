//! How far apart the copies of a database are to be, and which sites are down.

use std::collections::{BTreeMap, BTreeSet};

use candor_replica::SiteId;

use crate::{COPIES, Node};

/// What the number of sites asks of the copies, beyond three racks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    /// There is one site at most, or some node has none yet.
    OverRacks,
    /// Each of the two has a copy.
    OverTwoSites,
    /// No two copies share one.
    OverThreeSites,
}

/// What is wrong with a place for a copy. The least harmful comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Crowding {
    #[error("is in the same site as another copy")]
    SharedSite,
    #[error("is in the same rack as another copy")]
    SharedRack,
    #[error("is in the same site as both other copies")]
    OneSite,
}

impl Spread {
    /// A site that is gone does not count.
    pub fn of(nodes: &[Node]) -> Self {
        let in_use = nodes.iter().filter(|it| !it.is_site_gone);
        let sites: Option<BTreeSet<_>> = in_use.map(|it| it.site).collect();
        match sites.unwrap_or_default().len() {
            ..=1 => Self::OverRacks,
            2 => Self::OverTwoSites,
            _ => Self::OverThreeSites,
        }
    }

    /// With two sites, the rank of the copy that has a site to itself. It is to be the active: then
    /// every acker is in the other site, and the loss of that one needs no failover.
    pub fn lone_copy(self, copies: &[&Node]) -> Option<usize> {
        let is_lone = |it: &&Node| copies.iter().filter(|other| other.site == it.site).count() == 1;
        let is_settled = copies.len() == COPIES && copies.iter().all(|it| !it.is_site_gone);
        (copies.iter().position(is_lone)).filter(|_| self == Self::OverTwoSites && is_settled)
    }

    /// For a copy on `node`, beside the database's `others`.
    pub fn crowding<'a>(
        self,
        node: &Node,
        others: impl IntoIterator<Item = &'a Node>,
    ) -> Option<Crowding> {
        let (mut in_site, mut in_rack) = (0, 0);
        for other in others {
            in_site += usize::from(self != Self::OverRacks && other.site == node.site);
            in_rack += usize::from(other.rack == node.rack);
        }
        match (in_site, in_rack) {
            (all, _) if all == COPIES - 1 => Some(Crowding::OneSite),
            (_, 1..) => Some(Crowding::SharedRack),
            (1.., _) if self == Self::OverThreeSites => Some(Crowding::SharedSite),
            _ => None,
        }
    }
}

/// The sites of which no node is up, and which an operator has not declared gone.
pub(crate) fn sites_awaited(nodes: &[Node]) -> BTreeSet<SiteId> {
    let mut is_awaited = BTreeMap::new();
    for node in nodes {
        if let Some(site) = node.site {
            *is_awaited.entry(site).or_insert(true) &= !node.is_up() && !node.is_site_gone;
        }
    }
    is_awaited.retain(|_, it| *it);
    is_awaited.into_keys().collect()
}
