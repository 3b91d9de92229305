//! The map's entries for 32 MiB of pages, with what a search needs to pass them over.
//!
//! The pages of a body share a version, so positions are kept as runs, each in as few bytes as the
//! newest needs.

use std::ops::Range;

use super::Digest;
use crate::page::Fingerprint;
use crate::{Lsn, PageId, Position};

pub(super) const CHUNK_PAGES: usize = 2048;

#[derive(Clone)]
pub(super) struct Chunk {
    first: u32,
    /// A bit for each page. The first is always set.
    run_starts: [u64; CHUNK_PAGES / 64],
    /// Each run's position, in `width` bytes.
    runs: Vec<u8>,
    width: usize,
    /// Apart, since the allocator would round a larger block up by a quarter.
    fingerprints: Box<[Fingerprint; CHUNK_PAGES]>,
    /// No position here is later.
    pub newest: Position,
    pub sums: Sums,
}

/// Two chunks with the same sums have the same entries.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Sums {
    pub positions: Digest,
    fingerprints: u64,
    pub written_pages: usize,
}

impl Sums {
    fn replace(
        &mut self,
        page: PageId,
        old: (Position, Fingerprint),
        new: (Position, Fingerprint),
    ) {
        let term = |it: Fingerprint| {
            u64::from(it.bits()) * u64::from(page.0.wrapping_mul(0x9E37_79B9) | 1)
        };
        self.positions = self.positions.moved(page, old.0, new.0);
        self.fingerprints = (self.fingerprints.wrapping_sub(term(old.1))).wrapping_add(term(new.1));
        self.written_pages += usize::from(new.0 != Lsn::NEVER.position);
        self.written_pages -= usize::from(old.0 != Lsn::NEVER.position);
    }
}

impl Chunk {
    pub fn new(first: u32) -> Self {
        Self {
            first,
            run_starts: std::array::from_fn(|word| u64::from(word == 0)),
            runs: vec![0],
            width: 1,
            fingerprints: Box::new([Fingerprint::UNKNOWN; CHUNK_PAGES]),
            newest: Lsn::NEVER.position,
            sums: Sums::default(),
        }
    }

    pub fn page(&self, index: usize) -> PageId {
        PageId(self.first + index as u32)
    }

    fn run_of(&self, index: usize) -> usize {
        let before: u32 = self.run_starts[..index / 64]
            .iter()
            .map(|it| it.count_ones())
            .sum();
        (before + (self.run_starts[index / 64] << (63 - index % 64)).count_ones()) as usize - 1
    }

    fn starts_run(&self, index: usize) -> bool {
        self.run_starts[index / 64] >> (index % 64) & 1 == 1
    }

    fn mark(&mut self, index: usize, starts_run: bool) {
        let word = &mut self.run_starts[index / 64];
        *word = *word & !(1 << (index % 64)) | u64::from(starts_run) << (index % 64);
    }

    fn run_position(&self, run: usize) -> Position {
        let bytes = &self.runs[run * self.width..];
        let word = match bytes.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => bytes
                .iter()
                .rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        Position(word & (u64::MAX >> (64 - 8 * self.width)))
    }

    pub fn position(&self, index: usize) -> Position {
        self.run_position(self.run_of(index))
    }

    pub fn positions(&self, indexes: Range<usize>) -> impl Iterator<Item = (usize, Position)> {
        let (first, mut run) = (indexes.start, self.run_of(indexes.start));
        indexes.map(move |index| {
            run += usize::from(index > first && self.starts_run(index));
            (index, self.run_position(run))
        })
    }

    pub fn fingerprint(&self, index: usize) -> Fingerprint {
        self.fingerprints[index]
    }

    /// Gives the pages one position, and each the next of the fingerprints.
    pub fn set(
        &mut self,
        indexes: Range<usize>,
        position: Position,
        fingerprints: &mut impl Iterator<Item = Fingerprint>,
    ) {
        self.widen_for(position);
        let Range { start, end } = indexes;
        let first_run = self.run_of(start);
        let (kept_runs, mut run) = (first_run + usize::from(!self.starts_run(start)), first_run);
        for index in indexes {
            run += usize::from(index > start && self.starts_run(index));
            let new = fingerprints.next().unwrap_or(Fingerprint::UNKNOWN);
            let old = std::mem::replace(&mut self.fingerprints[index], new);
            let (page, old) = (self.page(index), (self.run_position(run), old));
            self.sums.replace(page, old, (position, new));
            self.mark(index, false);
        }
        // The run of the next page is replaced too, since it may be split from these or join them.
        run += usize::from(end < CHUNK_PAGES && self.starts_run(end));
        let (before, after) = (kept_runs.checked_sub(1), self.run_position(run));
        let joins_before = before.is_some_and(|it| self.run_position(it) == position);
        let (mut bytes, mut length) = ([0; 16], 0);
        for (index, at, starts_run) in [
            (start, position, !joins_before),
            (end, after, after != position),
        ] {
            if index < CHUNK_PAGES {
                self.mark(index, starts_run);
                bytes[length..][..8].copy_from_slice(&at.0.to_le_bytes());
                length += self.width * usize::from(starts_run);
            }
        }
        if self.runs.capacity() < self.runs.len() + length {
            // Doubling would waste a third of the memory.
            self.runs.reserve_exact(self.runs.len() / 8 + 64);
        }
        let replaced = kept_runs * self.width..(run + 1) * self.width;
        self.runs.splice(replaced, bytes[..length].iter().copied());
    }

    fn widen_for(&mut self, position: Position) {
        self.newest = self.newest.max(position);
        let width = (u64::BITS - position.0.leading_zeros()).div_ceil(8) as usize;
        if width > self.width {
            let mut runs = vec![0; self.runs.len() / self.width * width];
            for (wide, narrow) in runs.chunks_mut(width).zip(self.runs.chunks(self.width)) {
                wide[..self.width].copy_from_slice(narrow);
            }
            (self.runs, self.width) = (runs, width);
        }
    }

    pub fn matches_its_sums(&self) -> bool {
        let (mut sums, blank) = (Sums::default(), (Lsn::NEVER.position, Fingerprint::UNKNOWN));
        let are_in_range = self.positions(0..CHUNK_PAGES).all(|(index, position)| {
            sums.replace(
                self.page(index),
                blank,
                (position, self.fingerprints[index]),
            );
            position <= self.newest
        });
        are_in_range && sums == self.sums
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.fingerprints) + self.runs.capacity()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::envelope::Checksum;

    #[test]
    fn a_chunk_is_like_an_array_and_has_no_needless_runs() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut chunk, mut array) = (Chunk::new(4096), [Position(0); CHUNK_PAGES]);
        for step in 0..4000u32 {
            let start =
                (random.random_range(0..CHUNK_PAGES + 64).saturating_sub(32)).min(CHUNK_PAGES - 1);
            let longest = if step % 50 == 0 { 300 } else { 6 };
            let indexes = start..CHUNK_PAGES.min(start + random.random_range(1..longest));
            let position = Position(random.random_range(0..4u64) << (step / 500 * 8 + 6));
            let fingerprint = Fingerprint::of(Checksum::of(&step.to_le_bytes()));
            chunk.set(
                indexes.clone(),
                position,
                &mut std::iter::repeat(fingerprint),
            );
            array[indexes].fill(position);

            assert!(
                chunk.positions(0..CHUNK_PAGES).map(|it| it.1).eq(array),
                "step {step}"
            );
            assert_eq!(
                (chunk.position(start), chunk.fingerprint(start)),
                (position, fingerprint)
            );
            assert_eq!(
                chunk.runs.len() / chunk.width,
                array.chunk_by(Position::eq).count()
            );
            assert!(chunk.matches_its_sums());
        }
    }

    #[test]
    fn damage_in_memory_shows_in_the_sums() {
        let mut chunk = Chunk::new(0);
        chunk.set(
            3..9,
            Position::START,
            &mut std::iter::repeat(Fingerprint::of(Checksum::ZERO)),
        );
        let harms: [fn(&mut Chunk); 3] = [
            |it| it.runs[it.width] ^= 1,
            |it| it.fingerprints[4] = Fingerprint::UNKNOWN,
            |it| it.newest.0 -= 1,
        ];
        for harm in harms {
            let mut harmed = chunk.clone();
            harm(&mut harmed);
            assert!(!harmed.matches_its_sums());
        }
    }
}
