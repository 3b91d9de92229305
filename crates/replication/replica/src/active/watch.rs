//! What lets an active take a step of a move when no other old copy answers.
//!
//! A swap that succeeds shows that nobody has replaced this copy, unless the coordinator's files
//! have gone back unseen. That would end every watch. So the step needs one watch that was open
//! when an acker last echoed a probe, and has shown this copy's own record since.
//!
//! A restart of the coordinator ends every watch too. Only an operator knows which of the two it was,
//! and may be wrong. So a move that finishes on that word alone begins a new timeline.

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;
use serde::{Deserialize, Serialize};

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

/// An operator says that the coordinator had not gone back when this watch began.
/// See [`crate::CopyStatus::unproven_watch`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NotRestored {
    pub watch: u64,
    pub unix_seconds: u64,
}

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
            self.watch_probe = Some((watch, None));
        }
    }

    /// The present watch, if this active has no acker and may have been replaced before that began.
    pub fn unproven_watch(&self, cx: &Context) -> Option<u64> {
        let is_held_up = self.waiting(cx).is_some() && !self.is_in_doubt(cx);
        (self.watch_probe.map(|it| it.0)).filter(|_| is_held_up && !self.has_watched(cx, 0))
    }

    /// That says nothing about a later watch.
    pub fn vouch_for_watch(&mut self, word: NotRestored) {
        if self.watch_probe.is_some_and(|it| it.0 == word.watch) {
            self.not_restored = Some(word);
        }
    }

    /// The operator's word, if nothing else speaks for the present watch.
    pub(super) fn word_relied_on(&self) -> Option<NotRestored> {
        let (watch, proof) = self.watch_probe?;
        let is_unproven = proof.is_some_and(|it| it.0 > self.proven);
        (self.not_restored).filter(|it| it.watch == watch && is_unproven)
    }

    /// Whether such a watch has shown a record of this epoch with at least that version.
    pub(super) fn has_watched(&self, cx: &Context, version: u64) -> bool {
        let both = cx.coordinator.watched.zip(self.watch_probe);
        both.is_some_and(|(shown, (watch, proof))| {
            (shown.watch, shown.epoch) == (watch, self.epoch())
                && shown.version >= version
                && (proof.is_none_or(|it| it.0 <= self.proven) || self.word_relied_on().is_some())
        }) || Sabotage::IgnoreBrokenWatch.is_on()
    }
}
