//! A copy's way to the stand-ins.

use super::{Answer, FromStandIn, Request, STAND_IN_FOLDER_LEVEL, THREE_DISK_LEVEL, ToStandIn};
use crate::context::Context;
use crate::passive::Passive;
use crate::{Action, Assignment, Message, NodeId};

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

    /// For a candidate. One cut link must not hold it up, so the other copies ask a node that it does not reach.
    pub fn ask_stand_in_by_any_way(&mut self, node: NodeId, request: Request) {
        if self.reaches(node) || self.level < STAND_IN_FOLDER_LEVEL {
            return self.ask_stand_in(node, request);
        }
        self.broadcast(&Message::ToStandIn(node, ToStandIn(request)));
    }
}

impl Passive {
    pub fn pass_question_on(&mut self, cx: &mut Context, node: NodeId, question: ToStandIn) {
        self.is_go_between = true;
        cx.ask_stand_in(node, question.0);
    }

    pub fn pass_answer_on(&self, cx: &mut Context, node: NodeId, answer: FromStandIn) {
        if self.is_go_between && matches!(answer.0, Answer::Holds { .. } | Answer::Log { .. }) {
            cx.send(self.leader, Message::FromStandIn(node, answer));
        }
    }
}
