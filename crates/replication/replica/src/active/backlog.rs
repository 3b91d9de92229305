//! Paces the old log that a passive in another site is sent while it catches up.

use crate::NodeId;
use crate::catch_up_budget::CatchUp;
use crate::context::{BATCH_BYTES, Context};

/// Only what shortens the backlog counts against the budget. So a passive keeps up with new mail
/// however small that is, and its catching up ends.
pub(super) struct Backlog {
    /// It may be brought this close to the log's end without paying more.
    paid_down_to_bytes: u64,
}

impl Backlog {
    pub fn new(bytes: u64) -> Self {
        Self {
            paid_down_to_bytes: bytes,
        }
    }

    /// Whether a batch may leave for a passive that has yet to be sent so many bytes.
    pub fn allows_batch(&mut self, cx: &Context, node: NodeId, unsent_bytes: u64) -> bool {
        // The last batch may have been larger than what was paid for it.
        while (1..=self.paid_down_to_bytes).contains(&unsent_bytes) {
            if !cx.may_catch_up(CatchUp::LogSent, node) {
                return false;
            }
            let bytes = BATCH_BYTES.min(self.paid_down_to_bytes);
            cx.count_catch_up(CatchUp::LogSent, node, bytes);
            self.paid_down_to_bytes -= bytes;
        }
        true
    }
}
