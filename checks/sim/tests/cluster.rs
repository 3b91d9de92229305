//! The cluster under drawn faults, and proof that the simulation notices a broken product.

use std::ops::ControlFlow;
use std::panic;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use candor_disk::Fault;
use candor_sim::Paths;
use candor_sim::cluster::{Cluster, Path, SIMULATION, Totals};
use candor_store::sabotage::Sabotage;

/// A thousand for delivery and reading alone, since a third of the runs reshape folders.
const SEEDS: u64 = 1500;

#[test]
fn the_cluster_keeps_its_promises_under_every_fault() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut totals = Totals::default();
    SIMULATION.run_many(0..SEEDS, threads, |result| {
        totals += result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
    println!("{totals}");
    assert_eq!(totals.runs, SEEDS);
    for fault in Fault::ALL {
        assert!(totals.fault(fault).effective >= 20, "too little of {fault}");
    }
    for &path in Path::ALL {
        let least = match path {
            Path::PageLostToLies => 0,
            // `forced.rs` has these.
            Path::Forced | Path::CommitsGivenUp | Path::CopySetAside | Path::StandInSetAside => 0,
            // And `moving.rs` these.
            Path::MoveFinished
            | Path::MoveCancelled
            | Path::MoveReopened
            | Path::RebuiltFromActiveAlone
            | Path::CopyRemoved
            | Path::LastSourceDismissed => 0,
            // These take several faults at once. Each has a scripted scenario as well.
            Path::PageLostBeyondHelp | Path::OnlyOwnersRefused => 5,
            _ => 20,
        };
        assert!(totals.path(path) >= least, "too little of {path:?}");
    }
    // Such a run is excused from recovering, so it has to stay the exception.
    assert!(totals.path(Path::PageLostToLies) < totals.path(Path::RunWithSeveralLiars) / 50);
}

#[test]
fn a_seed_always_gives_the_same_run() {
    let run = |seed| {
        SIMULATION
            .run(seed)
            .unwrap_or_else(|failure| panic!("{failure}"))
    };
    let runs: Vec<_> = (0..8).map(run).collect();
    let again = std::thread::spawn(move || (0..8).map(run).collect::<Vec<_>>());
    assert_eq!(again.join().unwrap(), runs);
    assert_ne!(runs[0].trace, runs[1].trace);
}

/// These runs have a large ring and a slow clock, so the second pass of zeros ends late.
#[test]
fn a_cluster_goes_quiet_once_its_old_log_is_zeroed_twice() {
    for seed in [2027406352, 2027412388, 2027414345] {
        if let Err(failure) = SIMULATION.run(seed) {
            panic!("{failure}");
        }
    }
}

/// In this run a calendar leaps, so a start finds all of a large ring overdue.
#[test]
fn so_it_does_once_the_log_is_zeroed_that_a_clock_has_made_old() {
    (SIMULATION.run(1_799_599_135_850)).unwrap_or_else(|failure| panic!("{failure}"));
}

/// Some seed must fail with a message that starts with `kind`, and pass when nothing is broken.
fn assert_caught(sabotage: Sabotage, prepare: fn(&mut Cluster), kind: &str) {
    let run = |seed| {
        panic::catch_unwind(|| {
            let mut cluster = Cluster::stormy(seed);
            prepare(&mut cluster);
            cluster.weather()
        })
    };
    let catches = |seed| {
        Sabotage::set(Some(sabotage));
        let result = run(seed);
        Sabotage::set(None);
        let message = result.err().and_then(|it| it.downcast::<String>().ok());
        message.is_some_and(|message| message.starts_with(kind))
    };
    let seed = first_seed(catches).unwrap_or_else(|| panic!("no seed failed with {kind:?}"));
    let is_clean = SIMULATION.run(seed).is_ok() && run(seed).is_ok();
    assert!(is_clean, "the sabotage is not to blame");
    println!("caught by seed {seed}");
}

/// Most searches end within a few seeds. The others go on with several threads, or the run would wait for them.
fn first_seed(is_wanted: impl Fn(u64) -> bool + Sync) -> Option<u64> {
    const SEEDS_ON_ONE_THREAD: u64 = 16;
    const THREADS: usize = 12;
    if let Some(seed) = (0..SEEDS_ON_ONE_THREAD).find(|&seed| is_wanted(seed)) {
        return Some(seed);
    }
    let (next, found) = (AtomicU64::new(SEEDS_ON_ONE_THREAD), AtomicU64::new(SEEDS));
    let search = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, SeqCst));
        let mut open = seeds.take_while(|&seed| seed < found.load(SeqCst));
        if let Some(seed) = open.find(|&seed| is_wanted(seed)) {
            found.fetch_min(seed, SeqCst);
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(search))));
    Some(found.into_inner()).filter(|&seed| seed < SEEDS)
}

#[test]
fn acknowledging_before_a_passive_has_synced_is_seen_in_the_logs() {
    assert_caught(Sabotage::AckBeforePassive, |_| {}, "early commit");
}

#[test]
fn acknowledging_before_a_passive_has_synced_is_seen_by_clients() {
    assert_caught(
        Sabotage::AckBeforePassive,
        Cluster::judge_by_clients_alone,
        "impossible",
    );
}

#[test]
fn trusting_a_restarted_disk_is_seen_in_the_logs() {
    assert_caught(Sabotage::TrustRestartedDisk, |_| {}, "forked log");
}

#[test]
fn trusting_a_restarted_disk_is_seen_by_clients() {
    assert_caught(
        Sabotage::TrustRestartedDisk,
        |cluster| {
            cluster.stay_at_level_5();
            cluster.judge_by_clients_alone();
        },
        "impossible",
    );
}

#[test]
fn reading_without_proof_gives_a_stale_read() {
    assert_caught(Sabotage::ReadWithoutProof, |_| {}, "impossible read");
}

#[test]
fn reading_pages_of_any_version_gives_wrong_bytes() {
    assert_caught(Sabotage::NoVersionCheck, |_| {}, "wrong bytes");
}

#[test]
fn taking_patches_of_any_version_gives_wrong_bytes() {
    assert_caught(Sabotage::NoPatchCheck, |_| {}, "wrong bytes");
}

#[test]
fn acknowledging_before_the_sync_is_seen_in_the_logs() {
    assert_caught(Sabotage::AckBeforeSync, |_| {}, "forked log");
}

#[test]
fn acknowledging_before_the_sync_is_seen_by_clients() {
    assert_caught(
        Sabotage::AckBeforeSync,
        Cluster::judge_by_clients_alone,
        "impossible",
    );
}

/// Clients never see it: such a page fails its check, and is repaired.
#[test]
fn writing_uncommitted_pages_is_seen_at_the_disk() {
    assert_caught(Sabotage::FlushUncommitted, |_| {}, "uncommitted page");
}

#[test]
fn retrying_under_a_new_id_repeats_a_change() {
    assert_caught(Sabotage::RetryWithoutId, |_| {}, "impossible");
}

#[test]
fn saying_closed_only_once_leaves_a_database_without_an_active() {
    assert_caught(Sabotage::ClosedSentOnce, |_| {}, "stuck");
}

#[test]
fn dropping_an_acker_while_the_coordinator_is_full_stops_mail() {
    let verdict = "stuck: no mail is taken during FullCoordinator";
    assert_caught(Sabotage::DropAckerAfterRead, |_| {}, verdict);
}

#[test]
fn counting_a_dropped_acker_is_seen_by_the_replicas_own_check() {
    assert_caught(Sabotage::CountDroppedAcker, |_| {}, "broken invariant");
}

#[test]
fn the_cluster_keeps_its_promises_when_read_errors_come_often() {
    for seed in 0..30 {
        let mut cluster = Cluster::stormy(seed);
        cluster.favour_read_errors();
        cluster.weather();
    }
}

#[test]
fn writing_zeros_over_an_unreadable_block_loses_committed_log() {
    let prepare = Cluster::favour_read_errors;
    assert_caught(Sabotage::ZeroUnreadableBlock, prepare, "hang");
}

/// A third disk would nearly always have the record.
#[test]
fn ending_a_log_at_a_passing_read_error_forks_it() {
    let prepare = Cluster::stay_at_level_5;
    assert_caught(Sabotage::ReadErrorMeansGone, prepare, "forked log");
}

#[test]
fn without_the_secret_hostile_bodies_stop_the_database() {
    assert_caught(Sabotage::NoSecret, |_| {}, "hang");
}

#[test]
fn running_a_change_that_was_given_up_destroys_what_was_saved_later() {
    assert_caught(Sabotage::RunLateChanges, |_| {}, "impossible");
}

/// The simulated accounts have no quota, so no client would ever notice this or the next.
#[test]
fn usage_that_outlives_its_folder_is_seen_by_mails_own_check() {
    let verdict = "broken invariant: mail: an account's usage";
    assert_caught(Sabotage::KeepDeletedUsage, |_| {}, verdict);
}

#[test]
fn leaked_pages_are_seen_by_mails_own_check() {
    let verdict = "broken invariant: mail: an allocated page";
    assert_caught(Sabotage::LeakBodyPages, |_| {}, verdict);
}

#[test]
fn telling_processes_by_their_node_lets_twins_win_one_epoch() {
    assert_caught(
        Sabotage::IdentifyByName,
        Cluster::favour_identity_faults,
        "two leaders",
    );
}

#[test]
fn telling_processes_by_their_node_lets_twins_fork_the_log() {
    assert_caught(
        Sabotage::IdentifyByName,
        Cluster::favour_identity_faults,
        "forked log",
    );
}

#[test]
fn taking_the_answers_of_two_new_folders_forks_the_log() {
    assert_caught(
        Sabotage::IgnoreNewFolders,
        |cluster| {
            cluster.stay_at_level_5();
            cluster.favour_identity_faults();
        },
        "forked log",
    );
}

#[test]
fn the_cluster_keeps_its_promises_when_identity_faults_come_often() {
    for seed in 0..60 {
        let mut cluster = Cluster::stormy(seed);
        cluster.favour_identity_faults();
        cluster.weather();
    }
}

#[test]
fn recycling_the_log_of_a_page_that_was_never_seen_right_is_seen_at_the_disk() {
    assert_caught(Sabotage::RecycleLastSource, |_| {}, "last source given up");
}

#[test]
fn keeping_no_log_for_a_copy_that_is_away_is_seen_at_the_disk() {
    assert_caught(Sabotage::NoPrecaution, |_| {}, "precaution given up");
}

#[test]
fn refusing_to_rebuild_from_a_page_that_has_rotted_is_seen_as_a_needless_loss() {
    assert_caught(Sabotage::NoRottenBase, |_| {}, "needless loss");
}
