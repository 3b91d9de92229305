//! In a folder, an object is written as `NAME#1` and then renamed. No listing shows such a file.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::Bucket;
use crate::{Result, UnixMs};

impl Bucket {
    /// Removes what uploaders that died before `cutoff` have left under a prefix.
    pub(crate) async fn remove_leftovers(&self, prefix: &str, cutoff: UnixMs) -> Result<()> {
        let cutoff = SystemTime::UNIX_EPOCH + Duration::from_millis(cutoff.0);
        let mut folders = Vec::from_iter(self.folder.as_ref().map(|it| it.join(prefix)));
        while let Some(folder) = folders.pop() {
            let sweep = tokio::task::spawn_blocking(move || match sweep(&folder, cutoff) {
                // An upload has ended meanwhile. The rest waits for the next time.
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
                swept => swept,
            });
            folders.extend(self.await_bytes(async { sweep.await? }).await?);
        }
        Ok(())
    }
}

/// Returns the folders in it.
fn sweep(folder: &Path, cutoff: SystemTime) -> io::Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for entry in std::fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            folders.push(entry.path());
        } else if entry.file_name().as_encoded_bytes().contains(&b'#')
            && entry.metadata()?.modified()? < cutoff
        {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(folders)
}
