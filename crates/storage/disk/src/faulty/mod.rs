//! A disk that lies, and keeps an exact ledger of the damage.
//!
//! The inner disk always holds what really landed. For each block where an honest disk would hold
//! something else, the ledger keeps a fingerprint of that honest content, so it can tell when a
//! later event makes the block right again.
//!
//! Locks, outermost first: the gate, a claim, the state. No I/O happens under the state's lock,
//! and a stall holds none of them.

mod cache;
mod change;
mod chooser;
mod claims;
mod fault;
mod ledger;
mod lies;
mod medium;
mod plan;
mod sectors;
mod slowness;
mod unsynced;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};

pub use fault::Fault;
pub use ledger::{Damage, FaultCount, Ledger};
pub use plan::{FaultOptions, FaultRates, Filter, PlanError, Rule, StallMode};
pub use sectors::SECTOR_BYTES;
pub use slowness::{Slowness, Throttle};
pub use unsynced::CutWrite;

use crate::block::{SharedBlock, Span};
use crate::{
    BLOCK_BYTES, Buffer, Cause, DatabaseId, Disk, DiskError, DiskSpace, FileId, Operation,
    ReadPath, SegmentName,
};
use cache::Cache;
use change::WriteId;
use chooser::Chooser;
use claims::Claims;
use ledger::Records;
use lies::HeldWrite;
use unsynced::Unsynced;

/// Injects faults into another disk. The same seed and the same calls give the same faults.
///
/// The ledger assumes that the inner disk is honest, and that nobody else writes to it.
pub struct FaultyDisk<D> {
    inner: D,
    options: FaultOptions,
    /// Writes share it. Events that concern the whole disk, like a power cut, have it alone.
    gate: RwLock<()>,
    claims: Claims,
    /// The clock of [`Slowness`] counts from here.
    started: Instant,
    state: Mutex<State>,
}

struct State {
    chooser: Chooser,
    records: Records,
    unsynced: BTreeMap<FileId, Unsynced>,
    held: Vec<HeldWrite>,
    cache: Option<Cache>,
    last_write: WriteId,
    stalled: Duration,
}

impl State {
    fn next_write_id(&mut self) -> WriteId {
        self.last_write = self.last_write.after(1);
        self.last_write
    }
}

impl<D: Disk> FaultyDisk<D> {
    /// Starts out honest.
    pub fn new(inner: D, options: FaultOptions) -> Self {
        let state = State {
            chooser: Chooser::new(options.seed),
            records: Records::default(),
            unsynced: BTreeMap::new(),
            held: Vec::new(),
            cache: None,
            last_write: WriteId::default(),
            stalled: Duration::ZERO,
        };
        Self {
            inner,
            options,
            gate: RwLock::default(),
            claims: Claims::default(),
            started: Instant::now(),
            state: Mutex::new(state),
        }
    }

    /// What has landed, synced or not. It lacks held-back writes and those in the faulty cache.
    pub fn inner(&self) -> &D {
        &self.inner
    }

    pub fn ledger(&self) -> Ledger<'_> {
        Ledger(&self.state)
    }

    pub fn set_rates(&self, rates: FaultRates) -> Result<(), PlanError> {
        rates.validate()?;
        self.state.lock().chooser.rates = rates;
        Ok(())
    }

    /// Replaces the slowness that held before. It runs on the real clock, so a simulation uses a
    /// [`Throttle`] of its own instead.
    pub fn set_slowness(&self, slowness: Slowness) -> Result<(), PlanError> {
        self.state.lock().chooser.throttle = Throttle::new(slowness, self.started.elapsed())?;
        Ok(())
    }

    /// Rules go before rates, and an older rule before a newer.
    pub fn script(&self, rule: Rule) {
        if rule.times > 0 {
            self.state.lock().chooser.script.push(rule);
        }
    }

    pub fn clear_script(&self) {
        self.state.lock().chooser.script.clear();
    }

    /// While the disk is full every write fails, overwrites too, as on a copy-on-write file system.
    pub fn full(&self, full: bool) {
        self.state.lock().chooser.full = full;
    }

    /// The time stalled since the last call, under [`StallMode::Accumulate`].
    pub fn take_stall(&self) -> Duration {
        std::mem::take(&mut self.state.lock().stalled)
    }

    fn stall(&self, operation: Operation, span: Span) {
        let mut state = self.state.lock();
        let struck = state.chooser.stall(operation, span);
        let stall = struck.unwrap_or_default() + state.chooser.wait(self.started.elapsed());
        if struck.is_none() && stall.is_zero() {
            return;
        }
        state.records.count_injection(Fault::Stall, true);
        match self.options.stalls {
            StallMode::Accumulate => state.stalled = state.stalled.saturating_add(stall),
            StallMode::Sleep => {
                drop(state);
                std::thread::sleep(stall);
            }
        }
    }

    fn admit(&self, fault: Fault, file: FileId, operation: Operation) -> DiskError {
        self.state.lock().records.count_injection(fault, true);
        let cause = if fault == Fault::NoSpace {
            Cause::NoSpace
        } else {
            Cause::Device
        };
        DiskError::new(file, operation, cause)
    }

    fn begin_read(&self, span: Span) -> Result<(), DiskError> {
        self.stall(Operation::Read, span);
        let strike = (self.state.lock().chooser).strike(Operation::Read, span, false);
        strike.map_or(Ok(()), |strike| {
            Err(self.admit(strike.fault, span.file, Operation::Read))
        })
    }

    fn write_past_gate(&self, span: Span, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let mut state = self.state.lock();
        let id = state.next_write_id();
        let due = state.take_due_writes(id);
        let spill = state.spill_for(span.file);
        let strike = state
            .chooser
            .strike(Operation::Write, span, spill.is_some());
        drop(state);

        self.land(due)?;
        let accept = |span, from| match &spill {
            Some(spill) => self.swallow(spill, id, span, from),
            None => self.write_honestly(id, span, from),
        };
        let Some(strike) = strike else {
            return accept(span, from);
        };
        match strike.fault {
            Fault::NoSpace => {}
            Fault::WriteError => {
                let count = self.state.lock().chooser.within(0..span.count + 1);
                let blocks = SharedBlock::split(from).take(count);
                let part: Vec<_> = blocks
                    .map(|block| Arc::new(Buffer::padded(&block)))
                    .collect();
                if count > 0 {
                    accept(Span { count, ..span }, &part)?;
                }
            }
            _ => return self.lie(strike, id, span, from),
        }
        Err(self.admit(strike.fault, span.file, Operation::Write))
    }
}

impl<D: Disk> Disk for FaultyDisk<D> {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        let span = Span::of_read(file, offset, into)?;
        self.begin_read(span)?;
        let cached = self.cached_part(span);
        let present = self.inner.read(file, offset, into)?;
        cached.map_or(Ok(present), |cached| cached.lay_over(into, present))
    }

    fn read_new(
        &self,
        file: FileId,
        offset: u64,
        pieces: usize,
        piece_bytes: usize,
    ) -> Result<(Vec<Buffer>, usize), DiskError> {
        let bytes = pieces * piece_bytes.next_multiple_of(BLOCK_BYTES);
        let span = Span::new(file, Operation::Read, offset, bytes)?;
        self.begin_read(span)?;
        let cached = self.cached_part(span);
        let (mut pieces, present) = self.inner.read_new(file, offset, pieces, piece_bytes)?;
        let present = cached.map_or(Ok(present), |cached| cached.lay_over(&mut pieces, present))?;
        Ok((pieces, present))
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let span = Span::of_write(file, offset, from)?;
        if span.count == 0 {
            return Ok(());
        }
        self.stall(Operation::Write, span);
        let _shared = self.gate.read();
        self.write_past_gate(span, from)
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        let span = Span {
            file,
            first: 0,
            count: 0,
        };
        self.stall(Operation::Sync, span);
        // The undo images must not change between the sync and their being used or forgotten.
        let _alone = self.options.track_unsynced.then(|| self.gate.write());
        let mut state = self.state.lock();
        let strike = match state.spill_for(file) {
            Some(_) => None,
            None => state.chooser.strike(Operation::Sync, span, false),
        };
        drop(state);
        if let Some(strike) = strike {
            self.lose_unsynced(file)?;
            return Err(self.admit(strike.fault, file, Operation::Sync));
        }
        self.inner.sync(file)?;
        self.state.lock().unsynced.remove(&file);
        Ok(())
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        let mut names = self.inner.segments(database)?;
        let state = self.state.lock();
        let cached = state.records.cached_files();
        names.extend(cached.filter_map(|file| file.segment_of(database)));
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        let _alone = self.gate.write();
        self.inner.remove(file)?;
        let mut state = self.state.lock();
        state.held.retain(|write| write.span.file != file);
        state.unsynced.remove(&file);
        state.records.forget(file);
        state.chooser.forget(file);
        Ok(())
    }

    fn release(&self, database: DatabaseId) {
        self.inner.release(database);
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        let cached = self.state.lock().records.cached_length(file);
        Ok(self.inner.length(file)?.max(cached))
    }

    fn read_path(&self) -> ReadPath {
        self.inner.read_path()
    }

    fn has_harmed_twin(&self, database: DatabaseId) -> bool {
        self.inner.has_harmed_twin(database)
    }

    fn space(&self) -> Option<DiskSpace> {
        let mut space = self.inner.space()?;
        if self.state.lock().chooser.full {
            space.free_bytes = 0;
        }
        Some(space)
    }

    fn reserve(&self, file: FileId, bytes: Range<u64>) -> Result<(), DiskError> {
        if self.state.lock().chooser.full {
            return Err(self.admit(Fault::NoSpace, file, Operation::Write));
        }
        self.inner.reserve(file, bytes)
    }
}
