//! The files that a [`FileDisk`](crate::FileDisk) has open, and what it knows of their durability.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::handle::Handle;
use crate::{DatabaseId, FileId};

pub(crate) struct OpenFile {
    pub handle: Handle,
    /// Counts the writes that have ended and need a sync.
    writes: AtomicU64,
    /// How many of them a sync has covered.
    synced: AtomicU64,
}

impl OpenFile {
    /// An existing file starts unsynced too: whoever wrote or created it may have died too early.
    pub fn new(handle: Handle) -> Self {
        Self {
            handle,
            writes: 1.into(),
            synced: 0.into(),
        }
    }

    pub fn note_write(&self) {
        self.writes.fetch_add(1, Ordering::SeqCst);
    }

    pub fn writes(&self) -> u64 {
        self.writes.load(Ordering::SeqCst)
    }

    /// `writes` is the count from before the sync began.
    pub fn note_sync(&self, writes: u64) {
        self.synced.fetch_max(writes, Ordering::SeqCst);
    }

    pub fn was_ever_synced(&self) -> bool {
        self.synced.load(Ordering::SeqCst) > 0
    }

    pub fn is_synced(&self) -> bool {
        self.synced.load(Ordering::SeqCst) == self.writes()
    }
}

/// No descriptor is opened or closed under the lock, since either can hang with the disk.
#[derive(Default)]
pub(crate) struct OpenFiles(RwLock<FxHashMap<FileId, Arc<OpenFile>>>);

impl OpenFiles {
    pub fn get(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.get_if(file, |_| true)
    }

    pub fn get_if(&self, file: FileId, fits: impl Fn(&OpenFile) -> bool) -> Option<Arc<OpenFile>> {
        self.0.read().get(&file).filter(|open| fits(open)).cloned()
    }

    pub fn has_any(&self, database: DatabaseId) -> bool {
        self.0.read().keys().any(|it| it.database == database)
    }

    pub fn close_one(&self, file: FileId) {
        let closing = self.0.write().remove(&file);
        drop(closing);
    }

    /// If another thread was quicker, its file is returned instead.
    pub fn add(&self, file: FileId, open: OpenFile) -> Arc<OpenFile> {
        let open = Arc::new(open);
        let mut files = self.0.write();
        files.entry(file).or_insert_with(|| open.clone()).clone()
    }

    pub fn close(&self, database: DatabaseId, but: &[FileId]) {
        let closing: Vec<_> = (self.0.write())
            .extract_if(|file, _| file.database == database && !but.contains(file))
            .collect();
        drop(closing);
    }
}
