//! The committed state of the pages.
//!
//! One rule holds throughout: *a page is its image on disk, plus its backlog*. Applying a record
//! advances the flush map and adds the changes to the backlog, and never waits for the disk, so a
//! slow or bad page holds up nothing else. The image is brought up to date when someone reads the
//! page or when it is written out. The cache merely remembers such images.
//!
//! A page whose image on disk failed its check, and cannot be rebuilt from memory, is *damaged*
//! until a patch arrives or the page is overwritten. `states` has the table of all such states.

mod backlog;
mod damage;
mod flush;
mod load;
mod redo;
#[cfg(feature = "sabotage")]
mod sabotaged;
mod states;

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::FileKind;
use roaring::RoaringBitmap;
use rustc_hash::{FxHashMap, FxHashSet};

use backlog::Backlog;
pub use damage::Patched;
pub(crate) use load::Purpose;
use redo::{OnDisk, Redo};
use states::PageStates;

use crate::VerifiedPage;
use crate::cache::Tenant;
use crate::change::Change;
use crate::map::{FlushMap, MapImage};
use crate::outbox::Outbox;
use crate::page::{Fingerprint, Stamp};
use crate::{Config, Damage, LogPoint, Lsn, PAGE_BYTES, PageFault, PageId, Position, Record};

/// A page with this much redo is written without waiting for a checkpoint.
const MAX_REDO_BYTES: usize = 4 * PAGE_BYTES;

/// The pages of a longer record must earn their place in the cache by being read. One read brings
/// back a long body, and its room would spare many short ones a read each.
const MAX_FAVOURED_RECORD_BYTES: usize = 8 * PAGE_BYTES;

pub(crate) struct Pager {
    config: Config,
    cache: Tenant,
    pub map: FlushMap,
    pub applied: LogPoint,
    /// The page file's length, when it was last looked at.
    pub seen_file_bytes: u64,
    /// The pages that the next checkpoint's delta must list.
    changed: BTreeSet<PageId>,
    backlog: Backlog,
    /// A page is never read and written at once, so a read always knows what to expect.
    loading: FxHashSet<PageId>,
    writing: FxHashMap<PageId, VerifiedPage>,
    flushes_in_flight: usize,
    /// The versions that must be written before the running checkpoint can go on.
    owed: BTreeMap<PageId, Position>,
    /// Owed pages that turned out to be damaged.
    defaulted: RoaringBitmap,
    pub states: PageStates,
    /// Pages that stopped being damaged, for the jobs that wait on them.
    pub healed: Vec<PageId>,
    #[cfg(feature = "sabotage")]
    pub unchecked: FxHashMap<PageId, VerifiedPage>,
}

/// The log and the map in memory disagree.
pub(crate) struct Diverged;

impl Pager {
    pub fn new(config: Config, cache: Tenant, image: MapImage) -> Self {
        Self {
            seen_file_bytes: 0,
            config,
            cache,
            map: image.map,
            applied: image.point,
            changed: BTreeSet::new(),
            backlog: Backlog::default(),
            loading: FxHashSet::default(),
            writing: FxHashMap::default(),
            flushes_in_flight: 0,
            owed: BTreeMap::new(),
            defaulted: RoaringBitmap::new(),
            states: PageStates::new(image.pending, image.unconfirmed),
            healed: Vec::new(),
            #[cfg(feature = "sabotage")]
            unchecked: FxHashMap::default(),
        }
    }

    /// For a start. A page is written before a map names it, so those beyond the file's end are
    /// lost. A passive may never read them, and must not pass for a copy that has them (I9).
    ///
    /// If the ring has all of them, only the last writes were lost, and the read-back finds that.
    pub fn note_file_length(&mut self, bytes: u64, log_start: Position) {
        self.seen_file_bytes = bytes;
        let first = (bytes / PAGE_BYTES as u64).min(self.map.page_count().into()) as u32;
        if bytes > 0 && (self.map.entries(PageId(first))).all(|(_, at)| at >= log_start) {
            return;
        }
        let beyond = self.map.entries(PageId(first)).map(|(page, _)| page.0);
        self.states.note_cut_off(beyond.collect());
    }

    fn stamp(&self, page: PageId, version: Lsn) -> Stamp {
        let wanted = self.wanted(page);
        match version == wanted.version {
            true => wanted,
            false => Stamp::new(wanted.identity, page, version),
        }
    }

    pub fn wanted(&self, page: PageId) -> Stamp {
        self.map.stamp(self.config.identity, page)
    }

    fn fault(&self, page: PageId, expected: Lsn, damage: Damage) -> PageFault {
        PageFault {
            file: self.config.file(FileKind::Pages),
            page,
            expected,
            damage,
        }
    }

    pub fn has_room(&self) -> bool {
        self.backlog.bytes() < self.config.backlog_bytes
    }

    /// Applies a committed record. `images` are the pages after it, if this copy wrote it.
    /// A `recovered` record was found in the log at start, so the disk may have its changes.
    pub fn apply(
        &mut self,
        record: &Record,
        images: Vec<VerifiedPage>,
        recovered: bool,
        out: &mut Outbox,
    ) -> Result<(), Diverged> {
        self.map.epochs.observe(record);
        let is_favoured = record.bytes().len() <= MAX_FAVOURED_RECORD_BYTES;
        let mut images = images.into_iter();
        for change in record.changes() {
            if self.map.position(change.page) != change.previous {
                return Err(Diverged);
            }
            self.map.set(
                change.page,
                record.position(),
                Fingerprint::of(change.checksum),
            );
            self.changed.insert(change.page);
            let image = images.next();
            if let Some(image) = &image {
                self.cache.insert(change.page, image.clone());
                if is_favoured && change.fresh {
                    self.cache.favour(change.page);
                }
            }
            if self.states.is_damaged(change.page) {
                self.apply_to_damaged(change, image, out);
            } else {
                self.add_to_backlog(change, recovered);
            }
        }
        self.applied = record.end();
        (self.map.digest() == self.applied.digest)
            .then_some(())
            .ok_or(Diverged)
    }

    fn add_to_backlog(&mut self, change: Change, recovered: bool) {
        let page = change.page;
        let mut redo = self.backlog.take(page).unwrap_or_else(|| {
            let before = self.map.epochs.lsn(change.previous);
            let on_disk = if recovered {
                OnDisk::AtLeast
            } else {
                OnDisk::Exactly
            };
            Redo::new(on_disk(before), None)
        });
        if change.fresh && self.states.end_pending(page) {
            (redo.on_disk, redo.due) = (OnDisk::Bad, true);
        }
        // A body is written once, so nothing is gained by waiting, and its last page would split the
        // write that it can share with its neighbours. Small edits wait for more.
        redo.due |= change.fresh || change.is_large() || redo.memory_bytes() > MAX_REDO_BYTES;
        redo.push(change);
        self.backlog.put(page, redo);
    }

    /// The page at the map's version, if that needs no I/O. `older` is any committed image of it.
    pub fn current(&self, page: PageId, older: Option<&VerifiedPage>) -> Option<VerifiedPage> {
        let (image, rebuilt) = self.assemble_from(page, self.cache.get(page), older)?;
        if rebuilt {
            self.cache.insert(page, image.clone());
        }
        Some(image)
    }

    /// Like [`Self::current`], but leaves the cache alone, and says whether it lacks the image.
    fn assemble(&self, page: PageId) -> Option<(VerifiedPage, bool)> {
        self.assemble_from(page, self.cache.peek(page), None)
    }

    fn assemble_from(
        &self,
        page: PageId,
        cached: Option<VerifiedPage>,
        older: Option<&VerifiedPage>,
    ) -> Option<(VerifiedPage, bool)> {
        let position = self.map.position(page);
        if position == Lsn::NEVER.position {
            return Some((VerifiedPage::blank(), false));
        }
        let is_current = |image: &&VerifiedPage| image.version().position == position;
        let spare = self.states.images().get(&page).filter(is_current);
        let cached = match spare.cloned().or(cached) {
            Some(image) if image.version().position == position => return Some((image, false)),
            other => other,
        };
        let known = [cached.as_ref(), older, self.writing.get(&page)];
        Some((
            self.backlog.get(page)?.rebuild(known, self.wanted(page))?,
            true,
        ))
    }

    pub fn image(&self) -> MapImage {
        MapImage {
            map: self.map.clone(),
            point: self.applied,
            pending: self.states.pending().clone(),
            unconfirmed: RoaringBitmap::new(),
        }
    }

    /// The pages that this copy's disk cannot be expected to hold at `other`'s versions.
    pub fn behind(&self, other: &FlushMap) -> RoaringBitmap {
        let mut behind = self.map.differences(other);
        behind.extend(self.backlog.pages().map(|page| page.0));
        behind |= self.states.pending();
        behind.optimize();
        behind
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.map.digest(), self.applied.digest, "I2");
        self.states.check_invariants();
        self.backlog.check_invariants();
        for page in self.writing.keys() {
            assert!(
                !self.loading.contains(page),
                "no page is read and written at once"
            );
        }
        for page in self.owed.keys() {
            let is_coming = self.backlog.get(*page).is_some() || self.writing.contains_key(page);
            assert!(is_coming, "the checkpoint waits for page {page} in vain");
        }
    }
}
