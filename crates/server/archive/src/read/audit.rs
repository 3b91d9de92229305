//! Reading back all that the archive holds of a database.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_store::{Config, Identity, Position};
use serde::{Deserialize, Serialize};

use super::point::Point;
use crate::error::damage;
use crate::format::{PackName, SegmentName, SetKind};
use crate::rules::Chain;
use crate::timeline::Timeline;
use crate::upload::Pace;
use crate::{Damaged, Flaw, History, Result, UnixMs};

const MAX_LISTED_OBJECTS: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    pub objects: u64,
    pub bytes: u64,
    pub damaged_objects: u64,
    /// The first thousand.
    pub damaged: Vec<Damaged>,
    /// The newest page set is whole, and so is the log since. Earlier points may not be.
    pub is_latest_whole: bool,
}

/// What the running copies could replace.
#[derive(Default)]
pub(crate) struct Defects {
    pub packs: BTreeSet<PackName>,
    pub segments: Vec<SegmentName>,
    pub gaps: Vec<(Position, Position)>,
}

impl History {
    pub async fn audit(&self, database: DatabaseId, identity: Identity) -> Result<Audit> {
        let mut audit = Audit::default();
        if database == DatabaseId(0) {
            (self.audit_descriptions().await?.into_iter()).for_each(|it| audit.note(it));
            (self.damaged_marks().await?.into_iter()).for_each(|it| audit.note(it));
        }
        let marks = self.marks(database).await?.into_iter().flatten();
        let marked = BTreeMap::from_iter(marks.map(|it| (it.timeline, it.end.position)));
        let mut epochs = BTreeSet::from_iter(self.timelines(database).await?);
        // Earlier ones may have been pruned.
        epochs.extend(marked.keys().last());
        for epoch in epochs {
            let timeline = Timeline::new(self, database, identity, epoch);
            let log_end = marked.get(&epoch).copied().unwrap_or_default();
            (timeline.audit(&mut audit, log_end, &mut Pace::new(u64::MAX))).await?;
        }
        Ok(audit)
    }

    /// Fails as a restore of the latest state would, but writes nothing. It leaves out the pages
    /// if the audit has found them whole.
    pub async fn rehearse_restore(
        &self,
        database: DatabaseId,
        identity: Identity,
        audit: &Audit,
    ) -> Result<()> {
        let at = UnixMs::LATEST;
        if !audit.is_latest_whole {
            let config = Config::new(database, identity);
            return self
                .restore(identity, at, false, config, &[])
                .await
                .map(drop);
        }
        let follow_log = async |point: Point| {
            let manifest = point.timeline.manifest(point.set).await?;
            let mut reached = point.replay(&manifest, |_| Ok(())).await?;
            point.tail(&mut reached).await?;
            reached.refuse_if_short(database)
        };
        self.with_point(database, identity, at, follow_log).await
    }
}

impl Audit {
    pub(crate) fn note(&mut self, damaged: Damaged) {
        self.damaged_objects += 1;
        if self.damaged.len() < MAX_LISTED_OBJECTS {
            self.damaged.push(damaged);
        }
    }

    fn count<T>(&mut self, read: Result<T>, bytes: u64) -> Result<Option<T>> {
        (self.objects, self.bytes) = (self.objects + 1, self.bytes + bytes);
        Ok(damage(read)?.map_err(|damaged| self.note(damaged)).ok())
    }
}

impl Timeline {
    /// The log is known to have been uploaded as far as `log_end`.
    pub(crate) async fn audit(
        &self,
        audit: &mut Audit,
        log_end: Position,
        pace: &mut Pace,
    ) -> Result<Defects> {
        let (sets, mut defects) = (self.sets().await?, Defects::default());
        let newest = sets.iter().rfind(|set| set.kind != SetKind::Partial);
        let (mut packs, mut newest_packs) = (BTreeMap::new(), None);
        for set in &sets {
            let Some(manifest) = audit.count(self.manifest(*set).await, 0)? else {
                continue;
            };
            packs.extend(manifest.packs.values().map(|it| (it.name, it.bytes.into())));
            if Some(set) == newest && set.kind == SetKind::Whole {
                newest_packs = Some(BTreeSet::from_iter(
                    manifest.packs.values().map(|it| it.name),
                ));
            }
        }
        if newest.is_none() {
            audit.note(Flaw::Missing.of(&format!("{}/sets/*", self.prefix)));
        }
        for (name, bytes) in packs {
            if audit
                .count(self.check_pack(name, bytes).await, bytes)?
                .is_none()
            {
                defects.packs.insert(name);
            }
            pace.spend(bytes).await;
        }

        let first = sets.first().map_or(Position(0), |set| set.from);
        let (listed, mut sound) = (self.segments_from(first).await?, Vec::new());
        for &name in &listed {
            match audit.count(self.segment(name).await, name.log_bytes())? {
                Some(_) => sound.push(name),
                None => defects.segments.push(name),
            }
            pace.spend(name.log_bytes()).await;
        }
        let log_end = log_end.max(newest.map_or(log_end, |set| set.through));
        let mut from = sets.first().map(|set| set.from);
        while let Some(chain) = from.map(|from| Chain::new(&listed, from)) {
            from = chain.resumes_at;
            if let Some(to) = from.or((chain.end < log_end).then_some(log_end)) {
                audit.note(self.missing_log(chain.end, to));
                defects.gaps.push((chain.end, to));
            }
        }
        let log_end = listed.iter().map(|it| it.end).fold(log_end, Position::max);
        audit.is_latest_whole = newest_packs.is_some_and(|it| it.is_disjoint(&defects.packs))
            && newest.is_some_and(|set| Chain::new(&sound, set.from).end >= log_end);
        for name in self.tails().await? {
            let read = self.segment_in(&self.tail_object(name), name).await;
            audit.count(read, name.log_bytes())?;
        }
        Ok(defects)
    }

    async fn check_pack(&self, name: PackName, bytes: u64) -> Result<()> {
        let object = self.pack_object(name);
        let found = self.bucket().get(&object).await?;
        Ok((self.seal(&object).check_all(&found, bytes)).map_err(|flaw| flaw.of(&object))?)
    }
}
