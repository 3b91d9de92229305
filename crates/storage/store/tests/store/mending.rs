//! Holes in the retained log are filled with records from anywhere, if they are this log's (I5).

use candor_disk::{FileKind, Request};
use candor_store::{Event, MIN_LOG_BYTES, Record};

use crate::harness::{Node, file};

fn spoil(node: &mut Node, record: &Record) {
    for position in [record.position().0, record.end().position.0 - 1] {
        let rot = node
            .faulty()
            .flip_bit_at(file(FileKind::Log), position % MIN_LOG_BYTES);
        rot.unwrap();
    }
    assert_eq!(node.full_check().findings.len(), 1);
}

fn assert_mends(node: &mut Node, record: Record) {
    spoil(node, &record);
    let end = record.end().position;
    assert_eq!(node.mend_log(record.position(), vec![record]), Some(end));
    node.settle();
    assert!(matches!(node.events.last(), Some(Event::LogMended)));
    assert_eq!(node.harmed_files(), []);
    node.edit(1, 1);
    node.assert_sound();
}

#[test]
fn a_hole_is_filled_without_harm_to_the_records_that_share_its_blocks() {
    let mut node = Node::leader();
    let record = node.history[4].clone();
    assert_mends(&mut node, record);
}

#[test]
fn a_hole_in_the_last_block_is_filled_and_the_log_goes_on_from_there() {
    let mut node = Node::leader();
    node.edit(3, 1);
    let record = node.history.last().unwrap().clone();
    assert_mends(&mut node, record);
}

#[test]
fn a_hole_across_the_wrap_of_the_ring_is_filled() {
    let mut node = Node::leader();
    node.lap_the_ring(0);
    let wraps = |it: &&Record| (it.position().0..it.end().position.0).contains(&MIN_LOG_BYTES);
    let record = node.history.iter().find(wraps).unwrap().clone();
    assert_mends(&mut node, record);
}

#[test]
fn records_of_another_place_or_epoch_or_not_yet_applied_are_not_taken() {
    let mut node = Node::leader();
    let mut rival = node.peer();
    rival.open_epoch(2);
    let from = node.end().position;
    node.edit(3, 1);
    assert_eq!(rival.history[0].position(), from);
    assert_eq!(node.mend_log(from, rival.history), None);

    let [first, _, third] = [2, 3, 4].map(|at| node.history[at].clone());
    assert_eq!(node.mend_log(first.position(), vec![third.clone()]), None);
    node.propose_edit(3, 2);
    let open = node.history.last().unwrap().clone();
    assert_eq!(node.mend_log(open.position(), vec![open]), None);

    let end = first.end().position;
    assert_eq!(
        node.mend_log(first.position(), vec![first, third]),
        Some(end)
    );
    node.commit_all();
    node.assert_sound();
}

#[test]
fn a_mend_whose_place_the_ring_has_reused_writes_nothing() {
    let mut node = Node::leader();
    let record = node.history[4].clone();
    node.lap_the_ring(0);
    let before = node.contents(FileKind::Log);
    node.mend_log(record.position(), vec![record]);
    node.settle();
    assert!(node.contents(FileKind::Log) == before);
}

#[test]
fn the_log_is_not_written_while_a_mend_is_under_way() {
    let mut node = Node::leader();
    node.edit(3, 1);
    let record = node.history.last().unwrap().clone();
    node.mend_log(record.position(), vec![record]).unwrap();
    let held = node.settle_but(|request| matches!(request, Request::Write { .. }));
    let durable = node.durable();
    node.propose_edit(3, 2);
    node.settle();
    assert_eq!((held.len(), node.durable()), (1, durable));
    node.release(held);
    node.commit_all();
    node.restart();
    node.assert_sound();
}
