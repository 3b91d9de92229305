//! Disks of a fixed size, which mail or another program fills.

use std::collections::BTreeSet;

use candor_disk::FileKind;
use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES};

use crate::damage::COLD;
use crate::{SECOND, assert_mail_flows, scenario_of};

const MIB: u64 = 1 << 20;
const MESSAGE_BYTES: u64 = 400_000;

fn for_some_seeds(script: impl Fn(&mut Cluster, [NodeId; 3]) + std::panic::RefUnwindSafe) {
    (0..3).for_each(|seed| scenario_of(seed, &script));
}

fn leave_free(cluster: &mut Cluster, nodes: &[NodeId], bytes: u64) {
    (nodes.iter()).for_each(|&node| cluster.leave_free(node, bytes));
    cluster.run_for(SECOND);
}

/// Returns how many messages were taken.
fn deliver_until_refused(cluster: &mut Cluster, through: NodeId) -> usize {
    let taken = (0..200).take_while(|_| cluster.deliver_to(through, COLD, MESSAGE_BYTES).is_some());
    let taken = taken.count();
    assert!(taken < 200, "no mail is refused");
    taken
}

fn assert_all_writes_are_taken(cluster: &mut Cluster) {
    cluster.save(&NODES);
    for node in NODES {
        assert_eq!(cluster.status(node).unwrap().disk_trouble, None);
    }
}

#[test]
fn deleting_mail_from_full_disks_makes_room_for_as_much_again() {
    for_some_seeds(|cluster, [_, _, through]| {
        leave_free(cluster, &NODES, 32 * MIB);
        let first = deliver_until_refused(cluster, through);
        assert!(first >= 25, "only {first} messages were taken");
        for _ in 0..2 {
            assert_all_writes_are_taken(cluster);
            assert!(cluster.empty_inbox(through, COLD));
            cluster.run_for(SECOND);
            let again = deliver_until_refused(cluster, through);
            assert!(again >= first * 3 / 4, "{first} messages, then {again}");
        }
    });
}

#[test]
fn disks_filled_to_the_last_byte_restart_repair_and_delete() {
    for_some_seeds(|cluster, [active, _, through]| {
        leave_free(cluster, &NODES, 64 * MIB);
        let pages = cluster.file(FileKind::Pages);
        for _ in 0..5 {
            cluster.deliver_to(through, COLD, MESSAGE_BYTES).unwrap();
        }
        leave_free(cluster, &NODES, 0);
        // A twin that found no room for a write has been made anew, and that has freed its blocks.
        leave_free(cluster, &NODES, 0);
        assert_eq!(cluster.deliver(through), None);
        assert_all_writes_are_taken(cluster);
        (cluster.disk(active).flip_bit_at(pages, MIB)).unwrap();

        NODES.into_iter().for_each(|node| cluster.kill(node));
        NODES.into_iter().for_each(|node| cluster.start(node));
        cluster.await_health();
        cluster.verify(active);
        assert_eq!(cluster.harmed_pages(active), BTreeSet::new());
        assert!(cluster.read_inbox(through, COLD).is_some());
        assert!(cluster.empty_inbox(through, COLD));
        assert_all_writes_are_taken(cluster);

        leave_free(cluster, &NODES, 64 * MIB);
        assert_mail_flows(cluster, through, SECOND);
    });
}

#[test]
fn one_full_disk_refuses_no_mail_and_loses_its_active() {
    for victim in 0..2 {
        for_some_seeds(|cluster, nodes| {
            leave_free(cluster, &NODES, 64 * MIB);
            cluster.leave_free(nodes[victim], 0);
            // It leaves before its reserve has run out.
            let has_left = |it: &Cluster| it.active().is_some_and(|node| node != nodes[victim]);
            assert!(cluster.run_until(SECOND / 2, has_left));
            assert_eq!(cluster.status(nodes[victim]).unwrap().disk_trouble, None);
            for _ in 0..40 {
                let took = cluster.deliver(nodes[2]);
                assert!(took.is_some_and(|took| took < SECOND / 4), "{took:?}");
                cluster.run_for(SECOND / 10);
            }
            assert_ne!(cluster.active(), Some(nodes[victim]));
        });
    }
}

#[test]
fn two_full_passives_refuse_mail_while_they_can_still_acknowledge_deletions() {
    for_some_seeds(|cluster, [active, first, second]| {
        leave_free(cluster, &[first, second], 24 * MIB);
        deliver_until_refused(cluster, active);
        assert_all_writes_are_taken(cluster);
        assert!(cluster.empty_inbox(active, COLD));
        assert_eq!(cluster.active(), Some(active));
    });
}
