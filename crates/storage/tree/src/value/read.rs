//! Reading a large value. A draft reads as far as it has been written.

use std::ops::Range;

use candor_store::{PAYLOAD_BYTES, PageId, ReadPages};

use super::chunk::Chunk;
use super::{CHUNK_BYTES, MAX_READ_BYTES, Value};
use crate::error::{Result, TreeError, malformed};
use crate::step::MAX_STEP;

impl Value<'_> {
    /// `None` if nothing is stored under the key.
    pub fn length(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Option<u64>> {
        Ok(self.last_chunk(pages)?.map(|chunk| chunk.end()))
    }

    /// Appends the bytes in `range` to `out`, or just the first of them: at most
    /// [`MAX_READ_BYTES`], from at most [`MAX_STEP`] chunks. Returns how many, which is 0 only if
    /// the range is empty or starts beyond the last byte. On an error, `out` is left as it was.
    pub fn read(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        range: Range<u64>,
        out: &mut Vec<u8>,
    ) -> Result<usize> {
        let furthest = range.start.saturating_add(MAX_READ_BYTES as u64);
        let range = range.start..range.end.clamp(range.start, furthest);
        let chunks = self.chunks_covering(pages, &range)?;
        for chunk in &chunks {
            page_spans(chunk, &range).for_each(|(page, _)| pages.prefetch(page));
        }

        let before = out.len();
        out.reserve(chunks.iter().map(|chunk| span(chunk, &range).len()).sum());
        for chunk in &chunks {
            if chunk.extents.is_empty() {
                out.extend_from_slice(&chunk.inline[span(chunk, &range)]);
            }
            for (page, span) in page_spans(chunk, &range) {
                let payload = pages.read(page).inspect_err(|_| out.truncate(before))?;
                out.extend_from_slice(&payload[span]);
            }
        }
        Ok(out.len() - before)
    }

    /// Visits the body pages, without reading them. The chunk entries are on the tree's own pages.
    pub fn visit_pages(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        mut visit: impl FnMut(PageId),
    ) -> Result<()> {
        let mut cursor = self.tree.forward(self.chunk_range(0, u64::MAX));
        while let Some(chunk) = self.next_chunk(pages, &mut cursor)? {
            chunk.pages().for_each(&mut visit);
        }
        Ok(())
    }

    /// Whether exactly these bytes are stored at `offset`.
    pub(super) fn holds(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        offset: u64,
        bytes: &[u8],
    ) -> Result<bool> {
        let end = offset.saturating_add(bytes.len() as u64);
        let mut stored = Vec::new();
        while self.read(pages, offset + stored.len() as u64..end, &mut stored)? > 0 {}
        Ok(stored == bytes)
    }

    fn chunks_covering(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        range: &Range<u64>,
    ) -> Result<Vec<Chunk>> {
        let mut cursor = self.tree.backward(self.chunk_range(0, range.start));
        let first = self.next_chunk(pages, &mut cursor)?;
        let first = first.ok_or(TreeError::NoSuchValue)?;
        let (after_first, mut end) = (first.offset + 1, first.end());
        let mut chunks = vec![first];
        if end >= range.end {
            return Ok(chunks);
        }
        let rest = self.chunk_range(after_first, range.end - 1);
        let mut cursor = self.tree.forward(rest);
        while end < range.end && chunks.len() < MAX_STEP {
            let Some(chunk) = self.next_chunk(pages, &mut cursor)? else {
                break;
            };
            if chunk.offset != end {
                return Err(malformed(cursor.leaf(), "a value's chunks don't join up"));
            }
            end = chunk.end();
            chunks.push(chunk);
        }
        Ok(chunks)
    }
}

/// The part of the chunk that lies in the range, counted from the start of the chunk.
fn span(chunk: &Chunk, range: &Range<u64>) -> Range<usize> {
    let within = |offset: u64| (offset.clamp(chunk.offset, chunk.end()) - chunk.offset) as usize;
    within(range.start)..within(range.end)
}

/// The chunk's pages that hold part of the range, each with that part.
fn page_spans(chunk: &Chunk, range: &Range<u64>) -> impl Iterator<Item = (PageId, Range<usize>)> {
    let wanted = span(chunk, range);
    let bases = (0..CHUNK_BYTES).step_by(PAYLOAD_BYTES);
    chunk.pages().zip(bases).filter_map(move |(page, base)| {
        let within = |offset: usize| offset.saturating_sub(base).min(PAYLOAD_BYTES);
        let span = within(wanted.start)..within(wanted.end);
        (!span.is_empty()).then_some((page, span))
    })
}
