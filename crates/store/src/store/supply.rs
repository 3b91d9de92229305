//! The content of declared pages, which travels beside the log, and how far it is synced.

use std::collections::BTreeMap;
use std::ops::Range;

use candor_disk::{Buffer, FileKind, Request};

use super::Store;
use crate::outbox::Then;
use crate::page::{Stamp, claimed_version};
use crate::{Lsn, PageId, Position, VerifiedPage};

/// Beyond this the oldest go, and a copy that still wants them has to ask for patches.
const MAX_KEPT_PAGES: usize = 2048;

pub(super) struct Supplies {
    images: BTreeMap<(Position, PageId), VerifiedPage>,
    /// The pages that this stretch of the log declares in the present epoch are on the disk.
    synced: Range<Position>,
    written: Position,
    is_syncing: bool,
}

impl Supplies {
    pub fn new(start: Position) -> Self {
        Self {
            images: BTreeMap::new(),
            synced: start..start,
            written: start,
            is_syncing: false,
        }
    }

    pub fn keep(&mut self, page: PageId, image: VerifiedPage) {
        self.images.insert((image.version().position, page), image);
        if self.images.len() > MAX_KEPT_PAGES {
            self.images.pop_first();
        }
    }

    pub fn get(&self, page: PageId, version: Lsn) -> Option<VerifiedPage> {
        let image = self.images.get(&(version.position, page))?;
        (image.version() == version).then(|| image.clone())
    }

    pub fn sync_ended(&mut self, through: Position) {
        (self.synced.end, self.is_syncing) = (through, false);
    }
}

impl Store {
    /// Offers the image of a page that a record, which is not applied yet, may declare.
    pub fn supply(&mut self, page: PageId, image: &[u8]) {
        let identity = self.config.identity;
        let checked = claimed_version(image).map(|version| {
            let stamp = Stamp {
                identity,
                page,
                version,
            };
            VerifiedPage::check(Buffer::padded(image), stamp)
        });
        if let Some(Ok(image)) = checked {
            self.supplies.keep(page, image);
        }
    }

    /// Those of the pages declared in that stretch of the log that are still in memory.
    pub fn supplies(&self, log: Range<Position>) -> impl Iterator<Item = (PageId, &VerifiedPage)> {
        let keys = (log.start, PageId(0))..(log.end, PageId(0));
        (self.supplies.images.range(keys)).map(|(&(_, page), image)| (page, image))
    }

    pub fn supplies_synced(&self) -> Range<Position> {
        self.supplies.synced.clone()
    }

    /// The last applied record that declared pages.
    pub fn last_declaration(&self) -> Lsn {
        self.pager.declared.latest
    }

    pub(super) fn advance_supplies(&mut self) {
        let unneeded = self.applied().position.min(self.keep_from);
        let supplies = &mut self.supplies;
        while let Some(oldest) = supplies.images.first_entry()
            && oldest.key().0 < unneeded
        {
            oldest.remove();
        }
        supplies.written = (self.pager.declared_written_further()).unwrap_or(supplies.written);
        if supplies.written > supplies.synced.end && !supplies.is_syncing {
            supplies.is_syncing = true;
            let file = self.config.file(FileKind::Pages);
            let then = Then::SuppliesSynced(supplies.written);
            self.out.submit(Request::Sync { file }, then);
        }
        // A client is waiting for them.
        self.flush_now |= self.pager.has_unwritten_declared();
    }
}
