use candor_store::{Epoch, Position};
use proptest::prelude::*;

use crate::format::{SegmentName, SetKind, SetName};
use crate::read::new_timeline;
use crate::rules::{Chain, Progress, anchors};
use crate::{UnixMs, uploader};

fn listings() -> impl Strategy<Value = (Vec<SetName>, Vec<SegmentName>)> {
    let kinds = [SetKind::Partial, SetKind::Holed, SetKind::Whole];
    let set =
        (0..40u64, 0..6u64, 0..9u64, 0..3usize).prop_map(move |(from, more, skew, kind)| SetName {
            from: Position(from),
            through: Position(from + more),
            time: UnixMs(from + skew),
            kind: kinds[kind],
        });
    let segment = (0..40u64, 1..8u64).prop_map(|(start, bytes)| SegmentName {
        start: Position(start),
        end: Position(start + bytes),
        time: UnixMs(start + bytes),
    });
    let sets = proptest::collection::btree_set(set, 0..8).prop_map(Vec::from_iter);
    (
        sets,
        proptest::collection::btree_set(segment, 0..30).prop_map(Vec::from_iter),
    )
}

fn yields(set: &SetName, segments: &[SegmentName], point: Position) -> bool {
    let is_there = |at| segments.iter().any(|it| it.holds(Position(at)));
    set.kind == SetKind::Whole && set.through <= point && (set.from.0..point.0).all(is_there)
}

proptest! {
    #[test]
    fn what_is_called_restorable_is((sets, segments) in listings()) {
        let progress = Progress::new(&sets, &segments, Position(0));
        let is_so = sets.iter().any(|set| yields(set, &segments, progress.end));
        prop_assert_eq!(progress.restorable(), is_so.then_some(progress.end));
    }

    #[test]
    fn no_point_from_the_anchor_on_is_lost((sets, segments) in listings(), cutoff in 0..50u64) {
        for anchor in anchors(&sets, &segments, UnixMs(cutoff)) {
            let kept_sets = Vec::from_iter(sets.iter().filter(|it| **it >= anchor));
            let kept = Vec::from_iter(segments.iter().copied().filter(|it| it.end > anchor.from));
            prop_assert!(sets.iter().all(|it| it.time.0 <= cutoff || kept_sets.contains(&it)));
            prop_assert!(Chain::new(&kept, anchor.from).end >= anchor.through);
            for point in (anchor.through.0..50).map(Position) {
                let before = sets.iter().any(|set| yields(set, &segments, point));
                prop_assert_eq!(before, kept_sets.iter().any(|set| yields(set, &kept, point)));
            }
        }
    }
}

#[test]
fn a_passive_uploads_if_one_is_up() {
    let without = |down: &'static [u32]| move |node| !down.contains(&node);
    assert_eq!(uploader(2, &[1, 3], without(&[])), Some(3));
    assert_eq!(uploader(3, &[1, 2], without(&[])), Some(1));
    assert_eq!(uploader(2, &[1, 3], without(&[3])), Some(1));
    assert_eq!(uploader(2, &[3], without(&[3])), Some(2));
}

#[test]
fn two_restores_after_a_rehearsal_get_different_timelines() {
    let at = |seconds: u64| UnixMs((1_800_000_000 + seconds) * 1000);
    let rehearsal = new_timeline(at(0), Epoch(7));
    let [first, second] = [60, 63].map(|it| new_timeline(at(it), rehearsal));
    assert!(first.starts_timeline(rehearsal) && second > first);
}
