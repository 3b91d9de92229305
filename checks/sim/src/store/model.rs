//! What the database should hold. Clones share their structure, so one is kept for every record.

use std::sync::LazyLock;

use candor_tree::Tree;
use rand::{RngExt, SeedableRng};
use rpds::RedBlackTreeMap;

use super::Random;
use super::swarm::Shape;

/// The trees of small entries. The next one holds the large values.
pub(super) const TREES: usize = 3;
pub(super) const LARGE_TREE: Tree = Tree::fixed(TREES);
const NOISE_BYTES: usize = 4 << 20;

/// Random bytes, named by their place in one pool.
#[derive(Clone, Copy, Debug)]
pub(super) struct Blob {
    start: usize,
    length: usize,
}

impl PartialEq for Blob {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

impl Blob {
    pub fn new(random: &mut Random, length: usize) -> Self {
        let start = random.random_range(0..NOISE_BYTES - length);
        Self { start, length }
    }

    pub fn bytes(self) -> &'static [u8] {
        static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
            let mut noise = vec![0; NOISE_BYTES];
            Random::seed_from_u64(0).fill(&mut noise[..]);
            noise
        });
        &NOISE[self.start..][..self.length]
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stage {
    Draft { written_at: u64 },
    Finished,
    Discarded,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Large {
    pub whole: Blob,
    /// How much of it has been written.
    pub stored: usize,
    pub chunks: usize,
    pub stage: Stage,
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct Model {
    pub trees: [RedBlackTreeMap<u32, Blob>; TREES],
    pub large: RedBlackTreeMap<u32, Large>,
}

impl Shape {
    /// Keys sort like their numbers, and vary in length. Long ones make deep trees.
    pub fn key(&self, number: u32) -> Vec<u8> {
        let mut key = vec![b'k'; self.key_bytes];
        key.extend(number.to_be_bytes());
        key.resize(key.len() + number as usize % 23, b'.');
        key
    }
}
