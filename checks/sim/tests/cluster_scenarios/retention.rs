//! The active is lost part of the way through an expiry.

use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::Cluster;

const ACCOUNT: usize = 40;
const MESSAGES: usize = 12;

#[test]
fn what_is_due_expires_once_and_a_hold_keeps_it_whenever_the_active_is_lost() {
    let mut interrupted = 0;
    for seed in 0..16 {
        println!("seed {seed}");
        let mut cluster = Cluster::calm_with_short_steps(seed);
        (0..MESSAGES).for_each(|_| _ = cluster.deliver_to(NodeId(0), ACCOUNT, 20_000));
        cluster.fill_trash_under_hold(NodeId(0), ACCOUNT);
        let active = cluster.active().unwrap();
        let kept = cluster.expire(NodeId((active.0 + 1) % 3), ACCOUNT, |cluster| {
            cluster.run_for(Duration::from_micros(400 * seed));
            interrupted += u32::from(cluster.is_still_reshaping());
            [Cluster::kill, Cluster::cut_power][seed as usize % 2](cluster, active);
        });
        assert_eq!(kept, MESSAGES);
        cluster.start(active);
        cluster.finish();
    }
    assert!(interrupted >= 6, "{interrupted}");
}
