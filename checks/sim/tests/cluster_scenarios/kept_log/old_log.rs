//! Log that the ring is slow to come round to is zeroed, by the rules that hold for reusing it (I9).

use candor_disk::{Buffer, Disk, FileKind};
use candor_replica::{NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES};
use candor_store::MIN_LOG_BYTES;

use crate::SECOND;
use crate::damage::*;
use crate::kept_log::{never_take, next_body_page};

/// Long enough for a checkpoint, for its log to grow old, and for the zeroing.
fn idle(cluster: &mut Cluster) {
    stop_clients(cluster);
    cluster.run_for(40 * SECOND);
}

fn bytes_in_ring(cluster: &Cluster, node: NodeId) -> usize {
    let (disk, log) = (cluster.disk(node).inner(), cluster.file(FileKind::Log));
    let (ring, _) = disk.read_new(log, 0, 1, MIN_LOG_BYTES as usize).unwrap();
    ring[0].iter().filter(|&&byte| byte != 0).count()
}

#[test]
fn an_idle_databases_rings_become_blank_and_it_restarts_whole() {
    for seed in 0..4 {
        let mut cluster = Cluster::calm_with_short_lived_log(seed);
        if seed % 2 == 1 {
            lap_the_ring(&mut cluster);
        }
        for _ in 0..2 {
            deliver_long(&mut cluster, COLD..COLD + 2);
            idle(&mut cluster);
            assert_eq!(NODES.map(|it| bytes_in_ring(&cluster, it)), [0; 3]);
        }
        restart(&mut cluster, &NODES);
        idle(&mut cluster);
        assert_eq!(NODES.map(|it| counts(&cluster, it).log_holes_found), [0; 3]);
        cluster.finish();
    }
}

#[test]
fn log_that_an_absent_copy_lacks_stays_until_it_has_caught_up() {
    let mut cluster = Cluster::calm_with_short_lived_log(0);
    let active = cluster.active().unwrap();
    let absent = NodeId((active.0 + 1) % 3);
    cluster.kill(absent);
    deliver_long(&mut cluster, COLD..COLD + 2);
    idle(&mut cluster);
    assert!(bytes_in_ring(&cluster, active) > LONG as usize);
    cluster.start(absent);
    cluster.run_for(5 * SECOND);
    idle(&mut cluster);
    assert_eq!(NODES.map(|it| bytes_in_ring(&cluster, it)), [0; 3]);
    cluster.finish();
}

#[test]
fn the_log_of_a_page_that_no_disk_takes_stays() {
    let mut cluster = Cluster::calm_with_short_lived_log(0);
    let page = next_body_page(&mut cluster);
    never_take(&cluster, &NODES, page);
    deliver_long(&mut cluster, COLD..COLD + 1);
    idle(&mut cluster);
    for node in NODES {
        assert!(bytes_in_ring(&cluster, node) > LONG as usize / 2);
    }
    restart(&mut cluster, &NODES);
    cluster.finish();
}

#[test]
fn zeros_that_a_disk_has_dropped_are_written_again() {
    let mut cluster = Cluster::calm_with_short_lived_log(0);
    let (node, log) = (NODES[0], cluster.file(FileKind::Log));
    deliver_long(&mut cluster, COLD..COLD + 2);
    let read = cluster
        .disk(node)
        .inner()
        .read_new(log, 0, 1, LONG as usize / 2);
    let mail = [read.unwrap().0.remove(0).into()];
    idle(&mut cluster);
    assert_eq!(bytes_in_ring(&cluster, node), 0);
    cluster.disk(node).inner().write(log, 0, &mail).unwrap();
    assert!(bytes_in_ring(&cluster, node) > 0);
    cluster.set_repair(RepairSettings {
        scrub_every: 5 * SECOND,
        ..RepairSettings::default()
    });
    cluster.run_for(60 * SECOND);
    assert_eq!(bytes_in_ring(&cluster, node), 0);
    cluster.finish();
}

#[test]
fn what_a_cut_tail_has_left_beyond_the_logs_end_is_zeroed() {
    let mut cluster = Cluster::calm_with_short_lived_log(0);
    let (node, log) = (NODES[0], cluster.file(FileKind::Log));
    stop_clients(&mut cluster);
    deliver_long(&mut cluster, COLD..COLD + 1);
    let (offset, tail) = (
        log_end(&cluster).0.next_multiple_of(1 << 16),
        Buffer::padded(&[7; 400_000]),
    );
    (cluster
        .disk(node)
        .inner()
        .write(log, offset, &[tail.into()]))
    .unwrap();
    idle(&mut cluster);
    assert_eq!(bytes_in_ring(&cluster, node), 0);
    cluster.finish();
}
