//! Every way to lose some of the six directions between three nodes.

use candor_sim::cluster::Path;

use crate::{SECOND, assert_delivers_within, assert_mail_flows, scenario_of};

const DIRECTIONS: [(usize, usize); 6] = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];

#[test]
fn mail_is_taken_exactly_when_some_link_works_both_ways() {
    for blocked in 1..1 << DIRECTIONS.len() {
        scenario_of(blocked, |cluster, nodes| {
            for (bit, (from, to)) in DIRECTIONS.into_iter().enumerate() {
                if blocked >> bit & 1 == 1 {
                    cluster.block(nodes[from], nodes[to]);
                }
            }
            let works = |link: &usize| blocked >> (2 * link) & 0b11 == 0;
            if !(0..3).any(|link| works(&link)) {
                // What is on its way may still be acknowledged, until the links are seen as down.
                cluster.run_for(2 * SECOND);
                let before = cluster.count(Path::ChangeAcknowledged);
                assert!(nodes.iter().all(|&node| cluster.deliver(node).is_none()));
                assert_eq!(cluster.count(Path::ChangeAcknowledged), before);
                return;
            }
            // The active stays if it has a link. Otherwise the passives have theirs.
            let through = nodes[usize::from(!works(&0) && !works(&1))];
            assert_delivers_within(cluster, through, 5 * SECOND);
            cluster.run_for(3 * SECOND);
            let epoch = cluster.assignment().epoch;
            assert_mail_flows(cluster, through, 5 * SECOND);
            assert_eq!(cluster.assignment().epoch, epoch);
        });
    }
}
