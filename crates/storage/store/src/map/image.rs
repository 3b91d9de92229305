//! The flush map in pieces of bounded size, for a file or for a peer.

use std::collections::BTreeSet;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::FlushMap;
use crate::log::{EpochId, EpochStart};
use crate::page::Fingerprint;
use crate::{Damage, LogPoint, Lsn, MAX_JOB_PAGES, MAX_PAGES, PageId, Position};

/// About 128 KiB on disk, and twice that in memory.
const SPANS_PER_PART: usize = 1 << 14;
/// Their fingerprints take another 128 KiB.
const PAGES_PER_PART: usize = 1 << 15;

/// Beyond reach, and yet leaves room for the log to go on.
const MAX_POSITION: Position = Position(u64::MAX / 2);

/// The flush map as it was at one committed point.
#[derive(Clone)]
pub struct MapImage {
    pub(crate) map: FlushMap,
    pub(crate) point: LogPoint,
    /// Pages that this copy's disk may not hold at that version.
    pub(crate) pending: RoaringBitmap,
    /// Other pages that were repaired or seeded, and have not been read back since.
    pub(crate) unconfirmed: RoaringBitmap,
}

/// Adjacent pages that share a version, as the pages of a body do.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Span {
    /// Pages skipped since the last span of this part.
    gap: u32,
    pages: u32,
    version: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Close {
    point: LogPoint,
    new_epochs: Vec<EpochStart>,
    pending: RoaringBitmap,
    unconfirmed: RoaringBitmap,
}

/// Only the last part of a snapshot or delta closes. Earlier releases wrote only the first two.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Ending {
    Open,
    Closed(Close),
    ClosedWithIds(Close, Vec<EpochId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapPart {
    spans: Vec<Span>,
    ending: Ending,
    /// One for each page of the spans. Earlier releases wrote none, and pass over them, so this
    /// must stay the last field.
    fingerprints: Vec<Fingerprint>,
}

impl MapPart {
    pub fn is_last(&self) -> bool {
        !matches!(self.ending, Ending::Open)
    }
}

impl MapImage {
    pub(crate) fn genesis() -> Self {
        Self {
            map: FlushMap::default(),
            point: LogPoint::GENESIS,
            pending: RoaringBitmap::new(),
            unconfirmed: RoaringBitmap::new(),
        }
    }

    pub fn point(&self) -> LogPoint {
        self.point
    }

    /// Whether that record is one of those that led to this map.
    pub fn includes(&self, record: Lsn) -> bool {
        record.position < self.point.position && self.map.epochs.lsn(record.position) == record
    }

    pub fn into_parts(self) -> MapParts {
        MapParts {
            image: self,
            only: None,
            since: Position(0),
            next: Some(PageId(0)),
        }
    }

    /// Only the pages that `changed` after `since`.
    pub(crate) fn into_delta(self, since: Position, changed: BTreeSet<PageId>) -> MapParts {
        MapParts {
            only: Some(changed),
            since,
            ..self.into_parts()
        }
    }
}

pub struct MapParts {
    image: MapImage,
    only: Option<BTreeSet<PageId>>,
    since: Position,
    next: Option<PageId>,
}

impl Iterator for MapParts {
    type Item = MapPart;

    fn next(&mut self) -> Option<MapPart> {
        let (first, map) = (self.next?, &self.image.map);
        let mut part;
        (part, self.next) = match &self.only {
            Some(pages) => pack(map, pages.range(first..).map(|&it| (it, map.position(it)))),
            None => pack(map, map.entries(first)),
        };
        let close = self.next.is_none().then(|| Close {
            point: self.image.point,
            new_epochs: map.epochs.since(self.since).to_vec(),
            pending: std::mem::take(&mut self.image.pending),
            unconfirmed: std::mem::take(&mut self.image.unconfirmed),
        });
        part.ending = match (close, map.epochs.ids_since(self.since)) {
            (None, _) => Ending::Open,
            (Some(close), []) => Ending::Closed(close),
            (Some(close), ids) => Ending::ClosedWithIds(close, ids.to_vec()),
        };
        Some(part)
    }
}

/// One open part, and the first page that did not fit.
fn pack(
    map: &FlushMap,
    entries: impl Iterator<Item = (PageId, Position)>,
) -> (MapPart, Option<PageId>) {
    let mut part = MapPart {
        spans: Vec::new(),
        ending: Ending::Open,
        fingerprints: Vec::new(),
    };
    let mut end = 0;
    for (page, version) in entries {
        if part.spans.len() == SPANS_PER_PART || part.fingerprints.len() == PAGES_PER_PART {
            return (part, Some(page));
        }
        match part.spans.last_mut() {
            Some(last) if page.0 == end && last.version == version => last.pages += 1,
            _ => part.spans.push(Span {
                gap: page.0 - end,
                pages: 1,
                version,
            }),
        }
        part.fingerprints.push(map.fingerprint(page));
        end = page.0 + 1;
    }
    (part, None)
}

/// Puts a snapshot and the deltas after it back together, checking each against its digest.
#[derive(Default)]
pub struct MapBuilder {
    map: FlushMap,
    /// The end of the last snapshot or delta that was whole.
    closed: Option<Close>,
    /// A delta is applied only once it is whole, so that damage leaves the checkpoint before it.
    staged: Vec<(Vec<Span>, Vec<Fingerprint>)>,
    newest_version: Position,
}

impl MapBuilder {
    pub fn add(&mut self, part: MapPart) -> Result<(), Damage> {
        let (close, ids) = match part.ending {
            Ending::Open => (None, Vec::new()),
            Ending::Closed(close) => (Some(close), Vec::new()),
            Ending::ClosedWithIds(close, ids) => (Some(close), ids),
        };
        self.staged.push((part.spans, part.fingerprints));
        if self.closed.is_some() && close.is_none() {
            return Ok(());
        }
        self.closed = None;
        for (spans, fingerprints) in std::mem::take(&mut self.staged) {
            self.apply(&spans, fingerprints).ok_or(Damage::Corrupt)?;
        }
        let Some(close) = close else {
            return Ok(());
        };
        let in_order = close
            .new_epochs
            .iter()
            .all(|&start| self.map.epochs.push(start))
            && ids.into_iter().all(|id| self.map.epochs.push_id(id));
        let in_range = close.pending.max().max(close.unconfirmed.max()) < Some(MAX_PAGES)
            && close.point.position.max(close.point.last.position) <= MAX_POSITION;
        let last = close.point.last;
        let agrees = in_range
            && self.map.digest() == close.point.digest
            && self.newest_version <= last.position
            && last.position < close.point.position
            && self.map.epochs.lsn(last.position) == last
            && self.map.epochs.since(last.position + 1).is_empty();
        if !(in_order && agrees) {
            return Err(Damage::Corrupt);
        }
        self.closed = Some(close);
        Ok(())
    }

    fn apply(&mut self, spans: &[Span], fingerprints: Vec<Fingerprint>) -> Option<()> {
        let (mut end, mut fingerprints) = (0u32, fingerprints.into_iter());
        for span in spans {
            // A version is one record's, so a few bytes cannot make us fill a gigabyte.
            if span.pages as usize > MAX_JOB_PAGES {
                return None;
            }
            let first = end.checked_add(span.gap)?;
            end = first
                .checked_add(span.pages)
                .filter(|&end| end <= MAX_PAGES)?;
            self.newest_version = self.newest_version.max(span.version);
            self.map
                .set_run(first..end, span.version, &mut fingerprints);
        }
        Some(())
    }

    /// The map at the last point that was reached whole.
    pub fn finish(self) -> Option<MapImage> {
        let close = self.closed?;
        Some(MapImage {
            map: self.map,
            point: close.point,
            pending: close.pending,
            unconfirmed: close.unconfirmed,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(gap: u32, pages: u32) -> Result<FlushMap, Damage> {
        let (mut builder, version) = (MapBuilder::default(), Position::START);
        let (spans, ending) = (
            vec![Span {
                gap,
                pages,
                version,
            }],
            Ending::Open,
        );
        let fingerprints = Vec::new();
        builder
            .add(MapPart {
                spans,
                ending,
                fingerprints,
            })
            .map(|()| builder.map)
    }

    #[test]
    fn a_map_at_the_very_end_of_all_positions_is_refused() {
        let mut image = MapImage::genesis();
        image.point.position = Position(u64::MAX);
        let part = image.into_parts().next().unwrap();
        assert_eq!(MapBuilder::default().add(part), Err(Damage::Corrupt));
    }

    #[test]
    fn a_map_with_a_version_from_beyond_its_own_point_is_refused() {
        let mut image = MapImage::genesis();
        image
            .map
            .set(PageId(1), Position::START + 64, Fingerprint::UNKNOWN);
        image.point.digest = image.map.digest();
        let part = image.into_parts().next().unwrap();
        assert_eq!(MapBuilder::default().add(part), Err(Damage::Corrupt));
    }

    #[test]
    fn a_map_with_an_epoch_that_began_after_its_last_record_is_refused() {
        let mut image = MapImage::genesis();
        let (epoch, position) = (crate::Epoch(2), Position::START);
        image.map.epochs.push(EpochStart { epoch, position });
        image.point.position = position + 4096;
        let part = image.into_parts().next().unwrap();
        assert_eq!(MapBuilder::default().add(part), Err(Damage::Corrupt));
    }

    #[test]
    fn a_span_longer_than_any_record_is_refused() {
        assert!(add(0, MAX_JOB_PAGES as u32).is_ok());
        assert_eq!(
            add(0, MAX_JOB_PAGES as u32 + 1).err(),
            Some(Damage::Corrupt)
        );
    }

    #[test]
    fn entries_are_found_beyond_a_gap_and_within_the_range_only() {
        let map = add(MAX_PAGES - 4097, 3).unwrap();
        let pages =
            |range| Vec::from_iter(map.entries_in(range).map(|(page, _)| MAX_PAGES - page.0));
        assert_eq!(pages(0..u32::MAX), [4097, 4096, 4095]);
        assert_eq!(pages(MAX_PAGES - 4096..MAX_PAGES - 4095), [4096]);
    }
}
