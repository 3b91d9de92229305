//! A copy of 200 GB that takes a second to make, and 70 MB of disk.
//!
//! Its map, root and log are real files. Its pages are empty, so the disk makes each up as it is read.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use candor_disk::{Buffer, DatabaseId, Disk, DiskError, FileDisk, FileId, FileKind, SegmentName};
use candor_store::VerifiedPage;
use candor_store::{Config, Epoch, LogPoint, Lsn, MapDraft, PAGE_BYTES, PageId, Position};
use parking_lot::Mutex;

pub const PAGES: u32 = (200_000_000_000 / PAGE_BYTES as u64) as u32;
/// Years of mail. A young log would flatter the map.
const LOG_BYTES: u64 = 2 << 40;
const EPOCH: Epoch = Epoch(1);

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

    /// Scattered over the whole log, as after much deleting and reuse.
    fn version(&self, page: PageId) -> Lsn {
        let body = u64::from(page.0 / self.body_pages);
        let position = Position::START + body.wrapping_mul(0x9e37_79b9_7f4a_7c15) % LOG_BYTES;
        Lsn {
            epoch: EPOCH,
            position,
        }
    }

    pub fn page(&self, page: PageId) -> VerifiedPage {
        VerifiedPage::made_up(self.config.identity, page, self.version(page))
    }

    /// Writes the map and the root.
    pub fn install(&self) {
        let mut draft = MapDraft::default();
        draft.observe(self.version(PageId(0)));
        for page in (0..PAGES).map(PageId) {
            draft.raise(page, self.version(page).position);
        }
        let position = Position::START + LOG_BYTES;
        let mut point = LogPoint {
            position: position + 4096,
            last: Lsn {
                epoch: EPOCH,
                position,
            },
            ..LogPoint::GENESIS
        };
        draft.vouch_for(&mut point);
        let epoch = Epoch(EPOCH.0 + Epoch::TIMELINE_GAP);
        let map = draft.branch(point, epoch, self.config.identity, &[]);
        let installing = map.expect("the draft is whole").install(self.config);
        installing.finish(self).expect("the disk has room");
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
