//! Writes that no sync has covered yet, and how a power cut or a failed sync undoes them.
//!
//! Each block that they touched keeps its state from before them, and every change since. Undoing
//! replays the surviving sectors of those changes. A write that went astray shares its own fate,
//! wherever it landed.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::FaultyDisk;
use super::change::{Change, Truth, WriteId};
use super::ledger::Records;
use super::sectors::{SECTORS_PER_BLOCK, Sectors};
use crate::block::{BLOCK_STRIDE, SharedBlock, Span};
use crate::{Buffer, Disk, DiskError, FileId};

/// What a power cut chose for one unsynced write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CutWrite {
    pub file: FileId,
    pub offset: u64,
    /// For each of its sectors in turn, whether it survived.
    pub survived: Vec<bool>,
}

/// The surviving sectors of each block of each write. A write that is not listed survives whole.
type Fates = BTreeMap<WriteId, Vec<Sectors>>;

#[derive(Default)]
pub(super) struct Unsynced {
    writes: Vec<(WriteId, Span)>,
    blocks: BTreeMap<u64, BlockWrites>,
}

struct BlockWrites {
    before: SharedBlock,
    truth_before: Option<Truth>,
    steps: Vec<Step>,
}

struct Step {
    write: WriteId,
    /// Which of the write's blocks this is.
    index: usize,
    change: Change,
}

impl Unsynced {
    /// Call this before `records` learns of the changes.
    pub fn record(
        &mut self,
        write: WriteId,
        span: Span,
        before: Vec<SharedBlock>,
        changes: Vec<Change>,
        records: &Records,
    ) {
        if changes.iter().any(|change| change.intended.is_some()) {
            self.writes.push((write, span));
        }
        let blocks = span.blocks().zip(before);
        for (index, ((block, before), change)) in blocks.zip(changes).enumerate() {
            let history = self.blocks.entry(block).or_insert_with(|| BlockWrites {
                before,
                truth_before: records.truth(span.file, block).cloned(),
                steps: Vec::with_capacity(1),
            });
            history.steps.push(Step {
                write,
                index,
                change,
            });
        }
    }
}

impl<D: Disk> FaultyDisk<D> {
    /// Loses the cache and the held-back writes. Then each tracked unsynced write survives,
    /// vanishes or tears, on its own. Returns those choices, by file and then oldest first.
    ///
    /// A file does not shrink: where a write that extended it vanishes, zeros remain.
    pub fn power_cut(&self) -> Result<Vec<CutWrite>, DiskError> {
        let _alone = self.gate.write();
        let mut state = self.state.lock();
        let _cache = state.take_cache();
        state.held.clear();
        let files = std::mem::take(&mut state.unsynced);
        let mut fates = Fates::new();
        let mut report = Vec::new();
        for &(write, span) in files.values().flat_map(|unsynced| &unsynced.writes) {
            let kept = state.chooser.survivors(span.count);
            let survived = kept
                .iter()
                .flat_map(|sectors| (0..SECTORS_PER_BLOCK).map(|sector| sectors.contains(sector)));
            report.push(CutWrite {
                file: span.file,
                offset: span.offset(),
                survived: survived.collect(),
            });
            fates.insert(write, kept);
        }
        drop(state);
        for (file, unsynced) in files {
            self.replay(file, unsynced, &fates)?;
        }
        Ok(report)
    }

    pub(super) fn lose_unsynced(&self, file: FileId) -> Result<(), DiskError> {
        let Some(unsynced) = self.state.lock().unsynced.remove(&file) else {
            return Ok(());
        };
        let writes = unsynced.writes.iter();
        let fates = writes
            .map(|(write, span)| (*write, vec![Sectors::NONE; span.count]))
            .collect();
        self.replay(file, unsynced, &fates)
    }

    fn replay(&self, file: FileId, unsynced: Unsynced, fates: &Fates) -> Result<(), DiskError> {
        for (block, history) in unsynced.blocks {
            let mut content = Buffer::padded(&history.before);
            let mut truth = history.truth_before;
            for step in &history.steps {
                let kept = fates
                    .get(&step.write)
                    .map_or(Sectors::ALL, |kept| kept[step.index]);
                step.change.apply(kept, &mut content, &mut truth, true);
            }
            // Where nothing ever landed, a write could only make the file longer.
            if history
                .steps
                .iter()
                .any(|step| step.change.landed.is_some())
            {
                self.inner
                    .write(file, block * BLOCK_STRIDE, &[Arc::new(content)])?;
            }
            self.state.lock().records.set_truth(file, block, truth);
        }
        Ok(())
    }
}
