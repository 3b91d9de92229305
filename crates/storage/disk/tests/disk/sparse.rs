use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, DatabaseId, Disk, FileDisk, FileId, FileKind, SPARSE_MARK};

const PAGE_BYTES: usize = 4 * BLOCK_BYTES;

#[test]
fn marked_pages_read_back_and_keep_one_block_while_unwritten_ones_get_their_reserve() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let (database, kind) = (DatabaseId(0), FileKind::Pages);
    let file = FileId { database, kind };
    let mut marked = Buffer::zeroed(PAGE_BYTES);
    marked[BLOCK_BYTES - SPARSE_MARK.len()..BLOCK_BYTES].copy_from_slice(SPARSE_MARK);
    let mut only_alike = marked.clone();
    only_alike[PAGE_BYTES - 1] = 1;
    let (marked, only_alike) = (Arc::new(marked), Arc::new(only_alike));

    let offset = 100 * PAGE_BYTES as u64;
    (disk.write(file, offset, &vec![only_alike.clone(); 100])).unwrap();
    let pages = Vec::from_iter((0..200).map(|it| [&only_alike, &marked][it % 2].clone()));
    disk.write(file, offset, &pages).unwrap();
    disk.sync(file).unwrap();
    disk.reserve(file, 0..4 * offset).unwrap();

    let (found, present) = disk.read_new(file, offset, 200, PAGE_BYTES).unwrap();
    assert_eq!(present, 200 * PAGE_BYTES);
    assert!(found.iter().zip(&pages).all(|(a, b)| a[..] == b[..]));
    let about = folder.path().join(file.to_string()).metadata().unwrap();
    let held_pages = about.blocks() * 512 / PAGE_BYTES as u64;
    assert!((325..340).contains(&held_pages), "{held_pages}");
}
