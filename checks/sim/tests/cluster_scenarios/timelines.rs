//! Copies are forced on, and others return that know what the coordinator has forgotten.

use candor_replica::WaitReason;
use candor_sim::cluster::MACHINES;

use super::moves::{NEW, OTHER_NEW, move_copy, moving_in};
use super::*;

/// All other nodes are down.
pub(super) fn force_after_a_restore(cluster: &mut Cluster, nodes: [NodeId; 2]) {
    cluster.run_for(SECOND);
    cluster.restore_coordinator_visibly();
    nodes.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(5 * SECOND);
    cluster.force(&cluster.loss().expect("it waits"));
    assert!(cluster.run_until(5 * SECOND, |it| it.active().is_some()));
    // Clients log in again, which takes a change.
    cluster.run_for(3 * SECOND);
}

#[test]
fn copies_of_a_forgotten_rebuild_do_not_take_a_forced_database_back() {
    let start = Cluster::calm_with_spare_nodes_and_operator;
    moving_in(start, |cluster, [active, one, other]| {
        cluster.back_up_coordinator();
        for (leaving, joining) in [(one, NEW), (other, OTHER_NEW)] {
            cluster.kill(leaving);
            move_copy(cluster, leaving, joining);
        }
        let missing = [active, NEW, OTHER_NEW];
        missing.into_iter().for_each(|node| cluster.kill(node));
        force_after_a_restore(cluster, [one, other]);
        missing.into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(30 * SECOND);
        assert_delivers_within(cluster, one, 3 * SECOND);
        assert!(cluster.assignment().copies.contains(&one));
    });
}

/// Returns the copy that the record names though it is missing, and the two that were forced on.
pub(super) fn force_the_copies_that_were_rebuilt(cluster: &mut Cluster) -> [NodeId; 3] {
    let mut nodes = NODES;
    nodes.rotate_left(cluster.active().unwrap().0 as usize);
    let [_, one, other] = nodes;
    cluster.back_up_coordinator();
    for (leaving, joining) in [(one, NEW), (other, OTHER_NEW)] {
        cluster.kill(leaving);
        move_copy(cluster, leaving, joining);
    }
    // The nodes save the last placement.
    cluster.run_for(SECOND);
    MACHINES.into_iter().for_each(|node| cluster.kill(node));
    force_after_a_restore(cluster, [one, other]);
    nodes
}

#[test]
fn a_timeline_whose_claim_was_repeated_does_not_take_a_later_forcing_back() {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    cluster.back_up_coordinator();
    cluster.kill(cluster.active().unwrap());
    cluster.restore_coordinator_visibly();
    cluster.run_for(5 * SECOND);
    let loss = cluster.loss().expect("it waits");
    cluster.force(&loss);
    let is_claimed = |it: &Cluster| it.assignment().epoch.starts_timeline(loss.kept_epoch);
    assert!(cluster.run_until(SECOND, is_claimed));
    let claimed = cluster.assignment().epoch;
    NODES.into_iter().for_each(|node| cluster.kill(node));
    NODES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(5 * SECOND);
    assert!(cluster.replica(NODES[0]).store().timeline() > claimed);
    let [named, one, _] = force_the_copies_that_were_rebuilt(&mut cluster);
    let missing = [named, NEW, OTHER_NEW];
    missing.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(15 * SECOND);
    assert!(cluster.assignment().copies.contains(&one), "taken back");
    assert_delivers_within(&mut cluster, one, 3 * SECOND);
    cluster.finish();
}

/// If `is_late`, the missing copy that the record names hears the others before the coordinator.
fn upgrade_after_a_forcing(mut cluster: Cluster, is_late: bool) {
    Sabotage::set(Some(Sabotage::KeepPlacementNumber));
    let [named, one, other] = force_the_copies_that_were_rebuilt(&mut cluster);
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    Sabotage::set(None);
    // The missing copy is heard before the first claim.
    cluster.delay_link(one, other, PROMPT);
    cluster.delay_link(other, one, PROMPT);
    cluster.stop_coordinator();
    MACHINES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(SECOND);
    cluster.reconnect_coordinator();
    let late = if is_late { &[named][..] } else { &[one, other] };
    late.iter().for_each(|&it| cluster.cut_off_coordinator(it));
    cluster.run_for(2 * SECOND);
    cluster.reconnect_coordinator();
    cluster.run_for(SECOND);
    cluster.heal_network();
    cluster.run_for(12 * SECOND);
    assert!(cluster.assignment().copies.contains(&one), "taken back");
    MACHINES.into_iter().for_each(|node| cluster.kill(node));
    MACHINES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(5 * SECOND);
    assert_delivers_within(&mut cluster, one, 3 * SECOND);
    assert!(cluster.assignment().copies.contains(&one), "taken back");
    cluster.finish();
}

#[test]
fn copies_that_an_earlier_releases_forcing_left_out_do_not_take_over_at_the_upgrade() {
    for is_late in [false, true] {
        upgrade_after_a_forcing(Cluster::calm_with_spare_nodes_and_operator(0), is_late);
    }
}

#[test]
fn a_cluster_from_an_archive_keeps_an_earlier_releases_forcing_at_the_upgrade() {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    cluster.restore_from_archive(0);
    NODES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.assignment().placement_number, 0);
    upgrade_after_a_forcing(cluster, false);
}

/// The coordinator forgets the forcing, and the nodes notice that it has gone back.
fn start_after_a_forgotten_forcing(release: Option<Sabotage>, starts_all: bool) {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    Sabotage::set(release);
    let [named, one, other] = force_the_copies_that_were_rebuilt(&mut cluster);
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    Sabotage::set(None);
    cluster.set_load(false);
    cluster.restore_coordinator_visibly();
    let nodes = &[named, NEW, OTHER_NEW, one, other][..if starts_all { 5 } else { 3 }];
    nodes.iter().for_each(|&node| cluster.start(node));
    let is_back = |it: &Cluster| {
        let record = it.assignment();
        !record.doubted && record.copies.contains(&NEW)
    };
    assert!(!cluster.run_until(15 * SECOND, is_back), "they go on");
}

/// They go on by an operator's wrong word. The coordinator is backed up during the wait that follows.
fn force_after_left_out_copies_went_on() -> Cluster {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    let [named, one, other] = force_the_copies_that_were_rebuilt(&mut cluster);
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    cluster.set_load(false);
    cluster.restore_coordinator_visibly();
    [named, NEW, OTHER_NEW]
        .into_iter()
        .for_each(|node| cluster.start(node));
    let serves = |it: &Cluster, node| {
        let record = it.assignment();
        !record.doubted && record.serving().is_some() && record.copies.contains(&node)
    };
    assert!(!cluster.run_until(5 * SECOND, |it| serves(it, NEW)));
    cluster.vouch_for_silent_nodes();
    assert!(cluster.run_until(15 * SECOND, |it| serves(it, NEW)));
    [one, other]
        .into_iter()
        .for_each(|node| cluster.start(node));
    assert!(
        !cluster.run_until(30 * SECOND, |it| serves(it, one)),
        "set aside"
    );
    let loss = cluster.loss().expect("it waits");
    cluster.back_up_coordinator();
    cluster.force(&loss);
    assert!(cluster.run_until(15 * SECOND, |it| serves(it, one)));
    cluster
}

#[test]
fn mail_that_left_out_copies_took_after_a_restore_is_set_aside_only_on_an_order() {
    force_after_left_out_copies_went_on();
}

#[test]
fn a_backup_from_during_that_wait_does_not_bring_it_back() {
    let mut cluster = force_after_left_out_copies_went_on();
    cluster.run_for(10 * SECOND);
    MACHINES.into_iter().for_each(|node| cluster.kill(node));
    cluster.restore_coordinator_visibly();
    MACHINES.into_iter().for_each(|node| cluster.start(node));
    let serves = cluster.run_until(30 * SECOND, |it| it.active().is_some());
    assert!(serves || !cluster.assignment().forked, "it waits again");
}

#[test]
fn copies_that_a_forgotten_forcing_left_out_yield_if_all_start_together() {
    start_after_a_forgotten_forcing(None, true);
}

#[test]
fn copies_that_a_forgotten_forcing_left_out_do_not_go_on_by_themselves() {
    start_after_a_forgotten_forcing(None, false);
}

#[test]
fn an_earlier_releases_forcing_outlasts_an_upgrade_with_a_restored_coordinator() {
    start_after_a_forgotten_forcing(Some(Sabotage::KeepPlacementNumber), true);
}

#[test]
fn a_copy_that_was_forced_on_more_often_but_earlier_wins_no_failover() {
    let (mut cluster, [one, other, last]) = super::forcing::start(0);
    cluster.judge_by_clients_alone();
    cluster.back_up_coordinator();
    cluster.kill(last);
    for _ in 0..2 {
        [one, other].into_iter().for_each(|node| cluster.kill(node));
        force_after_a_restore(&mut cluster, [one, other]);
    }
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    cluster.wipe_disk(one);
    force_after_a_restore(&mut cluster, [one, last]);
    cluster.start(other);
    cluster.run_for(15 * SECOND);
    let waiting = cluster.status(last).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), Some(WaitReason::TwoTimelines));
    cluster.force(&cluster.loss().unwrap());
    assert!(cluster.run_until(30 * SECOND, |it| it.active() == Some(other)));
}

/// The restarted acker no longer counts, and the diverged copy echoes no probe.
#[test]
fn a_forced_database_goes_on_after_a_restore_once_all_three_copies_answer() {
    let (mut cluster, nodes @ [dead, ..]) = super::forcing::start(0);
    cluster.back_up_coordinator();
    let loss = super::forcing::lose_newest_mail(&mut cluster, nodes);
    super::forcing::force(&mut cluster, &loss);
    let (active, acker) = (cluster.assignment().active, cluster.assignment().ackers[0]);
    cluster.kill(acker);
    cluster.restore_coordinator_visibly();
    cluster.start(acker);
    cluster.start(dead);
    cluster.run_for(10 * SECOND);
    assert_delivers_within(&mut cluster, active, 3 * SECOND);
    cluster.finish();
}

/// The record is from the first timeline, but of an epoch that the second has given up.
#[test]
fn a_restored_record_is_no_rival_though_the_later_timeline_has_been_noted_again() {
    let (mut cluster, [kept, empty, dead]) = super::forcing::start(0);
    cluster.back_up_coordinator();
    NODES.into_iter().for_each(|node| cluster.kill(node));
    force_after_a_restore(&mut cluster, [kept, empty]);
    cluster.start(dead);
    cluster.await_health();
    cluster.kill(kept);
    assert_delivers_within(&mut cluster, dead, 3 * SECOND);
    cluster.switch_over(dead);
    cluster.run_for(3 * SECOND);
    cluster.back_up_coordinator();
    cluster.kill(dead);
    cluster.wipe_disk(empty);
    force_after_a_restore(&mut cluster, [kept, empty]);
    let acker = cluster.assignment().ackers[0];
    cluster.kill(acker);
    cluster.restore_coordinator_visibly();
    cluster.start(acker);
    cluster.run_for(9 * SECOND);
    cluster.start(dead);
    cluster.run_for(10 * SECOND);
    let waiting = cluster.status(kept).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), None);
    assert_delivers_within(&mut cluster, kept, 3 * SECOND);
    cluster.finish();
}

/// Two logs have a hole each, and are whole between them. One is forced on without the other, and
/// dies before it publishes. Then all three start.
fn interrupt_a_forcing_that_cut_at_a_hole() -> (Cluster, NodeId) {
    let (mut cluster, [first, second, stale]) = super::forcing::start(0);
    cluster.set_load(false);
    cluster.run_for(2 * SECOND);
    cluster.save(&NODES);
    cluster.kill(stale);
    let holes = [first, second].map(|node| {
        let hole = cluster.replica(first).store().end().position;
        (0..10).for_each(|_| _ = cluster.deliver(first).unwrap());
        (node, hole)
    });
    cluster.run_for(PROMPT);
    for (node, hole) in holes {
        cluster.kill(node);
        cluster.spoil_record(node, hole);
        cluster.empty_stand_in(node);
    }
    [first, stale].into_iter().for_each(|it| cluster.start(it));
    cluster.run_for(4 * SECOND);
    let loss = cluster.loss().expect("it waits");
    cluster.force(&loss);
    assert!(cluster.run_until(5 * SECOND, |it| {
        let store = it.replica(first).store();
        store.timeline() > loss.kept_epoch && store.durable() == store.end().position
    }));
    [first, stale].into_iter().for_each(|it| cluster.kill(it));
    assert_eq!(cluster.assignment().published_epoch, loss.published_epoch);
    NODES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(8 * SECOND);
    (cluster, first)
}

#[test]
fn a_second_order_ends_the_wait_after_an_interrupted_forcing() {
    let (mut cluster, node) = interrupt_a_forcing_that_cut_at_a_hole();
    assert_eq!(cluster.active(), None);
    let waiting = cluster.status(node).unwrap().waiting.unwrap();
    assert_eq!(waiting.reason, WaitReason::LostLog);
    let loss = cluster.loss().expect("it can be forced");
    super::forcing::force(&mut cluster, &loss);
    cluster.finish();
}

/// Two copies are empty, as after they have been set aside. The third restarts before it publishes.
fn interrupt_a_forcing_beside_two_empty_copies() -> Cluster {
    let (mut cluster, [kept, one, other]) = super::forcing::start(0);
    cluster.back_up_coordinator();
    NODES.into_iter().for_each(|node| cluster.kill(node));
    [one, other]
        .into_iter()
        .for_each(|it| cluster.wipe_disk(it));
    cluster.restore_coordinator_visibly();
    NODES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(4 * SECOND);
    let loss = cluster.loss().expect("it waits");
    cluster.force(&loss);
    assert!(cluster.run_until(5 * SECOND, |it| {
        let store = it.replica(kept).store();
        store.timeline() > loss.kept_epoch && store.durable() == store.end().position
    }));
    NODES.into_iter().for_each(|node| cluster.kill(node));
    NODES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(8 * SECOND);
    cluster
}

#[test]
fn a_second_order_ends_the_wait_beside_two_empty_copies() {
    let mut cluster = interrupt_a_forcing_beside_two_empty_copies();
    assert_eq!(cluster.active(), None);
    let waiting = cluster.status(NODES[0]).unwrap().waiting.unwrap();
    assert_eq!(waiting.reason, WaitReason::NewFolders);
    let loss = cluster.loss().expect("it can be forced");
    super::forcing::force(&mut cluster, &loss);
    cluster.finish();
}
