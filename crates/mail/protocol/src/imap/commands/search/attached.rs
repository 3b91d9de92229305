//! Reads an attached message that has a transfer encoding, as it is once decoded.

use std::ops::Range;

use bytes::{Buf, Bytes};
use candor_mime::{Part, TransferDecoder};
use futures_util::future::BoxFuture;

use crate::imap::content::Source;
use crate::imap::outcome::Failure;
use crate::pace;

const PIECE_BYTES: usize = 32 * 1024;

/// A place in the decoded bytes. It only goes forward.
#[derive(Clone)]
pub struct Cursor {
    /// That of the encoded message in which this one lies.
    outer: Option<Box<Cursor>>,
    decoder: TransferDecoder,
    unread: Range<u64>,
    held: Bytes,
    /// Of the first byte that is held.
    offset: u64,
}

/// The bytes of a cursor. Those before it count as absent.
pub struct Decoded<'a, S>(pub &'a mut Cursor, pub &'a mut S);

impl Cursor {
    pub fn new(part: &Part, outer: Option<&Self>) -> Self {
        Self {
            outer: outer.cloned().map(Box::new),
            decoder: TransferDecoder::new(&part.content),
            unread: part.body.clone(),
            held: Bytes::new(),
            offset: 0,
        }
    }

    /// How many encodings it undoes.
    pub fn depth(&self) -> usize {
        1 + self.outer.as_ref().map_or(0, |it| it.depth())
    }

    fn next_encoded<'a>(
        &'a mut self,
        stored: &'a mut impl Source,
    ) -> BoxFuture<'a, Result<Option<Bytes>, Failure>> {
        Box::pin(async move {
            match &mut self.outer {
                Some(outer) => (Decoded(outer, stored).next(&mut self.unread, PIECE_BYTES)).await,
                None => stored.next(&mut self.unread, PIECE_BYTES).await,
            }
        })
    }
}

impl<S: Source> Source for Decoded<'_, S> {
    async fn next(
        &mut self,
        range: &mut Range<u64>,
        limit: usize,
    ) -> Result<Option<Bytes>, Failure> {
        let Self(cursor, stored) = self;
        range.start = range.start.max(cursor.offset);
        if range.is_empty() {
            return Ok(None);
        }
        while cursor.offset + cursor.held.len() as u64 <= range.start {
            let Some(piece) = cursor.next_encoded(*stored).await? else {
                range.start = range.end;
                return Ok(None);
            };
            pace::spend(piece.len()).await;
            cursor.offset += cursor.held.len() as u64;
            cursor.held =
                Bytes::copy_from_slice(&cursor.decoder.decode(&piece, cursor.unread.is_empty()));
        }
        cursor.held.advance((range.start - cursor.offset) as usize);
        let length = (range.end - range.start).min(limit.min(cursor.held.len()) as u64);
        range.start += length;
        cursor.offset = range.start;
        Ok(Some(cursor.held.split_to(length as usize)))
    }
}
