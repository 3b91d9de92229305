//! Jobs: reads of the committed state on any copy, and transactions on the one that leads.

use std::collections::VecDeque;

use super::Store;
use crate::job::{Images, Transaction, View};
use crate::log::RecordBuilder;
use crate::{Epoch, Interrupt, JobError, JobId, LogError, PageId, Position, ReadPages, Record};
use crate::{LogPoint, VerifiedPage, WritePages};

/// Writers wait while this many page images are uncommitted.
const MAX_UNCOMMITTED_PAGES: usize = 1024;

/// Uncommitted changes, kept apart from the committed pages (I3).
pub(super) struct Leader {
    epoch: Epoch,
    /// The end of the opening record. Transactions need everything before it to be applied.
    pub opened: Position,
    /// The newest image of each page that has uncommitted changes.
    newest: Images,
    /// Every uncommitted image, in the log's order.
    queue: VecDeque<(PageId, VerifiedPage)>,
    growth_limit: Option<u64>,
    may_refill: bool,
}

impl Leader {
    /// The images that `record` produced, now that it is committed.
    pub fn take_images(&mut self, record: &Record) -> Vec<VerifiedPage> {
        let lsn = record.lsn();
        let mut images = Vec::new();
        while let Some((page, image)) = self.queue.pop_front_if(|(_, image)| image.version() == lsn)
        {
            if self.newest[&page].version() == lsn {
                self.newest.remove(&page);
            }
            images.push(image);
        }
        images
    }
}

impl Store {
    /// Appends the record that opens `epoch`. Transactions run once that record is committed.
    ///
    /// A restored coordinator can let two copies open one epoch, though only one goes further.
    /// Logs are compared by their epochs, so this record holds nothing that differs between copies.
    pub fn lead(&mut self, epoch: Epoch) -> Result<(), LogError> {
        let end = self.end();
        if self.failure.is_some() || self.leader.is_some() {
            return Err(LogError::NotFollowing);
        }
        if epoch <= end.last.epoch {
            return Err(LogError::OldEpoch(epoch));
        }
        if self.known_commit > end.position && !epoch.starts_timeline(end.last.epoch) {
            let (end, committed) = (end.position, self.known_commit);
            return Err(LogError::LostTail { end, committed });
        }
        self.confirm_log_end();
        self.push_empty(RecordBuilder::new(end, epoch, 0), Position::START)?;
        self.leader = Some(Leader {
            epoch,
            opened: self.end().position,
            newest: Images::default(),
            queue: VecDeque::new(),
            growth_limit: Some(u64::MAX),
            may_refill: false,
        });
        Ok(())
    }

    /// Appends a record that changes no page, but carries `mark`. So does every record after it,
    /// in later epochs too, which lets any copy read the mark off the end of its log.
    /// A random `nonce` makes the record unlike any on a fork: see [`crate::EpochId`].
    pub fn mark(&mut self, mark: u64, nonce: u64) -> Result<(), LogError> {
        let leader = self.leader.as_ref().filter(|_| self.failure.is_none());
        let epoch = leader.ok_or(LogError::NotLeading)?.epoch;
        let mut builder = RecordBuilder::new(LogPoint { mark, ..self.end() }, epoch, 0);
        builder.add_nonce(nonce);
        self.push_empty(builder, self.committed)
    }

    fn push_empty(&mut self, builder: RecordBuilder, commit: Position) -> Result<(), LogError> {
        let record = builder.finish(self.config.identity, commit);
        if !self.fits_in_ring(&record) {
            return Err(LogError::NoRoom);
        }
        self.push(record);
        Ok(())
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// Stops leading. The uncommitted records stay in the log, to be committed or cut.
    pub fn follow(&mut self) {
        if self.leader.take().is_some() {
            self.waiting.wake_all(&mut self.out);
        }
    }

    /// Sets what this epoch's next transactions get from [`WritePages::growth_limit`] and [`WritePages::may_refill`].
    pub fn limit_growth(&mut self, bytes: Option<u64>, may_refill: bool) {
        if let Some(leader) = &mut self.leader {
            (leader.growth_limit, leader.may_refill) = (bytes, may_refill);
        }
    }

    /// Sets the time that the next transactions' records carry, for the archive.
    pub fn set_time(&mut self, time: Option<u64>) {
        self.time = time;
    }

    pub(super) fn has_room_to_write(&self) -> bool {
        let applied = self.applied().position;
        self.leader.as_ref().is_none_or(|leader| {
            applied >= leader.opened
                && leader.queue.len() < MAX_UNCOMMITTED_PAGES
                && self.end().position - applied < self.config.max_record_bytes()
                && self.has_room_to_apply()
        })
    }

    /// Runs a job on the applied state. If it is interrupted by `Wait` or `Damaged`, run it again
    /// on `Event::Ready`, or give it up with [`Store::abandon`].
    pub fn read<T, E: JobError>(
        &mut self,
        job: JobId,
        body: impl FnOnce(&mut dyn ReadPages) -> Result<T, E>,
    ) -> Result<T, E> {
        self.view(job, |view| body(view))
    }

    /// A job that reads whole pages, as a source of patches. A damaged page is `None`, or an
    /// older version if no source has had the current one.
    pub fn read_images(
        &mut self,
        job: JobId,
        pages: &[PageId],
    ) -> Result<Vec<Option<VerifiedPage>>, Interrupt> {
        let mut images: Vec<_> = self.view(job, |view| {
            view.wanted.extend(pages);
            let image = |&page| match view.page(page) {
                Err(Interrupt::Damaged(_)) => Ok(None),
                other => other.map(|image| Some(image.clone())),
            };
            pages.iter().map(image).collect::<Result<_, Interrupt>>()
        })?;
        for (image, page) in images.iter_mut().zip(pages) {
            if image.is_none() {
                *image = self.pager.outdated(*page).cloned();
                #[cfg(feature = "sabotage")]
                if let Some(unchecked) = self.pager.unchecked.get(page) {
                    *image = Some(unchecked.clone());
                }
            }
        }
        Ok(images)
    }

    fn view<T, E: JobError>(
        &mut self,
        job: JobId,
        body: impl FnOnce(&mut View) -> Result<T, E>,
    ) -> Result<T, E> {
        let held = self.waiting.take(job);
        if self.failure.is_some() || self.is_recovering() || self.seed.is_some() {
            return Err(Interrupt::Unavailable.into());
        }
        let mut view = View::new(&self.pager, None, held);
        let result = body(&mut view);
        if let Err(error) = &result {
            let stopped = Stopped::of(view, error);
            self.park(job, stopped);
        }
        result
    }

    /// Runs a job as one transaction, on top of all earlier ones, committed or not. So whatever
    /// it returns, an error too, may be told to a client only once [`Store::end`] is applied.
    pub fn write<T, E: JobError>(
        &mut self,
        job: JobId,
        body: impl FnOnce(&mut dyn WritePages) -> Result<T, E>,
    ) -> Result<T, E> {
        let held = self.waiting.take(job);
        let has_room = self.has_room_to_write();
        let Some(leader) = self.leader.as_mut().filter(|_| self.failure.is_none()) else {
            return Err(Interrupt::Unavailable.into());
        };
        if !has_room {
            self.waiting.await_room(job);
            return Err(Interrupt::Wait.into());
        }
        let view = View::new(&self.pager, Some(&leader.newest), held);
        let mut transaction = Transaction::new(view, leader.growth_limit, leader.may_refill);
        let value = match body(&mut transaction) {
            Ok(value) => value,
            Err(error) => {
                let stopped = Stopped::of(transaction.view, &error);
                self.park(job, stopped);
                return Err(error);
            }
        };
        let expected_bytes = transaction.expected_record_bytes();
        let mut record = RecordBuilder::new(self.log.end(), leader.epoch, expected_bytes);
        let images = transaction.seal(&mut record, self.config.identity);
        if images.is_empty() {
            return Ok(value);
        }
        record.add_time(self.time);
        let record = record.finish(self.config.identity, self.committed);
        if record.bytes().len() as u64 > self.config.max_record_bytes() {
            return Err(Interrupt::TooLarge.into());
        }
        #[cfg(feature = "sabotage")]
        self.pager.flush_uncommitted(&images, &mut self.out);
        leader.newest.extend(images.iter().cloned());
        leader.queue.extend(images);
        assert!(
            self.fits_in_ring(&record),
            "the window leaves room for a record"
        );
        self.log.push(record);
        Ok(value)
    }

    pub fn abandon(&mut self, job: JobId) {
        self.waiting.take(job);
    }

    fn park(&mut self, job: JobId, stopped: Stopped) {
        match stopped {
            Stopped::NeedsPages { held, wanted } => {
                (self.waiting).await_pages(job, held, wanted, &mut self.pager, &mut self.out);
            }
            Stopped::NeedsRepair(page) => self.waiting.await_repair(job, page),
            Stopped::Ended => {}
        }
    }
}

enum Stopped {
    NeedsPages { held: Images, wanted: Vec<PageId> },
    NeedsRepair(PageId),
    Ended,
}

impl Stopped {
    fn of(mut view: View, error: &impl JobError) -> Self {
        match error.interrupt() {
            Some(Interrupt::Wait) => {
                view.settle_wanted();
                Self::NeedsPages {
                    held: view.held,
                    wanted: view.wanted,
                }
            }
            Some(&Interrupt::Damaged(page)) => Self::NeedsRepair(page),
            _ => Self::Ended,
        }
    }
}
