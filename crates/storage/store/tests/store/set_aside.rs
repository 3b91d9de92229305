//! What a copy that was set aside supplies, and what it must not.

use candor_disk::FileKind;
use candor_store::{Epoch, Lsn, PageId, SetAsideCopy, claimed_version};

use crate::harness::*;

/// Nodes with the same `nonce` have the same log.
fn leader(nonce: u64) -> Node {
    let mut node = Node::follower();
    lead(&mut node, 1, nonce);
    node.fill(1, 7);
    node.save();
    node
}

fn lead(node: &mut Node, epoch: u32, nonce: u64) {
    node.store.follow();
    node.open_epoch(epoch);
    node.mark(epoch.into(), nonce).unwrap();
    node.commit_all();
}

fn supplied(set_aside: &Node, to: &Node, page: u32) -> Option<Lsn> {
    let (wanted, disk) = (to.want(&[PageId(page)]), &*set_aside.disk);
    let copy = SetAsideCopy::open(&wanted).finish(disk).unwrap();
    claimed_version(&copy.find(&wanted).finish(disk).pop()?.1)
}

const FORCED: u32 = 5 + Epoch::TIMELINE_GAP;

#[test]
fn a_set_aside_copy_supplies_the_last_shared_version_from_its_pages_or_its_log() {
    let (mut old, mut kept) = (leader(1), leader(1));
    let saved = kept.version(PageId(1));
    let [logged, _] = [&mut old, &mut kept].map(|it| it.fill(2, 8));
    old.edit(2, 9);
    lead(&mut kept, FORCED, 2);
    assert_eq!(supplied(&old, &kept, 1), Some(saved));
    assert_eq!(supplied(&old, &kept, 2), Some(logged));
    kept.edit(2, 10);
    assert_eq!(supplied(&old, &kept, 2), Some(logged));
}

#[test]
fn a_fork_supplies_no_page_that_merely_has_the_same_version() {
    let [old, mut kept] = [2, 3].map(|nonce| {
        let mut node = leader(1);
        lead(&mut node, 2, nonce);
        node.fill(2, nonce as u8);
        node.save();
        node
    });
    lead(&mut kept, FORCED, 4);
    assert_eq!(old.version(PageId(2)), kept.version(PageId(2)));
    assert_eq!(supplied(&old, &kept, 2), None);
    assert_eq!(supplied(&old, &kept, 1), Some(kept.version(PageId(1))));
}

/// As after an active's machine was reverted with its memory.
#[test]
fn a_copy_whose_epochs_show_no_fork_supplies_nothing_of_its_last_epoch() {
    let (mut old, mut kept) = (leader(1), leader(1));
    assert_eq!(old.fill(2, 8), kept.fill(2, 9));
    assert_eq!(supplied(&old, &kept, 2), None);
    lead(&mut kept, 2, 2);
    assert_eq!(supplied(&old, &kept, 2), None);
}

// Known issue, expected to fail: both forks have the epoch's id, and the forcing explains their ends.
#[test]
#[should_panic(expected = "it supplied the fork's page")]
fn a_copy_supplies_no_page_of_an_active_that_went_back_with_its_memory() {
    let (mut old, mut kept) = (leader(1), leader(1));
    assert_eq!(old.fill(2, 8), kept.fill(2, 9));
    lead(&mut kept, FORCED, 2);
    assert!(
        supplied(&old, &kept, 2).is_none(),
        "it supplied the fork's page"
    );
}

// Known issue, expected to fail: only its root and map tell which history its pages are from.
#[test]
#[should_panic(expected = "its pages are not read")]
fn a_set_aside_copy_that_has_lost_its_root_supplies_its_pages() {
    let (old, mut kept) = (leader(1), leader(1));
    lead(&mut kept, FORCED, 2);
    assert!(supplied(&old, &kept, 1).is_some());
    old.faulty().inner().truncate(file(FileKind::Root), 0);
    let opened = SetAsideCopy::open(&kept.want(&[PageId(1)])).finish(&*old.disk);
    assert!(opened.is_ok(), "its pages are not read");
}
