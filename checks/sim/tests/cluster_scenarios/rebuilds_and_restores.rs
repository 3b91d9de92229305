//! The coordinator is restored, and the copies that know better are away.

use candor_disk::FileKind;
use candor_replica::{Move, RepairSettings, RoleName, WaitReason};
use candor_sim::cluster::MACHINES;
use candor_store::PageId;
use candor_store::sabotage::Sabotage;

use super::damage::{
    COLD, counts, deliver_long, lap_the_ring, new_body_page, replicas_only, rot, rot_page,
    stop_clients, unscrubbed,
};
use super::moves::{NEW, OTHER_NEW, move_copy, moving, moving_in};
use super::vouching::{sabotaged, survives_either_restore};
use super::*;

fn rebuild_beside_a_deposed_active(
    cluster: &mut Cluster,
    [old, one, other]: [NodeId; 3],
    restore: fn(&mut Cluster),
) {
    cluster.back_up_coordinator();
    cluster.isolate(old);
    cluster.cut_off_coordinator(old);
    assert_delivers_within(cluster, one, 4 * SECOND);
    cluster.kill(one);
    cluster.kill(other);
    cluster.run_for(SECOND);
    restore(cluster);
    cluster.reconnect_coordinator();
    cluster.heal_network();
    let (leaving, joining) = (one, NEW);
    for _ in 0..15 {
        cluster.order_move(Some(Move { leaving, joining }));
        cluster.run_for(SECOND);
    }
    assert_nothing_is_answered(cluster, old);
    cluster.start(one);
    cluster.start(other);
    assert_delivers_within(cluster, old, 8 * SECOND);
}

#[test]
fn a_deposed_active_finishes_no_move_alone_after_a_restore() {
    let script = |cluster: &mut Cluster, nodes| {
        rebuild_beside_a_deposed_active(cluster, nodes, Cluster::restore_coordinator_visibly);
    };
    moving(script);
    assert!(sabotaged(Sabotage::IgnoreBrokenWatch, script).is_ok());
}

#[test]
fn a_deposed_active_finishes_no_move_alone_after_a_restore_that_nobody_sees() {
    let script = |cluster: &mut Cluster, nodes| {
        rebuild_beside_a_deposed_active(cluster, nodes, Cluster::restore_coordinator);
    };
    moving(script);
    assert!(sabotaged(Sabotage::IgnoreBrokenWatch, script).is_err());
}

#[test]
fn a_lone_active_whose_watch_has_broken_says_so_and_goes_on_with_an_empty_copy() {
    moving(|cluster, [active, one, other]| {
        // Too few are left to confirm it.
        [one, other, OTHER_NEW]
            .into_iter()
            .for_each(|it| cluster.kill(it));
        cluster.stop_coordinator();
        cluster.reconnect_coordinator();
        cluster.begin_move(one, NEW);
        cluster.run_for(10 * SECOND);
        let waiting = cluster.status(active).unwrap().waiting.unwrap();
        assert_eq!(waiting.reason, WaitReason::UnconfirmedActive);
        cluster.wipe_disk(other);
        [other, OTHER_NEW]
            .into_iter()
            .for_each(|it| cluster.start(it));
        cluster.await_move();
        assert_delivers_within(cluster, active, SECOND);
    });
}

pub(super) fn restart_coordinator(cluster: &mut Cluster) {
    cluster.stop_coordinator();
    cluster.reconnect_coordinator();
    cluster.run_for(SECOND);
}

#[test]
fn a_lone_active_rebuilds_on_an_operators_word_for_its_present_watch() {
    let start = Cluster::calm_with_spare_nodes_and_operator;
    moving_in(start, |cluster, [active, one, other]| {
        [one, other, OTHER_NEW]
            .into_iter()
            .for_each(|it| cluster.kill(it));
        let [earlier, present] = [(); 2].map(|()| {
            restart_coordinator(cluster);
            cluster.status(active).unwrap().unproven_watch.unwrap()
        });
        cluster.begin_move(one, NEW);
        cluster.vouch_for_watch(active, earlier);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.assignment().placement_number, 0);
        cluster.vouch_for_watch(active, present);
        cluster.await_move();
        assert_delivers_within(cluster, active, SECOND);
        [one, other, OTHER_NEW]
            .into_iter()
            .for_each(|it| cluster.start(it));
        cluster.run_for(90 * SECOND);
        for node in [active, other, NEW] {
            assert!(cluster.set_aside(node).next().is_none());
        }
    });
}

/// The active's successor has saved mail. Returns once the move's last swap has been stored.
fn rebuild_on_a_wrong_word(cluster: &mut Cluster, [old, one, other]: [NodeId; 3]) {
    cluster.judge_by_clients_alone();
    stop_clients(cluster);
    cluster.back_up_coordinator();
    cluster.isolate(old);
    cluster.cut_off_coordinator(old);
    cluster.deliver_to(one, COLD, 1_000).unwrap();
    cluster.kill(one);
    cluster.kill(other);
    // Or the rebuild would get the successor's mail from them.
    cluster.empty_stand_in(NEW);
    cluster.empty_stand_in(OTHER_NEW);
    cluster.restore_coordinator();
    cluster.reconnect_coordinator();
    cluster.heal_network();
    cluster.begin_move(one, NEW);
    cluster.run_for(SECOND);
    let watch = cluster.status(old).unwrap().unproven_watch.unwrap();
    cluster.vouch_for_watch(old, watch);
    cluster.await_move();
}

/// A UID that the successor gave out is given again, so every UIDVALIDITY must change.
#[test]
fn a_rebuild_on_an_operators_word_takes_mail_only_in_a_new_timeline() {
    for answer_is_lost in [false, true] {
        let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
        let mut nodes = NODES;
        nodes.rotate_left(cluster.active().unwrap().0 as usize);
        let [old, _, other] = nodes;
        rebuild_on_a_wrong_word(&mut cluster, nodes);
        if answer_is_lost {
            cluster.stop_coordinator();
            cluster.run_for(3 * SECOND);
            cluster.reconnect_coordinator();
        }
        cluster.deliver_to(old, COLD, 1_000).unwrap();
        assert_ne!(cluster.replica(old).store().committed_timeline().0, 0);
        cluster.start(other);
        assert!(cluster.run_until(10 * SECOND, |it| it.set_aside(other).count() == 1));
    }
}

#[test]
fn an_active_that_loses_both_passives_before_its_first_commit_rebuilds_one() {
    moving(|cluster, [old, heir, third]| {
        cluster.switch_over(heir);
        assert!(cluster.run_until(SECOND, |it| it.assignment().serving() == Some(heir)));
        cluster.kill(old);
        cluster.kill(third);
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.replica(heir).serving(), None);
        let status = cluster.status(heir).unwrap();
        move_copy(cluster, old, NEW);
        assert_delivers_within(cluster, heir, SECOND);
        // The planner orders moves only of an active.
        assert_eq!(status.role, RoleName::Active);
        assert_eq!(status.waiting.unwrap().reason, WaitReason::NoSecondCopy);
    });
}

fn rebuild_beside_two_absent_copies(cluster: &mut Cluster, [active, one, other]: [NodeId; 3]) {
    cluster.back_up_coordinator();
    cluster.pause(one);
    cluster.pause(other);
    cluster.cut_off_coordinator(one);
    cluster.cut_off_coordinator(other);
    move_copy(cluster, one, NEW);
    move_copy(cluster, other, OTHER_NEW);
    assert_delivers_within(cluster, active, SECOND);
}

fn fail_over_after_a_lone_rebuild(
    cluster: &mut Cluster,
    [active, one, other]: [NodeId; 3],
    restore: fn(&mut Cluster),
) {
    rebuild_beside_two_absent_copies(cluster, [active, one, other]);
    let present = [active, NEW, OTHER_NEW];
    present.into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(SECOND);
    restore(cluster);
    cluster.reconnect_coordinator();
    cluster.resume(one);
    cluster.resume(other);
    cluster.run_for(5 * SECOND);
    assert_nothing_is_answered(cluster, one);
    present.into_iter().for_each(|node| cluster.start(node));
    assert_delivers_within(cluster, active, 10 * SECOND);
}

#[test]
fn old_copies_do_not_fail_over_after_a_restore_has_undone_their_rebuild() {
    survives_either_restore(Sabotage::NoNodeVouches, fail_over_after_a_lone_rebuild);
}

/// Until a third node answers, they see here all that they see after an unseen restore above.
#[test]
fn the_same_copies_fail_over_if_their_active_died_and_the_coordinator_only_restarted() {
    moving(|cluster, [active, one, other]| {
        for node in [one, other] {
            cluster.pause(node);
            cluster.cut_off_coordinator(node);
        }
        ([active, NEW, OTHER_NEW].into_iter()).for_each(|node| cluster.kill(node));
        cluster.run_for(20 * SECOND);
        restart_coordinator(cluster);
        cluster.resume(one);
        cluster.resume(other);
        assert_nothing_is_answered(cluster, one);
        cluster.start(NEW);
        assert_delivers_within(cluster, one, 5 * SECOND);
    });
}

#[test]
fn old_copies_that_have_met_their_active_do_not_fail_over_after_an_unseen_restore() {
    moving(|cluster, [active, one, other]| {
        rebuild_beside_two_absent_copies(cluster, [active, one, other]);
        cluster.stop_coordinator();
        cluster.resume(one);
        cluster.resume(other);
        cluster.run_for(3 * SECOND);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        let present = [active, NEW, OTHER_NEW];
        (present.into_iter()).for_each(|node| cluster.cut_off_coordinator(node));
        cluster.run_for(15 * SECOND);
        cluster.reconnect_coordinator();
        assert_delivers_within(cluster, active, 10 * SECOND);
    });
}

#[test]
fn a_deposed_active_does_not_go_on_with_an_old_disk_after_a_restore() {
    survives_either_restore(
        Sabotage::NoNodeVouches,
        |cluster, [old, one, other], restore| {
            cluster.back_up_coordinator();
            cluster.back_up_disk(other);
            cluster.isolate(old);
            cluster.cut_off_coordinator(old);
            assert_delivers_within(cluster, one, 4 * SECOND);
            cluster.kill(one);
            cluster.roll_back_disk(other);
            cluster.run_for(SECOND);
            restore(cluster);
            cluster.reconnect_coordinator();
            cluster.heal_network();
            cluster.start(other);
            cluster.run_for(5 * SECOND);
            assert_nothing_is_answered(cluster, old);
            cluster.start(one);
            assert_delivers_within(cluster, old, 8 * SECOND);
        },
    );
}

#[test]
fn the_last_copy_records_the_moves_that_the_coordinator_forgot() {
    moving(|cluster, [last, one, other]| {
        cluster.back_up_coordinator();
        move_copy(cluster, one, NEW);
        move_copy(cluster, other, OTHER_NEW);
        cluster.run_for(2 * SECOND);
        MACHINES.into_iter().for_each(|node| cluster.kill(node));
        cluster.restore_coordinator();
        cluster.start(last);
        // Only then would a node with an empty disk start a copy.
        let is_recorded = |it: &Cluster| it.assignment().copies.contains(&OTHER_NEW);
        assert!(!cluster.run_until(5 * SECOND, is_recorded));
        assert!(cluster.run_until(10 * SECOND, is_recorded));
    });
}

fn restart(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.kill(node));
    nodes.iter().for_each(|&node| cluster.start(node));
    cluster.run_for(5 * SECOND);
}

/// Two machines and the coordinator are reverted, and start as they did the first time.
/// Returns the third, which is down and has the `first` mail.
fn fork_one_epoch(seed: u64, first: impl FnOnce(&mut Cluster, NodeId)) -> (Cluster, NodeId) {
    let mut cluster = Cluster::calm_with_operator(seed);
    cluster.judge_by_clients_alone();
    let mut nodes = NODES;
    nodes.rotate_left(cluster.active().unwrap().0 as usize);
    let (reverted, third) = ([nodes[0], nodes[1]], nodes[2]);
    stop_clients(&mut cluster);
    cluster.kill(third);
    cluster.run_for(10 * SECOND);
    cluster.back_up_coordinator();
    for node in reverted {
        cluster.kill(node);
        cluster.back_up_disk(node);
    }
    restart(&mut cluster, &reverted);
    restart(&mut cluster, &[third]);
    first(&mut cluster, third);
    cluster.run_for(3 * SECOND);
    nodes.into_iter().for_each(|node| cluster.kill(node));
    (reverted.into_iter()).for_each(|node| cluster.roll_back_disk(node));
    cluster.restore_coordinator();
    restart(&mut cluster, &reverted);
    assert!(cluster.active().is_some());
    (cluster, third)
}

fn restart_all(cluster: &mut Cluster, third: NodeId) {
    let mut nodes = NODES;
    nodes.rotate_left((third.0 as usize + 1) % 3);
    restart(cluster, &nodes);
}

/// The third node, which is down, has other bytes under the same version of the page.
fn fork_one_page() -> (Cluster, Vec<NodeId>, NodeId, PageId) {
    let mut theirs = None;
    let (mut cluster, third) = fork_one_epoch(0, |it, third| {
        let page = new_body_page(it, COLD);
        theirs = Some((page, it.replica(third).store().version(page)));
        deliver_long(it, COLD..COLD + 2);
    });
    cluster.set_repair(replicas_only());
    let pair = Vec::from_iter(NODES.into_iter().filter(|&it| it != third));
    // This logs a mark, as the third's return did.
    let passive = pair[usize::from(cluster.active() == Some(pair[0]))];
    restart(&mut cluster, &[passive]);
    let page = new_body_page(&mut cluster, COLD);
    let version = cluster.replica(pair[0]).store().version(page);
    assert_eq!(theirs, Some((page, version)));
    (cluster, pair, third, page)
}

/// The other two lose the record of that version, and the third returns.
fn offer_the_forks_log(repair: RepairSettings, is_page_lost: bool) -> (Cluster, NodeId, PageId) {
    let (mut cluster, pair, third, page) = fork_one_page();
    deliver_long(&mut cluster, COLD + 2..COLD + 3);
    cluster.save(&pair);
    restart(&mut cluster, &pair);
    cluster.set_repair(repair);
    for &node in &pair {
        let store = cluster.replica(node).store();
        let offset = store.version(page).position.0 % store.config().log_bytes;
        rot(&cluster, node, FileKind::Log, offset);
        if is_page_lost {
            rot_page(&cluster, node, page);
            cluster.drop_page_cache(node);
        }
    }
    let active = cluster.active().unwrap();
    cluster.start(third);
    cluster.run_for(SECOND / 2);
    cluster.start_verification(active);
    cluster.run_for(20 * SECOND);
    (cluster, active, page)
}

#[test]
fn a_fork_fills_no_hole_in_the_log() {
    let (cluster, active, _) = offer_the_forks_log(replicas_only(), false);
    let counts = counts(&cluster, active);
    assert!(counts.log_holes_found > 0);
    assert_eq!(counts.log_holes_filled, 0, "it took the fork's record");
}

#[test]
fn a_fork_lends_no_record_to_a_rebuild() {
    let (cluster, active, page) = offer_the_forks_log(unscrubbed(), true);
    let pending = cluster.replica(active).store().pending();
    assert!(pending.contains(page.0), "it took the fork's record");
}

#[test]
fn a_fork_supplies_no_page_that_merely_has_the_same_version() {
    let (mut cluster, pair, third, page) = fork_one_page();
    restart(&mut cluster, &pair);
    // So that no new copy gets the page from the log.
    (0..2).for_each(|_| lap_the_ring(&mut cluster));
    cluster.save(&pair);
    for &node in &pair {
        rot_page(&cluster, node, page);
        cluster.drop_page_cache(node);
    }
    cluster.start(third);
    assert!(cluster.run_until(120 * SECOND, |it| it.set_aside(third).count() == 1));
    cluster.run_for(5 * SECOND);
    let pending = cluster.replica(cluster.active().unwrap()).store().pending();
    assert!(pending.contains(page.0), "it took another message's page");
}

#[test]
fn a_database_that_waits_on_two_forks_keeps_its_epoch() {
    for seed in 0..4 {
        let (mut cluster, third) = fork_one_epoch(seed, |it, third| {
            it.deliver(third).unwrap();
            it.deliver_to(third, COLD, 50_000).unwrap();
        });
        cluster
            .deliver_to(cluster.active().unwrap(), COLD, 100)
            .unwrap();
        cluster.run_for(3 * SECOND);
        restart_all(&mut cluster, third);
        cluster.run_for(5 * SECOND);
        let epoch = cluster.assignment().epoch;
        cluster.run_for(30 * SECOND);
        assert_eq!(
            (cluster.active(), cluster.assignment().epoch),
            (None, epoch)
        );
    }
}

#[test]
fn forks_that_opened_one_epoch_at_the_same_place_wait_and_can_be_forced() {
    let (mut cluster, third) = fork_one_epoch(0, |it, third| _ = it.deliver(third).unwrap());
    restart_all(&mut cluster, third);
    let waiting = cluster.status(third).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), Some(WaitReason::Forked));
    cluster.force(&cluster.loss().unwrap());
    assert!(cluster.run_until(30 * SECOND, |it| it.active() == Some(third)));
}
