//! Whether a forcing or a restore can have undone a legal hold.

use std::sync::atomic::{AtomicBool, Ordering};

/// Shared by a node's copies. Until it is told otherwise, any account in doubt may lack a hold.
#[derive(Default)]
pub struct UndoneHolds {
    has_had_none: AtomicBool,
}

impl UndoneHolds {
    pub fn set_has_had_any(&self, has_had_any: bool) {
        self.has_had_none.store(!has_had_any, Ordering::Relaxed);
    }

    /// False only if the cluster is known never to have had a hold.
    pub(crate) fn are_possible(&self) -> bool {
        !self.has_had_none.load(Ordering::Relaxed)
    }
}
