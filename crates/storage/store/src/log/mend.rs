//! Writing records back into a hole in the ring. The log's writer stands aside meanwhile.
//!
//! The blocks at both ends also hold parts of other records. Those parts come from memory, from the
//! mend before, or from the disk. A block with a part that none of them supplies is left as it is.

use std::ops::Range;

use candor_disk::{BLOCK_BYTES, DiskError, FileKind};

use super::{Log, Record};
use crate::routine::Io;
use crate::{Config, Position};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Bytes of the log, which may start and end inside a record.
pub(crate) struct Stretch {
    start: Position,
    bytes: Vec<u8>,
}

impl Stretch {
    /// The `records` are adjacent. `before` is what the last mend could not write.
    pub fn new(before: Option<Self>, records: &[Record]) -> Self {
        let (start, bytes) = (records[0].position(), Vec::new());
        let before = before.filter(|before| before.end() == start);
        let mut stretch = before.unwrap_or(Self { start, bytes });
        for record in records {
            stretch.bytes.extend_from_slice(record.bytes());
        }
        stretch
    }

    pub fn of_zeros(Range { start, end }: Range<Position>) -> Self {
        let bytes = vec![0; (end - start) as usize];
        Self { start, bytes }
    }

    fn end(&self) -> Position {
        self.start + self.bytes.len() as u64
    }
}

impl Log {
    /// Gives memory what it lacks of the `stretch`, and then extends the stretch towards whole
    /// blocks with what memory has.
    pub fn complete(&mut self, stretch: &mut Stretch) {
        let (block, tail_start) = (self.tail_start().block_start(), self.tail_start());
        let (from, to) = (stretch.start.max(block), stretch.end().min(tail_start));
        if from < to {
            let part = &stretch.bytes[(from - stretch.start) as usize..][..(to - from) as usize];
            match &mut self.before_tail {
                Some(known) => known[(from - block) as usize..][..part.len()].copy_from_slice(part),
                None if (from, to) == (block, tail_start) => self.before_tail = Some(part.into()),
                None => {}
            }
        }

        // Records that are being written again may be on the disk already, and must stay there.
        let (end, flushed) = (stretch.end(), self.writer.flushed.max(self.durable));
        let block_end = Position(end.0.next_multiple_of(BLOCK));
        if end >= self.memory_start() {
            let length = stretch.bytes.len();
            stretch
                .bytes
                .resize(length + (flushed.min(block_end) - end) as usize, 0);
            self.copy_from_memory(end, &mut stretch.bytes[length..]);
            if !self.may_hold_records_after(flushed) {
                stretch
                    .bytes
                    .resize((block_end - stretch.start) as usize, 0);
            }
        }
        let first = stretch.start.block_start();
        if first >= self.memory_start() {
            let mut front = vec![0; (stretch.start - first) as usize];
            self.copy_from_memory(first, &mut front);
            stretch.bytes.splice(..0, front);
            stretch.start = first;
        }
    }
}

/// Returns the stretch's part of its last block, if that block had to be left. With the records
/// that follow, the next mend may then fill the block without reading it.
pub(crate) async fn mend(
    io: &Io,
    config: &Config,
    stretch: Stretch,
) -> Result<Option<Stretch>, DiskError> {
    let (file, ring) = (config.file(FileKind::Log), config.log_bytes);
    let (first, end) = (stretch.start.block_start(), stretch.end());
    let last = Position(end.0 - 1).block_start();
    let mut blocks = vec![0; (last + BLOCK - first) as usize];
    let (mut from, mut to) = (first, last + BLOCK);
    for edge in [first, last] {
        let is_partial = edge < stretch.start || end < edge + BLOCK;
        if is_partial && (from..to).contains(&edge) {
            match io.read(file, edge.0 % ring, BLOCK_BYTES).await {
                Ok((block, _)) => {
                    blocks[(edge - first) as usize..][..BLOCK_BYTES].copy_from_slice(&block);
                }
                Err(_) if edge < stretch.start => from = edge + BLOCK,
                Err(_) => to = edge,
            }
        }
    }
    blocks[(stretch.start - first) as usize..][..stretch.bytes.len()]
        .copy_from_slice(&stretch.bytes);
    while from < to {
        let length = (to - from).min(ring - from.0 % ring);
        let piece = &blocks[(from - first) as usize..][..length as usize];
        io.write(file, from.0 % ring, piece).await?;
        from = from + length;
    }
    io.sync(file).await?;
    Ok((to == last).then(|| Stretch {
        start: last,
        bytes: blocks[(last - first) as usize..(end - first) as usize].to_vec(),
    }))
}
