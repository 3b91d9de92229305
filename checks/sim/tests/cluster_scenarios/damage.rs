//! Ways to harm pages, each of which checks by the disk's ledger that it has.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use candor_disk::{FileKind, Filter};
use candor_replica::{NodeId, RepairCounts, RepairSettings};
use candor_sim::cluster::{Cluster, NODES};
use candor_store::{MIN_LOG_BYTES, PAGE_BYTES, PageId, Position};

use crate::SECOND;

/// An account that no client uses, like those after it.
pub const COLD: usize = 16;
const FILLER: usize = 8;
pub const LONG: u64 = 250_000;

/// Every source, but no scrubber to find what another means has missed.
pub fn unscrubbed() -> RepairSettings {
    RepairSettings {
        scrub_every: Duration::MAX,
        ..RepairSettings::default()
    }
}

pub fn replicas_only() -> RepairSettings {
    RepairSettings {
        log_rebuilds: false,
        ..unscrubbed()
    }
}

pub fn counts(cluster: &Cluster, node: NodeId) -> RepairCounts {
    cluster.status(node).unwrap().counts
}

pub fn log_end(cluster: &Cluster) -> Position {
    cluster.status(cluster.active().unwrap()).unwrap().log_end
}

pub fn bytes_of(page: PageId) -> Range<u64> {
    page.offset()..PageId(page.0 + 1).offset()
}

pub fn stop_clients(cluster: &mut Cluster) {
    cluster.set_load(false);
    cluster.run_for(SECOND);
    cluster.save(&NODES);
}

/// One long message, of about 16 pages, for each account.
pub fn deliver_long(cluster: &mut Cluster, accounts: Range<usize>) {
    for account in accounts {
        let active = cluster.active().unwrap();
        cluster.deliver_to(active, account, LONG).unwrap();
    }
}

pub fn add_log(cluster: &mut Cluster, bytes: u64) {
    let goal = log_end(cluster) + bytes;
    while log_end(cluster) < goal {
        deliver_long(cluster, FILLER..FILLER + 1);
    }
}

pub fn lap_the_ring(cluster: &mut Cluster) {
    add_log(cluster, MIN_LOG_BYTES);
}

/// Also empties their caches.
pub fn restart(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.kill(node));
    nodes.iter().for_each(|&node| cluster.start(node));
    cluster.run_for(SECOND);
    cluster.await_health();
}

pub fn make_active(cluster: &mut Cluster, node: NodeId) {
    cluster.switch_over(node);
    assert!(cluster.run_until(SECOND, |it| it.active() == Some(node)));
}

/// A cache fault takes the pages that `work` writes. Returns those that all the `nodes` have lost.
pub fn lose_writes(
    cluster: &mut Cluster,
    nodes: &[NodeId],
    work: impl FnOnce(&mut Cluster),
) -> BTreeSet<PageId> {
    for &node in nodes {
        cluster
            .disk(node)
            .start_cache_fault(Filter::kinds([FileKind::Pages]));
    }
    work(cluster);
    cluster.run_for(SECOND / 5);
    cluster.save(nodes);
    nodes
        .iter()
        .for_each(|&node| cluster.disk(node).lose_cache());
    harmed_on_all(cluster, nodes)
}

pub fn harmed_on_all(cluster: &Cluster, nodes: &[NodeId]) -> BTreeSet<PageId> {
    let harmed = nodes.iter().map(|&node| cluster.harmed_pages(node));
    let shared = harmed.reduce(|one, other| &one & &other).unwrap();
    assert!(!shared.is_empty(), "the fault had no effect");
    shared
}

pub fn rot(cluster: &Cluster, node: NodeId, kind: FileKind, offset: u64) {
    let (disk, file) = (cluster.disk(node), cluster.file(kind));
    disk.flip_bit_at(file, offset).unwrap();
    assert!(disk.ledger().damaged_files().contains(&file));
}

pub fn rot_page(cluster: &Cluster, node: NodeId, page: PageId) {
    rot(
        cluster,
        node,
        FileKind::Pages,
        page.offset() + PAGE_BYTES as u64 / 2,
    );
}

/// The pages that `work` changes, each with whether it had been written before.
pub fn changed_by(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) -> Vec<(PageId, bool)> {
    let active = cluster.active().unwrap();
    let (start, store) = (log_end(cluster), cluster.replica(active).store());
    let old: BTreeSet<_> = store.written(0..u32::MAX).map(|(page, _)| page).collect();
    work(cluster);
    cluster.run_for(SECOND / 5);
    let written = cluster.replica(active).store().written(0..u32::MAX);
    let changed = written.filter(|&(_, at)| at >= start);
    changed
        .map(|(page, _)| (page, old.contains(&page)))
        .collect()
}

/// Delivers a long message to an idle database, and returns a page from the middle of its body.
pub fn new_body_page(cluster: &mut Cluster, account: usize) -> PageId {
    let pages = changed_by(cluster, |it| deliver_long(it, account..account + 1));
    let runs = pages.chunk_by(|one, next| one.0.0 + 1 == next.0.0);
    let body = runs.max_by_key(|run| run.len()).unwrap();
    body[body.len() / 2].0
}

#[track_caller]
pub fn assert_mended_within(cluster: &mut Cluster, nodes: &[NodeId], limit: Duration) {
    let deadline = cluster.now() + limit;
    while let Some(&node) = nodes
        .iter()
        .find(|&&node| !cluster.harmed_pages(node).is_empty())
    {
        let left = cluster.harmed_pages(node);
        assert!(
            cluster.now() < deadline,
            "node {node} still has bad pages: {left:?}"
        );
        cluster.run_for(SECOND / 10);
    }
}
