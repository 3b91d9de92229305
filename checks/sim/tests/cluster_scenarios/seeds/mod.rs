//! A leader that lacks pages seeds the copies whose logs are all that is left of them.

mod bulk;

use std::time::Duration;

use candor_replica::{NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::MIN_LOG_BYTES;

use crate::damage::*;
use crate::sources::only;
use crate::{PROMPT, SECOND, scenario};

#[test]
fn logs_with_different_holes_are_joined_before_a_seed_discards_them() {
    seed_logs_with_holes(Duration::ZERO);
}

#[test]
fn records_beyond_a_hole_are_kept_until_the_copy_that_can_fill_it_returns() {
    seed_logs_with_holes(8 * SECOND);
}

/// The third copy has a seed and no pages. It comes back with the only unbroken log, and leads.
fn seed_logs_with_holes(absence: Duration) {
    scenario(|cluster, [first, second, seeded]| {
        cluster.set_repair(RepairSettings {
            exact_patches: false,
            newer_patches: false,
            log_rebuilds: false,
            ..unscrubbed()
        });
        stop_clients(cluster);
        cluster.deliver_to(first, COLD, 1_000).unwrap();
        cluster.isolate(seeded);
        lap_the_ring(cluster);
        cluster.save(&[first, second]);
        let records = [(); 4].map(|()| {
            let record = log_end(cluster);
            cluster.deliver_to(first, COLD, 1_000).unwrap();
            record
        });
        cluster.kill(second);
        cluster.heal_network();
        assert!(cluster.run_until(4 * SECOND, |it| it.assignment().ackers == [seeded]));
        cluster.run_for(PROMPT);
        assert_eq!(cluster.count(Path::Seeding), 1);
        assert!(cluster.replica(first).store().checkpoint().position <= records[1]);
        NODES.into_iter().for_each(|node| cluster.kill(node));
        for (node, record) in [(first, records[1]), (second, records[2])] {
            cluster.spoil_record(node, record);
        }

        cluster.start(seeded);
        cluster.start(first);
        if !absence.is_zero() {
            cluster.run_for(absence);
            assert!(cluster.count(Path::Seeding) > 1);
            // Once forgotten, they would last only until new mail took their place in the ring.
            assert!(!cluster.replica(first).store().islands().is_empty());
        }
        cluster.start(second);
        assert!(cluster.run_until(10 * SECOND, |it| it.is_healthy()));
        assert!(cluster.count(Path::Seeding) > 1);
        cluster.set_repair(unscrubbed());
        cluster.await_health();
        cluster.read_inbox(first, COLD).unwrap();
    });
}

#[test]
fn the_last_whole_copy_keeps_its_pages_when_it_is_seeded_by_one_that_lacks_them() {
    seed_the_last_whole_copy(Cluster::pause, Cluster::resume);
}

#[test]
fn the_last_whole_copy_keeps_its_pages_when_it_is_seeded_straight_after_a_restart() {
    seed_the_last_whole_copy(Cluster::kill, Cluster::start);
}

/// In the end no copy has these pages. One has older images, and another has the log since.
fn seed_the_last_whole_copy(stop: fn(&mut Cluster, NodeId), go_on: fn(&mut Cluster, NodeId)) {
    scenario(|cluster, [liar, keeper, whole]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.deliver_to(liar, COLD, 1_000).unwrap();
        cluster.kill(keeper);
        lap_the_ring(cluster);
        cluster.deliver_to(liar, COLD, 1_000).unwrap();
        cluster.run_for(PROMPT);
        stop(cluster, whole);
        // Or it might catch up from what was waiting for it, and need no seed.
        cluster.block(liar, whole);

        cluster.set_repair(only(false, false, true));
        cluster.start(keeper);
        cluster.deliver_to(liar, COLD, 1_000).unwrap();
        cluster.run_for(4 * SECOND);
        cluster.wipe_disk(liar);
        cluster.start(liar);
        cluster.run_for(4 * SECOND);
        cluster.kill(keeper);
        cluster.heal_network();
        go_on(cluster, whole);
        cluster.run_for(8 * SECOND);
        assert_eq!(cluster.count(Path::Seeding), 3);

        cluster.set_repair(unscrubbed());
        cluster.start(keeper);
        cluster.run_for(20 * SECOND);
        cluster.await_health();
        cluster.read_inbox(whole, COLD).unwrap();
    });
}

#[test]
fn a_record_that_a_seed_left_in_the_ring_rebuilds_a_page_that_rots_everywhere() {
    scenario(|cluster, [_, seeded, _]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        let page = new_body_page(cluster, COLD);
        cluster.save(&NODES);
        cluster.kill(seeded);
        add_log(cluster, MIN_LOG_BYTES * 5 / 4);
        restart(cluster, &[seeded]);
        assert_eq!(cluster.count(Path::Seeding), 1);
        let keeps_log = |it: &Cluster, node| it.replica(node).store().has_segments();
        let is_gone = |it: &Cluster| !NODES.iter().any(|&node| keeps_log(it, node));
        assert!(cluster.run_until(30 * SECOND, is_gone));
        cluster.save(&NODES);
        cluster.rot_everywhere(page);
        restart(cluster, &NODES);
        assert!(cluster.read_inbox(seeded, COLD).is_some());
    });
}

#[test]
fn a_stopping_active_passes_over_a_copy_that_has_its_seed_and_no_pages_yet() {
    scenario(|cluster, [active, emptied, whole]| {
        stop_clients(cluster);
        lap_the_ring(cluster);
        stop_clients(cluster);
        cluster.set_repair(RepairSettings {
            exact_patches: false,
            newer_patches: false,
            log_rebuilds: false,
            ..unscrubbed()
        });
        cluster.wipe_disk(emptied);
        cluster.start(emptied);
        cluster.run_for(SECOND);
        assert!(cluster.run_until(20 * SECOND, Cluster::is_healthy));
        assert!(cluster.status(emptied).unwrap().seeding);

        cluster.step_down(active);
        assert!(cluster.run_until(SECOND, |it| it.active().is_some_and(|it| it != active)));
        assert_eq!(cluster.active(), Some(whole));
        cluster.set_repair(RepairSettings::default());
    });
}
