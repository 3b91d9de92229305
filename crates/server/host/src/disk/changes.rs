//! Which parts of a copy's files have changed, for whoever copies those files while they are in use.

use std::collections::BTreeMap;
use std::ops::Range;

use candor_disk::{DatabaseId, FileId, FileKind, Request};
use candor_store::PAGE_BYTES;
use parking_lot::Mutex;
use roaring::RoaringBitmap;

#[derive(Default)]
pub(crate) struct FileChanges {
    /// The file is cut into pieces of a page's size.
    pub pieces: RoaringBitmap,
    pub was_removed: bool,
}

pub(crate) type Changes = BTreeMap<FileKind, FileChanges>;

/// What one request may change.
pub(super) enum Change {
    Pieces(FileId, Range<u32>),
    Removal(FileId),
}

impl Change {
    pub fn of(request: &Request) -> Option<Self> {
        match *request {
            Request::Write { file, offset, .. } => {
                let end = (offset + request.bytes() as u64).div_ceil(PAGE_BYTES as u64);
                Some(Self::Pieces(
                    file,
                    (offset / PAGE_BYTES as u64) as u32..end as u32,
                ))
            }
            Request::Remove { file } => Some(Self::Removal(file)),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct ChangeTracker(Mutex<BTreeMap<DatabaseId, Changes>>);

impl ChangeTracker {
    pub fn start(&self, database: DatabaseId) {
        self.0.lock().insert(database, Changes::new());
    }

    pub fn stop(&self, database: DatabaseId) {
        self.0.lock().remove(&database);
    }

    /// Those of the requests that have ended since the start, or the last call.
    pub fn take(&self, database: DatabaseId) -> Option<Changes> {
        self.0.lock().get_mut(&database).map(std::mem::take)
    }

    /// Call it when the request has ended, even in an error.
    pub(super) fn note(&self, change: Change) {
        let (Change::Pieces(file, _) | Change::Removal(file)) = change;
        if let Some(changes) = self.0.lock().get_mut(&file.database) {
            let changes = changes.entry(file.kind).or_default();
            match change {
                Change::Pieces(_, pieces) => _ = changes.pieces.insert_range(pieces),
                Change::Removal(_) => changes.was_removed = true,
            }
        }
    }
}
