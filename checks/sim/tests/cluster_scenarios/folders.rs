//! The active is lost part of the way through renaming or deleting a folder.

use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES, Path, Reshaping};

const ACCOUNT: usize = 40;
const MESSAGES: usize = 12;
const SEEDS: u64 = 32;

#[test]
fn renames_and_deletes_happen_wholly_and_once_whenever_the_active_is_lost() {
    let mut across_failovers = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut cluster = Cluster::calm_with_short_steps(seed);
        for _ in 0..MESSAGES {
            assert!(cluster.deliver_to(NodeId(0), ACCOUNT, 20_000).is_some());
        }
        for reshaping in Reshaping::IN_TURN {
            let active = cluster.active().unwrap();
            let through = NodeId((active.0 + 1) % 3);
            let is_done = cluster.reshape(through, ACCOUNT, reshaping, |cluster| {
                cluster.run_for(Duration::from_micros(500 * seed));
                match seed % 2 {
                    0 => cluster.kill(active),
                    _ => cluster.cut_power(active),
                }
            });
            assert!(is_done, "{reshaping:?}");
            cluster.start(active);
            cluster.await_health();
        }
        across_failovers += cluster.count(Path::ReshapedAcrossFailover);
        cluster.finish();
    }
    assert!(across_failovers >= SEEDS, "{across_failovers}");
}

#[test]
fn a_long_change_on_slow_disks_ends_before_its_client_gives_up() {
    let mut cluster = Cluster::calm_with_short_steps(0);
    for _ in 0..300 {
        assert!(cluster.deliver_to(NodeId(0), ACCOUNT, 1_000).is_some());
    }
    for node in NODES {
        cluster.slow_disk(node, Duration::from_millis(80));
    }
    for reshaping in Reshaping::IN_TURN {
        let is_done = cluster.reshape(NodeId(0), ACCOUNT, reshaping, |_| {});
        assert!(is_done, "{reshaping:?}");
    }
    cluster.finish();
}

#[test]
fn a_change_that_outlasts_a_call_s_timeout_is_answered_also_across_a_failover() {
    let mut cluster = Cluster::calm_with_short_steps(0);
    for _ in 0..1500 {
        assert!(cluster.deliver_to(NodeId(0), ACCOUNT, 100).is_some());
    }
    for node in NODES {
        cluster.slow_disk(node, Duration::from_millis(120));
    }
    let active = cluster.active().unwrap();
    let through = NodeId((active.0 + 1) % 3);
    let is_done = cluster.reshape(through, ACCOUNT, Reshaping::RenameInbox, |cluster| {
        cluster.run_for(Duration::from_secs(12));
        assert!(cluster.is_still_reshaping());
        cluster.kill(active);
    });
    assert!(is_done);
    assert!(cluster.count(Path::ReshapedAcrossFailover) >= 1);
    cluster.start(active);
    cluster.finish();
}
