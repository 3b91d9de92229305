//! Looking in the page file for commits that the log has lost (I1).
//!
//! New pages are written soon after their commit, so they show a lost tail that nothing else may.
//! The first of them lies at the file's end, or in the free page that was next in turn.

use std::collections::BTreeMap;

use candor_disk::{Buffer, FileKind};

use crate::log::Scan;
use crate::map::MapImage;
use crate::routine::Io;
use crate::sabotage::Sabotage;
use crate::{Config, Interrupt, PAGE_BYTES, PageId, Payload, Position, ReadPages, page};

const PAGES_BEYOND_THE_MAP: u32 = 64;
/// For finding the free pages.
const MAX_READS: usize = 16;

/// A position beyond the log that a page shows to be committed.
pub(super) async fn find(
    io: &Io,
    config: &Config,
    image: &MapImage,
    scan: &Scan,
) -> Option<Position> {
    let next_free_pages = config.next_free_pages?;
    // An empty log has no epoch that a page could be of.
    if scan.end.position == Position::START || Sabotage::IgnoreNewPages.is_on() {
        return None;
    }
    let mut seen = Seen {
        io,
        config,
        scan,
        commit: None,
    };
    let changes = || scan.records.iter().flat_map(|record| record.changes());
    let end = (changes().map(|it| it.page.0 + 1)).fold(image.map.page_count(), u32::max);
    seen.read(PageId(end), PAGES_BEYOND_THE_MAP).await;

    let mut pages = Unchecked::default();
    let mut free = next_free_pages(&mut pages);
    while let Some(page) = pages
        .missing
        .take()
        .filter(|_| pages.held.len() < MAX_READS)
    {
        let mut bytes = (seen.read(page, 1).await).unwrap_or_else(|| Buffer::zeroed(PAGE_BYTES));
        for change in changes().filter(|change| change.page == page) {
            if change.fresh {
                bytes.fill(0);
            }
            change.apply(page::payload_mut(&mut bytes));
        }
        pages.held.insert(page, bytes);
        free = next_free_pages(&mut pages);
    }
    for page in free {
        seen.read(page, 1).await;
    }
    seen.commit
}

struct Seen<'a> {
    io: &'a Io,
    config: &'a Config,
    scan: &'a Scan,
    commit: Option<Position>,
}

impl Seen<'_> {
    async fn read(&mut self, first: PageId, count: u32) -> Option<Buffer> {
        let (file, end) = (self.config.file(FileKind::Pages), self.scan.end);
        let length = count as usize * PAGE_BYTES;
        let (bytes, _) = self.io.read(file, first.offset(), length).await.ok()?;
        for (image, page) in bytes.chunks_exact(PAGE_BYTES).zip(first.0..) {
            // An earlier epoch's may have been given up. A later one is known to the coordinator.
            if let Ok(found) = page::identify(image, self.config.identity, PageId(page))
                && found.epoch == end.last.epoch
                && found.position >= end.position
            {
                self.commit = self.commit.max(Some(found.position + 1));
            }
        }
        Some(bytes)
    }
}

/// Pages as of the log's end, if the disk is honest. They only say where to look.
#[derive(Default)]
struct Unchecked {
    held: BTreeMap<PageId, Buffer>,
    missing: Option<PageId>,
}

impl ReadPages for Unchecked {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        if !self.held.contains_key(&page) {
            self.missing.get_or_insert(page);
        }
        (self.held.get(&page).map(page::payload)).ok_or(Interrupt::Wait)
    }

    fn prefetch(&mut self, _: PageId) {}
}
