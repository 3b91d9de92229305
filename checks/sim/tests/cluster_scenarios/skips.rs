//! The count of skips follows the starts that nobody vouches for, and not the failovers between them.

use candor_sim::cluster::NODES;

use crate::damage::{make_active, restart};
use crate::scenario_of;

#[test]
fn a_restart_of_all_nodes_skips_as_little_after_many_switchovers() {
    scenario_of(0, |cluster, nodes| {
        for node in nodes.into_iter().cycle().skip(1).take(12) {
            make_active(cluster, node);
            cluster.await_health();
        }
        restart(cluster, &NODES);
        assert_eq!(cluster.assignment().skips, 1);
    });
}
