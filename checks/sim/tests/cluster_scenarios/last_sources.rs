//! Kept log must also survive a seed, a crash, holes and read errors, and the loss of the roots (I9).

use candor_disk::{Disk, Fault, FileKind, Rule, SegmentName};
use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::{MIN_LOG_BYTES, PAGE_BYTES, PageId};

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

/// The mailbox's index page is stale on all three disks. The kept log reaches back only to the
/// image of the node that was away, which must not give way to the other copy's older one.
#[test]
fn the_newest_of_two_outdated_images_is_rolled_forward() {
    scenario(|cluster, [active, passive, away]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.deliver_to(active, COLD, 1_000).unwrap();
        cluster.run_for(SECOND);
        cluster.save(&NODES);
        lose_writes(cluster, &[active, passive], |it| {
            it.deliver_to(active, COLD, 1_000).unwrap();
            lap_promptly(it, 2, |_| {});
            it.kill(away);
            it.deliver_to(active, COLD, 1_000).unwrap();
            lap_promptly(it, 2, |_| {});
        });
        kill_and_start(cluster, &[active, passive]);
        cluster.run_for(5 * SECOND);
        cluster.verify(cluster.active().unwrap());
        cluster.start(away);
        assert_mended_within(cluster, &NODES, 60 * SECOND);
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

#[test]
fn read_errors_that_pass_leave_no_holes_in_a_segment() {
    scenario(|cluster, [active, passive, away]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.kill(away);
        lose_writes(cluster, &[active, passive], |it| {
            deliver_long(it, COLD..COLD + 1);
            let goal = log_end(it) + MIN_LOG_BYTES;
            while log_end(it) < goal {
                for node in [active, passive] {
                    let rule = Rule::new(Fault::ReadError, it.file(FileKind::Log));
                    it.disk(node).script(rule.times(u64::MAX));
                }
                deliver_long(it, COLD + 1..COLD + 2);
                it.run_for(SECOND / 2);
                for node in [active, passive] {
                    it.disk(node).clear_script();
                }
                it.run_for(2 * SECOND);
            }
        });
        kill_and_start(cluster, &[active, passive]);
        cluster.start(away);
        cluster.run_for(20 * SECOND);
        assert_mended_within(cluster, &NODES, 20 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
    });
}

#[test]
fn a_ring_that_stays_unreadable_does_not_make_writers_wait_for_a_precaution() {
    scenario(|cluster, [active, _, away]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.kill(away);
        let rule = Rule::new(Fault::ReadError, cluster.file(FileKind::Log));
        let rule = rule.touching(MIN_LOG_BYTES / 2..MIN_LOG_BYTES / 2 + 1);
        cluster.disk(active).script(rule.times(u64::MAX));
        lap_promptly(cluster, 3, |_| {});
        assert_eq!(cluster.count(Path::KeptLogGivenUp), 0);
        cluster.disk(active).clear_script();
    });
}

/// Leaves two pages of a body nowhere but in the saved images of two copies. All nodes are down.
fn leave_pages_in_images(cluster: &mut Cluster, [active, passive, away]: [NodeId; 3]) {
    let page = next_body_page(cluster);
    set_budget(cluster, 2 * MIN_LOG_BYTES);
    cluster.kill(away);
    for page in [page, PageId(page.0 + 1)] {
        never_take(cluster, &[active, passive], page);
    }
    deliver_long(cluster, COLD..COLD + 1);
    lap_promptly(cluster, 8, |_| {});
    cluster.save(&[active, passive]);
    for node in [active, passive] {
        cluster.kill(node);
    }
}

fn image_files(cluster: &Cluster, node: NodeId) -> Vec<FileKind> {
    let mut names = segments(cluster, node);
    names.retain(|name| name.start == name.end);
    assert!(!names.is_empty());
    names.into_iter().map(FileKind::Segment).collect()
}

#[test]
fn a_bad_block_among_saved_images_costs_only_its_own_image() {
    scenario(|cluster, nodes @ [active, passive, _]| {
        leave_pages_in_images(cluster, nodes);
        for (node, offset) in [(active, 0), (passive, PAGE_BYTES as u64)] {
            for kind in image_files(cluster, node) {
                let rule = Rule::new(Fault::ReadError, cluster.file(kind));
                (cluster.disk(node)).script(rule.touching(offset..offset + 1).times(u64::MAX));
            }
        }
        NODES.into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(60 * SECOND);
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
        for kind in image_files(cluster, active) {
            rot(cluster, active, kind, 100);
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
