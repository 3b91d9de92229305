//! Pages that were bad or missing, and have not been read right from this disk since (I9).
//!
//! A repair is a write like any other, and can be lost. So is every page of a seed.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;

use crate::log::MAX_IMAGES;
use crate::{PageId, VerifiedPage};

#[derive(Default)]
pub(crate) struct Unconfirmed {
    /// They include every pending page.
    pages: RoaringBitmap,
    /// Those that this copy cannot be counted on for: it lacks their log, or its disk drops them.
    at_risk: RoaringBitmap,
    /// Those that were bad again after a repair.
    lost_repair: RoaringBitmap,
    /// Those that were bad again after two. The disk may never take them.
    rejected: RoaringBitmap,
    /// The latest repairs of rejected pages. Saved in a segment, they stand in for the log.
    images: BTreeMap<PageId, VerifiedPage>,
    /// Written since the last sync began. An honest disk can still lose them, so no read counts.
    unsynced: RoaringBitmap,
    /// Written before the sync that is under way.
    syncing: RoaringBitmap,
}

impl Unconfirmed {
    /// After a start or a seed nothing more is known, so all are at risk.
    pub fn new(pages: RoaringBitmap) -> Self {
        Self {
            at_risk: pages.clone(),
            pages,
            ..Self::default()
        }
    }

    pub fn pages(&self) -> &RoaringBitmap {
        &self.pages
    }

    pub fn at_risk(&self) -> &RoaringBitmap {
        &self.at_risk
    }

    pub fn rejected(&self) -> &RoaringBitmap {
        &self.rejected
    }

    pub fn images(&self) -> &BTreeMap<PageId, VerifiedPage> {
        &self.images
    }

    /// A page that was not pending has failed its check.
    pub fn note_fault(&mut self, page: PageId) {
        if !self.pages.insert(page.0) && !self.lost_repair.insert(page.0) {
            self.rejected.insert(page.0);
            self.at_risk.insert(page.0);
        }
    }

    pub fn mark_at_risk(&mut self, page: PageId) {
        if self.pages.contains(page.0) {
            self.at_risk.insert(page.0);
        }
    }

    /// The page must be rejected.
    pub fn keep_image(&mut self, page: PageId, image: &VerifiedPage) {
        if self.images.len() < MAX_IMAGES || self.images.contains_key(&page) {
            self.images.insert(page, image.clone());
        }
    }

    pub fn note_write(&mut self, page: PageId) {
        if self.pages.contains(page.0) {
            self.unsynced.insert(page.0);
        }
    }

    pub fn awaits_sync(&self, page: PageId) -> bool {
        self.unsynced.contains(page.0) || self.syncing.contains(page.0)
    }

    pub fn wants_sync(&self) -> bool {
        !self.unsynced.is_empty() && self.syncing.is_empty()
    }

    pub fn begin_sync(&mut self) {
        self.syncing = std::mem::take(&mut self.unsynced);
    }

    pub fn end_sync(&mut self) {
        self.syncing.clear();
    }

    /// The page has been read right.
    pub fn confirm(&mut self, page: PageId) {
        if !self.awaits_sync(page) && self.pages.remove(page.0) {
            self.at_risk.remove(page.0);
            self.lost_repair.remove(page.0);
            self.rejected.remove(page.0);
            self.images.remove(&page);
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.at_risk.is_subset(&self.pages));
        assert!(self.lost_repair.is_subset(&self.pages));
        assert!(
            self.rejected
                .is_subset(&(&self.at_risk & &self.lost_repair))
        );
        assert!(self.images.len() <= MAX_IMAGES);
        assert!((self.images.keys()).all(|page| self.rejected.contains(page.0)));
    }
}
