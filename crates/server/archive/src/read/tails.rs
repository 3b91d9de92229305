//! Log in doubt, which a restore of the latest state takes if no committed log has replaced it.

use candor_store::{LogPoint, Record};

use crate::Result;
use crate::format::SegmentName;
use crate::timeline::Timeline;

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
    pub(super) async fn tail_after(&self, end: LogPoint) -> Result<Vec<Record>> {
        let mut best = Vec::<Record>::new();
        for name in self.tails().await? {
            if !name.holds(end.position) {
                continue;
            }
            let tail = self.usable(self.segment_in(&self.tail_object(name), name).await)?;
            let mut records = tail.map(|it| it.records).unwrap_or_default();
            records.retain(|it| it.position() >= end.position);
            if records.first().is_some_and(|it| it.follows(&end))
                && records.last().map(Record::lsn) > best.last().map(Record::lsn)
            {
                best = records;
            }
        }
        Ok(best)
    }
}
