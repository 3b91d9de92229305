//! The file of a log's twin. What goes into it is tested with the store.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use candor_disk::*;
use tempfile::TempDir;

use crate::support::*;

const TWIN: FileId = FileId {
    kind: FileKind::Twin,
    ..LOG
};
const PAGES: u64 = 64;

fn disk_with_twin() -> (TempDir, FileDisk, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, LOG, 0, 1);
    put(&disk, TWIN, PAGES - 1, 0);
    let path = folder.path().join(TWIN.to_string());
    (folder, disk, path)
}

fn write_twin(disk: &FileDisk) -> Result<(), DiskError> {
    disk.write(TWIN, 0, &[Arc::new(Buffer::padded(&[1]))])
}

#[test]
fn a_twin_has_all_its_blocks_once_it_has_its_length() {
    let (_folder, _disk, path) = disk_with_twin();
    assert!(fs::metadata(path).unwrap().blocks() * 512 >= PAGES * PAGE);
}

#[test]
fn a_harmed_twin_takes_no_write_until_it_is_made_anew_and_the_log_goes_on() {
    for is_truncated in [false, true] {
        let (_folder, disk, path) = disk_with_twin();
        assert!(!disk.has_harmed_twin(LOG.database));
        match is_truncated {
            true => drop(File::create(&path).unwrap()),
            false => fs::remove_file(&path).unwrap(),
        }
        assert!(disk.has_harmed_twin(LOG.database));
        assert!(write_twin(&disk).is_err() && disk.sync(TWIN).is_err());
        disk.sync(LOG).unwrap();
        disk.remove(TWIN).unwrap();
        write_twin(&disk).unwrap();
        assert!(path.exists() && !disk.has_harmed_twin(LOG.database));
    }
}

#[test]
fn the_twin_in_a_folder_that_has_taken_the_copys_place_is_left_alone() {
    let (folder, disk, path) = disk_with_twin();
    let copy = path.parent().unwrap();
    fs::rename(copy, folder.path().join("hidden")).unwrap();
    fs::create_dir(copy).unwrap();
    fs::write(&path, "another's").unwrap();
    assert!(disk.has_harmed_twin(LOG.database));
    assert!(disk.remove(TWIN).is_err());
    assert_eq!(fs::read_to_string(path).unwrap(), "another's");
}

#[test]
fn a_folder_with_the_twins_name_reads_as_an_empty_twin() {
    let (folder, disk, path) = disk_with_twin();
    drop(disk);
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    assert_eq!(disk.length(TWIN), Ok(0));
    assert!(write_twin(&disk).is_err());
}
