//! A copy's files, behind its back.

use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, Disk, FileId, MemoryDisk};

pub fn read(disk: &MemoryDisk, file: FileId, offset: u64, bytes: usize) -> Vec<u8> {
    let mut buffer = [Buffer::zeroed(bytes)];
    disk.read(file, offset, &mut buffer).unwrap();
    buffer[0][..bytes].to_vec()
}

pub fn contents(disk: &MemoryDisk, file: FileId) -> Vec<u8> {
    read(disk, file, 0, disk.length(file).unwrap() as usize)
}

/// At any offset.
pub fn write(disk: &MemoryDisk, file: FileId, offset: u64, bytes: &[u8]) {
    let skipped = offset as usize % BLOCK_BYTES;
    let start = offset - skipped as u64;
    let mut blocks = read(
        disk,
        file,
        start,
        (skipped + bytes.len()).next_multiple_of(BLOCK_BYTES),
    );
    blocks[skipped..][..bytes.len()].copy_from_slice(bytes);
    disk.write(file, start, &[Arc::new(Buffer::padded(&blocks))])
        .unwrap();
}

pub fn zero_block(disk: &MemoryDisk, file: FileId, block: u64) {
    write(disk, file, block * BLOCK_BYTES as u64, &[0; BLOCK_BYTES]);
}
