//! An active whose node stops leaves word of its last commit in the coordinator.

use super::Active;
use crate::context::Context;
use crate::{Assignment, CleanStop, Stopping};

impl Context {
    pub fn has_stopped(&self) -> bool {
        self.stopping == Some(Stopping::Now)
    }
}

impl Active {
    /// One whose record the coordinator has lost has no word to give.
    pub fn owes_word_of_stop(&self, cx: &Context) -> bool {
        self.assignment.clean_stop.is_none() && !self.is_in_doubt(cx)
    }

    pub(super) fn leave_word_of_stop(&self, cx: &mut Context) {
        if self.owes_word_of_stop(cx) {
            let id = cx.store.epoch_ids().last().copied();
            let stop = CleanStop {
                epoch: self.epoch(),
                position: cx.store.committed().max(self.opened),
                id: id.filter(|it| it.position() >= self.opened),
            };
            cx.coordinator.propose(Assignment {
                clean_stop: Some(Box::new(stop)),
                ..self.assignment.successor()
            });
        }
    }
}
