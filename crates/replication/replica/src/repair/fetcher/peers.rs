//! What becomes of the images that a peer has sent.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use candor_store::{Damage, PageId, Patched, ReadId, claimed_version};

use super::{Fetcher, RepairSource, Supplier};
use crate::NodeId;
use crate::context::Context;
use crate::repair::{SourceFailure, fetch_pages};

/// One find starts a sweep, which finds the rest.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A peer with the same damage has its own disk to spare, and mostly says no.
const AVOID_DAMAGED_PEER_FOR: Duration = Duration::from_secs(2);

impl Fetcher {
    pub(super) fn is_damaged_too(&self, cx: &Context, peer: NodeId) -> bool {
        (self.damaged_peers.get(&peer)).is_some_and(|&at| cx.since(at) < AVOID_DAMAGED_PEER_FOR)
    }

    /// For a page that came from this copy's own log. The peers may have lost it too, and should find
    /// that out while they have their log. Asking for it makes them look. The answers are not needed.
    pub(super) fn warn_peers(&mut self, cx: &mut Context, page: PageId) {
        if self.is_seeded
            || cx.coordinator.known.is_none()
            || self
                .warned_peers_at
                .is_some_and(|at| cx.since(at) < WARNING_INTERVAL)
        {
            return;
        }
        self.warned_peers_at = Some(cx.now);
        for peer in cx.peers() {
            if cx.up.contains(&peer) && self.attempts.may_try(page, Supplier::Peer(peer)) {
                let id = cx.next_id();
                cx.send(peer, fetch_pages(cx, id, &[page]));
            }
        }
    }

    /// No images at all means that the peer could not look.
    pub fn peer_answered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: u64,
        images: Vec<Option<Bytes>>,
        lag: Duration,
    ) {
        let (supplier, mut images) = (Supplier::Peer(from), images.into_iter());
        for page in self.take(cx, ReadId(id), supplier, lag) {
            match images.next() {
                _ if !cx.store.pending().contains(page.0) => {}
                Some(Some(image)) => self.offer(cx, page, from, image),
                Some(None) => {
                    if !self.is_exhausted(page) {
                        cx.pacer.note_shared_damage(cx.now);
                        self.damaged_peers.insert(from, cx.now);
                    }
                    cx.cases.refuse(page, from, SourceFailure::Damaged);
                    self.attempts.failed(page, supplier, true);
                }
                None => self.attempts.failed(page, supplier, false),
            }
        }
    }

    fn offer(&mut self, cx: &mut Context, page: PageId, from: NodeId, image: Bytes) {
        let settings = cx.pacer.settings();
        let claimed = claimed_version(&image).unwrap_or_default();
        let (is_allowed, source) = match claimed.cmp(&cx.store.version(page)) {
            Ordering::Equal => (settings.exact_patches, RepairSource::Patch(from)),
            Ordering::Greater => (settings.newer_patches, RepairSource::NewerPatch(from)),
            Ordering::Less => (settings.log_rebuilds, RepairSource::OlderPatch(from)),
        };
        match is_allowed.then(|| cx.store.patch(page, &image)) {
            Some(Patched::Repaired) => cx.cases.credit(page, source),
            Some(Patched::NotNeeded) => {}
            Some(Patched::HeldBack) => {
                cx.cases.credit(page, source);
                self.attempts.rest(page, cx.now);
            }
            // There was no room to hold it back, or this copy's log has some way to go.
            Some(Patched::Refused(Damage::Ahead { found })) => {
                let is_of_a_fork = found.epoch < cx.store.applied().last.epoch;
                (self.attempts).failed(page, Supplier::Peer(from), is_of_a_fork);
            }
            Some(Patched::Refused(damage)) => {
                self.attempts.failed(page, Supplier::Peer(from), true);
                if matches!(damage, Damage::Stale { .. }) {
                    self.attempts.keep_older(page, image);
                }
                cx.cases.refuse(page, from, SourceFailure::Refused(damage));
            }
            None => {
                self.attempts.failed(page, Supplier::Peer(from), true);
                if claimed < cx.store.version(page) {
                    let stale = Damage::Stale { found: claimed };
                    cx.cases.refuse(page, from, SourceFailure::Refused(stale));
                }
            }
        }
    }
}
