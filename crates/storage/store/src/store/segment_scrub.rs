//! Reads the segments again, one part at a time, at the caller's pace.
//!
//! A damaged segment still serves what is left of it, and `segment_refill` makes up for the rest. It
//! is deleted by the same rule as any other. But it no longer stands in for other log.
//!
//! | what is wrong | in a segment written since the start | in an older one |
//! |---|---|---|
//! | A chunk, or an image that was whole at the start | the disk's fault | the disk's fault |
//! | The trailer is garbled, or an image never was whole | the disk's fault | damage, perhaps from a power cut |
//! | The trailer is blank | the disk's fault | no fault, since a crash may have cut it short. Its records are walked all the same |

use super::Store;
use super::segments::SegmentIo;
use crate::log::{Chunk, Segment};
use crate::routine::Io;
use crate::{Config, Damage, Finding, PAGE_BYTES, Position};

/// What is read of a segment in one step.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    /// With the number of them that are known to have been whole.
    Images(usize),
    Trailer,
    Chunk(u64, Chunk),
    /// Of a segment whose chunks are damaged or unknown: the records from there on.
    Records(Position),
    /// Of a damaged segment of images: those are written again.
    Rewrite,
}

impl Part {
    /// Returns the parts that follow from it.
    async fn read(self, segment: Segment, io: &Io, config: &Config) -> Result<Vec<Self>, Finding> {
        match self {
            Self::Images(known) => segment.check_images(io, config, known).await?,
            Self::Chunk(offset, chunk) => chunk.check(io, segment.file(config), offset).await?,
            Self::Records(_) | Self::Rewrite => {}
            Self::Trailer => {
                let chunks = segment.read_trailer(io, config).await?.chunks;
                return Ok(Vec::from_iter(
                    Chunk::with_offsets(&chunks).map(|(offset, chunk)| Self::Chunk(offset, chunk)),
                ));
            }
        }
        Ok(Vec::new())
    }
}

impl Store {
    /// Starts a pass over the segments that there are now.
    pub fn begin_segment_scrub(&mut self) {
        let first_parts = (self.segments.entries.iter()).map(|(&segment, entry)| {
            let images = entry.images.as_ref();
            (
                segment,
                images.map_or(Part::Trailer, |it| Part::Images(it.len())),
            )
        });
        self.segments.unscrubbed = first_parts.collect();
        self.segments.gaps.clear();
    }

    /// About how much the next [`Store::scrub_segment`] reads. `None` once the pass is over.
    pub fn segment_scrub_bytes(&self) -> Option<u64> {
        Some(match self.segments.unscrubbed.front()?.1 {
            Part::Images(known) => (known * PAGE_BYTES) as u64,
            Part::Trailer | Part::Rewrite => PAGE_BYTES as u64,
            Part::Records(_) => self.config.max_record_bytes(),
            Part::Chunk(_, chunk) => chunk.bytes as u64,
        })
    }

    /// Reads the next part. It is an operation on a segment, so none is deleted under it.
    pub fn scrub_segment(&mut self) {
        match self.segments.unscrubbed.front().copied() {
            Some((segment, Part::Records(at))) => self.walk_segment(segment, at),
            Some((segment, Part::Rewrite)) => {
                self.segments.unscrubbed.pop_front();
                self.refill_images(segment);
            }
            Some((segment, part)) => self.start_segment_io(move |io, config| async move {
                SegmentIo::Scrubbed(segment, part.read(segment, &io, &config).await)
            }),
            None => {}
        }
    }

    /// How many segments failed their last scrub.
    pub fn damaged_segments(&self) -> usize {
        let entries = self.segments.entries.values();
        entries.filter(|entry| entry.is_damaged).count()
    }

    /// Returns damage that is news.
    pub(super) fn part_scrubbed(
        &mut self,
        segment: Segment,
        read: Result<Vec<Part>, Finding>,
    ) -> Option<Finding> {
        let start = segment.start().max(Position::START);
        let remedy = match segment.is_of_images() {
            true => Some(Part::Rewrite),
            false => self
                .can_walk(segment, start)
                .then_some(Part::Records(start)),
        };
        let (queue, entries) = (&mut self.segments.unscrubbed, &mut self.segments.entries);
        let entry = entries.get_mut(&segment).expect("one operation at a time");
        let (_, part) = queue.pop_front().expect("it stays until it has been read");
        let mut finding = match read {
            Ok(parts) => {
                (parts.into_iter().rev()).for_each(|part| queue.push_front((segment, part)));
                // A read error may have passed.
                entry.is_damaged &= queue.front().is_some_and(|(next, _)| *next == segment);
                return None;
            }
            Err(finding) => finding,
        };
        queue.retain(|(other, _)| *other != segment);
        remedy
            .into_iter()
            .for_each(|it| queue.push_front((segment, it)));
        if matches!(part, Part::Trailer) && !entry.is_verified {
            match finding.damage {
                Damage::Blank => return None,
                Damage::Corrupt => finding.damage = Damage::Interrupted,
                _ => {}
            }
        }
        (!std::mem::replace(&mut entry.is_damaged, true)).then_some(finding)
    }
}
