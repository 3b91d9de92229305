//! Syncs an export file by file. Syncing its whole file system would wait for every other program's writes too.

use std::io::ErrorKind::PermissionDenied;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

use rustix::fs::{Access, access, syncfs};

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

/// Calls `sync` for each folder above `root` in its file system. Any of them may have been made just
/// now, by an earlier try or by another export.
pub(super) fn sync_parents(
    root: &Path,
    sync: &impl Fn(&Path) -> io::Result<()>,
    sync_file_system: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let root = root.canonicalize()?;
    let device = root.metadata()?.dev();
    for parent in root.ancestors().skip(1) {
        if parent.metadata()?.dev() != device {
            break;
        }
        match sync(parent) {
            // No export of this user can have added to it.
            Err(error)
                if error.kind() == PermissionDenied
                    && access(parent, Access::WRITE_OK).is_err() => {}
            // A folder that may not be read can be synced only with its whole file system.
            Err(error) if error.kind() == PermissionDenied => return sync_file_system(&root),
            synced => synced?,
        }
    }
    Ok(())
}

pub(super) fn sync_file_system(of: &Path) -> io::Result<()> {
    Ok(syncfs(fs::File::open(of)?)?)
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
    fn a_parent_that_may_only_be_written_is_synced_with_its_file_system() {
        let root = tempfile::tempdir().unwrap();
        let export = root.path().join("drop/new/mail");
        fs::create_dir_all(&export).unwrap();
        // File modes would not stop root.
        let sync = |it: &Path| match it.ends_with("drop") {
            true => Err(PermissionDenied.into()),
            false => Ok(()),
        };
        assert!(sync_parents(&export, &sync, |_| Ok(())).is_ok());
        assert!(sync_parents(&export, &sync, |_| Err(io::Error::other("it failed"))).is_err());
    }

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
