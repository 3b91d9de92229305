//! The store's state, and the loop that drives it.
//!
//! ```text
//!  checkpoint <= applied <= durable <= end        applied <= committed <= end
//! ```
//!
//! Records enter at `end`, from a transaction (`transact.rs`) or from another copy
//! (`replicate.rs`). The caller says what is `committed`. A record is `applied` to the pages once it
//! is both committed and durable here, so no page is ever ahead of this copy's log (I3, I4).

mod ancestry;
mod borrowed;
mod check;
mod checkpoints;
mod export;
mod invariants;
mod map_read_back;
mod read_back;
mod refilling;
mod repair;
mod replicate;
mod segment_refill;
mod segment_scrub;
mod segments;
mod state;
mod transact;
mod twin;
mod twin_upkeep;
mod unread;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::{Buffer, Disk, DiskError, Operation, Outcome};

use check::Check;
pub use check::CheckReport;
use checkpoints::Checkpoints;
use map_read_back::{MapChecked, MapReadBack};
use read_back::ReadBack;
pub(crate) use segments::Segments;
pub use segments::{Deleting, SegmentBytes, SegmentOutcome};
use transact::Leader;
use twin::TwinState;
pub use twin::{TwinPlan, TwinUse};
pub use twin_upkeep::MIN_TWIN_BYTES;
use unread::Unread;
pub use unread::{OpeningRetries, ReadErrorTimer};

use crate::cache::Tenant;
use crate::log::{Log, Stretch};
use crate::map::MapExtent;
use crate::outbox::{Event, Outbox, Then};
use crate::pager::{Pager, Purpose};
use crate::recovery::Recovered;
use crate::root::Root;
use crate::routine::Step;
use crate::sabotage::Sabotage;
use crate::waiting::Waiting;
use crate::{Config, Finding, IoId, MapImage, PageCache, PageFault, PageId};
use crate::{Damage, Position, ReadId, Record, StoreError};

/// One copy of one database.
///
/// After any call, [`Store::poll`] until it returns nothing. Call [`Store::tick`] a few times a
/// second while [`Store::wants_ticks`].
pub struct Store {
    config: Config,
    cache: Arc<PageCache>,
    out: Outbox,
    log: Log,
    twin: TwinState,
    pager: Pager,
    waiting: Waiting,
    checkpoints: Checkpoints,
    leader: Option<Leader>,
    time: Option<u64>,
    check: Option<Check>,
    /// The saved map, as of the start or the last check.
    checked_map: MapExtent,
    read_back: ReadBack,
    map_read_back: MapReadBack,
    segments: Segments,
    borrowed: borrowed::Borrowed,
    bookmark: PageId,
    page_file_bytes_at_start: u64,
    /// The pages that each inspection has yet to get from the disk.
    inspections: BTreeMap<ReadId, usize>,
    /// Records to write back into the ring, once its writer is free.
    mend: Option<Vec<Record>>,
    /// What the last mend could not write, for want of the rest of its block.
    unmended: Option<Stretch>,
    /// Something that recovery could not read, whether or not it matters.
    recovery_read_error: Option<Finding>,
    unread: Option<Unread>,
    /// May lie beyond the log's end, if the disk lost records.
    known_commit: Position,
    committed: Position,
    /// Where the log ended at start. Until that much is applied or cut, the disk may rightly be
    /// ahead of the map, so no page is read or written.
    recovered_end: Position,
    /// Other copies still need the records from here on.
    keep_from: Position,
    /// Records beyond this wait for more to share their write.
    write_through: Position,
    /// A map to start over from, once the requests in flight have ended.
    seed: Option<MapImage>,
    /// Due pages are written now, rather than when enough have gathered.
    flush_now: bool,
    failure: Option<StoreError>,
}

/// The results of the store's routines.
pub(crate) enum Finished {
    Checkpoint(Result<Root, DiskError>),
    LogRead(ReadId, Result<Vec<Record>, Finding>),
    FilesChecked(check::FileFindings),
    MetadataChecked(check::FileFindings),
    /// With the positions of the records that it lacked.
    Rebuilt(ReadId, Vec<(PageId, Buffer)>, Vec<Position>),
    MapReadBack(MapChecked),
    LogMended(Result<Option<Stretch>, DiskError>),
    Segment(segments::SegmentIo),
    Twin(twin_upkeep::Upkeep),
}

impl Store {
    pub(crate) fn new(config: Config, cache: Arc<PageCache>, recovered: Recovered) -> Self {
        let Recovered { image, scan, .. } = recovered;
        let to_read_back =
            recovered.root.read_back_from.min(image.point.position)..image.point.position;
        let mut store = Self {
            checked_map: recovered.root.map,
            read_back: ReadBack::new(&recovered.root),
            map_read_back: MapReadBack::new(to_read_back.start.min(recovered.map_on_disk)),
            segments: recovered.segments,
            borrowed: Default::default(),
            bookmark: recovered.root.bookmark,
            page_file_bytes_at_start: recovered.page_file_bytes,
            inspections: BTreeMap::new(),
            mend: None,
            unmended: None,
            recovery_read_error: recovered.read_error,
            unread: recovered.unread.map(Unread::new),
            twin: TwinState::new(&scan.twin, image.point.position),
            log: Log::new(
                image.point,
                scan.block_before,
                image.map.epochs.clone(),
                scan.records,
                scan.islands,
            ),
            pager: Pager::new(config, Tenant::new(cache.clone()), image),
            config,
            cache,
            out: Outbox::default(),
            waiting: Waiting::default(),
            checkpoints: Checkpoints::new(
                recovered.root,
                recovered.needs_snapshot,
                recovered.is_behind_root,
            ),
            leader: None,
            time: None,
            check: None,
            known_commit: recovered.known_commit,
            committed: Position::START,
            recovered_end: scan.end.position,
            keep_from: Position(u64::MAX),
            write_through: Position(u64::MAX),
            seed: None,
            flush_now: false,
            failure: None,
        };
        (store.log).take_from_twin(&scan.twin.supplied, scan.twin.islands);
        let log_start = store.log_start();
        store
            .pager
            .note_file_length(recovered.page_file_bytes, log_start);
        store.log.has_unread_end = store.unread.is_some();
        if Sabotage::ReadErrorMeansGone.is_on() {
            store.give_up_last_block();
        }
        if config.reads_back {
            let pages = store.pages_changed_since(to_read_back.start);
            store.read_back.add(&config, to_read_back, pages);
        }
        for finding in recovered.findings {
            store.out.push(Event::Finding(finding));
        }
        store.commit(scan.chain_commit);
        store
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.out.pop().or_else(|| {
            self.advance();
            self.out.pop()
        })
    }

    /// Starts whatever can be started. Doing this on `poll` lets a batch of calls share one write.
    fn advance(&mut self) {
        if self.failure.is_some() {
            return;
        }
        if self.seed.is_some() && !self.adopt_seed() {
            return;
        }
        self.start_mend();
        self.resize_twin();
        let is_due =
            self.log.durable() < self.write_through || self.log.has_records_to_write_again();
        if is_due && !self.awaits_checkpoint_past_hole() {
            self.write_log();
        }
        self.zero_next_piece_of_twin();
        let kept = self.config.max_record_bytes();
        let over_budget = Position(self.log.end().position.0.saturating_sub(2 * kept));
        self.log
            .release(self.applied().position.min(self.keep_from.max(over_budget)));
        if self.is_recovering() {
            return self.make_room_in_ring();
        }
        if !self.holds_checkpoints() {
            self.log.forget_released();
        }
        for page in std::mem::take(&mut self.pager.healed) {
            self.waiting.page_healed(page, &mut self.out);
            self.flush_now = true;
        }
        self.advance_check();
        self.advance_checkpoint();
        self.advance_map_read_back();
        // Until a seed is saved a restart finds the old map, which a patched page would be ahead of.
        if !self.checkpoints.is_saving_seed() {
            let is_late = self.is_checkpoint_late();
            self.pager.flush(self.flush_now, is_late, &mut self.out);
        }
        self.flush_now &= self.pager.has_due_pages();
        self.waiting.wake(self.has_room_to_write(), &mut self.out);
    }

    pub fn complete(&mut self, id: IoId, result: Result<Outcome, DiskError>) {
        let Some(then) = self.out.complete(id, &result) else {
            return result.err().iter().for_each(|it| self.write_refused(it));
        };
        if let Err(error) = &result
            && error.operation == Operation::Sync
            && !error.file.kind.is_expendable()
        {
            self.fail(error.clone().into());
        }
        if self.failure.is_some() {
            return;
        }
        match then {
            Then::PagesRead {
                first,
                count,
                purpose,
            } => {
                for loaded in self
                    .pager
                    .loaded(first, count, purpose, result, &mut self.out)
                {
                    (self.waiting).page_loaded(loaded.page, loaded.image.as_ref(), &mut self.out);
                    if let Some(fault) = &loaded.fault {
                        self.note_lost_tail(fault);
                        if fault.expected.position < self.read_back_from() {
                            self.mark_at_risk(fault.page);
                        }
                    }
                    if let (Purpose::Check, Some(check)) = (purpose, &mut self.check) {
                        check.page_read(loaded.fault);
                    } else if let Purpose::Inspect(id) = purpose {
                        self.inspected(id, 1);
                    }
                }
            }
            Then::RepairsSynced => self.pager.states.end_sync(),
            Then::PagesWritten { first, count } => self.pager.written(first, count),
            Then::LogBlockRead(block) => {
                let bytes = match result {
                    Ok(Outcome::Read { mut pieces, .. }) => Some(pieces.swap_remove(0)),
                    Ok(other) => unreachable!("a read ended in {other:?}"),
                    Err(error) => {
                        self.out.push(Event::Finding(Finding {
                            file: error.file,
                            offset: block.0 % self.config.log_bytes,
                            damage: Damage::Unreadable(error.cause),
                        }));
                        None
                    }
                };
                self.log.block_read(block, bytes);
            }
            Then::LogWritten => self.log_write_ended(),
            Then::TwinWritten => self.twin_write_ended(result.is_ok()),
            Then::Resume(routine) => self.proceed(routine.resume(result)),
        }
    }

    /// Only committed changes reach a page (I3), so one from beyond the log proves a commit.
    fn note_lost_tail(&mut self, fault: &PageFault) {
        if let Damage::Ahead { found } = fault.damage
            && found > self.end().last
        {
            self.known_commit = self.known_commit.max(found.position + 1);
        }
    }

    fn proceed(&mut self, step: Step<Finished>) {
        match step {
            Step::Io(request, routine) => self.out.submit(request, Then::Resume(routine)),
            Step::Done(Finished::Checkpoint(Ok(root))) => self.checkpoint_done(root),
            Step::Done(Finished::Checkpoint(Err(error)) | Finished::LogMended(Err(error))) => {
                self.fail(error.into());
            }
            Step::Done(Finished::LogMended(Ok(unmended))) => {
                self.unmended = unmended;
                self.log.written();
                self.out.push(Event::LogMended);
            }
            Step::Done(Finished::Twin(done)) => self.twin_upkeep_done(done),
            Step::Done(Finished::MapReadBack(done)) => self.map_read_back_done(done),
            Step::Done(Finished::Segment(done)) => self.segment_io_done(done),
            Step::Done(Finished::Rebuilt(id, pages, holes)) => {
                self.borrowed.note_holes(holes);
                self.out.push(Event::Rebuilt(id, pages));
            }
            Step::Done(Finished::MetadataChecked(found)) => {
                for finding in self.weigh(found) {
                    self.out.push(Event::Finding(finding));
                }
            }
            Step::Done(Finished::LogRead(id, result)) => self.out.push(Event::LogRead(id, result)),
            Step::Done(Finished::FilesChecked(findings)) => self.check_done(findings),
        }
    }

    fn apply(&mut self) {
        let limit = self.committed.min(self.log.durable());
        let records = self.log.records_from(self.pager.applied.position);
        let mut diverged = None;
        for record in records.take_while(|record| record.end_position() <= limit) {
            let images = (self.leader.as_mut()).map_or_else(Vec::new, |l| l.take_images(record));
            let recovered = record.position() < self.recovered_end;
            if self
                .pager
                .apply(record, images, recovered, &mut self.out)
                .is_err()
            {
                diverged = Some(record.position());
                break;
            }
        }
        if let Some(position) = diverged {
            let database = self.config.database;
            self.fail(StoreError::MapDiverged { database, position });
        }
    }

    fn fail(&mut self, error: StoreError) {
        if self.failure.is_none() {
            self.failure = Some(error.clone());
            self.out.push(Event::Failed(error));
            self.waiting.wake_all(&mut self.out);
        }
    }

    /// `now` is the time since any fixed moment, on a clock that never goes back.
    pub fn tick(&mut self, now: Duration) {
        if self.failure.is_none() {
            self.out.retry_refused();
            self.flush_now = true;
            self.pager.sync_repairs(&mut self.out);
            self.checkpoint_if_old(now);
            self.map_read_back.tick(now);
            self.log.retry_failed_read();
            self.reopen_if_due(now);
        }
    }

    pub fn wants_ticks(&self) -> bool {
        let unsaved = self.applied().position > self.checkpoint().position;
        let must_read_again = self.holds_checkpoints() || self.log.is_held_up_by_read_error();
        self.failure.is_none()
            && (unsaved
                || must_read_again
                || self.map_read_back.is_paused()
                || !self.out.is_drained()
                || self.pager.has_due_pages()
                || self.pager.states.wants_sync())
    }

    /// Runs the store's I/O on this thread until it has none, and returns its other events.
    pub fn settle(&mut self, disk: &dyn Disk) -> Vec<Event> {
        let mut events = Vec::new();
        while let Some(event) = self.poll() {
            match event {
                Event::Io(id, request) => self.complete(id, request.run(disk)),
                other => events.push(other),
            }
        }
        events
    }
}
