//! A node is a suspect for a disk that does not hold this database.

use candor_replica::Symptom;

use super::slow_machines::{BACK_WITHIN, NOTICED_WITHIN, SICKNESSES, cure, deliver_for};
use super::*;

fn beside_a_slow_disk(cluster: &mut Cluster, [active, well, _]: [NodeId; 3]) {
    let activations = cluster.count(Path::Activation);
    cluster.slow_other_disk(active, Some(SECOND / 2));
    assert_mail_flows(cluster, well, 4 * SECOND);
    assert_eq!(cluster.suspects(well), [(active, Symptom::Disk)]);
    assert_eq!(cluster.count(Path::Activation), activations);
}

#[test]
fn the_active_stays_until_its_own_disk_or_its_links_slow_down_too() {
    for (seed, (sicken, _)) in (0..SEEDS).zip(SICKNESSES.into_iter().cycle()) {
        scenario_of(seed, |cluster, nodes @ [sick, well, _]| {
            beside_a_slow_disk(cluster, nodes);
            sicken(cluster, sick);
            deliver_for(cluster, well, NOTICED_WITHIN);
            assert_mail_flows(cluster, well, 7 * SECOND);
            assert_ne!(cluster.active(), Some(sick));
            cure(cluster, sick);
            cluster.slow_other_disk(sick, None);
            cluster.set_load(false);
            assert!(cluster.run_until(BACK_WITHIN, |it| it.active() == Some(sick)));
        });
    }
}

#[test]
fn the_active_stays_until_its_node_starves() {
    scenario_of(0, |cluster, nodes @ [sick, ..]| {
        beside_a_slow_disk(cluster, nodes);
        cluster.starve(sick, 2 * NOTICED_WITHIN);
        assert_ne!(cluster.active(), Some(sick));
        cluster.slow_other_disk(sick, None);
    });
}

#[test]
fn no_failover_waits_for_the_word_of_a_quick_disk_to_lapse() {
    for (seed, fail) in (0..).zip([Cluster::kill, Cluster::pause, Cluster::isolate]) {
        scenario_of(seed, |cluster, nodes @ [sick, well, _]| {
            beside_a_slow_disk(cluster, nodes);
            fail(cluster, sick);
            assert_delivers_within(cluster, well, 3 * SECOND / 2);
        });
    }
}
