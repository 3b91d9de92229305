//! Copying large values into another tree chunk by chunk, in any order. Until the copy is whole,
//! its values may have gaps, and may only be written further or freed.

use candor_store::{ReadPages, WritePages};

use super::Value;
use super::chunk::Chunk;
use super::drafts::Stamp;
use crate::btree::Entry;
use crate::error::{Result, TreeError, malformed};

impl Value<'_> {
    /// All that one of this value's entries holds.
    pub fn bytes_of_chunk(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        entry: Entry,
    ) -> Result<Vec<u8>> {
        let mut chunk = Chunk::decode(self.key, entry).ok_or_else(|| self.not_a_chunk())?;
        let mut bytes = std::mem::take(&mut chunk.inline);
        chunk.pages().for_each(|page| pages.prefetch(page));
        for page in chunk.pages() {
            bytes.extend_from_slice(pages.read(page)?);
        }
        bytes.truncate(chunk.length);
        Ok(bytes)
    }

    /// Frees the chunk whose entry has that key, if there is one, and stores any `bytes` in its place.
    pub fn replace_chunk(
        self,
        pages: &mut (impl WritePages + ?Sized),
        chunk_key: &[u8],
        bytes: Option<&[u8]>,
    ) -> Result<()> {
        let offset = (chunk_key.strip_prefix(self.key)).and_then(|it| it.try_into().ok());
        let offset = u64::from_be_bytes(offset.ok_or_else(|| self.not_a_chunk())?);
        if let Some(stored) = self.tree.get(pages, chunk_key)? {
            let old = Chunk::decode(self.key, (chunk_key, stored));
            self.free_chunk(pages, &old.ok_or_else(|| self.not_a_chunk())?)?;
        }
        bytes.map_or(Ok(()), |bytes| {
            self.check_lengths(bytes)?;
            self.store_chunk(pages, offset, bytes)
        })
    }

    /// Makes the copy of an open draft one too. A value without a chunk is left alone.
    pub fn reopen(self, pages: &mut (impl WritePages + ?Sized), now: u64) -> Result<()> {
        match self.last_chunk(pages)? {
            Some(_) => self.set_stamp(pages, Some(Stamp::at(now))),
            None => Ok(()),
        }
    }

    fn not_a_chunk(self) -> TreeError {
        malformed(self.tree.root(), "an entry of a large value is not a chunk")
    }
}
