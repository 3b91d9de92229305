//! When an active that has yet to publish itself lets another copy try.

use std::time::Duration;

use super::Active;
use crate::context::Context;

impl Active {
    /// A passive that has synced all that it was sent counts as making progress. So that says nothing
    /// while this copy's disk hangs, since the log that the passive lacks must be read from it.
    pub(super) fn is_activation_stuck(&self, cx: &Context) -> bool {
        let lacking = (self.feeds.values()).filter(|feed| feed.durable() < Some(self.opened));
        let progressed = lacking
            .map(|feed| feed.progressed)
            .filter(|_| cx.disk_works());
        let progressed = progressed.fold(self.began, Duration::max);
        let acks = self.copy_feeds().filter_map(|(_, feed)| feed.ack);
        let waits = acks.filter(|ack| ack.disk_works).map(|ack| ack.disk_wait);
        cx.since(progressed) >= cx.activation_timeout(waits)
    }
}
