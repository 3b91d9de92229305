//! These need 1 GiB free in the folder for temporary files, or no twin begins.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use candor_disk::*;
use tempfile::TempDir;

use crate::support::*;

struct Folder(TempDir);

impl Folder {
    /// Its log has three pages, filled with 1, 2 and 3.
    fn new() -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        let disk = folder.open();
        (0..3).for_each(|number| put(&disk, LOG, number, number as u8 + 1));
        disk.sync(LOG).unwrap();
        folder
    }

    fn open(&self) -> FileDisk {
        FileDisk::open(self.0.path()).unwrap()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join("db1").join(name)
    }

    fn file(&self, name: &str) -> File {
        File::options().write(true).open(self.path(name)).unwrap()
    }

    fn assert_log_opens_as(&self, fills: [u8; 3]) {
        let (log, _) = read(&self.open(), LOG, 0, 3 * PAGE_BYTES);
        assert!(log == fills.map(page).concat());
    }

    fn has_twin(&self, fills: [u8; 3]) -> bool {
        fs::read(self.path("twin")).is_ok_and(|it| it == fills.map(page).concat())
    }

    fn await_twin(&self, disk: &FileDisk, fills: [u8; 3]) {
        let is_there = |_| {
            std::thread::sleep(Duration::from_millis(100));
            sample(disk, true);
            self.has_twin(fills)
        };
        assert!((0..300).any(is_there));
    }
}

/// What a node does several times a second.
fn sample(disk: &FileDisk, is_log_current: bool) {
    let need = TwinNeed {
        ring_bytes: 3 * PAGE,
        is_log_current,
        ..TwinNeed::default()
    };
    disk.keep_twin(LOG.database, &need);
    disk.space();
}

#[test]
fn a_log_that_was_cut_anywhere_opens_whole() {
    for length in [0, 1, BLOCK, PAGE + 100, 3 * PAGE - 1] {
        let folder = Folder::new();
        folder.file("log").set_len(length).unwrap();
        folder.assert_log_opens_as([1, 2, 3]);
    }
}

#[test]
fn the_hole_before_a_later_write_is_filled_and_that_write_stays() {
    for length in [0, 100] {
        let folder = Folder::new();
        folder.file("log").set_len(length).unwrap();
        folder.file("log").write_all_at(&page(9), 2 * PAGE).unwrap();
        folder.assert_log_opens_as([1, 2, 9]);
    }
}

#[test]
fn a_log_that_has_lost_both_its_names_opens_whole() {
    let folder = Folder::new();
    for name in ["log", "ring"] {
        fs::remove_file(folder.path(name)).unwrap();
    }
    folder.assert_log_opens_as([1, 2, 3]);
}

#[test]
fn a_stale_twin_changes_nothing_that_the_log_has() {
    let folder = Folder::new();
    let newer = [page(0), page(8), page(9)].concat();
    folder.file("log").write_all_at(&newer, 0).unwrap();
    folder.assert_log_opens_as([0, 8, 9]);
}

#[test]
fn what_is_overwritten_in_the_log_leaves_the_twin() {
    let folder = Folder::new();
    put(&folder.open(), LOG, 1, 0);
    assert!(fs::read(folder.path("twin")).unwrap() == [1, 0, 3].map(page).concat());
}

#[test]
fn a_harmed_twin_is_deleted_and_fails_no_write() {
    let folder = Folder::new();
    let disk = folder.open();
    put(&disk, LOG, 0, 7);
    folder.file("twin").set_len(0).unwrap();
    put(&disk, LOG, 2, 9);
    disk.sync(LOG).unwrap();
    assert!(!folder.path("twin").exists());
    folder.assert_log_opens_as([7, 2, 9]);
}

#[test]
fn a_twin_that_is_new_or_stale_gets_all_of_the_log() {
    for is_new in [true, false] {
        let folder = Folder::new();
        folder.file("log").write_all_at(&page(8), PAGE).unwrap();
        match is_new {
            true => fs::remove_file(folder.path("twin")).unwrap(),
            false => folder
                .file("twin")
                .set_modified(std::time::UNIX_EPOCH)
                .unwrap(),
        }
        let disk = folder.open();
        put(&disk, LOG, 2, 9);
        let is_current = |_| {
            sample(&disk, true);
            folder.has_twin([1, 8, 9])
        };
        assert!((0..20).any(is_current));
    }
}

#[test]
fn a_whole_log_does_without_a_twin_that_cannot_be_opened() {
    let folder = Folder::new();
    fs::remove_file(folder.path("twin")).unwrap();
    fs::create_dir(folder.path("twin")).unwrap();
    folder.assert_log_opens_as([1, 2, 3]);
}

#[test]
fn a_twin_is_left_alone_until_the_log_is_known_to_be_current() {
    let folder = Folder::new();
    folder.file("log").write_all_at(&page(8), PAGE).unwrap();
    mark_twin_outdated(&folder.path("")).unwrap();
    let disk = folder.open();
    disk.sync(LOG).unwrap();
    for _ in 0..3 {
        sample(&disk, false);
    }
    assert!(folder.has_twin([1, 2, 3]));
    folder.await_twin(&disk, [1, 8, 3]);
}

#[test]
fn a_deleted_twin_returns_though_the_log_is_idle() {
    for is_deleted_while_open in [false, true] {
        let folder = Folder::new();
        let disk = folder.open();
        if is_deleted_while_open {
            disk.sync(LOG).unwrap();
        }
        fs::remove_file(folder.path("twin")).unwrap();
        disk.length(LOG).unwrap();
        folder.await_twin(&disk, [1, 2, 3]);
    }
}
