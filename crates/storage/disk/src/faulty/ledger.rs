//! What the faults really did.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::change::Truth;
use super::{Fault, Filter, State};
use crate::FileId;
use crate::block::{BLOCK_STRIDE, Span};

/// A block that reads differently from an honest disk given the same writes and power cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    pub offset: u64,
    /// The latest fault that made it wrong.
    pub fault: Fault,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultCount {
    pub injected: u64,
    /// Lies that damaged a block, if only for a while, and all errors and stalls.
    /// The cache fault counts writes, which take effect when the cache is lost.
    pub effective: u64,
}

/// A live view of a disk's damage. It holds no lock between calls.
#[derive(Clone, Copy)]
pub struct Ledger<'disk>(pub(super) &'disk Mutex<State>);

impl Ledger<'_> {
    /// In order of offset.
    pub fn damaged(self, file: FileId) -> Vec<Damage> {
        let state = self.0.lock();
        state
            .records
            .files
            .get(&file)
            .map_or_else(Vec::new, |records| records.damage().collect())
    }

    /// In order.
    pub fn damaged_files(self) -> Vec<FileId> {
        let state = self.0.lock();
        let files = state.records.files.iter();
        files
            .filter(|(_, records)| records.damaged_blocks() > 0)
            .map(|(file, _)| *file)
            .collect()
    }

    pub fn damaged_blocks(self) -> u64 {
        self.0
            .lock()
            .records
            .files
            .values()
            .map(FileRecords::damaged_blocks)
            .sum()
    }

    /// How many blocks the cache fault has swallowed so far.
    pub fn blocks_at_stake(self) -> u64 {
        self.blocks_at_stake_in(&Filter::default())
    }

    pub fn blocks_at_stake_in(self, filter: &Filter) -> u64 {
        let state = self.0.lock();
        let files = state.records.files.iter();
        files
            .filter(|(file, _)| filter.matches(**file))
            .map(|(_, records)| records.cached.len())
            .sum()
    }

    pub fn count(self, fault: Fault) -> FaultCount {
        self.0.lock().records.counts[fault as usize]
    }

    pub fn total(self) -> FaultCount {
        let counts = self.0.lock().records.counts;
        FaultCount {
            injected: counts.iter().map(|count| count.injected).sum(),
            effective: counts.iter().map(|count| count.effective).sum(),
        }
    }
}

#[derive(Default)]
pub(super) struct Records {
    files: BTreeMap<FileId, FileRecords>,
    counts: [FaultCount; Fault::ALL.len()],
}

#[derive(Default)]
struct FileRecords {
    /// The blocks that are wrong on the inner disk.
    wrong: BTreeMap<u64, Truth>,
    /// The blocks that the cache answers for. They read right, whatever lies beneath.
    cached: RoaringTreemap,
    wrong_and_cached: u64,
}

impl FileRecords {
    fn damage(&self) -> impl Iterator<Item = Damage> {
        let visible = self
            .wrong
            .iter()
            .filter(|(block, _)| !self.cached.contains(**block));
        visible.map(|(block, truth)| Damage {
            offset: block * BLOCK_STRIDE,
            fault: truth.cause,
        })
    }

    fn damaged_blocks(&self) -> u64 {
        self.wrong.len() as u64 - self.wrong_and_cached
    }
}

impl Records {
    pub fn count(&mut self, fault: Fault) -> &mut FaultCount {
        &mut self.counts[fault as usize]
    }

    pub fn count_injection(&mut self, fault: Fault, effective: bool) {
        self.count(fault).injected += 1;
        self.count(fault).effective += u64::from(effective);
    }

    pub fn truth(&self, file: FileId, block: u64) -> Option<&Truth> {
        self.files.get(&file)?.wrong.get(&block)
    }

    pub fn set_truth(&mut self, file: FileId, block: u64, truth: Option<Truth>) {
        let records = self.files.entry(file).or_default();
        let is_wrong = truth.is_some();
        let was_wrong = match truth {
            Some(truth) => records.wrong.insert(block, truth).is_some(),
            None => records.wrong.remove(&block).is_some(),
        };
        if is_wrong != was_wrong && records.cached.contains(block) {
            records.wrong_and_cached += u64::from(is_wrong);
            records.wrong_and_cached -= u64::from(was_wrong);
        }
    }

    pub fn mark_cached(&mut self, span: Span) {
        let records = self.files.entry(span.file).or_default();
        for block in span.blocks() {
            if records.cached.insert(block) && records.wrong.contains_key(&block) {
                records.wrong_and_cached += 1;
            }
        }
    }

    pub fn is_cached(&self, file: FileId, block: u64) -> bool {
        self.files
            .get(&file)
            .is_some_and(|records| records.cached.contains(block))
    }

    /// The file's length as far as the cache knows.
    pub fn cached_length(&self, file: FileId) -> u64 {
        let last = self
            .files
            .get(&file)
            .and_then(|records| records.cached.max());
        last.map_or(0, |block| (block + 1) * BLOCK_STRIDE)
    }

    pub fn cached_files(&self) -> impl Iterator<Item = FileId> {
        let cached = self.files.iter().filter(|(_, it)| !it.cached.is_empty());
        cached.map(|(file, _)| *file)
    }

    /// The file has been deleted.
    pub fn forget(&mut self, file: FileId) {
        self.files.remove(&file);
    }

    pub fn forget_cached(&mut self) {
        for records in self.files.values_mut() {
            records.cached.clear();
            records.wrong_and_cached = 0;
        }
    }
}
