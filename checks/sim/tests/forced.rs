//! The cluster under drawn faults, with an operator who forces it on whenever it waits.

use std::ops::ControlFlow;

use candor_sim::cluster::{FORCED, Path, Totals};
use candor_store::sabotage::Sabotage;

const SEEDS: u64 = 200;

#[test]
fn a_forced_activation_loses_no_more_than_was_shown() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut totals = Totals::default();
    FORCED.run_many(0..SEEDS, threads, |result| {
        totals += result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
    for path in [
        Path::Forced,
        Path::CommitsGivenUp,
        Path::CopySetAside,
        Path::RunWithSeveralLiars,
    ] {
        assert!(totals.path(path) >= 20, "too little of {path:?}");
    }
    // Such a run is excused from recovering, so it has to stay the exception.
    let lost = totals.path(Path::PageLostToLies) + totals.path(Path::PageLostBeyondHelp);
    assert!(lost < SEEDS / 20);
}

#[test]
fn keeping_uid_validity_is_seen_by_clients() {
    Sabotage::set(Some(Sabotage::KeepUidValidity));
    let is_caught = |seed| {
        (FORCED.run(seed)).is_err_and(|failure| failure.to_string().contains("reused UIDVALIDITY"))
    };
    assert!((0..SEEDS).any(is_caught));
}
