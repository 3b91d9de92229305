//! Group commit: one write and sync at a time, of everything that has been appended meanwhile.
//!
//! The log is an unpadded stream, so a write usually starts inside the block that the last one
//! ended in. That block's old bytes are written again unchanged, and no tear can harm them.

use std::ops::Range;
use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, FileKind, Request};

use super::Record;
use crate::outbox::{Outbox, Then};
use crate::sabotage::Sabotage;
use crate::{Config, Position};

pub(super) const MAX_WRITE_BYTES: u64 = 4 << 20;

pub(super) struct Writer {
    /// Everything before this is durable. It may lie inside a record.
    pub flushed: Position,
    pub busy: bool,
    /// Where the write in flight ends.
    target: Position,
    /// The disk's present content of the blocks that the next write covers only in part.
    edges: Vec<(Position, Buffer)>,
}

impl Writer {
    pub fn new(end: Position) -> Self {
        Self {
            flushed: end,
            busy: false,
            target: end,
            edges: Vec::new(),
        }
    }

    /// `records` start at or before `flushed`. The ring's bytes up to `islands_end` are worth
    /// keeping, so a write that fills a hole must not pad its last block with zeros.
    pub fn write<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Record>,
        end: Position,
        islands_end: Position,
        config: &Config,
        out: &mut Outbox,
    ) {
        if self.busy || self.flushed >= end {
            return;
        }
        self.busy = true;
        let (file, ring) = (config.file(FileKind::Log), config.log_bytes);
        let start = self.flushed.block_start();
        let stop = end.min(start + MAX_WRITE_BYTES.min(ring - start.0 % ring));
        let head = (start < self.flushed).then_some(start);
        let tail = (stop.block_start() < stop && stop < islands_end).then(|| stop.block_start());
        let needed = [head, tail];
        self.edges
            .retain(|(block, _)| needed.contains(&Some(*block)));
        let is_known = |block: &Position| self.edges.iter().any(|(known, _)| known == block);
        if let Some(block) = needed.into_iter().flatten().find(|block| !is_known(block)) {
            let request = Request::Read {
                file,
                offset: block.0 % ring,
                pieces: 1,
                piece_bytes: BLOCK_BYTES,
            };
            return out.submit(request, Then::LogBlockRead(block));
        }

        let mut buffer = Buffer::zeroed((stop - start) as usize);
        for (block, bytes) in self.edges.drain(..) {
            buffer[(block - start) as usize..][..BLOCK_BYTES].copy_from_slice(&bytes);
        }
        for record in records.take_while(|record| record.position() < stop) {
            let from = record.position().max(self.flushed);
            let length = (record.end().position.min(stop) - from) as usize;
            let bytes = &record.bytes()[(from - record.position()) as usize..][..length];
            buffer[(from - start) as usize..][..length].copy_from_slice(bytes);
        }
        let last = buffer.len() - BLOCK_BYTES;
        self.edges
            .push((start + last as u64, Buffer::padded(&buffer[last..])));
        self.target = stop;
        let request = Request::Write {
            file,
            offset: start.0 % ring,
            data: vec![Arc::new(buffer)],
            sync: !Sabotage::AckBeforeSync.is_on(),
        };
        out.submit(request, Then::LogWritten);
    }

    pub fn stand_aside(&mut self, stretch: Range<Position>) {
        (self.busy, self.target) = (true, self.flushed);
        let touched = stretch.start.block_start()..stretch.end;
        self.edges.retain(|(block, _)| !touched.contains(block));
    }

    pub fn block_read(&mut self, block: Position, bytes: Buffer) {
        self.busy = false;
        self.edges.push((block, bytes));
    }

    pub fn written(&mut self) {
        self.busy = false;
        self.flushed = self.target;
    }

    pub fn cut(&mut self, end: Position) {
        self.flushed = self.flushed.min(end);
        self.target = self.target.min(end);
    }
}
