//! A cache fault loses a great many pages at once, under load.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::{Fault, FaultRates, FileKind, Filter, Operation, Rule, Slowness};
use candor_replica::{NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::PageId;

use crate::damage::*;
use crate::{PROMPT, SECOND, assert_delivers_within, assert_mail_flows, scenario};

/// The last account that the storm takes mail from. Its pages come last in a sweep.
const LAST: usize = 60;

/// More than the ring holds, so the log alone cannot repair it.
fn storm(cluster: &mut Cluster, node: NodeId) -> usize {
    let lost = lose_writes(cluster, &[node], |it| {
        for account in COLD..=LAST {
            (0..2).for_each(|_| deliver_long(it, account..account + 1));
        }
    });
    assert!(lost.len() > 1_000);
    lost.len()
}

#[test]
fn one_find_gets_a_whole_storm_repaired_while_mail_flows() {
    for settings in [unscrubbed(), replicas_only()] {
        scenario(|cluster, [active, ..]| {
            cluster.set_repair(settings);
            let lost = storm(cluster, active);
            assert!(cluster.read_inbox(active, COLD).unwrap() < 2 * PROMPT);
            let deadline = cluster.now() + 5 * SECOND;
            let mut has_moved = false;
            while !cluster.harmed_pages(active).is_empty() {
                assert!(cluster.now() < deadline);
                assert_delivers_within(cluster, active, PROMPT);
                let leader = |it: &Cluster| it.status(it.active()?);
                let has_ackers = |it: &Cluster| {
                    leader(it)
                        .is_some_and(|it| it.passives.iter().filter(|it| it.is_acker).count() == 2)
                };
                if cluster.count(Path::TakenFromSuspect) > 0 && !has_moved {
                    has_moved = cluster
                        .run_until(PROMPT, |it| it.active() != Some(active) && has_ackers(it));
                    assert!(has_moved);
                }
                assert!(has_ackers(cluster));
                assert!(
                    leader(cluster)
                        .unwrap()
                        .passives
                        .iter()
                        .all(|it| it.lag < PROMPT)
                );
            }
            // The clients overwrite a few before they are found.
            let counts = counts(cluster, active);
            assert!(counts.pages_repaired as usize > lost * 9 / 10);
            assert!(counts.from_patches > 500);
            assert!(counts.from_log <= if settings.log_rebuilds { 100 } else { 0 });
            assert_ne!(cluster.active(), Some(active));
            assert_eq!(cluster.count(Path::TakenFromSuspect), 1);
            cluster.set_load(false);
            let is_back = cluster.run_until(120 * SECOND, |it| it.active() == Some(active));
            assert!(is_back, "one fault is forgiven");
        });
    }
}

#[test]
fn a_storm_on_two_disks_puts_no_active_on_the_node_that_sends_all_patches() {
    scenario(|cluster, [active, sound, other]| {
        cluster.set_repair(replicas_only());
        stop_clients(cluster);
        let lost = lose_writes(cluster, &[active, other], |it| {
            deliver_long(it, COLD..COLD + 24)
        });
        assert!(lost.len() > 300);
        // The second disk's damage comes to light later than the first's.
        cluster.slow_disk(other, PROMPT / 2);
        cluster.slow_disk(sound, PROMPT / 2);
        cluster.verify(active);
        assert_mended_within(cluster, &[active, other], 20 * SECOND);
        assert_eq!(cluster.count(Path::TakenFromSuspect), 0);
    });
}

#[test]
fn a_waiting_reader_passes_the_queue_of_bad_pages() {
    scenario(|cluster, [active, one, other]| {
        cluster.set_repair(replicas_only());
        storm(cluster, active);
        cluster.slow_disk(one, 2 * PROMPT);
        cluster.slow_disk(other, 2 * PROMPT);
        cluster.read_inbox(active, COLD).unwrap();
        let pending = |it: &Cluster| it.status(active).unwrap().pages_pending;
        assert!(cluster.run_until(5 * SECOND, |it| pending(it) > 800));
        let before = cluster.incidents(active).count();
        cluster.read_inbox(active, LAST - 4).unwrap();
        let repaired = cluster.incidents(active).count() - before;
        assert!(
            repaired >= 30 && pending(cluster) > 200,
            "{repaired} went first"
        );
    });
}

/// From now on the peers' answers take far longer than they did, as behind a full link.
fn make_peers_scarce(cluster: &mut Cluster, [active, peers @ ..]: [NodeId; 3]) {
    lose_writes(cluster, &[active], |it| {
        _ = it.deliver_to(active, LAST + 1, LONG).unwrap()
    });
    cluster.drop_page_cache(active);
    cluster.read_inbox(active, LAST + 1).unwrap();
    assert_mended_within(cluster, &[active], 12 * SECOND);
    (peers.into_iter()).for_each(|node| cluster.delay_links_from(node, PROMPT / 3));
}

#[test]
fn the_log_takes_a_part_of_a_storm_only_while_the_peers_are_scarce() {
    for (are_scarce, has_load) in [(false, false), (true, false), (true, true)] {
        scenario(|cluster, nodes @ [active, ..]| {
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            if are_scarce {
                make_peers_scarce(cluster, nodes);
            }
            cluster.set_load(has_load);
            storm(cluster, active);
            cluster.read_inbox(active, LAST).unwrap();
            assert_mended_within(cluster, &[active], 20 * SECOND);
            let from_log = counts(cluster, active).from_log;
            assert_eq!(from_log > 100, are_scarce, "{from_log} from the log");
        });
    }
}

#[test]
fn a_storm_on_two_disks_leaves_mail_its_share_of_scarce_ios() {
    scenario(|cluster, nodes @ [active, _, other]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        let lost = lose_writes(cluster, &[active, other], |it| {
            (0..2).for_each(|_| deliver_long(it, COLD..LAST))
        });
        assert!(lost.len() > 1_000);
        let slowness = Slowness {
            ios_per_second: 200,
            ..Slowness::default()
        };
        (nodes.into_iter()).for_each(|node| cluster.throttle_disk(node, slowness));
        let save = |cluster: &mut Cluster| {
            cluster.run_for(PROMPT);
            cluster.deliver(active).unwrap()
        };
        let healthy = (0..30).map(|_| save(cluster)).sum::<Duration>() / 30;
        cluster.read_inbox(active, LAST - 1).unwrap();
        let mut saves = Vec::new();
        while !cluster.harmed_pages(active).is_empty() && saves.len() < 500 {
            saves.push(save(cluster));
        }
        assert!(saves.len() >= 5, "the storm was over too soon");
        let stormy = saves.iter().sum::<Duration>() / saves.len() as u32;
        assert!(stormy <= 5 * healthy, "{stormy:?} against {healthy:?}");
        assert_mended_within(cluster, &nodes, 60 * SECOND);
    });
}

#[test]
fn a_reader_does_not_wait_for_a_rebuild_from_the_log() {
    scenario(|cluster, nodes @ [active, ..]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        make_peers_scarce(cluster, nodes);
        lose_writes(cluster, &[active], |it| deliver_long(it, COLD..COLD + 2));
        cluster.drop_page_cache(active);
        let stall = Rule::stall(cluster.file(FileKind::Log), Operation::Read, SECOND);
        cluster.disk(active).script(stall.times(100));
        cluster.read_inbox(active, COLD).unwrap();
        cluster.heal_network();
        cluster.run_for(SECOND / 2);
        assert!(cluster.status(active).unwrap().pages_pending > 0);
        assert!(cluster.read_inbox(active, COLD + 1).unwrap() < PROMPT);
        cluster.disk(active).clear_script();
        assert_mended_within(cluster, &[active], 20 * SECOND);
    });
}

#[test]
fn a_second_cache_fault_soon_after_a_sweep_is_swept_too() {
    scenario(|cluster, [active, ..]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        for first in [COLD, COLD + 12] {
            lose_writes(cluster, &[active], |it| deliver_long(it, first..first + 12));
            cluster.read_inbox(active, first).unwrap();
            assert_mended_within(cluster, &[active], 12 * SECOND);
        }
    });
}

/// The order comes too late if the storm makes the other copy take over just then.
fn switch_over_to_the_source(cluster: &mut Cluster, [active, source, _]: [NodeId; 3]) {
    let began = cluster.now();
    cluster.switch_over(source);
    assert!(cluster.run_until(SECOND, |it| it.active().is_some_and(|it| it != active)));
    if cluster.active() != Some(source) {
        assert!(cluster.count(Path::TakenFromSuspect) > 0);
        // An active hands over only to a copy that follows it.
        cluster.run_for(SECOND / 25);
        make_active(cluster, source);
    }
    assert!(cluster.now() - began <= SECOND);
}

#[test]
fn a_crash_or_failover_in_the_middle_of_a_storm_ends_right() {
    let upsets: [fn(&mut Cluster, [NodeId; 3]); 4] = [
        |cluster, [active, ..]| cluster.kill(active),
        |cluster, [_, source, _]| cluster.cut_power(source),
        switch_over_to_the_source,
        |cluster, nodes| nodes.into_iter().for_each(|node| cluster.cut_power(node)),
    ];
    for upset in upsets {
        scenario(|cluster, nodes @ [active, _, other]| {
            storm(cluster, active);
            cluster.read_inbox(active, COLD).unwrap();
            assert!(cluster.run_until(SECOND, |it| counts(it, active).pages_repaired > 200));
            upset(cluster, nodes);
            assert!(cluster.harmed_pages(active).len() > 200);
            cluster.run_for(SECOND / 2);
            nodes.into_iter().for_each(|node| cluster.start(node));
            assert_delivers_within(cluster, other, 3 * SECOND);
            cluster.read_inbox(other, LAST).unwrap();
            assert_mended_within(cluster, &nodes, 60 * SECOND);
        });
    }
}

#[test]
fn a_patch_that_is_itself_lost_is_found_and_fetched_again() {
    scenario(|cluster, [active, ..]| {
        cluster.set_repair(replicas_only());
        stop_clients(cluster);
        let page = new_body_page(cluster, COLD);
        lap_the_ring(cluster);
        rot_page(cluster, active, page);
        cluster.drop_page_cache(active);
        let lost = Rule::new(Fault::Drop, cluster.file(FileKind::Pages));
        cluster.disk(active).script(lost.touching(bytes_of(page)));
        cluster.read_inbox(active, COLD).unwrap();
        assert_mended_within(cluster, &[active], 12 * SECOND);
        assert_eq!(cluster.disk(active).ledger().count(Fault::Drop).injected, 1);
        let pages: Vec<_> = cluster.incidents(active).map(|it| it.fault.page).collect();
        assert_eq!(pages, [page, page]);
    });
}

/// Has the passive's pages repaired under load. Returns whether one changed while it was pending.
fn race(cluster: &mut Cluster, passive: NodeId) -> bool {
    lose_writes(cluster, &[passive], |it| it.run_for(2 * SECOND));
    cluster.kill(passive);
    cluster.start(passive);
    for node in NODES {
        cluster.slow_disk(node, PROMPT / 2);
    }
    // It has both the log and the twin to read from that slow disk.
    assert!(cluster.run_until(2 * SECOND, |it| it.status(passive).is_some()));
    cluster.run_for(SECOND);
    cluster.start_verification(passive);
    let has_raced = await_change_of_pending_page(cluster, passive);
    assert_mended_within(cluster, &[passive], 10 * SECOND);
    NODES.into_iter().for_each(|node| cluster.free_disk(node));
    has_raced
}

/// Like [`race`], but leaves nothing to chance: repair starts only once a pending page has changed.
fn forced_race(cluster: &mut Cluster, passive: NodeId, settings: RepairSettings) -> bool {
    cluster.set_repair(RepairSettings {
        exact_patches: false,
        newer_patches: false,
        log_rebuilds: false,
        ..settings
    });
    lose_writes(cluster, &[passive], |it| it.run_for(2 * SECOND));
    cluster.kill(passive);
    cluster.start(passive);
    cluster.run_for(SECOND);
    cluster.start_verification(passive);
    let has_raced = await_change_of_pending_page(cluster, passive);
    for node in NODES {
        cluster.slow_disk(node, PROMPT / 2);
    }
    cluster.set_repair(settings);
    assert_mended_within(cluster, &[passive], 10 * SECOND);
    NODES.into_iter().for_each(|node| cluster.free_disk(node));
    has_raced
}

fn await_change_of_pending_page(cluster: &mut Cluster, passive: NodeId) -> bool {
    let mut first_seen = BTreeMap::new();
    cluster.run_until(20 * SECOND, |it| {
        let store = it.replica(passive).store();
        store.pending().iter().map(PageId).any(|page| {
            *first_seen.entry(page).or_insert(store.version(page)) != store.version(page)
        })
    })
}

/// Seed 6 also fails if the log is held for a page whose held-back patch waits for that log.
#[test]
fn a_patch_that_races_new_writes_ends_at_the_newest_version() {
    for settings in [unscrubbed(), replicas_only()] {
        scenario(|cluster, [_, passive, _]| {
            cluster.set_repair(settings);
            (0..8).any(|_| race(cluster, passive));
            assert!(forced_race(cluster, passive, settings), "there was no race");
        });
    }
}

#[test]
fn a_passive_that_returns_with_rotten_index_pages_catches_up_without_a_stall() {
    // One of these leaves the passive's oldest log due for read-back while it catches up.
    for earlier in [10, 13, 16, 19] {
        scenario(|cluster, [active, passive, _]| {
            cluster.set_repair(replicas_only());
            stop_clients(cluster);
            cluster.deliver(active).unwrap();
            lap_the_ring(cluster);
            // With a long message after every short one, each stretch of log changes the same pages.
            let add_mail = |cluster: &mut Cluster, times| {
                for _ in 0..times {
                    cluster.deliver(active).unwrap();
                    add_log(cluster, 1);
                }
            };
            add_mail(cluster, earlier);
            let changed = changed_by(cluster, |it| _ = it.deliver(active).unwrap());
            cluster.save(&[passive]);
            cluster.kill(passive);
            changed
                .iter()
                .for_each(|&(page, _)| rot_page(cluster, passive, page));
            add_mail(cluster, 17);
            cluster.run_for(SECOND);
            cluster.slow_disk(passive, PROMPT / 2);
            cluster.start(passive);
            assert!(cluster.run_until(3 * SECOND, Cluster::is_healthy));
            assert_mended_within(cluster, &[passive], 3 * SECOND);
            assert_eq!(cluster.count(Path::Seeding), 0);
        });
    }
}

pub(super) fn keep_lying(cluster: &mut Cluster, nodes: &[NodeId]) {
    cluster.set_repair(RepairSettings {
        scrub_every: 5 * SECOND,
        ..RepairSettings::default()
    });
    let rates = FaultRates::default()
        .with(Fault::Drop, 0.05)
        .only(Filter::kinds([FileKind::Pages]));
    for &node in nodes {
        cluster.disk(node).set_rates(rates.clone()).unwrap();
    }
}

#[test]
fn a_disk_that_keeps_lying_loses_its_active_copy_for_good() {
    scenario(|cluster, [active, passive, other]| {
        keep_lying(cluster, &[active]);
        assert!(cluster.run_until(30 * SECOND, |it| it.active().is_some_and(|it| it != active)));
        assert!(cluster.count(Path::HandedOverLyingDisk) > 0);
        cluster.await_health();
        assert_mail_flows(cluster, passive, 10 * SECOND);
        // Nor does it win the next failover, although it may be the preferred copy.
        let successor = cluster.active().unwrap();
        cluster.kill(successor);
        let last = if successor == passive { other } else { passive };
        assert_delivers_within(cluster, last, 3 * SECOND);
        assert_eq!(
            (cluster.active(), cluster.count(Path::Activation)),
            (Some(last), 3)
        );
    });
}

#[test]
fn the_active_settles_down_when_every_disk_keeps_lying() {
    scenario(|cluster, _| {
        keep_lying(cluster, &NODES);
        cluster.run_for(40 * SECOND);
        assert!(
            NODES
                .iter()
                .all(|&node| cluster.status(node).unwrap().disk_lies)
        );
        let activations = cluster.count(Path::Activation);
        assert!(activations <= 3, "no copy is tried twice");
        cluster.run_for(40 * SECOND);
        assert_eq!(cluster.count(Path::Activation), activations);
    });
}
