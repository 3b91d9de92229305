//! The cluster under drawn faults, with shares so small that ordinary accounts exceed them.

use std::time::Duration;

use candor_mail::NodeShares;
use candor_sim::cluster::Cluster;

const SEEDS: u64 = 30;
/// About one message of 10 kB.
const MAX_DEBT: Duration = Duration::from_micros(100);

#[test]
fn calls_that_wait_for_their_share_break_no_promise() {
    let delays_of = |seed| {
        println!("seed {seed}");
        let shares = [(); 3].map(|()| NodeShares::with_max_debt(MAX_DEBT));
        Cluster::stormy(seed).with_shares(shares.clone()).weather();
        shares.iter().map(NodeShares::delays).sum::<u64>()
    };
    let delays: u64 = (0..SEEDS).map(delays_of).sum();
    assert!(delays > 20 * SEEDS, "only {delays} calls had to wait");
}
