//! The faults that report success.

use std::sync::Arc;

use super::change::{Change, WriteId};
use super::chooser::Strike;
use super::medium::Harmed;
use super::sectors::Sectors;
use super::{Fault, FaultyDisk, SECTOR_BYTES, State};
use crate::block::{BLOCK_STRIDE, SharedBlock, Span};
use crate::{BLOCK_BYTES, Buffer, Disk, DiskError, FileId, Operation};

/// Beyond this many, the oldest held-back writes land early.
const MOST_HELD_WRITES: usize = 64;
const MOST_OVERTAKING_WRITES: usize = 32;

pub(super) struct HeldWrite {
    id: WriteId,
    pub span: Span,
    data: Vec<Arc<Buffer>>,
    /// It lands just before this write. A scripted one waits for `settle`.
    due: Option<WriteId>,
    counted_as_effective: bool,
}

impl State {
    pub(super) fn take_due_writes(&mut self, now: WriteId) -> Vec<HeldWrite> {
        let excess = self.held.len().saturating_sub(MOST_HELD_WRITES);
        let mut due: Vec<_> = self.held.drain(..excess).collect();
        due.extend(
            self.held
                .extract_if(.., |held| held.due.is_some_and(|due| due <= now)),
        );
        due
    }
}

impl<D: Disk> FaultyDisk<D> {
    /// Lands every held-back write, oldest first.
    pub fn settle(&self) -> Result<(), DiskError> {
        let _alone = self.gate.write();
        let held = std::mem::take(&mut self.state.lock().held);
        self.land(held)
    }

    /// Rot: flips the lowest bit of that byte on the inner disk. No power cut flips it back.
    pub fn flip_bit_at(&self, file: FileId, offset: u64) -> Result<(), DiskError> {
        let byte = (offset % BLOCK_STRIDE) as usize;
        let span = Span::new(file, Operation::Write, offset - byte as u64, BLOCK_BYTES)?;
        let _alone = self.gate.write();
        let id = self.state.lock().next_write_id();
        let rotten = flipped(&self.read_inner(span)?, byte * 8);
        let mut sectors = Sectors::NONE;
        sectors.insert(byte / SECTOR_BYTES);
        let harmed = self.apply(id, span, [Change::stray(rotten, sectors, Fault::FlipBit)])?;
        self.state
            .lock()
            .records
            .count_injection(Fault::FlipBit, !harmed.is_empty());
        Ok(())
    }

    pub(super) fn land(&self, writes: Vec<HeldWrite>) -> Result<(), DiskError> {
        for held in writes {
            let harmed = self.stray(held.id, held.span, &held.data, Fault::Reorder)?;
            if !harmed.is_empty() && !held.counted_as_effective {
                self.state.lock().records.count(Fault::Reorder).effective += 1;
            }
        }
        Ok(())
    }

    pub(super) fn lie(
        &self,
        strike: Strike,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
    ) -> Result<(), DiskError> {
        let harmed = match strike.fault {
            Fault::Drop => self.lose(id, span, from, Fault::Drop),
            Fault::Misdirect => {
                self.misdirect(id, span, from, strike.rule.and_then(|rule| rule.target))
            }
            Fault::Reorder => self.hold_back(id, span, from, strike.rule.is_some()),
            Fault::Tear => self.tear(id, span, from),
            Fault::FlipBit => self.flip_bit(id, span, from),
            other => unreachable!("{other} is not a lie"),
        }?;
        let records = &mut self.state.lock().records;
        // A misdirected write that overlaps its own place can mend what it has just harmed.
        let effective = harmed
            .iter()
            .any(|&(file, block)| records.truth(file, block).is_some());
        records.count_injection(strike.fault, effective);
        Ok(())
    }

    fn lose(
        &self,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
        fault: Fault,
    ) -> Result<Harmed, DiskError> {
        self.apply(
            id,
            span,
            SharedBlock::split(from).map(|block| Change::lost(block, fault)),
        )
    }

    fn stray(
        &self,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
        fault: Fault,
    ) -> Result<Harmed, DiskError> {
        self.apply(
            id,
            span,
            SharedBlock::split(from).map(|block| Change::stray(block, Sectors::ALL, fault)),
        )
    }

    fn misdirect(
        &self,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
        target: Option<(FileId, u64)>,
    ) -> Result<Harmed, DiskError> {
        let victim = match target {
            Some((file, offset)) => Span::of_write(file, offset, from)?,
            None => {
                let file = self.state.lock().chooser.victim_file(span.file);
                let length = self.inner.length(file)?;
                self.state.lock().chooser.victim_span(span, file, length)
            }
        };
        let mut harmed = self.lose(id, span, from, Fault::Misdirect)?;
        harmed.extend(self.stray(id, victim, from, Fault::Misdirect)?);
        Ok(harmed)
    }

    fn hold_back(
        &self,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
        scripted: bool,
    ) -> Result<Harmed, DiskError> {
        let harmed = self.lose(id, span, from, Fault::Reorder)?;
        let mut state = self.state.lock();
        let due =
            (!scripted).then(|| id.after(1 + state.chooser.within(1..MOST_OVERTAKING_WRITES + 1)));
        state.held.push(HeldWrite {
            id,
            span,
            data: from.to_vec(),
            due,
            counted_as_effective: !harmed.is_empty(),
        });
        Ok(harmed)
    }

    fn tear(&self, id: WriteId, span: Span, from: &[Arc<Buffer>]) -> Result<Harmed, DiskError> {
        let landing = self.state.lock().chooser.tear(span.count);
        let changes = SharedBlock::split(from)
            .zip(landing)
            .map(|(block, sectors)| Change {
                landed: Some((block.clone(), sectors)),
                ..Change::lost(block, Fault::Tear)
            });
        self.apply(id, span, changes)
    }

    fn flip_bit(&self, id: WriteId, span: Span, from: &[Arc<Buffer>]) -> Result<Harmed, DiskError> {
        const BLOCK_BITS: usize = BLOCK_BYTES * 8;
        let bit = self.state.lock().chooser.within(0..span.bytes() * 8);
        let changes = SharedBlock::split(from).enumerate().map(|(index, block)| {
            if index != bit / BLOCK_BITS {
                return Change::honest(block);
            }
            Change {
                landed: Some((flipped(&block, bit % BLOCK_BITS), Sectors::ALL)),
                ..Change::lost(block, Fault::FlipBit)
            }
        });
        self.apply(id, span, changes)
    }
}

fn flipped(block: &[u8], bit: usize) -> SharedBlock {
    let mut bytes = block.to_vec();
    bytes[bit / 8] ^= 1 << (bit % 8);
    SharedBlock::copy_of(&bytes)
}
