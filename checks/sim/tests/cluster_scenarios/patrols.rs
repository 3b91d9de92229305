//! Damage that no client comes across, and that only the scrubber can find.

use candor_disk::{BLOCK_BYTES, Disk, FileKind};
use candor_replica::{NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::{MIN_LOG_BYTES, PAGE_BYTES};

use crate::damage::*;
use crate::{SECOND, scenario};

pub fn scrub_once(cluster: &mut Cluster, node: NodeId) {
    let passes = counts(cluster, node).scrub_passes;
    cluster.set_repair(RepairSettings::default());
    assert!(cluster.run_until(40 * SECOND, |it| counts(it, node).scrub_passes > passes));
    cluster.run_for(SECOND);
}

#[test]
fn cold_damage_is_found_by_a_scrubber_that_resumes_after_a_restart() {
    for victim in 0..2 {
        scenario(|cluster, nodes| {
            let victim = nodes[victim];
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            deliver_long(cluster, COLD..COLD + 40);
            let page = new_body_page(cluster, COLD);
            stop_clients(cluster);
            rot_page(cluster, victim, page);
            cluster.run_for(60 * SECOND);
            // Slow enough for an idle copy to save its place before it gets to the page.
            let scrub_bytes_a_second = 4 * PAGE_BYTES as u64;
            cluster.set_repair(RepairSettings {
                scrub_bytes_a_second,
                ..RepairSettings::default()
            });
            cluster.run_for(125 * SECOND);
            assert_eq!(cluster.count(Path::PageFaultFound), 0);
            let place = |it: &Cluster| it.status(victim).unwrap().scrubbed.0;
            let before = place(cluster);
            restart(cluster, &[victim]);
            assert!(before > 400 && place(cluster) + 64 >= before);
            // A pass from the beginning would not be there yet.
            assert_mended_within(cluster, &[victim], SECOND * (page.0 - before + 192) / 4);
            assert_eq!(cluster.incidents(victim).count(), 1);
        });
    }
}

#[test]
fn holes_in_the_log_are_filled_across_the_wrap_and_in_its_last_block() {
    for victim in 0..2 {
        scenario(|cluster, nodes| {
            let victim = nodes[victim];
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            add_log(cluster, MIN_LOG_BYTES * 5 / 4 - log_end(cluster).0);
            stop_clients(cluster);
            let end = log_end(cluster).0 % MIN_LOG_BYTES;
            for offset in [MIN_LOG_BYTES - 1, 0, end / 2, end - 1] {
                rot(cluster, victim, FileKind::Log, offset);
            }
            scrub_once(cluster, victim);
            assert_eq!(cluster.disk(victim).ledger().damaged_files(), []);
            let counts = counts(cluster, victim);
            assert_eq!((counts.log_holes_found, counts.log_holes_filled), (3, 3));
            // The next write begins in the block that was mended.
            cluster.deliver(victim).unwrap();
            scrub_once(cluster, victim);
            assert_eq!(cluster.count(Path::FileDamageFound), 3);
        });
    }
}

/// Returns the offset of a block of the log that the delivery's record has to itself.
fn new_log_block(cluster: &mut Cluster) -> u64 {
    let (active, start) = (cluster.active().unwrap(), log_end(cluster));
    cluster.deliver_to(active, COLD, 30_000).unwrap();
    cluster.run_for(SECOND / 5);
    (start.0 + BLOCK_BYTES as u64).next_multiple_of(BLOCK_BYTES as u64) % MIN_LOG_BYTES
}

/// Two holes with no checkpoint between them, of which no peer can fill the first.
fn assert_second_hole_is_filled(between: fn(&mut Cluster, [NodeId; 3]), spoiled_first: usize) {
    scenario(|cluster, nodes @ [victim, ..]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        lap_the_ring(cluster);
        cluster.save(&NODES);
        let first = new_log_block(cluster);
        between(cluster, nodes);
        let second = new_log_block(cluster);
        stop_clients(cluster);
        // So that it no longer has the records in memory.
        restart(cluster, &[victim]);
        for &node in &nodes[..spoiled_first] {
            rot(cluster, node, FileKind::Log, first);
        }
        rot(cluster, victim, FileKind::Log, second);
        scrub_once(cluster, victim);
        let log = cluster.file(FileKind::Log);
        let left = cluster.disk(victim).ledger().damaged(log);
        let left: Vec<_> = left.iter().map(|block| block.offset).collect();
        assert_eq!(left, [first]);
    });
}

#[test]
fn a_hole_is_filled_behind_one_from_before_the_peers_were_seeded() {
    let seed_peers = |cluster: &mut Cluster, [_, peers @ ..]: [NodeId; 3]| {
        for peer in peers {
            cluster.wipe_disk(peer);
            cluster.start(peer);
            cluster.run_for(SECOND);
            cluster.await_health();
        }
        assert_eq!(cluster.count(Path::Seeding), 2);
    };
    assert_second_hole_is_filled(seed_peers, 1);
}

#[test]
fn a_hole_is_filled_behind_one_that_every_copy_has_in_an_earlier_epoch() {
    assert_second_hole_is_filled(|cluster, [_, heir, _]| make_active(cluster, heir), 3);
}

#[test]
fn a_damaged_map_or_root_is_written_afresh() {
    for kinds in [&[FileKind::MapA, FileKind::MapB][..], &[FileKind::Root]] {
        scenario(|cluster, [_, victim, _]| {
            cluster.set_repair(unscrubbed());
            lap_the_ring(cluster);
            stop_clients(cluster);
            for &kind in kinds {
                let length = cluster.disk(victim).length(cluster.file(kind)).unwrap();
                let slots = (0..length).step_by(2 * PAGE_BYTES);
                slots.for_each(|slot| rot(cluster, victim, kind, slot + 60));
            }
            scrub_once(cluster, victim);
            assert_eq!(cluster.count(Path::FileDamageFound), 1);
            // Without a good map and root, it would come back empty.
            restart(cluster, &[victim]);
            assert_eq!(cluster.count(Path::Seeding), 0);
        });
    }
}
