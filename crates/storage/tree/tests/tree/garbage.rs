//! Whatever a page holds, every operation comes back, with a result or an error.

use std::sync::Arc;

use candor_store::{PAYLOAD_BYTES, PageId, WritePages};
use candor_tree::value::{self, CHUNK_BYTES, Value};
use candor_tree::{KeyRange, MAX_VALUE_BYTES, Tree, TreeError, space};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;

use crate::btree::random_key;
use crate::memory::{Memory, Result, seeded};
use crate::ownership::tree_pages;
use crate::value::store;

const KEYS: Tree = Tree::fixed(0);
const BODIES: Tree = Tree::fixed(1);

fn spoil(memory: &mut Memory, random: &mut ChaCha8Rng, targets: &[PageId]) {
    let other = memory.committed[targets.choose(random).unwrap()].clone();
    let victim = memory.committed.get_mut(targets.choose(random).unwrap());
    let payload = Arc::make_mut(victim.unwrap());
    match random.random_range(0..12) {
        0 => random.fill_bytes(payload),
        1 => payload.fill([0, 1, 255][random.random_range(0..3)]),
        2 => *payload = *other,
        _ => {
            // Headers, slots and the first cells are where one byte does the most harm.
            let regions = [
                0..12,
                0..60,
                PAYLOAD_BYTES - 400..PAYLOAD_BYTES,
                0..PAYLOAD_BYTES,
            ];
            for _ in 0..random.random_range(1..4) {
                let region = regions.choose(random).unwrap().clone();
                let byte = &mut payload[random.random_range(region)];
                *byte = [0, 255, *byte ^ 1, random.random()][random.random_range(0..4)];
            }
        }
    }
}

fn random_operation(pages: &mut dyn WritePages, random: &mut ChaCha8Rng) -> Result<()> {
    let key = random_key(random);
    let body_key = [random.random_range(0..8)];
    let body = Value::new(BODIES, &body_key);
    let onwards = KeyRange::new(&key[..]..);
    match random.random_range(0..24) {
        0 => KEYS.get(pages, &key).map(drop),
        1 => KEYS.delete(pages, &key).map(drop),
        2..5 => KEYS.delete_range(pages, onwards, 12).map(drop),
        5 => KEYS.check(pages, |_| {}),
        6 => KEYS.check_step(pages, &key, 3, |_| {}).map(drop),
        7 => KEYS.destroy(pages, 3).map(drop),
        8 => {
            for mut cursor in [KEYS.forward(onwards.clone()), KEYS.backward(onwards)] {
                while cursor.next(pages)?.is_some() {}
            }
            Ok(())
        }
        9 => body.read(pages, 5..u64::MAX, &mut Vec::new()).map(drop),
        10 => body.put(pages, &[1; 40_000]),
        11 => {
            let length = body.length(pages)?.unwrap_or(0);
            body.write_chunk(pages, length, &[1; 40_000], 3)
        }
        12 => body.finish(pages, 5),
        13 => body.discard(pages),
        14 => body.delete(pages, 2).map(drop),
        15 => body.visit_pages(pages, |_| {}),
        16 => value::reclaim_drafts(pages, 9, 2).map(drop),
        17 => BODIES.destroy(pages, 1).map(drop),
        18 => space::allocate_run(pages, random.random_range(0..200)).map(drop),
        _ => KEYS.put(
            pages,
            &key,
            &vec![1; random.random_range(0..MAX_VALUE_BYTES)],
        ),
    }
}

#[test]
fn spoiled_pages_never_cause_a_panic_or_a_hang() {
    spoil_and_use(false);
}

#[test]
fn nor_do_those_of_a_tree_with_a_head() {
    spoil_and_use(true);
}

fn spoil_and_use(has_head: bool) {
    let random = &mut seeded(0);
    let mut sound = Memory::default();
    for _ in 0..500 {
        let key = random_key(random);
        sound.run(|pages| KEYS.put(pages, &key, &[1; 300]));
        if has_head {
            sound.run(|pages| KEYS.ensure_head(pages, 200));
        }
    }
    for key in 0..6 {
        let bytes = vec![1; 100 + usize::from(key) * CHUNK_BYTES / 2];
        store(&mut sound, Value::new(BODIES, &[key]), &bytes);
    }
    for key in [1, 5] {
        sound.run(|pages| Value::new(BODIES, &[key]).discard(pages));
    }
    let everything_else = [0, 1].map(PageId).into_iter();
    let roots = [Tree::DRAFTS, KEYS, BODIES].map(Tree::root);
    let target_sets = [
        tree_pages(&mut sound, KEYS),
        everything_else.chain(roots).collect(),
    ];

    let mut noticed = 0;
    for seed in 1..=4000 {
        let random = &mut seeded(seed);
        let mut memory = sound.clone();
        for _ in 0..random.random_range(1..6) {
            let targets = target_sets.choose(random).unwrap();
            spoil(&mut memory, random, targets);
        }
        for _ in 0..40 {
            let result = memory.try_run(|pages| random_operation(pages, random));
            noticed += usize::from(matches!(result, Err(TreeError::Malformed { .. })));
        }
    }
    assert!(noticed > 4000, "only {noticed} operations met the damage");
}

/// A node in the documented layout.
fn node(level: u8, entries: &[(&[u8], u32)]) -> Arc<[u8; PAYLOAD_BYTES]> {
    let number = |number: usize| (number as u16).to_le_bytes();
    let (mut slots, mut heap) = (Vec::new(), Vec::new());
    for (key, value) in entries {
        heap = [
            &number(key.len())[..],
            &number(4),
            key,
            &value.to_le_bytes(),
            &heap,
        ]
        .concat();
        slots.extend(number(PAYLOAD_BYTES - heap.len()));
    }
    let header = [entries.len(), heap.len(), heap.len(), 0].map(number);
    let mut payload = [&[level], header.as_flattened(), &slots].concat();
    payload.resize(PAYLOAD_BYTES - heap.len(), 0);
    payload.extend(heap);
    Arc::new(payload.try_into().unwrap())
}

#[test]
fn a_branch_that_is_its_own_child_is_malformed() {
    let mut memory = Memory::default();
    let root = KEYS.root();
    memory.committed.insert(root, node(2, &[(b"", root.0)]));
    let result = memory.try_run(|pages| KEYS.get(pages, b"key").map(drop));
    assert!(matches!(result, Err(TreeError::Malformed { page, .. }) if page == root));
}

#[test]
fn branches_that_share_their_children_do_not_multiply_a_scan() {
    let mut memory = Memory::default();
    let keys = Vec::from_iter((1..100).map(|byte| [byte]));
    memory
        .committed
        .insert(PageId(100), node(0, &[(b"key", 0)]));
    for level in 1..=15 {
        let child = 99 + u32::from(level);
        let mut entries = vec![(&[][..], child)];
        entries.extend(keys.iter().map(|key| (&key[..], child)));
        memory
            .committed
            .insert(PageId(child + 1), node(level, &entries));
    }
    let tree = Tree::at(PageId(115));
    for mut cursor in [
        tree.forward(KeyRange::all()),
        tree.backward(KeyRange::all()),
    ] {
        let mut found = 0;
        while memory.run(|pages| Ok(cursor.next(pages)?.is_some())) {
            found += 1;
        }
        assert!((1..=100).contains(&found));
    }
    assert!(memory.try_run(|pages| tree.check(pages, |_| {})).is_err());
}
