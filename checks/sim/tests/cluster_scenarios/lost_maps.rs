//! Disks lose writes of their map or root, and the ring moves on (I9).

use candor_disk::{BLOCK_BYTES, Disk, Fault, FileKind, Filter, Rule};
use candor_replica::{NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;

use crate::damage::*;
use crate::kept_log::{kill_and_start, lap_promptly};
use crate::{SECOND, needs, scenario_of};

const MAPS: [FileKind; 2] = [FileKind::MapA, FileKind::MapB];

fn drop_writes(cluster: &mut Cluster, nodes: &[NodeId], kinds: &[FileKind], times: u64) {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    for &node in nodes {
        for &kind in kinds {
            (cluster.disk(node)).script(Rule::new(Fault::Drop, cluster.file(kind)).times(times));
        }
    }
    deliver_long(cluster, COLD..COLD + 1);
    cluster.save(nodes);
}

#[test]
fn one_lost_write_of_every_map_is_mended_before_its_log_goes() {
    needs(Sabotage::NoMapReadBack, |cluster, [active, ..]| {
        drop_writes(cluster, &NODES, &MAPS, 1);
        lap_promptly(cluster, 2, |_| {});
        kill_and_start(cluster, &NODES);
        cluster.read_inbox(active, COLD).unwrap();
    });
}

#[test]
fn disks_that_never_take_their_map_or_root_keep_the_log_and_start_from_it() {
    for kinds in [&MAPS[..], &[FileKind::Root]] {
        needs(Sabotage::NoMapReadBack, |cluster, [active, ..]| {
            drop_writes(cluster, &NODES, kinds, u64::MAX);
            lap_promptly(cluster, 2, |_| {});
            cluster.run_for(30 * SECOND);
            for _ in 0..2 {
                kill_and_start(cluster, &NODES);
                cluster.read_inbox(active, COLD).unwrap();
                cluster.run_for(30 * SECOND);
            }
            for node in NODES {
                cluster.disk(node).clear_script();
            }
            let keeps_log = |it: &Cluster, node| it.replica(node).store().has_segments();
            assert!(cluster.run_until(60 * SECOND, |it| {
                !NODES.iter().any(|&node| keeps_log(it, node))
            }));
        });
    }
}

#[test]
fn a_bad_root_does_not_hide_a_bad_map_from_the_read_back() {
    scenario_of(0, |cluster, [_, passive, _]| {
        let kinds = [FileKind::MapA, FileKind::MapB, FileKind::Root];
        drop_writes(cluster, &[passive], &kinds, u64::MAX);
        let found = |it: &Cluster| it.count(Path::FileDamageFound);
        assert_eq!(found(cluster), 0);
        cluster.set_load(true);
        assert!(cluster.run_until(120 * SECOND, |it| found(it) > 0));
        assert_eq!(found(cluster), 2, "one read-back reports both");
        cluster.disk(passive).clear_script();
    });
}

#[test]
fn maps_that_two_caches_lose_after_the_read_back_come_from_the_log_kept_for_the_third() {
    let script = |cluster: &mut Cluster, [active, passive, away]: [NodeId; 3]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.kill(away);
        for node in [active, passive] {
            let files = Filter::kinds([FileKind::MapA, FileKind::MapB, FileKind::Root]);
            cluster.disk(node).start_cache_fault(files);
        }
        deliver_long(cluster, COLD..COLD + 1);
        lap_promptly(cluster, 2, |_| {});
        assert!(cluster.count(Path::LogKept) > 0);
        for node in [active, passive] {
            cluster.kill(node);
            cluster.disk(node).lose_cache();
        }
        kill_and_start(cluster, &NODES);
        cluster.read_inbox(active, COLD).unwrap();
    };
    needs(Sabotage::NoRollingThroughSegments, script);
}

/// Flipping the same bits again stands for reads that were wrong for a while.
#[test]
fn the_scrubber_does_not_save_what_misread_maps_have_left() {
    let flip = |cluster: &Cluster| {
        for (node, kind) in NODES.into_iter().flat_map(|it| MAPS.map(|kind| (it, kind))) {
            let (disk, file) = (cluster.disk(node), cluster.file(kind));
            let offset = 3 * BLOCK_BYTES as u64 + 50;
            if disk.length(file).is_ok_and(|length| length > offset) {
                disk.flip_bit_at(file, offset).unwrap();
            }
        }
    };
    scenario_of(0, |cluster, [active, ..]| {
        stop_clients(cluster);
        deliver_long(cluster, COLD..COLD + 1);
        lap_promptly(cluster, 2, |_| {});
        cluster.save(&NODES);
        NODES.into_iter().for_each(|node| cluster.kill(node));
        flip(cluster);
        cluster.set_repair(RepairSettings {
            scrub_bytes_a_second: 1 << 10,
            ..RepairSettings::default()
        });
        NODES.into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(SECOND);
        flip(cluster);
        cluster.run_for(180 * SECOND);
        assert_eq!(cluster.active(), None);
        cluster.set_repair(RepairSettings::default());
        kill_and_start(cluster, &NODES);
        cluster.read_inbox(active, COLD).unwrap();
    });
}
