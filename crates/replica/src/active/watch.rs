//! What lets an active take a step of a move when no other old copy answers.
//!
//! A swap that succeeds shows that nobody has replaced this copy, unless the coordinator's files
//! have gone back unseen. That would end every watch. So the step needs one watch that was open
//! when an acker last echoed a probe, and has shown this copy's own record since.

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use super::Active;
use crate::context::Context;
use crate::{Assignment, Proof};

/// A record that the node's watch on the coordinator has shown. They come in order.
#[derive(Clone, Copy, Debug)]
pub struct Watched {
    /// Changes whenever the watch begins anew.
    watch: u64,
    epoch: Epoch,
    version: u64,
}

impl Watched {
    pub fn new(watch: u64, record: &Assignment) -> Self {
        Self {
            watch,
            epoch: record.epoch,
            version: record.version,
        }
    }
}

/// The present watch, and a probe that was sent after it had begun.
pub(super) type WatchProbe = Option<(u64, Proof)>;

impl Active {
    pub(super) fn probe_for_watch(&mut self, cx: &Context) {
        if let Some(Watched { watch, .. }) = cx.coordinator.watched
            && self.watch_probe.is_none_or(|it| it.0 != watch)
        {
            self.watch_probe = Some((watch, self.request_proof()));
        }
    }

    /// Whether such a watch has shown a record of this epoch with at least that version.
    pub(super) fn has_watched(&self, cx: &Context, version: u64) -> bool {
        let both = cx.coordinator.watched.zip(self.watch_probe);
        both.is_some_and(|(shown, (watch, proof))| {
            (shown.watch, shown.epoch) == (watch, self.epoch())
                && shown.version >= version
                && proof.0 <= self.proven
        }) || Sabotage::IgnoreBrokenWatch.is_on()
    }
}
