//! Mailboxes of level 2 are converted while their active keeps dying.

use super::*;

#[test]
fn a_conversion_loses_nothing_whenever_its_active_dies() {
    for seed in 0..3 {
        let mut cluster = Cluster::calm_before_upgrade(seed, 2);
        for _ in 0..300 {
            assert!(cluster.deliver_to(NodeId(0), 0, 500).is_some());
        }
        for node in candor_sim::cluster::MACHINES {
            cluster.tell_level(node, candor_mail::LEVEL);
        }
        for pause_ms in [0, 300, 600, 900] {
            let active = cluster.active().unwrap();
            assert!(cluster.deliver_to(active, 0, 500).is_some());
            cluster.run_for(Duration::from_millis(pause_ms + seed * 70));
            cluster.kill(active);
            cluster.start(active);
            cluster.await_health();
        }
        cluster.finish();
    }
}
