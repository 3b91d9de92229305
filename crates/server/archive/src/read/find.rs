//! Finding pages by number and version.
//!
//! A set's index says which version it has. If a later one is wanted, the page's changes are followed
//! back through the log, each naming the one before, to that version or to a fresh start.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_store::{Identity, Lsn, PageChange, PageId, Position, Record, VerifiedPage};
use futures_util::future::{BoxFuture, try_join, try_join_all};
use futures_util::{StreamExt, stream};

use crate::error::damage;
use crate::format::{
    LOG_BLOCK_BYTES, Manifest, RANGE_PAGES, SegmentName, SetKind, SetName, shard_of,
};
use crate::timeline::{REQUESTS_IN_FLIGHT, Timeline};
use crate::{Flaw, History, Result};

/// Of older sets the whole ones are tried next. The rest are only if they have a better image, since a
/// lost page causes another every ten minutes. None is after too many changes: they need ever more log.
const NEWEST_SETS: usize = 3;
/// For the changes of all the pages that are looked for together. Further ones are read twice.
const MAX_CHANGE_BYTES: usize = 64 << 20;
/// Of those, each takes 8 bytes. Beyond that many, the whole log is read forwards.
const MAX_READ_TWICE: usize = if cfg!(test) { 100 } else { 2 << 20 };

pub(super) type Images = BTreeMap<PageId, VerifiedPage>;

/// Reads the record at a position from a running copy.
pub type OwnLog<'a> = &'a (dyn Fn(Position) -> BoxFuture<'a, Option<Record>> + Sync);

/// Where records are looked for, in turn. One of another history yields no page: each change has
/// the checksum of its result.
pub(super) struct Logs<'a> {
    timelines: Vec<Timeline>,
    own: Option<OwnLog<'a>>,
}

impl Logs<'_> {
    pub fn of(timeline: &Timeline) -> Self {
        Self {
            timelines: vec![timeline.clone()],
            own: None,
        }
    }

    async fn record(&self, position: Position) -> Result<Option<Record>> {
        for timeline in &self.timelines {
            if let Some(record) = timeline.record(position).await? {
                return Ok(Some(record));
            }
        }
        Ok(match self.own {
            Some(read) => read(position).await,
            None => None,
        })
    }
}

/// A page's changes, newest first: those that are held, then where the rest are.
#[derive(Default)]
struct Trail {
    held: Vec<PageChange>,
    earlier: Vec<Position>,
}

impl History {
    /// [`Self::find_pages`] for a running cluster, which must not take those of its copy.
    /// Also whether the archive is the one that it was, and the search was not cut short: then it
    /// really lacks the other pages. The copy's log leads back to a version that the archive has.
    pub async fn find_own_pages(
        &self,
        database: DatabaseId,
        identity: Identity,
        wanted: &[(PageId, Lsn)],
        own: Option<OwnLog<'_>>,
    ) -> Result<(BTreeMap<PageId, VerifiedPage>, bool)> {
        let unreadable_before = self.bucket().unreadable_reads();
        let search = self.search(database, identity, wanted, own);
        let (is_same, (found, is_cut_short)) = try_join(self.check_recent_owner(), search).await?;
        // The store may get an unreadable object back, and the page with it.
        let has_read_all = self.bucket().unreadable_reads() == unreadable_before;
        Ok((found, is_same && !is_cut_short && has_read_all))
    }

    /// For each page, the image of that version, or else the newest older one that was found. A
    /// copy's own log may be able to bring that forward.
    pub async fn find_pages(
        &self,
        database: DatabaseId,
        identity: Identity,
        wanted: &[(PageId, Lsn)],
    ) -> Result<BTreeMap<PageId, VerifiedPage>> {
        Ok(self.search(database, identity, wanted, None).await?.0)
    }

    /// Also whether it was cut short, so that the archive may have more.
    async fn search(
        &self,
        database: DatabaseId,
        identity: Identity,
        wanted: &[(PageId, Lsn)],
        own: Option<OwnLog<'_>>,
    ) -> Result<(Images, bool)> {
        let mut is_cut_short = false;
        let (mut wanted, mut best) = (BTreeMap::from_iter(wanted.iter().copied()), Images::new());
        let last_epoch = wanted.values().map(|it| it.epoch).max();
        let mut logs = Logs {
            timelines: Vec::new(),
            own,
        };
        // An earlier timeline may have what the first set of a later one had to do without.
        for &epoch in self.recent_timelines(database).await?.iter() {
            let timeline = Timeline::new(self, database, identity, epoch);
            // A later timeline's log goes on from this one's. It comes first if the pages are of its history.
            let place = (logs.timelines).partition_point(|it| Some(it.epoch) <= last_epoch);
            logs.timelines.insert(place, timeline.clone());
            let sets = timeline.recent_sets().await?;
            let tried = sets.iter().rev().map(|&set| Some(set));
            let mut tried = Vec::from_iter(tried.chain(sets.is_empty().then_some(None)));
            let is_incomplete = |it: &SetName| it.kind != SetKind::Whole;
            let older = tried.get_mut(NEWEST_SETS..).unwrap_or_default();
            older.sort_by_key(|set| set.filter(is_incomplete).is_some());
            // The newest image of each page that this timeline's sets have given.
            let mut had = BTreeMap::new();
            for (number, set) in tried.into_iter().enumerate() {
                if number >= NEWEST_SETS {
                    if is_cut_short {
                        break;
                    }
                    if let Some(set) = set.filter(is_incomplete)
                        && !timeline.has_better(set, &wanted, &had).await?
                    {
                        continue;
                    }
                }
                let manifest = match set {
                    Some(set) => timeline.usable(timeline.cached_manifest(set).await)?,
                    None => None,
                };
                let positions = wanted.iter().map(|(&page, it)| (page, it.position));
                let search = timeline.find(manifest.as_deref(), positions.collect(), &logs);
                let (images, has_stopped) = search.await?;
                is_cut_short |= has_stopped;
                for (page, image) in images {
                    let position = image.version().position;
                    had.insert(
                        page,
                        had.get(&page).map_or(position, |&it| position.max(it)),
                    );
                    let is_better = |old: &VerifiedPage| old.version() < image.version();
                    if image.version() <= wanted[&page] && best.get(&page).is_none_or(is_better) {
                        best.insert(page, image);
                    }
                }
                wanted.retain(|page, it| best.get(page).is_none_or(|got| got.version() != *it));
                if wanted.is_empty() {
                    return Ok((best, false));
                }
            }
        }
        Ok((best, is_cut_short))
    }
}

impl Timeline {
    /// `None`, and a line in the log, if an object is damaged.
    pub(crate) fn usable<T>(&self, read: Result<T>) -> Result<Option<T>> {
        Ok(damage(read)?.inspect_err(|it| self.history.report(it)).ok())
    }

    /// Whether the set's indexes name a version between that which was `had` and the wanted one.
    /// A set never changes, so a no is remembered, unless damage was in the way.
    async fn has_better(
        &self,
        set: SetName,
        wanted: &BTreeMap<PageId, Lsn>,
        had: &BTreeMap<PageId, Position>,
    ) -> Result<bool> {
        let mut question = blake3::Hasher::new();
        question.update(self.set_object(set).as_bytes());
        for (page, version) in wanted {
            let had = had.get(page).map_or(0, |it| it.0);
            let numbers = [page.0.into(), version.position.0, had];
            question.update(numbers.map(u64::to_le_bytes).as_flattened());
        }
        let (question, useless) = (question.finalize(), &self.history.0.caches.useless_sets);
        if useless.get(&question).is_some() {
            return Ok(false);
        }
        let Some(manifest) = self.usable(self.cached_manifest(set).await)? else {
            return Ok(false);
        };
        let (pages, mut is_sure) = (Vec::from_iter(wanted), true);
        for pages in pages.chunk_by(|one, next| one.0.0 / RANGE_PAGES == next.0.0 / RANGE_PAGES) {
            let index = self.cached_index(&manifest, pages[0].0.0 / RANGE_PAGES);
            let Some(index) = self.usable(index.await)? else {
                is_sure = false;
                continue;
            };
            let is_better = |&(page, wanted): &(&PageId, &Lsn)| {
                let stored = index.0.get(page).map(|it| it.version);
                stored > had.get(page).copied() && stored <= Some(wanted.position)
            };
            if pages.iter().any(is_better) {
                return Ok(true);
            }
        }
        if is_sure {
            useless.insert(question, ());
        }
        Ok(false)
    }

    /// Where the wanted version cannot be had, the result has the set's older one, if any.
    /// Also whether it stopped for too many changes.
    pub(super) async fn find(
        &self,
        manifest: Option<&Manifest>,
        wanted: BTreeMap<PageId, Position>,
        logs: &Logs<'_>,
    ) -> Result<(Images, bool)> {
        let mut images = match manifest {
            Some(manifest) => self.bases(manifest, &wanted).await?,
            None => Images::new(),
        };
        let has = |images: &Images, page, position| {
            (images.get(&page)).is_some_and(|it| it.version().position == position)
        };
        // For each record that is needed next, the pages that need it, with their later changes.
        let mut walks = BTreeMap::<Position, BTreeMap<PageId, Trail>>::new();
        for (&page, &position) in &wanted {
            if !has(&images, page, position) && position != Lsn::NEVER.position {
                walks
                    .entry(position)
                    .or_default()
                    .insert(page, Trail::default());
            }
        }
        let (mut change_bytes, mut read_twice, mut ended) = (0, 0, Vec::new());
        while !walks.is_empty() && read_twice < MAX_READ_TWICE {
            let read = async |(position, pages)| (logs.record(position).await, pages);
            let reads = Vec::from_iter(std::mem::take(&mut walks).into_iter().map(read));
            let mut reads = stream::iter(reads).buffer_unordered(REQUESTS_IN_FLIGHT);
            while let Some((record, mut pages)) = reads.next().await {
                let Some(record) = record? else { continue };
                for change in record.page_changes() {
                    let (page, base) = (change.page(), change.base());
                    let Some(mut trail) = pages.remove(&page) else {
                        continue;
                    };
                    change_bytes += change.memory_bytes();
                    match base.filter(|&base| !has(&images, page, base)) {
                        Some(earlier) if earlier < record.position() => {
                            if change_bytes < MAX_CHANGE_BYTES {
                                trail.held.push(change);
                            } else {
                                trail.earlier.push(record.position());
                                read_twice += 1;
                            }
                            walks.entry(earlier).or_default().insert(page, trail);
                        }
                        Some(_) => {}
                        None => {
                            let first = change.redo(images.get(&page), self.identity);
                            ended.extend(first.map(|image| (page, image, trail)));
                        }
                    }
                }
            }
            // Not while reads are under way, since this may need a block that one has claimed.
            for (page, image, trail) in ended.drain(..) {
                images.extend(
                    self.redo(page, image, trail, logs)
                        .await?
                        .map(|it| (page, it)),
                );
            }
        }
        let rest = walks.into_values().flat_map(BTreeMap::into_keys);
        let rest = BTreeMap::from_iter(rest.map(|page| (page, wanted[&page])));
        if !rest.is_empty() {
            self.replay(manifest, &rest, &mut images, logs).await?;
        }
        let is_cut_short = rest.iter().any(|(&page, &at)| !has(&images, page, at));
        Ok((images, is_cut_short))
    }

    /// Brings the set's `images` forward. It reads every record since, but keeps none.
    async fn replay(
        &self,
        manifest: Option<&Manifest>,
        wanted: &BTreeMap<PageId, Position>,
        images: &mut Images,
        logs: &Logs<'_>,
    ) -> Result<()> {
        let mut next = match manifest {
            Some(manifest) => Some(manifest.from.position),
            None => self.log_start().await?,
        };
        let last = wanted.values().max().copied();
        while let Some(position) = next.filter(|_| next <= last) {
            let record = logs.record(position).await?;
            next = record.as_ref().map(|it| it.end().position);
            for change in record.iter().flat_map(Record::page_changes) {
                let (page, image) = (change.page(), images.get(&change.page()));
                let version = image.map(|it| it.version().position);
                let is_next = change
                    .base()
                    .map_or(version < Some(position), |it| Some(it) == version);
                if is_next && wanted.get(&page) >= Some(&position) {
                    images.extend(change.redo(image, self.identity).map(|it| (page, it)));
                }
            }
        }
        Ok(())
    }

    async fn redo(
        &self,
        page: PageId,
        mut image: VerifiedPage,
        trail: Trail,
        logs: &Logs<'_>,
    ) -> Result<Option<VerifiedPage>> {
        let redo = |image, change: &PageChange| change.redo(Some(&image), self.identity);
        for &position in trail.earlier.iter().rev() {
            let record = logs.record(position).await?;
            let change = record.and_then(|it| it.page_changes().find(|it| it.page() == page));
            match change.and_then(|it| redo(image, &it)) {
                Some(next) => image = next,
                None => return Ok(None),
            }
        }
        Ok(trail.held.iter().rev().try_fold(image, redo))
    }

    /// The set's images, unless they are newer than what is wanted.
    async fn bases(
        &self,
        manifest: &Manifest,
        wanted: &BTreeMap<PageId, Position>,
    ) -> Result<Images> {
        let ranges = BTreeSet::from_iter(wanted.keys().map(|page| page.0 / RANGE_PAGES));
        let read = async |range| {
            let index = self.usable(self.cached_index(manifest, range).await)?;
            Result::Ok((range, index.unwrap_or_default()))
        };
        let indexes = BTreeMap::from_iter(try_join_all(ranges.into_iter().map(read)).await?);
        let stored = wanted.iter().filter_map(|(&page, &position)| {
            let stored = *indexes[&(page.0 / RANGE_PAGES)].0.get(&page)?;
            (stored.version <= position).then_some((page, stored))
        });
        let mut images = Images::new();
        for (page, image) in self.pages(manifest, stored.collect()).await? {
            images.extend((self.usable(image.map_err(Into::into))?).map(|image| (page, image)));
        }
        Ok(images)
    }

    async fn record(&self, position: Position) -> Result<Option<Record>> {
        let mut log = self;
        while let Some((_, sequel)) = log.sequel.as_ref().filter(|it| position >= it.0) {
            log = sequel;
        }
        let listed = log.recent_shard(shard_of(position)).await?;
        let holders = Vec::from_iter(listed.iter().copied().filter(|it| it.holds(position)));
        for name in holders {
            if let Some(record) = log.usable(log.record_in(name, position).await)? {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    async fn record_in(&self, name: SegmentName, position: Position) -> Result<Record> {
        let inconsistent = || Flaw::Inconsistent.of(&self.segment_object(name));
        let header = self.log_bytes(name, position, Record::EMPTY_BYTES).await?;
        let length = Record::stated_length(&header).ok_or_else(inconsistent)?;
        let mut bytes = self.log_bytes(name, position, length as u64).await?;
        let record = Record::take(&mut bytes, self.identity).ok();
        Ok((record.filter(|it| it.position() == position)).ok_or_else(inconsistent)?)
    }

    /// Fewer, if the segment ends first. They are copied, so that no block is kept alive.
    async fn log_bytes(&self, name: SegmentName, from: Position, bytes: u64) -> Result<Bytes> {
        let start = from - name.start;
        let end = (start + bytes).min(name.log_bytes());
        let numbers = start / LOG_BLOCK_BYTES..end.div_ceil(LOG_BLOCK_BYTES);
        let reads = numbers.clone().map(|it| self.cached_log_block(name, it));
        let mut log = Vec::with_capacity((end - start) as usize);
        for (number, block) in numbers.zip(try_join_all(reads).await?) {
            let within = |at: u64| at.saturating_sub(number * LOG_BLOCK_BYTES) as usize;
            log.extend_from_slice(&block[within(start)..within(end).min(block.len())]);
        }
        Ok(log.into())
    }
}
