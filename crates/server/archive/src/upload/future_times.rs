//! Correcting the names that a fast clock has dated.
//!
//! While no two clocks agree, a node goes by its own. A name from the future makes every earlier time
//! doubtful, and stops pruning. But no object is later than the present, so it is renamed to that.

use std::time::Duration;

use bytes::Bytes;
use candor_store::Position;

use super::{Archiver, LiveCopy};
use crate::Result;
use crate::format::{SegmentName, SetName};
use crate::timeline::Timeline;

/// A smaller error passes by itself.
const MIN_ERROR: Duration = Duration::from_secs(600);

pub(super) enum Reach {
    /// The log since the last page set but one.
    Recent,
    /// With the earlier timelines.
    All,
}

impl<C: LiveCopy> Archiver<C> {
    pub(super) async fn correct_future_times(
        &self,
        timeline: &Timeline,
        reach: Reach,
    ) -> Result<()> {
        let mut renamed = 0;
        match reach {
            Reach::Recent => {
                let from = timeline.sets().await?.iter().nth_back(1).map(|it| it.from);
                renamed += self
                    .rename_future_objects(timeline, from.unwrap_or_default())
                    .await?;
            }
            Reach::All => {
                let epochs = self.history.timelines(self.database).await?.into_iter();
                for epoch in epochs.filter(|&it| it <= timeline.epoch) {
                    renamed += self
                        .rename_future_objects(&self.timeline(epoch), Position(0))
                        .await?;
                }
            }
        }
        self.state.lock().is_outdated |= renamed > 0;
        Ok(())
    }

    /// Returns how many there were.
    async fn rename_future_objects(&self, timeline: &Timeline, from: Position) -> Result<usize> {
        let (mut sets, mut segments) =
            (timeline.sets().await?, timeline.segments_from(from).await?);
        let Some(time) = self.copy.latest_time() else {
            return Ok(0);
        };
        sets.retain(|it| it.time.since(time) > MIN_ERROR);
        segments.retain(|it| it.time.since(time) > MIN_ERROR);
        if sets.is_empty() && segments.is_empty() {
            return Ok(0);
        }
        // Two nodes may also agree on a time that is past, so the archive's own clock must say the same.
        let (bucket, clock) = (timeline.bucket(), format!("{}/clock", timeline.prefix));
        self.history.check_label().await?;
        bucket.write(&clock, Bytes::from_static(b"\n")).await?;
        let (archives_time, mut renamed) = (bucket.written_at(&clock).await?, 0);
        for old in sets
            .into_iter()
            .filter(|it| it.time.since(archives_time) > MIN_ERROR)
        {
            if let Some(manifest) = timeline.usable(timeline.manifest(old).await)? {
                timeline
                    .put_manifest(SetName { time, ..old }, &manifest)
                    .await?;
                bucket.delete(&timeline.set_object(old)).await?;
                renamed += 1;
            }
        }
        for old in segments
            .into_iter()
            .filter(|it| it.time.since(archives_time) > MIN_ERROR)
        {
            if let Some(segment) = timeline.usable(timeline.segment(old).await)? {
                timeline
                    .put_segment(SegmentName { time, ..old }, segment)
                    .await?;
                bucket.delete(&timeline.segment_object(old)).await?;
                renamed += 1;
            }
        }
        Ok(renamed)
    }
}
