//! Making the copies of a database from the archive alone.
//!
//! The set's pages are written, and the log is replayed over them. What proves the result is the
//! digest of the flush map in the last record: every page is there, in the version that it had then.
//! The new copies belong to another cluster, and go on in a new timeline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use candor_disk::{Buffer, Disk, FileKind};
use candor_store::{Config, Epoch, Identity, LogPoint, MapDraft, PAGE_BYTES, PageId, Position};
use candor_store::{Record, VerifiedPage};
use futures_util::{StreamExt, stream};

use super::find::Images;
use super::point::Point;
use crate::error::damage;
use crate::format::{Index, Manifest, RANGE_PAGES};
use crate::timeline::Timeline;
use crate::{ArchiveError, Damaged, Flaw, History, Obstacle, Result, UnixMs};

/// 64 MiB.
const MAX_UNWRITTEN_PAGES: usize = 4096;
const MAX_WRITE_PAGES: usize = 256;
const RANGES_IN_FLIGHT: usize = 2;
const SEARCH_BATCH_PAGES: usize = 256;
const MAX_NAMED_OBJECTS: usize = 16;

#[derive(Debug)]
pub struct Restored {
    /// Of the last change that it holds, or of its page set.
    pub time: UnixMs,
    /// If the archive ends before the time that was asked for, and tells how far it is complete.
    pub complete_until: Option<UnixMs>,
    /// It ends with changes whose active had died. Their senders may not have had an answer.
    pub has_changes_in_doubt: bool,
    pub pages: u64,
    /// The mailboxes that need these will be quarantined.
    pub lost_pages: Vec<PageId>,
    /// Why it holds less than was asked for.
    pub cut_short_by: Option<Obstacle>,
    /// Some of the damaged packs, whether or not their pages were found elsewhere.
    pub damaged: Vec<Damaged>,
    /// Why its timeline could not be reserved in the archive.
    pub not_reserved: Option<String>,
}

impl Restored {
    /// For the operator, line by line.
    pub fn report(&self) -> Vec<String> {
        let size = bytesize::ByteSize(self.pages * PAGE_BYTES as u64);
        let mut lines = vec![format!("{size}, as of {}", self.time)];
        lines.extend(self.complete_until.map(|until| {
            format!("the archive is complete up to {until}, and lacks whatever was saved later")
        }));
        if self.has_changes_in_doubt {
            lines.push(
                "it ends with changes that an active had logged when it died. They may not have been confirmed".into(),
            );
        }
        lines.extend(
            self.damaged
                .iter()
                .map(|it| format!("{it}, and was not used")),
        );
        lines.extend(self.not_reserved.iter().map(|cause| {
            format!("another restore that runs now could show the same UIDVALIDITYs, since they could not be reserved: {cause}")
        }));
        if let Some(cause) = &self.cut_short_by {
            lines.push(format!("GIVEN UP: all that was saved later, since {cause}"));
        }
        if let lost @ 1.. = self.lost_pages.len() {
            let pages = if lost == 1 { "page" } else { "pages" };
            lines.push(format!(
                "LOST: {lost} {pages}. `candor status` will name the mailboxes that need them"
            ));
        }
        lines
    }
}

struct Copies<'a> {
    disks: &'a [&'a dyn Disk],
    config: Config,
    archived_identity: Identity,
    map: MapDraft,
    /// Under the archived identity.
    unwritten: Images,
    /// Pages whose version in the map has not been had.
    lost: BTreeSet<PageId>,
    damaged: Vec<Damaged>,
    /// The ranges whose index is damaged.
    unindexed: BTreeMap<u32, Damaged>,
    /// Their pages are not looked for, but given up.
    gives_up_unindexed: bool,
}

impl History {
    /// Writes a copy with `config` to each of the empty `disks`. `identity` is the archived
    /// database's. It blocks its thread while it writes.
    ///
    /// Unless loss is accepted, it fails rather than restore less than was asked for.
    pub async fn restore(
        &self,
        identity: Identity,
        at: UnixMs,
        accepts_loss: bool,
        config: Config,
        disks: &[&dyn Disk],
    ) -> Result<Restored> {
        let attempt = |point, gives_up_unindexed| {
            let copies = Copies {
                disks,
                config,
                archived_identity: identity,
                map: MapDraft::default(),
                unwritten: Images::new(),
                lost: BTreeSet::new(),
                damaged: Vec::new(),
                unindexed: BTreeMap::new(),
                gives_up_unindexed,
            };
            copies.restore(point, accepts_loss)
        };
        let database = config.database;
        match self
            .with_point(database, identity, at, |it| attempt(it, false))
            .await
        {
            Err(ArchiveError::Damaged(_)) if accepts_loss => {
                self.with_point(database, identity, at, |it| attempt(it, true))
                    .await
            }
            outcome => outcome,
        }
    }

    /// Writes empty copies in a new timeline, so that they are not taken for a database that never
    /// had accounts.
    pub async fn leave_empty(&self, config: Config, disks: &[&dyn Disk]) -> Result<()> {
        let epoch = new_timeline(UnixMs::now(), self.timeline_floor(config.database).await?);
        let (epoch, _) = self.reserve_timeline(epoch).await;
        let image = MapDraft::default().branch(LogPoint::GENESIS, epoch, config.identity, &[]);
        let image = image.expect("an empty map is the first log's");
        for &disk in disks {
            image.clone().install(config).finish(disk)?;
        }
        Ok(())
    }
}

/// As in a forced activation, the time is above whatever epochs the archive has not seen.
pub(crate) fn new_timeline(now: UnixMs, last: Epoch) -> Epoch {
    last.next_timeline(now.0 / 1000).unwrap_or(Epoch(u32::MAX))
}

impl Copies<'_> {
    async fn restore(mut self, point: Point, accepts_loss: bool) -> Result<Restored> {
        let (timeline, database) = (&point.timeline, self.config.database);
        let manifest = timeline.manifest(point.set).await?;
        self.take_set(timeline, &manifest).await?;
        self.take_unindexed(&point, &manifest).await?;
        let mut reached = point.replay(&manifest, |record| self.redo(record)).await?;
        let tail = point.tail(&mut reached).await?;
        if !accepts_loss {
            reached.refuse_if_short(database)?;
        }
        for record in &tail {
            self.redo(record)?;
            let time = UnixMs(record.time().unwrap_or(0));
            (reached.point, reached.time) = (record.end(), reached.time.max(time));
        }
        self.search_for_lost(&timeline.history).await?;
        if self.gives_up_unindexed && !self.unindexed.is_empty() {
            self.map.vouch_for(&mut reached.point);
        }
        if let Some(&first) = self.lost.first().filter(|_| !accepts_loss) {
            return Err(ArchiveError::PagesLost {
                database,
                count: self.lost.len(),
                first,
                cause: self.damaged.iter().map(|it| format!(": {it}")).collect(),
            });
        }
        self.write_out()?;

        let last = timeline.history.timeline_floor(database).await?;
        let epoch = new_timeline(UnixMs::now(), last.max(reached.point.last.epoch));
        let (epoch, not_reserved) = timeline.history.reserve_timeline(epoch).await;
        let lost_pages = Vec::from_iter(self.lost);
        let image = (self.map).branch(reached.point, epoch, self.config.identity, &lost_pages);
        let inconsistent = Flaw::Inconsistent.of(&timeline.set_object(point.set));
        let image = image.ok_or(self.unindexed.into_values().next().unwrap_or(inconsistent))?;
        let pages = image.page_count().into();
        for &disk in self.disks {
            image.clone().install(self.config).finish(disk)?;
        }
        Ok(Restored {
            time: reached.time,
            complete_until: reached.complete_until,
            has_changes_in_doubt: tail.iter().any(|it| it.pages().next().is_some()),
            pages,
            lost_pages,
            cut_short_by: reached.obstacle,
            damaged: self.damaged,
            not_reserved,
        })
    }

    async fn take_set(&mut self, timeline: &Timeline, manifest: &Manifest) -> Result<()> {
        manifest.epochs.iter().for_each(|&it| self.map.observe(it));
        let read = async |&range| {
            let index = damage(timeline.index(manifest, range).await)?;
            let wanted = index.iter().flat_map(|it| it.0.clone());
            let pages = timeline.pages(manifest, wanted.collect()).await?;
            Result::Ok((range, index, pages))
        };
        let mut ranges = stream::iter(manifest.indexes.keys().map(read)).buffered(RANGES_IN_FLIGHT);
        while let Some(read) = ranges.next().await {
            let (range, index, pages) = read?;
            let index = index.unwrap_or_else(|damaged| {
                self.note(damaged.clone());
                self.unindexed.insert(range, damaged);
                Index::default()
            });
            for (page, image) in pages {
                self.map.raise(page, index.0[&page].version);
                let image = image.map_err(|damaged| self.note(damaged));
                self.put(page, image.ok())?;
            }
        }
        for (&page, &version) in &manifest.lacking {
            self.map.raise(page, version);
            self.put(page, None)?;
        }
        Ok(())
    }

    fn note(&mut self, damaged: Damaged) {
        if self.damaged.len() < MAX_NAMED_OBJECTS && !self.damaged.contains(&damaged) {
            self.damaged.push(damaged);
        }
    }

    /// Each page names itself, so the packs are searched for the newest of each. If that misses
    /// one, the digest fails, and nothing tells which. Only giving up the whole range is safe then.
    async fn take_unindexed(&mut self, point: &Point, manifest: &Manifest) -> Result<()> {
        if self.gives_up_unindexed {
            for range in Vec::from_iter(self.unindexed.keys().copied()) {
                for page in (range * RANGE_PAGES..(range + 1) * RANGE_PAGES).map(PageId) {
                    // No page has the version of the first record, so no image passes for it.
                    self.map.raise(page, Position::START);
                    self.put(page, None)?;
                }
            }
        } else if !self.unindexed.is_empty() {
            for pack in manifest.packs.values() {
                for (page, image) in point.timeline.pages_in(pack.name).await? {
                    let version = image.version().position;
                    if self.unindexed.contains_key(&(page.0 / RANGE_PAGES))
                        && (self.map.position(page) + 1..point.set.through).contains(&version)
                    {
                        self.map.raise(page, version);
                        self.put(page, Some(image))?;
                    }
                }
            }
        }
        Ok(())
    }

    fn redo(&mut self, record: &Record) -> Result<()> {
        self.map.observe(record.lsn());
        for change in record.page_changes() {
            let page = change.page();
            // The set may have read the page after this change.
            if self.map.position(page) < record.position() {
                let base = match change.base() {
                    Some(_) => self.get(page)?,
                    None => None,
                };
                self.map.raise(page, record.position());
                self.put(page, change.redo(base.as_ref(), self.archived_identity))?;
            }
        }
        Ok(())
    }

    async fn search_for_lost(&mut self, history: &History) -> Result<()> {
        let (database, identity) = (self.config.database, self.archived_identity);
        let lost = Vec::from_iter(self.lost.iter().map(|&it| (it, self.map.version(it))));
        for batch in lost.chunks(SEARCH_BATCH_PAGES) {
            for (page, image) in history.find_pages(database, identity, batch).await? {
                if image.version() == self.map.version(page) {
                    self.put(page, Some(image))?;
                }
            }
        }
        Ok(())
    }

    fn get(&self, page: PageId) -> Result<Option<VerifiedPage>> {
        if self.lost.contains(&page) || self.unwritten.contains_key(&page) {
            return Ok(self.unwritten.get(&page).cloned());
        }
        let (file, version) = (self.config.file(FileKind::Pages), self.map.version(page));
        for disk in self.disks {
            let (read, _) = disk.read_new(file, page.offset(), 1, PAGE_BYTES)?;
            if let Ok(image) = VerifiedPage::verify(&read[0], self.config.identity, page, version) {
                return Ok(Some(image.reissue(self.archived_identity, page)));
            }
        }
        Ok(None)
    }

    fn put(&mut self, page: PageId, image: Option<VerifiedPage>) -> Result<()> {
        let Some(image) = image else {
            self.unwritten.remove(&page);
            self.lost.insert(page);
            return Ok(());
        };
        self.lost.remove(&page);
        self.unwritten.insert(page, image);
        match self.unwritten.len() >= MAX_UNWRITTEN_PAGES {
            true => self.write_out(),
            false => Ok(()),
        }
    }

    fn write_out(&mut self) -> Result<()> {
        let (file, identity) = (self.config.file(FileKind::Pages), self.config.identity);
        let pages = Vec::from_iter(std::mem::take(&mut self.unwritten));
        let runs = pages.chunk_by(|(one, _), (next, _)| one.0 + 1 == next.0);
        for run in runs.flat_map(|run| run.chunks(MAX_WRITE_PAGES)) {
            let reissue = |(page, it): &(PageId, VerifiedPage)| it.reissue(identity, *page);
            let images: Vec<Arc<Buffer>> =
                run.iter().map(|it| reissue(it).image().clone()).collect();
            for disk in self.disks {
                disk.write(file, run[0].0.offset(), &images)?;
            }
        }
        Ok(())
    }
}
