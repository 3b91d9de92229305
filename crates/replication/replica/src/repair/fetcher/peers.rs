//! What becomes of the images that a peer has sent.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use candor_store::{Damage, PageId, Patched, ReadId, claimed_version};

use super::{Fetcher, RepairSource, Supplier};
use crate::NodeId;
use crate::context::Context;
use crate::repair::SourceFailure;

impl Fetcher {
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
