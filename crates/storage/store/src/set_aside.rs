//! A copy that was set aside, as a source of pages. Its files are only read.
//!
//! A fork can give one version other bytes, which the check of a page cannot see. So only versions
//! from the part of the log that both copies are known to share are handed out.

use std::sync::Arc;

use candor_disk::{Buffer, FileKind};

use crate::log::{Epochs, History, Segment};
use crate::page::{self, Stamp};
use crate::rebuild::{self, Patchwork};
use crate::recovery::recover;
use crate::routine::{Io, Routine, Step};
use crate::{Config, Lsn, OpenMode, PAGE_BYTES, PageId, Position, StoreError};

/// Versions of pages, with the history that gives them their meaning.
#[derive(Clone, Debug)]
pub struct WantedPages {
    pub(crate) config: Config,
    pub(crate) epochs: Epochs,
    pub(crate) end: Position,
    pub(crate) pages: Vec<(PageId, Lsn)>,
}

#[derive(Clone)]
pub struct SetAsideCopy {
    config: Config,
    epochs: Epochs,
    end: Position,
    segments: Vec<Segment>,
    /// The changes that its page file may lack, in order.
    tail: Arc<[(PageId, Position)]>,
}

impl SetAsideCopy {
    /// It reads the whole map, and the log since.
    pub fn open(wanted: &WantedPages) -> Step<Result<Self, StoreError>> {
        let mut config = wanted.config;
        Routine::start(move |io| async move {
            let found = recover(&io, &mut config, OpenMode::Existing).await?;
            let (mut epochs, mut tail) = (found.image.map.epochs, Vec::new());
            for record in &found.scan.records {
                epochs.observe(record);
                tail.extend(record.changes().map(|it| (it.page, record.position())));
            }
            tail.sort_unstable();
            Ok(Self {
                config,
                epochs,
                end: found.scan.end.position,
                segments: found.segments.of_log().collect(),
                tail: tail.into(),
            })
        })
    }

    /// The wanted versions, or else older ones, for the log to roll forward.
    pub fn find(&self, wanted: &WantedPages) -> Step<Vec<(PageId, Buffer)>> {
        let shared = (wanted.epochs).proven_end(wanted.end, &self.epochs, self.end);
        let (copy, pages) = (self.clone(), wanted.pages.clone());
        Routine::start(move |io| async move {
            let mut images = Vec::new();
            for (page, version) in pages {
                let image = copy.newest_before(&io, page, shared.min(version.position + 1));
                images.extend(image.await.map(|it| (page, it)));
            }
            images
        })
    }

    async fn newest_before(&self, io: &Io, page: PageId, limit: Position) -> Option<Buffer> {
        let (identity, file) = (self.config.identity, self.config.file(FileKind::Pages));
        let read = io.read(file, page.offset(), PAGE_BYTES).await.ok();
        let on_disk = read.and_then(|(image, _)| {
            let version = page::identify(&image, identity, page).ok()?;
            (version != Lsn::NEVER && version.position < limit).then_some((version.position, image))
        });
        let earlier = &self.tail[..self.tail.partition_point(|&it| it < (page, limit))];
        let last_change = earlier.last().filter(|it| it.0 == page).map(|it| it.1);
        // The last record before the limit is the wanted one, if that is shared.
        for position in [Some(Position(limit.0.saturating_sub(1))), last_change] {
            let Some(position) = position.filter(|&at| on_disk.as_ref().is_none_or(|it| it.0 < at))
            else {
                continue;
            };
            if let Some(image) = self.rebuild(io, page, position).await {
                return Some(image);
            }
        }
        on_disk.map(|it| it.1)
    }

    async fn rebuild(&self, io: &Io, page: PageId, position: Position) -> Option<Buffer> {
        let stamp = Stamp {
            identity: self.config.identity,
            page,
            version: self.epochs.lsn(position),
        };
        let start = Position(self.end.0.saturating_sub(self.config.log_bytes));
        let (epochs, segments) = (self.epochs.clone(), self.segments.clone());
        let history = History::new(start, epochs, segments, Vec::new());
        let pages = vec![Patchwork::new(stamp, None, usize::MAX)];
        let (mut images, _) = rebuild::rebuild(io, &self.config, history, pages).await;
        images.pop().map(|it| it.1)
    }
}
