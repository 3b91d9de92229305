//! The flush map: the version and fingerprint that each page must have (I2).
//!
//! It is a function of the log alone, and lives in memory, so checking a page costs no I/O.

mod file;
mod image;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use file::{MapExtent, append, has_snapshot, read, read_beyond};
pub use image::{MapBuilder, MapImage, MapPart, MapParts};

use crate::log::Epochs;
use crate::page::{Fingerprint, Stamp};
use crate::{Identity, Lsn, PageId, Position, VerifiedPage};

const CHUNK_PAGES: usize = 2048;

#[derive(Clone)]
struct Chunk {
    positions: [Position; CHUNK_PAGES],
    fingerprints: [Fingerprint; CHUNK_PAGES],
}

impl Chunk {
    const EMPTY: Self = Self {
        positions: [Lsn::NEVER.position; CHUNK_PAGES],
        fingerprints: [Fingerprint::UNKNOWN; CHUNK_PAGES],
    };
}

/// A sum over all entries, so one change updates it without looking at the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub(crate) u64);

impl Digest {
    pub const EMPTY: Self = Self(0);

    /// The digest after the page has moved from one version to another.
    pub(crate) fn moved(self, page: PageId, from: Position, to: Position) -> Self {
        Self((self.0.wrapping_sub(Self::term(page, from))).wrapping_add(Self::term(page, to)))
    }

    fn term(page: PageId, version: Position) -> u64 {
        if version == Lsn::NEVER.position {
            return 0;
        }
        let entry = u128::from(page.0) << 64 | u128::from(version.0);
        twox_hash::XxHash3_64::oneshot(&entry.to_le_bytes())
    }
}

/// Twelve bytes a page: the position and the fingerprint. The epoch follows from where each began.
/// The digest covers only the positions.
///
/// Clones share their chunks until one side changes them, which is how a checkpoint or a seed
/// freezes the map without stopping writers.
#[derive(Clone, Default)]
pub(crate) struct FlushMap {
    chunks: Vec<Option<Arc<Chunk>>>,
    /// One more than the highest page that was ever written.
    page_count: u32,
    digest: Digest,
    pub epochs: Epochs,
}

impl FlushMap {
    /// The page's chunk, and its index there.
    fn place(&self, page: PageId) -> Option<(&Chunk, usize)> {
        let index = page.0 as usize;
        let chunk = self.chunks.get(index / CHUNK_PAGES)?.as_ref()?;
        Some((chunk, index % CHUNK_PAGES))
    }

    pub fn position(&self, page: PageId) -> Position {
        (self.place(page)).map_or(Lsn::NEVER.position, |(chunk, at)| chunk.positions[at])
    }

    pub fn fingerprint(&self, page: PageId) -> Fingerprint {
        (self.place(page)).map_or(Fingerprint::UNKNOWN, |(chunk, at)| chunk.fingerprints[at])
    }

    pub fn stamp(&self, identity: Identity, page: PageId) -> Stamp {
        Stamp {
            fingerprint: self.fingerprint(page),
            ..Stamp::new(identity, page, self.version(page))
        }
    }

    pub fn version(&self, page: PageId) -> Lsn {
        self.epochs.lsn(self.position(page))
    }

    pub fn set(&mut self, page: PageId, position: Position, fingerprint: Fingerprint) {
        let index = page.0 as usize;
        if self.chunks.len() <= index / CHUNK_PAGES {
            self.chunks.resize(index / CHUNK_PAGES + 1, None);
        }
        let chunk = self.chunks[index / CHUNK_PAGES].get_or_insert_with(|| Arc::new(Chunk::EMPTY));
        let chunk = Arc::make_mut(chunk);
        chunk.fingerprints[index % CHUNK_PAGES] = fingerprint;
        let entry = &mut chunk.positions[index % CHUNK_PAGES];
        self.digest = self.digest.moved(page, *entry, position);
        *entry = position;
        self.page_count = self.page_count.max(page.0 + 1);
    }

    /// Fills in an unknown fingerprint from a page that has passed its check.
    pub fn learn(&mut self, page: PageId, image: &VerifiedPage) {
        let position = self.position(page);
        if position != Lsn::NEVER.position && !self.fingerprint(page).is_known() {
            self.set(page, position, Fingerprint::of(image.checksum()));
        }
    }

    /// Whether the two maps give a page the same version, but different content.
    pub fn contradicts(&self, other: &Self, page: PageId) -> bool {
        self.fingerprint(page).contradicts(other.fingerprint(page))
            && self.version(page) == other.version(page)
    }

    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The pages that have been written, from `first` on.
    pub fn entries(&self, first: PageId) -> impl Iterator<Item = (PageId, Position)> {
        self.entries_in(first.0..self.page_count)
    }

    pub fn entries_in(&self, pages: Range<u32>) -> impl Iterator<Item = (PageId, Position)> {
        let (end, stride) = (pages.end.min(self.page_count), CHUNK_PAGES as u32);
        // One far page must not cost a walk over all the numbers before it.
        (pages.start / stride..end.div_ceil(stride))
            .filter(|&chunk| self.chunks[chunk as usize].is_some())
            .flat_map(move |chunk| pages.start.max(chunk * stride)..end.min((chunk + 1) * stride))
            .map(|page| (PageId(page), self.position(PageId(page))))
            .filter(|&(_, position)| position != Lsn::NEVER.position)
    }

    /// Sums the entries afresh, to notice a map that was damaged in memory.
    pub fn matches_its_digest(&self) -> bool {
        let add = |sum: Digest, (page, position)| sum.moved(page, Lsn::NEVER.position, position);
        self.entries(PageId(0)).fold(Digest::EMPTY, add) == self.digest
    }

    pub fn memory_bytes(&self) -> usize {
        let filled = self.chunks.iter().flatten().count();
        filled * size_of::<Chunk>() + self.chunks.capacity() * size_of::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Known issue, expected to fail: the map lives in memory, and the bound does not grow with it.
    #[test]
    #[should_panic(expected = "passes the bound")]
    fn the_map_of_200_gb_fits_in_the_64_mib_of_a_copy() {
        let (mut map, pages) = (FlushMap::default(), 200_000_000_000 / crate::PAGE_BYTES);
        for page in (0..pages as u32).step_by(CHUNK_PAGES) {
            map.set(PageId(page), Position::START, Fingerprint::UNKNOWN);
        }
        assert!(map.memory_bytes() <= 64 << 20, "it passes the bound");
    }
}
