//! The nodes vouch for a coordinator that may have gone back unseen.

use std::panic::{UnwindSafe, catch_unwind};

use candor_replica::{Move, WaitReason};
use candor_sim::cluster::MACHINES;

use super::damage::{COLD, stop_clients};
use super::moves::{NEW, OTHER_NEW, move_copy, moving, moving_in};
use super::rebuilds_and_restores::restart_coordinator;
use super::timelines::force_after_a_restore;
use super::*;

/// Runs the script with a restore that the nodes notice and with one that they do not. That must fail
/// without the `defence`.
pub(super) fn survives_either_restore(
    defence: Sabotage,
    script: impl Fn(&mut Cluster, [NodeId; 3], fn(&mut Cluster)) + Copy + UnwindSafe,
) {
    moving(move |it, nodes| script(it, nodes, Cluster::restore_coordinator_visibly));
    let unseen = move |it: &mut Cluster, nodes| script(it, nodes, Cluster::restore_coordinator);
    moving(unseen);
    assert!(sabotaged(defence, unseen).is_err());
}

pub(super) fn sabotaged(
    sabotage: Sabotage,
    script: impl Fn(&mut Cluster, [NodeId; 3]) + UnwindSafe,
) -> std::thread::Result<()> {
    Sabotage::set(Some(sabotage));
    let outcome = catch_unwind(move || moving(script));
    Sabotage::set(None);
    outcome
}

fn reason(cluster: &Cluster, node: NodeId) -> Option<WaitReason> {
    Some(cluster.status(node)?.waiting?.reason)
}

fn kill(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.kill(node));
}

fn start(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.start(node));
}

#[test]
fn a_lone_active_rebuilds_in_its_timeline_after_a_restart_of_the_coordinator() {
    let script = |cluster: &mut Cluster, [active, one, other]: [NodeId; 3]| {
        kill(cluster, &[one, other]);
        restart_coordinator(cluster);
        move_copy(cluster, one, NEW);
        assert_delivers_within(cluster, active, SECOND);
        assert_eq!(cluster.replica(active).store().committed_timeline().0, 0);
    };
    moving(script);
    assert!(sabotaged(Sabotage::NoNodeVouches, script).is_err());
}

/// The majority could tell nobody of a failover here, and would confirm the active afterwards.
#[test]
fn passives_that_are_cut_off_with_the_coordinator_do_not_depose_their_active() {
    moving(|cluster, [active, one, other]| {
        cluster.back_up_coordinator();
        for node in [active, NEW, OTHER_NEW] {
            cluster.cut_off_coordinator(node);
            [one, other]
                .into_iter()
                .for_each(|it| cluster.sever(node, it));
        }
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, one);
        assert_eq!(reason(cluster, one), Some(WaitReason::NoQuorum));
        kill(cluster, &[one, other]);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.heal_network();
        move_copy(cluster, one, NEW);
        assert_delivers_within(cluster, active, SECOND);
    });
}

#[test]
fn an_active_that_has_waived_its_votes_is_replaced_without_them_and_not_confirmed_by_them() {
    moving(|cluster, [old, one, other]| {
        kill(cluster, &[NEW, OTHER_NEW]);
        cluster.run_for(SECOND);
        cluster.back_up_coordinator();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        assert_delivers_within(cluster, one, 4 * SECOND);
        kill(cluster, &[one, other]);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.heal_network();
        start(cluster, &[NEW, OTHER_NEW]);
        cluster.begin_move(one, NEW);
        cluster.run_for(15 * SECOND);
        assert_eq!(reason(cluster, old), Some(WaitReason::UnconfirmedActive));
        start(cluster, &[one, other]);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

#[test]
fn a_waiver_ends_once_the_nodes_are_back() {
    moving(|cluster, [active, one, other]| {
        kill(cluster, &[NEW, OTHER_NEW]);
        assert!(cluster.run_until(SECOND, |it| it.assignment().waives_votes));
        start(cluster, &[NEW, OTHER_NEW]);
        cluster.run_for(2 * SECOND);
        kill(cluster, &[one, other]);
        restart_coordinator(cluster);
        move_copy(cluster, one, NEW);
        assert_delivers_within(cluster, active, SECOND);
    });
}

#[test]
fn mail_and_a_switchover_need_no_quorum_and_an_operator_can_stand_in_for_one() {
    let calm = Cluster::calm_with_spare_nodes_and_operator;
    moving_in(calm, |cluster, [active, one, other]| {
        cluster.stop_coordinator();
        kill(cluster, &[other, NEW, OTHER_NEW]);
        cluster.run_for(3 * SECOND);
        // Two nodes have no third disk, so they need the coordinator's notes.
        assert_eq!(cluster.deliver(active), None);
        cluster.reconnect_coordinator();
        cluster.run_for(SECOND);
        assert_mail_flows(cluster, active, SECOND);
        cluster.switch_over(one);
        assert!(cluster.run_until(2 * SECOND, |it| it.active() == Some(one)));
        cluster.run_for(2 * SECOND);
        cluster.kill(one);
        cluster.start(one);
        cluster.run_for(3 * SECOND);
        assert_eq!(reason(cluster, active), Some(WaitReason::NoQuorum));
        cluster.vouch_for_silent_nodes();
        assert_delivers_within(cluster, active, 3 * SECOND);
        assert_eq!(cluster.replica(active).store().committed_timeline().0, 0);
    });
}

/// All three old copies answer, and none of them knows of the moves.
#[test]
fn the_other_nodes_remember_a_rebuild_that_its_actives_disk_has_forgotten() {
    let script = |cluster: &mut Cluster, [active, one, other]: [NodeId; 3]| {
        cluster.back_up_coordinator();
        for node in [one, other] {
            cluster.pause(node);
            cluster.cut_off_coordinator(node);
        }
        move_copy(cluster, one, NEW);
        assert_delivers_within(cluster, active, SECOND);
        cluster.run_for(SECOND);
        cluster.back_up_disk(active);
        kill(cluster, &[active, NEW]);
        cluster.wipe_disk(active);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        [one, other].into_iter().for_each(|it| cluster.resume(it));
        cluster.start(active);
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, one);
        assert_eq!(reason(cluster, one), Some(WaitReason::LaterCopies));
        cluster.roll_back_disk(active);
        start(cluster, &[active, NEW]);
        assert_delivers_within(cluster, active, 15 * SECOND);
    };
    moving(script);
    assert!(sabotaged(Sabotage::NoNodeVouches, script).is_err());
}

#[test]
fn a_new_disk_does_not_vote_before_it_has_heard_a_majority() {
    moving(|cluster, [old, one, other]| {
        cluster.back_up_coordinator();
        for node in [old, NEW] {
            cluster.isolate(node);
            cluster.cut_off_coordinator(node);
        }
        assert_delivers_within(cluster, one, 4 * SECOND);
        kill(cluster, &[one, other]);
        cluster.wipe_disk(OTHER_NEW);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.heal_network();
        cluster.start(OTHER_NEW);
        let (leaving, joining) = (one, NEW);
        for _ in 0..15 {
            cluster.order_move(Some(Move { leaving, joining }));
            cluster.run_for(SECOND);
        }
        assert_nothing_is_answered(cluster, old);
        start(cluster, &[one, other]);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

#[test]
fn among_three_nodes_a_deposed_active_does_not_go_on_with_a_new_folder() {
    needs(Sabotage::IgnoreBrokenWatch, |cluster, [old, one, other]| {
        cluster.back_up_coordinator();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        assert_delivers_within(cluster, one, 4 * SECOND);
        cluster.kill(one);
        cluster.replace_folder(other);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.heal_network();
        cluster.start(other);
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(one);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

#[test]
fn on_an_operators_word_a_new_folder_counts_in_a_new_timeline() {
    let (mut cluster, [active, one, other]) = super::forcing::start(0);
    cluster.kill(one);
    cluster.replace_folder(other);
    restart_coordinator(&mut cluster);
    cluster.start(other);
    cluster.run_for(5 * SECOND);
    assert_eq!(
        reason(&cluster, active),
        Some(WaitReason::UnconfirmedActive)
    );
    cluster.vouch_for_silent_nodes();
    assert!(cluster.run_until(5 * SECOND, |it| it.assignment().timeline.is_some()));
    assert!(cluster.deliver_to(active, COLD, 1_000).is_some());
}

#[test]
fn a_forcing_outranks_two_that_only_other_nodes_remember() {
    let outranks = |sabotage| {
        Sabotage::set(sabotage);
        let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
        cluster.judge_by_clients_alone();
        stop_clients(&mut cluster);
        let [one, other, last] = NODES;
        cluster.back_up_coordinator();
        for _ in 0..2 {
            kill(&mut cluster, &NODES);
            force_after_a_restore(&mut cluster, [one, other]);
        }
        let earlier = cluster.assignment().epoch;
        kill(&mut cluster, &MACHINES);
        cluster.wipe_disk(one);
        start(&mut cluster, &[NEW]);
        force_after_a_restore(&mut cluster, [one, last]);
        Sabotage::set(None);
        cluster.assignment().epoch.starts_timeline(earlier)
    };
    assert!(outranks(None) && !outranks(Some(Sabotage::NoNodeVouches)));
}
