//! Whatever a file holds, the store does not panic.

use candor_disk::FileKind;
use candor_store::{Damage, Epoch, OpenMode, PageId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{JOB, Node, finding};
use crate::tampering::{BLOCK, ENVELOPE_BYTES, ODD_ROOT, reseal, sealed_length};

const SEEDS: u64 = 150;
const FILES: [FileKind; 4] = [
    FileKind::Pages,
    FileKind::Log,
    FileKind::MapA,
    FileKind::Root,
];

/// A snapshot, a delta, and a tail of the log beyond them.
fn used_node() -> Node {
    let mut node = Node::leader();
    node.edit(3, 1);
    node.save();
    node.edit(3, 2);
    node.edit(4, 1);
    node.edit(9, 1);
    node
}

/// Opens the copy if it can be, and does everything to it. `inspect` sees it before it leads.
fn exercise(node: &mut Node, inspect: impl Fn(&mut Node)) {
    if node.reopen(OpenMode::Existing).is_err() && node.reopen(OpenMode::Salvage).is_err() {
        return;
    }
    node.commit_all();
    inspect(node);
    node.start_check();
    node.request_checkpoint();
    node.settle();
    if node.lead(Epoch(2)).is_ok() {
        node.commit_all();
        for page in (0..10).map(PageId) {
            // The job may be refused or interrupted. It only must not panic.
            let _ = node.write(JOB, |pages| pages.edit(page).map(|bytes| bytes[0] ^= 1));
            node.commit_all();
        }
        node.request_checkpoint();
        node.settle();
    }
}

#[test]
fn garbage_in_any_file_gives_no_panic_and_no_wrong_page() {
    let history = used_node().history;
    for (kind, seed) in FILES.iter().flat_map(|&f| (0..SEEDS).map(move |s| (f, s))) {
        println!("{kind:?} with seed {seed}");
        let (mut node, mut random) = (used_node(), ChaCha8Rng::seed_from_u64(seed));
        let mut bytes = node.contents(kind);
        let starts = starts(&node, kind);
        for _ in 0..random.random_range(1..4) {
            let start = *starts.choose(&mut random).unwrap() + random.random_range(0..100);
            let length = 1 << random.random_range(0..18);
            let end = bytes.len().min(start + length);
            match random.random_range(0..3) {
                0 => bytes[start..end].fill(0xFF),
                _ => random.fill(&mut bytes[start..end]),
            }
        }
        if random.random_ratio(1, 4) {
            bytes.truncate(random.random_range(0..bytes.len()));
        }
        node.replace(kind, &bytes);
        exercise(&mut node, |node| {
            let (mut truth, applied) = (Node::follower(), node.applied().position);
            truth.feed(&history[..history.partition_point(|r| r.position() < applied)]);
            assert_eq!(node.applied(), truth.applied());
            for page in 0..10 {
                assert!((node.get(page).ok()).is_none_or(|got| got == truth.get(page).unwrap()));
            }
        });
    }
}

/// Where the file's envelopes lie.
fn starts(node: &Node, kind: FileKind) -> Vec<usize> {
    let starts: Vec<u64> = match kind {
        FileKind::Pages => (0..8).map(|page| PageId(page).offset()).collect(),
        FileKind::Log | FileKind::Segment(_) => {
            node.history[8..].iter().map(|r| r.position().0).collect()
        }
        FileKind::MapA | FileKind::MapB => vec![0, BLOCK],
        FileKind::Root => vec![0, ODD_ROOT],
        FileKind::Twin => unreachable!("this store has none"),
    };
    starts.into_iter().map(|start| start as usize).collect()
}

/// No disk does this by chance, but a peer with a bug or bad memory could.
#[test]
fn garbage_under_a_true_checksum_gives_no_panic() {
    for (kind, seed) in FILES
        .iter()
        .flat_map(|&f| (0..4 * SEEDS).map(move |s| (f, s)))
    {
        println!("{kind:?} with seed {seed}");
        let (mut node, mut random) = (used_node(), ChaCha8Rng::seed_from_u64(seed));
        let mut bytes = node.contents(kind);
        let thing = &mut bytes[*starts(&node, kind).choose(&mut random).unwrap()..];
        let length = sealed_length(thing);
        let start = random.random_range(ENVELOPE_BYTES..length.min(200));
        let end = length.min(start + (1 << random.random_range(0..4)));
        match random.random_range(0..3) {
            0 => thing[start..end].fill(0xFF),
            1 => thing[start..end].fill(0),
            _ => random.fill(&mut thing[start..end]),
        }
        reseal(thing);
        node.replace(kind, &bytes);
        exercise(&mut node, |node| {
            (0..10).for_each(|page| drop(node.get(page)))
        });
    }
}

#[test]
fn a_root_whose_number_cannot_be_counted_on_is_damage() {
    let mut node = Node::leader();
    let mut bytes = node.contents(FileKind::Root);
    let root = &mut bytes[ODD_ROOT as usize..];
    let length = sealed_length(root);
    root.copy_within(ENVELOPE_BYTES..length, ENVELOPE_BYTES + 9);
    root[ENVELOPE_BYTES..][..9].fill(0xFF);
    root[ENVELOPE_BYTES - 4..][..4].copy_from_slice(&(length as u32 + 9).to_le_bytes());
    reseal(root);
    node.replace(FileKind::Root, &bytes);
    node.restart();
    assert_eq!(
        node.findings(),
        [finding(FileKind::Root, ODD_ROOT, Damage::Corrupt)]
    );
    node.assert_sound();
}
