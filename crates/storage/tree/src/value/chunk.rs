//! One chunk of a large value: an entry in the value's tree, and perhaps some body pages.
//!
//! ```text
//! key      the value's key, then the chunk's offset as a big-endian u64
//! value    0, then the bytes themselves
//!      or  1, length u32, then for each extent: first page u32, pages u16 (all little-endian)
//! ```
//!
//! A body page holds nothing but bytes of the value, and the last one is padded with zeros.

use candor_store::sabotage::Sabotage;
use candor_store::{PAYLOAD_BYTES, PageId, ReadPages, WritePages};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::last_page::MAX_TAIL_BYTES;
use super::{CHUNK_BYTES, INLINE_BYTES, Value};
use crate::btree::{Cursor, Entry, Finder, Key, KeyRange, MAX_VALUE_BYTES, join};
use crate::error::{Result, malformed};
use crate::space::{self, Extent};

const INLINE: u8 = 0;
const PAGED: u8 = 1;
/// Its first byte is zero, so a value's chunks sort before any key that goes on with another byte.
const MAX_OFFSET: u64 = u64::MAX >> 8;

const _: () = assert!(INLINE_BYTES < MAX_VALUE_BYTES);

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
struct StoredExtent {
    start: U32,
    length: U16,
}

pub(super) struct Chunk {
    pub offset: u64,
    pub length: usize,
    /// Either this is empty or the extents are.
    pub inline: Vec<u8>,
    pub extents: Vec<Extent>,
}

impl Chunk {
    pub fn end(&self) -> u64 {
        self.offset + self.length as u64
    }

    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        self.extents.iter().flat_map(|extent| extent.pages())
    }

    pub fn decode(prefix: &[u8], (key, stored): Entry) -> Option<Self> {
        let offset = u64::from_be_bytes(key.strip_prefix(prefix)?.try_into().ok()?);
        offset.checked_add(CHUNK_BYTES as u64)?;
        match stored.split_first()? {
            (&INLINE, bytes) => Some(Self {
                offset,
                length: bytes.len(),
                inline: bytes.to_vec(),
                extents: Vec::new(),
            }),
            (&PAGED, rest) => {
                let (length, rest) = U32::read_from_prefix(rest).ok()?;
                let length = length.get() as usize;
                let extents = <[StoredExtent]>::ref_from_bytes(rest).ok()?.iter();
                let pages: usize = extents.clone().map(|run| usize::from(run.length)).sum();
                let extents = extents.map(|run| Extent {
                    start: PageId(run.start.get()),
                    length: run.length.into(),
                });
                let sound = length <= CHUNK_BYTES
                    && pages == length.div_ceil(PAYLOAD_BYTES)
                    && extents.clone().all(|run| run.start.0 < space::MAX_PAGES);
                sound.then(|| Self {
                    offset,
                    length,
                    inline: Vec::new(),
                    extents: extents.collect(),
                })
            }
            _ => None,
        }
    }
}

pub(super) fn encode_paged(length: usize, body: &[PageId]) -> Vec<u8> {
    let mut stored = [&[PAGED], U32::new(length as u32).as_bytes()].concat();
    for run in body.chunk_by(|a, b| a.0 + 1 == b.0) {
        let extent = StoredExtent {
            start: run[0].0.into(),
            length: (run.len() as u16).into(),
        };
        stored.extend_from_slice(extent.as_bytes());
    }
    stored
}

/// For a caller that deletes the entries of finished values itself, in the same transaction.
pub fn free_body_pages(pages: &mut (impl WritePages + ?Sized), body: &[PageId]) -> Result<()> {
    let runs = body.chunk_by(|a, b| a.0 + 1 == b.0);
    for run in runs.filter(|_| !Sabotage::LeakBodyPages.is_on()) {
        let (start, length) = (run[0], run.len() as u32);
        space::free(pages, Extent { start, length })?;
    }
    Ok(())
}

impl Value<'_> {
    /// The body pages that an entry names, if it is one of this value's chunks.
    pub fn pages_of_chunk(self, entry: Entry) -> Vec<PageId> {
        Chunk::decode(self.key, entry).map_or_else(Vec::new, |chunk| chunk.pages().collect())
    }

    /// The first chunk, if it is kept in the tree. This is the quick way to many small values.
    ///
    /// # Panics
    /// If the finder is for another tree.
    pub fn inline_start(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        finder: &mut Finder,
    ) -> Result<Option<Vec<u8>>> {
        assert_eq!(finder.tree(), self.tree);
        let inline = |stored: &[u8]| stored.strip_prefix(&[INLINE]).map(<[u8]>::to_vec);
        Ok(finder.get(pages, &self.chunk_key(0), inline)?.flatten())
    }

    pub(super) fn chunk_key(self, offset: u64) -> Key {
        join(&[self.key, &offset.to_be_bytes()])
    }

    /// The keys of the chunks that start from `first` to `last`, both included.
    pub(super) fn chunk_range(self, first: u64, last: u64) -> KeyRange {
        let (first, last) = (first.min(MAX_OFFSET), last.min(MAX_OFFSET));
        KeyRange::new(&self.chunk_key(first)[..]..=&self.chunk_key(last)[..])
    }

    pub(super) fn next_chunk(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        cursor: &mut Cursor,
    ) -> Result<Option<Chunk>> {
        let Some(entry) = cursor.next(pages)? else {
            return Ok(None);
        };
        let chunk = Chunk::decode(self.key, entry);
        let wrong = || malformed(cursor.leaf(), "an entry of a large value is not a chunk");
        chunk.ok_or_else(wrong).map(Some)
    }

    pub(super) fn last_chunk(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Option<Chunk>> {
        let mut cursor = self.tree.backward(self.chunk_range(0, u64::MAX));
        self.next_chunk(pages, &mut cursor)
    }

    pub(super) fn store_chunk(
        self,
        pages: &mut (impl WritePages + ?Sized),
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let stored = if bytes.len() <= INLINE_BYTES {
            [&[INLINE], bytes].concat()
        } else {
            // A tail's page may soon be freed by itself. So it takes any, and fills the holes that others leave.
            let has_tail = (1..=MAX_TAIL_BYTES).contains(&(bytes.len() % PAYLOAD_BYTES))
                && 1 == {
                    static K: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
                        std::env::var("X_TAIL").map_or(1, |it| it.parse().unwrap())
                    });
                    *K
                };
            let (mut pieces, mut body) = (bytes.chunks(PAYLOAD_BYTES), Vec::new());
            while pieces.len() > 0 {
                let wanted = (pieces.len() - usize::from(has_tail)).max(1);
                let extent = space::allocate_run(pages, wanted as u32)?;
                for (page, piece) in extent.pages().zip(&mut pieces) {
                    pages.overwrite(page)?[..piece.len()].copy_from_slice(piece);
                    body.push(page);
                }
            }
            encode_paged(bytes.len(), &body)
        };
        self.tree.put(pages, &self.chunk_key(offset), &stored)
    }

    pub(super) fn free_chunk(
        self,
        pages: &mut (impl WritePages + ?Sized),
        chunk: &Chunk,
    ) -> Result<()> {
        free_body_pages(pages, &Vec::from_iter(chunk.pages()))?;
        if !self.tree.delete(pages, &self.chunk_key(chunk.offset))? {
            return Err(malformed(self.tree.root(), "a key is out of order"));
        }
        Ok(())
    }
}
