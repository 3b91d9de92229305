//! Reads a header of any length in blocks of bounded length.

use std::mem;
use std::ops::Range;

use bytes::Bytes;

use super::content::Source;
use super::outcome::Failure;

const BLOCK_BYTES: usize = 64 * 1024;

pub enum Block {
    /// Whole fields, and perhaps the empty line. Or the start of one very long field.
    Fields(Bytes),
    /// More of a very long field.
    Rest(Bytes),
}

pub struct Blocks {
    unread: Range<u64>,
    held: Bytes,
    is_inside_field: bool,
}

impl Blocks {
    pub fn new(header: Range<u64>) -> Self {
        Self {
            unread: header,
            held: Bytes::new(),
            is_inside_field: false,
        }
    }

    pub fn has_more(&self) -> bool {
        !self.held.is_empty() || !self.unread.is_empty()
    }

    pub async fn next(&mut self, content: &mut impl Source) -> Result<Option<Block>, Failure> {
        while self.held.len() < BLOCK_BYTES
            && let Some(piece) = content.next(&mut self.unread, BLOCK_BYTES).await?
        {
            self.held = match self.held.is_empty() {
                true => piece,
                false => [&self.held[..], &piece].concat().into(),
            };
        }
        if self.held.is_empty() {
            return Ok(None);
        }
        let held = &self.held;
        let mut field_starts = memchr::memchr_iter(b'\n', held)
            .map(|line_feed| line_feed + 1)
            .filter(|&next| held.get(next).is_some_and(|byte| !b" \t".contains(byte)));
        let end = self.unread.is_empty().then_some(held.len());
        let cut = match self.is_inside_field {
            true => field_starts.next().or(end),
            false => end.or_else(|| field_starts.next_back()),
        };
        // The last byte stays, in case it is the line feed that ends the field.
        let block = self.held.split_to(cut.unwrap_or(self.held.len() - 1));
        if block.len() > BLOCK_BYTES / 4 {
            // A hostile header is a great deal of work, and other sessions share this thread.
            tokio::task::yield_now().await;
        }
        Ok(Some(
            match mem::replace(&mut self.is_inside_field, cut.is_none()) {
                true => Block::Rest(block),
                false => Block::Fields(block),
            },
        ))
    }
}
