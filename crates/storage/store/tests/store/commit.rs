//! Only committed changes take effect (I3), and commits wait for nothing but the log.

use candor_disk::{FileKind, Request};
use candor_store::{Interrupt, LogError, OpenMode, PageId};

use crate::harness::{JOB, Node};

#[test]
fn uncommitted_changes_reach_neither_pages_nor_map_nor_reads() {
    let mut node = Node::leader();
    let (applied, committed) = (node.applied(), node.model.clone());
    let (pages, image) = (node.contents(FileKind::Pages), node.image(3));
    node.propose_edit(3, 1);
    node.propose_edit(10, 1);
    node.save();
    assert_eq!(node.durable(), node.end().position);

    assert!(node.get(3).unwrap() == committed[&3] && node.image(3) == image);
    assert_eq!(node.page_count(), 8);
    assert_eq!(node.map_image().point(), applied);
    assert_eq!(node.checkpoint(), applied);
    assert!(node.contents(FileKind::Pages) == pages);
    let seen = node.propose(|pages| pages.read(PageId(3)).map(|bytes| Box::new(*bytes)));
    assert!(seen.unwrap() == node.model[&3], "a transaction sees them");

    // Being in the log at a restart does not commit them either.
    node.reopen(OpenMode::Existing).unwrap();
    assert!(node.is_recovering());
    assert_eq!(node.applied(), applied);
    assert_eq!(node.get(3).err(), Some(Interrupt::Unavailable));
    assert!(node.contents(FileKind::Pages) == pages);
    node.commit_all();
    node.assert_sound();
}

#[test]
fn a_committed_change_waits_for_its_log_to_be_durable_here() {
    let mut node = Node::leader();
    let (applied, before) = (node.applied(), node.model[&3].clone());
    node.propose_edit(3, 1);
    let end = node.end().position;
    node.commit(end);
    node.request_checkpoint();
    let held = node.settle_but(|request| request.file().kind == FileKind::Log);
    assert_eq!((node.applied(), node.checkpoint()), (applied, applied));
    assert!(node.get(3).unwrap() == before);
    node.release(held);
    node.assert_sound();
}

#[test]
fn a_cut_tail_leaves_no_trace() {
    for restart_before_the_cut in [false, true] {
        let mut node = Node::leader();
        let (mut successor, cut) = (node.peer(), node.end().position);
        for value in 1..=100 {
            node.propose_edit(u32::from(value % 12), value);
        }
        node.save();
        match restart_before_the_cut {
            true => node.reopen(OpenMode::Existing).unwrap(),
            false => node.follow(),
        }
        assert_eq!(node.cut(cut + 8), Err(LogError::BadCut(cut + 8)));
        node.cut(cut).unwrap();

        successor.open_epoch(2);
        successor.edit(3, 101);
        successor.save();
        node.feed(&successor.history);
        node.model = successor.model.clone();
        assert_eq!(node.cut(cut), Err(LogError::BadCut(cut)));
        for _ in 0..2 {
            node.assert_sound();
            assert_eq!(node.end(), successor.end());
            assert_eq!((node.islands(), node.findings()), (&[][..], vec![]));
            assert!(node.contents(FileKind::Pages) == successor.contents(FileKind::Pages));
            node.restart();
        }
    }
}

#[test]
fn a_page_that_always_has_uncommitted_changes_does_not_starve_checkpoints() {
    let mut node = Node::leader();
    node.propose_edit(3, 1);
    for value in 2..=20 {
        let (committed, expected) = (node.end(), node.model[&3].clone());
        node.propose_edit(3, value);
        node.commit(committed.position);
        node.settle();
        node.save();
        assert_eq!(node.checkpoint(), committed);
        assert!(node.get_from_disk(3).unwrap() == expected);
    }
}

#[test]
fn writers_go_on_while_each_request_of_a_checkpoint_is_held_up() {
    let mut node = Node::leader();
    node.edit(3, 1);
    let (begun_at, number) = (node.applied(), node.request_checkpoint());
    let is_not_log = |request: &Request| request.file().kind != FileKind::Log;
    let mut held = node.settle_but(is_not_log);
    let (mut value, mut held_files) = (1, Vec::new());
    while !node.has_saved(number) {
        held_files.extend(held.iter().map(|(_, request)| request.file().kind));
        for page in [3, 4] {
            value += 1;
            node.propose_edit(page, value);
            let end = node.end();
            node.commit(end.position);
            held.extend(node.settle_but(is_not_log));
            assert_eq!(node.applied(), end);
            assert!(node.get(page).unwrap() == node.model[&page]);
        }
        assert!(!held.is_empty(), "the checkpoint is stuck");
        node.release(held);
        held = node.settle_but(is_not_log);
    }
    held_files.dedup();
    let order = [FileKind::Pages, FileKind::MapA, FileKind::Root];
    assert_eq!(held_files, order);
    assert_eq!(node.checkpoint(), begun_at);
    node.restart();
    node.assert_sound();
}

#[test]
fn many_transactions_share_one_log_write_and_one_sync() {
    let mut node = Node::leader();
    node.disk.reset();
    node.propose_edit(0, 1);
    let first = node.settle_but(|_| true);
    for value in 2..=100 {
        node.propose_edit(u32::from(value % 8), value);
        assert!(node.settle_but(|_| true).is_empty());
    }
    node.release(first);
    node.commit_all();
    assert_eq!(node.applied(), node.end());
    let counts = node.disk.counts(FileKind::Log);
    assert_eq!((counts.writes, counts.syncs), (2, 2));
    node.restart();
    node.assert_sound();
}

#[test]
fn a_transaction_that_fails_or_is_too_large_changes_nothing() {
    let mut node = Node::leader();
    let end = node.end();
    let failed = node.write(JOB, |pages| {
        pages.edit(PageId(3))?.fill(1);
        Err::<(), _>(Interrupt::Unavailable)
    });
    assert_eq!(failed, Err(Interrupt::Unavailable));
    let large = node.write(JOB, |pages| {
        (0..100).try_for_each(|page| pages.overwrite(PageId(page)).map(|bytes| bytes.fill(1)))
    });
    assert_eq!(large, Err(Interrupt::TooLarge));
    assert_eq!(node.end(), end);
    node.edit(3, 2);
    node.assert_sound();
}
