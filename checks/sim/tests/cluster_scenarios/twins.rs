//! Another program destroys every copy's log, and the nodes lose power before anyone has looked.

use candor_disk::{Disk, FileKind};
use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES};
use candor_store::sabotage::Sabotage;

use crate::SECOND;
use crate::damage::*;

/// The script is given the active, and a passive.
fn run(seed: u64, script: impl Fn(&mut Cluster, [NodeId; 2])) {
    let mut cluster = Cluster::calm(seed);
    let active = cluster.active().unwrap();
    let passive = NODES.into_iter().find(|&it| it != active).unwrap();
    script(&mut cluster, [active, passive]);
    cluster.finish();
}

fn scenario(script: impl Fn(&mut Cluster, [NodeId; 2])) {
    (0..4).for_each(|seed| run(seed, &script));
}

fn destroy_logs_and_read_the_mail(cluster: &mut Cluster, through: NodeId) {
    for node in NODES {
        cluster.cut_power(node);
        cluster.destroy_log(node);
        cluster.empty_stand_in(node);
        cluster.free_disk(node);
    }
    for node in NODES {
        cluster.start(node);
    }
    cluster.await_health();
    cluster.read_inbox(through, COLD).unwrap();
    // The log before the checkpoint stays lost, which a verification reports until the ring comes round.
    lap_the_ring(cluster);
}

#[test]
fn the_mail_outlasts_that() {
    scenario(|cluster, [active, ..]| {
        cluster.deliver_to(active, COLD, 60_000).unwrap();
        destroy_logs_and_read_the_mail(cluster, active);
    });
}

#[test]
fn so_it_does_just_after_a_switchover() {
    scenario(|cluster, [active, next]| {
        cluster.deliver_to(active, COLD, 60_000).unwrap();
        cluster.switch_over(next);
        assert!(cluster.run_until(5 * SECOND, |it| it.active() == Some(next)));
        cluster.deliver_to(next, COLD, 60_000).unwrap();
        destroy_logs_and_read_the_mail(cluster, active);
    });
}

#[test]
fn and_with_the_actives_disk_gone_too_if_one_passive_was_out() {
    scenario(|cluster, [active, passive]| {
        let away = NODES
            .into_iter()
            .find(|it| ![active, passive].contains(it))
            .unwrap();
        stop_clients(cluster);
        cluster.kill(away);
        cluster.run_for(3 * SECOND);
        cluster.save(&[active, passive]);
        cluster.deliver_to(active, COLD, 60_000).unwrap();
        cluster.wipe_disk(active);
        destroy_logs_and_read_the_mail(cluster, passive);
    });
}

#[test]
fn any_one_disk_may_die_while_one_kind_of_file_is_destroyed_on_the_others() {
    let script = |cluster: &mut Cluster, dead: NodeId, kind| {
        stop_clients(cluster);
        // A passive hears with the next records that the other has caught up.
        deliver_long(cluster, COLD + 1..COLD + 2);
        cluster.run_for(SECOND / 5);
        cluster.save(&NODES);
        deliver_long(cluster, COLD..COLD + 1);
        NODES.into_iter().for_each(|it| cluster.cut_power(it));
        cluster.wipe_disk(dead);
        for node in NODES {
            match kind {
                FileKind::Log => cluster.destroy_log(node),
                _ => cluster.disk(node).inner().truncate(cluster.file(kind), 0),
            }
            cluster.start(node);
        }
        cluster.await_health();
        cluster.read_inbox(dead, COLD).unwrap();
        lap_the_ring(cluster);
    };
    for (seed, dead) in (0..).zip(NODES) {
        for kind in [FileKind::Log, FileKind::Twin] {
            run(0, |cluster, _| script(cluster, dead, kind));
            run(1 + seed, |cluster, [active, _]| {
                script(cluster, active, kind)
            });
        }
    }
    Sabotage::set(Some(Sabotage::OnlyCopiesHaveCommits));
    let sabotaged =
        std::panic::catch_unwind(|| run(0, |it, [active, _]| script(it, active, FileKind::Log)));
    Sabotage::set(None);
    assert!(sabotaged.is_err());
}

#[test]
fn each_node_may_lose_either_its_log_or_its_twin_in_a_power_cut() {
    let script = |cluster: &mut Cluster, [active, _]: [NodeId; 2], loses_twin: u32| {
        stop_clients(cluster);
        // A passive hears with the next records that the other has caught up.
        deliver_long(cluster, COLD + 1..COLD + 2);
        cluster.run_for(SECOND / 5);
        cluster.save(&NODES);
        deliver_long(cluster, COLD..COLD + 1);
        NODES.into_iter().for_each(|it| cluster.cut_power(it));
        for node in NODES {
            let twin = cluster.file(FileKind::Twin);
            match loses_twin >> ((node.0 + 3 - active.0) % 3) & 1 {
                0 => cluster.destroy_log(node),
                _ => cluster.disk(node).inner().truncate(twin, 0),
            }
            cluster.start(node);
        }
        cluster.await_health();
        cluster.read_inbox(active, COLD).unwrap();
        lap_the_ring(cluster);
    };
    // One bit for each node, from the active on.
    for loses_twin in 1..7 {
        run(0, |cluster, nodes| script(cluster, nodes, loses_twin));
    }
    Sabotage::set(Some(Sabotage::OnlyCopiesHaveCommits));
    let is_lost =
        |seed| std::panic::catch_unwind(|| run(seed, |it, nodes| script(it, nodes, 1))).is_err();
    let is_noticed = (0..8).any(is_lost);
    Sabotage::set(None);
    assert!(is_noticed);
}

#[test]
fn the_loss_of_every_twin_in_a_power_cut_costs_no_mail() {
    scenario(|cluster, [active, _]| {
        cluster.deliver_to(active, COLD, 60_000).unwrap();
        for node in NODES {
            cluster.cut_power(node);
            let twin = cluster.file(FileKind::Twin);
            cluster.disk(node).inner().truncate(twin, 0);
        }
        NODES.into_iter().for_each(|node| cluster.start(node));
        cluster.await_health();
        cluster.read_inbox(active, COLD).unwrap();
    });
}

#[test]
fn deletions_outlast_that_on_disks_that_have_lost_their_twins_and_have_no_room_for_new_ones() {
    let script = |cluster: &mut Cluster, [active, _]: [NodeId; 2]| {
        stop_clients(cluster);
        // The copies take their reserves only from a disk that tells its size.
        NODES
            .into_iter()
            .for_each(|node| cluster.leave_free(node, 64 << 20));
        cluster.run_for(SECOND);
        cluster.deliver_to(active, COLD, 60_000).unwrap();
        cluster.save(&NODES);
        for node in NODES {
            cluster.kill(node);
            let twin = cluster.file(FileKind::Twin);
            cluster.disk(node).remove(twin).unwrap();
            cluster.leave_free(node, 0);
        }
        for node in NODES {
            cluster.start(node);
        }
        cluster.await_health();
        // A checkpoint then takes much longer than a commit.
        NODES
            .into_iter()
            .for_each(|node| cluster.slow_disk(node, SECOND / 20));
        assert!(cluster.empty_inbox(active, COLD));
        destroy_logs_and_read_the_mail(cluster, active);
    };
    scenario(script);
    Sabotage::set(Some(Sabotage::ReplyWithoutTwin));
    let sabotaged = std::panic::catch_unwind(|| run(0, script));
    Sabotage::set(None);
    assert!(sabotaged.is_err());
}
