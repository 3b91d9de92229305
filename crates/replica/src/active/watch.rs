//! What lets an active take a step of a move when no other old copy answers.
//!
//! A swap that succeeds shows that nobody has replaced this copy, unless the coordinator's files
//! have gone back unseen. That would end every watch. So the step needs one watch that was open
//! when an acker last echoed a probe, and has shown this copy's own record since.
//!
//! A restart of the coordinator ends every watch too. Only an operator knows which of the two it was.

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

/// The present watch, and the probe that was sent after it had begun, while that is still needed.
pub(super) type WatchProbe = Option<(u64, Option<Proof>)>;

impl Active {
    pub(super) fn probe_for_watch(&mut self, cx: &Context) {
        if let Some(Watched { watch, .. }) = cx.coordinator.watched
            && self.watch_probe.is_none_or(|it| it.0 != watch)
        {
            self.watch_probe = Some((watch, Some(self.request_proof())));
        }
        // Nobody counts before publishing, and both passives may be gone by the first commit.
        if let Some((watch, Some(proof))) = self.watch_probe
            && !self.is_published()
            && (self.copy_feeds()).any(|(_, feed)| feed.ack.is_some_and(|it| it.probe >= proof.0))
        {
            self.vouch_for_watch(watch);
        }
    }

    /// The present watch, if this active has no acker and may have been replaced before that began.
    pub fn unproven_watch(&self, cx: &Context) -> Option<u64> {
        let is_held_up = self.waiting(cx).is_some() && !self.is_in_doubt(cx);
        (self.watch_probe.map(|it| it.0)).filter(|_| is_held_up && !self.has_watched(cx, 0))
    }

    /// That says nothing about a later watch.
    pub fn vouch_for_watch(&mut self, watch: u64) {
        if let Some((_, proof)) = self.watch_probe.as_mut().filter(|it| it.0 == watch) {
            *proof = None;
        }
    }

    /// Whether such a watch has shown a record of this epoch with at least that version.
    pub(super) fn has_watched(&self, cx: &Context, version: u64) -> bool {
        let both = cx.coordinator.watched.zip(self.watch_probe);
        both.is_some_and(|(shown, (watch, proof))| {
            (shown.watch, shown.epoch) == (watch, self.epoch())
                && shown.version >= version
                && proof.is_none_or(|it| it.0 <= self.proven)
        }) || Sabotage::IgnoreBrokenWatch.is_on()
    }
}
