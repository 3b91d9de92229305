//! Two disks drop a message's log and its pages while the third copy is out, and their nodes go on.
//! No activation misses that log, since it lies before a checkpoint. Only a stand-in has it.

use candor_disk::{FileKind, Filter};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;

use crate::SECOND;
use crate::damage::{COLD, deliver_long, harmed_on_all, lap_the_ring, make_active, stop_clients};
use crate::damage::{new_body_page, rot_page};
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
        cluster.empty_stand_in(node);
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

/// Both copies lose one page of a body, and its record. The stand-in that has it is down until `then`
/// has put their own log out of its reach.
fn lose_them_unnoticed(cluster: &mut Cluster, nodes: [NodeId; 3], then: impl Fn(&mut Cluster)) {
    let [active, acker, third] = nodes;
    stop_clients(cluster);
    cluster.kill(third);
    assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [acker]));
    let page = new_body_page(cluster, COLD);
    let record = cluster.replica(active).store().version(page).position;
    deliver_long(cluster, COLD + 1..COLD + 2);
    cluster.run_for(SECOND / 5);
    cluster.save(&[active, acker]);
    let named = |it: &Cluster| it.assignment().stand_ins.clone().unwrap();
    let holder = named(cluster)[0];
    cluster.kill(holder);
    assert!(cluster.run_until(5 * SECOND, |it| !named(it).contains(&holder)));
    cluster.empty_stand_in(named(cluster)[0]);
    for node in [active, acker] {
        cluster.kill(node);
        cluster.empty_stand_in(node);
        rot_page(cluster, node, page);
        cluster.spoil_record(node, record);
    }
    start_and_await_active(cluster, &[active, acker]);
    then(cluster);
    assert!(
        cluster
            .read_inbox(cluster.active().unwrap(), COLD)
            .is_none()
    );
    cluster.start(holder);
    assert_mail_returns(cluster);
}

#[test]
fn it_supplies_a_record_that_is_missing_from_both_segments() {
    moving(|cluster, nodes| lose_them_unnoticed(cluster, nodes, lap_the_ring));
}

#[test]
fn it_supplies_an_active_that_was_seeded_since() {
    moving(|cluster, nodes @ [.., third]| {
        lose_them_unnoticed(cluster, nodes, |cluster| {
            lap_the_ring(cluster);
            cluster.start(third);
            assert!(cluster.run_until(30 * SECOND, |it| it.assignment().ackers.len() == 2));
            cluster.run_for(5 * SECOND);
            make_active(cluster, third);
        });
    });
}

#[test]
fn a_stand_in_that_is_drained_stays_until_the_copies_are_sound() {
    moving(|cluster, nodes @ [.., third]| {
        lose_log_and_pages(cluster, nodes);
        let is_named = |it: &Cluster| {
            it.assignment()
                .stand_ins
                .iter()
                .flatten()
                .any(|&it| it == NEW)
        };
        start_and_await_active(cluster, &nodes[..2]);
        // Its log is out of reach, though its node is up.
        [NEW, OTHER_NEW]
            .into_iter()
            .for_each(|it| cluster.hang_own_files(it));
        cluster.drain(NEW);
        cluster.start(third);
        assert!(cluster.run_until(30 * SECOND, |it| it.assignment().ackers.len() == 2));
        assert!(!cluster.run_until(5 * SECOND, |it| !is_named(it)));
        [NEW, OTHER_NEW]
            .into_iter()
            .for_each(|it| cluster.free_disk(it));
        assert_mail_returns(cluster);
        assert!(cluster.run_until(60 * SECOND, |it| !is_named(it)));
    });
}
