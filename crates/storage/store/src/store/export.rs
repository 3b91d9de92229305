//! What an archive takes from a running copy. All of it is committed (I3).

use candor_disk::{Buffer, FileKind};

use super::Store;
use crate::routine::{Routine, Step};
use crate::{Epoch, Lsn, PAGE_BYTES, PageId, Position, Record, VerifiedPage, log};

impl Store {
    pub fn applied_timeline(&self) -> Epoch {
        self.log.epochs.timeline(self.applied().position)
    }

    /// The applied records that opened an epoch.
    pub fn applied_epochs(&self) -> Vec<Lsn> {
        let starts = self.log.epochs.since(Position(0)).iter().copied();
        (starts.take_while(|start| start.position < self.applied().position)).collect()
    }

    /// Where the ring's log and that of each segment begin. [`Self::export_log`] can start at each.
    pub fn log_starts(&self) -> Vec<Position> {
        let kept = self.segments.of_log().map(|it| it.start());
        kept.chain([self.log_start()]).collect()
    }

    /// Whether the applied log is in that epoch at that position.
    pub fn has_applied(&self, record: Lsn) -> bool {
        record.position < self.applied().position && self.log.epochs.lsn(record.position) == record
    }

    /// Reads about `max_bytes` of applied records. The caller does the I/O, apart from the copy.
    /// It gets none if neither the ring nor a segment has the record at `from`.
    pub fn export_log(&self, from: Position, max_bytes: u64) -> Step<Vec<Record>> {
        let until = self.applied().position.min(from + max_bytes.max(1));
        let recent = self.recent_records(from).into_iter().flatten();
        let recent = Vec::from_iter(recent.take_while(|it| it.position() < until).cloned());
        let runs = self.log.epochs.runs(from, self.applied().position);
        if !recent.is_empty() || runs.is_empty() {
            return Step::Done(recent);
        }
        let (config, epochs) = (self.config, self.log.epochs.clone());
        let segments = Vec::from_iter(self.segments.of_log().filter(|it| it.holds(from)));
        Routine::start(move |io| async move {
            // The ring comes last, since it may have moved on.
            for segment in segments {
                let kept = segment.read_records(&io, &config, from).await;
                let is_wanted =
                    |it: &Record| it.position() < until && it.lsn() == epochs.lsn(it.position());
                let records = Vec::from_iter(kept.into_iter().flatten().take_while(is_wanted));
                if records.first().is_some_and(|it| it.position() == from) {
                    return records;
                }
            }
            (log::read(&io, &config, &runs, max_bytes).await).unwrap_or_default()
        })
    }

    /// One applied record, from a segment if need be. The caller does the I/O.
    pub fn export_record(&self, at: Position) -> Step<Option<Record>> {
        if !(Position::START..self.applied().position).contains(&at) {
            return Step::Done(None);
        }
        if let Some(record) = self.recent_records(at).into_iter().flatten().next() {
            return Step::Done(Some(record.clone()));
        }
        let (config, segments) = (self.config, self.segments.of_log().collect());
        let epochs = self.log.epochs.clone();
        let mut history =
            log::BackwardReader::new(self.rebuild_start(), epochs, segments, Vec::new());
        Routine::start(move |io| async move { history.record(&io, &config, at).await })
    }

    /// Reads pages, in rising order, straight from the disk, so that they do not fill the cache.
    /// The caller does the I/O. Where the disk lacks the applied version, [`Store::read_images`]
    /// may have it.
    pub fn export_pages(&self, pages: &[PageId]) -> Step<Vec<Option<VerifiedPage>>> {
        let wanted = Vec::from_iter(pages.iter().map(|&page| self.pager.wanted(page)));
        let file = self.config.file(FileKind::Pages);
        Routine::start(move |io| async move {
            let mut images = Vec::new();
            for run in wanted.chunk_by(|one, next| one.page.0 + 1 == next.page.0) {
                let read = io.read(file, run[0].page.offset(), run.len() * PAGE_BYTES);
                let read = read.await.ok();
                images.extend(run.iter().enumerate().map(|(at, &stamp)| {
                    let image = read.as_ref()?.0.chunks(PAGE_BYTES).nth(at)?;
                    VerifiedPage::check(Buffer::padded(image), stamp).ok()
                }));
            }
            images
        })
    }

    /// Passes any image off as the page's current version.
    pub fn forge(&self, page: PageId, image: &[u8]) -> VerifiedPage {
        assert!(crate::sabotage::Sabotage::NoArchiveCheck.is_on());
        let stamp = crate::page::Stamp::new(self.config.identity, page, self.version(page));
        VerifiedPage::seal(Buffer::padded(image), stamp)
    }
}
