//! The only two ways in which a live write reaches the inner disk. Both keep the ledger exact.

use std::slice;
use std::sync::Arc;

use super::FaultyDisk;
use super::change::{Change, WriteId};
use super::sectors::Sectors;
use crate::block::{SharedBlock, Span};
use crate::{BLOCK_BYTES, Buffer, Disk, DiskError, FileId};

/// The blocks that a fault left wrong.
pub(super) type Harmed = Vec<(FileId, u64)>;

impl<D: Disk> FaultyDisk<D> {
    /// Compares and hashes nothing, since whole honest blocks are right whatever came before.
    pub(super) fn write_honestly(
        &self,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
    ) -> Result<(), DiskError> {
        let _claim = self.claims.claim(span);
        let before = self
            .options
            .track_unsynced
            .then(|| self.inner.read_shared(span.file, span.offset(), span.count))
            .transpose()?;
        self.inner.write(span.file, span.offset(), from)?;
        let state = &mut *self.state.lock();
        if let Some(before) = before {
            let changes = SharedBlock::split(from).map(Change::honest).collect();
            state.unsynced.entry(span.file).or_default().record(
                id,
                span,
                before,
                changes,
                &state.records,
            );
        }
        for block in span.blocks() {
            state.records.set_truth(span.file, block, None);
        }
        Ok(())
    }

    /// Takes one change for each block of the span.
    pub(super) fn apply(
        &self,
        id: WriteId,
        span: Span,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<Harmed, DiskError> {
        let _claim = self.claims.claim(span);
        self.apply_claimed(id, span, changes.into_iter().collect())
    }

    pub(super) fn apply_claimed(
        &self,
        id: WriteId,
        span: Span,
        changes: Vec<Change>,
    ) -> Result<Harmed, DiskError> {
        assert_eq!(changes.len(), span.count);
        let tracked = self.options.track_unsynced;
        let mut content = self.read_inner(span)?;
        let before = tracked.then(|| SharedBlock::split(&[Arc::new(content.clone())]).collect());
        let mut truths: Vec<_> = {
            let state = self.state.lock();
            span.blocks()
                .map(|block| state.records.truth(span.file, block).cloned())
                .collect()
        };

        let mut harmed = Harmed::new();
        for (index, bytes) in content.chunks_exact_mut(BLOCK_BYTES).enumerate() {
            if changes[index].apply(Sectors::ALL, bytes, &mut truths[index], tracked) {
                harmed.push((span.file, span.first + index as u64));
            }
        }
        if changes.iter().any(|change| change.landed.is_some()) {
            self.inner
                .write(span.file, span.offset(), &[Arc::new(content)])?;
        }

        let state = &mut *self.state.lock();
        if let Some(before) = before {
            state.unsynced.entry(span.file).or_default().record(
                id,
                span,
                before,
                changes,
                &state.records,
            );
        }
        for (block, truth) in span.blocks().zip(truths) {
            state.records.set_truth(span.file, block, truth);
        }
        Ok(harmed)
    }

    pub(super) fn read_inner(&self, span: Span) -> Result<Buffer, DiskError> {
        let mut content = Buffer::zeroed(span.bytes());
        self.inner
            .read(span.file, span.offset(), slice::from_mut(&mut content))?;
        Ok(content)
    }
}
