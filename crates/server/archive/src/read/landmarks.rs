//! Where a timeline's log begins, and where a time lies in it.

use candor_store::{Epoch, Position, Record};

use super::point::ENDLESS;
use crate::format::SegmentName;
use crate::rules::is_clearly_after;
use crate::timeline::Timeline;
use crate::{Result, UnixMs};

impl Timeline {
    pub(super) fn and_sequels(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |it| Some(&it.sequel.as_ref()?.1))
    }

    pub(crate) async fn log_start(&self) -> Result<Option<Position>> {
        let log = self.segments_from(Position(0)).await?;
        Ok(log.first().map(|it| it.start))
    }

    /// No later than the position of the first change that was clearly made after `at`.
    pub(super) async fn first_change_after(
        &self,
        log: &[SegmentName],
        at: UnixMs,
    ) -> Result<Position> {
        let Some(&name) = log.iter().find(|it| is_clearly_after(it.time, at)) else {
            return Ok(ENDLESS);
        };
        let late = self.usable(self.segment(name).await)?.and_then(|segment| {
            let time = |record| segment.time_of(record, name).unwrap_or_default();
            let mut records = segment.records.iter();
            (records.find(|it| is_clearly_after(time(it), at))).map(Record::position)
        });
        Ok(late.unwrap_or(name.start))
    }

    /// Where and when it was opened, if its archived log starts before the timeline `other` and has
    /// nothing of that. [`ENDLESS`] if its opening cannot be read.
    pub(crate) async fn passing_over(&self, other: Epoch) -> Result<Option<(Position, UnixMs)>> {
        let (mut starts_before, mut opening) = (false, None);
        for name in self.segments_from(Position(0)).await? {
            let Some(segment) = self.usable(self.segment(name).await)? else {
                break;
            };
            let mut records = segment.records.iter();
            if opening.is_none() {
                starts_before |= records.clone().any(|it| it.parent() < other);
                match records.clone().find(|it| it.lsn().epoch >= other) {
                    None => continue,
                    Some(it) if !starts_before || it.lsn().epoch < self.epoch => return Ok(None),
                    Some(it) => opening = Some(it.position()),
                }
            }
            let from = opening.unwrap_or(ENDLESS);
            let changed =
                records.find_map(|it| segment.time_of(it, name).filter(|_| it.position() >= from));
            let marks = segment.marks.iter().filter(|it| it.position > from);
            if let Some(time) = marks.map(|it| it.time).chain(changed).min() {
                return Ok(Some((from, time)));
            }
        }
        Ok(starts_before.then_some((ENDLESS, UnixMs::LATEST)))
    }

    /// Where its archived log starts, if all of that is known to be later than `at`.
    pub(super) async fn start_if_after(&self, at: UnixMs) -> Result<Option<Position>> {
        let Some(&name) = self.segments_from(Position(0)).await?.first() else {
            return Ok(None);
        };
        let began = self.usable(self.segment(name).await)?.and_then(|segment| {
            let changed = segment
                .records
                .iter()
                .find_map(|it| segment.time_of(it, name));
            segment.marks.iter().map(|it| it.time).chain(changed).min()
        });
        Ok((began > Some(at)).then_some(name.start))
    }
}
