use std::ops::ControlFlow;

use candor_disk::Fault;
use candor_sim::Paths;
use candor_sim::store::{Path, SIMULATION, Totals};
use candor_store::sabotage::Sabotage;

const SEEDS: u64 = 400;

#[test]
fn a_first_root_that_is_misdirected_before_a_power_cut_is_no_false_alarm() {
    (SIMULATION.run(7_011_278)).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn the_store_keeps_its_promises_under_every_fault() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut totals = Totals::default();
    SIMULATION.run_many(0..SEEDS, threads, |result| {
        totals += result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
    println!("{totals}");
    assert_eq!(totals.runs, SEEDS);
    for fault in Fault::ALL {
        assert!(
            totals.fault(fault).effective >= 100,
            "too little of {fault}"
        );
    }
    for &path in Path::ALL {
        assert!(totals.path(path) >= 10, "too little of {path:?}");
    }
}

#[test]
fn a_seed_always_gives_the_same_run() {
    let run = |seed| {
        SIMULATION
            .run(seed)
            .unwrap_or_else(|failure| panic!("{failure}"))
    };
    let runs = [0, 1, 2, 3].map(run);
    let again = std::thread::spawn(move || [0, 1, 2, 3].map(run));
    assert_eq!(again.join().unwrap(), runs);
    assert_ne!(runs[0].trace, runs[1].trace);
}

#[test]
fn without_the_version_check_reads_go_wrong_and_damage_is_missed() {
    let mut awaited = vec!["wrong read:", "missed damage: pages"];
    for seed in 0..SEEDS {
        Sabotage::set(Some(Sabotage::NoVersionCheck));
        let result = SIMULATION.run(seed);
        Sabotage::set(None);
        let Err(failure) = result else { continue };
        assert!(
            failure
                .to_string()
                .ends_with(&format!("--example store -- --seed {seed}"))
        );
        if let Some(index) = awaited
            .iter()
            .position(|kind| failure.message.contains(kind))
        {
            assert!(SIMULATION.run(seed).is_ok(), "the sabotage is not to blame");
            awaited.remove(index);
        }
        if awaited.is_empty() {
            return;
        }
    }
    panic!("no seed failed with {awaited:?}");
}
