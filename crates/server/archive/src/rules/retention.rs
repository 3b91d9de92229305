//! What pruning may remove.
//!
//! The *anchor* is a page set that yields the point at the cutoff. Every later point comes from it
//! or from a later set. So these can go: earlier sets, log that ends before the anchor starts,
//! earlier timelines, and packs that no remaining set names. A pack from after the cutoff stays, as
//! it may belong to a set that is being made.

use super::Chain;
use crate::UnixMs;
use crate::format::{SegmentName, SetKind, SetName};

/// The sets that could be the anchor, best first. Both lists are in order.
///
/// A set that lacks pages is none, since older objects may be the last source of those (I9).
pub(crate) fn anchors(
    sets: &[SetName],
    segments: &[SegmentName],
    cutoff: UnixMs,
) -> impl Iterator<Item = SetName> {
    sets.iter().rev().copied().filter(move |set| {
        // With clocks that differ, a set may be of a later time than one that follows it.
        let mut earlier = sets.iter().take_while(|other| *other <= set);
        set.kind == SetKind::Whole
            && earlier.all(|it| it.time <= cutoff)
            && (segments.iter()).all(|it| it.end > set.from || it.time <= cutoff)
            && Chain::new(segments, set.from).end >= set.through
    })
}
