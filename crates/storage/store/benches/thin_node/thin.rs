//! A disk that holds one thin copy. It makes each page up as it is read, and keeps written ones in memory.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use candor_disk::{Buffer, DatabaseId, Disk, DiskError, FileDisk, FileId, FileKind, SegmentName};
use candor_store::thin::{self, PAGES};
use candor_store::{Config, PAGE_BYTES, PageId, VerifiedPage};
use parking_lot::Mutex;

pub struct ThinDisk {
    pub config: Config,
    /// How many adjacent pages share a version.
    body_pages: u32,
    files: FileDisk,
    written: Mutex<HashMap<PageId, Arc<Buffer>>>,
}

impl ThinDisk {
    pub fn new(folder: &Path, config: Config, body_pages: u32) -> Self {
        Self {
            config,
            body_pages,
            files: FileDisk::open(folder).expect("the folder exists"),
            written: Mutex::default(),
        }
    }

    pub fn page(&self, page: PageId) -> VerifiedPage {
        VerifiedPage::made_up(
            self.config.identity,
            page,
            thin::version(page, self.body_pages),
        )
    }

    /// Writes the map and the root.
    pub fn install(&self) {
        thin::install(self.config, self.body_pages, self).expect("the disk has room");
    }

    pub fn lose(&self, page: PageId, leftover: &Arc<Buffer>) {
        self.written.lock().insert(page, leftover.clone());
    }
}

fn pages_from(offset: u64) -> impl Iterator<Item = PageId> {
    ((offset / PAGE_BYTES as u64) as u32..).map(PageId)
}

impl Disk for ThinDisk {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        if file.kind != FileKind::Pages {
            return self.files.read(file, offset, into);
        }
        for (buffer, page) in into.iter_mut().zip(pages_from(offset)) {
            match self.written.lock().get(&page) {
                Some(image) => buffer.copy_from_slice(image),
                None if page.0 < PAGES => buffer.copy_from_slice(self.page(page).image()),
                None => buffer.fill(0),
            }
        }
        Ok(into.len() * PAGE_BYTES)
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        if file.kind != FileKind::Pages {
            return self.files.write(file, offset, from);
        }
        (self.written.lock()).extend(pages_from(offset).zip(from.iter().cloned()));
        Ok(())
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        self.files.sync(file)
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        self.files.segments(database)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        self.files.remove(file)
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        match file.kind {
            FileKind::Pages => Ok(PageId(PAGES).offset()),
            _ => self.files.length(file),
        }
    }
}
