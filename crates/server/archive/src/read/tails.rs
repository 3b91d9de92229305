//! Log in doubt, which a restore of the latest state takes if no committed log has replaced it.

use candor_store::{LogPoint, Position, Record};

use crate::error::damage;
use crate::format::SegmentName;
use crate::timeline::Timeline;
use crate::{Damaged, Flaw, Result};

impl Timeline {
    pub(crate) fn tail_object(&self, name: SegmentName) -> String {
        format!("{}/tails/{name}", self.prefix)
    }

    pub(crate) async fn tails(&self) -> Result<Vec<SegmentName>> {
        let listing = self
            .bucket()
            .list(&format!("{}/tails", self.prefix))
            .await?;
        let names = listing.objects.iter();
        Ok(names
            .filter_map(|(name, _)| SegmentName::parse(name))
            .collect())
    }

    /// What follows `end` in the best tail, as a failover would choose it: by epoch, then by length.
    /// Also the damage that may hide more. A tail is known to have reached `pinned`.
    pub(crate) async fn tail_after(
        &self,
        end: LogPoint,
        pinned: Option<Position>,
    ) -> Result<(Vec<Record>, Option<Damaged>)> {
        let (mut best, mut damaged) = (Vec::<Record>::new(), Vec::new());
        let tails = self.tails().await?;
        if let Some(pinned) = pinned.filter(|&pinned| tails.iter().all(|it| it.end < pinned)) {
            let object = format!("{}/tails/*-{:016x}-*", self.prefix, pinned.0);
            damaged.push((pinned, Flaw::Missing.of(&object)));
        }
        for name in tails.into_iter().filter(|it| it.holds(end.position)) {
            let mut records = match damage(self.segment_in(&self.tail_object(name), name).await)? {
                Ok(tail) => tail.records,
                Err(it) => {
                    damaged.push((name.end, it));
                    continue;
                }
            };
            records.retain(|it| it.position() >= end.position);
            if records.first().is_some_and(|it| it.follows(&end))
                && records.last().map(Record::lsn) > best.last().map(Record::lsn)
            {
                best = records;
            }
        }
        let reached = best.last().map_or(end, Record::end).position;
        let needed = damaged.into_iter().find(|it| it.0 > reached);
        Ok((best, needed.map(|it| it.1)))
    }
}
