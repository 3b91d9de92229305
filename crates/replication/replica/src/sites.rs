//! Which site each node is in: `docs/operating/sites.md`.

use std::collections::{BTreeMap, BTreeSet};

use crate::{NodeId, NodeInfo};

/// From this format level on, the coordinator may know of sites.
pub const SITES_LEVEL: u64 = 7;

/// Nodes in one data centre share one. Each process numbers the sites for itself, so an id is
/// neither stored nor sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SiteId(pub u32);

/// Empty in a cluster without sites. While a cluster gains them, only some nodes may have one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sites {
    by_node: BTreeMap<NodeId, SiteId>,
    /// All but those that an operator has declared gone.
    in_use: BTreeSet<SiteId>,
}

impl Sites {
    pub fn of(nodes: &[NodeInfo]) -> Self {
        let in_use = nodes.iter().filter(|it| !it.is_site_gone);
        Self {
            by_node: (nodes.iter().filter_map(|it| Some((it.id, it.site?)))).collect(),
            in_use: in_use.filter_map(|it| it.site).collect(),
        }
    }

    pub fn site_of(&self, node: NodeId) -> Option<SiteId> {
        self.by_node.get(&node).copied()
    }

    /// Whether an operator has given up its site.
    pub fn is_gone(&self, node: NodeId) -> bool {
        (self.site_of(node)).is_some_and(|it| !self.in_use.contains(&it))
    }

    /// Whether just one site is in use beside its own.
    pub fn has_one_other_site(&self, node: NodeId) -> bool {
        let others = self
            .in_use
            .iter()
            .filter(|&&it| Some(it) != self.site_of(node));
        others.count() == 1
    }

    /// Whether both are known to have a site, and not the same.
    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        (self.site_of(one).zip(self.site_of(other))).is_some_and(|(one, other)| one != other)
    }

    /// Whether the disk of `node` counts as a second site for an active on the other node (I6).
    pub fn is_second_site(&self, active: NodeId, node: NodeId) -> bool {
        self.are_apart(active, node) && self.in_use.contains(&self.by_node[&node])
    }
}
