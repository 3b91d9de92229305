//! What replication needs: to read this copy's log, to feed it another's, and to say what counts.

use candor_disk::{BLOCK_BYTES, FileKind};

use super::{Finished, Store};
use crate::cache::Tenant;
use crate::log::{self, Log};
use crate::outbox::Event;
use crate::page::Fingerprint;
use crate::pager::Pager;
use crate::routine::Routine;
use crate::{
    Damage, Epoch, Finding, LogError, MapImage, PageId, Position, ReadId, Record, Run, StoreError,
};

impl Store {
    /// Declares this copy's log committed up to `position`, or to its end if that is less.
    pub fn commit(&mut self, position: Position) {
        if self.failure.is_none() && position > self.committed {
            self.committed = self.log.boundary(position).position;
            self.known_commit = self.known_commit.max(self.committed);
            self.apply();
        }
    }

    /// The highest position that this copy has reason to believe committed. If it lies beyond
    /// the end of the log, the disk has lost records, and the copy cannot lead without them.
    pub fn known_commit(&self) -> Position {
        self.known_commit
    }

    /// The timeline of the log's end. See [`Epoch::starts_timeline`].
    pub fn timeline(&self) -> Epoch {
        self.log.timeline()
    }

    pub fn committed_timeline(&self) -> Epoch {
        self.log.epochs.timeline(self.committed)
    }

    /// Commits that the log lacks when it enters a new timeline have been given up.
    pub(super) fn push(&mut self, record: Record) {
        if record.starts_timeline() {
            self.known_commit = self.committed;
        }
        self.log.push(record);
    }

    /// Stops the copy for good, because it holds commits that the database does not.
    pub fn stop_as_diverged(&mut self) {
        self.fail(StoreError::Diverged {
            database: self.config.database,
            end: self.end().position,
            epoch: self.end().last.epoch,
        });
    }

    /// Stops the copy, so that its files can be removed.
    pub fn stop_as_moved(&mut self) {
        self.fail(StoreError::Moved);
    }

    /// Whether [`Store::append`] would take a record now.
    pub fn has_room_to_append(&self) -> bool {
        // A recovering copy cannot make room, and may need more log to learn what is committed.
        let unsynced = self.end().position - self.durable();
        (unsynced < self.config.max_record_bytes() || self.log.is_held_up_by_read_error())
            && (self.is_recovering() || self.has_room_to_apply())
            && self.seed.is_none()
            && !self.checkpoints.is_saving_seed()
    }

    /// Otherwise new changes wait for a checkpoint, or for pages to be written or read back.
    pub fn has_room_to_apply(&self) -> bool {
        self.pager.has_room()
            && self.unsaved_bytes() < self.window_bytes()
            && self.may_recycle_more()
    }

    /// Root before log reuse: nothing after the durable checkpoint is ever overwritten.
    pub(super) fn ring_reaches(&self, end: Position) -> bool {
        let needed = end - self.checkpoint().last.position.max(self.log_start());
        needed + 2 * BLOCK_BYTES as u64 <= self.config.log_bytes
    }

    pub(super) fn fits_in_ring(&self, record: &Record) -> bool {
        self.ring_reaches(record.end_position())
            && self.seed.is_none()
            && !self.checkpoints.is_saving_seed()
    }

    /// Adds another copy's record to the log. What the record says is committed, is.
    pub fn append(&mut self, record: Record) -> Result<(), LogError> {
        if self.failure.is_some() || self.leader.is_some() {
            return Err(LogError::NotFollowing);
        }
        let is_oversized = record.bytes().len() as u64 > self.config.max_record_bytes();
        if !record.follows(&self.end()) || is_oversized {
            let (record, end) = (record.lsn(), self.end().position);
            return Err(LogError::DoesNotFollow { record, end });
        }
        if !self.has_room_to_append() || !self.fits_in_ring(&record) {
            return Err(LogError::NoRoom);
        }
        let commit = record.commit();
        self.push(record);
        self.commit(commit);
        Ok(())
    }

    /// Drops the uncommitted records from `position` on, which another epoch has replaced.
    pub fn cut(&mut self, position: Position) -> Result<(), LogError> {
        if self.failure.is_some() || self.leader.is_some() {
            return Err(LogError::NotFollowing);
        }
        let end = self.log.boundary(position);
        if position < self.committed || end.position != position {
            return Err(LogError::BadCut(position));
        }
        self.log.cut(end);
        self.twin.file.cut(position);
        self.recovered_end = self.recovered_end.min(position);
        Ok(())
    }

    /// The oldest record boundary from which the ring should hold the log.
    pub fn log_start(&self) -> Position {
        self.retained_boundaries()
            .next()
            .unwrap_or(self.checkpoint().position)
    }

    pub(super) fn retained_boundaries(&self) -> impl Iterator<Item = Position> {
        // A tail that was cut, or torn by a power cut, has overwritten the last lap beyond the
        // log's present end. It held two records' worth at most, and the records that open epochs.
        let overwritten = self.log.reach().0 + 3 * self.config.max_record_bytes();
        let oldest = Position(overwritten.saturating_sub(self.config.log_bytes));
        self.checkpoints.root.boundaries(oldest)
    }

    /// The unbroken log from `start` on, epoch by epoch.
    pub fn runs_from(&self, start: Position) -> Vec<Run> {
        self.log.epochs.runs(start, self.end().position)
    }

    pub fn epoch_ids(&self) -> &[crate::EpochId] {
        self.log.epochs.ids_since(Position(0))
    }

    /// Records that this copy holds beyond a hole at the end of its log.
    pub fn islands(&self) -> &[Run] {
        self.log.islands()
    }

    /// Where `epoch` ends in this copy's log, if it is part of it.
    pub fn end_of_epoch(&self, epoch: Epoch) -> Option<Position> {
        self.log.epochs.end_of(epoch, self.end().position)
    }

    /// Keeps the records from `position` on in memory, within a bound.
    pub fn keep_in_memory_from(&mut self, position: Position) {
        self.keep_from = position;
    }

    /// Starts no write for the sake of records beyond `position`, so that more can share it.
    pub fn write_log_through(&mut self, position: Position) {
        self.write_through = position;
    }

    /// The records from `position` on, if they are in memory.
    pub fn recent_records(&self, position: Position) -> Option<impl Iterator<Item = &Record>> {
        let in_memory = self.log.boundary(position).position == position;
        in_memory.then(|| self.log.records_from(position))
    }

    /// Reads about `max_bytes` of records, and at least one, from the log or an island.
    /// The result comes as `Event::LogRead`.
    pub fn read_log(&mut self, id: ReadId, from: Position, max_bytes: u64) {
        let until = from + max_bytes.max(1);
        let recent = self.recent_records(from).into_iter().flatten();
        let is_beyond_end = from >= self.end().position;
        let recent: Vec<_> = recent
            .chain(self.log.twin_islands_from(from).filter(|_| is_beyond_end))
            .take_while(|r| r.position() < until)
            .cloned()
            .collect();
        if !recent.is_empty() {
            return self.out.push(Event::LogRead(id, Ok(recent)));
        }
        let mut runs = self.log.epochs.runs(from, self.log.tail_start());
        let island = self
            .islands()
            .iter()
            .filter(|run| (run.start..run.end).contains(&from));
        runs.extend(island.max_by_key(|run| run.epoch).map(|run| Run {
            start: from,
            ..*run
        }));
        if runs.is_empty() || self.failure.is_some() {
            let absent = Finding {
                file: self.config.file(FileKind::Log),
                offset: from.0 % self.config.log_bytes,
                damage: Damage::Truncated,
            };
            return self.out.push(Event::LogRead(id, Err(absent)));
        }
        let config = self.config;
        self.proceed(Routine::start(move |io| async move {
            Finished::LogRead(id, log::read(&io, &config, &runs, max_bytes).await)
        }));
    }

    /// The applied flush map, frozen, for another copy to start from.
    pub fn map_image(&self) -> MapImage {
        let mut image = self.pager.image();
        for page in std::mem::take(&mut image.pending).into_iter().map(PageId) {
            if image.map.fingerprint(page) == Fingerprint::UNPROVEN {
                (image.map).set(page, image.map.position(page), Fingerprint::UNKNOWN);
            }
        }
        image
    }

    /// Starts over from another copy's map, when the log up to it is not to be had. Pages whose
    /// version differs become pending. The copy takes records again once the map is saved.
    pub fn seed(&mut self, image: MapImage) -> Result<(), LogError> {
        if self.failure.is_some() || self.leader.is_some() {
            return Err(LogError::NotFollowing);
        }
        if image.point.position < self.committed {
            return Err(LogError::BadCut(image.point.position));
        }
        // Applying the shared log gets it into the pages, of which the seed's sender may have no
        // copy. A log that cannot be aligned is replaced all the same.
        _ = self.align_with(&image);
        self.resume_checkpoints();
        self.seed = Some(image);
        self.waiting.wake_all(&mut self.out);
        Ok(())
    }

    /// Whether a seed comes from another history, though the epochs hide that. Their ids show it, if
    /// they have any. And a page that the seed has not changed since the applied position must have
    /// the same version here, and a page with the same version the same content.
    pub fn contradicts(&self, seed: &MapImage) -> bool {
        let (ours, theirs, applied) = (&self.pager.map, &seed.map, self.applied().position);
        let ids = theirs.epochs.ids_since(Position(0));
        let is_unexplained = |page| {
            ours.contradicts(theirs, page)
                || (seed.point.position >= applied && theirs.position(page) < applied)
        };
        self.epoch_ids().iter().any(|id| id.contradicts(ids))
            || (applied > Position::START
                && ours
                    .differences(theirs)
                    .iter()
                    .map(PageId)
                    .any(is_unexplained))
    }

    /// A seed is committed, and so is as much of this log as led to it. The rest is cut.
    pub fn align_with(&mut self, seed: &MapImage) -> Result<(), LogError> {
        let (end, theirs) = (self.end().position, &seed.map.epochs);
        let shared = (self.log.epochs).shared_end(end, theirs, seed.point.position);
        self.cut(shared)?;
        self.commit(shared);
        Ok(())
    }

    pub fn is_seeding(&self) -> bool {
        self.seed.is_some() || self.checkpoints.is_saving_seed()
    }

    pub(super) fn adopt_seed(&mut self) -> bool {
        // The seed's sender may lack pages itself, so this backlog may be all that is left of them.
        self.write_log();
        let may_write = !self.is_recovering() && !self.checkpoints.is_saving_seed();
        if may_write && !self.pager.flush_all(&mut self.out) {
            return false;
        }
        let Some(mut image) = self.seed.take_if(|_| self.out.is_drained()) else {
            return false;
        };
        let point = image.point;
        if image.map.epochs.timeline(point.position) > self.timeline() {
            self.known_commit = Position::START;
        }
        image.pending = self.pager.behind(&image.map) | self.doubt_own_pages(&mut image);
        // The ring's log goes, so the pages that it was kept for are read back like the seed's own.
        image.unconfirmed = self.pages_changed_since(self.read_back_from()) | self.unconfirmed();
        let block = self.log.block_before(point.position);
        self.log = Log::new(
            point,
            Some(block),
            image.map.epochs.clone(),
            Vec::new(),
            Vec::new(),
        );
        self.pager = Pager::new(self.config, Tenant::new(self.cache.clone()), image);
        (self.committed, self.recovered_end) = (point.position, point.position);
        self.known_commit = self.known_commit.max(point.position);
        self.twin.file.cut(Position(0));
        self.checkpoints.start_over();
        self.read_back = Default::default();
        self.restart_check();
        true
    }
}
