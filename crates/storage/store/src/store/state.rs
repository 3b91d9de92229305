//! What a store tells of its state.

use candor_disk::DiskError;

use super::Store;
use crate::{Config, LogPoint, Lsn, PageId, Position, StoreError};

impl Store {
    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn end(&self) -> LogPoint {
        self.log.end()
    }

    pub fn durable(&self) -> Position {
        self.log.durable()
    }

    pub fn committed(&self) -> Position {
        self.committed
    }

    /// Reads see everything up to here. Its digest is the flush map's.
    pub fn applied(&self) -> LogPoint {
        self.pager.applied
    }

    /// The log that was found at start has not all been committed or cut yet. Jobs must wait.
    pub fn is_recovering(&self) -> bool {
        self.applied().position < self.recovered_end
    }

    pub fn failure(&self) -> Option<&StoreError> {
        self.failure.as_ref()
    }

    /// A write that the disk refuses. It is tried again at each tick, and nothing is lost
    /// meanwhile: reads go on, and writers wait once memory is full.
    pub fn refused_write(&self) -> Option<&DiskError> {
        self.out.refusal()
    }

    /// No request is waiting for its result.
    pub fn is_idle(&self) -> bool {
        self.out.is_idle()
    }

    /// One more than the highest page that was ever written.
    pub fn page_count(&self) -> u32 {
        self.pager.map.page_count()
    }

    pub fn version(&self, page: PageId) -> Lsn {
        self.pager.map.version(page)
    }

    pub fn map_memory_bytes(&self) -> usize {
        self.pager.map.memory_bytes()
    }
}
