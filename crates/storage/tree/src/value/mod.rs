//! Large values, which are written, read and freed in pieces.
//!
//! ```text
//! absent --put--------------------------------> finished
//! absent --write_chunk--> open draft --finish--> finished
//! open draft or finished --discard, or a first step of delete or reclaim--> doomed --> absent
//! ```
//!
//! Whichever transaction is the last before a crash, every body page belongs to a finished value or
//! to a listed draft, so none is leaked.

mod chunk;
mod copy;
mod drafts;
mod last_page;
mod read;

use candor_store::{PAYLOAD_BYTES, WritePages};

use crate::btree::{self, Tree};
use crate::error::{Result, TreeError, check_key_length, check_value_length};
use crate::step::{self, Progress};
pub use chunk::free_body_pages;
use drafts::Stamp;
pub use drafts::{
    forget_drafts_near, open_drafts, reclaim_chosen_drafts, reclaim_drafts, visit_drafts,
};
pub(crate) use drafts::{forget_empty_drafts_of, reclaim_drafts_of};

/// The longest chunk. Chunks of just this size waste no room.
pub const CHUNK_BYTES: usize = 16 * PAYLOAD_BYTES;
/// A chunk up to this size is kept in its tree, and takes no page of its own.
pub const INLINE_BYTES: usize = PAYLOAD_BYTES / 8;
/// The most that one call of [`Value::read`] returns.
pub const MAX_READ_BYTES: usize = 4 * CHUNK_BYTES;
/// The longest key of a large value.
pub const MAX_KEY_BYTES: usize = btree::MAX_KEY_BYTES - drafts::KEY_OVERHEAD_BYTES;

/// Names a large value. Every longer key in the tree that starts with `key` and a zero belongs to the
/// value, so no other entry or value may have such a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value<'k> {
    pub tree: Tree,
    pub key: &'k [u8],
}

impl<'k> Value<'k> {
    pub fn new(tree: Tree, key: &'k [u8]) -> Self {
        Self { tree, key }
    }

    /// Stores a finished value of at most one chunk. Repeating the call changes nothing, and an
    /// existing value is never replaced.
    pub fn put(self, pages: &mut (impl WritePages + ?Sized), bytes: &[u8]) -> Result<()> {
        self.check_lengths(bytes)?;
        let Some(stored) = self.length(pages)? else {
            return self.store_chunk(pages, 0, bytes);
        };
        if stored != bytes.len() as u64 || self.stamp(pages)?.is_some() {
            return Err(TreeError::Conflict);
        }
        self.check_repeat(pages, 0, bytes)
    }

    /// Like [`Self::put`], for a key that has never been used. It reads no leaf that it does not change.
    pub fn create(self, pages: &mut (impl WritePages + ?Sized), bytes: &[u8]) -> Result<()> {
        self.check_lengths(bytes)?;
        self.store_chunk(pages, 0, bytes)
    }

    /// Adds a chunk to the end of a draft, or starts one at offset 0. Repeating an earlier chunk
    /// changes nothing. `now` is in whatever unit is given to [`reclaim_drafts`].
    pub fn write_chunk(
        self,
        pages: &mut (impl WritePages + ?Sized),
        offset: u64,
        bytes: &[u8],
        now: u64,
    ) -> Result<()> {
        self.check_lengths(bytes)?;
        match (self.stamp(pages)?, self.length(pages)?) {
            (Some(Stamp::DOOMED), _) => Err(TreeError::DraftGone),
            (_, None) if offset > 0 => Err(TreeError::DraftGone),
            (_, Some(stored)) if offset > stored => Err(TreeError::Gap { offset, stored }),
            (stamp, Some(stored)) if stamp.is_none() || offset < stored => {
                self.check_repeat(pages, offset, bytes)
            }
            _ => {
                self.store_chunk(pages, offset, bytes)?;
                self.set_stamp(pages, Some(Stamp::at(now)))
            }
        }
    }

    /// Turns a draft of exactly `length` bytes into a finished value. Repeating the call changes
    /// nothing. It waits for the repair of any page that is known to be bad, since its writer may
    /// drop its own copy afterwards.
    pub fn finish(self, pages: &mut (impl WritePages + ?Sized), length: u64) -> Result<()> {
        match (self.stamp(pages)?, self.length(pages)?) {
            (Some(Stamp::DOOMED), _) | (_, None) => Err(TreeError::DraftGone),
            (_, Some(stored)) if stored != length => Err(TreeError::WrongLength {
                expected: length,
                stored,
            }),
            _ => {
                self.read_pending_pages(pages)?;
                self.set_stamp(pages, None)
            }
        }
    }

    fn read_pending_pages(self, pages: &mut (impl WritePages + ?Sized)) -> Result<()> {
        let mut body = Vec::new();
        self.visit_pages(pages, |page| body.push(page))?;
        for page in body {
            if pages.is_pending(page) {
                pages.read(page)?;
            }
        }
        Ok(())
    }

    /// Gives up a value or draft of any size in one small change. A single chunk is freed at once.
    /// More are left to [`reclaim_drafts`], and until then the key can't be written again.
    pub fn discard(self, pages: &mut (impl WritePages + ?Sized)) -> Result<()> {
        match self.last_chunk(pages)? {
            None => Ok(()),
            Some(only) if only.offset == 0 => {
                self.free_chunk(pages, &only)?;
                self.set_stamp(pages, None)
            }
            Some(_) => self.set_stamp(pages, Some(Stamp::DOOMED)),
        }
    }

    /// Frees at most `limit` chunks, without reading their pages. What is left counts as discarded.
    pub fn delete(self, pages: &mut (impl WritePages + ?Sized), limit: usize) -> Result<Progress> {
        self.delete_within(pages, &mut step::budget(limit))
    }

    fn delete_within(
        self,
        pages: &mut (impl WritePages + ?Sized),
        budget: &mut usize,
    ) -> Result<Progress> {
        if *budget == 0 {
            return Ok(Progress::More);
        }
        while *budget > 0 {
            *budget -= 1;
            let last = self.last_chunk(pages)?;
            if let Some(chunk) = &last {
                self.free_chunk(pages, chunk)?;
            }
            if last.is_none_or(|chunk| chunk.offset == 0) {
                self.set_stamp(pages, None)?;
                return Ok(Progress::Done);
            }
        }
        self.set_stamp(pages, Some(Stamp::DOOMED))?;
        Ok(Progress::More)
    }

    fn check_lengths(self, chunk: &[u8]) -> Result<()> {
        check_key_length(self.key, MAX_KEY_BYTES)?;
        check_value_length(chunk, CHUNK_BYTES)
    }

    fn check_repeat(
        self,
        pages: &mut (impl WritePages + ?Sized),
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let same = self.holds(pages, offset, bytes)?;
        same.then_some(()).ok_or(TreeError::Conflict)
    }
}
