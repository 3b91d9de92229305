//! The mark of a copy that was empty, and has only a part of the past so far.
//!
//! Without it, such a copy would equal one that was merely away since, and so has forgotten nothing.

use super::Store;
use crate::sabotage::Sabotage;
use crate::{Epoch, Position};

impl Store {
    /// Its log has yet to reach the epoch of the leader that began to fill it. That outlasts a restart.
    pub fn is_refilling(&self) -> bool {
        self.end().last.epoch < self.checkpoints.refill_goal && !Sabotage::NoRefillMark.is_on()
    }

    /// Call it before taking a seed, or records of earlier epochs, from the leader of `epoch`.
    /// Records must wait until it returns true. A seed is saved together with the mark.
    pub fn mark_if_empty(&mut self, epoch: Epoch) -> bool {
        if self.end().position > Position::START {
            // Only a restored coordinator makes a later leader's epoch the lower one.
            self.checkpoints.refill_goal = self.checkpoints.refill_goal.min(epoch);
            return true;
        }
        self.checkpoints.refill_goal = epoch;
        // A copy that holds its checkpoints could not read its files, and was not emptied.
        let may_go_on = self.checkpoints.root.refill_goal >= epoch || self.holds_checkpoints();
        if !may_go_on {
            self.checkpoints.request_if_idle();
        }
        may_go_on
    }
}
