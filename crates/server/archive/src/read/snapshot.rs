//! A database as it was at some time, a few pages at a time.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_store::{Epoch, Identity, Lsn, PageId, Position, VerifiedPage};

use super::branches::Lineage;
use super::find::Logs;
use super::point::Point;
use crate::format::{Manifest, RANGE_PAGES};
use crate::timeline::Timeline;
use crate::{ArchiveError, History, Result, UnixMs};

pub struct Snapshot {
    timeline: Timeline,
    manifest: Manifest,
    /// The versions that the log has given to pages since the set began.
    changed: BTreeMap<PageId, Lsn>,
    /// Where each epoch began, oldest first.
    openings: Vec<Lsn>,
    pub(super) end: Position,
    has_later_changes: bool,
    /// The changes that were saved in the next millisecond, if those were asked for.
    steps: Vec<(Lsn, BTreeSet<PageId>)>,
    steps_taken: usize,
}

impl History {
    /// Reads a manifest, and the log since it.
    pub async fn snapshot(
        &self,
        database: DatabaseId,
        identity: Identity,
        at: UnixMs,
    ) -> Result<Snapshot> {
        self.refuse_other_files().await?;
        let snapshot =
            (self.with_point(database, identity, at, async |it| Snapshot::open(&it).await)).await?;
        // Its pages may need log that is newer than those.
        self.0.caches.expire_listings();
        Ok(snapshot)
    }

    /// One that can go through the next millisecond, a change at a time: see [`Snapshot::go_to_step`].
    pub async fn stepwise_snapshot(
        &self,
        database: DatabaseId,
        identity: Identity,
        at: UnixMs,
    ) -> Result<Snapshot> {
        self.refuse_other_files().await?;
        let snapshot = (self.with_point(database, identity, at, Snapshot::open_stepwise)).await?;
        self.0.caches.expire_listings();
        Ok(snapshot)
    }

    /// Whether the last timeline is that of `end`, and has log or a page set up to there.
    pub async fn reaches(
        &self,
        database: DatabaseId,
        identity: Identity,
        end: Lsn,
    ) -> Result<bool> {
        let Some(&epoch) = self.timelines(database).await?.first() else {
            return Ok(false);
        };
        if epoch > end.epoch || end.epoch.starts_timeline(epoch) {
            return Ok(false);
        }
        let (timeline, end) = (Timeline::new(self, database, identity, epoch), end.position);
        let last = timeline.last_segment(|_| true).await?;
        Ok(last.is_some_and(|it| it.end >= end)
            || timeline.sets().await?.iter().any(|it| it.through >= end))
    }
}

impl Snapshot {
    async fn open(point: &Point) -> Result<Self> {
        let manifest = point.timeline.manifest(point.set).await?;
        let lacking = manifest.lacking.iter();
        let mut changed = BTreeMap::from_iter(lacking.map(|(&it, &at)| (it, manifest.version(at))));
        let mut openings = manifest.epochs.clone();
        let replay = point.replay(&manifest, |record| {
            let is_opening = openings
                .last()
                .is_none_or(|it| it.epoch < record.lsn().epoch);
            openings.extend(is_opening.then_some(record.lsn()));
            changed.extend(record.pages().map(|page| (page, record.lsn())));
            Ok(())
        });
        let reached = replay.await?;
        reached.refuse_if_short(point.timeline.database)?;
        Ok(Self {
            timeline: point.timeline.clone(),
            manifest,
            changed,
            openings,
            has_later_changes: reached.has_later_changes,
            end: reached.point.position,
            steps: Vec::new(),
            steps_taken: 0,
        })
    }

    async fn open_stepwise(mut point: Point) -> Result<Self> {
        let mut this = Self::open(&point).await?;
        point.at = UnixMs(point.at.0.saturating_add(1));
        let replay = point.replay(&this.manifest, |record| {
            if record.position() >= this.end {
                this.steps.push((record.lsn(), record.pages().collect()));
            }
            Ok(())
        });
        replay.await?.refuse_if_short(point.timeline.database)?;
        Ok(this)
    }

    pub fn steps(&self) -> usize {
        self.steps.len()
    }

    /// From now on it includes that many of the next millisecond's changes.
    pub fn go_to_step(&mut self, step: usize) {
        self.steps_taken = step.min(self.steps.len());
    }

    pub fn timeline(&self) -> Epoch {
        (self.timeline.and_sequels().last()).map_or(self.timeline.epoch, |it| it.epoch)
    }

    pub fn lineage(&self) -> Lineage {
        let (mut starts, mut parent) = (Vec::new(), Epoch(0));
        for &opening in &self.manifest.epochs {
            starts.extend(opening.epoch.starts_timeline(parent).then_some(opening));
            parent = opening.epoch;
        }
        let sequels = self
            .timeline
            .and_sequels()
            .filter_map(|it| it.sequel.as_ref());
        starts.extend(sequels.map(|(position, next)| Lsn {
            epoch: next.epoch,
            position: *position,
        }));
        Lineage {
            starts,
            openings: self.openings.clone(),
            end: self.end,
        }
    }

    /// If not, the archive may lack the last changes before the time that was asked for.
    pub fn has_later_changes(&self) -> bool {
        self.has_later_changes
    }

    /// `None` for a page that had never been written.
    pub async fn read(&self, pages: &[PageId]) -> Result<BTreeMap<PageId, Option<VerifiedPage>>> {
        let (timeline, manifest, mut wanted) = (&self.timeline, &self.manifest, Vec::new());
        for &page in pages {
            let mut taken = self.steps[..self.steps_taken].iter();
            let stepped = taken.rfind(|it| it.1.contains(&page)).map(|it| &it.0);
            let version = match stepped.or(self.changed.get(&page)) {
                Some(&version) => Some(version),
                None => {
                    let index = timeline
                        .cached_index(manifest, page.0 / RANGE_PAGES)
                        .await?;
                    (index.0.get(&page)).map(|stored| manifest.version(stored.version))
                }
            };
            wanted.extend(version.map(|version| (page, version)));
        }
        let mut images = BTreeMap::from_iter(pages.iter().map(|&page| (page, None)));
        let positions = wanted.iter().map(|&(page, it)| (page, it.position));
        let logs = Logs::of(timeline);
        let (mut found, _) = timeline
            .find(Some(manifest), positions.collect(), &logs)
            .await?;
        let mut settle = |found: &mut super::find::Images, wanted: &mut Vec<(PageId, Lsn)>| {
            wanted.retain(|&(page, version)| {
                let image = found.remove(&page).filter(|it| it.version() == version);
                image.map(|it| images.insert(page, Some(it))).is_none()
            });
        };
        settle(&mut found, &mut wanted);
        let (database, identity) = (timeline.database, timeline.identity);
        if !wanted.is_empty() {
            let elsewhere = timeline.history.find_pages(database, identity, &wanted);
            settle(&mut elsewhere.await?, &mut wanted);
        }
        wanted.first().map_or(Ok(images), |&(first, _)| {
            Err(ArchiveError::PagesLost {
                database,
                count: wanted.len(),
                first,
                cause: String::new(),
            })
        })
    }
}
