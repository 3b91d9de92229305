//! The commit rule: a reply needs three disks, so two that forget lose no mail and need no operator.

use std::time::Duration;

use candor_disk::FileKind;
use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, MACHINES, NODES, Path};
use candor_store::sabotage::Sabotage;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::damage::{COLD, deliver_long, log_end, stop_clients};
use crate::moves::{NEW, OTHER_NEW, move_copy, moving};
use crate::vouching::sabotaged;
use crate::{FAILS_AFTER, PROMPT, SECOND, assert_delivers_within, assert_mail_flows, scenario};

pub const STAND_INS: [NodeId; 2] = [NEW, OTHER_NEW];
/// Two slowest round trips through a disk, and the wait between them.
pub const WITH_A_DETOUR: Duration = Duration::from_millis(22);
pub const HARMS: [fn(&mut Cluster, NodeId); 3] =
    [Cluster::hang_disk, Cluster::pause, Cluster::isolate];

pub const SMALL_ROOM_BYTES: u64 = 2 << 20;

pub fn give_room(cluster: &mut Cluster, bytes: u64) {
    (STAND_INS.into_iter()).for_each(|it| cluster.set_stand_in_room(it, bytes));
}

pub fn drop_acker(cluster: &mut Cluster, node: NodeId) {
    cluster.kill(node);
    assert!(cluster.run_until(5 * SECOND, |it| !it.assignment().ackers.contains(&node)));
    cluster.run_for(SECOND / 5);
}

/// Every node crashes. The `forgetful` come back on their backups, and all start but the `absent`.
pub fn crash(cluster: &mut Cluster, forgetful: &[NodeId], absent: &[NodeId]) {
    let machines = Vec::from(cluster.machines());
    machines.iter().for_each(|&it| cluster.kill(it));
    machines.iter().for_each(|&it| cluster.free_disk(it));
    forgetful.iter().for_each(|&it| cluster.roll_back_disk(it));
    cluster.reconnect_coordinator();
    cluster.heal_network();
    let present = machines.iter().filter(|it| !absent.contains(it));
    present.for_each(|&it| cluster.start(it));
}

/// Mail comes, and then two disks forget it. The simulation's own checks notice if that is lost.
pub fn forget_mail(cluster: &mut Cluster, liars: [NodeId; 2], absent: &[NodeId]) {
    liars.into_iter().for_each(|it| cluster.back_up_disk(it));
    cluster.deliver_to(liars[0], COLD, 50_000).unwrap();
    crash(cluster, &liars, absent);
}

#[track_caller]
pub fn assert_comes_back(cluster: &mut Cluster) {
    assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some()));
    cluster.read_inbox(cluster.active().unwrap(), COLD).unwrap();
}

#[track_caller]
pub fn assert_waits(cluster: &mut Cluster, reason: WaitReason) {
    assert!(!cluster.run_until(10 * SECOND, |it| it.active().is_some()));
    let waits = NODES.map(|node| Some(cluster.status(node)?.waiting?.reason));
    assert!(waits.contains(&Some(reason)), "{waits:?}");
}

#[test]
fn the_third_copy_has_each_message_before_its_reply() {
    scenario(|cluster, [active, acker, _]| {
        cluster.stop_coordinator();
        forget_mail(cluster, [active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn a_stand_in_has_the_mail_of_a_dead_passive_though_the_coordinator_is_down() {
    let script = |cluster: &mut Cluster, [active, acker, third]: [NodeId; 3]| {
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        forget_mail(cluster, [active, acker], &[third]);
        assert_comes_back(cluster);
    };
    moving(script);
    for defence in [Sabotage::StandInSavesNothing, Sabotage::IgnoreStandIns] {
        assert!(sabotaged(defence, script).is_err(), "{defence:?}");
    }
}

#[test]
fn a_stand_in_that_is_down_at_the_restart_is_waited_for() {
    let script = |cluster: &mut Cluster, [active, acker, third]: [NodeId; 3]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        let holder = cluster.assignment().stand_ins.as_ref().unwrap()[0];
        forget_mail(cluster, [active, acker], &[holder]);
        assert_waits(cluster, WaitReason::NoThirdParty);
        cluster.start(holder);
        assert_comes_back(cluster);
    };
    moving(script);
    assert!(sabotaged(Sabotage::SkipSilentStandIn, script).is_err());
}

#[test]
fn a_failover_with_a_trusted_holder_waits_for_no_stand_in() {
    moving(|cluster, [active, heir, _]| {
        cluster.kill(NEW);
        cluster.kill(active);
        assert_delivers_within(cluster, heir, SECOND);
    });
}

#[test]
fn a_stand_in_that_was_replaced_still_supplies_what_it_has() {
    moving(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        [active, acker]
            .into_iter()
            .for_each(|it| cluster.back_up_disk(it));
        cluster.stop_regular_notes();
        cluster.deliver_to(active, COLD, 50_000).unwrap();
        let named = |it: &Cluster| it.assignment().stand_ins.clone().unwrap();
        let holder = named(cluster)[0];
        cluster.kill(holder);
        assert!(cluster.run_until(5 * SECOND, |it| !named(it).contains(&holder)));
        crash(cluster, &[active, acker], &[holder]);
        assert_waits(cluster, WaitReason::LostLog);
        cluster.start(holder);
        assert_comes_back(cluster);
    });
}

#[test]
fn mail_waits_among_five_nodes_while_no_third_disk_and_no_coordinator_answers() {
    let script = |cluster: &mut Cluster, [active, _, third]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.stop_coordinator();
        for node in [third, NEW] {
            cluster.kill(node);
            assert_mail_flows(cluster, active, SECOND);
        }
        cluster.kill(OTHER_NEW);
        assert_eq!(cluster.deliver(active), None);
        let waiting = cluster.status(active).unwrap().waiting.unwrap();
        assert_eq!(waiting.reason, WaitReason::NoThirdDisk);
        cluster.read_inbox(active, COLD).unwrap();
        let end = log_end(cluster);
        assert_eq!(cluster.deliver(active), None);
        assert_eq!(log_end(cluster), end, "mail that was put off was stored");
        cluster.start(NEW);
        assert_delivers_within(cluster, active, SECOND);
    };
    moving(script);
    assert!(sabotaged(Sabotage::TwoDisksWillDo, script).is_err());
}

#[test]
fn no_change_waits_for_the_coordinator_while_one_of_five_nodes_is_dead() {
    for victim in 0..MACHINES.len() {
        moving(|cluster, nodes| {
            let victim = [&nodes[..], &STAND_INS].concat()[victim];
            let (notes, through) = (
                cluster.count(Path::CommitNoted),
                nodes[usize::from(victim == nodes[0])],
            );
            cluster.kill(victim);
            assert_delivers_within(cluster, through, SECOND);
            assert_mail_flows(cluster, through, SECOND);
            assert_eq!(cluster.count(Path::CommitNoted), notes);
        });
    }
}

#[test]
fn among_three_nodes_a_failed_passive_costs_one_wait_and_then_a_note_for_each_reply() {
    for harm in HARMS {
        scenario(|cluster, [active, _, third]| {
            stop_clients(cluster);
            harm(cluster, third);
            assert_delivers_within(cluster, active, FAILS_AFTER + 2 * PROMPT);
            for _ in 0..20 {
                assert_delivers_within(cluster, active, WITH_A_DETOUR);
            }
            assert!(cluster.count(Path::CommitNoted) >= 20);
        });
    }
}

#[test]
fn a_late_passive_costs_one_short_wait_and_its_stand_in_drops_the_log_afterwards() {
    for harm in HARMS {
        moving(|cluster, [active, _, third]| {
            stop_clients(cluster);
            let held = |it: &Cluster| STAND_INS.map(|node| it.stand_in_bytes(node));
            harm(cluster, third);
            for _ in 0..20 {
                assert_delivers_within(cluster, active, WITH_A_DETOUR);
            }
            assert_ne!(held(cluster), [0, 0]);
            cluster.resume(third);
            cluster.free_disk(third);
            cluster.heal_network();
            assert!(cluster.run_until(5 * SECOND, |it| held(it) == [0, 0]));
        });
    }
}

#[test]
fn a_full_stand_in_keeps_its_log_and_leaves_the_rest_to_another() {
    moving(|cluster, [active, acker, third]| {
        give_room(cluster, SMALL_ROOM_BYTES);
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        for node in [active, acker] {
            cluster.back_up_disk(node);
        }
        deliver_long(cluster, COLD..COLD + 1);
        crate::damage::add_log(cluster, 3 << 20);
        assert!((STAND_INS.iter()).all(|&it| cluster.stand_in_bytes(it) > 1 << 20));
        crash(cluster, &[active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn a_node_that_once_failed_as_a_stand_in_still_counts_as_one_with_room() {
    for (failed, other) in [(NEW, OTHER_NEW), (OTHER_NEW, NEW)] {
        moving(|cluster, [active, acker, third]| {
            drop_acker(cluster, third);
            // It is asked only while the other is late or out.
            cluster.kill(other);
            cluster.hang_disk(failed);
            cluster.run_for(3 * SECOND);
            cluster.free_disk(failed);
            cluster.start(other);
            cluster.set_stand_in_room(other, SMALL_ROOM_BYTES);
            stop_clients(cluster);
            cluster.run_for(61 * SECOND);
            cluster.stop_coordinator();
            for node in [active, acker] {
                cluster.back_up_disk(node);
            }
            deliver_long(cluster, COLD..COLD + 1);
            crate::damage::add_log(cluster, 4 << 20);
            crash(cluster, &[active, acker], &[]);
            assert_comes_back(cluster);
        });
    }
}

#[test]
fn a_stand_in_with_room_brings_back_more_log_than_a_ring_holds() {
    moving(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        for node in [active, acker] {
            cluster.back_up_disk(node);
        }
        deliver_long(cluster, COLD..COLD + 1);
        crate::damage::add_log(cluster, 2 * candor_store::MIN_LOG_BYTES);
        crash(cluster, &[active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn a_node_that_a_copy_has_left_stands_in_for_the_new_one() {
    moving(|cluster, [active, acker, leaving]| {
        move_copy(cluster, leaving, NEW);
        cluster.kill(OTHER_NEW);
        let is_named = |it: &Cluster| it.assignment().stand_ins.as_deref() == Some(&[leaving]);
        assert!(cluster.run_until(5 * SECOND, is_named));
        cluster.stop_coordinator();
        cluster.pause(NEW);
        forget_mail(cluster, [active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn stand_ins_that_the_coordinator_has_forgotten_are_asked_too() {
    moving(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        STAND_INS.into_iter().for_each(|it| cluster.kill(it));
        assert!(
            cluster.run_until(5 * SECOND, |it| it.assignment().stand_ins.as_deref()
                == Some(&[]))
        );
        cluster.back_up_coordinator();
        STAND_INS.into_iter().for_each(|it| cluster.start(it));
        cluster.run_for(2 * SECOND);
        drop_acker(cluster, third);
        forget_mail(cluster, [active, acker], &MACHINES);
        cluster.restore_coordinator_visibly();
        crash(cluster, &[], &[]);
        assert_comes_back(cluster);
    });
}

/// Nothing but that node's files as a stand-in has the mail, and the record names it.
#[test]
fn among_three_nodes_one_whose_copy_is_out_stands_in_and_is_waited_for() {
    scenario(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.hang_file(third, FileKind::Log);
        cluster.start(third);
        cluster.run_for(SECOND);
        cluster.stop_coordinator();
        forget_mail(cluster, [active, acker], &[third]);
        assert_waits(cluster, WaitReason::NoThirdParty);
        cluster.start(third);
        assert_comes_back(cluster);
    });
}

#[test]
fn positions_saved_at_level_5_still_count_until_the_record_has_taken_them_over() {
    for has_swapped in [false, true] {
        let cluster = &mut Cluster::calm_before_upgrade(0, 5);
        let active = cluster.active().unwrap();
        let [acker, third] = [1, 2].map(|it| NODES[(active.0 as usize + it) % 3]);
        stop_clients(cluster);
        cluster.stop_regular_notes();
        cluster.hang_file(third, FileKind::Log);
        [active, acker]
            .into_iter()
            .for_each(|it| cluster.back_up_disk(it));
        assert_delivers_within(cluster, active, PROMPT);
        assert_eq!(cluster.assignment().stand_ins, None);
        MACHINES
            .into_iter()
            .for_each(|it| cluster.tell_level(it, 6));
        if has_swapped {
            assert!(cluster.run_until(SECOND, |it| it.assignment().stand_ins.is_some()));
        }
        // The new rule has sent them the mail meanwhile.
        (MACHINES.into_iter().filter(|it| !NODES.contains(it)))
            .for_each(|it| cluster.empty_stand_in(it));
        crash(cluster, &[active, acker], &[]);
        assert_waits(cluster, WaitReason::LostLog);
    }
}

/// Clients are at work, one node is harmed, and any two disks forget from some moment on.
/// `CANDOR_SIM_SHIFT` gives other seeds.
#[test]
fn any_two_disks_may_forget_under_load_beside_any_one_fault() {
    let harms = [
        Cluster::kill,
        Cluster::cut_power,
        Cluster::pause,
        Cluster::hang_disk,
        Cluster::isolate,
    ];
    for seed in 0..24 {
        println!("seed {seed}");
        let mut cluster = Cluster::calm_with_spare_nodes(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed + cluster.now().as_micros() as u64);
        let run_a_while = |it: &mut Cluster, random: &mut ChaCha8Rng, most_ms: u64| {
            it.run_for(Duration::from_micros(
                random.random_range(0..most_ms * 1000),
            ));
        };
        let mut nodes = MACHINES;
        nodes.rotate_left(random.random_range(0..5));
        let liars = [0, random.random_range(1..3)].map(|it| NODES[(seed as usize + it) % 3]);
        if random.random() {
            cluster.stop_coordinator();
        }
        harms[random.random_range(0..harms.len())](&mut cluster, nodes[0]);
        let most_ms = [20, 3000][random.random_range(0..2)];
        run_a_while(&mut cluster, &mut random, most_ms);
        liars.into_iter().for_each(|it| cluster.back_up_disk(it));
        run_a_while(&mut cluster, &mut random, 200);
        crash(&mut cluster, &liars, &[]);
        cluster.finish();
    }
}
