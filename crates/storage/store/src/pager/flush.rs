//! Writing the backlog out. Pages go in any order, since no page's redo depends on another (I4).

use std::collections::BTreeSet;

use candor_disk::{FileKind, Request};
use roaring::RoaringBitmap;

use super::Pager;
use super::load::{Loaded, MAX_IO_PAGES, Purpose};
use super::redo::OnDisk;
use crate::outbox::{Outbox, Then};
use crate::{PageId, VerifiedPage};

/// Few enough to leave the disk to the log and to readers.
const FLUSHES_IN_FLIGHT: usize = 8;
/// When writers would soon have to wait. Scattered pages take a request each, so a disk that is
/// slow to answer gets through them in time only if it has many at once.
const HURRIED_FLUSHES_IN_FLIGHT: usize = 64;
/// Waiting for this many due pages lets adjacent bodies share a write.
const BATCH_PAGES: usize = 32;

impl Pager {
    /// Starts writing due pages. Without `now`, a few of them may wait for more.
    pub fn flush(&mut self, now: bool, is_checkpoint_late: bool, out: &mut Outbox) {
        let crowded = self.backlog.bytes() > self.config.backlog_bytes / 2;
        if crowded && self.backlog.queued() == 0 && self.flushes_in_flight == 0 {
            self.backlog.make_all_due();
        }
        if !(now
            || crowded
            || self.backlog.queued()
                >= ({
                    static K: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
                        std::env::var("X_BATCH").map_or(BATCH_PAGES, |it| it.parse().unwrap())
                    });
                    *K
                })
            || !self.owed.is_empty())
        {
            return;
        }
        while self.may_start_flush(crowded || is_checkpoint_late)
            && let Some(page) = self.backlog.next_due()
        {
            let mut run = vec![page];
            while run.len() < MAX_IO_PAGES as usize
                && self.backlog.is_queued(PageId(page.0 + run.len() as u32))
            {
                run.extend(self.backlog.next_due());
            }
            self.flush_run(run, out);
        }
    }

    /// Hurrying takes more requests, but no more memory than the usual few may.
    fn may_start_flush(&self, is_hurried: bool) -> bool {
        let pages = self.writing.len() + self.loading.len();
        self.flushes_in_flight < FLUSHES_IN_FLIGHT
            || (is_hurried
                && self.flushes_in_flight < HURRIED_FLUSHES_IN_FLIGHT
                && pages < (FLUSHES_IN_FLIGHT - 1) * MAX_IO_PAGES as usize)
    }

    /// Writes the whole backlog. Returns true once none is left.
    pub fn flush_all(&mut self, out: &mut Outbox) -> bool {
        if self.backlog.queued() == 0 && self.flushes_in_flight == 0 {
            self.backlog.make_all_due();
        }
        self.flush(true, false, out);
        self.backlog.is_empty()
    }

    pub fn has_due_pages(&self) -> bool {
        self.backlog.queued() > 0
    }

    fn flush_run(&mut self, run: Vec<PageId>, out: &mut Outbox) {
        let (mut ready, mut to_read) = (Vec::new(), Vec::new());
        for page in run {
            // A busy page is queued again when its read or write ends.
            if self.loading.contains(&page) || self.writing.contains_key(&page) {
                continue;
            }
            let redo = self.backlog.get(page).expect("queued pages have redo");
            // After a restart the disk may hold a version from beyond the log: look first.
            let must_look = matches!(redo.on_disk, OnDisk::AtLeast(_));
            match self.assemble(page).filter(|_| !must_look) {
                Some((image, rebuilt)) => {
                    // A follower's index pages will change again. Its bodies will not be read.
                    if rebuilt && !redo.starts_fresh() && redo.base.is_none() {
                        self.cache.insert(page, image.clone());
                    }
                    ready.push((page, image));
                }
                None => to_read.push(page),
            }
        }
        self.flushes_in_flight += self.load(&to_read, Purpose::Flush, out);
        self.write(&ready, out);
    }

    pub(super) fn flush_loaded(&mut self, loaded: &[Loaded], out: &mut Outbox) {
        self.flushes_in_flight -= 1;
        let ready: Vec<_> = (loaded.iter())
            .filter(|loaded| self.backlog.get(loaded.page).is_some())
            .filter_map(|loaded| Some((loaded.page, loaded.image.clone()?)))
            .collect();
        self.write(&ready, out);
    }

    fn write(&mut self, pages: &[(PageId, VerifiedPage)], out: &mut Outbox) {
        for run in pages.chunk_by(|a, b| a.0.0 + 1 == b.0.0) {
            for (page, image) in run {
                assert_eq!(
                    image.version(),
                    self.map.version(*page),
                    "only current pages are written"
                );
                let mut redo = self.backlog.take(*page).expect("written pages have redo");
                redo.due = false;
                self.backlog.put(*page, redo);
                self.writing.insert(*page, image.clone());
            }
            let (first, count) = (run[0].0, run.len() as u32);
            let request = Request::Write {
                file: self.config.file(FileKind::Pages),
                offset: first.offset(),
                data: run.iter().map(|(_, image)| image.image().clone()).collect(),
                sync: false,
            };
            out.submit(request, Then::PagesWritten { first, count });
            self.flushes_in_flight += 1;
        }
    }

    pub fn written(&mut self, first: PageId, count: u32) {
        self.flushes_in_flight -= 1;
        for page in (first.0..first.0 + count).map(PageId) {
            let version = self
                .writing
                .remove(&page)
                .expect("it was being written")
                .version();
            if self
                .owed
                .get(&page)
                .is_some_and(|&owed| owed <= version.position)
            {
                self.owed.remove(&page);
            }
            self.states.end_pending(page);
            if self.config.reads_back {
                self.states.note_write(page);
            }
            if let Some(mut redo) = self.backlog.take(page) {
                redo.forget_through(version);
                redo.on_disk = OnDisk::Exactly(version);
                self.backlog.put(page, redo);
            }
        }
    }

    /// Syncs the repairs that have been written, so that they can be read back.
    pub fn sync_repairs(&mut self, out: &mut Outbox) {
        if self.states.wants_sync() {
            self.states.begin_sync();
            let file = self.config.file(FileKind::Pages);
            out.submit(Request::Sync { file }, Then::RepairsSynced);
        }
    }

    /// Makes every page owe its present version. Returns the pages changed since the last call.
    pub fn begin_checkpoint(&mut self) -> BTreeSet<PageId> {
        self.backlog.make_all_due();
        let owed = self
            .backlog
            .pages()
            .map(|page| (page, self.map.position(page)));
        self.owed = owed.collect();
        std::mem::take(&mut self.changed)
    }

    /// Like [`Self::begin_checkpoint`], but every page defaults at once. The pages still count as
    /// changed, so that they are read back once the next checkpoint has written them.
    pub fn begin_checkpoint_without_writes(&mut self) -> BTreeSet<PageId> {
        self.defaulted = self.backlog.pages().map(|page| page.0).collect();
        self.changed.clone()
    }

    /// Once nothing is owed: the pages that could not be written, because they are damaged.
    pub fn settle_checkpoint(&mut self) -> Option<RoaringBitmap> {
        self.owed.is_empty().then(|| {
            self.backlog.shrink();
            std::mem::take(&mut self.defaulted)
        })
    }
}
