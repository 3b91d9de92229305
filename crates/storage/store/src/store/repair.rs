//! What repair needs: to look for damage before a client does, and to put it right.

use std::ops::Range;

use bytes::Bytes;
use roaring::RoaringBitmap;

use super::{Finished, Store};
use crate::outbox::Event;
use crate::pager::{Patched, Purpose};
use crate::rebuild::{self, Patchwork};
use crate::routine::Routine;
use crate::{PageFault, PageId, Position, ReadId, Record, VerifiedPage, WantedPages, log};

impl Store {
    /// The pages that are damaged, or probably out of date. Reading one settles which.
    pub fn pending(&self) -> &RoaringBitmap {
        self.pager.states.pending()
    }

    /// The pages that were bad or missing, and have not been read right from this disk since.
    pub fn unconfirmed(&self) -> &RoaringBitmap {
        self.pager.states.unconfirmed()
    }

    /// The unconfirmed pages whose repair this disk has lost twice.
    pub fn rejected(&self) -> &RoaringBitmap {
        self.pager.states.rejected()
    }

    /// Whether this copy has each page, or else the log that is needed to write it again.
    pub fn is_complete(&self) -> bool {
        self.pager.states.at_risk().is_empty() && !self.is_seeding()
    }

    /// The log cannot be counted on to rebuild this bad page, so the copy is not complete.
    pub fn mark_at_risk(&mut self, page: PageId) {
        self.pager.states.mark_at_risk(page);
    }

    pub fn damage(&self, page: PageId) -> Option<&PageFault> {
        self.pager.damage(page)
    }

    /// A patch for the page is at hand, and only more log can confirm it.
    pub fn holds_back(&self, page: PageId) -> bool {
        self.pager.holds_back(page)
    }

    /// The damaged pages that jobs are waiting for, the oldest job's first.
    pub fn awaited_repairs(&self) -> impl Iterator<Item = PageId> {
        self.waiting.awaited_repairs()
    }

    /// Whether pages can be read and patched just now.
    pub fn has_pages(&self) -> bool {
        self.failure.is_none() && !self.is_recovering() && self.seed.is_none()
    }

    /// Checks the `pages`, which are in rising order, on the disk, whatever memory holds and without
    /// filling the cache. `Event::Inspected` follows. Returns those that were too busy to be read.
    pub fn inspect(&mut self, id: ReadId, mut pages: Vec<PageId>) -> Vec<PageId> {
        let can_read = self.has_pages();
        let busy: Vec<_> =
            (pages.extract_if(.., |page| !can_read || self.pager.is_busy(*page))).collect();
        self.pager.load(&pages, Purpose::Inspect(id), &mut self.out);
        if can_read && busy.iter().any(|&page| self.pager.states.awaits_sync(page)) {
            self.pager.sync_repairs(&mut self.out);
        }
        self.inspections.insert(id, pages.len());
        self.inspected(id, 0);
        busy
    }

    pub fn is_inspecting(&self, id: ReadId) -> bool {
        self.inspections.contains_key(&id)
    }

    pub(super) fn inspected(&mut self, id: ReadId, pages: usize) {
        let left = self
            .inspections
            .remove(&id)
            .unwrap_or(0)
            .saturating_sub(pages);
        match left {
            0 => self.out.push(Event::Inspected(id)),
            _ => drop(self.inspections.insert(id, left)),
        }
    }

    /// Those of the `pages` that have been written, with the position of their last change.
    pub fn written(&self, pages: Range<u32>) -> impl Iterator<Item = (PageId, Position)> {
        self.pager.map.entries_in(pages)
    }

    /// Those whose last change is at `position` or later. Parts of the map that have none cost nothing.
    pub fn changed_since(
        &self,
        pages: Range<u32>,
        position: Position,
    ) -> impl Iterator<Item = (PageId, Position)> {
        self.pager.map.changed_in(pages, position)
    }

    /// A page number that is saved with each checkpoint, for a scrubber to resume from.
    pub fn bookmark(&self) -> PageId {
        self.bookmark
    }

    pub fn set_bookmark(&mut self, page: PageId) {
        self.bookmark = page;
    }

    /// Offers an image of a pending page, from a source of any trustworthiness.
    pub fn patch(&mut self, page: PageId, image: &[u8]) -> Patched {
        if self.failure.is_some() || self.is_recovering() {
            return Patched::NotNeeded;
        }
        self.pager.patch(page, image, &mut self.out)
    }

    pub fn has_unwritten_patch(&self, page: PageId) -> bool {
        self.pager.has_unwritten_patch(page)
    }

    /// False for a seed's page beyond the end of the file that the start found. Reading it would
    /// show nothing: neither the page, nor a later version, nor a fault of the disk.
    pub fn may_be_on_disk(&self, page: PageId) -> bool {
        page.offset() < self.page_file_bytes_at_start || self.pager.states.is_cut_off(page)
    }

    /// Call it before [`Store::read_images`], so that the pages do not push mail out of the cache.
    pub fn load_past_cache(&mut self, pages: &[PageId]) {
        if self.has_pages() {
            self.pager.load_past_cache(pages, &mut self.out);
        }
    }

    /// What to ask of a copy that was set aside.
    pub fn want(&self, pages: &[PageId]) -> WantedPages {
        WantedPages {
            epochs: self.log.epochs.clone(),
            end: self.end().position,
            pages: pages
                .iter()
                .map(|&it| {
                    (
                        it,
                        self.version(it),
                        self.pager.map.fingerprint(it).for_other_copy(),
                    )
                })
                .collect(),
        }
    }

    /// Whether any job waits for a page from the disk.
    pub fn awaits_reads(&self) -> bool {
        self.waiting.awaits_reads()
    }

    pub fn awaits_read_of(&self, page: PageId) -> bool {
        self.waiting.awaits_read_of(page)
    }

    /// Offers an image, from any source, to the jobs that wait for that page from the disk.
    /// Returns whether they took it. The read goes on, and nothing is concluded about the disk.
    pub fn supply(&mut self, page: PageId, image: &[u8]) -> bool {
        let is_wanted = self.has_pages() && self.awaits_read_of(page);
        let image = is_wanted.then(|| self.pager.admit(page, image)).flatten();
        if let Some(image) = &image {
            self.waiting.page_loaded(page, Some(image), &mut self.out);
        }
        image.is_some()
    }

    /// No record before this is in the ring, unless a seed left it. A rebuild checks each record and
    /// its result, so it needs no known boundary, and may look further back than [`Store::log_start`].
    pub fn rebuild_start(&self) -> Position {
        Position(self.log.reach().0.saturating_sub(self.config.log_bytes))
    }

    /// False if this copy has neither the page's last record nor an image to stand in for it.
    pub fn may_rebuild(&self, page: PageId) -> bool {
        let position = self.version(page).position;
        position >= self.rebuild_start()
            || self.segments.of_log().any(|it| it.holds(position))
            || self.spare_image(page).is_some()
    }

    /// Also true if the page's last record may be left in a part of the ring that a seed skipped.
    pub fn is_worth_a_rebuild(&self, page: PageId) -> bool {
        let (position, lap) = (self.version(page).position, self.config.log_bytes);
        let laps = (self.rebuild_start().0.saturating_sub(position.0)).div_ceil(lap);
        self.may_rebuild(page) || position + laps * lap < self.checkpoints.root.first_boundary()
    }

    /// The newest image of the page that is kept outside the page file.
    fn spare_image(&self, page: PageId) -> Option<&VerifiedPage> {
        let images = [
            self.pager.states.images().get(&page),
            self.segments.image(page),
        ];
        images.into_iter().flatten().max_by_key(|it| it.version())
    }

    /// Tries to make patches for the pages from the retained log, starting from what the disk holds
    /// or from the older images given. `Event::Rebuilt` has those that it could.
    /// Each change costs a read, and no page is followed back through more than `max_changes`.
    pub fn rebuild(
        &mut self,
        id: ReadId,
        pages: Vec<(PageId, impl IntoIterator<Item = Bytes>)>,
        max_changes: usize,
    ) {
        let patchwork = |(page, older)| {
            let mut patchwork = Patchwork::new(self.pager.wanted(page), older, max_changes);
            if let Some(image) = self.spare_image(page) {
                patchwork.add_base(image.to_buffer());
            }
            patchwork
        };
        let pages = pages.into_iter().map(patchwork).collect();
        let (config, history, lent) = (self.config, self.history(), self.borrowed.changes.clone());
        self.proceed(Routine::start(move |io| async move {
            let (images, holes) = rebuild::rebuild(&io, &config, history, lent, pages).await;
            Finished::Rebuilt(id, images, holes)
        }));
    }

    /// Like [`Store::read_log`], but from the disk even if memory has the records.
    ///
    /// # Panics
    /// Unless `from` lies before the applied position.
    pub fn inspect_log(&mut self, id: ReadId, from: Position, max_bytes: u64) {
        let (config, runs) = (
            self.config,
            self.log.epochs.runs(from, self.applied().position),
        );
        self.proceed(Routine::start(move |io| async move {
            Finished::LogRead(id, log::read(&io, &config, &runs, max_bytes).await)
        }));
    }

    /// Where to go on after a hole that cannot be filled: the next known record boundary,
    /// which is a checkpoint or the start of an epoch.
    pub fn log_boundary_after(&self, position: Position) -> Position {
        let checkpoint = self
            .retained_boundaries()
            .find(|&boundary| boundary > position)
            .unwrap_or(self.applied().position);
        let retained = position.max(self.log_start());
        let runs = self.log.epochs.runs(retained, checkpoint);
        runs.first().map_or(checkpoint, |run| run.end)
    }

    /// Writes applied records, from any source, into their place in the ring again. It takes those
    /// from `from` on that are this log's, and returns where they end. `Event::LogMended` follows,
    /// unless it takes none. One mend runs at a time.
    pub fn mend_log(&mut self, from: Position, mut records: Vec<Record>) -> Option<Position> {
        let (mut next, applied) = (from, self.applied().position);
        // An epoch and a position name one record, so this proves as much as the hash chain would.
        let sound = records.iter().take_while(|record| {
            let is_next = record.lsn() == self.log.epochs.lsn(next);
            next = record.end().position;
            is_next && next <= applied
        });
        records.truncate(sound.count());
        let end = records.last()?.end().position;
        self.mend.is_none().then(|| {
            self.mend = Some(records);
            end
        })
    }

    /// If so, an `Event::LogMended` tells only of zeroed log.
    pub fn has_waiting_mend(&self) -> bool {
        self.mend.is_some()
    }

    pub(super) fn start_mend(&mut self) {
        if self.mend.is_none() || self.log.is_writing() {
            return;
        }
        let records = self.mend.take().expect("checked above");
        // The ring may have come round since, and then the place is another record's.
        if records[0].position() < self.log_start() {
            return self.out.push(Event::LogMended);
        }
        let mut stretch = log::Stretch::new(self.unmended.take(), &records);
        self.log.complete(&mut stretch);
        self.log.stand_aside();
        let config = self.config;
        self.proceed(Routine::start(move |io| async move {
            Finished::LogMended(log::mend(&io, &config, stretch).await)
        }));
    }
}
