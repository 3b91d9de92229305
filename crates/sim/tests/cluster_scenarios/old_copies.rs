//! Copies that a move leaves behind.

use candor_sim::cluster::{Cluster, MACHINES, NODES};

use crate::SECOND;

/// Only the joining node has saved that the move was closing.
#[test]
fn a_joining_copy_goes_once_a_restore_has_undone_its_closing_move() {
    let mut cluster = Cluster::calm_with_spare_nodes(0);
    let active = cluster.active().unwrap();
    let leaving = NODES.into_iter().find(|&it| it != active).unwrap();
    cluster.back_up_coordinator();
    cluster.begin_move(leaving, MACHINES[3]);
    assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
    NODES.into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(SECOND);
    cluster.restore_coordinator();
    cluster.finish();
}

#[test]
fn three_copies_go_on_once_a_restore_has_dismissed_the_new_one_of_their_closing_move() {
    let mut cluster = Cluster::calm_with_spare_nodes(0);
    let (active, joining) = (cluster.active().unwrap(), MACHINES[3]);
    let passives = Vec::from_iter(NODES.into_iter().filter(|&it| it != active));
    cluster.back_up_coordinator();
    passives.iter().for_each(|&node| cluster.kill(node));
    cluster.begin_move(passives[0], joining);
    assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
    cluster.cut_off_coordinator(joining);
    cluster.run_for(SECOND);
    cluster.kill(joining);
    cluster.wipe_disk(joining);
    cluster.restore_coordinator_visibly();
    cluster.finish();
}
