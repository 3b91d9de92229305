//! Short cells, one behind the other and compressed together.
//!
//! ```text
//! zstd(a little-endian u16 length for each message, then the cells)
//! ```

use std::ops::Range;

use candor_mail::{PIECE_BYTES, Summary, UidSet};

pub const MAX_CELL_BYTES: usize = 16 << 10;
const NO_CELL: u16 = u16::MAX;
const COMPRESSION_LEVEL: i32 = 1;

pub struct Column {
    pub uids: UidSet,
    pub bytes: Vec<u8>,
}

pub fn pack(uids: UidSet, cells: &[Option<Vec<u8>>]) -> Summary {
    let cells = cells
        .iter()
        .map(|cell| cell.as_ref().filter(|it| it.len() <= MAX_CELL_BYTES));
    let lengths = cells
        .clone()
        .map(|cell| cell.map_or(NO_CELL, |it| it.len() as u16));
    let mut bytes = Vec::from_iter(lengths.flat_map(u16::to_le_bytes));
    cells.flatten().for_each(|it| bytes.extend_from_slice(it));
    let bytes =
        zstd::bulk::compress(&bytes, COMPRESSION_LEVEL).expect("any bytes can be compressed");
    Summary {
        uids,
        head_bytes: 0,
        bytes: bytes.into(),
    }
}

impl Column {
    /// `None` if it makes no sense.
    pub fn unpack(summary: Summary) -> Option<Self> {
        let size = zstd::zstd_safe::get_frame_content_size(&summary.bytes).ok()??;
        let bytes = zstd::bulk::decompress(&summary.bytes, PIECE_BYTES.min(size as usize)).ok()?;
        let cell_bytes = bytes.len().checked_sub(2 * summary.uids.len() as usize)?;
        let column = Self {
            uids: summary.uids,
            bytes,
        };
        (column.lengths().flatten().sum::<usize>() == cell_bytes).then_some(column)
    }

    fn lengths(&self) -> impl Iterator<Item = Option<usize>> {
        let lengths = self.bytes[..2 * self.uids.len() as usize]
            .as_chunks()
            .0
            .iter();
        lengths.map(|&it| {
            Some(u16::from_le_bytes(it))
                .filter(|&it| it != NO_CELL)
                .map(usize::from)
        })
    }

    /// The messages that have a cell.
    pub fn known(&self) -> UidSet {
        match self.lengths().all(|it| it.is_some()) {
            true => self.uids.clone(),
            false => self.cells().map(|(uid, _)| uid).collect(),
        }
    }

    /// Each with its place in `bytes`, in order.
    pub fn cells(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let mut end = 2 * self.uids.len() as usize;
        self.uids
            .iter()
            .zip(self.lengths())
            .filter_map(move |(uid, length)| {
                let start = end;
                end += length?;
                Some((uid, start..end))
            })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn cells_come_back_and_no_damage_panics(
            cells in vec(proptest::option::of(vec(any::<u8>(), 0..20)), 1..30),
            at: Index,
            byte: u8,
        ) {
            let mut summary = pack((0..cells.len() as u32).collect(), &cells);
            let column = Column::unpack(summary.clone()).unwrap();
            let found = column.cells().map(|(uid, it)| (uid, &column.bytes[it]));
            prop_assert!(found.eq((0..).zip(&cells).filter_map(|(uid, it)| Some((uid, it.as_deref()?)))));
            let mut damaged = summary.bytes.to_vec();
            *at.get_mut(&mut damaged) = byte;
            summary.bytes = damaged.into();
            if let Some(column) = Column::unpack(summary) {
                prop_assert!(column.cells().all(|(_, it)| it.end <= column.bytes.len()));
            }
        }
    }
}
