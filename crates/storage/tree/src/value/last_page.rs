//! Taking the last page from a finished value, so that its bytes can be kept elsewhere.

use candor_store::{PAYLOAD_BYTES, PageId, ReadPages, WritePages};

use super::Value;
use super::chunk::{Chunk, encode_paged};
use crate::error::{Result, TreeError};
use crate::space::{self, Extent};

/// A last page with no more than this is a *tail*.
pub(super) const MAX_TAIL_BYTES: usize = PAYLOAD_BYTES / 8 * 7;

impl Chunk {
    /// With the number of bytes in it.
    fn last_page(&self) -> Option<(PageId, usize)> {
        Some((self.pages().last()?, (self.length - 1) % PAYLOAD_BYTES + 1))
    }
}

impl Value<'_> {
    /// The page of its tail, if it has one.
    pub fn tail(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Option<PageId>> {
        let last = self.last_chunk(pages)?.and_then(|it| it.last_page());
        Ok(last.and_then(|(page, bytes)| (bytes <= MAX_TAIL_BYTES).then_some(page)))
    }

    /// Zeroes and frees its last page. Returns the length that is left, and the bytes that followed.
    /// With its only page, the value is gone.
    pub fn take_last_page(self, pages: &mut (impl WritePages + ?Sized)) -> Result<(u64, Vec<u8>)> {
        let chunk = self.last_chunk(pages)?.ok_or(TreeError::NoSuchValue)?;
        let (page, length) = chunk.last_page().ok_or(TreeError::NoSuchValue)?;
        let bytes = pages.read(page)?[..length].to_vec();
        space::free(pages, Extent::single(page))?;
        pages.overwrite(page)?;

        let (key, left) = (self.chunk_key(chunk.offset), chunk.length - length);
        let kept = Vec::from_iter(chunk.pages().take(left / PAYLOAD_BYTES));
        match kept.is_empty() {
            true => _ = self.tree.delete(pages, &key)?,
            false => self.tree.put(pages, &key, &encode_paged(left, &kept))?,
        }
        Ok((chunk.offset + left as u64, bytes))
    }
}
