//! Kept log must also survive a seed, a crash, holes in the ring, and the loss of the roots (I9).

use candor_disk::{Disk, FileKind, SegmentName};
use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::{MIN_LOG_BYTES, PAGE_BYTES};

use crate::damage::*;
use crate::kept_log::{kill_and_start, lap_promptly, never_take, next_body_page, set_budget};
use crate::{SECOND, scenario};

fn segments(cluster: &Cluster, node: NodeId) -> Vec<SegmentName> {
    let database = cluster.file(FileKind::Log).database;
    cluster.disk(node).segments(database).unwrap()
}

/// Leaves a page of a body nowhere but in the ring of `keeper`, which is down. No copy knows that.
fn leave_a_page_in_one_ring(cluster: &mut Cluster, [active, passive, keeper]: [NodeId; 3]) {
    // This puts the body beyond the first write of a segment.
    add_log(cluster, MIN_LOG_BYTES / 8);
    let page = next_body_page(cluster);
    never_take(cluster, &[keeper], page);
    deliver_long(cluster, COLD..COLD + 1);
    cluster.run_for(SECOND);
    cluster.save(&NODES);
    cluster.kill(keeper);
    for node in [active, passive] {
        cluster.refuse_segments(node, true);
    }
    lap_the_ring(cluster);
    lap_the_ring(cluster);
    cluster.save(&[active, passive]);
    for node in [active, passive] {
        rot_page(cluster, node, page);
        cluster.refuse_segments(node, false);
    }
    kill_and_start(cluster, &[active, passive]);
}

#[test]
fn a_seed_from_a_leader_that_has_not_noticed_its_loss_does_not_discard_the_ring() {
    scenario(|cluster, nodes @ [active, _, keeper]| {
        leave_a_page_in_one_ring(cluster, nodes);
        cluster.start(keeper);
        assert!(cluster.run_until(20 * SECOND, |it| it.count(Path::Seeding) > 0));
        cluster.run_for(20 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
    });
}

#[test]
fn a_segment_that_a_crash_cut_short_does_not_stand_in_for_the_ring() {
    scenario(|cluster, nodes @ [active, passive, keeper]| {
        leave_a_page_in_one_ring(cluster, nodes);
        cluster.verify(cluster.active().unwrap());
        cluster.start(keeper);
        assert!(cluster.run_until(20 * SECOND, |it| !segments(it, keeper).is_empty()));
        cluster.kill(keeper);
        cluster.start(keeper);
        assert_mended_within(cluster, &[active, passive], 30 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
    });
}

/// The mailbox's index pages need both records, and each ring lacks one of them.
#[test]
fn holes_in_the_ring_are_filled_before_it_is_copied_to_a_segment() {
    scenario(|cluster, [active, passive, away]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.kill(away);
        lose_writes(cluster, &[active, passive], |it| {
            let records = [active, passive].map(|node| {
                let record = log_end(it);
                it.deliver_to(active, COLD, 10_000).unwrap();
                (node, record)
            });
            deliver_long(it, COLD + 1..COLD + 2);
            for (node, record) in records {
                rot(it, node, FileKind::Log, record.0 % MIN_LOG_BYTES);
            }
            lap_promptly(it, 2, |_| {});
        });
        kill_and_start(cluster, &[active, passive]);
        cluster.start(away);
        cluster.run_for(20 * SECOND);
        assert_mended_within(cluster, &NODES, 20 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
    });
}

/// By the empty map that the copy then starts with, the blank page on its disk is right.
#[test]
fn a_copy_that_has_lost_its_roots_keeps_its_saved_images() {
    scenario(|cluster, [active, passive, away]| {
        let page = next_body_page(cluster);
        set_budget(cluster, 2 * MIN_LOG_BYTES);
        cluster.kill(away);
        never_take(cluster, &[active, passive], page);
        deliver_long(cluster, COLD..COLD + 1);
        lap_promptly(cluster, 8, |_| {});
        cluster.save(&[active, passive]);
        for node in [active, passive] {
            cluster.kill(node);
        }
        let mut images = segments(cluster, active);
        images.retain(|name| name.start == name.end);
        assert!(!images.is_empty());
        for name in images {
            rot(cluster, active, FileKind::Segment(name), 100);
        }
        for slot in [0, 2 * PAGE_BYTES as u64] {
            rot(cluster, passive, FileKind::Root, slot);
        }
        cluster.start(passive);
        cluster.run_for(5 * SECOND);
        cluster.start(active);
        cluster.start(away);
        cluster.run_for(30 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
    });
}
