//! The active is lost part of the way through renaming or deleting a folder.

use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, Path, Reshaping};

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
