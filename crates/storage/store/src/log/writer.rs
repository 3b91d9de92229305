//! Group commit: one write and sync at a time, of everything that has been appended meanwhile.
//!
//! The log is an unpadded stream, so a write covers its first and last block only in part. The rest
//! of those blocks may be committed records, and is only ever replaced by the same bytes:
//!
//! | bytes | come from | if they are unknown |
//! |---|---|---|
//! | before the write | memory | nothing is written until a peer has supplied them |
//! | after it, normally | zeros, since nothing there is needed | |
//! | after it, if records may lie beyond a hole | the disk | the block waits for a good read, or for the records that fill it |

use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, FileKind, Request};

use super::Log;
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
    /// The last block that was read to keep its end, and its content unless the read failed.
    last_read: Option<(Position, Option<Buffer>)>,
    /// The file was truncated, and lacks what lies before this.
    gone_before: Position,
    /// Where the log ended at start. Only [`Sabotage::ZeroUnreadableBlock`] needs it.
    started_at: Position,
}

impl Writer {
    pub fn new(end: Position) -> Self {
        Self {
            flushed: end,
            busy: false,
            target: end,
            last_read: None,
            gone_before: Position::START,
            started_at: end,
        }
    }

    pub fn cut(&mut self, end: Position) {
        self.flushed = self.flushed.min(end);
        self.target = self.target.min(end);
    }

    /// `None` if the block has yet to be read, and `Some(None)` if that failed.
    fn content_of(&self, block: Position) -> Option<Option<&Buffer>> {
        let (read, content) = self.last_read.as_ref()?;
        (*read == block).then_some(content.as_ref())
    }
}

impl Log {
    /// The next write, and the position where it ends, which is `limit` at most. The writer is then
    /// busy until [`Self::written`].
    pub fn next_write(
        &mut self,
        config: &Config,
        limit: Position,
        out: &mut Outbox,
    ) -> Option<(Request, Position)> {
        let (flushed, end) = (self.writer.flushed, self.end.position.min(limit));
        let (start, ring) = (flushed.block_start(), config.log_bytes);
        if self.writer.busy || flushed >= end || start < self.memory_start() {
            return None;
        }
        let mut stop = end.min(start + MAX_WRITE_BYTES.min(ring - start.0 % ring));
        let (last, mut from) = (stop.block_start(), start);
        if Sabotage::ZeroUnreadableBlock.is_on() && start == self.writer.started_at.block_start() {
            match self.writer.content_of(start) {
                None if !self.may_hold_records_after(stop) => {
                    self.read_block(start, config, out);
                    return None;
                }
                Some(None) => from = self.writer.started_at.min(flushed),
                _ => {}
            }
        }
        let mut kept = None;
        if last < stop && self.may_hold_records_after(stop) {
            match self.writer.content_of(last) {
                None => {
                    self.read_block(last, config, out);
                    return None;
                }
                Some(None) if last <= flushed => return None,
                Some(None) => stop = last,
                Some(content) => kept = content,
            }
        }

        let mut buffer = Buffer::zeroed((stop - start) as usize);
        if let Some(kept) = kept {
            buffer[(last - start) as usize..].copy_from_slice(kept);
        }
        self.copy_from_memory(
            from,
            &mut buffer[(from - start) as usize..(stop - start) as usize],
        );
        (self.writer.busy, self.writer.target) = (true, stop);
        let request = Request::Write {
            file: config.file(FileKind::Log),
            offset: start.0 % ring,
            data: vec![Arc::new(buffer)],
            sync: !Sabotage::AckBeforeSync.is_on(),
        };
        Some((request, stop))
    }

    /// Whether the ring lacks records that count as durable, since another file has them.
    pub fn has_records_to_write_again(&self) -> bool {
        self.writer.flushed < self.durable && self.writer.gone_before == Position::START
    }

    fn read_block(&mut self, block: Position, config: &Config, out: &mut Outbox) {
        self.writer.busy = true;
        let request = Request::Read {
            file: config.file(FileKind::Log),
            offset: block.0 % config.log_bytes,
            pieces: 1,
            piece_bytes: BLOCK_BYTES,
        };
        out.submit(request, Then::LogBlockRead(block));
    }

    pub fn block_read(&mut self, block: Position, content: Option<Buffer>) {
        self.writer.busy = false;
        self.writer.last_read = Some((block, content));
    }

    /// All that is unwritten lies in one block, which could not be read.
    pub fn is_held_up_by_read_error(&self) -> bool {
        let (flushed, end) = (self.writer.flushed, self.end.position);
        let last = end.block_start();
        (last..end).contains(&flushed)
            && self.may_hold_records_after(end)
            && matches!(self.writer.content_of(last), Some(None))
    }

    pub fn retry_failed_read(&mut self) {
        if self.is_held_up_by_read_error() {
            self.writer.last_read = None;
        }
    }

    /// The file was truncated. The records from `start` on are in memory, and are written again.
    pub fn write_again_from(&mut self, start: Position) {
        self.writer.cut(start);
        self.writer.gone_before = start;
    }

    pub fn gone_before(&self) -> Position {
        self.writer.gone_before
    }

    pub fn is_writing(&self) -> bool {
        self.writer.busy
    }

    /// Writes nothing, while a hole is being mended, until [`Self::written`].
    pub fn stand_aside(&mut self) {
        (self.writer.busy, self.writer.target) = (true, self.writer.flushed);
    }

    pub fn written(&mut self) {
        self.writer.busy = false;
        self.writer.flushed = self.writer.target;
        self.durable = (self.durable).max(self.boundary(self.writer.flushed).position);
    }
}
