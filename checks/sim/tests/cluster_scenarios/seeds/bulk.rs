//! An empty copy is filled in one pass, by all its peers.

use candor_disk::FileKind;
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;

use crate::SECOND;
use crate::damage::*;
use crate::scenario_of;

/// About 1,500 pages, and none of the first in any ring.
fn load(cluster: &mut Cluster) {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    (0..3).for_each(|_| deliver_long(cluster, COLD..COLD + 32));
    stop_clients(cluster);
}

fn empty(cluster: &mut Cluster, node: NodeId) {
    cluster.wipe_disk(node);
    cluster.start(node);
    let has_seed = |it: &Cluster| it.status(node).is_some_and(|it| it.pages_pending > 1000);
    assert!(cluster.run_until(5 * SECOND, has_seed));
}

fn pending(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.replica(node).store().pending().len()
}

#[test]
fn an_empty_copy_is_filled_faster_than_repair_may_go_and_is_read_back() {
    scenario_of(0, |cluster, [_, _, emptied]| {
        load(cluster);
        empty(cluster, emptied);
        let (began, pages) = (cluster.now(), pending(cluster, emptied));
        assert!(cluster.run_until(SECOND, |it| pending(it, emptied) == 0));
        let pages_a_second = pages as f64 / (cluster.now() - began).as_secs_f64();
        assert!(pages_a_second > 16_384.0, "{pages_a_second}");
        println!("{pages} pages, {pages_a_second:.0} a second");
        assert!(!cluster.replica(emptied).store().is_complete());
        assert!(cluster.run_until(21 * SECOND, |it| it.replica(emptied).store().is_complete()));
        assert_eq!(counts(cluster, emptied).pages_detected, 0);
    });
}

#[test]
fn a_seed_gets_from_each_peer_what_the_other_has_lost_and_again_what_its_own_disk_loses() {
    scenario_of(1, |cluster, [one, other, emptied]| {
        load(cluster);
        let written = Vec::from_iter(cluster.replica(one).store().written(100..900));
        for (index, &(page, _)) in written.iter().step_by(5).enumerate() {
            rot_page(cluster, [one, other][index % 2], page);
        }
        empty(cluster, emptied);
        let lost = lose_writes(cluster, &[emptied], |it| it.run_for(SECOND));
        assert!(lost.len() > 500);
        assert_mended_within(cluster, &[emptied], 30 * SECOND);
        assert!(cluster.run_until(30 * SECOND, |it| it.replica(emptied).store().is_complete()));
    });
}

#[test]
fn a_seed_goes_on_when_one_of_its_sources_hangs() {
    scenario_of(2, |cluster, [_, hung, emptied]| {
        load(cluster);
        cluster.hang_file(hung, FileKind::Pages);
        empty(cluster, emptied);
        assert!(cluster.run_until(SECOND, |it| pending(it, emptied) <= 256));
        assert!(cluster.run_until(20 * SECOND, |it| pending(it, emptied) == 0));
        cluster.free_disk(hung);
    });
}
