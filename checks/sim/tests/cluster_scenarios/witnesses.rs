//! A passive that passes a read on vouches for the active, which then needs no probe.

use std::time::Duration;

use candor_sim::cluster::Cluster;

use crate::damage::COLD;
use crate::{SECOND, scenario};

#[test]
fn a_read_by_way_of_a_passive_takes_about_one_round_trip_and_not_two() {
    scenario(|cluster, [active, passive, _]| {
        cluster.set_load(false);
        cluster.run_for(SECOND);
        let time_through = |cluster: &mut Cluster, node| -> Duration {
            (0..200)
                .map(|_| cluster.read_inbox(node, COLD).unwrap())
                .sum()
        };
        // The active's own clients wait for the probe alone.
        let one_round_trip = time_through(cluster, active);
        let took = time_through(cluster, passive);
        assert!(
            took < one_round_trip * 8 / 5,
            "{took:?}, {one_round_trip:?}"
        );
    });
}
