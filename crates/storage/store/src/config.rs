use std::time::Duration;

use candor_disk::{BLOCK_BYTES, DatabaseId, FileId, FileKind};

use crate::{Identity, PageId, ReadPages, StoreError};

pub const MIN_LOG_BYTES: u64 = 8 << 20;
const MAX_LOG_BYTES: u64 = 1 << 40;

/// Names the few free pages that the layers above would use next. The pages that it reads are not checked.
pub type NextFreePages = fn(&mut dyn ReadPages) -> Vec<PageId>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub database: DatabaseId,
    pub identity: Identity,
    /// The size of the log's ring. It is fixed at creation, and the same on every copy.
    pub log_bytes: u64,
    /// Bounds the committed changes that wait in memory for their pages to be written.
    pub backlog_bytes: usize,
    /// The longest that a change waits for a checkpoint.
    pub checkpoint_interval: Duration,
    /// Log is zeroed once it is between this old and twice as old, unless something needs it.
    pub old_log_after: Duration,
    /// The caller reads pages back (`Store::begin_read_back`), and their log is kept until then.
    // Saves a page that all copies lost, for about 57 kB read for each operation
    // (journal/read-back.md). Off here, since a caller that never reads back would keep its log for
    // good. Turn it on in any that does, as every node does.
    pub reads_back: bool,
    /// The log since the checkpoint has a second file. See [`crate::Store::plan_twin`].
    // Keeps the mail if another program destroys every copy's log, for a second write of the log on
    // the leader (journal/a-twin-on-one-disk.md). Off here, since only a caller with other copies
    // can say when the twin may be overwritten. Turn it on in any such caller, as every node does.
    pub has_twin: bool,
    /// With this, a start looks at the pages that a lost log tail would have written first.
    pub next_free_pages: Option<NextFreePages>,
}

impl Config {
    pub fn new(database: DatabaseId, identity: Identity) -> Self {
        Self {
            database,
            identity,
            log_bytes: 256 << 20,
            backlog_bytes: 8 << 20,
            checkpoint_interval: Duration::from_secs(60),
            old_log_after: Duration::from_secs(3600),
            reads_back: false,
            has_twin: false,
            next_free_pages: None,
        }
    }

    pub fn file(&self, kind: FileKind) -> FileId {
        FileId {
            database: self.database,
            kind,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), StoreError> {
        let whole = self.log_bytes.is_multiple_of(BLOCK_BYTES as u64);
        if whole && (MIN_LOG_BYTES..=MAX_LOG_BYTES).contains(&self.log_bytes) {
            return Ok(());
        }
        Err(StoreError::LogSize(self.log_bytes))
    }

    /// The largest transaction, and also how much log may be uncommitted or unsynced before
    /// writers wait.
    ///
    /// A restarted copy cannot checkpoint until it knows the fate of its tail, and may have to
    /// take a peer's tail first. With these proportions the window and two tails fit in the ring.
    pub fn max_record_bytes(&self) -> u64 {
        (self.log_bytes / 16).min(4 << 20)
    }

    /// How far the applied log may run ahead of the checkpoint. It bounds the work of recovery.
    pub fn window_bytes(&self) -> u64 {
        (self.log_bytes / 2).min(64 << 20)
    }
}
