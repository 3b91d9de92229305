//! What is read of a map that is too large to read at every fault.

use candor_disk::FileKind;
use candor_store::{Epoch, LogPoint, Lsn, MapDraft, PageId, Position};

use crate::harness::*;

const MAP_FILES: [FileKind; 2] = [FileKind::MapA, FileKind::MapB];

/// Just started, with a map of 2 MB.
fn large_copy() -> Node {
    let (mut node, mut draft) = (Node::follower(), MapDraft::default());
    let last = Lsn {
        epoch: Epoch(1),
        position: Position::START + 1,
    };
    draft.observe(Lsn {
        position: Position::START,
        ..last
    });
    for page in 0..250_000 {
        draft.raise(PageId(page), Position::START + u64::from(page % 2));
    }
    let mut point = LogPoint {
        position: last.position + 4095,
        last,
        ..LogPoint::GENESIS
    };
    draft.vouch_for(&mut point);
    let image = draft.branch(
        point,
        Epoch(1 + Epoch::TIMELINE_GAP),
        node.config().identity,
        &[],
    );
    node.seed(image.unwrap()).unwrap();
    node.settle();
    node.restart();
    node
}

fn map_bytes_read(node: &mut Node) -> u64 {
    node.disk.reset();
    node.settle();
    MAP_FILES
        .map(|kind| node.disk.counts(kind).bytes_read)
        .iter()
        .sum()
}

#[test]
fn a_sweep_reads_only_the_new_part_of_a_large_map_and_finds_a_lost_write_there() {
    let mut node = large_copy();
    node.check_metadata();
    assert!(map_bytes_read(&mut node) > 1 << 20);

    MAP_FILES
        .into_iter()
        .for_each(|kind| node.lose_next_write(kind));
    node.save();
    node.check_recent_metadata();
    assert!(map_bytes_read(&mut node) < 64 << 10);
    assert!(MAP_FILES.contains(&node.findings()[0].file.kind));
}
