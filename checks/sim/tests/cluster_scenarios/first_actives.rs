//! A database that is known to have no mail starts with two copies.

use candor_sim::cluster::{Cluster, NODES};

use crate::{SECOND, SEEDS, assert_delivers_within};

#[test]
fn two_copies_start_only_once_the_record_allows_it() {
    for seed in 0..SEEDS {
        let mut cluster = Cluster::unsettled(seed);
        let [absent, present] = [seed, seed + 1].map(|it| NODES[it as usize % 3]);
        cluster.kill(absent);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.active(), None);
        cluster.allow_first_active_without(absent);
        assert!(cluster.run_until(5 * SECOND, |it| it.active().is_some()));
        cluster.run_for(10 * SECOND);
        assert_delivers_within(&mut cluster, present, SECOND);
        cluster.finish();
    }
}

#[test]
fn they_also_start_if_the_absent_copy_was_activating() {
    for seed in 0..4 * SEEDS {
        let mut cluster = Cluster::unsettled(seed);
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().epoch.0 > 0));
        cluster.run_for(SECOND / 4000 * seed as u32);
        let claimant = cluster.assignment().candidate;
        cluster.allow_first_active_without(claimant);
        cluster.isolate(claimant);
        if cluster.assignment().serving().is_none() {
            assert!(cluster.run_until(5 * SECOND, |it| it.active().is_some()));
        }
        cluster.finish();
    }
}
