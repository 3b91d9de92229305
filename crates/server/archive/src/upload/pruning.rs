//! Removing the objects that no kept point needs.

use std::collections::BTreeSet;

use candor_store::Position;

use crate::format::{SetKind, SetName, shard_of};
use crate::rules::anchors;
use crate::timeline::Timeline;
use crate::{Result, UnixMs};

const MAX_ANCHORS_TRIED: usize = 8;

impl Timeline {
    /// Removes what no point since `cutoff` needs. See `rules::retention`.
    pub(crate) async fn prune(&self, cutoff: UnixMs) -> Result<()> {
        let Some(anchor) = self.prune_own(cutoff, Position(u64::MAX)).await? else {
            return self.prune_earlier(cutoff).await;
        };
        for epoch in self.history.timelines(self.database).await? {
            // No earlier set can contradict the time of a timeline's first, so the archive is asked.
            if epoch < self.epoch
                && self.bucket().written_at(&self.set_object(anchor)).await? <= cutoff
            {
                let earlier = Self::new(&self.history, self.database, self.identity, epoch);
                earlier.delete_all().await?;
            }
        }
        Ok(())
    }

    /// The timelines from before a forcing stay for `keep` after it, but their older points need not.
    async fn prune_earlier(&self, cutoff: UnixMs) -> Result<()> {
        let epochs = self.history.timelines(self.database).await?.into_iter();
        let (mut later, mut joint) = (self.clone(), Position(u64::MAX));
        for epoch in epochs.filter(|&it| it < self.epoch) {
            // Otherwise it is not clear which of the earlier objects the later timeline builds on.
            let has_set = (later.sets().await?.iter()).any(|it| it.kind == SetKind::Whole);
            let is_plain = has_set && later.passing_over(epoch).await?.is_none();
            let Some(start) = later.log_start().await?.filter(|_| is_plain) else {
                break;
            };
            joint = joint.min(start);
            later = Self::new(&self.history, self.database, self.identity, epoch);
            later.prune_own(cutoff, joint).await?;
        }
        Ok(())
    }

    /// Returns the anchor, if there is one that ends by `joint`.
    async fn prune_own(&self, cutoff: UnixMs, joint: Position) -> Result<Option<SetName>> {
        let packs = self.packs().await?;
        let sets = self.sets().await?;
        let old = sets.iter().filter(|set| set.time <= cutoff);
        let last_needed = old.map(|set| set.through).max().unwrap_or_default();
        let segments = self.segments_between(Position(0), last_needed).await?;
        let mut anchor = None;
        let candidates = anchors(&sets, &segments, cutoff).filter(|it| it.through <= joint);
        for set in Vec::from_iter(candidates.take(MAX_ANCHORS_TRIED)) {
            if self.has_packs_of(set, &self.sound_packs().await?).await? {
                anchor = Some(set);
                break;
            }
        }
        let Some(anchor) = anchor else {
            return Ok(None);
        };
        // A manifest that cannot be read now may be readable later, so then all packs stay.
        let mut needed = Some(BTreeSet::new());
        for &set in sets.iter().filter(|&&set| set >= anchor) {
            match (self.usable(self.manifest(set).await)?, &mut needed) {
                (Some(it), Some(needed)) => needed.extend(it.packs.values().map(|it| it.name)),
                _ => needed = None,
            }
        }

        // Manifests go first, so that a crash leaves none that names what has gone.
        let bucket = self.bucket();
        for &set in sets.iter().filter(|&&set| set < anchor) {
            bucket.delete(&self.set_object(set)).await?;
        }
        for &name in packs.keys() {
            let object = self.pack_object(name);
            // Its name may be from a clock that was ahead.
            if needed.as_ref().is_some_and(|it| !it.contains(&name))
                && (name.time < cutoff || bucket.written_at(&object).await? < cutoff)
            {
                bucket.delete(&object).await?;
            }
        }
        let packs = self.packs().await?;
        for name in self.damaged_packs().await? {
            if !packs.contains_key(&name) {
                bucket.delete(&self.damage_note(name)).await?;
            }
        }
        self.delete_log(anchor.from).await?;
        Ok(Some(anchor))
    }

    async fn delete_log(&self, before: Position) -> Result<()> {
        let mut segments = self.segments_between(Position(0), before).await?;
        segments.retain(|segment| segment.end <= before);
        for shard in segments.chunk_by(|one, next| shard_of(one.start) == shard_of(next.start)) {
            for &name in shard {
                self.bucket().delete(&self.segment_object(name)).await?;
            }
            let prefix = self.shard_prefix(shard_of(shard[0].start));
            self.bucket().tidy(&prefix).await;
        }
        for name in self
            .tails()
            .await?
            .into_iter()
            .filter(|it| it.end <= before)
        {
            self.bucket().delete(&self.tail_object(name)).await?;
        }
        Ok(())
    }

    async fn delete_all(&self) -> Result<()> {
        for set in self.sets().await? {
            self.bucket().delete(&self.set_object(set)).await?;
        }
        for name in self.packs().await?.into_keys() {
            self.bucket().delete(&self.pack_object(name)).await?;
        }
        for name in self.damaged_packs().await? {
            self.bucket().delete(&self.damage_note(name)).await?;
        }
        self.delete_log(Position(u64::MAX)).await?;
        (self.bucket().delete(&format!("{}/clock", self.prefix))).await?;
        self.bucket().delete(&self.scrub_note()).await?;
        self.bucket().delete(&self.blanking_note()).await?;
        (self.bucket().remove_leftovers(&self.prefix, UnixMs::LATEST)).await?;
        for folder in ["/sets", "/packs", "/damaged", "/log", "/tails", ""] {
            (self.bucket().tidy(&format!("{}{folder}", self.prefix))).await;
        }
        Ok(())
    }
}
