//! One disk that refuses or ignores its requests, for good. The other two must carry on.

use candor_disk::{Fault, FaultRates, FileKind};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;

use crate::damage::COLD;
use crate::{SECOND, scenario_of};

/// The fault meets the active on some seeds, and a passive on the others. The log goes round its
/// ring meanwhile, so nothing that the disk fails to do can be put off.
fn assert_is_outlasted(harm: impl Fn(&mut Cluster, NodeId) + std::panic::RefUnwindSafe) {
    for seed in 0..4 {
        scenario_of(seed, |cluster, nodes| {
            let (victim, through) = (nodes[seed as usize / 2], nodes[2]);
            harm(cluster, victim);
            for _ in 0..50 {
                let took = cluster.deliver_to(through, COLD, 200_000);
                assert!(
                    took.is_some_and(|took| took < 5 * SECOND),
                    "it took {took:?}"
                );
                cluster.run_for(SECOND / 5);
            }
            assert_ne!(cluster.active(), Some(victim));
            assert!(cluster.read_inbox(through, COLD).is_some());
        });
    }
}

#[test]
fn a_full_disk_is_outlasted() {
    assert_is_outlasted(Cluster::fill_disk);
}

#[test]
fn a_disk_that_hangs_on_any_one_file_is_outlasted() {
    for kind in [FileKind::Pages, FileKind::Log, FileKind::Root] {
        assert_is_outlasted(|cluster, node| cluster.hang_file(node, kind));
    }
}

#[test]
fn a_disk_that_fails_every_write_or_every_sync_is_outlasted() {
    for fault in [Fault::WriteError, Fault::SyncError] {
        assert_is_outlasted(|cluster, node| {
            let rates = FaultRates::default().with(fault, 1.0);
            cluster.disk(node).set_rates(rates).unwrap();
        });
    }
}
