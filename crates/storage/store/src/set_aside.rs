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

use crate::log::{Epochs, History, Segment};
use crate::page::{self, Stamp};
use crate::rebuild::{self, Patchwork};
use crate::recovery::recover;
use crate::routine::{Io, Routine, Step};
use crate::store::Segments;
use crate::{Config, Lsn, OpenMode, PAGE_BYTES, PageId, Position, VerifiedPage};

/// Versions of pages, with the history that gives them their meaning.
#[derive(Clone, Debug)]
pub struct WantedPages {
    pub(crate) config: Config,
    pub(crate) epochs: Epochs,
    pub(crate) end: Position,
    pub(crate) pages: Vec<Stamp>,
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
}

impl SetAsideCopy {
    /// It reads the whole map, and the log since.
    pub fn open(wanted: &WantedPages) -> Step<Self> {
        let mut config = wanted.config;
        Routine::start(move |io| async move {
            let Ok(found) = recover(&io, &mut config, OpenMode::Existing).await else {
                let segments = Segments::load(&io, &config).await.unwrap_or_default();
                return Self {
                    config,
                    segments: segments.into(),
                    epochs: Epochs::default(),
                    end: Position(0),
                    tail: Arc::default(),
                };
            };
            let (mut epochs, mut tail) = (found.image.map.epochs, Vec::new());
            for record in &found.scan.records {
                epochs.observe(record);
                tail.extend(record.changes().map(|it| (it.page, record.position())));
            }
            tail.sort_unstable();
            Self {
                config,
                segments: found.segments.into(),
                epochs,
                end: found.scan.end.position,
                tail: tail.into(),
            }
        })
    }

    /// For each page the wanted version, or else older ones, oldest first, for the log to roll forward.
    pub fn find(&self, wanted: &WantedPages) -> Step<Vec<(PageId, Buffer)>> {
        let (copy, wanted) = (self.clone(), wanted.clone());
        Routine::start(move |io| async move {
            let mut found = Vec::new();
            for &stamp in &wanted.pages {
                let images = copy.images(&io, &wanted, stamp).await;
                found.extend(images.iter().map(|it| (stamp.page, it.to_buffer())));
            }
            found
        })
    }

    async fn images(&self, io: &Io, wanted: &WantedPages, stamp: Stamp) -> Vec<VerifiedPage> {
        let (page, position) = (stamp.page, stamp.version.position);
        let mut images = Vec::from_iter(self.read(io, page).await);
        images.extend(self.segments.image(page).cloned());
        if stamp.fingerprint.is_known() || position < wanted.epochs.proven_end(&self.epochs) {
            let check = |it: &VerifiedPage| VerifiedPage::check(it.to_buffer(), stamp).ok();
            if let Some(image) = images.iter().find_map(check) {
                return vec![image];
            }
            if let Some(image) = self.rebuild(io, &wanted.epochs, stamp).await {
                return vec![image];
            }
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

    async fn read(&self, io: &Io, page: PageId) -> Option<VerifiedPage> {
        let file = self.config.file(FileKind::Pages);
        let (image, _) = io.read(file, page.offset(), PAGE_BYTES).await.ok()?;
        let (found, image) = page::recognise(&image, self.config.identity)?;
        (found == page).then_some(image)
    }

    async fn rebuild(&self, io: &Io, epochs: &Epochs, stamp: Stamp) -> Option<VerifiedPage> {
        let start = Position(self.end.0.saturating_sub(self.config.log_bytes));
        let segments: Vec<Segment> = self.segments.of_log().collect();
        let history = History::new(start, epochs.clone(), segments, Vec::new());
        let pages = vec![Patchwork::new(stamp, None, usize::MAX)];
        let (mut images, _) = rebuild::rebuild(io, &self.config, history, pages).await;
        VerifiedPage::check(images.pop()?.1, stamp).ok()
    }
}
