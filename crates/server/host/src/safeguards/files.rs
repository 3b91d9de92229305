//! Notes of orders in a data folder. Most of the time neither file exists.

use std::io;
use std::path::{Path, PathBuf};

use candor_process::files::replace_private;
use candor_process::small_file;
use tokio::task::spawn_blocking;

use super::NotesByDatabase;

#[derive(Clone, Copy)]
pub enum NotesFile {
    /// Those that the coordinator has yet to take.
    Unsaved,
    /// Written by a restore, and kept until the accounts are confirmed.
    UndoneByRestore,
}

impl NotesFile {
    fn path(self, data_folder: &Path) -> PathBuf {
        data_folder.join(match self {
            Self::Unsaved => "unnoted-orders",
            Self::UndoneByRestore => "undone-orders",
        })
    }

    /// A damaged file is an error of the kind `InvalidData`.
    pub async fn read(self, data_folder: &Path) -> io::Result<NotesByDatabase> {
        let path = self.path(data_folder);
        let Some(text) = spawn_blocking(move || small_file::read(&path)).await?? else {
            return Ok(NotesByDatabase::new());
        };
        serde_json::from_slice(&text).map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))
    }

    pub async fn write(self, data_folder: &Path, notes: &NotesByDatabase) -> io::Result<()> {
        let (path, text) = (self.path(data_folder), serde_json::to_string(notes)?);
        let is_needed = !notes.is_empty();
        let write = move || match is_needed {
            true => replace_private(&path, &text),
            false if path.try_exists()? => std::fs::remove_file(&path),
            false => Ok(()),
        };
        spawn_blocking(write).await?
    }
}
