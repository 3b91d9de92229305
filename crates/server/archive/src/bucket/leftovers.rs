//! In a folder, an object is written as `NAME#1` and then renamed. No listing shows such a file.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::Bucket;
use super::listing::{may_be_ours, unfinished};
use crate::format::{PackName, SegmentName};
use crate::{Result, UnixMs};

impl Bucket {
    /// Removes the files that are older than `cutoff`, by their names or their dates.
    pub(crate) async fn remove_leftovers(&self, prefix: &str, cutoff: UnixMs) -> Result<()> {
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
fn sweep(folder: &Path, cutoff: UnixMs) -> io::Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for entry in std::fs::read_dir(folder)? {
        let entry = entry?;
        let file = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() {
            folders.extend(may_be_ours(&file).then(|| entry.path()));
        } else if let Some(name) = unfinished(&file)
            && (time_in(name).is_some_and(|it| it < cutoff)
                || entry.metadata()?.modified()?
                    < SystemTime::UNIX_EPOCH + Duration::from_millis(cutoff.0))
        {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(folders)
}

fn time_in(name: &str) -> Option<UnixMs> {
    let segment = SegmentName::parse(name).filter(SegmentName::has_changes);
    (segment.map(|it| it.time)).or(PackName::parse(name).map(|it| it.time))
}
