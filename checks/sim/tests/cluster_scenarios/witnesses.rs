//! A passive that passes a read on vouches for the active, which then needs no probe. Any other
//! node asks a passive while it asks the active.

use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::Cluster;
use candor_store::sabotage::Sabotage;

use crate::damage::COLD;
use crate::{SECOND, scenario};

#[test]
fn a_read_by_way_of_a_passive_takes_about_one_round_trip_and_not_two() {
    scenario(|cluster, [active, passive, _]| {
        cluster.set_load(false);
        cluster.run_for(SECOND);
        let time_through = |cluster: &mut Cluster, node| -> Duration {
            (0..200)
                .map(|_| cluster.read_inbox(node, COLD).unwrap())
                .sum()
        };
        // The active's own clients wait for the probe alone.
        let one_round_trip = time_through(cluster, active);
        let took = time_through(cluster, passive);
        assert!(
            took < one_round_trip * 8 / 5,
            "{took:?}, {one_round_trip:?}"
        );
    });
}

const FRONT: NodeId = NodeId(4);

/// With `one_way` more on every link.
fn quiet_fleet(seed: u64, one_way: Duration) -> Cluster {
    let mut cluster = Cluster::calm_with_spare_nodes(seed);
    cluster.set_load(false);
    (0..5).for_each(|node| cluster.delay_links_from(NodeId(node), one_way));
    cluster.run_for(2 * SECOND);
    cluster
}

fn time_to_read(cluster: &mut Cluster, through: NodeId) -> Duration {
    (0..20)
        .map(|_| cluster.read_inbox(through, COLD).unwrap())
        .sum()
}

#[test]
fn a_read_from_a_node_without_a_copy_takes_one_round_trip_whichever_passive_is_paused() {
    for seed in 0..4 {
        let mut cluster = quiet_fleet(seed, Duration::from_millis(5));
        let active = cluster.active().unwrap();
        let limit = time_to_read(&mut cluster, active) * 13 / 10;
        assert!(time_to_read(&mut cluster, FRONT) < limit);
        cluster.pause(cluster.assignment().ackers[seed as usize % 2]);
        assert!(time_to_read(&mut cluster, FRONT) < limit);
    }
}

/// Neither the old active nor the front hears of the failover before the read.
fn read_from_a_deposed_active(seed: u64) {
    let mut cluster = quiet_fleet(seed, Duration::ZERO);
    let (old, epoch) = (cluster.active().unwrap(), cluster.assignment().epoch);
    assert!(cluster.read_inbox(FRONT, COLD).is_some());
    let ackers = cluster.assignment().ackers.clone();
    cluster.cut_off_coordinator(old);
    cluster.cut_off_coordinator(FRONT);
    cluster.lose_news_of_epochs(FRONT);
    for &passive in &ackers {
        cluster.delay_link(passive, old, 15 * SECOND);
    }
    // The successor gives no witness, so each acker takes its turn at that.
    cluster.switch_over(ackers[seed as usize % 2]);
    assert!(cluster.run_until(10 * SECOND, |it| it.assignment().published_epoch > epoch));
    assert!(
        cluster
            .deliver_to(cluster.assignment().active, COLD, 100)
            .is_some()
    );
    cluster.read_inbox(FRONT, COLD);
    cluster.heal_network();
    cluster.reconnect_coordinator();
    cluster.run_for(15 * SECOND);
    cluster.finish();
}

#[test]
fn a_deposed_actives_answer_is_not_accepted() {
    (0..8).for_each(read_from_a_deposed_active);
    Sabotage::set(Some(Sabotage::AcceptAnySession));
    let run = std::panic::catch_unwind(|| (0..8).for_each(read_from_a_deposed_active));
    Sabotage::set(None);
    let message = run.unwrap_err().downcast::<String>().unwrap();
    assert!(message.starts_with("impossible read"), "{message}");
}
