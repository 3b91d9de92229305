//! An heir serves although it could not publish. The rules are in `failover::heir`.

use super::Active;
use crate::Assignment;
use crate::context::Context;

impl Active {
    /// The swap stays proposed, and nothing else can be until it is answered.
    pub fn swap_failed(&mut self, cx: &mut Context) {
        if !self.is_in_doubt(cx)
            && let Some(publication) = cx.coordinator.proposal()
            && let Some(stand_in) = self.assignment.stand_in_for(publication)
        {
            let claim = self.assignment.clone();
            self.swapped(cx, stand_in);
            self.unpublished_claim = Some(claim);
        }
    }

    /// The last record that this copy knows it has written.
    pub fn recorded(&self) -> &Assignment {
        self.unpublished_claim.as_ref().unwrap_or(&self.assignment)
    }
}
