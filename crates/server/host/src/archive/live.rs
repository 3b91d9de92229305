//! A hosted copy, as the archive sees it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_archive::{ForeignLog, LiveCopy, Saved, Timings, UnixMs};
use candor_disk::DatabaseId;
use candor_store::{
    Epoch, Interrupt, JobId, LogPoint, PageId, Position, Record, Step, Store, VerifiedPage,
};
use futures_util::future::join_all;

use super::Archiving;
use super::stall_notes::StallNotesFile;
use super::{Ask, RELIEF_TIMEOUT, Told};
use crate::copy::HostedCopy;

/// From this level on, every node understands `Ask::LastMarks`.
const LAST_MARKS_LEVEL: u64 = 7;
const LENT_LOG_BYTES: u64 = 1 << 20;
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
const STALL_NOTES_READ_TIMEOUT: Duration = Duration::from_secs(30);
const JOB_POLL: Duration = Duration::from_millis(2);

pub(super) struct Live {
    archiving: Arc<Archiving>,
    database: DatabaseId,
}

/// A job of one opening of a copy. It holds pages in memory until it is dropped.
struct Job {
    copy: Arc<HostedCopy>,
    generation: u64,
    id: JobId,
}

impl Drop for Job {
    fn drop(&mut self) {
        (self.copy).change(Some(self.generation), |it| it.end_export(self.id));
    }
}

impl Live {
    pub fn new(archiving: &Arc<Archiving>, database: DatabaseId) -> Self {
        let archiving = archiving.clone();
        Self {
            archiving,
            database,
        }
    }

    fn copy(&self) -> Option<Arc<HostedCopy>> {
        self.archiving.copies.get(&self.database).cloned()
    }

    fn stall_notes(&self) -> StallNotesFile {
        StallNotesFile::new(&self.archiving.node.data_folder, self.database)
    }

    async fn finish<T: Send + 'static>(&self, step: Step<T>) -> Option<T> {
        let disk = self.archiving.volumes.of(self.database).disk();
        let finishing = tokio::task::spawn_blocking(move || step.finish(&*disk));
        finishing.await.ok()
    }

    async fn own_log(&self, timeline: Epoch, from: Position, bytes: u64) -> Option<Vec<Record>> {
        let export =
            |it: &Store| (it.applied_timeline() == timeline).then(|| it.export_log(from, bytes));
        self.finish(self.inspect(export)??).await
    }

    pub async fn own_record(&self, at: Position) -> Option<Record> {
        self.finish(self.inspect(|it| it.export_record(at))?)
            .await?
    }

    pub async fn lend_log(&self, timeline: Epoch, from: Position) -> Vec<Bytes> {
        let records = self.own_log(timeline, from, LENT_LOG_BYTES).await;
        (records.iter().flatten().map(|it| it.bytes().clone())).collect()
    }

    /// Through the cache and the backlog, as a client's read goes. Damage is found, and repaired.
    async fn current_images(&self, pages: &[PageId]) -> Option<Vec<Option<VerifiedPage>>> {
        let copy = self.copy()?;
        let (generation, id) = copy.change(None, |it| it.begin_export())?;
        let job = Job {
            copy,
            generation,
            id,
        };
        loop {
            let (_, read) = (job.copy).change(Some(generation), |it| it.export(id, pages))?;
            match read {
                Err(Interrupt::Wait) => job.copy.drive(&self.archiving.copies, []),
                read => return read.ok(),
            }
            tokio::time::sleep(JOB_POLL).await;
        }
    }
}

impl LiveCopy for Live {
    fn inspect<T>(&self, look: impl FnOnce(&Store) -> T) -> Option<T> {
        self.copy()?.inspect(|it| look(it.replica().store())).ok()
    }

    fn is_uploader(&self) -> bool {
        self.archiving.is_uploader(self.database)
    }

    fn latest_time(&self) -> Option<UnixMs> {
        self.archiving.node.latest_time()
    }

    fn rough_time(&self) -> Option<UnixMs> {
        self.archiving.node.time_for_marks()
    }

    async fn recorded_end(&self) -> Option<(Epoch, LogPoint)> {
        let recorded = self.archiving.recorded_end(self.database).await?;
        Some((recorded.timeline, recorded.end))
    }

    async fn marks_elsewhere(&self) -> Vec<(u32, Saved)> {
        let Archiving { node, peers, .. } = &*self.archiving;
        let mut others = node.copies(self.database);
        others.retain(|&it| it != node.me() && peers.is_up(it) && node.level() >= LAST_MARKS_LEVEL);
        let ask = |it| (self.archiving).ask_archiver(it, Ask::LastMarks, PEER_TIMEOUT);
        let answers = join_all(others.iter().copied().map(ask)).await;
        let marks = others.iter().zip(answers).filter_map(|it| match it {
            (other, Some(Told::LastMarks(saved))) => Some((other.0, saved)),
            _ => None,
        });
        marks.collect()
    }

    async fn foreign_log(&self) -> Option<ForeignLog> {
        self.archiving.foreign_log(self.database).await
    }

    async fn record_foreign_log(&self, log: ForeignLog) {
        self.archiving.record_foreign_log(self.database, log).await;
    }

    async fn timings_elsewhere(&self, log: Range<Position>) -> Vec<Timings> {
        let ask = async |node| {
            let ask = Ask::Timings(self.database, log.start, log.end);
            if self.archiving.peers.is_up(node)
                && let Some(Told::Timings(it)) =
                    self.archiving.ask_archiver(node, ask, PEER_TIMEOUT).await
            {
                return it;
            }
            Timings::default()
        };
        let copies = self.archiving.node.copies(self.database).into_iter();
        join_all(copies.filter(|&it| it != self.archiving.node.me()).map(ask)).await
    }

    async fn load_stall_notes(&self) -> Bytes {
        let file = self.stall_notes();
        let loading = tokio::task::spawn_blocking(move || file.load());
        // The copy may lie on another disk than the one that hangs.
        match tokio::time::timeout(STALL_NOTES_READ_TIMEOUT, loading).await {
            Ok(Ok(Ok(bytes))) => bytes.into(),
            _ => Bytes::new(),
        }
    }

    async fn save_stall_notes(&self, notes: Bytes) -> bool {
        let file = self.stall_notes();
        let saving = tokio::task::spawn_blocking(move || file.save(&notes));
        matches!(saving.await, Ok(Ok(())))
    }

    async fn relief(&self, timeline: Epoch, from: Position, turn: usize) -> Option<Position> {
        let partners = Vec::from_iter(self.archiving.partners([self.database]));
        let node = partners[turn.checked_rem(partners.len())?];
        let ask = Ask::Relieve(self.database, timeline, from);
        match self
            .archiving
            .ask_archiver(node, ask, RELIEF_TIMEOUT)
            .await?
        {
            Told::Relieved(end) => Some(end),
            _ => None,
        }
    }

    async fn read_log(&self, timeline: Epoch, from: Position, max_bytes: u64) -> Vec<Record> {
        let mut records = (self.own_log(timeline, from, max_bytes).await).unwrap_or_default();
        for peer in self.archiving.node.copies(self.database) {
            let ask = Ask::Log(self.database, timeline, from);
            if records.is_empty()
                && peer != self.archiving.node.me()
                && let Some(Told::Log(lent)) =
                    self.archiving.ask_archiver(peer, ask, PEER_TIMEOUT).await
            {
                let identity = self.archiving.node.identity(self.database);
                let check = |mut bytes| Record::take(&mut bytes, identity).ok();
                records.extend(lent.into_iter().map_while(check));
            }
        }
        records
    }

    async fn read_pages(&self, pages: &[PageId]) -> Option<Vec<Option<VerifiedPage>>> {
        let mut images = (self.finish(self.inspect(|it| it.export_pages(pages))?)).await?;
        let rest = pages.iter().zip(&images).filter(|(_, it)| it.is_none());
        let rest = Vec::from_iter(rest.map(|(&page, _)| page));
        if !rest.is_empty() {
            let gaps = images.iter_mut().filter(|image| image.is_none());
            (gaps.zip(self.current_images(&rest).await?)).for_each(|(gap, image)| *gap = image);
        }
        Some(images)
    }
}
