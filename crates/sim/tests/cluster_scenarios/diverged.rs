//! A copy that has diverged may be the last source of a page whose loss nobody has noticed yet.

use crate::SECOND;
use crate::damage::*;
use crate::forcing::{force, is_set_aside, lose_newest_mail, start};

#[test]
fn a_diverged_copy_supplies_a_page_that_nobody_had_missed() {
    for seed in 0..2 {
        let (mut cluster, nodes @ [dead, empty, stale]) = start(seed);
        let cluster = &mut cluster;
        cluster.set_repair(replicas_only());
        stop_clients(cluster);
        let page = new_body_page(cluster, COLD);
        // So that no new copy gets the page from the log.
        lap_the_ring(cluster);
        lap_the_ring(cluster);
        stop_clients(cluster);
        cluster.set_load(true);
        let loss = lose_newest_mail(cluster, nodes);
        force(cluster, &loss);
        cluster.set_load(false);
        cluster.run_for(30 * SECOND);
        for node in [empty, stale] {
            rot_page(cluster, node, page);
            // So that no cache has it.
            cluster.kill(node);
            cluster.start(node);
            cluster.run_for(5 * SECOND);
        }
        cluster.start(dead);
        assert!(cluster.run_until(20 * SECOND, |it| is_set_aside(it, dead)));
        cluster.verify(stale);
        let pending = cluster.replica(stale).store().pending();
        assert!(pending.is_empty(), "lost page: {page} was set aside");
    }
}
