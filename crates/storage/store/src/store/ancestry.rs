//! Whether another running copy's versions name the same bytes as ours.
//!
//! A fingerprint settles that for one page. A page without one needs what it needs from a set-aside
//! copy: an epoch id from after its version, which both logs have.

use roaring::RoaringBitmap;

use super::Store;
use crate::page::Fingerprint;
use crate::{EpochId, MapImage, PageId, Position, page};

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

    /// The pages that have the `seed`'s version here, though nothing shows that they have its bytes.
    /// Each must be compared with the seed's fingerprint. If that has none, the page must be fetched.
    pub(super) fn doubt_own_pages(&self, seed: &mut MapImage) -> RoaringBitmap {
        let (ours, theirs) = (&self.pager.map, &mut seed.map);
        let proven_end = match self.applied() == seed.point {
            true => seed.point.position,
            false => (self.log.epochs.proven_end(&theirs.epochs))
                .max(self.log.epochs.shared_timeline_start(&theirs.epochs)),
        };
        let still_unproven = (self.pending().iter().map(PageId))
            .filter(|&page| ours.fingerprint(page) == Fingerprint::UNPROVEN);
        let recent = ours
            .changed_in(0..u32::MAX, proven_end)
            .map(|(page, _)| page);
        let mut doubted = RoaringBitmap::new();
        for page in recent.chain(still_unproven) {
            let is_comparable = theirs.fingerprint(page).is_known();
            if ours.version(page) != theirs.version(page)
                || (is_comparable && ours.fingerprint(page).is_known())
            {
                continue;
            }
            doubted.insert(page.0);
            if !is_comparable {
                theirs.set(page, ours.position(page), Fingerprint::UNPROVEN);
            }
        }
        doubted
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

#[cfg(test)]
mod tests {
    use candor_disk::{DatabaseId, Disk, FileKind, MemoryDisk};

    use super::*;
    use crate::{Config, Epoch, Identity, JobId, OpenMode, PAGE_BYTES, PageCache, Patched};

    const PAGE: PageId = PageId(0);

    fn open(disk: &MemoryDisk) -> Store {
        let config = Config::new(DatabaseId(1), Identity(Default::default()));
        let opening = Store::open(config, PageCache::new(1 << 20), OpenMode::Create);
        opening.finish(disk).unwrap()
    }

    fn save(store: &mut Store, disk: &MemoryDisk) {
        store.commit(store.end().position);
        store.settle(disk);
        store.request_checkpoint();
        store.settle(disk);
    }

    /// Whatever the content, the page has the same version.
    fn fork(content: u8, has_fingerprint: bool) -> (Store, MemoryDisk) {
        let disk = MemoryDisk::new();
        let mut store = open(&disk);
        store.lead(Epoch(1)).unwrap();
        save(&mut store, &disk);
        (store.write(JobId(1), |it| it.overwrite(PAGE).map(|it| it.fill(content)))).unwrap();
        save(&mut store, &disk);
        if !has_fingerprint {
            let map = &mut store.pager.map;
            map.set(PAGE, map.position(PAGE), Fingerprint::UNKNOWN);
        }
        (store, disk)
    }

    fn content(store: &mut Store, disk: &MemoryDisk) -> Option<u8> {
        (0..3).find_map(|_| {
            store.settle(disk);
            store
                .read(JobId(1), |it| it.read(PAGE).map(|it| it[0]))
                .ok()
        })
    }

    #[test]
    fn a_fork_without_fingerprints_keeps_no_page_of_its_own_when_it_is_seeded() {
        for has_seed_fingerprint in [false, true] {
            let (leader, leaders_disk) = fork(1, has_seed_fingerprint);
            let (mut copy, disk) = fork(2, false);
            copy.follow();
            copy.seed(leader.map_image()).unwrap();
            copy.settle(&disk);
            assert!(copy.pending().contains(PAGE.0));
            assert_eq!(content(&mut copy, &disk), None);

            let mut copy = open(&disk);
            assert_eq!(content(&mut copy, &disk), None);
            let pages = leader.config().file(FileKind::Pages);
            let (images, _) = leaders_disk.read_new(pages, 0, 1, PAGE_BYTES).unwrap();
            assert_eq!(copy.patch(PAGE, &images[0]), Patched::Repaired);
            save(&mut copy, &disk);
            assert_eq!(content(&mut open(&disk), &disk), Some(1));
        }
    }
}
