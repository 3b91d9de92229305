//! The cluster under drawn faults, while its copies move among five nodes.

use std::ops::ControlFlow;
use std::time::Duration;

use candor_sim::cluster::{Cluster, MACHINES, MOVING, NODES, Path, Totals};
use candor_store::sabotage::Sabotage;

const SEEDS: u64 = 200;

#[test]
fn copies_move_under_every_fault() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut totals = Totals::default();
    MOVING.run_many(0..SEEDS, threads, |result| {
        totals += result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
    for path in [
        Path::MoveFinished,
        Path::MoveCancelled,
        Path::MoveReopened,
        Path::RebuiltFromActiveAlone,
        Path::CopyRemoved,
        Path::LastSourceDismissed,
        Path::CoordinatorRestored,
        Path::Seeding,
    ] {
        assert!(totals.path(path) >= 10, "too little of {path:?}");
    }
    // Such a run is excused from recovering, so it has to stay the exception.
    let lost = totals.path(Path::PageLostToLies) + totals.path(Path::PageLostBeyondHelp);
    assert!(lost < SEEDS / 20);
}

/// Some seed must fail with that verdict, and pass when nothing is broken.
fn assert_caught(sabotage: Sabotage, verdict: &str) {
    Sabotage::set(Some(sabotage));
    let is_caught =
        |&seed: &u64| (MOVING.run(seed)).is_err_and(|it| it.to_string().contains(verdict));
    let seed = (0..SEEDS).find(is_caught).expect("no seed noticed");
    Sabotage::set(None);
    assert!(MOVING.run(seed).is_ok(), "the sabotage is not to blame");
    println!("caught by seed {seed}");
}

#[test]
fn confirming_mail_on_two_disks_is_seen_at_the_disks() {
    assert_caught(Sabotage::StandInSavesNothing, "early reply");
}

#[test]
fn finishing_a_move_before_its_pages_are_verified_is_seen_at_the_disk() {
    assert_caught(Sabotage::FinishMoveUnverified, "unverified copy");
}

#[test]
fn believing_a_restored_record_deletes_a_copy_that_is_needed() {
    let run = || {
        let mut cluster = Cluster::calm_with_spare_nodes(0);
        let active = cluster.active().unwrap();
        let passives = NODES.into_iter().filter(|&it| it != active);
        cluster.back_up_coordinator();
        cluster.begin_move(passives.min().unwrap(), MACHINES[3]);
        cluster.await_move();
        // So that none of the first three puts the record right.
        NODES
            .into_iter()
            .for_each(|it| cluster.cut_off_coordinator(it));
        cluster.restore_coordinator();
        cluster.run_for(Duration::from_secs(5));
        assert!(cluster.has_files(MACHINES[3]));
    };
    run();
    Sabotage::set(Some(Sabotage::DeleteOnOldRecord));
    let verdict = std::panic::catch_unwind(run).expect_err("it was not noticed");
    assert!(
        verdict
            .downcast_ref::<String>()
            .unwrap()
            .contains("lost copy")
    );
}

#[test]
fn deleting_a_copy_before_the_others_have_read_their_pages_loses_one() {
    assert_caught(Sabotage::DeleteLastSource, "last source deleted");
}

/// The restored record cannot tell which copies had the newest mail, and they may not be mounted.
#[test]
fn two_whole_copies_wait_beside_two_empty_ones_after_a_restore_in_a_move() {
    let (new, second) = (candor_replica::NodeId(3), Duration::from_secs(1));
    for seed in 0..4 {
        let mut cluster = Cluster::calm_with_spare_nodes(seed);
        let active = cluster.active().unwrap();
        let mut passives = NODES.into_iter().filter(|&it| it != active);
        let (leaving, acker) = (passives.next().unwrap(), passives.next().unwrap());
        cluster.begin_move(leaving, new);
        assert!(cluster.run_until(30 * second, |it| it.assignment().closing.is_some()));
        cluster.back_up_coordinator();
        assert!(cluster.run_until(30 * second, |it| it.assignment().closing.is_none()));
        let all = [active, leaving, acker, new];
        all.into_iter().for_each(|node| cluster.kill(node));
        cluster.wipe_disk(acker);
        cluster.wipe_disk(new);
        cluster.restore_coordinator_visibly();
        all.into_iter().for_each(|node| cluster.start(node));
        assert!(!cluster.run_until(30 * second, |it| it.active().is_some()));
        let waiting = cluster.status(active).unwrap().waiting.unwrap();
        assert_eq!(waiting.reason, candor_replica::WaitReason::NewFolders);
        assert!(cluster.has_files(active));
        assert!(cluster.waits_beside_two_empty_copies());
        cluster.finish();
    }
}

/// In this run a copy falls back on an earlier map, and finds a ring that is full to its last block.
#[test]
fn a_start_may_find_a_whole_lap_of_log() {
    (MOVING.run(1_799_599_137_105)).unwrap_or_else(|failure| panic!("{failure}"));
}
