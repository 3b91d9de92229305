//! Overwrites the pages in old packs that no page set names any more. They may hold deleted mail.
//!
//! A pack keeps its name and its size, and each other block its bytes. So a reader may get either version.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::sleep;

use super::archiver::Task;
use super::{Archiver, LiveCopy, Pace};
use crate::error::damage;
use crate::format::{Location, Manifest, PAGE_BLOCK_BYTES, Pack, PackName, SetKind, note};
use crate::timeline::Timeline;
use crate::{Flaw, Result, UnixMs};

const RETRY_BLANKING_AFTER: Duration = Duration::from_secs(3600);
const MAX_WRITES_OF_A_PACK: usize = 5;
/// The progress is noted after this many, so that the next uploader need not read them again.
const PACKS_PER_NOTE: usize = 1000;

struct OldPack {
    bytes: u32,
    /// For each stretch of a page block's length, whether such a block that is in use begins there.
    used: Vec<bool>,
}

impl OldPack {
    /// It can only fall, so an equal count means the same pages.
    fn used_pages(&self) -> usize {
        self.used.iter().filter(|&&it| it).count()
    }
}

fn stretch_of(offset: u32) -> usize {
    (offset / PAGE_BLOCK_BYTES) as usize
}

impl<C: LiveCopy> Archiver<C> {
    /// Runs after each pruning, which sends its cutoff. It can take hours, so other upkeep does not wait for it.
    pub(super) async fn keep_blanking(&self, mut pruned: watch::Receiver<UnixMs>) -> Infallible {
        loop {
            (pruned.changed().await).expect("the sender outlives this");
            loop {
                let cutoff = *pruned.borrow_and_update();
                let blanked = self.blank(cutoff).await;
                self.note(Task::Blanking, &blanked);
                if blanked.is_ok() {
                    // Without the note, the next session only prunes sooner.
                    if let Err(error) = self.history.note_time_in(&self.pruning_note()).await {
                        tracing::warn!("database {}: pruning is not noted: {error}", self.database);
                    }
                    break;
                }
                sleep(RETRY_BLANKING_AFTER).await;
            }
        }
    }

    async fn blank(&self, cutoff: UnixMs) -> Result<()> {
        // An unmount in the middle must not pass for an archive with fewer sets.
        let history = self.history.anchored();
        let mut pace = Pace::new(self.settings.bytes_a_second);
        for epoch in history.timelines(self.database).await? {
            let timeline = Timeline::new(&history, self.database, self.identity, epoch);
            let (old, object) = (timeline.old_packs(cutoff).await?, timeline.blanking_note());
            let done: Vec<_> = damage(history.note(&object).await)?.unwrap_or_default();
            let mut done = BTreeMap::<PackName, usize>::from_iter(done);
            done.retain(|name, pages| old.get(name).is_some_and(|it| it.used_pages() == *pages));
            let due = Vec::from_iter(old.iter().filter(|it| !done.contains_key(it.0)));
            for some in due.chunks(PACKS_PER_NOTE) {
                for &(&name, pack) in some {
                    let _turn = self.history.0.scrubs.acquire().await;
                    if self.blank_pack(&timeline, name, pack).await? {
                        done.insert(name, pack.used_pages());
                    }
                    pace.spend(pack.bytes.into()).await;
                }
                let note = note::encode(&Vec::from_iter(&done), &timeline.seal(&object));
                self.history.check_label().await?;
                timeline.bucket().write(&object, note).await?;
            }
        }
        Ok(())
    }

    /// Returns false if it is damaged. That is the scrub's to deal with.
    async fn blank_pack(
        &self,
        timeline: &Timeline,
        name: PackName,
        pack: &OldPack,
    ) -> Result<bool> {
        let (bucket, object) = (timeline.bucket(), timeline.pack_object(name));
        let is_unused = |offset: usize, bytes: usize| {
            bytes == PAGE_BLOCK_BYTES as usize && !pack.used[stretch_of(offset as u32)]
        };
        let read = async {
            let (found, seal) = (bucket.get(&object).await?, timeline.seal(&object));
            // A bad read must not be written back.
            let blanked = match found.len() == pack.bytes as usize {
                true => seal.blanked(&found, is_unused),
                false => Err(Flaw::Altered),
            };
            Ok(blanked.map_err(|flaw| flaw.of(&object))?)
        };
        let blanked = match timeline.usable(read.await)? {
            Some(Some(blanked)) => Bytes::from(blanked),
            unchanged => return Ok(unchanged.is_some()),
        };
        for _ in 0..MAX_WRITES_OF_A_PACK {
            self.history.check_label().await?;
            bucket.write(&object, blanked.clone()).await?;
            if damage(bucket.get(&object).await)?.is_ok_and(|it| it == blanked) {
                return Ok(true);
            }
        }
        // The latest state must not depend on it any longer.
        (bucket.write(&timeline.damage_note(name), Bytes::from_static(b"\n"))).await?;
        self.want_page_set();
        Err(Flaw::Altered.of(&object).into())
    }
}

impl Timeline {
    pub(super) fn blanking_note(&self) -> String {
        format!("{}/blanked", self.prefix)
    }

    /// The packs of which the oldest set leaves a page unused, once that set is older than `cutoff`.
    /// A set that lacks pages does not count, since an outdated one may be their last source.
    async fn old_packs(&self, cutoff: UnixMs) -> Result<BTreeMap<PackName, OldPack>> {
        let (sets, mut old) = (self.sets().await?, BTreeMap::new());
        let is_old = sets
            .first()
            .is_some_and(|it| it.kind == SetKind::Whole && it.time <= cutoff);
        let mut read_indexes = BTreeSet::new();
        for (number, &set) in sets.iter().enumerate().filter(|_| is_old) {
            // What cannot be read now may be readable later, and name any page.
            let Some(manifest) = self.usable(self.manifest(set).await)? else {
                return Ok(BTreeMap::new());
            };
            if number == 0 {
                let has_unused =
                    |it: &&Pack| it.bytes.saturating_sub(it.live_bytes) >= PAGE_BLOCK_BYTES;
                for &Pack { name, bytes, .. } in manifest.packs.values().filter(has_unused) {
                    let used = vec![false; stretch_of(bytes) + 1];
                    old.insert(name, OldPack { bytes, used });
                }
            }
            if old.is_empty() {
                break;
            }
            for (&range, &at) in &manifest.indexes {
                let place = (manifest.packs.get(&at.pack).map(|it| it.name), at.offset);
                // A partial set may still name an index in a pack that it has dropped.
                if place.0.is_none() || !read_indexes.insert(place) {
                    continue;
                }
                match self.usable(self.index(&manifest, range).await)? {
                    Some(index) => (index.0.values().map(|it| it.at).chain([at]))
                        .for_each(|it| note_use(&mut old, &manifest, it)),
                    None => return Ok(BTreeMap::new()),
                }
            }
        }
        Ok(old)
    }
}

fn note_use(old: &mut BTreeMap<PackName, OldPack>, manifest: &Manifest, at: Location) {
    let pack = (manifest.packs.get(&at.pack)).and_then(|it| old.get_mut(&it.name));
    if let Some(is_used) = pack.and_then(|it| it.used.get_mut(stretch_of(at.offset))) {
        *is_used |= at.bytes == PAGE_BLOCK_BYTES;
    }
}
