//! A link stays up and loses a frame, as it does when its queue is full.

use candor_disk::{Fault, FaultRates, FileKind};
use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, Path};

use crate::{SECOND, assert_delivers_within, scenario};

/// What the active sends to the `deaf` passives is lost until `is_over`, too briefly to end the links.
fn close_unheard(
    cluster: &mut Cluster,
    active: NodeId,
    deaf: &[NodeId],
    is_over: impl Fn(&Cluster) -> bool,
) {
    // Only a write meets the disk's fault, and the clients may all be stuck in reads.
    cluster.deliver_amid(active, |cluster| {
        for &node in deaf {
            cluster.block(active, node);
        }
        assert!(cluster.run_until(SECOND * 3 / 4, is_over));
        cluster.heal_network();
        cluster.set_load(false);
        let is_back = cluster.run_until(2 * SECOND, |it| it.active().is_some());
        assert!(is_back, "no copy has taken over");
    });
}

#[test]
fn passives_that_miss_closed_still_leave_their_dead_leader() {
    for deaf in 1..=2 {
        scenario(|cluster, [active, passives @ ..]| {
            let rates = FaultRates::default().with(Fault::SyncError, 1.0);
            cluster.disk(active).set_rates(rates).unwrap();
            close_unheard(cluster, active, &passives[..deaf], |it| {
                it.active().is_none()
            });
        });
    }
}

#[test]
fn passives_leave_a_leader_that_has_reopened_and_cannot_reach_the_coordinator() {
    scenario(|cluster, [active, passives @ ..]| {
        cluster.cut_off_coordinator(active);
        cluster.fail_next_sync_of_log(active);
        let has_reopened =
            |it: &Cluster| it.count(Path::CopyReopened) > 0 && it.status(active).is_some();
        close_unheard(cluster, active, &passives, has_reopened);
    });
}

#[test]
fn an_active_with_a_hung_disk_learns_that_a_passives_disk_works_again() {
    scenario(|cluster, [active, passives @ ..]| {
        // Idle, so that no later acknowledgement brings the news.
        cluster.set_load(false);
        cluster.run_for(SECOND);
        for node in passives.into_iter().chain([active]) {
            cluster.hang_file(node, FileKind::Pages);
            cluster.start_verification(node);
            let has_trouble = |it: &Cluster| it.status(node).unwrap().disk_trouble.is_some();
            assert!(cluster.run_until(3 * SECOND, has_trouble));
        }
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.active(), Some(active));

        for node in passives {
            cluster.block(node, active);
            cluster.free_disk(node);
        }
        cluster.run_for(SECOND / 2);
        cluster.heal_network();
        let has_moved = |it: &Cluster| it.active().is_some_and(|node| node != active);
        assert!(cluster.run_until(4 * SECOND, has_moved));
        assert_delivers_within(cluster, passives[0], SECOND);
    });
}

#[test]
fn an_active_that_refuses_mail_learns_that_its_passives_have_room_again() {
    scenario(|cluster, [active, passives @ ..]| {
        cluster.set_load(false);
        cluster.run_for(SECOND);
        for node in passives {
            cluster.leave_free(node, 0);
        }
        let has_room = |it: &Cluster| it.replica(active).room().is_ok();
        assert!(cluster.run_until(SECOND, |it| !has_room(it)));
        cluster.run_for(15 * SECOND);

        for node in passives {
            cluster.block(node, active);
            cluster.leave_free(node, 1 << 30);
        }
        cluster.run_for(SECOND * 3 / 4);
        cluster.heal_network();
        assert!(cluster.run_until(3 * SECOND, has_room));
        assert_delivers_within(cluster, active, SECOND);
    });
}
