use std::ops::Deref;
use std::sync::Arc;

use candor_disk::*;
use tempfile::TempDir;

pub const BLOCK: u64 = BLOCK_BYTES as u64;
pub const PAGE_BYTES: usize = 4 * BLOCK_BYTES;
pub const PAGE: u64 = PAGE_BYTES as u64;
pub const PAGES: FileId = file(1, FileKind::Pages);
pub const LOG: FileId = file(1, FileKind::Log);
pub const FOREIGN: FileId = file(2, FileKind::Root);

pub const fn file(database: u32, kind: FileKind) -> FileId {
    FileId {
        database: DatabaseId(database),
        kind,
    }
}

pub fn page(fill: u8) -> Vec<u8> {
    vec![fill; PAGE_BYTES]
}

pub fn write(disk: &dyn Disk, file: FileId, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
    // Pieces of three blocks, so that a page is a vectored write of unequal parts.
    let pieces = bytes
        .chunks(3 * BLOCK_BYTES)
        .map(|piece| Arc::new(Buffer::padded(piece)));
    disk.write(file, offset, &pieces.collect::<Vec<_>>())
}

/// Reads into a dirty buffer. Returns the bytes, and how many were present.
pub fn read(disk: &dyn Disk, file: FileId, offset: u64, bytes: usize) -> (Vec<u8>, usize) {
    let mut into = [Buffer::padded(&vec![0xEE; bytes])];
    let present = disk.read(file, offset, &mut into).unwrap();
    (into[0].to_vec(), present)
}

pub fn put(disk: &dyn Disk, file: FileId, number: u64, fill: u8) {
    write(disk, file, number * PAGE, &page(fill)).unwrap();
}

pub fn get(disk: &dyn Disk, file: FileId, number: u64) -> Vec<u8> {
    read(disk, file, number * PAGE, PAGE_BYTES).0
}

pub fn whole_page(number: u64, fault: Fault) -> Vec<Damage> {
    (0..4)
        .map(|block| Damage {
            offset: number * PAGE + block * BLOCK,
            fault,
        })
        .collect()
}

pub fn counted(injected: u64, effective: u64) -> FaultCount {
    FaultCount {
        injected,
        effective,
    }
}

pub struct Rig {
    pub disk: FaultyDisk<Arc<dyn Disk>>,
    _folder: Option<TempDir>,
}

impl Rig {
    pub fn in_memory(options: FaultOptions) -> Self {
        Self {
            disk: FaultyDisk::new(Arc::new(MemoryDisk::new()), options),
            _folder: None,
        }
    }

    pub fn on_files(options: FaultOptions) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let options = FaultOptions {
            spill_folder: Some(folder.path().join("spill")),
            ..options
        };
        let inner = Arc::new(FileDisk::open(folder.path()).unwrap());
        Self {
            disk: FaultyDisk::new(inner, options),
            _folder: Some(folder),
        }
    }
}

impl Deref for Rig {
    type Target = FaultyDisk<Arc<dyn Disk>>;

    fn deref(&self) -> &Self::Target {
        &self.disk
    }
}

pub fn untracked(seed: u64) -> FaultOptions {
    FaultOptions {
        track_unsynced: false,
        ..FaultOptions::simulation(seed)
    }
}

pub fn on_both_disks(test: impl Fn(&FaultyDisk<Arc<dyn Disk>>)) {
    test(&Rig::in_memory(FaultOptions::simulation(1)));
    test(&Rig::on_files(FaultOptions::simulation(1)));
}
