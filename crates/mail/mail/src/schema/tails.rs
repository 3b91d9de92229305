//! Level 4. The records of the pages that a mailbox's tails share.
//!
//! Tails lie end to end in one *stream*, whose page `n` has the offsets from `n * SHARED_PAGE_BYTES`
//! on. No offset is used twice, and none depends on where a page lies in the file.

use std::ops::Range;

use candor_store::PAYLOAD_BYTES;
use candor_tree::{Key, join};

use super::StoredId;
use super::records::Record;
use super::tagged::record;
use crate::Address;

pub(crate) const SHARED_PAGE_BYTES: u64 = PAYLOAD_BYTES as u64;
/// It sorts beside the header, and so stays in the head.
pub(crate) const STREAM: &[u8] = &[0, 1];
pub(crate) const TAILS: u8 = 11;
pub(crate) const SHARED_PAGES: &[u8] = &[TAILS, 0];
pub(crate) const GAPS: &[u8] = &[TAILS, 1];
pub(crate) const PAGE_KEY_BYTES: usize = 11;

record! {
    #[derive(Debug)]
    struct Stream {
        /// The stored messages up to this id have given up their tails.
        1 => packed_through: u64,
        2 => end: u64,
        3 => used_bytes: u64,
        4 => gap_bytes: u64,
        /// Whoever leaves a gap puts it on the worklist.
        5 => owner: Address,
    }

    /// The end of a message's last piece.
    #[derive(Debug)]
    struct Tail {
        /// Its offset in that piece.
        1 => from: u64,
        /// In the message's order. There is one until a page of it is emptied.
        2 => fragments: Vec<Fragment>,
    }

    /// Bytes of the stream. As a record it is a *gap*: bytes of deleted mail.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    struct Fragment {
        1 => start: u64,
        2 => length: u32,
    }

    /// The stored messages that were given bytes of a page. Some may be gone.
    #[derive(Default)]
    struct PageUsers {
        1 => ids: Vec<StoredId>,
    }
}

impl Record for Stream {}
impl Record for Fragment {}
impl Record for PageUsers {}

impl Stream {
    /// An empty one.
    pub fn of(owner: &Address) -> Self {
        Self {
            packed_through: 0,
            end: 0,
            used_bytes: 0,
            gap_bytes: 0,
            owner: owner.clone(),
        }
    }
}

impl Tail {
    pub fn length(&self) -> u64 {
        self.fragments.iter().map(|it| u64::from(it.length)).sum()
    }

    pub fn pages(&self) -> impl Iterator<Item = u64> {
        self.fragments.iter().flat_map(|it| it.pages())
    }
}

impl Fragment {
    pub fn end(self) -> u64 {
        self.start.saturating_add(self.length.into())
    }

    /// The numbers of the pages that it lies in.
    pub fn pages(self) -> Range<u64> {
        self.start / SHARED_PAGE_BYTES..self.end().div_ceil(SHARED_PAGE_BYTES)
    }

    /// Its parts before that page, in it, and after it. Any may be empty.
    pub fn split(self, page: u64) -> [Self; 3] {
        let [low, high] = [page, page.saturating_add(1)]
            .map(|it| (it.saturating_mul(SHARED_PAGE_BYTES)).clamp(self.start, self.end()));
        [(self.start, low), (low, high), (high, self.end())].map(|(start, end)| Self {
            start,
            length: (end - start) as u32,
        })
    }

    /// For one that lies in a single page: its offsets there.
    pub fn within_page(self) -> Range<u64> {
        let start = self.start % SHARED_PAGE_BYTES;
        start..start + u64::from(self.length)
    }

    /// Adds it to the list, as part of the last if it follows that.
    pub fn add_to(self, list: &mut Vec<Self>) {
        match list.last_mut() {
            _ if self.length == 0 => {}
            Some(last) if last.end() == self.start => {
                last.length = last.length.saturating_add(self.length)
            }
            _ => list.push(self),
        }
    }
}

pub(crate) fn users_key(page: u64) -> Key {
    join(&[SHARED_PAGES, &page.to_be_bytes(), &[0]])
}

pub(crate) fn page_key(page: u64) -> Key {
    join(&[SHARED_PAGES, &page.to_be_bytes(), &[1]])
}

/// The number in any key of a shared page.
pub(crate) fn parse_page(key: &[u8]) -> Option<u64> {
    let number = key.strip_prefix(SHARED_PAGES)?.first_chunk()?;
    Some(u64::from_be_bytes(*number))
}

pub(crate) fn gap_key(start: u64) -> Key {
    join(&[GAPS, &start.to_be_bytes()])
}
