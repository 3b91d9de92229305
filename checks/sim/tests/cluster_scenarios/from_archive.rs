//! A new cluster is made from the archive of one that was destroyed.

use std::panic;

use candor_replica::WaitReason;
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;

use crate::{SECOND, SEEDS, assert_delivers_within, assert_nothing_is_answered};

fn start_all(cluster: &mut Cluster) {
    NODES.into_iter().for_each(|node| cluster.start(node));
}

/// The first `misplaced` nodes start in empty folders, until the operator puts that right.
fn start_too_early(seed: u64, misplaced: usize, reason: WaitReason) {
    let mut cluster = Cluster::calm_with_operator(seed);
    cluster.restore_from_archive(seed as usize % 2 * 10);
    let nodes = &NODES[..misplaced];
    nodes.iter().for_each(|&node| cluster.change_folder(node));
    start_all(&mut cluster);
    let waits = |it: &Cluster| {
        let mut waiting = NODES.iter().filter_map(|&node| it.status(node)?.waiting);
        waiting.any(|it| it.reason == reason)
    };
    assert!(cluster.run_until(10 * SECOND, waits), "it does not wait");
    assert_nothing_is_answered(&mut cluster, NODES[0]);
    assert_eq!(cluster.active(), None);
    nodes.iter().for_each(|&node| cluster.change_folder(node));
    cluster.discard_spares();
    start_all(&mut cluster);
    assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some()));
    assert_delivers_within(&mut cluster, NODES[0], 3 * SECOND);
    cluster.finish();
}

#[test]
fn it_waits_while_two_or_three_of_its_folders_are_not_in_place() {
    for seed in 0..SEEDS / 2 {
        start_too_early(seed, 2, WaitReason::NewFolders);
        start_too_early(seed, 3, WaitReason::NotRestoredHere);
    }
    Sabotage::set(Some(Sabotage::BeginRestoredAnew));
    let run = panic::catch_unwind(|| start_too_early(0, 3, WaitReason::NotRestoredHere));
    Sabotage::set(None);
    assert!(run.is_err(), "beginning anew went unnoticed");
}

#[test]
fn it_keeps_its_promises_under_every_fault() {
    for seed in 0..SEEDS {
        let mut cluster = Cluster::stormy_with_operator(seed);
        assert!(cluster.run_until(60 * SECOND, |it| it.count(Path::ChangeAcknowledged) > 10));
        cluster.restore_from_archive(seed as usize % 4);
        start_all(&mut cluster);
        cluster.weather();
    }
}
