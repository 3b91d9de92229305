//! How the set of nodes has changed since the cluster was made.

use std::collections::{BTreeMap, BTreeSet};

use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

/// It only grows, and no id is used twice. So whatever a coordinator or a disk has forgotten comes
/// back by merging, in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Membership {
    pub added: BTreeMap<NodeId, Member>,
    pub removed: BTreeSet<NodeId>,
}

/// Where others reach a node, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub peer: String,
    pub admin: String,
    /// Without one, the node is a rack of its own.
    pub rack: Option<String>,
}

impl Membership {
    /// Returns whether anything was new. An entry that both have stays as it is here.
    pub fn merge(&mut self, other: &Self) -> bool {
        let before = (self.added.len(), self.removed.len());
        for (&node, member) in &other.added {
            self.added.entry(node).or_insert_with(|| member.clone());
        }
        self.removed.extend(&other.removed);
        before != (self.added.len(), self.removed.len())
    }

    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }
}
