//! What the store may complain of. Every complaint needs a cause on the disk's side.

use std::collections::BTreeSet;

use candor_disk::FileKind;
use candor_store::{Finding, PageId, Position, Store};

use super::device::Device;

#[derive(Default)]
pub(super) struct Evidence {
    /// The pages that the read now being delivered got wrong, by the ledger, or failed to get.
    pub just_misread: BTreeSet<PageId>,
    /// Pages that the disk may hold at versions which a lost log tail had made.
    pub beyond_lost_tail: BTreeSet<PageId>,
    /// Pages with a write that a lost tail, a power cut or a failed sync has put in doubt,
    /// until they are written and synced again.
    pub undone: BTreeSet<PageId>,
    /// Undone pages that passed their check while the ledger listed them. A late write can then
    /// spoil one just as an honest disk would have, which takes it off the ledger.
    pub right_by_luck: BTreeSet<PageId>,
    /// The blocks, counted from the log's start and not round the ring, that held a checkpoint and
    /// were damaged or unreadable at a start. The store writes back what it has of the older records
    /// in them, which takes them off the ledger.
    pub log_built_on: BTreeSet<u64>,
    /// The copy was once salvaged with bytes in its page file.
    pub salvaged_with_pages: bool,
    /// Pages that the store may have been unable to keep up to date: faulty or seeded ones.
    pub outdated: BTreeSet<PageId>,
    /// The pages that the running store has reported, and not repaired.
    pub reported: BTreeSet<PageId>,
    /// Pages that an honest power cut tore, until they are read or written.
    pub torn: BTreeSet<PageId>,
    /// How far the store has said that its log is durable.
    pub promised: Position,
    pub ever_applied: Position,
    /// The highest commit that the store has heard of. A follower hears before it has synced.
    pub ever_told: Position,
}

impl Evidence {
    pub fn observe(&mut self, store: &Store) {
        self.ever_told = self.ever_told.max(store.known_commit());
        if !store.is_seeding() {
            self.promised = store.durable();
            self.ever_applied = self.ever_applied.max(store.applied().position);
        }
    }

    /// A synced write makes the ledger's honest disk right again, and so ends a page's excuses.
    pub fn note_writes(&mut self, device: &mut Device) {
        self.undone.extend(device.refused_pages.drain(..));
        for page in device.synced_pages.drain(..) {
            if !self.beyond_lost_tail.contains(&page) {
                self.undone.remove(&page);
                self.right_by_luck.remove(&page);
            }
        }
    }

    /// `expected` says that the store knew the page to be out of date.
    pub fn page_reported(&mut self, page: PageId, expected: bool, what: &dyn std::fmt::Debug) {
        let is_justified = self.just_misread.remove(&page)
            || self.right_by_luck.contains(&page)
            || self.beyond_lost_tail.contains(&page)
            || (expected && self.outdated.contains(&page));
        assert!(is_justified, "false alarm: {what:?}");
        self.outdated.insert(page);
        self.reported.insert(page);
        self.torn.remove(&page);
    }

    /// Judges a finding of a store that has just been opened, with a log that ends at `end`.
    pub fn found_at_start(&self, finding: &Finding, end: Position, device: &Device) {
        let kind = finding.file.kind;
        let lacks_committed_log = kind == FileKind::Log
            && self.ever_told > end
            && finding.offset == end.0 % candor_store::MIN_LOG_BYTES;
        assert!(
            lacks_committed_log || device.explains(kind),
            "false alarm: at start, {finding}"
        );
    }

    /// Unless the disk lied about log, map or root, a restart loses nothing that was durable.
    pub fn check_survival(&self, end: Position, device: &Device) {
        assert!(
            end >= self.promised || device.explains(FileKind::Log),
            "lost data: the log ends at {end}, but was durable up to {}",
            self.promised
        );
    }
}
