//! Taking a page set: range by range, the copy's flush map is compared with the last set's index.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use candor_store::{LogPoint, PAGE_BYTES, PageId, Position, Store};
use tokio::time::{Instant, sleep};

use super::archiver::{LOOK_EVERY, RETRY_AFTER, Task};
use super::foreign::Origin;
use super::{Archiver, LiveCopy, Pace};
use crate::format::{Index, Location, Manifest, Pack, PackName, RANGE_PAGES, Seal};
use crate::format::{SetKind, SetName, Stored};
use crate::rules::{Progress, is_clearly_after};
use crate::timeline::Timeline;
use crate::{ArchiveError, Result, UnixMs};

const PACK_BYTES: usize = if cfg!(test) { 1 << 20 } else { 8 << 20 };
const READ_BATCH_PAGES: usize = 64;
/// A partial set is saved after this much, so that a failover does not undo hours of work.
const SAVE_EVERY_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 4 << 30 };
/// Pages that wait for repair are asked for again, for this long in each set.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy that lacks more is being seeded, and its set would be of little use.
const MAX_LACKING_PAGES: usize = 1 << 18;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(30);

struct Builder<'a, C> {
    archiver: &'a Archiver<C>,
    timeline: &'a Timeline,
    /// Starts as the last set's. Until the end, `live_bytes` is that set's too.
    manifest: Manifest,
    /// The bytes of each pack that the ranges so far use.
    used: BTreeMap<u32, u32>,
    newest_version: Position,
    open: OpenPack,
    unsaved_bytes: u64,
    repair_wait: Duration,
    pace: Pace,
}

struct OpenPack {
    number: u32,
    name: PackName,
    seal: Seal,
    bytes: Vec<u8>,
}

impl<C: LiveCopy> Archiver<C> {
    /// By this node's clock, unless others outvote it: pruning goes by the times in names.
    pub(super) fn now(&self) -> UnixMs {
        let (agreed, own) = (self.copy.latest_time(), UnixMs::now());
        let differs = |&it: &UnixMs| is_clearly_after(it, own) || is_clearly_after(own, it);
        agreed.filter(differs).unwrap_or(own)
    }

    pub(super) async fn upload_page_sets(&self, timeline: &Timeline) -> Result<Infallible> {
        let mut retry_after = RETRY_AFTER;
        loop {
            let applied = self.inspect(timeline, |store| store.applied().position)?;
            let now = self.now();
            let is_due = |it: &mut Progress| it.is_set_due(applied, now, &self.settings);
            let wanted = self.state.lock().wanted_set.clone();
            if wanted.is_none() && !self.with_progress(is_due)? {
                sleep(LOOK_EVERY).await;
                continue;
            }
            let turn = self.history.0.page_sets.acquire().await;
            let avoided = wanted.clone().unwrap_or_default();
            let taken = self.take_page_set(timeline, &avoided).await;
            drop(turn);
            if let Err(error @ ArchiveError::NotOurs { .. }) = taken {
                return Err(error);
            }
            self.note(Task::PageSets, &taken);
            if let Ok(set) = taken {
                self.with_progress(|it| it.set_uploaded(set))?;
                let mut state = self.state.lock();
                state.wanted_set.take_if(|it| Some(&*it) == wanted.as_ref());
                retry_after = RETRY_AFTER;
            } else {
                for _ in 0..retry_after.div_duration_f32(RETRY_AFTER) as u32 {
                    sleep(RETRY_AFTER).await;
                    if std::mem::take(&mut self.state.lock().is_flush_waiting) {
                        break;
                    }
                }
                retry_after = MAX_RETRY_AFTER.min(2 * retry_after);
            }
        }
    }

    /// A copy of the cluster has other pages under the same versions. So a set shares pages only with
    /// one that begins on this copy's log, or from which the archive's log leads there without a gap.
    async fn is_own_set(&self, timeline: &Timeline, from: LogPoint) -> Result<bool> {
        let is_joined = self.with_progress(|it| it.has_log_from(from.position))?;
        let log_end = self.state.lock().log_end.filter(|_| is_joined);
        Ok(self.origin(timeline, log_end.unwrap_or(from)).await? == Origin::Own)
    }

    async fn take_page_set(
        &self,
        timeline: &Timeline,
        avoided: &BTreeSet<PackName>,
    ) -> Result<SetName> {
        let mut last = None;
        for set in timeline.sets().await?.into_iter().rev() {
            if last.is_none() {
                last = timeline.usable(timeline.manifest(set).await)?;
            }
        }
        if let Some(from) = last.as_ref().map(|it| it.from)
            && !self.is_own_set(timeline, from).await?
        {
            last = None;
        }
        let (mut packs, indexes) = last.map(|it| (it.packs, it.indexes)).unwrap_or_default();
        // No number is used twice, since indexes may still name packs that are dropped here.
        let number = packs.last_key_value().map_or(0, |(last, _)| last + 1);
        let listed = timeline.sound_packs().await?;
        packs.retain(|_, pack| {
            listed.get(&pack.name) == Some(&pack.bytes.into()) && !avoided.contains(&pack.name)
        });
        let look = |store: &Store| (store.applied(), store.page_count());
        let (from, page_count): (LogPoint, u32) = self.inspect(timeline, look)?;
        let mut builder = Builder {
            archiver: self,
            timeline,
            manifest: Manifest {
                from,
                epochs: Vec::new(),
                packs,
                indexes,
                lacking: BTreeMap::new(),
            },
            used: BTreeMap::new(),
            newest_version: Position(0),
            open: OpenPack::new(timeline, number, self.now()),
            unsaved_bytes: 0,
            repair_wait: Duration::ZERO,
            pace: Pace::new(self.settings.bytes_a_second),
        };
        let ranges = page_count.div_ceil(RANGE_PAGES);
        for range in 0..ranges {
            builder.add_range(range).await?;
            if builder.unsaved_bytes >= SAVE_EVERY_BYTES {
                builder.save(SetKind::Partial).await?;
            }
        }
        let set = builder.finish(ranges).await?;
        // A timeline may have no log in the archive yet.
        if set.through == from.position {
            self.state.lock().log_end.get_or_insert(from);
        }
        Ok(set)
    }
}

impl OpenPack {
    fn new(timeline: &Timeline, number: u32, time: UnixMs) -> Self {
        let name = PackName {
            time,
            random: u64::from_le_bytes(crate::random()),
        };
        Self {
            number,
            name,
            seal: timeline.seal(&timeline.pack_object(name)),
            bytes: Vec::new(),
        }
    }
}

impl<C: LiveCopy> Builder<'_, C> {
    fn exists(&self, at: Location) -> bool {
        self.manifest.packs.contains_key(&at.pack)
    }

    /// What is left in a pack that is mostly out of date is uploaded again, so that it can go.
    fn is_worth_keeping(&self, at: Location) -> bool {
        (self.manifest.packs.get(&at.pack)).is_some_and(|it| it.live_bytes >= it.bytes / 2)
    }

    fn versions(&self, range: u32) -> Result<BTreeMap<PageId, Position>> {
        let pages = range * RANGE_PAGES..(range + 1) * RANGE_PAGES;
        (self.archiver).inspect(self.timeline, |store| store.written(pages).collect())
    }

    async fn add_range(&mut self, range: u32) -> Result<()> {
        let old_place = self.manifest.indexes.get(&range).copied();
        let old = match old_place.filter(|&at| self.exists(at)) {
            Some(_) => (self.timeline).usable(self.timeline.index(&self.manifest, range).await)?,
            None => None,
        };
        let mut index = old.clone().unwrap_or_default();
        index.0.retain(|_, stored| self.exists(stored.at));
        let versions = self.versions(range)?;
        // Another uploader may have been ahead. This set must hold nothing beyond its own end.
        (index.0).retain(|page, stored| versions.get(page) >= Some(&stored.version));
        let is_current = |index: &Index, page: &PageId| {
            (index.0.get(page)).is_some_and(|stored| stored.version >= versions[page])
        };
        let is_kept =
            |page: &PageId| is_current(&index, page) && self.is_worth_keeping(index.0[page].at);
        let mut wanted = Vec::from_iter(versions.keys().copied().filter(|page| !is_kept(page)));
        loop {
            for batch in wanted.chunks(READ_BATCH_PAGES) {
                self.add_pages(batch, &versions, &mut index).await?;
            }
            wanted.retain(|page| !is_current(&index, page));
            if wanted.is_empty() || self.repair_wait >= REPAIR_TIMEOUT {
                break;
            }
            let began = Instant::now();
            sleep(LOOK_EVERY).await;
            self.repair_wait += began.elapsed();
        }
        (self.manifest.lacking).extend(wanted.iter().map(|page| (*page, versions[page])));
        if self.manifest.lacking.len() > MAX_LACKING_PAGES {
            let problem = "this copy lacks too many pages for a page set".to_owned();
            return Err(ArchiveError::Stalled(problem));
        }

        let stored = index.0.values().map(|stored| stored.version);
        let named = stored.chain(versions.values().copied());
        self.newest_version = named.fold(self.newest_version, Position::max);
        let is_same = old.as_ref() == Some(&index);
        let place = match old_place.filter(|&at| is_same && self.is_worth_keeping(at)) {
            Some(place) => place,
            None => self.append(&index.encode(range)).await?,
        };
        self.manifest.indexes.insert(range, place);
        for at in index.0.values().map(|stored| stored.at).chain([place]) {
            *self.used.entry(at.pack).or_default() += at.bytes;
        }
        Ok(())
    }

    async fn add_pages(
        &mut self,
        pages: &[PageId],
        versions: &BTreeMap<PageId, Position>,
        index: &mut Index,
    ) -> Result<()> {
        let images = self.archiver.copy.read_pages(pages).await;
        for (&page, image) in pages.iter().zip(images.ok_or(ArchiveError::NotUploading)?) {
            if let Some(image) = image.filter(|it| it.version().position >= versions[&page]) {
                let (version, at) = (image.version().position, self.append(image.image()).await?);
                index.0.insert(page, Stored { version, at });
                self.pace.spend(PAGE_BYTES as u64).await;
            }
        }
        Ok(())
    }

    async fn append(&mut self, content: &[u8]) -> Result<Location> {
        if self.open.bytes.len() >= PACK_BYTES {
            self.close_pack().await?;
        }
        let offset = self.open.bytes.len() as u32;
        self.open.seal.append(&mut self.open.bytes, content);
        Ok(Location {
            pack: self.open.number,
            offset,
            bytes: self.open.bytes.len() as u32 - offset,
        })
    }

    async fn close_pack(&mut self) -> Result<()> {
        if self.open.bytes.is_empty() {
            return Ok(());
        }
        self.archiver.history.check_label().await?;
        let next = OpenPack::new(self.timeline, self.open.number + 1, self.archiver.now());
        let full = std::mem::replace(&mut self.open, next);
        let (object, bytes) = (
            self.timeline.pack_object(full.name),
            full.bytes.len() as u32,
        );
        (self
            .timeline
            .bucket()
            .put(&object, full.bytes.into(), |_| false))
        .await?;
        let pack = Pack {
            name: full.name,
            bytes,
            live_bytes: bytes,
        };
        self.manifest.packs.insert(full.number, pack);
        self.unsaved_bytes += u64::from(bytes);
        Ok(())
    }

    async fn finish(mut self, ranges: u32) -> Result<SetName> {
        self.close_pack().await?;
        self.manifest.indexes.retain(|&range, _| range < ranges);
        self.manifest.packs.retain(|number, pack| {
            pack.live_bytes = self.used.get(number).copied().unwrap_or(0);
            pack.live_bytes > 0
        });
        match self.manifest.lacking.is_empty() {
            true => self.save(SetKind::Whole).await,
            false => self.save(SetKind::Holed).await,
        }
    }

    /// Packs and log before the manifest, so that whatever it lacks later has been lost.
    async fn save(&mut self, kind: SetKind) -> Result<SetName> {
        self.close_pack().await?;
        let look = |store: &Store| (store.applied().position, store.applied_epochs());
        let through;
        (through, self.manifest.epochs) = self.archiver.inspect(self.timeline, look)?;
        let name = SetName {
            from: self.manifest.from.position,
            through,
            time: self.archiver.now(),
            kind,
        };
        // A copy that has been opened again may have gone back.
        if through < name.from || through <= self.newest_version {
            return Err(ArchiveError::NotUploading);
        }
        while kind != SetKind::Partial && self.archiver.with_progress(|it| it.end)? < through {
            self.archiver.state.lock().wait_for(through);
            sleep(LOOK_EVERY).await;
        }
        self.archiver.history.check_label().await?;
        self.timeline.put_manifest(name, &self.manifest).await?;
        self.unsaved_bytes = 0;
        Ok(name)
    }
}
