use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use candor_store::{MAX_JOB_PAGES, PAYLOAD_BYTES};
use candor_tree::{Finder, KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES, Progress, Tree, TreeError};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::memory::{Memory, random_bytes, seeded};
use crate::ownership::{assert_all_owned_once, tree_pages};

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

fn scan(memory: &mut Memory, tree: Tree, range: &KeyRange, forward: bool) -> Entries {
    let start = if forward {
        Tree::forward
    } else {
        Tree::backward
    };
    memory.run(|pages| {
        let mut cursor = start(tree, range.clone());
        let mut entries = Vec::new();
        while let Some((key, value)) = cursor.next(pages)? {
            entries.push((key.to_vec(), value.to_vec()));
        }
        Ok(entries)
    })
}

fn tree_of<Key: AsRef<[u8]>>(
    memory: &mut Memory,
    keys: impl IntoIterator<Item = Key>,
    value_bytes: usize,
) -> Tree {
    let tree = memory.run(|pages| Tree::create(pages));
    for key in keys {
        memory.run(|pages| tree.put(pages, key.as_ref(), &vec![7; value_bytes]));
    }
    tree
}

fn numbers(count: u32) -> impl DoubleEndedIterator<Item = [u8; 4]> {
    (0..count).map(u32::to_be_bytes)
}

/// The share of the tree's pages that entries fill, counting six bytes of bookkeeping for each.
fn fill(memory: &mut Memory, tree: Tree) -> f64 {
    let entries = scan(memory, tree, &KeyRange::all(), true);
    let bytes: usize = entries.iter().map(|(k, v)| k.len() + v.len() + 6).sum();
    bytes as f64 / (tree_pages(memory, tree).len() * PAYLOAD_BYTES) as f64
}

/// Short keys, keys that start with other keys, and long keys that differ only at the end, which
/// make for long separators and deep trees.
pub fn random_key(random: &mut ChaCha8Rng) -> Vec<u8> {
    let shared = [0, 0, 300, MAX_KEY_BYTES - 6, MAX_KEY_BYTES - 6][random.random_range(0..5)];
    let mut key = vec![1; shared];
    for _ in 0..random.random_range(0..=6) {
        key.push([0, 1, 2, 128, 255][random.random_range(0..5)]);
    }
    key
}

fn random_bound(random: &mut ChaCha8Rng) -> Bound<Vec<u8>> {
    match random.random_range(0..9) {
        0 => Bound::Unbounded,
        1..5 => Bound::Included(random_key(random)),
        _ => Bound::Excluded(random_key(random)),
    }
}

/// `head_bound` is for the head that the tree gets whenever it can have one.
pub fn compare_with_model(seed: u64, head_bound: Option<u8>) {
    let random = &mut seeded(seed);
    let memory = &mut Memory::interrupting(seed);
    let tree = memory.run(|pages| Tree::create(pages));
    let mut model = BTreeMap::<Vec<u8>, Vec<u8>>::new();
    let longest_value = [8, 200, MAX_VALUE_BYTES][seed as usize % 3];
    for step in 0..24_000 {
        let growing = step / 6000 % 2 == 0;
        let mut key = random_key(random);
        if let Some(bound) = head_bound {
            memory.run(|pages| tree.ensure_head(pages, bound));
        }
        match random.random_range(0..200) {
            0 => {
                let bounds = (random_bound(random), random_bound(random));
                let range = KeyRange::new((
                    bounds.0.as_ref().map(Vec::as_slice),
                    bounds.1.as_ref().map(Vec::as_slice),
                ));
                let mut expected: Entries = model.clone().into_iter().collect();
                expected.retain(|(key, _)| bounds.contains(key));
                assert!(scan(memory, tree, &range, true) == expected);
                let backward = scan(memory, tree, &range, false);
                assert!(backward.iter().rev().eq(&expected));

                let limit = random.random_range(0..if growing { 10 } else { 120 });
                let deleted = memory.run(|pages| tree.delete_range(pages, range.clone(), limit));
                assert_eq!(deleted.entries, limit.min(expected.len()));
                assert_eq!(deleted.progress == Progress::Done, limit >= expected.len());
                for (key, _) in &expected[..deleted.entries] {
                    model.remove(key);
                }
            }
            1 => {
                let found = scan(memory, tree, &KeyRange::prefix(&key), true);
                let expected = model.keys().filter(|other| other.starts_with(&key));
                assert!(found.iter().map(|(key, _)| key).eq(expected));
            }
            2 => {
                let following = model.range(key.clone()..).map(|(key, _)| key.clone());
                let mut keys = Vec::from_iter(following.take(20));
                keys.insert(keys.len() / 2, key);
                let found = memory.run(|pages| {
                    let mut finder = Finder::new(tree);
                    let find = |key: &Vec<u8>| finder.get(pages, key, <[u8]>::to_vec);
                    keys.iter().map(find).collect::<Result<Vec<_>, _>>()
                });
                assert!(
                    found
                        .iter()
                        .map(Option::as_ref)
                        .eq(keys.iter().map(|key| model.get(key)))
                );
            }
            3..30 => {
                let found = memory.run(|pages| Ok(tree.get(pages, &key)?.map(<[u8]>::to_vec)));
                assert_eq!(found.as_ref(), model.get(&key));
            }
            choice if choice < if growing { 180 } else { 70 } => {
                let length = random.random_range(0..longest_value + longest_value / 8);
                let value = random_bytes(random, length.min(longest_value));
                memory.run(|pages| tree.put(pages, &key, &value));
                model.insert(key, value);
            }
            choice => {
                if let (1.., Some((present, _))) = (choice % 8, model.range(key.clone()..).next()) {
                    key = present.clone();
                }
                let found = memory.run(|pages| tree.delete(pages, &key));
                assert_eq!(found, model.remove(&key).is_some());
            }
        }
        if step % 500 == 0 {
            assert_all_owned_once(memory, &[tree], &[]);
        }
    }
    assert!(scan(memory, tree, &KeyRange::all(), true) == Vec::from_iter(model));
    memory.run_steps(|pages| Ok(tree.delete_range(pages, KeyRange::all(), 99)?.progress));
    assert_eq!(memory.usage().allocated, 1);
}

#[test]
fn behaves_like_an_ordered_map_under_interrupts() {
    std::thread::scope(|scope| {
        for seed in 0..6 {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            let run = move || compare_with_model(seed, None);
            thread.spawn_scoped(scope, run).unwrap();
        }
    });
}

#[test]
fn keys_and_values_over_the_limits_are_refused() {
    let mut memory = Memory::default();
    let mut put = |key_bytes, value_bytes| {
        let (key, value) = (vec![1; key_bytes], vec![1; value_bytes]);
        memory.try_run(|pages| Tree::fixed(0).put(pages, &key, &value))
    };
    assert_eq!(put(MAX_KEY_BYTES, MAX_VALUE_BYTES), Ok(()));
    let (key, value) = (put(MAX_KEY_BYTES + 1, 0), put(0, MAX_VALUE_BYTES + 1));
    assert!(matches!(key, Err(TreeError::KeyTooLong { .. })));
    assert!(matches!(value, Err(TreeError::ValueTooLong { .. })));
}

#[test]
fn ascending_keys_fill_their_pages() {
    let memory = &mut Memory::default();
    let tree = tree_of(memory, numbers(30_000), 60);
    assert!(fill(memory, tree) > 0.95);
}

#[test]
fn ascending_runs_in_the_middle_of_the_keys_fill_their_pages() {
    let memory = &mut Memory::default();
    let mut random = seeded(2);
    let keys = numbers(60_000).map(|uid| [&[random.random_range(0..5)][..], &uid].concat());
    let tree = tree_of(memory, keys, 100);
    assert!(fill(memory, tree) > 0.93);
}

#[test]
fn descending_keys_after_a_full_page_do_not_get_a_page_each() {
    for leading in PAYLOAD_BYTES as u32 / 110 - 2..PAYLOAD_BYTES as u32 / 110 + 2 {
        let memory = &mut Memory::default();
        let descending = (1000..4000).rev().map(u32::to_be_bytes);
        let tree = tree_of(memory, numbers(leading).chain(descending), 100);
        assert!(fill(memory, tree) > 0.4);
    }
}

#[test]
fn separators_are_shortened() {
    let memory = &mut Memory::default();
    let keys = numbers(1000).map(|number| [&number[..], &[9; 1000]].concat());
    let tree = tree_of(memory, keys, 0);
    memory.run(|pages| tree.get(pages, b"").map(drop));
    assert_eq!(memory.cost.touched.len(), 2);
}

#[test]
fn merges_give_pages_back_until_only_the_root_is_left() {
    let memory = &mut Memory::default();
    let mut keys = Vec::from_iter(numbers(8000).map(|number| [&[0; 500][..], &number].concat()));
    let tree = tree_of(memory, &keys, 20);
    keys.shuffle(&mut seeded(3));
    while let Some(key) = keys.pop() {
        assert!(memory.run(|pages| tree.delete(pages, &key)));
        match keys.len() {
            800 => assert!(fill(memory, tree) > 0.33),
            0..=2 => assert_eq!(memory.usage().allocated, 1),
            _ => {}
        }
    }
    assert_eq!(tree_pages(memory, tree), [tree.root()]);
}

#[test]
fn small_changes_change_few_bytes() {
    let memory = &mut Memory::default();
    let tree = tree_of(memory, numbers(2000), 100);
    let mut put = |number: u32, value: &[u8]| {
        memory.run(|pages| tree.put(pages, &number.to_be_bytes(), value));
        (memory.cost.edited_pages, memory.cost.changed_bytes)
    };
    assert_eq!(put(500, &[7; 100]), (0, 0));
    assert_eq!(put(500, &[&[7; 99][..], &[8]].concat()), (1, 1));
    // Even in a full leaf, where the new cell can only go where the old one was.
    assert!(put(500, &[9; 98]).1 < 120);
    // Splits included.
    assert!((2000..3000).all(|number| put(number, &[7; 100]).1 < 150));
    assert!(!memory.run(|pages| tree.delete(pages, b"absent")));
    assert_eq!(memory.cost.edited_pages, 0);
}

#[test]
fn long_scans_read_ahead_but_never_outside_their_range() {
    let memory = &mut Memory::default();
    let tree = tree_of(memory, numbers(4000), 1000);
    let range = KeyRange::new(&1000u32.to_be_bytes()[..]..&3000u32.to_be_bytes()[..]);
    let leaves = 2000 / (PAYLOAD_BYTES / 1010);
    for forward in [true, false] {
        memory.empty_cache();
        assert_eq!(scan(memory, tree, &range, forward).len(), 2000);
        assert!(memory.cost.waits < leaves / 6);
        assert!(memory.cost.touched.len() <= leaves + 4);
    }
}

#[test]
fn a_damaged_neighbour_does_not_hold_up_deletes() {
    let memory = &mut Memory::default();
    let per_leaf = PAYLOAD_BYTES as u32 / 1010;
    let tree = tree_of(memory, numbers(2 * per_leaf), 1000);
    let last_leaf = tree_pages(memory, tree)[2];
    memory.damaged.insert(last_leaf);
    for key in numbers(per_leaf) {
        assert!(memory.run(|pages| tree.delete(pages, &key)));
    }
    memory.damaged.clear();
    assert_all_owned_once(memory, &[tree], &[]);
}

#[test]
fn a_tree_larger_than_a_job_is_checked_emptied_and_destroyed_in_steps() {
    let memory = &mut Memory::default();
    let tree = tree_of(memory, numbers(4 * MAX_JOB_PAGES as u32), MAX_VALUE_BYTES);
    assert!(tree_pages(memory, tree).len() > MAX_JOB_PAGES);

    let mut emptied = memory.clone();
    emptied.run_steps(|pages| {
        Ok(tree
            .delete_range(pages, KeyRange::all(), usize::MAX)?
            .progress)
    });
    assert_eq!(emptied.usage().allocated, 1);

    assert_eq!(memory.run(|pages| tree.destroy(pages, 9)), Progress::More);
    assert!(memory.cost.touched.len() < 9);
    assert_all_owned_once(memory, &[tree], &[]);
    memory.run_steps(|pages| tree.destroy(pages, usize::MAX));
    assert_eq!(memory.usage().allocated, 0);
}

#[test]
fn destroying_a_fixed_tree_empties_it() {
    let memory = &mut Memory::interrupting(4);
    let tree = Tree::fixed(3);
    for count in [1, 100] {
        numbers(count).for_each(|key| memory.run(|pages| tree.put(pages, &key, &[1; 999])));
        memory.run_steps(|pages| tree.destroy(pages, 2));
        assert_eq!(scan(memory, tree, &KeyRange::all(), true), []);
        assert_eq!(memory.usage().allocated, 0);
    }
}

#[test]
fn check_finds_a_leaf_in_the_wrong_place() {
    let memory = &mut Memory::default();
    let tree = tree_of(memory, numbers(100), 1000);
    let owned = tree_pages(memory, tree);
    let misplaced = memory.committed[&owned[1]].clone();
    memory.committed.insert(owned[2], misplaced);
    let result = memory.try_run(|pages| tree.check(pages, |_| {}));
    assert!(matches!(result, Err(TreeError::Malformed { page, .. }) if page == owned[2]));
}
