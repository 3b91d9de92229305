//! A patch passes the same check as any page, against the version that the log demands (I8).

use candor_disk::{Fault, FileKind};
use candor_store::{Damage, Event, Interrupt, LogError, MapBuilder, MapImage, PageId, Patched};

use crate::harness::{JOB, Node, config, new_disk};

const PAGE: PageId = PageId(3);

fn with_a_damaged_page() -> Node {
    let mut node = Node::leader();
    let stale = node.make_stale(3, 1);
    node.assert_catches(&stale);
    node
}

/// A follower whose page 3 is damaged, and a leader that is level with it.
fn damaged_follower() -> (Node, Node) {
    let mut follower = with_a_damaged_page();
    follower.follow();
    let mut leader = follower.peer();
    leader.open_epoch(2);
    follower.feed(&leader.history);
    (follower, leader)
}

#[test]
fn the_right_patch_repairs_the_page_and_wakes_its_reader() {
    let mut node = with_a_damaged_page();
    assert_eq!(node.awaited_repairs().collect::<Vec<_>>(), [PAGE]);
    let image = node.peer().image(3);
    node.events.clear();
    assert_eq!(node.patch(PAGE, &image), Patched::Repaired);
    node.settle();
    let expected = [Event::Repaired(PAGE), Event::Ready(JOB)];
    assert_eq!(format!("{:?}", node.events), format!("{expected:?}"));
    assert_eq!(node.harmed_pages(), []);
    assert_eq!(node.patch(PAGE, &image), Patched::NotNeeded);
    node.assert_sound();
}

#[test]
fn wrong_patches_are_refused_and_change_nothing() {
    let mut node = with_a_damaged_page();
    let (mut peer, mut behind) = (node.peer(), Node::leader());
    let mut stranger = Node::leader_on(new_disk(0), config(2));
    assert_eq!(stranger.edit(3, 1), node.version(PAGE));
    let mut corrupt = peer.image(3);
    corrupt[5000] ^= 1;
    let found = behind.version(PAGE);
    let wrong = [
        (behind.image(3), Damage::Stale { found }),
        (stranger.image(3), Damage::Foreign),
        (peer.image(4), Damage::Misplaced),
        (peer.image(30), Damage::Blank),
        (peer.image(3)[..9000].to_vec(), Damage::Truncated),
        (corrupt, Damage::Corrupt),
    ];
    let before = node.contents(FileKind::Pages);
    for (image, damage) in wrong {
        assert_eq!(node.patch(PAGE, &image), Patched::Refused(damage));
        node.save();
        assert_eq!(node.get(3).err(), Some(Interrupt::Damaged(PAGE)));
    }
    assert!(node.contents(FileKind::Pages) == before);
    node.assert_repairs(&[3]);
}

#[test]
fn a_late_read_takes_only_the_current_image_from_elsewhere_and_is_still_checked() {
    let mut node = Node::leader();
    node.make_stale(3, 1);
    node.cache.clear();
    let read = |node: &mut Node| node.read(JOB, |pages| pages.read(PAGE).copied());
    assert_eq!(read(&mut node).err(), Some(Interrupt::Wait));
    let late = node.settle_but(|_| true);
    let (mut peer, mut behind) = (node.peer(), Node::leader());
    let (right, mut corrupt) = (peer.image(3), peer.image(3));
    corrupt[5000] ^= 1;
    let expected = *peer.get(3).unwrap();
    peer.open_epoch(2);
    peer.edit(3, 2);
    let (older, newer, other) = (behind.image(3), peer.image(3), peer.image(4));
    for wrong in [older, newer, other, corrupt, right[..9000].to_vec()] {
        assert!(!node.supply(PAGE, &wrong));
    }
    assert!(node.supply(PAGE, &right));
    assert_eq!(read(&mut node), Ok(expected));
    assert!(node.faults().is_empty() && node.unconfirmed().is_empty());

    node.release(late);
    node.settle();
    assert_eq!(node.faults().len(), 1);
}

#[test]
fn a_newer_patch_is_held_back_until_the_log_confirms_it() {
    let (mut follower, mut leader) = damaged_follower();
    leader.edit(3, 2);
    leader.edit(3, 3);
    let before = follower.contents(FileKind::Pages);
    assert_eq!(follower.patch(PAGE, &leader.image(3)), Patched::HeldBack);

    follower.feed(&leader.history[..leader.history.len() - 1]);
    follower.save();
    assert_eq!(follower.get(3).err(), Some(Interrupt::Damaged(PAGE)));
    assert!(follower.contents(FileKind::Pages) == before);

    follower.feed(&leader.history);
    assert!(follower.was_repaired(3));
    follower.model = leader.model;
    follower.assert_sound();
}

#[test]
fn a_newer_patch_from_another_history_is_never_confirmed() {
    let (mut follower, mut leader) = damaged_follower();
    let mut rival = follower.peer();
    rival.open_epoch(3);
    assert_eq!(rival.edit(3, 9).position, leader.edit(3, 2).position);
    assert_eq!(follower.patch(PAGE, &rival.image(3)), Patched::HeldBack);
    follower.feed(&leader.history);
    assert_eq!(follower.get(3).err(), Some(Interrupt::Damaged(PAGE)));

    assert_eq!(follower.patch(PAGE, &leader.image(3)), Patched::Repaired);
    follower.model = leader.model;
    follower.assert_sound();
}

#[test]
fn a_slightly_older_patch_is_rolled_forward() {
    let (mut follower, mut leader) = damaged_follower();
    let older = leader.image(3);
    leader.edit(3, 2);
    leader.edit(3, 3);
    leader.edit(4, 1);
    follower.feed(&leader.history);
    follower.model = leader.model;
    // Replay has stepped around the bad page.
    follower.assert_serves_all_but(&[3]);

    assert_eq!(follower.patch(PAGE, &older), Patched::Repaired);
    follower.assert_sound();
    assert_eq!(follower.harmed_pages(), []);
}

#[test]
fn a_patch_whose_own_write_is_lost_is_caught_again() {
    let mut node = with_a_damaged_page();
    let (stale, image) = (node.faults().remove(0), node.peer().image(3));
    node.lose_next_write_of(3);
    assert_eq!(node.patch(PAGE, &image), Patched::Repaired);
    node.save();
    assert!(node.pending().is_empty());
    assert_eq!(node.faulty().ledger().count(Fault::Drop).injected, 2);
    assert_eq!(node.harmed_pages(), [3]);
    node.assert_catches(&stale);
    node.assert_repairs(&[3]);
}

#[test]
fn overwriting_a_damaged_page_ends_its_damage() {
    let mut node = with_a_damaged_page();
    node.fill(3, 2);
    assert!(node.was_repaired(3));
    node.assert_sound();
}

#[test]
fn pending_pages_survive_a_restart() {
    let mut node = with_a_damaged_page();
    let stale = node.faults().remove(0);
    node.lap_the_ring(0);
    node.restart();
    assert_eq!(node.pending().iter().collect::<Vec<_>>(), [3]);
    let refusal = node.get_from_disk(3).err();
    assert_eq!(refusal, Some(Interrupt::Damaged(PAGE)));
    assert_eq!(node.damage(PAGE), Some(&stale));
    // The lie was reported before the restart, and is not counted twice.
    assert_eq!(node.faults(), []);
    node.assert_repairs(&[3]);
    node.restart();
    assert!(node.pending().is_empty());
}

fn sent_in_parts(image: MapImage) -> MapImage {
    let mut builder = MapBuilder::default();
    for part in image.into_parts() {
        let bytes = postcard::to_stdvec(&part).unwrap();
        builder.add(postcard::from_bytes(&bytes).unwrap()).unwrap();
    }
    builder.finish().unwrap()
}

fn seed_and_catch_up(mut copy: Node, mut leader: Node, pending: &[u32]) {
    copy.seed(sent_in_parts(leader.map_image())).unwrap();
    let seeded_at = leader.applied();
    leader.edit(5, 1);
    let next = leader.history.last().unwrap().clone();
    assert!(copy.is_seeding() && copy.append(next).is_err());
    copy.settle();
    assert!(!copy.is_seeding());

    copy.restart();
    assert_eq!((copy.applied(), copy.findings()), (seeded_at, vec![]));
    assert_eq!(copy.pending().iter().collect::<Vec<_>>(), pending);
    copy.feed(&leader.history);
    for &page in pending {
        let refusal = copy.get_from_disk(page).err();
        assert_eq!(refusal, Some(Interrupt::Damaged(PageId(page))));
        let patched = copy.patch(PageId(page), &leader.image(page));
        assert_eq!(patched, Patched::Repaired);
    }
    assert_eq!(copy.faults(), [], "an unseeded page is no lie of the disk");

    copy.model = leader.model.clone();
    copy.assert_sound();
    leader.save();
    assert_eq!(copy.applied(), leader.applied());
    assert!(copy.contents(FileKind::Pages) == leader.contents(FileKind::Pages));
    copy.restart();
    assert_eq!(copy.findings(), []);
}

#[test]
fn an_empty_copy_is_seeded_from_a_map_and_patches() {
    let mut leader = Node::leader();
    leader.lap_the_ring(0);
    seed_and_catch_up(Node::follower(), leader, &[0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn a_copy_that_is_a_lap_behind_fetches_only_the_pages_that_changed() {
    let mut leader = Node::leader();
    let mut copy = leader.peer();
    copy.save();
    leader.restart();
    leader.open_epoch(2);
    leader.edit(3, 1);
    leader.fill(9, 1);
    leader.lap_the_ring(0);
    seed_and_catch_up(copy, leader, &[0, 3, 9]);
}

#[test]
fn records_that_were_not_yet_written_reach_their_pages_before_a_seed_is_taken() {
    let mut leader = Node::leader();
    let mut copy = leader.peer();
    copy.save();
    leader.fill(3, 1);
    copy.append(leader.history.last().unwrap().clone()).unwrap();
    leader.lap_the_ring(0);
    seed_and_catch_up(copy, leader, &[0]);
}

#[test]
fn a_seed_older_than_what_is_committed_is_refused() {
    let mut leader = Node::leader();
    let old = leader.map_image();
    leader.edit(3, 1);
    let refusal = LogError::BadCut(old.point().position);
    assert_eq!(leader.peer().seed(old), Err(refusal));
}
