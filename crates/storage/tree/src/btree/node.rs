//! Reading a node. Leaves and branches share one layout, with all numbers little-endian:
//!
//! ```text
//! header   level u8, count u16, heap bytes u16, live bytes u16, run position u16
//! slots    for each entry, in key order: the offset of its cell, u16
//!          (free room)
//! heap     cells, in any order and with holes, up to the end of the payload
//!
//! cell     key length u16, value length u16, key, value
//! ```
//!
//! A branch's value is a child's page number, u32. Its key is the lower bound of that child's keys,
//! except that the first key is empty. A page of zeros is an empty leaf.
//!
//! Nothing on the page is trusted. The header is checked when a node is opened and each cell when
//! it is used, so that a lookup does not pay for the cells that it never sees.

use std::ops::Range;

use candor_store::{PAYLOAD_BYTES, PageId, Payload, ReadPages};
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use crate::error::{Result, TreeError, malformed};

pub(super) const MAX_LEVEL: u8 = 15;
/// In place of a level, it marks a [`super::head`].
pub(super) const HEAD_LEVEL: u8 = 128;
pub(super) const HEADER_BYTES: usize = size_of::<Header>();
pub(super) const SLOT_BYTES: usize = size_of::<U16>();
pub(super) const CELL_HEADER_BYTES: usize = size_of::<CellHeader>();
/// The room for slots and cells.
pub(super) const CAPACITY: usize = PAYLOAD_BYTES - HEADER_BYTES;

const _: () = assert!(PAYLOAD_BYTES <= u16::MAX as usize);
// Otherwise a full node and one more entry might not fit in two nodes.
const _: () =
    assert!(SLOT_BYTES + CELL_HEADER_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES <= CAPACITY / 2);

/// A key and its value.
pub type Entry<'p> = (&'p [u8], &'p [u8]);

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(super) struct Header {
    pub level: u8,
    pub count: U16,
    /// The size of the heap, holes included.
    pub heap_bytes: U16,
    /// The size of the cells in the heap.
    pub live_bytes: U16,
    /// The index after the entry that was inserted last, or 0. Another insert just there is taken
    /// for part of an ascending run.
    pub run_position: U16,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(super) struct CellHeader {
    pub key_length: U16,
    pub value_length: U16,
}

pub(super) fn cell_bytes((key, value): Entry) -> usize {
    CELL_HEADER_BYTES + key.len() + value.len()
}

/// How much of a node's capacity the entry takes.
pub(super) fn entry_bytes(entry: Entry) -> usize {
    SLOT_BYTES + cell_bytes(entry)
}

pub(super) fn child_value(child: PageId) -> [u8; 4] {
    child.0.to_le_bytes()
}

/// Where the entry at `index` has its cell.
pub(super) struct Cell {
    pub index: usize,
    pub span: Range<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct Node<'p> {
    page: PageId,
    payload: &'p Payload,
    header: &'p Header,
    slots: &'p [U16],
}

impl<'p> Node<'p> {
    pub fn read(pages: &'p mut (impl ReadPages + ?Sized), page: PageId) -> Result<Self> {
        Self::open(page, pages.read(page)?)
    }

    /// The root of a tree that has no head, such as a head's base.
    pub fn read_plain_root(pages: &'p mut (impl ReadPages + ?Sized), page: PageId) -> Result<Self> {
        let node = Self::read(pages, page)?;
        match node.is_head() {
            true => Err(node.malformed("a head lies under another")),
            false => Ok(node),
        }
    }

    /// Insisting on the level is what keeps a descent from going round in circles.
    pub fn read_at_level(
        pages: &'p mut (impl ReadPages + ?Sized),
        page: PageId,
        level: u8,
    ) -> Result<Self> {
        let node = Self::read(pages, page)?;
        if node.level() != level {
            return Err(node.malformed("the node is not one level below its parent"));
        }
        Ok(node)
    }

    #[inline]
    pub fn open(page: PageId, payload: &'p Payload) -> Result<Self> {
        let (header, rest) = Header::ref_from_prefix(payload).expect("a page holds a header");
        match <[U16]>::ref_from_prefix_with_elems(rest, header.count.into()) {
            Ok((slots, rest))
                if (header.level <= MAX_LEVEL || header.level == HEAD_LEVEL)
                    && usize::from(header.heap_bytes) <= rest.len()
                    && header.live_bytes <= header.heap_bytes =>
            {
                Ok(Self {
                    page,
                    payload,
                    header,
                    slots,
                })
            }
            _ => Err(malformed(page, "the node's header is impossible")),
        }
    }

    pub fn malformed(&self, what: &'static str) -> TreeError {
        malformed(self.page, what)
    }

    pub fn payload(&self) -> &'p Payload {
        self.payload
    }

    pub fn level(&self) -> u8 {
        self.header.level
    }

    pub fn is_leaf(&self) -> bool {
        self.level() == 0
    }

    pub fn is_head(&self) -> bool {
        self.level() == HEAD_LEVEL
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    pub fn used_bytes(&self) -> usize {
        self.count() * SLOT_BYTES + usize::from(self.header.live_bytes)
    }

    pub fn has_room_for(&self, entry: Entry) -> bool {
        self.used_bytes() + entry_bytes(entry) <= CAPACITY
    }

    pub fn continues_run(&self, index: usize) -> bool {
        index > 0 && index == usize::from(self.header.run_position)
    }

    #[inline]
    pub fn entry(&self, index: usize) -> Result<Entry<'p>> {
        self.parse_entry(index)
            .ok_or_else(|| self.malformed("an entry is missing or lies outside the heap"))
    }

    #[inline]
    fn parse_entry(&self, index: usize) -> Option<Entry<'p>> {
        let offset = usize::from(*self.slots.get(index)?);
        let (cell, rest) = CellHeader::ref_from_prefix(self.payload.get(offset..)?).ok()?;
        let (key, rest) = rest.split_at_checked(cell.key_length.into())?;
        let value = rest.get(..cell.value_length.into())?;
        let in_heap = offset + usize::from(self.header.heap_bytes) >= PAYLOAD_BYTES;
        (in_heap && key.len() <= MAX_KEY_BYTES && value.len() <= MAX_VALUE_BYTES)
            .then_some((key, value))
    }

    pub fn entries(self) -> impl Iterator<Item = Result<Entry<'p>>> {
        (0..self.count()).map(move |index| self.entry(index))
    }

    #[inline]
    pub fn key(&self, index: usize) -> Result<&'p [u8]> {
        Ok(self.entry(index)?.0)
    }

    pub fn child(&self, index: usize) -> Result<PageId> {
        let number = self.entry(index)?.1.try_into();
        let number = number.map_err(|_| self.malformed("a child is not a page number"))?;
        Ok(PageId(u32::from_le_bytes(number)))
    }

    pub fn cell(&self, index: usize) -> Result<Cell> {
        let length = cell_bytes(self.entry(index)?);
        let start = usize::from(self.slots[index]);
        let span = start..start + length;
        Ok(Cell { index, span })
    }

    /// Every cell, lowest address first, checked against the others and the header.
    pub fn cells_by_address(&self) -> Result<Vec<Cell>> {
        let mut cells = Vec::with_capacity(self.count());
        for index in 0..self.count() {
            cells.push(self.cell(index)?);
        }
        cells.sort_unstable_by_key(|cell| cell.span.start);
        let live_bytes: usize = cells.iter().map(|cell| cell.span.len()).sum();
        let overlap = |pair: &[Cell]| pair[0].span.end > pair[1].span.start;
        if live_bytes != usize::from(self.header.live_bytes) || cells.windows(2).any(overlap) {
            return Err(self.malformed("the cells overlap or don't add up"));
        }
        Ok(cells)
    }

    /// The first index from `low` on whose key is not `before` the sought place. Even when the
    /// keys are out of order, the keys on both sides of the answer have been tested.
    pub fn partition_point(&self, mut low: usize, before: impl Fn(&[u8]) -> bool) -> Result<usize> {
        let mut high = self.count();
        while low < high {
            let middle = low.midpoint(high);
            if before(self.key(middle)?) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    /// Where the key is or would go in a leaf, and its value if it is there.
    pub fn search(&self, key: &[u8]) -> Result<(usize, Option<&'p [u8]>)> {
        let index = self.partition_point(0, |other| other < key)?;
        if index == self.count() {
            return Ok((index, None));
        }
        let (found, value) = self.entry(index)?;
        Ok((index, (found == key).then_some(value)))
    }

    /// The entries of a leaf or a head that lie in the range.
    pub fn indexes_in(&self, range: &KeyRange) -> Result<Range<usize>> {
        let first = usize::from(self.is_head());
        let start = self.partition_point(first, |key| key < range.start.as_slice())?;
        Ok(start..self.partition_point(start, |key| range.ends_after(key))?)
    }
}
