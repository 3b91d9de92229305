//! The cluster under drawn faults, while its copies move among five nodes.

use std::ops::ControlFlow;

use candor_sim::cluster::{MOVING, Path, Totals};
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
    assert!(totals.path(Path::PageLostBeyondHelp) < SEEDS / 20);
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
fn finishing_a_move_before_its_pages_are_verified_is_seen_at_the_disk() {
    assert_caught(Sabotage::FinishMoveUnverified, "unverified copy");
}

#[test]
fn believing_a_restored_record_deletes_a_copy_that_is_needed() {
    assert_caught(Sabotage::DeleteOnOldRecord, "lost copy");
}

#[test]
fn deleting_a_copy_before_the_others_have_read_their_pages_loses_one() {
    assert_caught(Sabotage::DeleteLastSource, "last source deleted");
}
