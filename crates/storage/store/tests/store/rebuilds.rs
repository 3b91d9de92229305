//! A page comes back from an older image and the retained log, with no peer at its version.

use candor_disk::{Buffer, Disk, Fault, FileKind, Rule};
use candor_store::{Config, Event, MIN_LOG_BYTES, OpenMode, PAGE_BYTES, PageId, Patched};
use candor_store::{ReadId, Record, Store};

use crate::harness::{Node, bytes_of, file};

const ANY_LENGTH: usize = usize::MAX;

/// Returns whether that repaired the page.
fn rebuild(node: &mut Node, page: u32, older: Option<Vec<u8>>, max_changes: usize) -> bool {
    node.cache.clear();
    assert!(node.get(page).is_err());
    node.store.rebuild(
        ReadId(7),
        vec![(PageId(page), older.map(Into::into))],
        max_changes,
    );
    node.settle();
    let Some(Event::Rebuilt(ReadId(7), images)) = node.events.pop() else {
        panic!("a rebuild ends in its event");
    };
    for (page, image) in &images {
        assert_eq!(node.patch(*page, image), Patched::Repaired);
    }
    !images.is_empty()
}

/// The record that began page 3 is gone, and ten changes to it are lost. Returns its old image.
fn with_a_lost_chain() -> (Node, Vec<u8>) {
    let mut node = Node::leader();
    node.lap_the_ring(0);
    node.lap_the_ring(0);
    let older = node.image(3);
    for value in 1..=10 {
        node.make_stale(3, value);
    }
    node.restart();
    (node, older)
}

#[test]
fn a_lost_body_is_rebuilt_from_its_one_record() {
    let mut node = Node::leader();
    node.lose_next_write_of(3);
    node.fill(3, 1);
    node.save();
    node.restart();
    assert!(rebuild(&mut node, 3, None, 1));
    node.assert_sound();
    assert_eq!(node.harmed_pages(), []);
}

#[test]
fn a_chain_of_lost_changes_is_laid_over_the_stale_page() {
    let (mut node, _) = with_a_lost_chain();
    assert!(!rebuild(&mut node, 3, None, 9));
    assert!(rebuild(&mut node, 3, None, 10));
    node.assert_sound();
}

#[test]
fn a_peers_older_image_takes_the_place_of_a_spoiled_one() {
    let (mut node, older) = with_a_lost_chain();
    let last_byte = bytes_of(3).end - 1;
    node.faulty()
        .flip_bit_at(file(FileKind::Pages), last_byte)
        .unwrap();
    let other_page = node.image(4);
    assert!(!rebuild(&mut node, 3, None, ANY_LENGTH));
    assert!(!rebuild(&mut node, 3, Some(other_page), ANY_LENGTH));
    assert!(!rebuild(
        &mut node,
        3,
        Some(older[..100].to_vec()),
        ANY_LENGTH
    ));
    assert!(rebuild(&mut node, 3, Some(older), ANY_LENGTH));
    node.assert_sound();
}

#[test]
fn a_hole_in_the_chain_gives_no_page_rather_than_a_wrong_one() {
    let (mut node, _) = with_a_lost_chain();
    let link = node.history[node.history.len() - 5].position();
    node.faulty()
        .flip_bit_at(file(FileKind::Log), link.0 % MIN_LOG_BYTES)
        .unwrap();
    assert!(!rebuild(&mut node, 3, None, ANY_LENGTH));
}

#[test]
fn a_borrowed_record_bridges_a_hole_in_the_chain() {
    let (mut node, _) = with_a_lost_chain();
    let link = node.history[node.history.len() - 5].clone();
    let offset = link.position().0 % MIN_LOG_BYTES;
    node.faulty()
        .flip_bit_at(file(FileKind::Log), offset)
        .unwrap();
    assert!(!rebuild(&mut node, 3, None, ANY_LENGTH));
    assert_eq!(Vec::from_iter(node.store.take_holes()), [link.position()]);
    node.store.borrow_record(link);
    assert!(rebuild(&mut node, 3, None, ANY_LENGTH));
}

#[test]
fn nothing_is_rebuilt_from_log_that_has_been_recycled() {
    let mut node = Node::leader();
    node.make_stale(3, 1);
    node.lap_the_ring(0);
    assert!(!rebuild(&mut node, 3, None, ANY_LENGTH));
}

#[test]
fn pages_left_unwritten_to_make_room_are_rebuilt_before_the_ring_takes_their_records() {
    let mut leader = Node::leader();
    while leader.end().position.0 < MIN_LOG_BYTES * 7 / 8 {
        leader.fill(20, (leader.history.len() % 255) as u8 + 1);
    }
    leader.edit(3, 1);
    leader.edit(3, 2);
    leader.lap_the_ring(20);
    let fits = |record: &Record| record.end().position.0 < MIN_LOG_BYTES - 8192;
    let (first, rest) = (leader.history).split_at(leader.history.partition_point(fits));
    let mut follower = Node::follower();
    let lose_roots = Rule::new(Fault::Drop, file(FileKind::Root)).times(100);
    follower.faulty().script(lose_roots);
    follower.feed(first);
    follower.faulty().clear_script();

    let config = Config {
        reads_back: true,
        ..*follower.config()
    };
    let opening = Store::open(config, follower.cache.clone(), OpenMode::Existing);
    follower.store = opening.finish(&*follower.disk).unwrap();
    follower.settle();
    assert!(follower.checkpoint().position > leader.version(PageId(3)).position);
    follower.reopen(OpenMode::Existing).unwrap();
    assert!(follower.pending().contains(3));

    for record in rest {
        if follower.append(record.clone()).is_err() {
            break;
        }
        follower.commit_all();
    }
    assert!(!follower.is_recovering() && !follower.has_room_to_append());
    let to_read_back = follower.begin_read_back().expect("it holds the log up");
    assert!(to_read_back.contains(3));
    assert!(rebuild(&mut follower, 3, None, ANY_LENGTH));
    assert!(follower.get(3).unwrap() == leader.model[&3]);
}

#[test]
fn a_busy_page_is_rebuilt_in_far_fewer_reads_than_it_had_changes() {
    let mut node = Node::leader();
    node.fill(3, 1);
    for value in 0..2000 {
        node.edit(3, 2 + (value % 200) as u8);
    }
    node.save();
    let zeros = Buffer::zeroed(PAGE_BYTES).into();
    let pages = file(FileKind::Pages);
    node.disk.write(pages, bytes_of(3).start, &[zeros]).unwrap();
    node.restart();
    let before = node.disk.counts(FileKind::Log).reads;
    assert!(rebuild(&mut node, 3, None, ANY_LENGTH));
    assert!(node.disk.counts(FileKind::Log).reads - before < 40);
    node.assert_sound();
}
