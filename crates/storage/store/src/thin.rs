//! A copy of 200 GB for benchmarks, which takes a second to make, and 70 MB of disk.
//!
//! Its map, root and log are real. Its pages are empty, and are made up as they are read. With
//! [`Sabotage::ThinCopies`] each new copy of a node starts so, and mail overwrites its first pages.

use candor_disk::{Disk, DiskError, FileKind};

use crate::page::Stamp;
use crate::sabotage::Sabotage;
use crate::{Config, Epoch, LogPoint, Lsn, MapDraft, PAGE_BYTES, PageId, Position, VerifiedPage};

pub const PAGES: u32 = (200_000_000_000 / PAGE_BYTES as u64) as u32;
/// How many adjacent pages share a version: those of an average message.
pub const BODY_PAGES: u32 = 5;
/// Years of mail. A young log would flatter the map.
const LOG_BYTES: u64 = 2 << 40;
const EPOCH: Epoch = Epoch(1);

/// Scattered over the whole log, as after much deleting and reuse.
pub fn version(page: PageId, body_pages: u32) -> Lsn {
    let body = u64::from(page.0 / body_pages);
    Lsn {
        epoch: EPOCH,
        position: Position::START + body.wrapping_mul(0x9e37_79b9_7f4a_7c15) % LOG_BYTES,
    }
}

/// Writes the map and the root.
pub fn install(config: Config, body_pages: u32, disk: &dyn Disk) -> Result<(), DiskError> {
    let mut draft = MapDraft::default();
    draft.observe(version(PageId(0), body_pages));
    for page in (0..PAGES).map(PageId) {
        draft.raise(page, version(page, body_pages).position);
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
    let map = draft.branch(point, epoch, config.identity, &[]);
    (map.expect("the draft is whole").install(config)).finish(disk)
}

/// Does nothing to a copy that has a root. The new page file is one hole.
pub fn create(config: Config, disk: &dyn Disk) -> Result<(), DiskError> {
    if disk.length(config.file(FileKind::Root))? > 0 {
        return Ok(());
    }
    let (pages, zeros) = (config.file(FileKind::Pages), VerifiedPage::blank());
    disk.write(pages, PageId(PAGES - 1).offset(), &[zeros.image().clone()])?;
    install(config, BODY_PAGES, disk)
}

/// Whether zeros stand for that version of the page.
pub(crate) fn is_hole(page: &Stamp) -> bool {
    Sabotage::ThinCopies.is_on() && page.version == version(page.page, BODY_PAGES)
}
