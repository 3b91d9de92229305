//! Makes up for what a damaged segment has lost. That segment is never changed: records from any
//! source, or the images that memory still has, go into a new one beside it.

use std::ops::Range;

use super::Store;
use super::segments::SegmentIo;
use crate::log::{Epochs, Segment};
use crate::routine::Io;
use crate::{Config, Position, Record};

/// Any more are found again by the next pass.
const MAX_GAPS: usize = 64;

/// One step of a walk through a damaged segment's records.
pub(crate) struct Walked {
    pub log: Range<Position>,
    /// No segment has the record at its start.
    pub is_gap: bool,
}

/// `holders` are all the segments that should have the record at `at`.
async fn walk(
    io: &Io,
    config: &Config,
    epochs: &Epochs,
    holders: &[Segment],
    at: Position,
) -> Walked {
    let mut end = Position(u64::MAX);
    for segment in holders {
        let mut reached = at;
        for record in segment
            .read_records(io, config, at)
            .await
            .unwrap_or_default()
        {
            if record.lsn() == epochs.lsn(reached) {
                reached = record.end_position();
            }
        }
        if reached > at {
            return Walked {
                log: at..reached,
                is_gap: false,
            };
        }
    }
    for segment in holders {
        end = end.min(segment.next_record_after(io, config, at).await);
    }
    Walked {
        log: at..end,
        is_gap: true,
    }
}

impl Store {
    pub(super) fn walk_segment(&mut self, segment: Segment, at: Position) {
        let holders = Vec::from_iter(self.segments.of_log().filter(|it| it.holds(at)));
        let epochs = self.log.epochs.clone();
        self.start_segment_io(move |io, config| async move {
            SegmentIo::Walked(segment, walk(&io, &config, &epochs, &holders, at).await)
        });
    }

    /// Returns where the walk goes on, unless it is over.
    pub(super) fn note_walk(&mut self, segment: Segment, walked: Walked) -> Option<Position> {
        // What a crash has cut short is written again from the ring, if it is still needed.
        let is_cut_short =
            !self.segments.entries[&segment].is_damaged && walked.log.start >= self.rebuild_start();
        if walked.is_gap && !is_cut_short && self.segments.gaps.len() < MAX_GAPS {
            self.segments.gaps.push_back(walked.log.clone());
        }
        Some(walked.log.end).filter(|&it| self.can_walk(segment, it))
    }

    pub(super) fn can_walk(&self, segment: Segment, at: Position) -> bool {
        segment.holds(at) && (Position::START..self.applied().position).contains(&at)
    }

    /// Log that a damaged segment should have, and that no segment has. The scrubber finds it.
    pub fn take_segment_gap(&mut self) -> Option<Range<Position>> {
        // A segment may have been deleted since, and then the peers have let that log go too.
        loop {
            let gap = self.segments.gaps.pop_front()?;
            if self.segments.of_log().any(|it| it.holds(gap.start)) {
                return Some(gap);
            }
        }
    }

    /// Writes those of the `records` that are applied, and follow each other, to a new segment.
    pub fn refill_segment(&mut self, mut records: Vec<Record>) {
        let chained = records
            .windows(2)
            .take_while(|it| it[1].follows(&it[0].end()));
        records.truncate(1 + chained.count());
        records.truncate((records.iter().take_while(|it| self.has_applied(it.lsn()))).count());
        if let Some((first, last)) = records.first().zip(records.last()) {
            let segment = self.segments.name(first.position()..last.end_position());
            self.start_segment_io(move |io, config| async move {
                let written = segment.write_records(&io, &config, &records).await;
                SegmentIo::Refilled(segment, None, written.is_ok())
            });
        }
    }

    /// Writes again the images that only a damaged segment has.
    pub(super) fn refill_images(&mut self, damaged: Segment) {
        let images = self.segments.images_held_by(damaged);
        if images.is_empty() {
            return;
        }
        let segment = self.segments.name(damaged.end()..damaged.end());
        self.start_segment_io(move |io, config| async move {
            let written = segment.write_images(&io, &config, &images).await;
            SegmentIo::Refilled(segment, Some(images), written.is_ok())
        });
    }
}
