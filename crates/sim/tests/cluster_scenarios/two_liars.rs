//! Two disks forget their last writes, and both nodes restart. Whatever still knows better is heard.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::Cluster;
use candor_store::sabotage::Sabotage;

use crate::damage::*;
use crate::{SECOND, needs};

fn await_acker(cluster: &mut Cluster, acker: NodeId) {
    assert!(cluster.run_until(20 * SECOND, |it| it.assignment().ackers == [acker]));
    cluster.run_for(SECOND / 5);
}

/// Both come back on their last backups, and must wait. Then they get their own disks back.
fn assert_waits_for_lost_log(cluster: &mut Cluster, liars: [NodeId; 2]) {
    liars.into_iter().for_each(|node| cluster.kill(node));
    cluster.reconnect_coordinator();
    for node in liars {
        cluster.exchange_disk_with_backup(node);
        cluster.start(node);
    }
    cluster.run_for(5 * SECOND);
    let waiting = cluster.status(liars[0]).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), Some(WaitReason::LostLog));
}

fn bring_back(cluster: &mut Cluster, liars: [NodeId; 2]) {
    liars.into_iter().for_each(|node| cluster.kill(node));
    for node in liars {
        cluster.exchange_disk_with_backup(node);
        cluster.start(node);
    }
}

#[test]
fn a_passive_notes_the_commits_of_an_active_that_cannot() {
    needs(
        Sabotage::OnlyActiveNotes,
        |cluster, [active, acker, away]| {
            stop_clients(cluster);
            cluster.kill(away);
            await_acker(cluster, acker);
            cluster.back_up_disk(active);
            cluster.back_up_disk(acker);
            cluster.cut_off_coordinator(active);
            deliver_long(cluster, COLD..COLD + 1);
            cluster.run_for(10 * SECOND);
            assert_waits_for_lost_log(cluster, [active, acker]);
            bring_back(cluster, [active, acker]);
        },
    );
}

#[test]
fn a_dropped_acker_is_waited_for_if_it_alone_has_the_mail() {
    let script = |cluster: &mut Cluster, [active, acker, third]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.back_up_disk(active);
        cluster.back_up_disk(acker);
        cluster.stop_noting_commits();
        deliver_long(cluster, COLD..COLD + 1);
        cluster.run_for(SECOND);
        cluster.kill(third);
        await_acker(cluster, acker);
        assert_waits_for_lost_log(cluster, [active, acker]);
        cluster.start(third);
        cluster.await_health();
        cluster.read_inbox(active, COLD).unwrap();
    };
    needs(Sabotage::DropAckerWithoutCommit, script);
}

#[test]
fn a_lagging_copy_remembers_what_it_was_told_is_committed() {
    needs(
        Sabotage::ForgetToldCommit,
        |cluster, [active, acker, slow]| {
            stop_clients(cluster);
            cluster.stop_noting_commits();
            cluster.hang_disk(slow);
            // It takes no more log than this into its store.
            deliver_long(cluster, COLD + 1..COLD + 5);
            await_acker(cluster, acker);
            cluster.back_up_disk(active);
            cluster.back_up_disk(acker);
            deliver_long(cluster, COLD..COLD + 1);
            cluster.run_for(3 * SECOND);
            cluster.kill(active);
            cluster.kill(acker);
            cluster.free_disk(slow);
            assert_waits_for_lost_log(cluster, [active, acker]);
            bring_back(cluster, [active, acker]);
        },
    );
}
