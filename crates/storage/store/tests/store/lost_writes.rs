//! Writes that the disk acknowledged and never made, or made too late.

use candor_disk::{Fault, FileKind, Filter, Rule};
use candor_store::sabotage::Sabotage;
use candor_store::{Damage, Epoch, LogError, OpenMode, PageFault, PageId};

use crate::harness::{Node, bytes_of, fault, file, finding};
use crate::tampering::BLOCK;

fn lose_in_a_row(count: u8) -> (Node, PageFault) {
    let mut node = Node::leader();
    let found = node.version(PageId(3));
    for value in 1..=count {
        node.make_stale(3, value);
    }
    assert_eq!(node.strikes(Fault::Drop), u64::from(count));
    assert_eq!(node.harmed_pages(), [3]);
    let stale = fault(3, node.version(PageId(3)), Damage::Stale { found });
    (node, stale)
}

#[test]
fn one_to_eight_lost_writes_in_a_row_are_caught() {
    for count in 1..=8 {
        let (mut node, stale) = lose_in_a_row(count);
        node.assert_catches(&stale);
        node.edit(4, 1);
        node.assert_repairs(&[3]);
    }
}

#[test]
fn one_to_eight_lost_writes_in_a_row_are_caught_after_a_restart() {
    for count in 1..=8 {
        let (mut node, stale) = lose_in_a_row(count);
        node.restart();
        node.assert_catches(&stale);
        node.assert_repairs(&[3]);
    }
}

#[test]
fn without_the_version_check_lost_writes_give_wrong_answers() {
    for count in 1..=8 {
        let (mut node, _) = lose_in_a_row(count);
        Sabotage::set(Some(Sabotage::NoVersionCheck));
        let served = node.get_from_disk(3);
        let report = node.full_check();
        Sabotage::set(None);
        assert!(served.unwrap() != node.model[&3]);
        assert_eq!((report.bad_pages, node.faults()), (vec![], vec![]));
    }
}

#[test]
fn a_page_lost_with_its_map_entry_is_rebuilt_from_the_log() {
    let mut node = Node::leader();
    // A later delta lands, so that the file does not simply end early.
    node.lose_next_write(FileKind::MapA);
    let version = node.make_stale(3, 1).expected;
    node.edit(4, 2);
    node.save();
    assert_eq!(node.harmed_files(), [FileKind::Pages, FileKind::MapA]);

    node.restart();
    let lost_delta = finding(FileKind::MapA, BLOCK, Damage::Blank);
    assert_eq!(node.findings(), [lost_delta]);
    assert_eq!(node.version(PageId(3)), version);
    node.assert_sound();
    assert_eq!(node.harmed_pages(), []);
    node.restart();
    assert_eq!(node.findings(), []);
}

#[test]
fn a_page_lost_with_its_map_entry_and_root_is_rebuilt_from_the_log() {
    let mut node = Node::leader();
    let before = (node.all_contents(), node.checkpoint());
    node.lose_next_write(FileKind::MapA);
    node.lose_next_write(FileKind::Root);
    let version = node.make_stale(3, 1).expected;
    let lost = [FileKind::Pages, FileKind::MapA, FileKind::Root];
    assert_eq!(node.harmed_files(), lost);
    // The three agree with each other, so only the log can tell.
    for kind in lost {
        assert!(node.contents(kind) == before.0[kind.index()]);
    }

    node.restart();
    assert_eq!(node.checkpoint(), before.1);
    assert_eq!(node.version(PageId(3)), version);
    assert!(node.get_from_disk(3).unwrap() == node.model[&3]);
    node.assert_sound();
    assert_eq!(node.harmed_files(), []);
}

#[test]
fn a_check_finds_page_map_and_root_lost_together_while_the_store_runs() {
    let mut node = Node::leader();
    node.lose_next_write(FileKind::MapA);
    node.lose_next_write(FileKind::Root);
    let stale = node.make_stale(3, 1);
    assert_eq!(node.strikes(Fault::Drop), 3);

    node.cache.clear();
    let report = node.full_check();
    assert_eq!(report.bad_pages, [stale]);
    let expected = [
        finding(FileKind::MapA, BLOCK, Damage::Truncated),
        finding(FileKind::Root, 0, Damage::Leftover),
    ];
    assert_eq!(report.findings, expected);
    node.assert_repairs(&[3]);
}

#[test]
fn pages_map_and_root_lost_for_a_whole_lap_of_the_log_stop_the_copy_from_leading() {
    let mut node = Node::leader();
    let (checkpoint, lost) = (node.checkpoint(), Filter::kinds(all_but_the_log()));
    node.faulty().start_cache_fault(lost);
    node.lap_the_ring(3);
    let committed = node.history.last().unwrap().commit();
    node.faulty().lose_cache();
    let lost = [FileKind::Pages, FileKind::MapA, FileKind::Root];
    assert_eq!(node.harmed_files(), lost);

    node.reopen(OpenMode::Existing).unwrap();
    assert_eq!(node.checkpoint(), checkpoint);
    let end = checkpoint.position;
    let gap = finding(FileKind::Log, end.0, Damage::Corrupt);
    assert_eq!(node.findings().last(), Some(&gap));
    let refusal = LogError::LostTail { end, committed };
    assert_eq!(node.lead(Epoch(2)), Err(refusal));
}

fn all_but_the_log() -> impl Iterator<Item = FileKind> {
    (FileKind::ALL.into_iter()).filter(|&kind| kind != FileKind::Log)
}

#[test]
fn a_lost_first_write_is_caught_inside_the_file_and_past_its_end() {
    let mut node = Node::leader();
    node.lose_next_write_of(10);
    node.lose_next_write_of(14);
    let [inside, _, past] = [10, 12, 14].map(|page| node.fill(page, 1));
    node.save();
    assert_eq!(node.harmed_pages(), [10, 14]);

    node.assert_catches(&fault(10, inside, Damage::Blank));
    node.assert_catches(&fault(14, past, Damage::Truncated));
    node.assert_repairs(&[10, 14]);
}

#[test]
fn an_old_write_that_lands_after_a_newer_one_is_caught() {
    let mut node = Node::leader();
    let rule = Rule::new(Fault::Reorder, file(FileKind::Pages));
    node.faulty().script(rule.touching(bytes_of(3)));
    let found = node.edit(3, 1);
    node.save();
    let expected = node.edit(3, 2);
    node.save();
    assert!(node.get_from_disk(3).unwrap() == node.model[&3]);

    node.faulty().settle().unwrap();
    assert_eq!(node.strikes(Fault::Reorder), 1);
    assert_eq!(node.harmed_pages(), [3]);
    node.assert_catches(&fault(3, expected, Damage::Stale { found }));
    node.assert_repairs(&[3]);
}

#[test]
fn a_page_whose_write_is_overtaken_by_the_root_is_refused_until_it_lands() {
    let mut node = Node::leader();
    let found = node.version(PageId(3));
    (node.faulty()).script(Rule::new(Fault::Reorder, file(FileKind::Pages)));
    let expected = node.edit(3, 1);
    node.save();
    assert_eq!(node.harmed_pages(), [3]);
    node.assert_catches(&fault(3, expected, Damage::Stale { found }));

    node.faulty().settle().unwrap();
    assert_eq!(node.full_check().bad_pages, []);
    assert!(node.was_repaired(3));
    node.assert_sound();
}

#[test]
fn a_torn_write_that_the_disk_called_whole_is_caught() {
    let mut node = Node::leader();
    (node.faulty()).script(Rule::new(Fault::Tear, file(FileKind::Pages)));
    let expected = node.fill(3, 1);
    node.save();
    assert_eq!(node.harmed_pages(), [3]);
    node.assert_catches(&fault(3, expected, Damage::Corrupt));
    node.assert_repairs(&[3]);
}

#[test]
fn writes_that_read_back_well_and_then_vanish_are_all_caught() {
    let mut node = Node::leader();
    (node.faulty()).start_cache_fault(Filter::kinds([FileKind::Pages]));
    let stale = [1, 2, 5].map(|page| {
        let found = node.version(PageId(page));
        fault(page, node.edit(page, 1), Damage::Stale { found })
    });
    node.assert_sound();

    node.faulty().lose_cache();
    assert!(node.strikes(Fault::LostCache) > 0);
    assert_eq!(node.harmed_pages(), [1, 2, 5]);
    node.assert_catches(&stale[0]);
    node.cache.clear();
    assert_eq!(node.full_check().bad_pages, stale);
    node.assert_repairs(&[1, 2, 5]);
}

#[test]
fn a_check_mends_a_lost_write_from_a_page_that_is_still_in_memory() {
    let mut node = Node::leader();
    let stale = node.make_stale(3, 1);
    assert_eq!(node.full_check().bad_pages, [stale]);
    assert!(node.was_repaired(3));
    assert_eq!(node.harmed_pages(), []);
    node.assert_sound();
}
