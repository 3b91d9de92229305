//! Two disks drop a message's log and its pages while the third copy is out, and their nodes go on.
//! No activation misses that log, since it lies before a checkpoint. Only a stand-in has it.

use candor_disk::{FileKind, Filter};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;

use crate::SECOND;
use crate::damage::{COLD, deliver_long, harmed_on_all, stop_clients};
use crate::moves::{NEW, OTHER_NEW, moving};

fn lose_log_and_pages(cluster: &mut Cluster, [active, acker, third]: [NodeId; 3]) {
    let liars = [active, acker];
    stop_clients(cluster);
    cluster.kill(third);
    assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [acker]));
    deliver_long(cluster, COLD + 1..COLD + 2);
    for node in liars {
        let files = Filter::kinds([FileKind::Log, FileKind::Pages]);
        cluster.disk(node).start_cache_fault(files);
    }
    deliver_long(cluster, COLD..COLD + 1);
    cluster.run_for(SECOND / 5);
    cluster.save(&liars);
    for node in liars {
        cluster.kill(node);
        cluster.disk(node).lose_cache();
    }
    harmed_on_all(cluster, &liars);
}

fn start_and_await_active(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&it| cluster.start(it));
    assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some()));
}

#[track_caller]
fn assert_mail_returns(cluster: &mut Cluster) {
    let mut reads = (0..5).map(|_| {
        cluster.run_for(2 * SECOND);
        cluster.read_inbox(cluster.active().unwrap(), COLD)
    });
    assert!(reads.any(|it| it.is_some()), "the mail cannot be read");
}

#[test]
fn a_stand_in_fills_a_hole_that_both_logs_have() {
    moving(|cluster, nodes| {
        lose_log_and_pages(cluster, nodes);
        start_and_await_active(cluster, &nodes[..2]);
        assert_mail_returns(cluster);
    });
}

#[test]
fn a_stand_in_keeps_its_log_while_a_seeded_copy_lacks_the_pages() {
    moving(|cluster, nodes| {
        lose_log_and_pages(cluster, nodes);
        let held = |it: &Cluster| it.stand_in_bytes(NEW) + it.stand_in_bytes(OTHER_NEW);
        start_and_await_active(cluster, &nodes);
        assert!(cluster.run_until(60 * SECOND, |it| held(it) == 0));
        assert_mail_returns(cluster);
    });
}
