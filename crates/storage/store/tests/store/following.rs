//! A second store that is fed only the log ends up identical.

use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Disk, Fault, FileDisk, FileKind, Rule};
use candor_store::{
    Epoch, MIN_LOG_BYTES, OpenMode, PAGE_BYTES, PageCache, PageId, Position, Record,
};
use candor_tree::{Tree, TreeError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{CACHE_BYTES, Node, config, file, new_disk};
use crate::tampering::contents;

const TREE: Tree = Tree::fixed(0);
const BATCH_KEYS: u32 = 16;

fn value_of(key: u32) -> Vec<u8> {
    (key | 0x0101_0101)
        .to_le_bytes()
        .repeat(500 + key as usize % 400)
}

fn assert_follower_is_identical<D: Disk>(disks: [D; 2], batches: u32) -> [Node<D>; 2] {
    let cache = PageCache::new(CACHE_BYTES);
    let [mut leader, mut follower] =
        disks.map(|disk| Node::create(Arc::new(disk), config(1), cache.clone()));
    leader.open_epoch(1);
    let (mut random, mut keys) = (ChaCha8Rng::seed_from_u64(1), Vec::<u32>::new());
    let mut most_resident = 0;
    for batch in 0..batches {
        let new: Vec<u32> = (0..BATCH_KEYS).map(|_| random.random()).collect();
        keys.extend(&new);
        let gone = keys.swap_remove(random.random_range(0..keys.len()));
        let change = leader.propose(|pages| {
            for &key in &new {
                TREE.put(pages, &key.to_be_bytes(), &value_of(key))?;
            }
            TREE.delete(pages, &gone.to_be_bytes()).map(drop)
        });
        change.unwrap();
        leader.commit_all();
        if batch == batches / 2 {
            follower.restart();
            leader.restart();
            leader.open_epoch(2);
        }
        follower.feed(&std::mem::take(&mut leader.history));
        most_resident = most_resident.max(cache.resident_bytes());
    }
    assert!((1..=CACHE_BYTES).contains(&most_resident));

    for node in [&mut leader, &mut follower] {
        node.assert_sound();
        for &key in &keys {
            let is_right = node.query(|pages| {
                let found = TREE.get(pages, &key.to_be_bytes())?;
                Ok::<_, TreeError>(found == Some(&value_of(key)[..]))
            });
            assert_eq!(is_right, Ok(true));
            assert!(cache.resident_bytes() <= CACHE_BYTES);
        }
        assert_eq!((node.faults(), node.findings()), (vec![], vec![]));
    }
    // The point includes the map's digest.
    assert_eq!(follower.applied(), leader.applied());
    for page in (0..leader.page_count()).map(PageId) {
        assert_eq!(follower.version(page), leader.version(page));
    }
    let pages = file(FileKind::Pages);
    assert!(contents(&*follower.disk, pages) == contents(&*leader.disk, pages));
    [leader, follower]
}

#[test]
fn a_follower_ends_with_the_same_pages_and_map() {
    assert_follower_is_identical([new_disk(0), new_disk(1)], 40);
}

#[test]
fn a_follower_ends_the_same_on_real_files_with_a_small_shared_cache() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let disks = folders.each_ref().map(|f| FileDisk::open(f).unwrap());
    let [leader, _] = assert_follower_is_identical(disks, 400);
    assert!(leader.page_count() as usize * PAGE_BYTES > 4 * CACHE_BYTES);
    assert!(leader.end().position.0 > 2 * MIN_LOG_BYTES);
    assert_eq!(leader.disk.length(file(FileKind::Log)), Ok(MIN_LOG_BYTES));
    assert!(leader.cache.resident_bytes() > CACHE_BYTES / 2);
}

/// A restored coordinator can give out an epoch twice, and copies compare their logs by epochs.
#[test]
fn two_copies_that_open_one_epoch_on_the_same_log_write_the_same_record() {
    let mut knowing = Node::leader();
    let mut unknowing = knowing.peer();
    knowing.edit(3, 1);
    let last = knowing.history.last().unwrap().clone();
    unknowing.append(last).unwrap();
    assert!(unknowing.committed() < knowing.committed());
    knowing.follow();
    knowing.lead(Epoch(2)).unwrap();
    unknowing.lead(Epoch(2)).unwrap();
    assert_eq!(knowing.end(), unknowing.end());
}

#[test]
fn an_epochs_id_outlives_its_record_and_goes_if_that_is_cut() {
    let mut node = Node::follower();
    for epoch in 1..=2 {
        node.open_epoch(epoch);
        node.save();
        node.mark(1, 7).unwrap();
        node.commit_all();
        node.lap_the_ring(20);
        node.follow();
    }
    let ids = node.epoch_ids().to_vec();
    assert_eq!(ids.len(), 2);
    node.restart();
    node.open_epoch(3);
    let opened = node.end().position;
    node.mark(1, 7).unwrap();
    node.follow();
    node.cut(opened).unwrap();
    assert_eq!(node.epoch_ids(), ids);
}

/// Both have written page 1 at the same position, so a seed would leave the wrong one in place.
#[test]
fn a_seed_from_a_fork_that_opened_the_same_epoch_at_the_same_place_is_told_apart() {
    let forked = |nonce| {
        let mut node = Node::follower();
        node.open_epoch(1);
        node.mark(1, nonce).unwrap();
        node.fill(1, nonce as u8);
        node
    };
    let mut longer = forked(1);
    longer.lap_the_ring(20);
    assert!(forked(2).contradicts(&longer.map_image()));
    assert!(!forked(1).contradicts(&longer.map_image()));
}

#[test]
fn a_copy_whose_lost_roots_leave_its_ring_full_still_takes_the_next_record() {
    let mut leader = Node::leader();
    leader.lap_the_ring(20);
    leader.fill(21, 1);
    let limit = Position::START + (MIN_LOG_BYTES - 2 * BLOCK_BYTES as u64);
    let fits = |record: &Record| record.end().position <= limit;
    let (first, rest) = (leader.history).split_at(leader.history.partition_point(fits));
    let mut follower = Node::follower();
    let lose_roots = Rule::new(Fault::Drop, file(FileKind::Root)).times(100);
    follower.faulty().script(lose_roots);
    first.chunks(1).for_each(|record| follower.feed(record));
    follower.reopen(OpenMode::Existing).unwrap();
    assert!(follower.is_recovering());
    assert!(!follower.has_saved(1), "no page has been written");

    follower.feed(rest);
    follower.model = leader.model.clone();
    follower.cache.clear();
    follower.assert_serves_all_but(&[]);
}
