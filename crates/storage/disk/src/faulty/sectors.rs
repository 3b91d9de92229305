//! The parts of a block, and fingerprints that stand in for its content.

use std::ops::{BitAnd, BitOr, Range};

use twox_hash::XxHash3_64;

use crate::BLOCK_BYTES;

/// The unit in which writes tear.
pub const SECTOR_BYTES: usize = 512;
pub(super) const SECTORS_PER_BLOCK: usize = BLOCK_BYTES / SECTOR_BYTES;

/// A set of one block's sectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sectors(u8);

impl Sectors {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u8::MAX);

    pub fn insert(&mut self, sector: usize) {
        self.0 |= 1 << sector;
    }

    pub fn contains(self, sector: usize) -> bool {
        self.0 & (1 << sector) != 0
    }

    fn members(self) -> impl Iterator<Item = usize> {
        (0..SECTORS_PER_BLOCK).filter(move |sector| self.contains(*sector))
    }

    fn filter(self, keep: impl Fn(usize) -> bool) -> Self {
        Self(
            self.members()
                .filter(|sector| keep(*sector))
                .map(|sector| 1 << sector)
                .sum(),
        )
    }

    /// Copies these sectors, and returns those that changed.
    pub fn copy(self, from: &[u8], into: &mut [u8]) -> Self {
        let changed = self.filter(|sector| from[bytes_of(sector)] != into[bytes_of(sector)]);
        for bytes in changed.members().map(bytes_of) {
            into[bytes.clone()].copy_from_slice(&from[bytes]);
        }
        changed
    }
}

impl BitAnd for Sectors {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Sectors {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

fn bytes_of(sector: usize) -> Range<usize> {
    sector * SECTOR_BYTES..(sector + 1) * SECTOR_BYTES
}

fn hash_of(block: &[u8], sector: usize) -> u64 {
    XxHash3_64::oneshot(&block[bytes_of(sector)])
}

/// Only a power cut changes part of an honest block. A disk that has none keeps the smaller form.
#[derive(Clone)]
pub(super) enum Fingerprint {
    Whole(u64),
    BySector(Box<[u64; SECTORS_PER_BLOCK]>),
}

impl Fingerprint {
    pub fn new(block: &[u8], by_sector: bool) -> Self {
        if by_sector {
            Self::BySector(Box::new(std::array::from_fn(|sector| {
                hash_of(block, sector)
            })))
        } else {
            Self::Whole(XxHash3_64::oneshot(block))
        }
    }

    pub fn overwrite(&mut self, block: &[u8], sectors: Sectors) {
        match self {
            Self::Whole(hash) => {
                assert_eq!(sectors, Sectors::ALL, "only tracked writes are cut");
                *hash = XxHash3_64::oneshot(block);
            }
            Self::BySector(hashes) => sectors
                .members()
                .for_each(|sector| hashes[sector] = hash_of(block, sector)),
        }
    }

    pub fn differences(&self, block: &[u8]) -> Sectors {
        match self {
            Self::Whole(hash) if *hash == XxHash3_64::oneshot(block) => Sectors::NONE,
            Self::Whole(_) => Sectors::ALL,
            Self::BySector(hashes) => {
                Sectors::ALL.filter(|sector| hashes[sector] != hash_of(block, sector))
            }
        }
    }
}
