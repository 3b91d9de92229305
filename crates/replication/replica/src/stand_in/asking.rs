//! A copy's way to the stand-ins.

use super::{Request, THREE_DISK_LEVEL, ToStandIn};
use crate::context::Context;
use crate::{Action, Assignment, NodeId};

impl Context {
    /// A record that names stand-ins shows the level to a node that has yet to hear of it.
    pub fn needs_three_disks(&self, record: &Assignment) -> bool {
        self.level >= THREE_DISK_LEVEL || record.stand_ins.is_some()
    }

    pub fn has_only_three_nodes(&self) -> bool {
        (self.nodes.iter()).all(|it| self.placement.copies.contains(&it.id))
    }

    pub fn reaches(&self, node: NodeId) -> bool {
        node == self.me || self.up.contains(&node)
    }

    pub fn ask_stand_in(&mut self, node: NodeId, request: Request) {
        if self.reaches(node) {
            (self.actions).push_back(Action::AskStandIn(node, ToStandIn(request)));
        }
    }
}
