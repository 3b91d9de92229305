//! One of three sites is 60 ms away. Nothing waits for it while the near ones are up.

use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, MACHINES, NODES, Path};

use crate::moves::moving_in;
use crate::slow_machines::{BACK_WITHIN, deliver_for};
use crate::{SECOND, assert_delivers_within};

/// It has its site to itself, and is the preferred copy.
const FAR: NodeId = NODES[2];
const NEAR: [NodeId; 2] = [NODES[0], NODES[1]];
const ONE_WAY: Duration = Duration::from_millis(30);

fn with_far_site(seed: u64) -> Cluster {
    let mut cluster = Cluster::calm_in_sites(seed, [0, 1, 2, 0, 1]);
    cluster.switch_over(FAR);
    assert!(cluster.run_until(5 * SECOND, |it| it.active() == Some(FAR)));
    cluster.set_load(false);
    MACHINES.into_iter().for_each(|node| cluster.kill(node));
    for node in MACHINES.into_iter().filter(|&it| it != FAR) {
        cluster.delay_link(node, FAR, ONE_WAY);
        cluster.delay_link(FAR, node, ONE_WAY);
    }
    MACHINES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(10 * SECOND);
    assert!(cluster.active().is_some_and(|it| it != FAR));
    cluster
}

#[test]
fn actives_stay_out_of_it_and_no_save_or_read_waits_for_it() {
    moving_in(with_far_site, |cluster, [active, ..]| {
        let (activations, notes) = (
            cluster.count(Path::Activation),
            cluster.count(Path::CommitNoted),
        );
        for through in MACHINES
            .into_iter()
            .filter(|&it| it != FAR)
            .cycle()
            .take(40)
        {
            assert_delivers_within(cluster, through, ONE_WAY);
            assert!(cluster.read_inbox(through, crate::damage::COLD).unwrap() < ONE_WAY);
            cluster.run_for(SECOND / 20);
        }
        deliver_for(cluster, active, 3 * SECOND);
        cluster.run_for(BACK_WITHIN);
        assert_eq!(cluster.count(Path::Activation), activations);
        assert_eq!(cluster.count(Path::CommitNoted), notes);
        assert_eq!(cluster.count(Path::NodeSuspected), 0);
    });
}

#[test]
fn the_other_near_site_takes_over_from_a_lost_one_and_nobody_is_suspected() {
    moving_in(with_far_site, |cluster, [active, ..]| {
        let heir = NEAR.into_iter().find(|&it| it != active).unwrap();
        let activations = cluster.count(Path::Activation);
        for node in MACHINES {
            if cluster.site_of(node) == cluster.site_of(active) {
                cluster.kill(node);
            }
        }
        assert_delivers_within(cluster, heir, 3 * SECOND);
        deliver_for(cluster, heir, 10 * SECOND);
        assert_eq!(cluster.active(), Some(heir));
        assert_eq!(cluster.count(Path::Activation), activations + 1);
        assert_eq!(cluster.count(Path::NodeSuspected), 0);
    });
}

#[test]
fn it_leads_when_no_near_copy_can() {
    moving_in(with_far_site, |cluster, [active, ..]| {
        let other = NEAR.into_iter().find(|&it| it != active).unwrap();
        cluster.cut_off_coordinator(other);
        cluster.kill(active);
        assert_delivers_within(cluster, FAR, 5 * SECOND);
        assert_eq!(cluster.active(), Some(FAR));
    });
}
