use std::fs;
use std::sync::Arc;

use candor_disk::*;

use crate::support::*;

fn on_honest_disks(test: impl Fn(&dyn Disk)) {
    let folder = tempfile::tempdir().unwrap();
    test(&FileDisk::open(folder.path()).unwrap());
    test(&MemoryDisk::new());
    on_both_disks(|disk| test(disk));
}

#[test]
fn holes_and_the_space_past_the_end_read_as_zeros() {
    on_honest_disks(|disk| {
        assert_eq!(read(disk, PAGES, 0, PAGE_BYTES), (page(0), 0));
        // A large file grows to a round size.
        let far = (200 << 30) - PAGE;
        write(disk, PAGES, far, &page(7)).unwrap();
        let expected = [page(0), page(7), page(0)].concat();
        assert_eq!(
            read(disk, PAGES, far - PAGE, 3 * PAGE_BYTES),
            (expected, 2 * PAGE_BYTES)
        );
        assert_eq!(disk.length(PAGES), Ok(far + PAGE));
        assert_eq!(disk.length(LOG), Ok(0));
    });
}

#[test]
fn a_call_may_have_more_buffers_than_the_kernel_takes() {
    on_honest_disks(|disk| {
        let from: Vec<_> = (0..2500u32)
            .map(|number| Arc::new(Buffer::padded(&number.to_le_bytes())))
            .collect();
        disk.write(LOG, BLOCK, &from).unwrap();
        let mut into = vec![Buffer::zeroed(BLOCK_BYTES); 2500];
        assert_eq!(disk.read(LOG, BLOCK, &mut into), Ok(2500 * BLOCK_BYTES));
        assert!(
            from.iter()
                .zip(&into)
                .all(|(from, into)| from[..] == into[..])
        );
    });
}

#[test]
fn an_impossible_offset_is_an_error() {
    on_honest_disks(|disk| {
        for offset in [1, 1 << 63, u64::MAX - BLOCK + 1] {
            assert!(write(disk, PAGES, offset, &page(1)).is_err());
            assert!(disk.read(PAGES, offset, &mut [Buffer::zeroed(1)]).is_err());
        }
    });
}

#[test]
fn a_file_cut_inside_a_block_reads_up_to_the_cut() {
    let folder = tempfile::tempdir().unwrap();
    let (files, memory) = (FileDisk::open(folder.path()).unwrap(), MemoryDisk::new());
    put(&files, PAGES, 0, 7);
    put(&memory, PAGES, 0, 7);
    let read_path = files.read_path();
    let path = folder.path().join("db1/pages");
    fs::File::options()
        .write(true)
        .open(path)
        .unwrap()
        .set_len(5000)
        .unwrap();
    memory.truncate(PAGES, 5000);

    let mut expected = page(7);
    expected[5000..].fill(0);
    for disk in [&files as &dyn Disk, &memory] {
        assert_eq!(read(disk, PAGES, 0, PAGE_BYTES), (expected.clone(), 5000));
        put(disk, PAGES, 1, 8);
        assert_eq!(
            read(disk, PAGES, 0, PAGE_BYTES),
            (expected.clone(), PAGE_BYTES)
        );
    }
    assert_eq!(files.read_path(), read_path);
}

#[test]
fn only_a_write_creates_files_and_folders() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("node/data");
    let disk = FileDisk::open(&data).unwrap();
    get(&disk, PAGES, 0);
    disk.sync(PAGES).unwrap();
    disk.length(PAGES).unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    put(&disk, PAGES, 0, 7);
    disk.sync(PAGES).unwrap();
    assert_eq!(fs::read(data.join("db1/pages")).unwrap(), page(7));
    assert!(FileDisk::open(data.join("db1/pages")).is_err());
}

#[test]
fn closing_a_database_drops_only_its_handles() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    for file in [PAGES, FOREIGN] {
        put(&disk, file, 0, 7);
        fs::remove_file(folder.path().join(file.to_string())).unwrap();
    }
    disk.close(PAGES.database);
    assert_eq!(disk.length(PAGES), Ok(0));
    assert_eq!(disk.length(FOREIGN), Ok(PAGE));
}

#[test]
fn a_file_whose_sync_failed_is_opened_afresh() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(PAGES.to_string());
    fs::create_dir(path.parent().unwrap()).unwrap();
    // It takes every write, and cannot be synced.
    std::os::unix::fs::symlink("/dev/null", &path).unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, PAGES, 0, 7);
    assert_eq!(disk.sync(PAGES).unwrap_err().operation, Operation::Sync);
    fs::remove_file(&path).unwrap();
    put(&disk, PAGES, 0, 8);
    disk.sync(PAGES).unwrap();
    assert_eq!(fs::read(path).unwrap(), page(8));
}

#[test]
fn a_file_that_was_deleted_or_replaced_does_not_pass_for_synced() {
    for replacement in [None, Some(page(9))] {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        for file in [PAGES, FOREIGN] {
            put(&disk, file, 0, 7);
            disk.sync(file).unwrap();
            let path = folder.path().join(file.to_string());
            fs::remove_file(&path).unwrap();
            (replacement.iter()).for_each(|bytes| fs::write(&path, bytes).unwrap());
        }
        assert_eq!(disk.sync(PAGES).unwrap_err().operation, Operation::Sync);
        assert_eq!(get(&disk, PAGES, 0), replacement.unwrap_or(page(0)));
        // Another database must hear of it too, and not just find its file changed.
        assert_eq!(get(&disk, FOREIGN, 0), page(7));
    }
}

#[test]
fn a_log_that_was_deleted_alone_is_missed_at_the_next_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, LOG, 0, 7);
    put(&disk, PAGES, 0, 7);
    disk.sync(PAGES).unwrap();
    fs::remove_file(folder.path().join(LOG.to_string())).unwrap();
    assert_eq!(disk.sync(PAGES).unwrap_err().operation, Operation::Sync);
}

#[test]
fn a_deleted_log_is_put_back_with_all_that_was_written_to_it() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, LOG, 0, 7);
    put(&disk, PAGES, 0, 7);
    fs::remove_file(folder.path().join(LOG.to_string())).unwrap();
    disk.sync(PAGES).unwrap_err();
    put(&disk, LOG, 1, 8);
    disk.release(LOG.database);
    let disk = FileDisk::open(folder.path()).unwrap();
    assert_eq!([0, 1].map(|at| get(&disk, LOG, at)), [page(7), page(8)]);
}

#[test]
fn a_log_that_was_rotated_away_is_put_back() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, LOG, 0, 7);
    put(&disk, PAGES, 0, 7);
    let path = folder.path().join(LOG.to_string());
    fs::rename(&path, path.with_extension("1")).unwrap();
    fs::write(&path, "").unwrap();
    disk.sync(PAGES).unwrap_err();
    disk.release(LOG.database);
    assert_eq!(get(&disk, LOG, 0), page(7));
}

#[test]
fn a_deleted_log_outlasts_a_crash() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(LOG.to_string());
    let last_bytes = "x".repeat(PAGE_BYTES);
    let successors = [None, Some(""), Some("turned over\n"), Some(&last_bytes)];
    for (number, successor) in (0..).zip(successors) {
        let disk = FileDisk::open(folder.path()).unwrap();
        put(&disk, LOG, number, 7);
        disk.sync(LOG).unwrap();
        fs::remove_file(&path).unwrap();
        if let Some(text) = successor {
            fs::write(&path, text).unwrap();
        }
    }
    let disk = FileDisk::open(folder.path()).unwrap();
    assert!((0..4).all(|at| get(&disk, LOG, at) == page(7)));
}

#[test]
fn a_ring_that_a_backup_has_parted_from_the_log_is_linked_again_before_any_commit() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(LOG.to_string());
    put(&FileDisk::open(folder.path()).unwrap(), LOG, 0, 7);
    fs::copy(&path, path.with_file_name("ring")).unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, LOG, 0, 8);
    disk.sync(LOG).unwrap();
    fs::remove_file(&path).unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    assert_eq!(get(&disk, LOG, 0), page(8));
}

#[test]
fn an_open_copy_makes_no_folder_on_a_disk_that_was_mounted_over_it() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, copy) = (
        FileDisk::open(folder.path()).unwrap(),
        folder.path().join("db1"),
    );
    put(&disk, LOG, 0, 7);
    fs::rename(&copy, folder.path().join("hidden")).unwrap();
    let pages = FileId {
        kind: FileKind::Pages,
        ..LOG
    };
    assert!(write(&disk, pages, 0, &page(8)).is_err() && !copy.exists());
    disk.close(LOG.database);
    put(&disk, pages, 0, 8);
}

#[test]
fn a_log_that_has_no_name_left_does_not_pass_for_synced() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    put(&disk, LOG, 0, 7);
    disk.sync(LOG).unwrap();
    fs::remove_dir_all(folder.path().join("db1")).unwrap();
    put(&disk, LOG, 0, 8);
    assert_eq!(disk.sync(LOG).unwrap_err().operation, Operation::Sync);
}

#[test]
fn a_cloned_memory_disk_is_independent() {
    let disk = MemoryDisk::new();
    put(&disk, PAGES, 0, 1);
    let copy = disk.clone();
    put(&disk, PAGES, 0, 2);
    put(&copy, PAGES, 1, 3);
    assert_eq!(get(&copy, PAGES, 0), page(1));
    assert_eq!(disk.length(PAGES), Ok(PAGE));
}

#[test]
fn io_is_counted_by_kind_of_file() {
    let disk = CountingDisk::new(MemoryDisk::new());
    put(&disk, PAGES, 0, 1);
    put(&disk, LOG, 0, 1);
    read(&disk, LOG, 0, BLOCK_BYTES);
    disk.sync(LOG).unwrap();
    let log = IoCounts {
        reads: 1,
        writes: 1,
        syncs: 1,
        bytes_read: BLOCK,
        bytes_written: PAGE,
    };
    assert_eq!(disk.counts(FileKind::Log), log);
    assert_eq!(
        disk.total(),
        IoCounts {
            writes: 2,
            bytes_written: 2 * PAGE,
            ..log
        }
    );
    disk.reset();
    assert_eq!(disk.total(), IoCounts::default());
}

#[test]
fn segments_are_listed_in_order_until_they_are_removed() {
    on_honest_disks(|disk| {
        let names = [(9, 10), (10, 200)].map(|(start, end)| SegmentName {
            start,
            end,
            serial: 1,
        });
        let files = names.map(|name| FileId {
            kind: FileKind::Segment(name),
            ..LOG
        });
        assert_eq!(disk.segments(LOG.database), Ok(vec![]));
        for file in [files[1], LOG, files[0]] {
            write(disk, file, 0, &page(7)).unwrap();
            disk.sync(file).unwrap();
        }
        assert_eq!(disk.segments(LOG.database), Ok(names.into()));
        assert_eq!(disk.segments(DatabaseId(77)), Ok(vec![]));
        for _ in 0..2 {
            disk.remove(files[0]).unwrap();
        }
        assert_eq!(disk.segments(LOG.database), Ok(vec![names[1]]));
        assert_eq!(read(disk, files[0], 0, PAGE_BYTES), (page(0), 0));
    });
}
