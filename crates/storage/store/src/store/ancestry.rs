//! Whether another running copy's versions name the same bytes as ours.
//!
//! A fingerprint settles that for one page. A page without one needs what it needs from a set-aside
//! copy: an epoch id from after its version, which both logs have.

use super::Store;
use crate::{EpochId, PageId, Position, page};

impl Store {
    /// The ids of the epoch that `position` lies in, and of all later ones.
    pub fn epoch_ids_from(&self, position: Position) -> &[EpochId] {
        self.log.epochs.ids_from(position)
    }

    /// The ids to show to a copy that is asked for these pages.
    pub fn epoch_ids_for(&self, pages: &[PageId]) -> Vec<EpochId> {
        let mut ids = Vec::<EpochId>::new();
        for &page in pages {
            let position = self.pager.map.position(page);
            ids.extend(self.epoch_ids_from(position).first());
            if !self.pager.map.fingerprint(page).is_known() {
                ids.extend(self.log.epochs.ids_since(position).first());
            }
        }
        ids.sort_by_key(EpochId::position);
        ids.dedup();
        ids
    }

    /// Whether versions of those epochs may name other bytes here.
    pub fn disputes(&self, ids: &[EpochId]) -> bool {
        self.log.epochs.disputes(ids)
    }

    /// Up to here this log is surely the same as one that has those ids.
    pub fn proven_end(&self, ids: &[EpochId]) -> Position {
        let is_ours = |id: &&EpochId| self.log.epochs.ids_since(id.position()).first() == Some(id);
        (ids.iter().filter(is_ours).map(EpochId::position).max()).unwrap_or_default()
    }

    /// The image's page, if the image would pass its check without being proven ours.
    /// `proven_end` is its sender's. Any other version is checked by the log that leads to or from it.
    pub fn unproven_page(&self, image: &[u8], proven_end: Position) -> Option<PageId> {
        page::claimed_page(image).filter(|&page| {
            !self.pager.map.fingerprint(page).is_known()
                && self.pager.map.position(page) >= proven_end.max(Position::START)
                && page::claimed_version(image) == Some(self.version(page))
        })
    }
}
