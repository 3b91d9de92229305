//! A misdirected write has two victims: the place that it missed, and the place that it hit.

use candor_disk::{Fault, FileId, FileKind, Rule};
use candor_store::{Damage, Lsn, PageFault, PageId, Position};

use crate::harness::{Node, config, fault, file, finding};
use crate::tampering::ODD_ROOT;

/// Sends a write of page 3 astray. Returns the fault of that first victim.
fn misdirect(node: &mut Node, victim: FileId, offset: u64) -> PageFault {
    let found = node.version(PageId(3));
    (node.faulty()).script(Rule::misdirect(file(FileKind::Pages), victim, offset));
    // A whole page is written at the next tick, so no checkpoint covers the damage up.
    let expected = node.fill(3, 1);
    node.tick(Default::default());
    node.settle();
    assert_eq!(node.strikes(Fault::Misdirect), 1);
    fault(3, expected, Damage::Stale { found })
}

#[test]
fn both_victims_are_caught_in_the_page_file() {
    let mut node = Node::leader();
    let first = misdirect(&mut node, file(FileKind::Pages), PageId(6).offset());
    assert_eq!(node.harmed_pages(), [3, 6]);
    node.assert_catches(&first);
    node.assert_catches(&fault(6, node.version(PageId(6)), Damage::Misplaced));
    node.assert_repairs(&[3, 6]);
}

#[test]
fn a_write_that_lands_across_two_pages_has_three_victims() {
    let mut node = Node::leader();
    let first = misdirect(&mut node, file(FileKind::Pages), PageId(5).offset() + 8192);
    assert_eq!(node.harmed_pages(), [3, 5, 6]);
    node.assert_catches(&first);
    for page in [5, 6] {
        node.assert_catches(&fault(page, node.version(PageId(page)), Damage::Corrupt));
    }
    node.assert_repairs(&[3, 5, 6]);
}

#[test]
fn a_second_victim_in_another_database_is_caught_under_the_same_page_number() {
    let mut node = Node::leader();
    let mut other = Node::leader_on(node.disk.clone(), config(2));
    // Only the identity tells the two apart: the page number and the version are the same.
    let expected = other.fill(3, 2);
    other.save();
    let victim = config(2).file(FileKind::Pages);
    let first = misdirect(&mut node, victim, PageId(3).offset());
    assert_eq!(first.expected, expected);
    assert_eq!([node.harmed_pages(), other.harmed_pages()], [[3], [3]]);

    node.assert_catches(&first);
    other.assert_catches(&PageFault {
        file: victim,
        ..fault(3, expected, Damage::Foreign)
    });
    node.assert_repairs(&[3]);
    other.assert_repairs(&[3]);
}

#[test]
fn a_second_victim_that_was_never_written_is_found_and_wiped() {
    for victim in [10, 20] {
        let mut node = Node::leader();
        node.fill(12, 1);
        node.save();
        let first = misdirect(&mut node, file(FileKind::Pages), PageId(victim).offset());
        assert_eq!(node.harmed_pages(), [3, victim]);
        assert!(node.get(victim).unwrap().iter().all(|&byte| byte == 0));

        node.cache.clear();
        let second = fault(victim, Lsn::NEVER, Damage::Misplaced);
        assert_eq!(node.full_check().bad_pages, [first, second]);
        assert_eq!(node.harmed_pages(), [3]);
        node.assert_repairs(&[3]);
    }
}

fn check_with_second_victim(kind: FileKind, offset: u64) -> (Node, PageFault) {
    let mut node = Node::leader();
    let first = misdirect(&mut node, file(kind), offset);
    assert_eq!(node.harmed_files(), [FileKind::Pages, kind]);
    node.cache.clear();
    let report = node.full_check();
    assert_eq!(report.bad_pages, std::slice::from_ref(&first));
    assert_eq!(report.findings, [finding(kind, offset, Damage::Misplaced)]);
    (node, first)
}

#[test]
fn a_second_victim_in_the_log_is_found() {
    let (mut node, _) = check_with_second_victim(FileKind::Log, Position::START.0);
    node.assert_serves_all_but(&[3]);
    node.lap_the_ring(0);
    node.assert_repairs(&[3]);
    assert_eq!(node.harmed_files(), []);
}

#[test]
fn a_second_victim_in_the_map_is_found_and_the_map_written_afresh() {
    let (mut node, first) = check_with_second_victim(FileKind::MapA, 0);
    node.restart();
    assert_eq!(node.findings(), []);
    node.assert_catches(&first);
    node.assert_repairs(&[3]);
}

#[test]
fn a_second_victim_in_the_root_is_found_and_the_root_written_afresh() {
    let (mut node, first) = check_with_second_victim(FileKind::Root, ODD_ROOT);
    let checkpoint = node.checkpoint();
    assert_eq!(checkpoint, node.applied());
    node.restart();
    assert_eq!(node.checkpoint(), checkpoint);
    node.assert_catches(&first);
    node.assert_repairs(&[3]);
    node.restart();
    assert_eq!(node.findings(), []);
}

#[test]
fn a_second_victim_in_the_map_or_root_is_reported_at_a_restart() {
    for (kind, offset) in [(FileKind::MapA, 0), (FileKind::Root, ODD_ROOT)] {
        let mut node = Node::leader();
        misdirect(&mut node, file(kind), offset);
        assert_eq!(node.harmed_files(), [FileKind::Pages, kind]);
        node.restart();
        assert_eq!(node.findings(), [finding(kind, offset, Damage::Misplaced)]);
        node.assert_sound();
        assert_eq!(node.harmed_pages(), []);
    }
}
