//! The flush map: the version and fingerprint that each page must have (I2).
//!
//! It is a function of the log alone, and lives in memory, so checking a page costs no I/O.

mod chunk;
mod file;
mod image;

use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use chunk::{CHUNK_PAGES, Chunk};
pub(crate) use file::{MapExtent, append, has_snapshot, read, read_beyond};
pub use image::{MapBuilder, MapImage, MapPart, MapParts};

use crate::log::Epochs;
use crate::page::{Fingerprint, Stamp};
use crate::{Identity, Lsn, PageId, Position, VerifiedPage};

const STRIDE_PAGES: u32 = CHUNK_PAGES as u32;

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

/// Each page's position and fingerprint. The epoch follows from where each began.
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
        (self.place(page)).map_or(Lsn::NEVER.position, |(chunk, at)| chunk.position(at))
    }

    pub fn fingerprint(&self, page: PageId) -> Fingerprint {
        (self.place(page)).map_or(Fingerprint::UNKNOWN, |(chunk, at)| chunk.fingerprint(at))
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
        self.set_run(
            page.0..page.0 + 1,
            position,
            &mut std::iter::once(fingerprint),
        );
    }

    /// Gives the pages one position, and each the next of the fingerprints.
    fn set_run(
        &mut self,
        mut pages: Range<u32>,
        position: Position,
        fingerprints: &mut impl Iterator<Item = Fingerprint>,
    ) {
        while !pages.is_empty() {
            let (number, first) = (
                pages.start as usize / CHUNK_PAGES,
                pages.start / STRIDE_PAGES * STRIDE_PAGES,
            );
            if self.chunks.len() <= number {
                self.chunks.resize(number + 1, None);
            }
            let chunk = self.chunks[number].get_or_insert_with(|| Arc::new(Chunk::new(first)));
            let (chunk, end) = (Arc::make_mut(chunk), pages.end.min(first + STRIDE_PAGES));
            let others = self.digest.0.wrapping_sub(chunk.sums.positions.0);
            chunk.set(
                (pages.start - first) as usize..(end - first) as usize,
                position,
                fingerprints,
            );
            self.digest = Digest(others.wrapping_add(chunk.sums.positions.0));
            (self.page_count, pages.start) = (self.page_count.max(end), end);
        }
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
        self.changed_in(pages, Position(0))
    }

    /// Those of the pages whose last change is at `since` or later.
    pub fn changed_in(
        &self,
        pages: Range<u32>,
        since: Position,
    ) -> impl Iterator<Item = (PageId, Position)> {
        let since = since.max(Lsn::NEVER.position + 1);
        let chunks = self
            .chunks_of(pages.clone())
            .filter(move |it| it.newest >= since);
        chunks.flat_map(move |chunk| {
            let index = |page: u32| CHUNK_PAGES.min(page.saturating_sub(chunk.page(0).0) as usize);
            (chunk.positions(index(pages.start)..index(pages.end)))
                .filter(move |&(_, position)| position >= since)
                .map(|(index, position)| (chunk.page(index), position))
        })
    }

    fn chunks_of(&self, pages: Range<u32>) -> impl Iterator<Item = &Chunk> {
        let chunks = self
            .chunks
            .iter()
            .take(pages.end.div_ceil(STRIDE_PAGES) as usize);
        chunks
            .skip(pages.start as usize / CHUNK_PAGES)
            .filter_map(Option::as_deref)
    }

    /// The pages that the two maps give different versions or different content.
    pub fn differences(&self, other: &Self) -> RoaringBitmap {
        let endless = Position(u64::MAX);
        let same_epochs_end = self.epochs.shared_end(endless, &other.epochs, endless);
        let mut pages = RoaringBitmap::new();
        for number in 0..self.chunks.len().max(other.chunks.len()) {
            let first = number as u32 * STRIDE_PAGES;
            let range = first..first + STRIDE_PAGES;
            match [self, other].map(|map| map.chunks.get(number).and_then(Option::as_deref)) {
                [Some(ours), Some(theirs)]
                    if ours.sums == theirs.sums && ours.newest < same_epochs_end => {}
                [Some(ours), Some(theirs)] => {
                    let both = ours
                        .positions(0..CHUNK_PAGES)
                        .zip(theirs.positions(0..CHUNK_PAGES));
                    let differing = both.filter(|&((index, at), (_, their_position))| {
                        at != their_position
                            || ours
                                .fingerprint(index)
                                .contradicts(theirs.fingerprint(index))
                            || (at >= same_epochs_end
                                && self.epochs.lsn(at) != other.epochs.lsn(at))
                    });
                    pages.extend(differing.map(|((index, _), _)| ours.page(index).0));
                }
                [Some(only), None] | [None, Some(only)]
                    if only.sums.written_pages == CHUNK_PAGES =>
                {
                    pages.insert_range(range);
                }
                _ => {
                    let written = self
                        .entries_in(range.clone())
                        .chain(other.entries_in(range));
                    pages.extend(written.map(|(page, _)| page.0));
                }
            }
        }
        pages
    }

    /// Sums the chunks that begin among those pages afresh, to notice damage in memory.
    /// With the first goes the sum of all their sums.
    pub fn matches_its_digests(&self, pages: Range<u32>) -> bool {
        let sums = self
            .chunks_of(0..self.page_count)
            .map(|it| it.sums.positions.0);
        let mut chunks = self.chunks_of(pages.start.next_multiple_of(STRIDE_PAGES)..pages.end);
        chunks.all(Chunk::matches_its_sums)
            && (pages.start > 0 || sums.fold(0, u64::wrapping_add) == self.digest.0)
    }

    pub fn memory_bytes(&self) -> usize {
        let chunks = self.chunks_of(0..self.page_count).map(Chunk::memory_bytes);
        chunks.sum::<usize>() + self.chunks.capacity() * size_of::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;
    use crate::envelope::Checksum;

    /// A hundredth of the map of 200 GB, after 2 TB of log.
    fn memory_bytes_for_2_gb(body_pages: u32) -> usize {
        let mut map = FlushMap::default();
        for page in 0..(2_000_000_000 / crate::PAGE_BYTES) as u32 {
            let position = Position(2 << 40) + u64::from(page / body_pages);
            map.set(PageId(page), position, Fingerprint::UNKNOWN);
        }
        map.memory_bytes()
    }

    #[test]
    fn a_page_takes_6_bytes_in_usual_mail_and_11_at_worst() {
        let pages = 2_000_000_000 / crate::PAGE_BYTES;
        assert!(memory_bytes_for_2_gb(5) <= 6 * pages);
        assert!(memory_bytes_for_2_gb(1) <= 11 * pages);
    }

    #[test]
    fn no_difference_hides_in_a_chunk_that_is_passed_over() {
        let (mut ours, start) = (FlushMap::default(), Position::START);
        let [one, another] = [b"1", b"2"].map(|it| Fingerprint::of(Checksum::of(it)));
        ours.set_run(0..9000, start, &mut std::iter::repeat(one));
        ours.set(PageId(7000), start + 9, one);
        let mut theirs = ours.clone();
        theirs.set(PageId(5), start + 1, one);
        theirs.set(PageId(3000), start, another);
        theirs.set(PageId(5000), start, Fingerprint::UNKNOWN);
        theirs.epochs.push(Lsn {
            epoch: Epoch(2),
            position: start + 9,
        });
        theirs.set_run(12_000..17_000, start + 2, &mut std::iter::repeat(one));

        let expected = RoaringBitmap::from_iter([5, 3000, 7000].into_iter().chain(12_000..17_000));
        assert_eq!(ours.differences(&theirs), expected);
        assert_eq!(theirs.differences(&ours), expected);
        let changed = theirs.changed_in(6..12_001, start + 1).map(|it| it.0.0);
        assert_eq!(Vec::from_iter(changed), [7000, 12_000]);
        assert!(theirs.matches_its_digests(0..17_000));
    }
}
