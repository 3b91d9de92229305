//! A read error never shows that bytes are gone, so nothing else is written over them.

use std::ops::Range;
use std::time::Duration;

use candor_disk::{Fault, FileKind, Rule};
use candor_store::{Damage, Event, OpenMode, OpeningRetries, Position, Record, Store, StoreError};

use crate::harness::{Node, file};
use crate::tampering::BLOCK;

const SECOND: Duration = Duration::from_secs(1);

/// Until the script is cleared.
fn fail_reads(node: &Node, kind: FileKind, bytes: Range<u64>) {
    let rule = Rule::new(Fault::ReadError, file(kind));
    node.faulty().script(rule.touching(bytes).times(u64::MAX));
}

fn fail_block_of(node: &Node, position: Position) {
    fail_reads(node, FileKind::Log, position.0..position.0 + 1);
}

fn assert_ring_holds(node: &Node, records: &[Record]) {
    let ring = node.contents(FileKind::Log);
    for record in records {
        let found = &ring[record.position().0 as usize..];
        assert!(found.starts_with(record.bytes()), "{record:?} is spoiled");
    }
}

/// A copy with a checkpoint, and many small records before and after it.
fn with_small_records() -> Node {
    let mut node = Node::leader();
    for value in 1..=40 {
        node.edit(3, value);
        if value == 20 {
            node.save();
        }
    }
    assert_ne!(node.checkpoint().position.0 % BLOCK, 0);
    node
}

#[test]
fn adding_to_the_log_after_a_restart_needs_no_read_and_keeps_the_records_before() {
    for ends_at_checkpoint in [false, true] {
        let mut node = with_small_records();
        if ends_at_checkpoint {
            node.save();
        }
        node.restart();
        fail_reads(&node, FileKind::Log, 0..u64::MAX);
        node.open_epoch(2);
        assert_eq!(node.durable(), node.end().position);
        assert_ring_holds(&node, &node.history);
        node.faulty().clear_script();
        assert_eq!(node.findings(), []);
        node.assert_sound();
    }
}

/// Returns the copy, and the records from its hole on. The next one shares a block with the first.
fn with_an_island() -> (Node, Vec<Record>) {
    let mut node = with_small_records();
    let lost = node.history[node.history.len() - 5..].to_vec();
    node.flip_bit(FileKind::Log, lost[0].position().0);
    node.restart();
    assert_eq!(node.islands()[0].start, lost[1].position());
    assert_ne!(lost[1].position().0 % BLOCK, 0);
    fail_block_of(&node, lost[1].position());
    node.append(lost[0].clone()).unwrap();
    node.settle();
    assert_ring_holds(&node, &lost[1..]);
    assert!(node.durable() < node.end().position);
    (node, lost)
}

#[test]
fn filling_a_hole_waits_for_a_good_read_of_the_island_that_shares_its_block() {
    let (mut node, lost) = with_an_island();
    node.faulty().clear_script();
    assert!(node.wants_ticks());
    node.tick(SECOND);
    node.settle();
    assert_eq!(node.durable(), node.end().position);
    assert_ring_holds(&node, &lost);
}

#[test]
fn a_block_that_stays_unreadable_is_written_once_its_records_have_all_come() {
    let (mut node, lost) = with_an_island();
    for record in &lost[1..] {
        node.append(record.clone()).unwrap();
    }
    node.settle();
    assert_eq!(node.durable(), node.end().position);
    assert_ring_holds(&node, &node.history);
}

/// An old record that ends inside a block, and does not start in it.
fn straddling(node: &Node) -> usize {
    let straddles = |it: &Record| it.position().0 / BLOCK < it.end().position.0 / BLOCK;
    let old = node.history.iter().enumerate().skip(3);
    let (index, record) = old.take(4).find(|(_, it)| straddles(it)).unwrap();
    assert_ne!(record.end().position.0 % BLOCK, 0);
    index
}

fn mend(node: &mut Node, records: &[Record]) {
    node.mend_log(records[0].position(), records.to_vec())
        .unwrap();
    node.settle();
    assert!(matches!(node.events.last(), Some(Event::LogMended)));
}

#[test]
fn a_mend_that_cannot_read_its_edges_leaves_its_neighbours_alone() {
    let mut node = with_small_records();
    node.restart();
    fail_reads(&node, FileKind::Log, 0..u64::MAX);
    for record in node.history.clone() {
        if record.position().0 % 3 == 0 {
            mend(&mut node, &[record]);
        }
    }
    assert!(node.strikes(Fault::ReadError) > 0);
    assert_ring_holds(&node, &node.history);
}

#[test]
fn two_mends_in_a_row_fill_the_unreadable_block_between_them() {
    let mut node = with_small_records();
    node.restart();
    let (index, history) = (straddling(&node), node.history.clone());
    let boundary = history[index].end().position;
    node.flip_bit(FileKind::Log, boundary.0 - 1);
    fail_block_of(&node, boundary);
    mend(&mut node, &history[index..=index]);
    assert_eq!(node.harmed_files(), [FileKind::Log]);
    mend(&mut node, &history[index + 1..]);
    assert_ring_holds(&node, &history);
}

/// Returns the copy, and the records after its checkpoint, which it has taken again.
fn with_unreadable_checkpoint_block() -> (Node, usize) {
    let mut node = with_small_records();
    let (checkpoint, before) = (node.checkpoint().position, node.all_contents());
    fail_block_of(&node, checkpoint);
    node.restart();
    assert_eq!(node.end().position, checkpoint);
    assert!(node.unread().is_some());
    node.resume_checkpoints();
    let older = node
        .history
        .partition_point(|it| it.position() < checkpoint);
    for record in node.history.clone().split_off(older) {
        node.append(record).unwrap();
    }
    node.confirm_log_end();
    node.settle();
    assert!(node.needs_last_block() && node.all_contents() == before);
    (node, older)
}

#[test]
fn old_records_in_an_unreadable_last_block_come_back_from_a_peer() {
    let (mut node, older) = with_unreadable_checkpoint_block();
    let history = node.history.clone();
    mend(&mut node, &history[..older]);
    assert_eq!(node.durable(), node.end().position);
    assert_ring_holds(&node, &history);
}

#[test]
fn old_records_that_no_peer_has_do_not_stop_the_log_for_good() {
    let (mut node, older) = with_unreadable_checkpoint_block();
    node.give_up_last_block();
    node.commit_all();
    assert_eq!(node.durable(), node.end().position);
    assert_ring_holds(&node, &node.history[older..]);
    node.assert_serves_all_but(&[]);
}

#[test]
fn records_that_recovery_could_not_read_are_kept_until_the_end_is_confirmed() {
    let mut node = with_small_records();
    node.fill(3, 1);
    (41..45).for_each(|value| _ = node.edit(3, value));
    let hidden = node.history[node.history.len() - 5..].to_vec();
    fail_block_of(&node, hidden[4].position());
    node.restart();
    assert!(node.islands().is_empty() && node.end().position == hidden[0].position());
    node.append(hidden[0].clone()).unwrap();
    node.settle();
    assert_ring_holds(&node, &hidden);
    node.confirm_log_end();
    node.settle();
    assert_eq!(node.durable(), node.end().position);
}

#[test]
fn a_copy_that_may_save_no_root_writes_a_truncated_log_again() {
    let mut node = Node::leader();
    (4..8).for_each(|page| _ = node.fill(page, 2));
    let end = node.end();
    fail_reads(&node, FileKind::Root, 0..u64::MAX);
    node.reopen(OpenMode::Salvage).unwrap();
    node.commit_all();
    assert!(node.unread().is_some() && !node.is_recovering());
    node.truncate(FileKind::Log, 0);
    node.save_truncated_log();
    node.settle();
    node.faulty().clear_script();
    node.restart();
    assert_eq!(node.end(), end);
}

#[test]
fn a_root_or_map_that_cannot_be_read_is_not_replaced_and_is_read_again() {
    for kind in [FileKind::Root, FileKind::MapA] {
        let mut node = with_small_records();
        let (checkpoint, before) = (node.checkpoint(), node.contents(FileKind::Root));
        let maps = [FileKind::MapA, FileKind::MapB].map(|map| node.contents(map));
        fail_reads(&node, kind, 0..u64::MAX);
        node.reopen(OpenMode::Salvage).unwrap();
        assert_eq!(node.unread().map(|it| it.file), Some(file(kind)));
        node.commit_all();
        for seconds in 0..=10 {
            node.tick(seconds * SECOND);
            node.settle();
        }
        assert!(matches!(node.failure(), Some(StoreError::Unread(_))));
        assert!(node.contents(FileKind::Root) == before);
        assert!([FileKind::MapA, FileKind::MapB].map(|map| node.contents(map)) == maps);
        node.faulty().clear_script();
        node.restart();
        assert_eq!((node.checkpoint(), node.findings()), (checkpoint, vec![]));
    }
}

fn open(node: &Node, retries: &mut OpeningRetries, seconds: u32) -> Result<Store, StoreError> {
    let opening = Store::open(*node.config(), node.cache.clone(), OpenMode::Salvage);
    retries.judge(opening.finish(&*node.disk), seconds * SECOND)
}

#[test]
fn a_passing_read_error_does_not_empty_a_copy_but_a_lasting_one_does() {
    let (node, retries) = (Node::leader(), &mut OpeningRetries::default());
    let spoil = || [FileKind::Root, FileKind::Log].map(|kind| fail_reads(&node, kind, 0..u64::MAX));
    spoil();
    assert!(open(&node, retries, 0).is_err());
    node.faulty().clear_script();
    assert_eq!(open(&node, retries, 0).unwrap().end(), node.end());

    spoil();
    // A long pause between two errors counts for little.
    for seconds in [20, 100, 108] {
        assert!(open(&node, retries, seconds).is_err());
    }
    let emptied = open(&node, retries, 112).unwrap();
    assert_eq!(emptied.end().position, Position::START);
    assert!(emptied.unread().is_some());
}

#[test]
fn two_passing_read_errors_with_other_failures_between_are_not_a_lasting_one() {
    let (node, mut retries) = (Node::leader(), OpeningRetries::default());
    let mut opens_amid = |fault, seconds| {
        node.faulty().clear_script();
        (node.faulty()).script(Rule::new(fault, file(FileKind::Root)).times(u64::MAX));
        open(&node, &mut retries, seconds).is_ok()
    };
    assert!(!opens_amid(Fault::ReadError, 0) && !opens_amid(Fault::ReadError, 8));
    assert!(!opens_amid(Fault::SyncError, 10));
    assert!(
        [16, 24, 32]
            .into_iter()
            .all(|at| !opens_amid(Fault::ReadError, at))
    );
    assert!(opens_amid(Fault::ReadError, 40));
}

#[test]
fn read_errors_do_not_make_a_stray_root_pass_for_a_foreign_copy() {
    let mut node = Node::leader();
    let stranger = Node::leader_on(crate::harness::new_disk(0), crate::harness::config(2));
    node.replace(FileKind::Root, &stranger.contents(FileKind::Root));
    for kind in [FileKind::Pages, FileKind::Log, FileKind::MapA] {
        fail_reads(&node, kind, 0..u64::MAX);
    }
    let error = node.reopen(OpenMode::Salvage).unwrap_err();
    assert!(matches!(error, StoreError::Unread(it) if it.damage != Damage::Foreign));
    node.faulty().clear_script();
    node.reopen(OpenMode::Salvage).unwrap();
}
