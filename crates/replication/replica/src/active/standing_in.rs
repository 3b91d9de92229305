//! An heir serves although it could not publish. The rules are in `failover::heir`.

use super::Active;
use crate::Assignment;
use crate::context::Context;

impl Active {
    fn stand_in(&self, cx: &Context) -> Option<Assignment> {
        self.assignment.stand_in_for(cx.coordinator.proposal()?)
    }

    pub fn request_failed(&mut self, cx: &mut Context) {
        if self.stand_in(cx).is_some() {
            self.has_failed_to_publish = true;
            cx.coordinator.read_next();
        }
    }

    /// A read that was sent after the epoch was opened shows what the swap would have: that no restore
    /// has undone the claim. The swap stays proposed, and nothing else can be until it is answered.
    pub fn record_read(&mut self, cx: &mut Context, current: &Assignment) {
        if std::mem::take(&mut self.has_failed_to_publish)
            && *current == self.assignment
            && let Some(stand_in) = self.stand_in(cx)
        {
            self.swapped(cx, stand_in);
            self.unpublished_claim = Some(current.clone());
        }
    }

    /// The last record that this copy knows it has written.
    pub fn recorded(&self) -> &Assignment {
        self.unpublished_claim.as_ref().unwrap_or(&self.assignment)
    }
}
