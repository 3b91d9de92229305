//! What is wrong with each page, in one table. A page in none of its columns is sound.
//!
//! An indented state holds only for pages in the one above it.
//!
//! | state              | means                                           | until                       |
//! |--------------------|-------------------------------------------------|-----------------------------|
//! | `unconfirmed`      | it was bad or missing                           | it is synced and read right |
//! | - `pending`        | the disk may not have its current version       | it is read right or mended  |
//! | - - `damaged`      | a read has failed, and memory cannot stand in   | the same                    |
//! | - `at_risk`        | its log is gone too, or the disk drops it       | it is confirmed             |
//! | - `lost_repair`    | it was bad again after a repair                 | it is confirmed             |
//! | - - `rejected`     | and after a second. It is also `at_risk`        | it is confirmed             |
//! | - `unsynced`       | it was written since the last sync began        | the next begins             |
//! | - `syncing`        | it was written before the sync that is under way | that ends                  |
//! | `cut_off`          | the page file ended before it at the start      | a read of it fails          |
//! | `reached`          | it was ahead of the log, which has caught up    | it has been read again      |
//!
//! A repair is a write like any other, and can be lost. So is every page of a seed. That is why a
//! page stays unconfirmed after it has stopped being pending (I9).

use std::collections::BTreeMap;

use roaring::RoaringBitmap;

use super::damage::Damaged;
use crate::log::MAX_IMAGES;
use crate::{PageId, VerifiedPage};

const MAX_OUTDATED_IMAGES: usize = 256;

/// Each column is a bitmap, since a seed puts millions of pages into three of them.
#[derive(Default)]
pub(crate) struct PageStates {
    unconfirmed: RoaringBitmap,
    pending: RoaringBitmap,
    damaged: BTreeMap<PageId, Damaged>,
    damaged_bytes: usize,
    at_risk: RoaringBitmap,
    lost_repair: RoaringBitmap,
    rejected: RoaringBitmap,
    unsynced: RoaringBitmap,
    syncing: RoaringBitmap,
    cut_off: RoaringBitmap,
    reached: RoaringBitmap,
    /// Whole but outdated images of some pages that no source has been able to repair.
    outdated: BTreeMap<PageId, VerifiedPage>,
    /// The latest repairs of rejected pages. Saved in a segment, they stand in for the log.
    images: BTreeMap<PageId, VerifiedPage>,
}

impl PageStates {
    /// After a start or a seed nothing more is known, so all are at risk.
    pub fn new(pending: RoaringBitmap, unconfirmed: RoaringBitmap) -> Self {
        let unconfirmed = unconfirmed | &pending;
        Self {
            at_risk: unconfirmed.clone(),
            unconfirmed,
            pending,
            ..Self::default()
        }
    }

    /// At a start, for the pages that lie beyond the page file's end.
    pub fn note_cut_off(&mut self, pages: RoaringBitmap) {
        self.cut_off = pages - &self.pending;
        for column in [&mut self.pending, &mut self.unconfirmed, &mut self.at_risk] {
            *column |= &self.cut_off;
        }
    }

    pub fn is_cut_off(&self, page: PageId) -> bool {
        self.cut_off.contains(page.0)
    }

    pub fn unconfirmed(&self) -> &RoaringBitmap {
        &self.unconfirmed
    }

    pub fn pending(&self) -> &RoaringBitmap {
        &self.pending
    }

    pub fn is_damaged(&self, page: PageId) -> bool {
        self.damaged.contains_key(&page)
    }

    pub(super) fn damaged(&self, page: PageId) -> Option<&Damaged> {
        self.damaged.get(&page)
    }

    pub fn damaged_bytes(&self) -> usize {
        self.damaged_bytes
    }

    /// To change an entry, take it and put it back. The page stays pending.
    pub(super) fn take_damaged(&mut self, page: PageId) -> Option<Damaged> {
        let damaged = self.damaged.remove(&page)?;
        self.damaged_bytes -= damaged.memory_bytes();
        Some(damaged)
    }

    pub(super) fn put_damaged(&mut self, page: PageId, damaged: Damaged) {
        self.pending.insert(page.0);
        self.damaged_bytes += damaged.memory_bytes();
        self.damaged.insert(page, damaged);
    }

    pub fn outdated(&self, page: PageId) -> Option<&VerifiedPage> {
        self.outdated.get(&page)
    }

    pub fn keep_outdated(&mut self, page: PageId, image: VerifiedPage) {
        self.outdated.insert(page, image);
        if self.outdated.len() > MAX_OUTDATED_IMAGES {
            // Pages are read again in rising order, so the next one has waited longest.
            let next = self.outdated.range(PageId(page.0 + 1)..).next();
            let oldest = next.or(self.outdated.first_key_value()).map(|it| *it.0);
            self.outdated.remove(&oldest.expect("there are many"));
        }
    }

    /// A read has failed. Returns whether that shows a fault of the disk, which it does not for a
    /// page that was only waiting for its seed. `None` if the page is known to be damaged.
    pub fn note_bad_read(&mut self, page: PageId) -> Option<bool> {
        if self.is_damaged(page) {
            return None;
        }
        let is_new = !self.pending.contains(page.0);
        if is_new && !self.unconfirmed.insert(page.0) && !self.lost_repair.insert(page.0) {
            self.rejected.insert(page.0);
            self.at_risk.insert(page.0);
        }
        Some(self.cut_off.remove(page.0) || is_new)
    }

    /// The page's current version is on the disk, or on its way. Returns whether it was pending.
    pub fn end_pending(&mut self, page: PageId) -> bool {
        self.pending.remove(page.0)
    }

    pub fn heal(&mut self, page: PageId) {
        self.take_damaged(page);
        self.reached.remove(page.0);
        self.outdated.remove(&page);
        self.end_pending(page);
    }

    pub fn note_reached(&mut self, page: PageId) {
        self.reached.insert(page.0);
    }

    /// Call it after each read. Returns whether that has shown a reached page to be right.
    pub fn settle_reached(&mut self, page: PageId) -> bool {
        self.reached.remove(page.0) && !self.is_damaged(page)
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

    pub fn mark_at_risk(&mut self, page: PageId) {
        if self.unconfirmed.contains(page.0) {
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
        if self.unconfirmed.contains(page.0) {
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
        self.end_pending(page);
        if !self.awaits_sync(page) && self.unconfirmed.remove(page.0) {
            self.at_risk.remove(page.0);
            self.lost_repair.remove(page.0);
            self.rejected.remove(page.0);
            self.images.remove(&page);
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.pending.is_subset(&self.unconfirmed));
        assert!((self.damaged.keys()).all(|page| self.pending.contains(page.0)));
        let damaged_bytes = self.damaged.values().map(Damaged::memory_bytes).sum();
        assert_eq!(self.damaged_bytes, damaged_bytes);
        assert!(self.at_risk.is_subset(&self.unconfirmed));
        assert!(self.lost_repair.is_subset(&self.unconfirmed));
        assert!(
            self.rejected
                .is_subset(&(&self.at_risk & &self.lost_repair))
        );
        assert!(self.images.len() <= MAX_IMAGES);
        assert!((self.images.keys()).all(|page| self.rejected.contains(page.0)));
    }
}
