//! The scrubber reads kept log too. Damage there is reported, and changes nothing of what is kept.

use candor_disk::{Disk, FileKind, SegmentName};
use candor_replica::{KeptLogAlarm, NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::{MIN_LOG_BYTES, PAGE_BYTES};

use crate::damage::*;
use crate::kept_log::{kill_and_start, lap_promptly, never_take, next_body_page, set_budget};
use crate::patrols::scrub_once;
use crate::{SECOND, scenario_of};

fn segments(cluster: &Cluster, node: NodeId) -> Vec<SegmentName> {
    let database = cluster.file(FileKind::Log).database;
    let mut names = cluster.disk(node).segments(database).unwrap();
    names.sort();
    names
}

fn is_alarmed(cluster: &Cluster, node: NodeId) -> bool {
    cluster.status(node).unwrap().kept_log.alarm == Some(KeptLogAlarm::Damaged)
}

/// Only segments have a page of `COLD`'s mail. Returns the one with that page's record on `node`.
fn keep_a_last_source(cluster: &mut Cluster, [node, other, away]: [NodeId; 3]) -> SegmentName {
    let page = next_body_page(cluster);
    cluster.kill(away);
    never_take(cluster, &[node, other], page);
    deliver_long(cluster, COLD..COLD + 1);
    lap_promptly(cluster, 2, |_| {});
    cluster.run_for(SECOND);
    let record = cluster.replica(node).store().version(page).position.0;
    let holds = |name: &SegmentName| (name.start..name.end).contains(&record);
    segments(cluster, node).into_iter().find(holds).unwrap()
}

#[test]
fn rot_in_a_last_source_is_reported_once_and_the_segment_stays() {
    for (seed, is_in_trailer) in [(0, false), (1, true)] {
        scenario_of(seed, |cluster, nodes @ [victim, other, away]| {
            let name = keep_a_last_source(cluster, nodes);
            scrub_once(cluster, victim);
            assert_eq!(cluster.count(Path::FileDamageFound), 0);

            let (kind, kept) = (FileKind::Segment(name), segments(cluster, victim));
            let length = cluster.disk(victim).length(cluster.file(kind)).unwrap();
            let last_block = length - 4096;
            let offset = if is_in_trailer {
                last_block + 50
            } else {
                last_block - 1
            };
            rot(cluster, victim, kind, offset);
            // The pass that is under way may be beyond it.
            (0..3).for_each(|_| scrub_once(cluster, victim));
            assert_eq!(cluster.count(Path::FileDamageFound), 1);
            assert!(is_alarmed(cluster, victim) && !is_alarmed(cluster, other));

            kill_and_start(cluster, &[victim]);
            scrub_once(cluster, victim);
            assert!(is_alarmed(cluster, victim));
            assert!(kept.iter().all(|it| segments(cluster, victim).contains(it)));
            cluster.start(away);
            cluster.read_inbox(victim, COLD).unwrap();
        });
    }
}

#[test]
fn a_damaged_last_source_is_refilled_before_the_other_one_is_lost_too() {
    for is_cut_short in [false, true] {
        scenario_of(0, |cluster, nodes @ [victim, other, _]| {
            let name = keep_a_last_source(cluster, nodes);
            let kind = FileKind::Segment(name);
            if is_cut_short {
                cluster.kill(victim);
                (cluster.disk(victim).inner()).truncate(cluster.file(kind), 4096);
                cluster.start(victim);
                cluster.run_for(SECOND);
            } else {
                for offset in (0..name.end - name.start).step_by(4096) {
                    rot(cluster, victim, kind, offset + 2000);
                }
            }
            (0..2).for_each(|_| scrub_once(cluster, victim));
            cluster.run_for(10 * SECOND);

            cluster.kill(victim);
            cluster.kill(other);
            for name in segments(cluster, other) {
                (cluster.disk(other).inner()).truncate(cluster.file(FileKind::Segment(name)), 0);
            }
            cluster.start(victim);
            cluster.start(other);
            cluster.run_for(10 * SECOND);
            cluster.read_inbox(victim, COLD).unwrap();
        });
    }
}

#[test]
fn a_segment_that_a_crash_cut_short_is_not_damage() {
    scenario_of(0, |cluster, nodes @ [victim, ..]| {
        keep_a_last_source(cluster, nodes);
        let newest = FileKind::Segment(segments(cluster, victim).pop().unwrap());
        cluster.kill(victim);
        (cluster.disk(victim).inner()).truncate(cluster.file(newest), 4096);
        cluster.start(victim);
        cluster.run_for(SECOND);
        scrub_once(cluster, victim);
        assert!(!is_alarmed(cluster, victim));
    });
}

#[test]
fn segments_are_read_at_the_pace_of_the_scrubber() {
    scenario_of(0, |cluster, nodes @ [node, ..]| {
        keep_a_last_source(cluster, nodes);
        let scrub_bytes_a_second = 1 << 20;
        cluster.set_repair(RepairSettings {
            scrub_bytes_a_second,
            ..RepairSettings::default()
        });
        let is_at_segments =
            |it: &Cluster| it.replica(node).store().segment_scrub_bytes().is_some();
        assert!(cluster.run_until(300 * SECOND, is_at_segments));
        let (began, bytes) = (cluster.now(), cluster.replica(node).store().segment_bytes());
        assert!(cluster.run_until(300 * SECOND, |it| !is_at_segments(it)));
        let share = (cluster.now() - began).as_secs_f64() * scrub_bytes_a_second as f64;
        let ratio = bytes.all as f64 / share;
        assert!((0.7..1.1).contains(&ratio), "{ratio} of the pace");
    });
}

#[test]
fn rot_in_a_saved_image_is_reported() {
    scenario_of(0, |cluster, [victim, ..]| {
        next_body_page(cluster);
        set_budget(cluster, 2 * MIN_LOG_BYTES);
        let changed = changed_by(cluster, |it| deliver_long(it, COLD + 1..COLD + 2));
        let again = changed_by(cluster, |it| deliver_long(it, COLD + 1..COLD + 2));
        let &(page, _) = again.iter().rfind(|it| changed.contains(it)).unwrap();
        never_take(cluster, &NODES, page);
        lap_promptly(cluster, 5, |_| {});
        scrub_once(cluster, victim);
        assert!(!is_alarmed(cluster, victim));
        let images = segments(cluster, victim)
            .into_iter()
            .rfind(|it| it.start == it.end);
        let images = images.unwrap();
        rot(
            cluster,
            victim,
            FileKind::Segment(images),
            PAGE_BYTES as u64 / 2,
        );
        (0..2).for_each(|_| scrub_once(cluster, victim));
        assert!(is_alarmed(cluster, victim));
        assert!(segments(cluster, victim).contains(&images));
        let is_rewritten = |it: &SegmentName| {
            (it.start, it.end) == (images.start, images.end) && it.serial > images.serial
        };
        assert!(segments(cluster, victim).iter().any(is_rewritten));
    });
}

#[test]
fn the_gaps_of_segments_that_are_deleted_are_no_longer_asked_for() {
    scenario_of(0, |cluster, nodes @ [victim, other, away]| {
        keep_a_last_source(cluster, nodes);
        for node in [victim, other] {
            cluster.disk(node).clear_script();
            cluster.verify(node);
        }
        // No peer answers, so the gaps gather.
        cluster.kill(other);
        for name in segments(cluster, victim) {
            for offset in (0..name.end - name.start).step_by(1 << 18) {
                rot(cluster, victim, FileKind::Segment(name), offset);
            }
        }
        (0..2).for_each(|_| scrub_once(cluster, victim));
        for name in segments(cluster, other) {
            cluster.lose_segment(other, name);
        }
        [other, away]
            .into_iter()
            .for_each(|node| cluster.start(node));
    });
}
