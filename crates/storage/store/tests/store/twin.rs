//! The log's twin: what it keeps, what it costs, and when it is left alone.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::{BLOCK_BYTES, Buffer, Disk, FileKind, MemoryDisk};
use candor_store::{
    Config, Event, MIN_TWIN_BYTES, OpenMode, PageId, Position, ReadId, SetAsideSnapshot, TwinPlan,
    TwinUse,
};

use crate::harness::*;

const SMALL: TwinPlan = TwinPlan {
    as_leader: TwinUse::Mirror,
    as_follower: TwinUse::Held,
    allowed_bytes: MIN_TWIN_BYTES,
    tolerated_bytes: MIN_TWIN_BYTES,
};

fn leader_on(seed: u64, as_leader: TwinUse) -> Node {
    let config = Config {
        has_twin: true,
        ..config(1)
    };
    let mut node = Node::leader_on(new_disk(seed), config);
    node.plan_twin(TwinPlan { as_leader, ..SMALL });
    node
}

fn leader() -> Node {
    leader_on(0, TwinUse::Mirror)
}

fn medium(node: &Node) -> &MemoryDisk {
    node.faulty().inner()
}

fn twin_bytes(node: &Node) -> Vec<u8> {
    let length = medium(node).length(file(FileKind::Twin)).unwrap();
    let read = medium(node).read_new(file(FileKind::Twin), 0, 1, length as usize);
    read.unwrap().0[0].to_vec()
}

/// Logs a record for each page, and returns a position in the middle of each.
fn fill_pages<const N: usize>(node: &mut Node, pages: [u32; N]) -> [Position; N] {
    pages.map(|page| node.fill(page, page as u8).position + 2 * BLOCK_BYTES as u64)
}

fn lose_block(node: &Node, kind: FileKind, at: Position) {
    let ring = match kind {
        FileKind::Twin => MIN_TWIN_BYTES,
        _ => node.config().log_bytes,
    };
    let zeros = [Arc::new(Buffer::zeroed(BLOCK_BYTES))];
    (medium(node).write(
        file(kind),
        (at.0 - at.0 % BLOCK_BYTES as u64) % ring,
        &zeros,
    ))
    .unwrap();
}

fn assert_restarts_whole(node: &mut Node) {
    let end = node.end();
    node.restart();
    assert_eq!(node.end(), end);
    node.assert_serves_all_but(&[]);
}

#[test]
fn a_log_that_is_destroyed_in_any_lap_of_the_twin_loses_nothing() {
    let mut node = leader();
    for epoch in 2..8 {
        for number in 0..130 {
            node.fill(number % 8, (epoch + number) as u8);
        }
        node.fill(9, epoch as u8);
        medium(&node).truncate(file(FileKind::Log), 0);
        assert_restarts_whole(&mut node);
        assert!(node.records_from_twin() > 0);
        node.plan_twin(SMALL);
        node.open_epoch(epoch);
    }
    assert!(node.end().position.0 > 2 * MIN_TWIN_BYTES);
    assert_eq!(twin_bytes(&node).len() as u64, MIN_TWIN_BYTES);
}

#[test]
fn log_and_twin_that_have_each_lost_other_writes_make_one_chain_and_mend_the_log() {
    let mut node = leader();
    let [first, second, third, _] = fill_pages(&mut node, [10, 11, 12, 13]);
    lose_block(&node, FileKind::Log, first);
    lose_block(&node, FileKind::Twin, second);
    lose_block(&node, FileKind::Log, third);
    assert_restarts_whole(&mut node);
    assert_eq!((node.records_from_twin(), node.findings()), (2, vec![]));
    medium(&node).remove(file(FileKind::Twin)).unwrap();
    assert_restarts_whole(&mut node);
}

#[test]
fn records_beyond_a_hole_in_both_files_form_one_island_that_peers_can_read() {
    let mut node = leader();
    let [hole, in_twin, in_log, _] = fill_pages(&mut node, [10, 11, 12, 13]);
    let beyond = node.history[node.history.len() - 3..].to_vec();
    for (kind, at) in [
        (FileKind::Log, hole),
        (FileKind::Twin, hole),
        (FileKind::Log, in_twin),
        (FileKind::Twin, in_log),
    ] {
        lose_block(&node, kind, at);
    }
    node.reopen(OpenMode::Existing).unwrap();
    let [island] = *node.islands() else {
        panic!("{:?}", node.islands());
    };
    assert_eq!(
        island.start..island.end,
        beyond[0].position()..beyond[2].end().position
    );
    for record in beyond {
        node.read_log(ReadId(1), record.position(), 1);
        node.settle();
        let Some(Event::LogRead(_, Ok(read))) = node.events.pop() else {
            panic!("{record:?} cannot be read");
        };
        assert_eq!(read[0].end(), record.end());
    }
}

#[test]
fn a_tail_that_was_cut_does_not_return_from_the_twin() {
    let mut node = leader();
    let mut successor = node.peer();
    let parting = node.end().position;
    for value in 1..4 {
        node.propose_edit(1, value);
    }
    node.settle();
    node.follow();
    node.cut(parting).unwrap();
    successor.open_epoch(2);
    node.feed(&successor.history[successor.history.len() - 1..]);
    node.reopen(OpenMode::Existing).unwrap();
    assert_eq!((node.end(), node.islands()), (successor.end(), &[][..]));
}

#[test]
fn an_older_log_with_a_tail_that_was_cut_gives_way_to_the_twins_commits() {
    let mut node = leader();
    let parting = node.end().position;
    node.propose_edit(1, 1);
    node.settle();
    let older = medium(&node).read_new(file(FileKind::Log), 0, 1, 1 << 20);
    node.follow();
    node.cut(parting).unwrap();
    node.open_epoch(2);
    node.fill(1, 2);
    let older = [Arc::new(older.unwrap().0.remove(0))];
    medium(&node).write(file(FileKind::Log), 0, &older).unwrap();
    assert_restarts_whole(&mut node);
}

#[test]
fn a_twin_that_is_synced_alone_costs_one_sync_a_commit_and_outlasts_power_cuts() {
    let mut supplied = 0;
    for seed in 0..20 {
        let mut node = leader_on(seed, TwinUse::SyncedAlone);
        fill_pages(&mut node, [10, 11]);
        node.save();
        node.disk.reset();
        fill_pages(&mut node, [12, 13, 14]);
        // The twin counts as log here.
        let counts = node.disk.counts(FileKind::Log);
        assert_eq!((counts.writes, counts.syncs), (6, 3));
        node.faulty().power_cut().unwrap();
        assert_restarts_whole(&mut node);
        assert_eq!(node.findings(), []);
        supplied += node.records_from_twin();
    }
    assert!(supplied > 0);
}

#[test]
fn a_record_that_the_twin_has_refused_is_saved_twice_only_by_a_checkpoint() {
    let mut node = leader_on(0, TwinUse::SyncedAlone);
    node.propose_edit(1, 1);
    let end = node.end().position;
    while let Some(Event::Io(id, request)) = node.poll() {
        // The disk is full, but the log has its blocks.
        let is_twin = request.file().kind == FileKind::Twin;
        let full = MemoryDisk::new();
        full.set_capacity(Some(0));
        let result = request.run(if is_twin { &full } else { &*node.disk });
        node.complete(id, result);
    }
    assert!(node.durable() == end && node.saved_twice() < end);
    node.faulty().power_cut().unwrap();
    node.commit_all();
    assert!(node.saved_twice() >= end);
    medium(&node).remove(file(FileKind::Twin)).unwrap();
    assert_restarts_whole(&mut node);
    assert_eq!(node.findings(), []);
}

#[test]
fn a_twin_is_left_alone_until_the_log_is_known_to_be_current() {
    let mut node = leader();
    let [lost, _] = fill_pages(&mut node, [10, 11]);
    let missing = node.history[node.history.len() - 2].clone();
    for kind in [FileKind::Log, FileKind::Twin] {
        lose_block(&node, kind, lost);
    }
    node.reopen(OpenMode::Existing).unwrap();
    let before = twin_bytes(&node);
    node.note_harmed_twin();
    node.feed(&[missing]);
    node.save();
    assert!(twin_bytes(&node) == before);
}

#[test]
fn zeroing_spares_the_log_since_the_checkpoint_and_then_takes_that_too() {
    let has = |node: &Node, value| (twin_bytes(node).chunks(64)).any(|it| it == [value; 64]);
    let (mut node, mut now) = (leader(), Duration::ZERO);
    let mut run_an_hour = |node: &mut Node| {
        for _ in 0..100 {
            now += Duration::from_secs(40);
            node.zero_old_log(now, Position(0));
            node.patrol_twin(now);
            node.settle();
        }
    };
    node.fill(10, 1);
    node.fill(11, 3);
    node.save();
    node.propose(|pages| pages.overwrite(PageId(12)).map(|it| it.fill(2)))
        .unwrap();
    run_an_hour(&mut node);
    run_an_hour(&mut node);
    assert_eq!([1, 2].map(|value| has(&node, value)), [false, true]);
    node.commit_all();
    node.save();
    run_an_hour(&mut node);
    run_an_hour(&mut node);
    assert!(twin_bytes(&node).iter().all(|&byte| byte == 0));
}

#[test]
fn a_set_aside_copy_has_the_pages_that_only_its_twin_has() {
    let mut node = leader();
    let version = node.fill(10, 1);
    for kind in [FileKind::Log, FileKind::Pages] {
        medium(&node).truncate(file(kind), 0);
    }
    let snapshot = SetAsideSnapshot::open(*node.config()).finish(medium(&node));
    let read = snapshot
        .unwrap()
        .read(vec![PageId(10)])
        .finish(medium(&node));
    assert_eq!(read.unwrap()[0].as_ref().unwrap().version(), version);
}
