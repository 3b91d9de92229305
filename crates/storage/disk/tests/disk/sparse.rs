use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, DatabaseId, Disk, FileDisk, FileId, FileKind};

const PAGE_BYTES: usize = 4 * BLOCK_BYTES;

#[test]
fn marked_pages_read_back_and_keep_one_block_while_unwritten_ones_get_their_reserve() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let (database, kind) = (DatabaseId(0), FileKind::Pages);
    let file = FileId { database, kind };
    // Of each four, one has a byte after its first block, and one has only the bytes of a sparse one.
    let sparse_or_alike = |page: u64| {
        let mut buffer = Buffer::zeroed(PAGE_BYTES);
        buffer[..BLOCK_BYTES].fill(1);
        if page % 4 != 2 {
            buffer.make_sparse();
        }
        buffer[PAGE_BYTES - 1] = page.is_multiple_of(4).into();
        Arc::new(buffer)
    };

    let offset = 100 * PAGE_BYTES as u64;
    (disk.write(file, offset, &vec![sparse_or_alike(0); 100])).unwrap();
    let pages = Vec::from_iter((100..300).map(sparse_or_alike));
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
