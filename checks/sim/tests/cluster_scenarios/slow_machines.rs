//! Nobody waits for a node that is merely slow, unless it has the only third disk, and then only once.
//! A wrong guess or a flapping fault costs little.

use std::time::Duration;

use candor_disk::Slowness;
use candor_replica::{NodeId, Symptom};
use candor_sim::cluster::{Cluster, NODES, Path};

use crate::{
    SECOND, assert_delivers_within, assert_mail_flows, await_two_disks, scenario, scenario_of,
};

pub const NOTICED_WITHIN: Duration = Duration::from_secs(2);
pub const BACK_WITHIN: Duration = Duration::from_secs(120);
const LINK_DELAY: Duration = Duration::from_millis(150);

type Sickness = fn(&mut Cluster, NodeId);

pub const SICKNESSES: [(Sickness, Symptom); 4] = [
    (cap_ios, Symptom::Disk),
    (delay_ios, Symptom::Disk),
    (stall_disk, Symptom::Disk),
    (delay_links, Symptom::Link),
];

/// One database makes a tenth of a server's I/Os, or less.
fn cap_ios(cluster: &mut Cluster, node: NodeId) {
    let slowness = Slowness {
        ios_per_second: 10,
        ..Slowness::default()
    };
    cluster.throttle_disk(node, slowness);
}

fn delay_ios(cluster: &mut Cluster, node: NodeId) {
    let slowness = Slowness {
        random_delay_ms: 400,
        ..Slowness::default()
    };
    cluster.throttle_disk(node, slowness);
}

fn stall_disk(cluster: &mut Cluster, node: NodeId) {
    let slowness = Slowness {
        stall_ms: 1_000,
        stall_every_ms: 5_000,
        ..Slowness::default()
    };
    cluster.throttle_disk(node, slowness);
}

fn delay_links(cluster: &mut Cluster, node: NodeId) {
    cluster.delay_links_from(node, LINK_DELAY);
}

pub fn cure(cluster: &mut Cluster, node: NodeId) {
    cluster.free_disk(node);
    cluster.heal_network();
}

/// Keeps the log of the one database as busy as a server's would be.
pub fn deliver_for(cluster: &mut Cluster, through: NodeId, time: Duration) {
    let until = cluster.now() + time;
    while cluster.now() < until {
        cluster.deliver(through).expect("mail is saved");
        cluster.run_for(SECOND / 50);
    }
}

fn among_three_and_five(script: impl Fn(&mut Cluster, [NodeId; 3]) + std::panic::RefUnwindSafe) {
    scenario(&script);
    crate::moves::moving(&script);
}

#[test]
fn a_slow_active_is_replaced_and_returns_once_it_is_well() {
    for (sicken, symptom) in SICKNESSES {
        among_three_and_five(|cluster, [sick, well, _]| {
            let activations = cluster.count(Path::Activation);
            sicken(cluster, sick);
            deliver_for(cluster, well, NOTICED_WITHIN);
            if cluster.machines().len() == 3 {
                await_two_disks(cluster, well);
            }
            assert_mail_flows(cluster, well, 7 * SECOND);
            for node in NODES {
                assert_eq!(cluster.suspects(node), [(sick, symptom)]);
            }
            cure(cluster, sick);
            cluster.set_load(false);
            assert!(cluster.run_until(BACK_WITHIN, |it| it.active() == Some(sick)));
            assert_eq!(cluster.count(Path::Activation), activations + 2);
        });
    }
}

#[test]
fn an_active_whose_disk_stalls_briefly_is_replaced_within_two_seconds() {
    scenario(|cluster, [sick, well, _]| {
        let slowness = Slowness {
            stall_ms: 400,
            stall_every_ms: 5_000,
            ..Slowness::default()
        };
        cluster.throttle_disk(sick, slowness);
        deliver_for(cluster, well, NOTICED_WITHIN);
        assert_ne!(cluster.active(), Some(sick));
    });
}

#[test]
fn a_slow_passive_moves_nothing_and_is_waited_for_only_among_three_nodes() {
    for (sicken, symptom) in SICKNESSES {
        among_three_and_five(|cluster, [active, sick, well]| {
            let activations = cluster.count(Path::Activation);
            sicken(cluster, sick);
            if cluster.machines().len() == 3 {
                await_two_disks(cluster, well);
            }
            assert_mail_flows(cluster, well, 7 * SECOND);
            assert_eq!(cluster.suspects(active), [(sick, symptom)]);
            assert_eq!(cluster.count(Path::Activation), activations);
        });
    }
}

#[test]
fn an_active_with_a_tenth_of_a_processor_is_replaced() {
    scenario(|cluster, [sick, well, _]| {
        cluster.starve(sick, NOTICED_WITHIN);
        assert!(cluster.active().is_some_and(|active| active != sick));
        assert_eq!(cluster.suspects(well), [(sick, Symptom::Processor)]);
    });
}

#[test]
fn nothing_moves_when_all_are_slow() {
    for sicken in [delay_ios, stall_disk, delay_links] {
        scenario(|cluster, nodes| {
            nodes.into_iter().for_each(|node| sicken(cluster, node));
            cluster.run_for(15 * SECOND);
            assert_eq!(cluster.count(Path::NodeSuspected), 0);
            assert_eq!(cluster.active(), Some(nodes[0]));
        });
    }
}

fn delay_each_io(cluster: &mut Cluster, node: NodeId, delay_ms: u32) {
    cluster.slow_disk(node, Duration::from_millis(delay_ms.into()));
}

#[test]
fn disks_that_all_take_seconds_pass_nothing_round_and_one_that_then_hangs_is_left() {
    scenario(|cluster, nodes| {
        for delay_ms in [300, 700, 1_400, 2_500] {
            (nodes.into_iter()).for_each(|node| delay_each_io(cluster, node, delay_ms));
            cluster.run_for(5 * SECOND);
        }
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.count(Path::HandedOverBadDisk), 0);
        let active = cluster.active().unwrap();
        nodes.into_iter().for_each(|node| cluster.free_disk(node));
        cluster.run_for(5 * SECOND);
        cluster.hang_disk(active);
        assert_delivers_within(cluster, active, 3 * SECOND);
    });
}

#[test]
fn a_failover_ends_although_both_other_disks_are_slow() {
    for delay_ms in [1_600, 3_500] {
        scenario(|cluster, [active, passives @ ..]| {
            (passives.into_iter()).for_each(|node| delay_each_io(cluster, node, delay_ms));
            cluster.kill(active);
            let has_moved = |it: &Cluster| it.active().is_some_and(|node| node != active);
            assert!(cluster.run_until(45 * SECOND, has_moved));
        });
    }
}

// Known issue, expected to fail: a failover takes several requests in a row.
#[test]
#[should_panic(expected = "seed 0 failed")]
fn a_failover_takes_three_seconds_at_most_on_overloaded_disks_too() {
    scenario(|cluster, [active, passives @ ..]| {
        (passives.into_iter()).for_each(|node| delay_each_io(cluster, node, 1_000));
        cluster.kill(active);
        let took = cluster.deliver(passives[0]);
        assert!(took.is_some_and(|it| it <= 3 * SECOND), "it took {took:?}");
    });
}

/// Only the active reads pages, so only its disk is at the cap, whichever that is.
#[test]
fn a_database_that_overloads_any_disk_is_not_passed_round() {
    scenario(|cluster, nodes| {
        nodes.into_iter().for_each(|node| cap_ios(cluster, node));
        cluster.run_for(BACK_WITHIN);
        let moves = cluster.count(Path::TakenFromSuspect);
        assert!(moves <= 2, "{moves} takeovers");
    });
}

#[test]
fn one_slow_link_makes_no_suspect() {
    scenario(|cluster, [active, far, _]| {
        cluster.delay_link(active, far, LINK_DELAY);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.count(Path::NodeSuspected), 0);
    });
}

/// The worst kind of flapping: the fault comes back whenever the database does.
#[test]
fn a_fault_that_flaps_causes_few_switchovers() {
    scenario_of(0, |cluster, [sick, ..]| {
        cluster.set_load(false);
        let mut absences = Vec::new();
        for _ in 0..4 {
            delay_links(cluster, sick);
            assert!(
                cluster.run_until(2 * NOTICED_WITHIN, |it| it.count(Path::TakenFromSuspect)
                    > absences.len() as u64)
            );
            cluster.run_for(SECOND);
            cure(cluster, sick);
            let cured_at = cluster.now();
            assert!(cluster.run_until(BACK_WITHIN, |it| it.active() == Some(sick)));
            absences.push((cluster.now() - cured_at).as_secs());
        }
        assert!(absences[0] >= 30 && absences[3] >= 90, "{absences:?}");
    });
}

#[test]
fn a_database_returns_to_a_node_that_was_dead() {
    scenario(|cluster, [preferred, other, _]| {
        cluster.kill(preferred);
        cluster.deliver(other).expect("mail is saved");
        cluster.set_load(false);
        cluster.start(preferred);
        assert!(!cluster.run_until(30 * SECOND, |it| it.active() == Some(preferred)));
        assert!(cluster.run_until(60 * SECOND, |it| it.active() == Some(preferred)));
    });
}

#[test]
fn an_operators_switchover_stays_even_on_a_node_that_has_only_just_recovered() {
    scenario(|cluster, [_, chosen, well]| {
        delay_links(cluster, chosen);
        cluster.run_for(NOTICED_WITHIN);
        cure(cluster, chosen);
        cluster.run_for(SECOND);
        assert_eq!(cluster.suspects(well), [(chosen, Symptom::Link)]);
        cluster.switch_over(chosen);
        assert!(cluster.run_until(SECOND, |it| it.active() == Some(chosen)));
        cluster.set_load(false);
        assert!(!cluster.run_until(2 * BACK_WITHIN, |it| it.active() != Some(chosen)));
    });
}

/// The suspect answers the fence first. A log adopted on its word lacks the old active's tail, so
/// only the suspect could follow, and the epoch would open at the pace of its disk.
#[test]
fn a_switchover_does_not_wait_for_a_third_node_that_is_slow() {
    scenario(|cluster, [active, heir, sick]| {
        cluster.slow_disk(sick, SECOND / 2);
        deliver_for(cluster, heir, NOTICED_WITHIN);
        cluster.delay_link(active, heir, SECOND / 50);
        for _ in 0..5 {
            for to in [heir, active] {
                cluster.switch_over(to);
                assert!(cluster.run_until(SECOND / 2, |it| it.active() == Some(to)));
                cluster.run_for(SECOND / 2);
            }
        }
    });
}

#[test]
fn a_suspect_that_was_dropped_as_an_acker_stays_out_until_it_is_well_or_needed() {
    for is_needed in [false, true] {
        scenario(|cluster, [active, sick, well]| {
            let slowness = Slowness {
                stall_ms: 2_500,
                stall_every_ms: 3_000,
                ..Slowness::default()
            };
            let changes = cluster.count(Path::AckersChanged);
            cluster.throttle_disk(sick, slowness);
            deliver_for(cluster, active, 13 * SECOND);
            assert_eq!(cluster.count(Path::AckersChanged), changes + 1);
            cure(cluster, sick);
            if is_needed {
                cluster.kill(well);
                assert_delivers_within(cluster, active, 3 * SECOND);
            } else {
                assert!(cluster.run_until(15 * SECOND, Cluster::is_healthy));
            }
        });
    }
}

/// A failover takes no word of a process that the record does not name, and waits for the active.
#[test]
fn a_suspect_that_restarts_without_being_dropped_holds_up_no_failover() {
    scenario(|cluster, [active, sick, well]| {
        cluster.kill(sick);
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [well]));
        cluster.start(sick);
        cluster.await_health();

        delay_links(cluster, sick);
        deliver_for(cluster, well, 2 * NOTICED_WITHIN);
        cluster.set_load(false);
        cluster.cut_off_coordinator(active);
        cluster.kill(sick);
        cluster.start(sick);
        delay_links(cluster, sick);
        cluster.run_for(3 * SECOND);
        cluster.reconnect_coordinator();
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.suspects(active), [(sick, Symptom::Link)]);

        cluster.kill(active);
        assert_delivers_within(cluster, well, 5 * SECOND);
    });
}
