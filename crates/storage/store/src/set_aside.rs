//! Files that were set aside, as a source of pages. They are only read.
//!
//! They come from another history, in which a version may name other bytes. So an image of the
//! wanted version is handed out only with proof of its content:
//!
//! | the asking copy's map has | proof |
//! |---|---|
//! | the page's fingerprint | that fingerprint. It needs no root or map of the files |
//! | none | an epoch id from after that version, which both logs have |
//!
//! An older image needs none, since the log that rolls it forward has the result's checksum.

use std::sync::Arc;

use candor_disk::{Buffer, FileKind};
use serde::{Deserialize, Serialize};

use crate::log::{BackwardReader, Epochs, Record, Run, Segment};
use crate::map::FlushMap;
use crate::page::{self, Fingerprint, Stamp};
use crate::rebuild::{self, Patchwork};
use crate::recovery::{Recovered, recover};
use crate::routine::{Io, Routine, Step};
use crate::store::Segments;
use crate::{Config, Epoch, Lsn, OpenMode, PAGE_BYTES, PageId, Position, StoreError, VerifiedPage};

/// Versions of pages, with the history that gives them their meaning.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WantedPages {
    pub(crate) epochs: Epochs,
    pub(crate) end: Position,
    pub(crate) pages: Vec<(PageId, Lsn, Fingerprint)>,
}

#[derive(Clone)]
pub struct SetAsideCopy {
    config: Config,
    segments: Arc<Segments>,
    /// The rest is empty if its root or map is beyond use.
    epochs: Epochs,
    end: Position,
    /// The changes that its page file may lack, in order.
    tail: Arc<[(PageId, Position)]>,
    /// The records that only its twin has.
    in_twin: Arc<[Record]>,
}

impl SetAsideCopy {
    /// It reads the whole map, and the log since.
    pub fn open(mut config: Config) -> Step<Self> {
        Routine::start(move |io| async move {
            let Ok(found) = recover(&io, &mut config, OpenMode::Existing).await else {
                let segments = Segments::load(&io, &config).await.unwrap_or_default();
                return Self {
                    config,
                    segments: segments.into(),
                    epochs: Epochs::default(),
                    end: Position(0),
                    tail: Arc::default(),
                    in_twin: Arc::default(),
                };
            };
            Self::with_map(config, found).0
        })
    }

    /// The map is as at the end of the log, whether or not all of that was committed.
    fn with_map(config: Config, found: Recovered) -> (Self, FlushMap) {
        let (mut map, mut tail) = (found.image.map, Vec::new());
        for record in &found.scan.records {
            map.epochs.observe(record);
            for change in record.changes() {
                map.set(
                    change.page,
                    record.position(),
                    Fingerprint::of(change.checksum),
                );
                tail.push((change.page, record.position()));
            }
        }
        tail.sort_unstable();
        let copy = Self {
            config,
            segments: found.segments.into(),
            epochs: map.epochs.clone(),
            end: found.scan.end.position,
            tail: tail.into(),
            in_twin: found.scan.twin.supplied.into(),
        };
        (copy, map)
    }

    /// For each page the wanted version, or else older ones, oldest first, for the log to roll forward.
    pub fn find(&self, wanted: &WantedPages) -> Step<Vec<(PageId, Buffer)>> {
        let (copy, wanted) = (self.clone(), wanted.clone());
        Routine::start(move |io| async move {
            let mut found = Vec::new();
            for &(page, version, fingerprint) in &wanted.pages {
                let stamp = Stamp {
                    fingerprint,
                    ..Stamp::new(copy.config.identity, page, version)
                };
                let images = copy.images(&io, &wanted, stamp).await;
                found.extend(images.iter().map(|it| (stamp.page, it.to_buffer())));
            }
            found
        })
    }

    async fn images(&self, io: &Io, wanted: &WantedPages, stamp: Stamp) -> Vec<VerifiedPage> {
        let (page, position) = (stamp.page, stamp.version.position);
        let mut images = self.stored_images(io, page).await;
        if (stamp.fingerprint.is_known() || position < wanted.epochs.proven_end(&self.epochs))
            && let Some(image) = self.exact(io, &images, &wanted.epochs, stamp).await
        {
            return vec![image];
        }
        let shared = (wanted.epochs).shared_end(wanted.end, &self.epochs, self.end);
        let limit = (page, shared.min(position));
        let earlier = &self.tail[..self.tail.partition_point(|&it| it < limit)];
        if let Some(&(_, at)) = earlier.last().filter(|it| it.0 == page) {
            let older = Stamp::new(stamp.identity, page, self.epochs.lsn(at));
            images.extend(self.rebuild(io, &self.epochs, older).await);
        }
        images.retain(|it| it.version() != Lsn::NEVER && it.version() < stamp.version);
        images.sort_by_key(VerifiedPage::version);
        images
    }

    /// Those of the page file and of the segments, whatever their versions.
    async fn stored_images(&self, io: &Io, page: PageId) -> Vec<VerifiedPage> {
        let read = io.read(self.config.file(FileKind::Pages), page.offset(), PAGE_BYTES);
        let whole = (read.await.ok()).and_then(|it| page::recognise(&it.0, self.config.identity));
        let in_place = whole.filter(|it| it.0 == page).map(|it| it.1);
        in_place
            .into_iter()
            .chain(self.segments.image(page).cloned())
            .collect()
    }

    async fn exact(
        &self,
        io: &Io,
        stored: &[VerifiedPage],
        epochs: &Epochs,
        stamp: Stamp,
    ) -> Option<VerifiedPage> {
        let check = |it: &VerifiedPage| VerifiedPage::check(it.to_buffer(), stamp).ok();
        match stored.iter().find_map(check) {
            None => self.rebuild(io, epochs, stamp).await,
            found => found,
        }
    }

    async fn rebuild(&self, io: &Io, epochs: &Epochs, stamp: Stamp) -> Option<VerifiedPage> {
        let start = Position(self.end.0.saturating_sub(self.config.log_bytes));
        let segments: Vec<Segment> = self.segments.of_log().collect();
        let history = BackwardReader::new(start, epochs.clone(), segments, self.in_twin.to_vec());
        let pages = vec![Patchwork::new(stamp, None, usize::MAX)];
        let (mut images, _) =
            rebuild::rebuild(io, &self.config, history, Default::default(), pages).await;
        VerifiedPage::check(images.pop()?.1, stamp).ok()
    }
}

/// A set-aside copy as a database of its own, so that its mail can be read. It holds the whole map.
#[derive(Clone)]
pub struct SetAsideSnapshot {
    copy: SetAsideCopy,
    map: FlushMap,
    has_hole: bool,
}

impl SetAsideSnapshot {
    pub fn open(mut config: Config) -> Step<Result<Self, StoreError>> {
        Routine::start(move |io| async move {
            let found = recover(&io, &mut config, OpenMode::Existing).await?;
            let scan = &found.scan;
            // Records of an earlier epoch are left over from a tail that a failover has cut.
            let goes_on = scan
                .islands
                .iter()
                .any(|it| it.epoch >= scan.end.last.epoch);
            let has_hole = goes_on || (scan.records.is_empty() && scan.before_checkpoint.is_some());
            let (copy, map) = SetAsideCopy::with_map(config, found);
            Ok(Self {
                copy,
                map,
                has_hole,
            })
        })
    }

    /// Where the log breaks off, if it is known to be damaged there. The snapshot ends at that place:
    /// nothing tells which pages the lost records have changed, so later ones could lead to stale pages.
    pub fn hole(&self) -> Option<Position> {
        self.has_hole.then_some(self.copy.end)
    }

    pub fn timeline(&self) -> Epoch {
        self.map.epochs.timeline(self.copy.end)
    }

    /// Its whole log, epoch by epoch.
    pub fn runs(&self) -> Vec<Run> {
        self.map.epochs.runs(Position::START, self.copy.end)
    }

    /// `None` stands for a page that was never written. The error names one that the files lack.
    pub fn read(&self, pages: Vec<PageId>) -> Step<Result<Vec<Option<VerifiedPage>>, PageId>> {
        let copy = self.copy.clone();
        let stamps = pages
            .into_iter()
            .map(|it| self.map.stamp(copy.config.identity, it));
        let stamps = Vec::from_iter(stamps);
        Routine::start(move |io| async move {
            let mut images = Vec::new();
            for stamp in stamps {
                if stamp.version == Lsn::NEVER {
                    images.push(None);
                    continue;
                }
                let stored = copy.stored_images(&io, stamp.page).await;
                let image = copy.exact(&io, &stored, &copy.epochs, stamp).await;
                images.push(Some(image.ok_or(stamp.page)?));
            }
            Ok(images)
        })
    }
}
