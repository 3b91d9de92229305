//! The keys and records of an account's second tree, which holds its summaries.
//!
//! ```text
//! key                                                  value
//! 50, folder u32, block u32, kind u128, first uid u32, 0        StoredSummary
//! 50, folder u32, block u32, kind u128, first uid u32, 1, ...   large value: its bytes
//! ```

use std::ops::{Range, RangeInclusive};

use candor_tree::{Key, KeyRange, join};

use super::records::Record;
use super::tagged::record;
use crate::{FolderId, SUMMARY_BLOCK_UIDS, UidSet};

pub(super) const SUMMARY: u8 = 50;
pub(super) const KEY_BYTES: usize = 30;
const BLOCK: Range<usize> = 5..9;
const KIND: Range<usize> = 9..25;

record! {
    struct StoredSummary {
        1 => uids: UidSet,
        2 => head_bytes: u32,
        3 => bytes: u32,
    }
}

impl Record for StoredSummary {}

/// That of a summary's record.
#[derive(Clone, Copy)]
pub(crate) struct SummaryKey(pub [u8; KEY_BYTES]);

/// A digest of its name.
#[derive(Clone, Copy)]
pub(crate) struct Kind([u8; 16]);

impl Kind {
    pub fn named(name: &[u8]) -> Self {
        Self(twox_hash::XxHash3_128::oneshot(name).to_be_bytes())
    }
}

impl SummaryKey {
    pub fn new(folder: FolderId, kind: Kind, first_uid: u32) -> Self {
        let block = block_start(folder, first_uid / SUMMARY_BLOCK_UIDS);
        let key = [&block[..], &kind.0, &first_uid.to_be_bytes(), &[0]].concat();
        Self::parse(&key).expect("the lengths add up")
    }

    /// `None` for the key of a chunk.
    pub fn parse(key: &[u8]) -> Option<Self> {
        key.try_into().ok().map(Self)
    }

    /// The lowest UID of its block.
    pub fn block_start(&self) -> u32 {
        let block = self.0[BLOCK].try_into().expect("it has four bytes");
        u32::from_be_bytes(block).saturating_mul(SUMMARY_BLOCK_UIDS)
    }

    pub fn is_of(&self, kind: Kind) -> bool {
        self.0[KIND] == kind.0
    }

    pub fn of_bytes(mut self) -> [u8; KEY_BYTES] {
        self.0[KEY_BYTES - 1] = 1;
        self.0
    }
}

/// All keys of the blocks that these UIDs lie in.
pub(crate) fn blocks(folder: FolderId, uids: RangeInclusive<u32>) -> KeyRange {
    let start = block_start(folder, uids.start() / SUMMARY_BLOCK_UIDS);
    let end = block_start(folder, uids.end() / SUMMARY_BLOCK_UIDS + 1);
    KeyRange::new(&start[..]..&end[..])
}

fn block_start(folder: FolderId, block: u32) -> Key {
    join(&[&[SUMMARY], &folder.0.to_be_bytes(), &block.to_be_bytes()])
}
