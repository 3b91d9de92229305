//! What a copy does with its log's twin.

use candor_store::{TwinPlan, TwinUse};

use crate::context::Context;

impl Context {
    pub fn plan_twin(&mut self) {
        let as_follower = match self.is_log_current() {
            true => TwinUse::Mirror,
            false => TwinUse::Held,
        };
        let (allowed_bytes, tolerated_bytes) = self.space.twin_sizes();
        self.store.plan_twin(TwinPlan {
            as_leader: TwinUse::Mirror,
            as_follower,
            allowed_bytes,
            tolerated_bytes,
        });
    }

    /// The node's regular call.
    pub fn patrol_twin(&mut self) {
        if self.space.take_harm_to_twin(self.store.config().database) {
            self.store.note_harmed_twin();
        }
        self.store.patrol_twin(self.now);
    }

    /// Whether the log has every committed record that this disk ever held. That it could be read
    /// does not show that: the twin may have more, which a lie of the disk has hidden.
    fn is_log_current(&self) -> bool {
        let store = &self.store;
        self.trusted && store.unread().is_none() && store.known_commit() <= store.end().position
    }
}
