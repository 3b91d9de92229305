//! Two forcings, and a later one that never knew of them and so has a lower timeline.

use std::panic::catch_unwind;

use candor_replica::WaitReason;

use super::moves::{NEW, OTHER_NEW, move_copy};
use super::timelines::force_after_a_restore;
use super::*;

fn needs_lineage(script: fn()) {
    script();
    Sabotage::set(Some(Sabotage::OrderTimelinesByNumber));
    let run = catch_unwind(script);
    Sabotage::set(None);
    assert!(run.is_err());
}

fn force_in_hour(cluster: &mut Cluster, nodes: [NodeId; 2], hour: i64) {
    NODES
        .into_iter()
        .for_each(|node| cluster.shift_calendar(node, hour * 3600));
    force_after_a_restore(cluster, nodes);
}

fn force_twice(cluster: &mut Cluster, nodes: [NodeId; 2]) {
    for hour in [1, 2] {
        nodes.into_iter().for_each(|node| cluster.kill(node));
        force_in_hour(cluster, nodes, hour);
    }
}

/// To the copies that run, this equals an unseen restore of the coordinator after the lone forcing.
#[test]
fn a_copy_with_a_forcing_that_the_database_never_knew_is_set_aside_only_on_an_order() {
    needs_lineage(|| {
        let (mut cluster, [emptied, kept, rival]) = super::forcing::start(0);
        cluster.judge_by_clients_alone();
        cluster.back_up_coordinator();
        NODES.into_iter().for_each(|node| cluster.kill(node));
        force_after_a_restore(&mut cluster, [emptied, rival]);
        cluster.kill(rival);
        cluster.wipe_disk(emptied);
        force_twice(&mut cluster, [emptied, kept]);
        cluster.start(rival);
        cluster.run_for(15 * SECOND);
        settle_by_forcing(&mut cluster, kept, rival);
    });
}

/// That release's record does not say which timelines it knew.
#[test]
fn a_copy_with_a_forcing_that_an_earlier_releases_forcings_never_knew_is_kept_too() {
    let (mut cluster, [emptied, kept, rival]) = super::forcing::start(0);
    cluster.judge_by_clients_alone();
    cluster.back_up_coordinator();
    NODES.into_iter().for_each(|node| cluster.kill(node));
    Sabotage::set(Some(Sabotage::KeepPlacementNumber));
    force_after_a_restore(&mut cluster, [emptied, rival]);
    cluster.kill(rival);
    cluster.wipe_disk(emptied);
    force_twice(&mut cluster, [emptied, kept]);
    Sabotage::set(None);
    cluster.start(rival);
    cluster.run_for(15 * SECOND);
    let is_kept = cluster.set_aside(rival).count() == 0;
    assert!(is_kept, "it was set aside unasked");
    settle_by_forcing(&mut cluster, kept, rival);
}

fn settle_by_forcing(cluster: &mut Cluster, kept: NodeId, rival: NodeId) {
    assert_eq!(cluster.set_aside(rival).count(), 0);
    let waiting = cluster.status(kept).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), Some(WaitReason::TwoTimelines));
    cluster.force(&cluster.loss().unwrap());
    assert!(cluster.run_until(30 * SECOND, |it| it.set_aside(rival).count() == 1));
    cluster.await_health();
}

#[test]
fn an_active_of_the_earlier_forcings_does_not_overwrite_the_record_of_the_last() {
    needs_lineage(|| {
        let mut cluster = Cluster::calm_with_spare_nodes_and_operator(0);
        let [first, emptied, last] = NODES;
        cluster.judge_by_clients_alone();
        cluster.back_up_coordinator();
        [last, OTHER_NEW]
            .into_iter()
            .for_each(|node| cluster.kill(node));
        force_twice(&mut cluster, [first, emptied]);
        move_copy(&mut cluster, last, NEW);
        cluster.wipe_disk(emptied);
        cluster.run_for(3 * SECOND);
        cluster.set_load(false);
        [first, NEW]
            .into_iter()
            .for_each(|node| cluster.pause(node));
        force_in_hour(&mut cluster, [emptied, last], 3);
        let timeline = cluster.assignment().timeline;
        [first, NEW]
            .into_iter()
            .for_each(|node| cluster.resume(node));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.assignment().timeline, timeline);
    });
}
