//! Shortcuts and growing ahead. Both need ext4 or XFS, and are skipped on any other file system.

use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use candor_disk::*;
use tempfile::TempDir;

use crate::support::*;

const LARGE_PAGES: u64 = (32 << 20) / PAGE;

/// With two pages in each of two files, which are not synced yet.
fn plain_disk() -> Option<(TempDir, FileDisk)> {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let magic = rustix::fs::statfs(folder.path()).unwrap().f_type;
    if ![0xef53, 0x5846_5342].contains(&magic) {
        eprintln!("skipped: the file system is neither ext4 nor XFS");
        return None;
    }
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, PAGES, 1, 1);
    put(&disk, LOG, 1, 1);
    Some((folder, disk))
}

fn writing(file: FileId, number: u64, sync: bool) -> Request {
    Request::Write {
        file,
        offset: number * PAGE,
        data: vec![Arc::new(Buffer::padded(&page(2)))],
        sync,
    }
}

fn conclude(
    disk: &FileDisk,
    request: &Request,
    transferred: io::Result<usize>,
) -> Option<Result<Outcome, DiskError>> {
    (disk.shortcut(request).unwrap()).conclude(request, transferred, Vec::new())
}

#[test]
fn a_synced_write_has_a_shortcut_only_if_all_before_it_is_durable() {
    let Some((_folder, disk)) = plain_disk() else {
        return;
    };
    let commit = writing(LOG, 0, true);
    assert!(disk.shortcut(&commit).is_none());
    disk.sync(LOG).unwrap();
    conclude(&disk, &commit, Ok(PAGE_BYTES)).unwrap().unwrap();
    assert!(disk.shortcut(&commit).is_some());

    put(&disk, LOG, 1, 3);
    assert!(disk.shortcut(&commit).is_none());
    disk.sync(LOG).unwrap();
    conclude(&disk, &writing(LOG, 1, false), Ok(PAGE_BYTES));
    assert!(disk.shortcut(&commit).is_none());

    disk.sync(LOG).unwrap();
    disk.close(LOG.database);
    get(&disk, LOG, 0);
    assert!(disk.shortcut(&commit).is_none());
}

#[test]
fn what_needs_more_than_the_device_has_no_shortcut() {
    let Some((_folder, disk)) = plain_disk() else {
        return;
    };
    disk.sync(PAGES).unwrap();
    for request in [
        writing(PAGES, 2, false),
        writing(PAGES, 0, true),
        writing(FOREIGN, 0, false),
        Request::Sync { file: PAGES },
    ] {
        assert!(disk.shortcut(&request).is_none(), "{request:?}");
    }
    let overwrite = writing(PAGES, 1, false);
    assert!(disk.shortcut(&overwrite).is_some());
    let faulty = FaultyDisk::new(disk, FaultOptions::simulation(0));
    assert!(faulty.shortcut(&overwrite).is_none());
}

#[test]
fn a_shortcut_that_falls_short_is_run_again_but_a_failed_sync_never_is() {
    let Some((_folder, disk)) = plain_disk() else {
        return;
    };
    disk.sync(LOG).unwrap();
    let device_error = || Err(rustix::io::Errno::IO.into());
    let (commit, flush) = (writing(LOG, 0, true), writing(PAGES, 0, false));
    assert!(conclude(&disk, &flush, device_error()).is_none());
    assert!(conclude(&disk, &flush, Ok(BLOCK_BYTES)).is_none());
    assert!(conclude(&disk, &commit, Ok(BLOCK_BYTES)).is_none());
    assert!(conclude(&disk, &commit, Err(ErrorKind::WouldBlock.into())).is_none());

    let error = (conclude(&disk, &commit, device_error()).unwrap()).unwrap_err();
    assert_eq!(error.operation, Operation::Sync);
    assert!(disk.shortcut(&flush).is_none(), "the files are closed");
}

#[test]
fn a_commit_to_a_deleted_or_truncated_log_is_run_again_and_fails() {
    for operation in [Operation::Sync, Operation::Write] {
        let Some((folder, disk)) = plain_disk() else {
            return;
        };
        disk.sync(LOG).unwrap();
        match operation {
            Operation::Sync => std::fs::remove_dir_all(folder.path().join("db1")).unwrap(),
            _ => std::fs::write(folder.path().join(LOG.to_string()), "").unwrap(),
        }
        let commit = writing(LOG, 0, true);
        assert!(conclude(&disk, &commit, Ok(PAGE_BYTES)).is_none());
        assert_eq!(commit.run(&disk).unwrap_err().operation, operation);
    }
}

#[test]
fn a_new_process_waits_for_the_writes_of_the_last() {
    let Some((folder, old)) = plain_disk() else {
        return;
    };
    let under_way = old.shortcut(&writing(PAGES, 0, false)).unwrap();
    drop(old);
    let new = FileDisk::open(folder.path()).unwrap();
    let databases = [FOREIGN.database, PAGES.database];
    let error = new
        .wait_for_earlier_writes(databases, Duration::ZERO)
        .unwrap_err();
    assert!(error.to_string().contains(&PAGES.to_string()), "{error}");
    let (waited, wait) = mpsc::channel();
    std::thread::spawn(move || {
        new.wait_for_earlier_writes(databases, Duration::MAX)
            .unwrap();
        waited.send(())
    });
    assert!(wait.recv_timeout(Duration::from_millis(200)).is_err());
    drop(under_way);
    wait.recv().unwrap();
}

#[test]
fn only_a_large_file_grows_ahead_and_what_it_gains_reads_as_zeros() {
    let Some((_folder, disk)) = plain_disk() else {
        return;
    };
    assert_eq!(disk.length(PAGES).unwrap(), 2 * PAGE);
    put(&disk, PAGES, LARGE_PAGES - 2, 3);
    put(&disk, PAGES, LARGE_PAGES, 4);
    assert_eq!(disk.length(PAGES).unwrap(), LARGE_PAGES * PAGE / 16 * 17);
    assert_eq!(get(&disk, PAGES, LARGE_PAGES - 1), page(0));
    assert_eq!(get(&disk, PAGES, LARGE_PAGES), page(4));
    assert_eq!(get(&disk, PAGES, LARGE_PAGES + 1), page(0));
    assert_eq!(get(&disk, PAGES, 1), page(1));
}

#[test]
fn a_log_does_not_grow_past_a_round_size() {
    let Some((_folder, disk)) = plain_disk() else {
        return;
    };
    put(&disk, LOG, LARGE_PAGES - 3, 3);
    for number in LARGE_PAGES - 2..LARGE_PAGES {
        put(&disk, LOG, number, 4);
        assert_eq!(disk.length(LOG).unwrap(), LARGE_PAGES * PAGE);
    }
}

#[test]
fn the_length_of_a_file_does_not_depend_on_the_order_of_its_writes() {
    let length_after = |numbers: &[u64]| {
        let (_folder, disk) = plain_disk()?;
        (numbers.iter()).for_each(|&number| put(&disk, PAGES, LARGE_PAGES + number, 3));
        Some(disk.length(PAGES).unwrap())
    };
    assert_eq!(length_after(&[0, 100, 200]), length_after(&[200, 100, 0]));
}
