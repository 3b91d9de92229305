//! Syncs an export file by file. Syncing its whole file system would wait for every other program's writes too.

use std::path::{Path, PathBuf};
use std::{fs, io, thread};

/// Syncs that wait together share a commit of the file system's journal.
const THREADS: usize = 64;
const PATHS_AT_ONCE: usize = 16_384;

/// Calls `sync` for `root`, and for each file and folder in it.
pub(super) fn sync_tree(
    root: &Path,
    sync: &(impl Fn(&Path) -> io::Result<()> + Sync),
) -> io::Result<()> {
    let (mut folders, mut batch) = (vec![root.to_owned()], vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            folders.extend(entry.file_type()?.is_dir().then(|| entry.path()));
            if batch.len() == PATHS_AT_ONCE {
                sync_each(&std::mem::take(&mut batch), sync)?;
            }
            batch.push(entry.path());
        }
    }
    sync_each(&batch, sync)
}

fn sync_each(
    paths: &[PathBuf],
    sync: &(impl Fn(&Path) -> io::Result<()> + Sync),
) -> io::Result<()> {
    thread::scope(|scope| {
        let mut workers = Vec::new();
        for share in paths.chunks(paths.len().div_ceil(THREADS)) {
            let work = move || share.iter().try_for_each(|it| sync(it));
            workers.push(thread::Builder::new().spawn_scoped(scope, work)?);
        }
        (workers.into_iter()).try_for_each(|it| it.join().expect("a sync does not panic"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_at_any_file_or_folder_fails_the_whole() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join(".Work/cur")).unwrap();
        fs::write(root.path().join(".Work/cur/1"), "").unwrap();
        for failing in ["", ".Work", ".Work/cur", ".Work/cur/1", "absent"] {
            let sync = |it: &Path| match it == root.path().join(failing) {
                true => Err(io::Error::other("it failed")),
                false => Ok(()),
            };
            assert_eq!(sync_tree(root.path(), &sync).is_ok(), failing == "absent");
        }
    }
}
