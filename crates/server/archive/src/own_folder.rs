//! Recognising the archive's folder at the moment of a write.
//!
//! An older copy under the mount point has the same label. But it lacks this node's last marks, or the
//! last object that this process has added. Until the process has written either, it keeps to the folder
//! that it found at its start.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;

use crate::bucket::{FolderCheck, FolderId, OpenFolder};
use crate::completeness::{NodeMarks, lacks_write, marks_object, serial_object, serials_folder};
use crate::format::{Seal, note};
use crate::history::Shared;
use crate::{Flaw, History, Saved};

/// An older object may have been pruned, and a volume that is mounted again must not be refused for that.
const LAST_OBJECT_COUNTS_FOR: Duration = Duration::from_secs(3600);
/// If all nodes mount the volume again before any has written, nothing but time tells it from a copy.
const FIRST_FOLDER_IS_AWAITED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(crate) enum FirstFolder {
    #[default]
    Unseen,
    Seen {
        id: FolderId,
        /// Each node's last marks at that time.
        marks: BTreeMap<u32, Saved>,
        away_since: Option<Instant>,
    },
    /// The process has written, which is better evidence.
    Needless,
}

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

    fn all_marks_in(&self, folder: &OpenFolder) -> BTreeMap<u32, Saved> {
        let history = self.description.name();
        let nodes = folder.list(&serials_folder(&history)).into_iter();
        (nodes.filter_map(|it| it.parse().ok()))
            .filter_map(|it| Some((it, self.note_in(folder, &serial_object(&history, it)).ok()?)))
            .collect()
    }

    /// Another folder takes the first one's place if it has later marks, which no older copy has.
    fn is_first_folder(&self, folder: &OpenFolder) -> bool {
        let mut first = self.first_folder.lock().clone();
        match &mut first {
            FirstFolder::Needless => return true,
            FirstFolder::Seen { id, .. } if *id == folder.id => return true,
            _ => {}
        }
        let (found, archive) = (self.all_marks_in(folder), self.archive_id());
        let is_accepted = match &mut first {
            FirstFolder::Seen {
                marks, away_since, ..
            } => {
                let is_later = |(node, new): (_, &Saved)| {
                    Some(new.archive) == archive
                        && marks.get(node).is_none_or(|&it| new.is_after(it))
                };
                let away_for = away_since.get_or_insert_with(Instant::now).elapsed();
                found.iter().any(is_later) || away_for >= FIRST_FOLDER_IS_AWAITED_FOR
            }
            _ => true,
        };
        if is_accepted {
            first = FirstFolder::Seen {
                id: folder.id,
                marks: found,
                away_since: None,
            };
        }
        let mut shared = self.first_folder.lock();
        if !matches!(*shared, FirstFolder::Needless) {
            *shared = first;
        }
        is_accepted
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
        self.has_last_object(folder) && self.has_last_marks(folder) && self.is_first_folder(folder)
    }

    fn note_new_object(&self, folder: &OpenFolder, name: &str) {
        *self.last_added.lock() = Some(LastAdded {
            archive: self.archive_id(),
            folder: folder.id,
            name: name.to_owned(),
            at: Instant::now(),
        });
        *self.first_folder.lock() = FirstFolder::Needless;
    }
}

impl History {
    /// Call it as the node starts, after [`Self::recall`]. It hangs for as long as the folder does.
    pub async fn note_first_folder(&self) {
        self.bucket().look_at_folder().await;
    }
}
