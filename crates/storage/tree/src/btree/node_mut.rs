//! Changing a node, whose layout is in [`super::node`].
//!
//! Every byte that changes is logged on every copy. So a removed cell is left as a hole, and cells
//! move only when no hole will do. Holes are zeroed, so that nothing deleted can be read from them.

use std::ops::Range;

use candor_store::{PAYLOAD_BYTES, PageId, Payload, WritePages};
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, IntoBytes};

use super::node::{
    CELL_HEADER_BYTES, CellHeader, Entry, HEADER_BYTES, Header, Node, SLOT_BYTES, cell_bytes,
};
use crate::error::{Result, malformed};

pub(super) struct NodeMut<'p> {
    page: PageId,
    payload: &'p mut Payload,
}

impl<'p> NodeMut<'p> {
    pub fn edit(pages: &'p mut (impl WritePages + ?Sized), page: PageId) -> Result<Self> {
        let payload = pages.edit(page)?;
        Ok(Self { page, payload })
    }

    /// Makes the page an empty node.
    pub fn fresh(
        pages: &'p mut (impl WritePages + ?Sized),
        page: PageId,
        level: u8,
    ) -> Result<Self> {
        let payload = pages.overwrite(page)?;
        let mut node = Self { page, payload };
        node.header().level = level;
        Ok(node)
    }

    pub fn view(&self) -> Result<Node<'_>> {
        Node::open(self.page, self.payload)
    }

    pub fn set_run_position(&mut self, index: usize) {
        self.header().run_position = narrow(index);
    }

    /// Replaces a value with another of the same length.
    pub fn set_value(&mut self, index: usize, value: &[u8]) -> Result<()> {
        let node = self.view()?;
        if node.entry(index)?.1.len() != value.len() {
            return Err(node.malformed("a value has the wrong length"));
        }
        let end = node.cell(index)?.span.end;
        self.payload[end - value.len()..end].copy_from_slice(value);
        Ok(())
    }

    /// The caller has worked out that the entry fits.
    pub fn insert(&mut self, index: usize, entry @ (key, value): Entry) -> Result<()> {
        let node = self.view()?;
        let count = node.count();
        if index > count || !node.has_room_for(entry) {
            return Err(node.malformed("the node has no place for an entry that should fit"));
        }
        let length = cell_bytes(entry);
        let offset = self.find_room(length)?;

        let cell = &mut self.payload[offset..offset + length];
        let (cell_header, rest) = cell.split_at_mut(CELL_HEADER_BYTES);
        let lengths = CellHeader {
            key_length: narrow(key.len()),
            value_length: narrow(value.len()),
        };
        cell_header.copy_from_slice(lengths.as_bytes());
        rest[..key.len()].copy_from_slice(key);
        rest[key.len()..].copy_from_slice(value);

        self.payload
            .copy_within(slot(index)..slot(count), slot(index + 1));
        self.set_slot(index, offset);
        let header = self.header();
        header.count = narrow(count + 1);
        header.live_bytes += narrow(length);
        header.run_position = narrow(index + 1);
        Ok(())
    }

    pub fn remove(&mut self, indexes: Range<usize>) -> Result<()> {
        if indexes.is_empty() {
            return Ok(());
        }
        let count = self.view()?.count();
        let mut removed_bytes = 0;
        for index in indexes.clone() {
            let span = self.view()?.cell(index)?.span;
            removed_bytes += span.len();
            self.payload[span].fill(0);
        }
        let live_bytes = usize::from(self.header().live_bytes)
            .checked_sub(removed_bytes)
            .ok_or_else(|| malformed(self.page, "the cells don't add up"))?;

        self.payload
            .copy_within(slot(indexes.end)..slot(count), slot(indexes.start));
        let header = self.header();
        header.count = narrow(count - indexes.len());
        header.live_bytes = narrow(live_bytes);
        let run = usize::from(header.run_position);
        let removed_before_run = run.saturating_sub(indexes.start).min(indexes.len());
        header.run_position = narrow(run - removed_before_run);
        Ok(())
    }

    /// Where a new cell can go, leaving room for its slot.
    fn find_room(&mut self, length: usize) -> Result<usize> {
        let slots_end = slot(usize::from(self.header().count) + 1);
        let mut heap_start = PAYLOAD_BYTES - usize::from(self.header().heap_bytes);
        if slots_end + length <= heap_start {
            return Ok(self.start_heap_at(heap_start - length));
        }

        let cells = self.view()?.cells_by_address()?;
        heap_start = cells.first().map_or(PAYLOAD_BYTES, |cell| cell.span.start);
        if slots_end + length <= heap_start {
            return Ok(self.start_heap_at(heap_start - length));
        }
        if slots_end <= heap_start {
            let mut hole_end = PAYLOAD_BYTES;
            for cell in cells.iter().rev() {
                if cell.span.end + length <= hole_end {
                    self.start_heap_at(heap_start);
                    return Ok(hole_end - length);
                }
                hole_end = cell.span.start;
            }
        }

        // Packing in address order leaves the cells beyond the last hole as they are.
        heap_start = PAYLOAD_BYTES;
        for cell in cells.into_iter().rev() {
            heap_start -= cell.span.len();
            self.payload.copy_within(cell.span, heap_start);
            self.set_slot(cell.index, heap_start);
        }
        if let Some(vacated) = self.payload.get_mut(slots_end..heap_start) {
            vacated.fill(0);
        }
        Ok(self.start_heap_at(heap_start - length))
    }

    fn start_heap_at(&mut self, offset: usize) -> usize {
        self.header().heap_bytes = narrow(PAYLOAD_BYTES - offset);
        offset
    }

    fn set_slot(&mut self, index: usize, offset: usize) {
        self.payload[slot(index)..slot(index + 1)].copy_from_slice(narrow(offset).as_bytes());
    }

    fn header(&mut self) -> &mut Header {
        let header = Header::mut_from_prefix(self.payload.as_mut_slice());
        header.expect("a page holds a header").0
    }
}

fn slot(index: usize) -> usize {
    HEADER_BYTES + index * SLOT_BYTES
}

fn narrow(number: usize) -> U16 {
    U16::new(number.try_into().expect("bounded by the size of a page"))
}
