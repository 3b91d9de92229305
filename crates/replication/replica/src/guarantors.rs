//! What lets one copy go on when the site of both others is gone: `journal/a-lone-copy-goes-on.md`.
//!
//! While a record names *guarantors*, each commit needs the disk of one of them, and each read its echo.
//! So whoever has fenced them all has stopped that active, and finds all its commits among them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::{Assignment, InstanceId, NodeId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guarantors {
    /// The one copy in the other of two sites. It counts while it is an acker.
    /// `None` if the active serves alone, and these stand-ins take an acker's place.
    pub copy: Option<NodeId>,
    /// Only the process named here counts, since a stand-in keeps its fence in memory.
    pub stand_ins: BTreeMap<NodeId, InstanceId>,
}

impl Assignment {
    /// Whether commits may be on no other copy than the active's.
    pub fn serves_alone(&self) -> bool {
        (self.guarantors.as_ref()).is_some_and(|it| it.copy.is_none())
    }

    /// One that may no longer stand in has stopped counting.
    pub(crate) fn guarantor_stand_ins(&self) -> impl Iterator<Item = (NodeId, InstanceId)> {
        let all = self.guarantors.iter().flat_map(|it| &it.stand_ins);
        all.map(|(&node, &instance)| (node, instance))
            .filter(|(node, _)| self.nodes_that_may_stand_in().any(|it| it == *node))
    }
}

impl Context {
    /// An operator has given up the site of both other copies, and this one's has a node to stand in.
    pub fn is_left_alone(&self, record: &Assignment) -> bool {
        let is_lost = |node: &NodeId| self.sites.is_gone(*node) && !self.up.contains(node);
        let can_stand_in = |it: &crate::NodeInfo| !it.is_draining && self.up.contains(&it.id);
        (record.copies.iter()).all(|node| *node == self.me || is_lost(node))
            && !self.sites.is_gone(self.me)
            && self.needs_three_disks(record)
            && self.quorum.is_needed()
            && self.nodes.iter().any(can_stand_in)
    }
}
