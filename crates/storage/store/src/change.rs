//! One page's part of a log record:
//!
//! ```text
//! page 4 | fresh 2 | length 2 | previous position 8 | checksum 16 | (offset 2, length 2, bytes)*
//! ```
//!
//! Redo only copies bytes, so it needs no other page (I4) and can be repeated. The checksum is
//! that of the resulting page: whatever redo started from, its result can be checked.

use bytes::{Buf, Bytes};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::envelope::Checksum;
use crate::{Lsn, MAX_PAGES, PAYLOAD_BYTES, PageId, Payload, Position, VerifiedPage};

/// Pages are compared in pieces of this size. Equal bytes between two differences in adjacent
/// pieces are logged too, which costs less than finding them.
const PIECE_BYTES: usize = 32;
const _: () = assert!(PAYLOAD_BYTES.is_multiple_of(PIECE_BYTES));

/// A change this small is copied out of its record, so that it does not keep a large one alive.
const DETACH_BELOW_BYTES: usize = PAYLOAD_BYTES / 4;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    page: U32,
    fresh: U16,
    length: U16,
    previous: U64,
    checksum: Checksum,
}

#[derive(Clone, Debug)]
pub(crate) struct Change {
    pub page: PageId,
    pub version: Lsn,
    /// The position of the page's previous change, which chains a page's history together.
    pub previous: Position,
    /// The page starts from zeros, so its earlier content is not needed.
    pub fresh: bool,
    pub checksum: Checksum,
    spans: Bytes,
}

impl Change {
    /// Appends the change that turns `before`, or a fresh page, into `after`.
    pub fn encode(
        out: &mut Vec<u8>,
        page: PageId,
        previous: Position,
        before: Option<&Payload>,
        after: &VerifiedPage,
    ) {
        let start = out.len();
        let spans = start + size_of::<Header>();
        out.resize(spans, 0);
        diff(out, before.unwrap_or(&[0; PAYLOAD_BYTES]), after.payload());
        let header = Header {
            page: page.0.into(),
            fresh: u16::from(before.is_none()).into(),
            length: ((out.len() - spans) as u16).into(),
            previous: previous.0.into(),
            checksum: after.checksum(),
        };
        out[start..spans].copy_from_slice(header.as_bytes());
    }

    /// Takes one change off the front of `bytes`, unless it is malformed.
    pub fn decode(bytes: &mut Bytes, version: Lsn) -> Option<Self> {
        let (header, rest) = Header::read_from_prefix(bytes).ok()?;
        let length = usize::from(header.length.get());
        let mut spans = rest.get(..length)?;
        while !spans.is_empty() {
            next_span(&mut spans)?;
        }
        bytes.advance(size_of::<Header>());
        (header.page.get() < MAX_PAGES).then(|| Self {
            page: PageId(header.page.get()),
            version,
            previous: Position(header.previous.get()),
            fresh: header.fresh.get() != 0,
            checksum: header.checksum,
            spans: bytes.split_to(length),
        })
    }

    /// If the change is fresh, the payload must be zeros.
    pub fn apply(&self, payload: &mut Payload) {
        for (offset, bytes) in self.spans() {
            payload[offset..offset + bytes.len()].copy_from_slice(bytes);
        }
    }

    /// The bytes that it writes, with their offsets in the payload.
    pub fn spans(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let mut spans = &self.spans[..];
        std::iter::from_fn(move || next_span(&mut spans))
    }

    pub fn is_large(&self) -> bool {
        self.spans.len() >= DETACH_BELOW_BYTES
    }

    /// Makes the change fit to be kept for long.
    pub fn detached(mut self) -> Self {
        if !self.is_large() {
            self.spans = Bytes::copy_from_slice(&self.spans);
        }
        self
    }

    /// A copy that does not keep its record alive, whatever its size.
    pub fn copied(mut self) -> Self {
        self.spans = Bytes::copy_from_slice(&self.spans);
        self
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.spans.len()
    }
}

fn next_span<'a>(spans: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let offset = usize::from(spans.try_get_u16_le().ok()?);
    let length = usize::from(spans.try_get_u16_le().ok()?);
    let bytes = spans.split_off(..length)?;
    (offset + length <= PAYLOAD_BYTES).then_some((offset, bytes))
}

fn diff(out: &mut Vec<u8>, before: &Payload, after: &Payload) {
    let old = before.as_chunks::<PIECE_BYTES>().0;
    let new = after.as_chunks::<PIECE_BYTES>().0;
    let mut piece = 0;
    while let Some(first) = (piece..new.len()).find(|&at| old[at] != new[at]) {
        piece = (first..new.len())
            .find(|&at| old[at] == new[at])
            .unwrap_or(new.len());
        let (mut start, mut end) = (first * PIECE_BYTES, piece * PIECE_BYTES);
        while before[start] == after[start] {
            start += 1;
        }
        while before[end - 1] == after[end - 1] {
            end -= 1;
        }
        out.extend_from_slice(&(start as u16).to_le_bytes());
        out.extend_from_slice(&((end - start) as u16).to_le_bytes());
        out.extend_from_slice(&after[start..end]);
    }
}
