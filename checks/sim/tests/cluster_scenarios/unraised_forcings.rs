//! 509fc70 forced a database on, and the copies that it left out start together with the others.

use candor_replica::WaitReason;
use candor_sim::cluster::MACHINES;

use super::moves::{NEW, OTHER_NEW, move_copy};
use super::timelines::{force_after_a_restore, force_the_copies_that_were_rebuilt};
use super::*;

/// The second forcing knows nothing of the first, so their timelines are only a day apart.
fn force_twice(cluster: &mut Cluster) -> [NodeId; 3] {
    force_twice_apart(cluster, 24 * 3600)
}

fn force_twice_apart(cluster: &mut Cluster, seconds: i64) -> [NodeId; 3] {
    let [named, one, other] = NODES;
    cluster.judge_by_clients_alone();
    cluster.back_up_coordinator();
    NODES.into_iter().for_each(|node| cluster.kill(node));
    force_after_a_restore(cluster, [named, one]);
    move_copy(cluster, other, NEW);
    cluster.kill(one);
    move_copy(cluster, one, OTHER_NEW);
    cluster.run_for(SECOND);
    MACHINES.into_iter().for_each(|node| cluster.kill(node));
    cluster.wipe_disk(one);
    MACHINES
        .into_iter()
        .for_each(|node| cluster.shift_calendar(node, seconds));
    cluster.lose_node_memories();
    force_after_a_restore(cluster, [one, other]);
    NODES
}

/// Returns one of the forced copies and their timeline, 30 s after all nodes have started.
fn start_upgraded(
    force: fn(&mut Cluster) -> [NodeId; 3],
    harm_coordinator: fn(&mut Cluster),
) -> (Cluster, NodeId, candor_store::Epoch) {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    Sabotage::set(Some(Sabotage::KeepPlacementNumber));
    let [_, one, other] = force(&mut cluster);
    // The nodes note their commits.
    cluster.run_for(4 * SECOND);
    let timeline = cluster.replica(one).store().timeline();
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    Sabotage::set(None);
    cluster.lose_node_memories();
    harm_coordinator(&mut cluster);
    MACHINES.into_iter().for_each(|node| cluster.start(node));
    cluster.set_load(false);
    cluster.run_for(30 * SECOND);
    (cluster, one, timeline)
}

fn upgrade(force: fn(&mut Cluster) -> [NodeId; 3], harm_coordinator: fn(&mut Cluster)) {
    let (mut cluster, one, timeline) = start_upgraded(force, harm_coordinator);
    let active = cluster.active().expect("it waits");
    assert_eq!(
        cluster.replica(active).store().timeline(),
        timeline,
        "taken back"
    );
    assert_delivers_within(&mut cluster, one, 3 * SECOND);
}

#[test]
fn the_forced_copies_go_on_though_the_coordinator_was_restored() {
    upgrade(
        force_the_copies_that_were_rebuilt,
        Cluster::restore_coordinator_visibly,
    );
}

#[test]
fn the_forced_copies_go_on_though_the_coordinator_went_back_unseen() {
    upgrade(
        force_the_copies_that_were_rebuilt,
        Cluster::restore_coordinator,
    );
}

/// That release's record does not say that the second forcing came later.
#[test]
fn copies_on_a_forgotten_timeline_yield_to_them_on_an_operators_word() {
    let (mut cluster, one, timeline) = start_upgraded(force_twice, |_| {});
    let waiting = cluster.status(one).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), Some(WaitReason::TwoTimelines));
    cluster.force(&cluster.loss().expect("it waits"));
    cluster.run_for(30 * SECOND);
    let store = cluster.replica(cluster.active().expect("it waits")).store();
    assert!(store.end_of_epoch(timeline).is_some(), "taken back");
    assert_delivers_within(&mut cluster, one, 3 * SECOND);
}

/// Whichever clock was ahead, the copies find the same at the upgrade, so no rule can choose.
/// The nodes in `late` reach the coordinator after the others.
fn upgrade_after_two_forcings(
    seconds_apart: i64,
    harm_coordinator: fn(&mut Cluster),
    late: &[NodeId],
    expected: WaitReason,
) {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    Sabotage::set(Some(Sabotage::KeepPlacementNumber));
    let [_, one, other] = force_twice_apart(&mut cluster, seconds_apart);
    cluster.run_for(4 * SECOND);
    let timeline_of = |cluster: &Cluster, node| cluster.replica(node).store().timeline();
    let later = timeline_of(&cluster, one);
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    Sabotage::set(None);
    cluster.lose_node_memories();
    harm_coordinator(&mut cluster);
    cluster.set_load(false);
    for _ in 0..2 {
        MACHINES.into_iter().for_each(|node| cluster.kill(node));
        late.iter().for_each(|&it| cluster.cut_off_coordinator(it));
        MACHINES.into_iter().for_each(|node| cluster.start(node));
        for time in [2 * SECOND, 20 * SECOND] {
            let goes_on = cluster.run_until(time, |it| it.active().is_some());
            assert!(!goes_on, "a clock has chosen");
            cluster.reconnect_coordinator();
        }
        let reason = |node| Some(cluster.status(node)?.waiting?.reason);
        let reasons = MACHINES.map(reason);
        assert!(reasons.contains(&Some(expected)), "{reasons:?}");
    }
    let kept_epoch = cluster.loss().map(|it| it.kept_epoch);
    match expected {
        WaitReason::MayBeLeftOut => cluster.vouch_for_silent_nodes(),
        _ => cluster.force(&cluster.loss().expect("it waits")),
    }
    cluster.run_for(30 * SECOND);
    let active = cluster.active().expect("it waits");
    if expected == WaitReason::TwoTimelines {
        // The new forcing goes on from the later one, and the earlier one's copy is set aside.
        assert!(timeline_of(&cluster, active) > later);
        assert!(kept_epoch.is_some_and(|it| it >= later && !it.starts_timeline(later)));
        assert!(!cluster.copies().contains(&NEW));
        assert!(cluster.set_aside(NODES[0]).count() > 0);
    } else {
        assert_ne!(timeline_of(&cluster, active), later);
        assert!(cluster.copies().contains(&NEW));
        let keeps_mail = |it| cluster.has_set_old_copy_aside(it);
        assert!(
            keeps_mail(one) && keeps_mail(other),
            "the later mail is gone"
        );
    }
    assert_delivers_within(&mut cluster, one, 3 * SECOND);
}

#[test]
fn two_forcings_that_a_restored_coordinator_cannot_order_wait_for_an_operator() {
    let restore = Cluster::restore_coordinator_visibly;
    upgrade_after_two_forcings(24 * 3600, restore, &[], WaitReason::TwoTimelines);
    for seconds_apart in [-1000, -24 * 3600] {
        upgrade_after_two_forcings(seconds_apart, restore, &[], WaitReason::MayBeLeftOut);
    }
}

#[test]
fn they_wait_too_if_the_coordinator_went_back_unseen() {
    let ([named, one, other], restore) = (NODES, Cluster::restore_coordinator);
    let earlier = [named, NEW, OTHER_NEW];
    upgrade_after_two_forcings(24 * 3600, restore, &earlier, WaitReason::TwoTimelines);
    for seconds_apart in [24 * 3600, -1000] {
        upgrade_after_two_forcings(
            seconds_apart,
            restore,
            &[one, other],
            WaitReason::LeftOutWentOn,
        );
    }
}

/// Two nodes return with copies on the forced timeline, which have been rebuilt elsewhere.
fn restore_after_one_forcing(restore: fn(&mut Cluster), is_backup_new: bool) {
    let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
    let [third, one, other] = NODES;
    cluster.back_up_coordinator();
    NODES.into_iter().for_each(|node| cluster.kill(node));
    force_after_a_restore(&mut cluster, [one, other]);
    cluster.start(third);
    cluster.run_for(5 * SECOND);
    for (leaving, joining) in [(one, NEW), (other, OTHER_NEW)] {
        cluster.kill(leaving);
        move_copy(&mut cluster, leaving, joining);
    }
    cluster.run_for(SECOND);
    if is_backup_new {
        cluster.back_up_coordinator();
    }
    MACHINES.into_iter().for_each(|node| cluster.kill(node));
    restore(&mut cluster);
    MACHINES.into_iter().for_each(|node| cluster.start(node));
    let goes_on = cluster.run_until(10 * SECOND, |it| it.active().is_some());
    let waits = MACHINES.map(|it| cluster.status(it)?.waiting);
    assert!(goes_on, "{waits:?}");
    cluster.finish();
}

#[test]
fn old_copies_of_the_only_forcing_withhold_no_votes() {
    restore_after_one_forcing(Cluster::restore_coordinator_visibly, true);
    restore_after_one_forcing(Cluster::restore_coordinator_visibly, false);
    restore_after_one_forcing(Cluster::restore_coordinator, true);
}
