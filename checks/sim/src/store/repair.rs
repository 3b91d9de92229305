//! Patches, good and bad.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::FileKind;
use candor_store::{Damage, Lsn, PAGE_BYTES, PageId, Patched, VerifiedPage};
use rand::RngExt;

use super::model::Blob;
use super::world::World;
use super::{Path, format};

#[derive(Default)]
pub(super) struct Repairs {
    pub are_neglected: bool,
    /// The last true patch of each page, to be offered again when it is stale.
    earlier: BTreeMap<PageId, VerifiedPage>,
    pub held_back: BTreeSet<PageId>,
}

impl World {
    pub fn repair(&mut self) {
        let pending = self.subject.pending();
        if self.repairs.are_neglected || pending.is_empty() {
            return;
        }
        let any = pending.select(self.random.random_range(0..pending.len() as u32));
        let awaited = self.subject.awaited_repairs().next();
        let page = awaited.filter(|_| self.random.random()).or(any.map(PageId));
        let page = page.expect("some page is pending");
        match self.random.random_range(0..10) {
            0 => self.offer_bad_patch(page),
            1 | 2 => self.offer_stale_patch(page),
            _ => self.offer_witness_page(page),
        }
    }

    /// The witness may be ahead of the subject, and its page newer than is wanted.
    pub fn offer_witness_page(&mut self, page: PageId) {
        let image = self.witness.page(page);
        let (version, wanted) = (image.version(), self.subject.version(page));
        match self.offer(page, image.image()) {
            None => {}
            Some(Patched::Repaired) if version == wanted => self.totals.hit(Path::PatchTaken),
            Some(Patched::HeldBack) if version > wanted => {
                self.repairs.held_back.insert(page);
                self.totals.hit(Path::PatchHeldBack);
            }
            Some(Patched::Refused(Damage::Ahead { .. })) if version > wanted => {}
            Some(other) => panic!("wrong patch: {version} for {wanted} of {page} was {other:?}"),
        }
        self.repairs.earlier.insert(page, image);
    }

    /// Whatever comes of it is checked by later reads, and by the audit.
    fn offer_stale_patch(&mut self, page: PageId) {
        let file = self.swarm.config.file(FileKind::Pages);
        let image = match self.repairs.earlier.get(&page) {
            Some(earlier) if self.random.random() => earlier.image().to_vec(),
            _ => format::read(&self.witness.disk, file, page.offset(), PAGE_BYTES).to_vec(),
        };
        let is_stale = self.subject.version(page) == self.witness.store.version(page)
            && image != self.witness.page(page).image()[..];
        if self.offer(page, &image) == Some(Patched::Repaired) && is_stale {
            self.totals.hit(Path::StalePatchRolledForward);
        }
    }

    fn offer_bad_patch(&mut self, page: PageId) {
        let mut image = self.witness.page(page).image().to_vec();
        let neighbour = self.witness.page(PageId(page.0 + 1));
        let byte = self.random.random_range(0..PAGE_BYTES);
        match self.random.random_range(0..5) {
            0 => format::make_foreign(&mut image),
            1 => image.truncate(byte),
            2 => image[byte] ^= 1,
            3 if neighbour.version() != Lsn::NEVER => image = neighbour.image().to_vec(),
            _ => image = Blob::new(&mut self.random, PAGE_BYTES).bytes().to_vec(),
        }
        match self.offer(page, &image) {
            None => {}
            Some(Patched::Refused(_)) => self.totals.hit(Path::PatchRefused),
            Some(other) => panic!("wrong patch: garbage for page {page} was {other:?}"),
        }
    }

    /// `None` if the store has reason not to look at it.
    fn offer(&mut self, page: PageId, image: &[u8]) -> Option<Patched> {
        let may_decline = self.subject.is_recovering() || self.subject.is_seeding();
        match self.subject.patch(page, image) {
            Patched::NotNeeded if may_decline => None,
            Patched::Repaired => {
                self.repairs.held_back.remove(&page);
                Some(Patched::Repaired)
            }
            other => Some(other),
        }
    }

    pub fn repaired(&mut self, page: PageId) {
        self.evidence.reported.remove(&page);
        let offered = self.repairs.earlier.get(&page).map(VerifiedPage::version);
        if self.repairs.held_back.remove(&page) && offered == Some(self.subject.version(page)) {
            self.totals.hit(Path::HeldBackPatchConfirmed);
        }
    }
}
