//! Log in doubt. An active may have confirmed it and died before it could tell the other copies.
//! While no failover settles that, each copy that has such a *tail* uploads it, apart from the log.

use std::convert::Infallible;
use std::time::Duration;

use candor_store::{LogPoint, Record, Store};
use tokio::time::sleep;

use super::archiver::RETRY_AFTER;
use super::{Archiver, LiveCopy};
use crate::format::{Segment, SegmentName};
use crate::{ArchiveError, Result, UnixMs};

const UPLOAD_TAIL_AFTER: Duration = Duration::from_secs(3);

impl<C: LiveCopy> Archiver<C> {
    /// The status tells of log in doubt, whether or not this succeeds.
    pub(super) async fn keep_uploading_tails(&self) -> Infallible {
        let (mut uploaded, mut has_failed) = (None, false);
        loop {
            sleep(RETRY_AFTER).await;
            if self.in_doubt_for() > Some(UPLOAD_TAIL_AFTER) {
                match self.upload_tail(uploaded).await {
                    Ok(end) => (uploaded, has_failed) = (Some(end), false),
                    Err(ArchiveError::NotUploading) => {}
                    Err(_) if has_failed => {}
                    Err(error) => {
                        has_failed = true;
                        let database = self.database;
                        tracing::warn!(
                            "database {database}: the log in doubt is not archived: {error}"
                        );
                    }
                }
            }
        }
    }

    /// Returns its end. There is nothing to do if that is the one that was `uploaded`.
    async fn upload_tail(&self, uploaded: Option<LogPoint>) -> Result<LogPoint> {
        let tail = |store: &Store| {
            let records = store.recent_records(store.applied().position)?;
            // A forcing that has not been committed has not happened.
            let is_forced = |it: &Record| it.lsn().epoch.starts_timeline(it.parent());
            let records = Vec::from_iter(records.take_while(|it| !is_forced(it)).cloned());
            Some((store.applied_timeline(), records.last()?.end(), records))
        };
        let (epoch, end, records) =
            (self.copy.inspect(tail).flatten()).ok_or(ArchiveError::NotUploading)?;
        if uploaded == Some(end) {
            return Ok(end);
        }
        let label = self.history.check_label().await?;
        if self.history.timelines(self.database).await?.first() != Some(&epoch) {
            return Err(ArchiveError::NotUploading);
        }
        let name = SegmentName {
            start: records[0].position(),
            end: end.position,
            time: UnixMs(records.iter().filter_map(Record::time).max().unwrap_or(0)),
        };
        let segment = Segment {
            records,
            marks: Vec::new(),
            delays: Vec::new(),
        };
        let timeline = self.timeline(epoch);
        (timeline.put_segment_as(&timeline.tail_object(name), name, segment)).await?;
        (self.history).note_tail(label.id, self.database, (epoch, end.position));
        Ok(end)
    }
}
