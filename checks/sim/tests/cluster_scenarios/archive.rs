//! The archive as the last source of a page (I8).

use std::panic;

use candor_replica::NodeId;
use candor_sim::cluster::{ArchiveFault, Cluster, NODES};
use candor_store::PageId;
use candor_store::sabotage::Sabotage;

use crate::damage::*;
use crate::kept_log::{lap_promptly, set_budget};
use crate::{SECOND, assert_mail_flows, scenario, scenario_of};

fn from_archive(cluster: &Cluster) -> u64 {
    NODES
        .map(|node| counts(cluster, node).from_archive)
        .iter()
        .sum()
}

/// Every copy loses all that some deliveries changed, after their log has gone.
fn lose_old_pages(cluster: &mut Cluster) -> Vec<PageId> {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    deliver_long(cluster, COLD..COLD + 1);
    let changed = changed_by(cluster, |it| deliver_long(it, COLD..COLD + 1));
    lap_the_ring(cluster);
    let later = changed_by(cluster, lap_the_ring);
    stop_clients(cluster);
    let is_cold = |page: &PageId| later.iter().all(|(other, _)| other != page);
    let pages = Vec::from_iter(changed.iter().map(|&(page, _)| page).filter(is_cold));
    restart(cluster, &NODES);
    for node in NODES {
        pages.iter().for_each(|&page| rot_page(cluster, node, page));
    }
    pages
}

fn verify_all(cluster: &mut Cluster) {
    NODES.into_iter().for_each(|node| cluster.verify(node));
}

#[test]
fn pages_that_no_copy_has_come_from_the_archive() {
    scenario(|cluster, _| {
        cluster.set_archive(&[None], 0);
        let pages = lose_old_pages(cluster);
        verify_all(cluster);
        assert_mended_within(cluster, &NODES, SECOND);
        assert!(from_archive(cluster) >= pages.len() as u64);
    });
}

#[test]
fn the_archive_is_not_asked_while_a_copy_has_the_page() {
    scenario(|cluster, [active, passive, _]| {
        cluster.set_archive(&[None], 0);
        cluster.set_repair(replicas_only());
        lose_writes(cluster, &[active, passive], |it| {
            deliver_long(it, COLD..COLD + 4)
        });
        verify_all(cluster);
        assert_mended_within(cluster, &NODES, SECOND);
        assert_eq!(from_archive(cluster), 0);
    });
}

fn wait_for_a_faulty_archive(cluster: &mut Cluster, fault: ArchiveFault, through: NodeId) {
    cluster.set_archive(&[Some(fault)], 0);
    let pages = lose_old_pages(cluster);
    verify_all(cluster);
    for node in NODES {
        let lost = cluster.status(node).unwrap().pages_unrepairable;
        assert_eq!(lost, pages.len() as u64, "{fault:?}");
    }
    assert_mail_flows(cluster, through, SECOND);
    cluster.set_archive(&[None], 0);
    assert_mended_within(cluster, &NODES, 5 * SECOND);
}

#[test]
fn a_faulty_archive_repairs_nothing_until_it_is_well_again() {
    for (seed, fault) in (0..).zip(ArchiveFault::ALL) {
        if fault != ArchiveFault::Late {
            scenario_of(seed, |cluster, [active, ..]| {
                wait_for_a_faulty_archive(cluster, fault, active)
            });
        }
    }
}

#[test]
fn an_answer_that_comes_too_late_still_repairs() {
    scenario_of(0, |cluster, _| {
        cluster.set_archive(&[Some(ArchiveFault::Late)], 0);
        lose_old_pages(cluster);
        verify_all(cluster);
        assert_mended_within(cluster, &NODES, SECOND);
    });
}

#[test]
fn without_the_check_a_stale_archive_is_believed() {
    let run = || {
        scenario_of(0, |cluster, [active, ..]| {
            wait_for_a_faulty_archive(cluster, ArchiveFault::Stale, active)
        });
    };
    run();
    Sabotage::set(Some(Sabotage::NoArchiveCheck));
    let outcome = panic::catch_unwind(run);
    Sabotage::set(None);
    assert!(outcome.is_err());
}

#[test]
fn an_archive_with_every_fault_breaks_no_promise_amid_all_other_faults() {
    let faults = [&ArchiveFault::ALL.map(Some)[..], &[None; 3]].concat();
    for seed in 0..std::env::var("CANDOR_SIM_SEEDS").map_or(40, |it| it.parse().unwrap()) {
        let run = panic::catch_unwind(|| {
            let mut cluster = Cluster::stormy(seed);
            cluster.set_archive(&faults, seed % 3 * 100_000);
            cluster.weather()
        });
        assert!(run.is_ok(), "seed {seed} failed");
    }
}

#[test]
fn log_that_the_archive_lacks_is_kept_until_it_is_uploaded() {
    scenario(|cluster, [_, uploader, _]| {
        let from = cluster.replica(uploader).store().applied().position;
        cluster.keep_log_for_archive(uploader, Some(from));
        lap_promptly(cluster, 3, |_| {});
        stop_clients(cluster);
        let (store, mut next) = (cluster.replica(uploader).store(), from);
        assert!(store.log_start() > from);
        while next < store.applied().position {
            let records = store
                .export_log(next, 1 << 20)
                .finish(cluster.disk(uploader));
            next = records.last().expect("no log is missing").end().position;
        }
        cluster.keep_log_for_archive(uploader, Some(next));
        assert!(cluster.run_until(60 * SECOND, |it| {
            !it.replica(uploader).store().has_segments()
        }));
        cluster.keep_log_for_archive(uploader, None);
    });
}

#[test]
fn an_archive_that_stays_away_neither_fills_the_disk_nor_holds_up_mail() {
    scenario(|cluster, [_, uploader, _]| {
        let budget = 2 * candor_store::MIN_LOG_BYTES;
        set_budget(cluster, budget);
        cluster.keep_log_for_archive(uploader, Some(Default::default()));
        lap_promptly(cluster, 5, |it| {
            assert!(it.replica(uploader).store().segment_bytes().all <= budget);
        });
        assert!(cluster.status(uploader).unwrap().kept_log.alarm.is_some());
        cluster.keep_log_for_archive(uploader, None);
    });
}
