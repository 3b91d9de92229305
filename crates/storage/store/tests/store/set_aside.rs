//! What a copy that was set aside supplies, and what it must not.

use std::sync::Arc;

use bytes::Bytes;
use candor_disk::{Buffer, Disk, FileKind};
use candor_store::{
    Damage, Epoch, Event, Lsn, PAGE_BYTES, PageId, Patched, ReadId, SetAsideCopy, claimed_version,
};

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
    let copy = SetAsideCopy::open(*to.config()).finish(disk);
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

#[test]
fn a_copy_supplies_no_page_of_an_active_that_went_back_with_its_memory() {
    let (mut old, mut kept) = (leader(1), leader(1));
    assert_eq!(old.fill(2, 8), kept.fill(2, 9));
    lead(&mut kept, FORCED, 2);
    assert_eq!(supplied(&old, &kept, 2), None);
    old.save();
    assert_eq!(supplied(&old, &kept, 2), None);
    assert_eq!(supplied(&old, &kept, 1), Some(kept.version(PageId(1))));
}

#[test]
fn a_set_aside_copy_that_has_lost_its_root_supplies_its_pages() {
    let (mut old, mut kept) = (leader(1), leader(1));
    let [only_in_log, _] = [&mut old, &mut kept].map(|it| it.fill(2, 8));
    assert_eq!(old.fill(3, 8), kept.fill(3, 9));
    lead(&mut kept, FORCED, 2);
    for kind in [FileKind::Root, FileKind::MapA, FileKind::MapB] {
        old.faulty().inner().truncate(file(kind), 0);
    }
    old.faulty()
        .inner()
        .truncate(file(FileKind::Pages), bytes_of(1).end);
    assert_eq!(supplied(&old, &kept, 1), Some(kept.version(PageId(1))));
    assert_eq!(supplied(&old, &kept, 2), Some(only_in_log));
    assert_eq!(supplied(&old, &kept, 3), None);
}

/// Both have saved page 2, at one version and with different bytes.
fn forks() -> (Node, Node) {
    let (mut other, mut ours) = (leader(1), leader(1));
    assert_eq!(other.fill(2, 8), ours.fill(2, 9));
    other.save();
    ours.save();
    (other, ours)
}

fn plant(node: &Node, page: u32, image: &[u8]) {
    let image = [Arc::new(Buffer::padded(image))];
    let disk = node.faulty().inner();
    (disk.write(file(FileKind::Pages), bytes_of(page).start, &image)).unwrap();
}

#[test]
fn a_page_of_another_history_passes_neither_from_the_disk_nor_as_a_patch_after_a_restart() {
    let (mut other, mut ours) = forks();
    let (wrong, right) = (other.image(2), ours.image(2));
    ours.restart();
    ours.commit_all();
    plant(&ours, 2, &wrong);
    assert!(ours.get_from_disk(2).is_err());
    let version = ours.version(PageId(2));
    assert_eq!(ours.faults(), [fault(2, version, Damage::OtherHistory)]);
    let refused = Patched::Refused(Damage::OtherHistory);
    assert_eq!(ours.patch(PageId(2), &wrong), refused);
    assert_eq!(ours.patch(PageId(2), &right), Patched::Repaired);
}

#[test]
fn a_newer_base_from_another_history_does_not_hide_the_right_one() {
    let (mut other, mut ours) = (leader(1), leader(1));
    ours.lap_the_ring(4);
    other.lap_the_ring(4);
    let right_base = ours.image(1);
    let change_byte = |node: &mut Node, at: usize| {
        node.propose(|pages| pages.edit(PageId(1)).map(|page| page[at] = 1))
            .unwrap();
        node.commit_all();
    };
    change_byte(&mut other, 5_000);
    change_byte(&mut ours, 6_000);
    change_byte(&mut ours, 7_000);
    ours.save();
    plant(&ours, 1, &[0; PAGE_BYTES]);
    assert!(ours.get_from_disk(1).is_err());

    let bases = [other.image(1), right_base].map(Bytes::from);
    ours.rebuild(ReadId(1), vec![(PageId(1), bases)], usize::MAX);
    ours.settle();
    let Some(Event::Rebuilt(_, images)) = ours.events.pop() else {
        panic!("the rebuild has not ended");
    };
    assert_eq!(ours.patch(PageId(1), &images[0].1), Patched::Repaired);
}
