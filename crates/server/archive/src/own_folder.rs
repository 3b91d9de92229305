//! Recognising the archive's folder at the moment of a write.
//!
//! An older copy under the mount point has the same label. But it lacks this node's last marks, or the
//! last object that this process has added.

use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;

use crate::Flaw;
use crate::bucket::{FolderCheck, FolderId, OpenFolder};
use crate::completeness::{NodeMarks, lacks_write, marks_object, serial_object};
use crate::format::{Seal, note};
use crate::history::Shared;

/// An older object may have been pruned, and a volume that is mounted again must not be refused for that.
const LAST_OBJECT_COUNTS_FOR: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub(crate) struct LastAdded {
    /// The archive's id. After `resume` or `begin --anew`, earlier uploads say nothing.
    archive: Option<u64>,
    folder: FolderId,
    name: String,
    at: Instant,
}

impl Shared {
    fn archive_id(&self) -> Option<u64> {
        self.ownership.borrow().label().map(|it| it.id)
    }

    fn note_in<T: DeserializeOwned>(&self, folder: &OpenFolder, name: &str) -> Result<T, Flaw> {
        let bytes = folder.read(name).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => Flaw::Missing,
            _ => Flaw::Unreadable,
        })?;
        note::decode(&bytes, &Seal::new(&self.description.storage_secret, name))
    }

    fn has_last_marks(&self, folder: &OpenFolder) -> bool {
        let saved = *self.saved.borrow();
        let Some(saved) = saved.filter(|it| Some(it.archive) == self.archive_id()) else {
            return true;
        };
        let (history, node) = (self.description.name(), self.own_node());
        let repeated = self.note_in(folder, &serial_object(&history, node));
        if repeated.is_ok_and(|it| !saved.is_after(it)) {
            return true;
        }
        let marks = self.note_in::<NodeMarks>(folder, &marks_object(&history, node));
        !lacks_write(saved, marks.ok().map(|it| it.saved), repeated)
    }

    fn has_last_object(&self, folder: &OpenFolder) -> bool {
        let archive = self.archive_id();
        let last =
            (self.last_added.lock().clone()).filter(|it| it.at.elapsed() < LAST_OBJECT_COUNTS_FOR);
        // In the very folder to which it was added, it may have been pruned or set aside since.
        last.is_none_or(|it| {
            it.archive != archive || it.folder == folder.id || folder.has(&it.name)
        })
    }
}

impl FolderCheck for Shared {
    fn has_last_uploads(&self, folder: &OpenFolder) -> bool {
        self.has_last_object(folder) && self.has_last_marks(folder)
    }

    fn note_new_object(&self, folder: &OpenFolder, name: &str) {
        *self.last_added.lock() = Some(LastAdded {
            archive: self.archive_id(),
            folder: folder.id,
            name: name.to_owned(),
            at: Instant::now(),
        });
    }
}
