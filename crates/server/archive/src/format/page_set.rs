//! A page set says, for every page of a database, which version the archive has and where:
//!
//! ```text
//! manifest -> the index of one range of pages -> the page
//! ```
//!
//! Indexes and pages are blocks in *packs*. A set shares with the one before it all that has not
//! changed, and yet names everything itself, so no read ever follows a chain of sets. The indexes
//! are the archive's flush map, and comparing them with a copy's finds the pages to upload.

use std::collections::BTreeMap;

use candor_store::{LogPoint, Lsn, MAX_PAGES, PAGE_BYTES, PageId, Position};
use serde::{Deserialize, Serialize};

use super::seal::OVERHEAD_BYTES;
use super::{PackName, SetName};
use crate::Flaw;

/// 64 MiB of pages. Their index takes 60 KB at most.
pub(crate) const RANGE_PAGES: u32 = 4096;
pub(crate) const PAGE_BLOCK_BYTES: u32 = (PAGE_BYTES + OVERHEAD_BYTES) as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Location {
    /// A key of [`Manifest::packs`].
    pub pack: u32,
    pub offset: u32,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub name: PackName,
    pub bytes: u32,
    /// How much of it the set uses.
    pub live_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub from: LogPoint,
    /// The records that opened an epoch, up to the set's `through`.
    pub epochs: Vec<Lsn>,
    pub packs: BTreeMap<u32, Pack>,
    /// By the number of the range.
    pub indexes: BTreeMap<u32, Location>,
    /// The pages that no copy could supply, with the versions that they should have.
    pub lacking: BTreeMap<PageId, Position>,
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        super::encode(self)
    }

    pub fn decode(bytes: &[u8], name: SetName) -> Result<Self, Flaw> {
        let manifest: Self = super::decode(bytes)?;
        let rises = |[one, next]: &[Lsn; 2]| one.epoch < next.epoch && one.position < next.position;
        let is_sound = manifest.from.position == name.from
            && manifest.epochs.array_windows().all(rises)
            && (manifest.indexes.keys()).all(|&range| range < MAX_PAGES / RANGE_PAGES)
            && manifest.lacking.keys().all(|page| page.0 < MAX_PAGES);
        is_sound.then_some(manifest).ok_or(Flaw::Inconsistent)
    }

    pub fn version(&self, position: Position) -> Lsn {
        let after = self.epochs.partition_point(|it| it.position <= position);
        let epoch = self.epochs[..after].last().unwrap_or(&Lsn::NEVER).epoch;
        Lsn { epoch, position }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stored {
    pub version: Position,
    pub at: Location,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Index(pub BTreeMap<PageId, Stored>);

/// Adjacent pages that share a version and lie in a row, as the pages of a body do.
#[derive(Serialize, Deserialize)]
struct Span {
    /// Pages skipped since the last span.
    gap: u32,
    pages: u32,
    version: Position,
    pack: u32,
    offset: u32,
}

impl Index {
    pub fn encode(&self, range: u32) -> Vec<u8> {
        let (mut spans, mut end) = (Vec::<Span>::new(), range * RANGE_PAGES);
        for (page, &Stored { version, at }) in &self.0 {
            let goes_on = |last: &Span| {
                (last.version, last.pack, end) == (version, at.pack, page.0)
                    && at.offset.checked_sub(last.offset) == Some(last.pages * PAGE_BLOCK_BYTES)
            };
            match spans.last_mut() {
                Some(last) if goes_on(last) => last.pages += 1,
                _ => spans.push(Span {
                    gap: page.0 - end,
                    pages: 1,
                    version,
                    pack: at.pack,
                    offset: at.offset,
                }),
            }
            end = page.0 + 1;
        }
        super::encode(&spans)
    }

    pub fn decode(bytes: &[u8], range: u32) -> Result<Self, Flaw> {
        let spans: Vec<Span> = super::decode(bytes)?;
        Self::from_spans(&spans, range).ok_or(Flaw::Inconsistent)
    }

    fn from_spans(spans: &[Span], range: u32) -> Option<Self> {
        let (mut pages, mut end) = (Vec::new(), 0u32);
        for span in spans {
            let first = end.checked_add(span.gap)?;
            end = (first.checked_add(span.pages)).filter(|&end| end <= RANGE_PAGES)?;
            for number in 0..span.pages {
                let at = Location {
                    pack: span.pack,
                    offset: span.offset.checked_add(number * PAGE_BLOCK_BYTES)?,
                    bytes: PAGE_BLOCK_BYTES,
                };
                let (page, version) = (PageId(range * RANGE_PAGES + first + number), span.version);
                pages.push((page, Stored { version, at }));
            }
        }
        Some(Self(pages.into_iter().collect()))
    }
}
