//! All three disks go back, with the nodes' own files. Any one trace of a later commit makes the database wait.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, NODES};

use crate::damage::{COLD, deliver_long, make_active, stop_clients};
use crate::moves::moving;
use crate::three_disks::{assert_waits, crash};
use crate::{SECOND, scenario};

fn begin_to_forget(cluster: &mut Cluster) {
    stop_clients(cluster);
    cluster.stop_noting_commits();
    NODES.into_iter().for_each(|it| cluster.back_up_disk(it));
}

/// The mail is put back afterwards, so that the simulation's own checks pass.
fn assert_loss_is_noticed(cluster: &mut Cluster, shows_commit: bool) {
    let machines = Vec::from(cluster.machines());
    machines.into_iter().for_each(|it| cluster.kill(it));
    (NODES.into_iter()).for_each(|it| cluster.exchange_disk_with_backup(it));
    crash(cluster, &[], &[]);
    assert_waits(cluster, WaitReason::LostLog);
    let loss = cluster.loss().unwrap();
    match shows_commit {
        true => assert!(loss.known_commit > loss.kept, "{loss:?}"),
        false => assert!(loss.published_epoch > loss.kept_epoch, "{loss:?}"),
    }
    crash(cluster, &NODES, &[]);
}

#[test]
fn a_clean_stop() {
    scenario(|cluster, _| {
        begin_to_forget(cluster);
        deliver_long(cluster, COLD..COLD + 1);
        cluster.interrupt(&NODES);
        assert_loss_is_noticed(cluster, true);
    });
}

#[test]
fn the_archive() {
    scenario(|cluster, _| {
        cluster.set_archive(&[None], 0);
        begin_to_forget(cluster);
        deliver_long(cluster, COLD..COLD + 2);
        assert_loss_is_noticed(cluster, true);
    });
}

/// The new active's second passive is a little late, so a stand-in saves the epoch's first records.
#[test]
fn a_published_epoch_though_a_stand_in_has_its_opening() {
    moving(|cluster, [_, heir, third]| {
        begin_to_forget(cluster);
        cluster.pause(third);
        make_active(cluster, heir);
        let named = cluster.assignment().stand_ins.clone().unwrap();
        let holds = |it: &Cluster, node: &NodeId| it.stand_in_bytes(*node) > 0;
        assert!(cluster.run_until(SECOND, |it| named.iter().any(|node| holds(it, node))));
        cluster.run_for(SECOND / 50);
        // Its log stays, since it hears of no release.
        named.iter().for_each(|&it| cluster.hang_own_files(it));
        cluster.resume(third);
        assert!(cluster.run_until(5 * SECOND, Cluster::is_healthy));
        deliver_long(cluster, COLD..COLD + 1);
        assert_loss_is_noticed(cluster, false);
    });
}
