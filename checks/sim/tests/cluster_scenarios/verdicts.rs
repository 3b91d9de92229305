//! The simulator's own checks, in states that they once judged wrongly.

use candor_replica::{KeptLogAlarm, RepairSettings};
use candor_sim::cluster::Cluster;

use crate::damage::*;
use crate::diverged::lose_a_page_unnoticed;
use crate::forcing::is_set_aside;
use crate::kept_log::{never_take, next_body_page};
use crate::{SECOND, scenario};

/// Each start from the backup gives the next segment the same name. The second time it cannot be
/// written, and the copy removes what there is of it. The ring still has that log.
#[test]
fn a_segment_that_went_with_a_rolled_back_disk_was_not_given_up() {
    scenario(|cluster, [_, passive, _]| {
        let page = next_body_page(cluster);
        never_take(cluster, &[passive], page);
        deliver_long(cluster, COLD..COLD + 1);
        // With no repair, no image of the page can stand in for its log.
        cluster.set_repair(RepairSettings {
            exact_patches: false,
            newer_patches: false,
            ..replicas_only()
        });
        while !cluster.replica(passive).store().has_segments() {
            cluster.back_up_disk(passive);
            add_log(cluster, 1);
            cluster.run_for(SECOND / 5);
        }
        let start_from_backup = |cluster: &mut Cluster| {
            cluster.roll_back_disk(passive);
            never_take(cluster, &[passive], page);
            cluster.start(passive);
            cluster.run_for(2 * SECOND);
        };
        start_from_backup(cluster);
        lap_the_ring(cluster);
        let store = cluster.replica(passive).store();
        assert!(store.has_segments() && store.pending().contains(page.0));

        cluster.refuse_segments(passive, true);
        start_from_backup(cluster);
        cluster.run_for(3 * SECOND);
        let store = cluster.replica(passive).store();
        assert!(!store.has_segments() && store.unconfirmed().contains(page.0));
        let alarm = cluster.status(passive).unwrap().kept_log.alarm;
        assert!(
            matches!(alarm, Some(KeptLogAlarm::CannotSave(_))),
            "{alarm:?}"
        );
    });
}

#[test]
fn a_page_that_rotted_everywhere_keeps_no_diverged_copy_past_the_ending() {
    for seed in 0..4 {
        let (mut cluster, [dead, empty, stale], page) = lose_a_page_unnoticed(seed);
        cluster.rot_everywhere(page);
        [empty, stale].into_iter().for_each(|it| cluster.verify(it));
        cluster.start(dead);
        cluster.expect_healthy("not healthy");
        assert!(is_set_aside(&cluster, dead));
    }
}
