//! One of two sites is gone, and the other has only one copy.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, Path};
use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use crate::damage::{COLD, stop_clients};
use crate::moves::{NEW, OTHER_NEW, move_copy, moving_in};
use crate::sites::{LONE, PAIR, cut_off, lead_from, waits_for};
use crate::{SECOND, assert_delivers_within, assert_mail_flows, needs_in};

const SITES: [u32; 5] = [0, 0, 1, 1, 1];
const STAND_INS: [NodeId; 2] = [NEW, OTHER_NEW];
const STORMS: u64 = 12;
const AMPLE_ROOM_BYTES: u64 = 1 << 30;

/// As the planner has it.
fn in_two_sites(seed: u64) -> Cluster {
    let mut cluster = Cluster::calm_in_sites(seed, SITES);
    lead_from(&mut cluster, LONE);
    cluster
}

fn with_operator(seed: u64) -> Cluster {
    Cluster::calm_in_sites_with_operator(seed, SITES)
}

fn lose_the_pair(cluster: &mut Cluster) {
    PAIR.into_iter().for_each(|it| cluster.kill(it));
    cluster.run_for(2 * SECOND);
}

fn restart(cluster: &mut Cluster, node: NodeId) {
    cluster.cut_power(node);
    cluster.start(node);
}

fn give_room(cluster: &mut Cluster, bytes: u64) {
    STAND_INS
        .into_iter()
        .for_each(|it| cluster.set_stand_in_room(it, bytes));
}

/// On three disks, and in the first timeline.
fn assert_serves_alone(cluster: &mut Cluster) {
    give_room(cluster, AMPLE_ROOM_BYTES);
    let took = cluster.deliver(LONE);
    assert!(
        took.is_some_and(|it| it < 2 * SECOND),
        "{took:?} {:?} {:?}",
        waits_for(cluster, LONE),
        cluster.assignment()
    );
    let notes = cluster.count(Path::CommitNoted);
    assert_mail_flows(cluster, LONE, SECOND);
    cluster.read_inbox(LONE, COLD).unwrap();
    assert_eq!(cluster.count(Path::CommitNoted), notes);
    let record = cluster.assignment();
    assert!(record.serves_alone() && !record.epoch.starts_timeline(Epoch(0)));
}

fn go_on_alone(cluster: &mut Cluster, active: NodeId) {
    lead_from(cluster, active);
    lose_the_pair(cluster);
    cluster.declare_site_gone(Some(0));
    assert_serves_alone(cluster);
}

/// Without a quorum since its start, a restarted copy needs an operator's word. That reaches only its site.
fn vouch(cluster: &mut Cluster) {
    cluster.run_for(3 * SECOND);
    if let Some(watch) = cluster.status(LONE).and_then(|it| it.unproven_watch) {
        cluster.vouch_for_watch(LONE, watch);
    }
}

#[test]
fn it_serves_at_once_and_all_the_while_that_a_second_copy_is_filled() {
    for active in [LONE, PAIR[0]] {
        moving_in(in_two_sites, |cluster, _| {
            go_on_alone(cluster, active);
            assert_eq!(cluster.assignment().skips, 0);
            cluster.begin_move(PAIR[0], NEW);
            while cluster.assignment().serves_alone() {
                assert_mail_flows(cluster, LONE, SECOND);
            }
            assert_eq!(cluster.assignment().ackers, [NEW]);
            move_copy(cluster, PAIR[1], OTHER_NEW);
            cluster.declare_site_gone(None);
        });
    }
}

#[test]
fn the_old_copies_catch_up_if_they_return_first() {
    moving_in(in_two_sites, |cluster, _| {
        go_on_alone(cluster, PAIR[0]);
        cluster.declare_site_gone(None);
        PAIR.into_iter().for_each(|it| cluster.start(it));
        cluster.await_health();
        assert!(cluster.run_until(SECOND, |it| !it.assignment().serves_alone()));
    });
}

#[test]
fn the_old_copies_do_not_go_on_without_it() {
    moving_in(in_two_sites, |cluster, _| {
        go_on_alone(cluster, PAIR[0]);
        cluster.kill(LONE);
        cluster.declare_site_gone(None);
        PAIR.into_iter().for_each(|it| cluster.start(it));
        assert_eq!(cluster.deliver(PAIR[0]), None);
        assert_eq!(
            waits_for(cluster, PAIR[0]),
            Some(WaitReason::MayHoldNewestMail)
        );
    });
}

#[test]
fn nor_do_they_after_a_restore_of_the_coordinator() {
    for active in [LONE, PAIR[0]] {
        moving_in(in_two_sites, |cluster, _| {
            lead_from(cluster, active);
            cluster.back_up_coordinator();
            cut_off(cluster, 0);
            PAIR.into_iter()
                .for_each(|it| cluster.cut_off_coordinator(it));
            cluster.run_for(3 * SECOND);
            cluster.declare_site_gone(Some(0));
            assert_serves_alone(cluster);
            cluster.kill(LONE);
            STAND_INS.into_iter().for_each(|it| restart(cluster, it));
            cluster.restore_coordinator();
            cluster.reconnect_coordinator();
            cluster.heal_network();
            cluster.declare_site_gone(None);
            assert_eq!(cluster.deliver(PAIR[0]), None);
            assert_eq!(cluster.read_inbox(PAIR[0], COLD), None);
        });
    }
}

#[test]
fn an_active_that_is_only_cut_off_answers_no_stale_read() {
    needs_in(in_two_sites, Sabotage::AnyAckerProvesRead, |cluster, _| {
        lead_from(cluster, PAIR[0]);
        PAIR.into_iter()
            .for_each(|it| cluster.cut_off_coordinator(it));
        cut_off(cluster, 0);
        cluster.run_for(3 * SECOND);
        cluster.declare_site_gone(Some(0));
        assert_serves_alone(cluster);
        assert_eq!(cluster.read_inbox(PAIR[0], COLD), None);
        // The stand-ins forget their fences, and the old active reaches them again.
        cluster.kill(LONE);
        STAND_INS.into_iter().for_each(|it| restart(cluster, it));
        cluster.heal_network();
        assert_eq!(cluster.deliver(PAIR[0]), None);
        assert_eq!(cluster.read_inbox(PAIR[0], COLD), None);
        cluster.declare_site_gone(None);
    });
}

#[test]
fn a_copy_that_was_down_takes_what_it_missed_from_a_stand_in() {
    moving_in(in_two_sites, |cluster, _| {
        stop_clients(cluster);
        cluster.kill(LONE);
        assert_delivers_within(cluster, PAIR[0], 3 * SECOND);
        assert_mail_flows(cluster, PAIR[0], SECOND);
        lose_the_pair(cluster);
        cluster.start(LONE);
        cluster.declare_site_gone(Some(0));
        vouch(cluster);
        assert_serves_alone(cluster);
        cluster.declare_site_gone(None);
    });
}

#[test]
fn mail_that_it_took_alone_outlasts_two_disks_that_forget() {
    for stand_in in STAND_INS {
        moving_in(in_two_sites, |cluster, _| {
            go_on_alone(cluster, LONE);
            stop_clients(cluster);
            cluster.back_up_disk(LONE);
            assert_mail_flows(cluster, LONE, SECOND);
            [LONE, NEW, OTHER_NEW]
                .into_iter()
                .for_each(|it| cluster.kill(it));
            cluster.roll_back_disk(LONE);
            cluster.empty_stand_in(stand_in);
            [LONE, NEW, OTHER_NEW]
                .into_iter()
                .for_each(|it| cluster.start(it));
            vouch(cluster);
            assert_serves_alone(cluster);
            cluster.declare_site_gone(None);
        });
    }
}

#[test]
fn an_operators_word_does_not_let_it_go_on_without_any_stand_in() {
    for seed in 0..2 {
        let cluster = &mut in_two_sites(seed);
        go_on_alone(cluster, LONE);
        cluster.stop_noting_commits();
        cluster.back_up_disk(LONE);
        cluster.deliver_to(LONE, COLD, 50_000).unwrap();
        STAND_INS
            .into_iter()
            .for_each(|it| cluster.hang_own_files(it));
        cluster.roll_back_disk(LONE);
        cluster.start(LONE);
        for _ in 0..3 {
            vouch(cluster);
        }
        assert_eq!(cluster.active(), None);
        assert_eq!(
            waits_for(cluster, LONE),
            Some(WaitReason::NoStandInOfLoneCopy)
        );
        STAND_INS.into_iter().for_each(|it| cluster.free_disk(it));
        vouch(cluster);
        assert!(cluster.run_until(10 * SECOND, |it| it.active() == Some(LONE)));
        cluster.read_inbox(LONE, COLD).unwrap();
    }
}

#[test]
fn it_goes_on_with_notes_while_one_stand_in_is_down() {
    for stand_in in STAND_INS {
        moving_in(in_two_sites, |cluster, _| {
            go_on_alone(cluster, LONE);
            cluster.kill(stand_in);
            assert_delivers_within(cluster, LONE, SECOND);
            assert_mail_flows(cluster, LONE, 2 * SECOND);
            cluster.declare_site_gone(None);
        });
    }
}

#[test]
fn full_stand_ins_make_mail_wait_and_drop_none() {
    moving_in(in_two_sites, |cluster, _| {
        go_on_alone(cluster, LONE);
        stop_clients(cluster);
        cluster.run_for(2 * SECOND);
        give_room(cluster, cluster.stand_in_bytes(NEW) as u64 + 1_000_000);
        let is_refused = |_| cluster.deliver_to(LONE, COLD, 100_000).is_none();
        assert!((0..100).any(is_refused));
        let is_put_off = (cluster.two_disks()).is_some_and(|it| !it.without_room.is_empty());
        assert!(is_put_off || waits_for(cluster, LONE) == Some(WaitReason::NoSecondCopy));
        move_copy(cluster, PAIR[0], NEW);
        // The other stand-in is still the only third disk.
        give_room(cluster, AMPLE_ROOM_BYTES);
        assert!(cluster.run_until(SECOND, |it| it.two_disks().is_none()));
        assert_delivers_within(cluster, LONE, SECOND);
        cluster.declare_site_gone(None);
    });
}

#[test]
fn where_nothing_shows_the_end_of_its_log_it_waits_and_can_be_forced_by_itself() {
    for (active, restarted) in [
        (LONE, &[LONE][..]),
        (PAIR[0], &[LONE]),
        (PAIR[0], &STAND_INS),
    ] {
        moving_in(with_operator, |cluster, _| {
            lead_from(cluster, active);
            lose_the_pair(cluster);
            restarted.iter().for_each(|&it| restart(cluster, it));
            cluster.declare_site_gone(Some(0));
            vouch(cluster);
            assert_eq!(cluster.deliver(LONE), None);
            assert_eq!(
                waits_for(cluster, LONE),
                Some(WaitReason::MayHoldNewestMail)
            );
            cluster.force(&cluster.loss().unwrap());
            assert!(cluster.run_until(3 * SECOND, |it| it.active() == Some(LONE)));
            assert!(cluster.assignment().epoch.starts_timeline(Epoch(0)));
            cluster.declare_site_gone(None);
        });
    }
}

/// Its log had a tail that the other site never got, and the forced epoch begins after that.
#[test]
fn its_stand_ins_have_its_mail_after_a_forcing_too() {
    moving_in(with_operator, |cluster, _| {
        lead_from(cluster, LONE);
        stop_clients(cluster);
        lose_the_pair(cluster);
        assert_eq!(cluster.deliver(LONE), None);
        STAND_INS
            .into_iter()
            .for_each(|it| cluster.empty_stand_in(it));
        restart(cluster, LONE);
        cluster.declare_site_gone(Some(0));
        vouch(cluster);
        cluster.force(&cluster.loss().unwrap());
        assert!(cluster.run_until(3 * SECOND, |it| it.active() == Some(LONE)));
        cluster.deliver_to(LONE, COLD, 50_000).unwrap();
        let end = cluster.status(LONE).unwrap().log_end;
        cluster.replace_folder(LONE);
        cluster.declare_site_gone(None);
        [LONE]
            .into_iter()
            .chain(PAIR)
            .for_each(|it| cluster.start(it));
        let keeps_all = |it: &Cluster| it.loss().is_some_and(|it| it.kept_with_stand_ins >= end);
        assert!(
            cluster.run_until(10 * SECOND, keeps_all),
            "{:?}",
            cluster.loss()
        );
        cluster.force(&cluster.loss().unwrap());
        assert!(cluster.run_until(10 * SECOND, Cluster::is_healthy));
        assert!(cluster.status(cluster.active().unwrap()).unwrap().log_end > end);
    });
}

#[test]
fn no_mix_of_faults_loses_mail_while_a_site_comes_and_goes() {
    let mut served_alone = 0;
    for seed in 0..STORMS {
        println!("seed {seed}");
        Cluster::stormy_in_sites(seed, SITES).weather_with(|cluster| {
            for _ in 0..3 {
                cluster.run_for(4 * SECOND);
                cut_off(cluster, 0);
                cluster.run_for(SECOND);
                cluster.declare_site_gone(Some(0));
                vouch(cluster);
                cluster.run_for(2 * SECOND);
                served_alone += u64::from(cluster.assignment().serves_alone());
                cluster.heal_network();
                cluster.declare_site_gone(None);
            }
        });
    }
    assert!(served_alone >= STORMS / 2, "only {served_alone} times");
}
