use std::collections::BTreeMap;
use std::ops::Range;

use candor_store::PAYLOAD_BYTES;
use candor_tree::value::{self, CHUNK_BYTES, INLINE_BYTES, MAX_READ_BYTES, Value, reclaim_drafts};
use candor_tree::{Progress, Tree, TreeError};
use rand::RngExt;

use crate::memory::{Memory, random_bytes, seeded};
use crate::ownership::{assert_all_owned_once, body_pages, drafts};

const TREE: Tree = Tree::fixed(0);
const CHUNK: u64 = CHUNK_BYTES as u64;

fn write_draft(memory: &mut Memory, value: Value, bytes: &[u8], chunk_bytes: usize, now: u64) {
    for (chunk, offset) in bytes.chunks(chunk_bytes).zip((0..).step_by(chunk_bytes)) {
        memory.run(|pages| value.write_chunk(pages, offset, chunk, now));
    }
}

pub fn store(memory: &mut Memory, value: Value, bytes: &[u8]) {
    if bytes.len() <= CHUNK_BYTES {
        return memory.run(|pages| value.put(pages, bytes));
    }
    write_draft(memory, value, bytes, CHUNK_BYTES, 0);
    memory.run(|pages| value.finish(pages, bytes.len() as u64));
}

/// The same buffer is used across interrupts, which must leave nothing in it.
fn read(memory: &mut Memory, value: Value, range: Range<u64>) -> Vec<u8> {
    let mut out = Vec::new();
    loop {
        let rest = range.start + out.len() as u64..range.end;
        match memory.run(|pages| value.read(pages, rest.clone(), &mut out)) {
            0 => return out,
            count => assert!(count <= MAX_READ_BYTES),
        }
    }
}

#[test]
fn every_range_reads_back_whatever_the_size_of_value_and_chunks() {
    let random = &mut seeded(1);
    let memory = &mut Memory::interrupting(1);
    let edges = [1, INLINE_BYTES, PAYLOAD_BYTES, CHUNK_BYTES, MAX_READ_BYTES];
    for length in edges.into_iter().flat_map(|edge| edge - 1..=edge + 1) {
        for chunk_bytes in [None, Some(700), Some(PAYLOAD_BYTES + 5)] {
            let (key, bytes) = (random_bytes(random, 8), random_bytes(random, length));
            let value = Value::new(TREE, &key);
            match chunk_bytes.filter(|_| length > 0) {
                Some(chunk_bytes) => write_draft(memory, value, &bytes, chunk_bytes, 0),
                None => store(memory, value, &bytes),
            }
            assert_eq!(memory.run(|pages| value.length(pages)), Some(length as u64));
            assert!(read(memory, value, 0..u64::MAX) == bytes);
            assert_eq!(read(memory, value, length as u64 + 1..u64::MAX), []);
            for _ in 0..10 {
                let start = random.random_range(0..=length);
                let end = random.random_range(start..=length);
                assert!(read(memory, value, start as u64..end as u64) == bytes[start..end]);
            }
        }
    }
    let absent = Value::new(TREE, b"absent");
    let result = memory.try_run(|pages| absent.read(pages, 0..1, &mut Vec::new()));
    assert_eq!(result, Err(TreeError::NoSuchValue));
}

#[test]
fn a_read_loads_just_its_pages_and_all_in_one_go() {
    let memory = &mut Memory::default();
    let value = Value::new(TREE, b"body");
    store(memory, value, &vec![1; 6 * CHUNK_BYTES]);
    let body = body_pages(memory, value);
    assert!(body.windows(2).all(|pair| pair[0].0 + 1 == pair[1].0));
    memory.empty_cache();
    memory.run(|pages| value.read(pages, CHUNK - 1..3 * CHUNK + 1, &mut Vec::new()));
    assert_eq!(memory.cost.waits, 2, "the root, then the body");
    assert_eq!(memory.cost.touched.len(), 1 + 34);
}

#[test]
fn a_put_leaves_the_drafts_alone_and_never_replaces() {
    let memory = &mut Memory::default();
    let value = Value::new(TREE, b"body");
    store(memory, value, &[1; 50_000]);
    assert!(!memory.cost.touched.contains(&Tree::DRAFTS.root()));
    store(memory, value, &[1; 50_000]);
    assert_eq!(memory.cost.edited_pages, 0);
    for other in [&[2; 50_000][..], &[1; 49_999]] {
        let result = memory.try_run(|pages| value.put(pages, other));
        assert_eq!(result, Err(TreeError::Conflict));
    }
}

#[test]
fn lengths_are_checked_before_anything_is_stored() {
    let memory = &mut Memory::default();
    let mut write = |key_bytes, chunk_bytes| {
        let (key, chunk) = (vec![1; key_bytes], vec![1; chunk_bytes]);
        memory.try_run(|pages| Value::new(TREE, &key).write_chunk(pages, 0, &chunk, 0))
    };
    let (key, chunk) = (
        write(value::MAX_KEY_BYTES + 1, 1),
        write(1, CHUNK_BYTES + 1),
    );
    assert!(matches!(key, Err(TreeError::KeyTooLong { .. })));
    assert!(matches!(chunk, Err(TreeError::ValueTooLong { .. })));
    assert_eq!(write(value::MAX_KEY_BYTES, CHUNK_BYTES), Ok(()));
}

#[test]
fn retries_change_nothing_and_anything_else_out_of_turn_is_refused() {
    let memory = &mut Memory::default();
    let value = Value::new(TREE, b"body");
    let write = |memory: &mut Memory, offset, byte| {
        let result =
            memory.try_run(|pages| value.write_chunk(pages, offset, &[byte; 9000], offset));
        result.map(|()| memory.cost.edited_pages > 0)
    };
    let finish = |memory: &mut Memory, length| memory.try_run(|pages| value.finish(pages, length));
    assert_eq!(write(memory, 9000, 2), Err(TreeError::DraftGone));
    assert_eq!(write(memory, 0, 1), Ok(true));
    assert_eq!(write(memory, 9000, 2), Ok(true));
    let (offset, stored) = (18_001, 18_000);
    assert_eq!(
        write(memory, offset, 3),
        Err(TreeError::Gap { offset, stored })
    );
    let expected = 9000;
    assert_eq!(
        finish(memory, expected),
        Err(TreeError::WrongLength { expected, stored })
    );
    for _ in ["as a draft", "when finished"] {
        assert_eq!(write(memory, 0, 1), Ok(false));
        assert_eq!(write(memory, 9000, 2), Ok(false));
        assert_eq!(write(memory, 9000, 3), Err(TreeError::Conflict));
        assert_eq!(finish(memory, stored), Ok(()));
    }
    assert_eq!(write(memory, stored, 3), Err(TreeError::Conflict));
    assert_all_owned_once(memory, &[TREE], &[value]);
}

#[test]
fn only_drafts_that_have_gone_quiet_are_reclaimed() {
    let memory = &mut Memory::interrupting(2);
    let bytes = vec![1; 5 * CHUNK_BYTES];
    let [orphan, slow, finished] = [b"a", b"b", b"c"].map(|key| Value::new(TREE, key));
    write_draft(memory, orphan, &bytes, CHUNK_BYTES, 19);
    write_draft(memory, slow, &bytes, CHUNK_BYTES, 10);
    memory.run(|pages| slow.write_chunk(pages, 5 * CHUNK, b"more", 20));
    store(memory, finished, &bytes);

    assert_eq!(
        memory.run(|pages| reclaim_drafts(pages, 20, 2)),
        Progress::More
    );
    assert_eq!(memory.usage().allocated, 13 * 16);
    // Half reclaimed is as good as gone.
    let resumed = memory.try_run(|pages| orphan.write_chunk(pages, 3 * CHUNK, b"late", 30));
    assert_eq!(resumed, Err(TreeError::DraftGone));
    let finish = |memory: &mut Memory| memory.try_run(|pages| orphan.finish(pages, 3 * CHUNK));
    assert_eq!(finish(memory), Err(TreeError::DraftGone));
    memory.run_steps(|pages| reclaim_drafts(pages, 20, 2));
    assert_eq!(finish(memory), Err(TreeError::DraftGone));

    memory.run(|pages| slow.finish(pages, 5 * CHUNK + 4));
    assert_eq!(drafts(memory), []);
    assert_all_owned_once(memory, &[TREE], &[slow, finished]);
}

#[test]
fn discarding_is_a_small_change_and_nothing_touches_the_body() {
    let memory = &mut Memory::default();
    let [large, small] = [b"a", b"b"].map(|key| Value::new(TREE, key));
    store(memory, large, &vec![1; 50_000_000]);
    store(memory, small, &[1; 50_000]);
    let body = [body_pages(memory, large), body_pages(memory, small)];
    memory.damaged.extend(body.concat());

    memory.run(|pages| large.discard(pages));
    assert!(memory.cost.edited_pages == 1 && memory.cost.changed_bytes < 64);
    memory.run(|pages| small.discard(pages));
    assert_eq!(drafts(memory), [(TREE, large.key.to_vec())]);
    assert_eq!(body_pages(memory, large), body[0]);
    assert_all_owned_once(memory, &[TREE], &[]);
    memory.run_steps(|pages| reclaim_drafts(pages, 0, usize::MAX));
    assert_eq!(memory.usage().allocated, 0);
    assert_eq!(memory.damaged.len(), body.concat().len());
}

#[test]
fn a_damaged_tree_does_not_hold_up_reclaiming_in_the_others() {
    let memory = &mut Memory::default();
    for tree in [Tree::fixed(0), Tree::fixed(1)] {
        write_draft(memory, Value::new(tree, b"a"), &[1; 50_000], 20_000, 0);
    }
    memory.damaged.insert(Tree::fixed(0).root());
    memory.run_steps(|pages| reclaim_drafts(pages, 1, 1));
    assert_eq!(drafts(memory), [(Tree::fixed(0), b"a".to_vec())]);
}

#[test]
fn destroying_a_tree_takes_its_drafts_with_it() {
    let memory = &mut Memory::interrupting(3);
    let tree = memory.run(|pages| Tree::create(pages));
    let bytes = vec![1; 3 * CHUNK_BYTES];
    store(memory, Value::new(tree, b"a"), &bytes);
    memory.run(|pages| Value::new(tree, b"a").discard(pages));
    for tree in [tree, TREE] {
        write_draft(memory, Value::new(tree, b"b"), &bytes, CHUNK_BYTES, 5);
    }
    memory.run_steps(|pages| tree.destroy(pages, 2));
    assert_eq!(drafts(memory), [(TREE, b"b".to_vec())]);
    assert_all_owned_once(memory, &[TREE], &[]);
}

#[test]
fn steady_churn_leaks_nothing_and_the_file_stops_growing() {
    let random = &mut seeded(4);
    let memory = &mut Memory::interrupting(4);
    let trees = [(); 3].map(|()| memory.run(|pages| Tree::create(pages)));
    let mut live = BTreeMap::<(Tree, [u8; 4]), Vec<u8>>::new();
    let mut high_waters = Vec::new();
    for round in 0..8000u32 {
        let longest = [3000, 3000, 60_000, 60_000, 200_000, 900_000][random.random_range(0..6)];
        let length = random.random_range(0..longest);
        let bytes = random_bytes(random, length);
        while live.values().map(Vec::len).sum::<usize>() + length > 20_000_000 {
            let name = *live.keys().nth(random.random_range(0..live.len())).unwrap();
            let value = Value::new(name.0, &name.1);
            assert!(read(memory, value, 0..u64::MAX) == live.remove(&name).unwrap());
            if random.random() {
                memory.run(|pages| value.discard(pages));
            } else {
                // If this step is not enough, reclaiming has to do the rest.
                let _ = memory.run(|pages| value.delete(pages, 2));
            }
        }
        let _ = memory.run(|pages| reclaim_drafts(pages, round.saturating_sub(3).into(), 8));

        let (tree, key) = (trees[random.random_range(0..3)], round.to_be_bytes());
        if random.random_ratio(1, 20) {
            write_draft(memory, Value::new(tree, &key), &bytes, 99_999, round.into());
        } else {
            store(memory, Value::new(tree, &key), &bytes);
            live.insert((tree, key), bytes);
        }
        if round % 1000 == 999 {
            let values = Vec::from_iter(live.keys().map(|(tree, key)| Value::new(*tree, key)));
            assert_all_owned_once(memory, &trees, &values);
            high_waters.push(memory.usage().high_water as usize);
        }
    }
    println!("high-water marks {high_waters:?}");
    assert!(high_waters[7] * PAYLOAD_BYTES < 20_000_000 * 3 / 2);
    assert!(high_waters[7] <= high_waters[3] * 103 / 100);
}
