//! Which copies have been broken for so long that their nodes evidently cannot mend them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_host::{CopyReport, NodeReport};
use candor_replica::NodeId;

use super::Overseer;

/// A node waits as long as the planner before it takes a broken copy to another of its disks.
const HEAD_START: Duration = Duration::from_secs(15);

pub(super) type BrokenCopies = BTreeMap<NodeId, BTreeMap<DatabaseId, Breakage>>;

pub(super) struct Breakage {
    first_seen: Instant,
    works_since: Option<Instant>,
}

impl Overseer {
    pub(super) fn note_broken_copies(&self, node: NodeId, report: &NodeReport) {
        let (mut all, now) = (self.0.broken_copies.lock(), Instant::now());
        let known = all.entry(node).or_default();
        known.retain(|&id, it| {
            it.works_since = (!is_broken(report, id)).then(|| it.works_since.unwrap_or(now));
            // A copy that opens only to fail again stays broken.
            let is_mended = (it.works_since).is_some_and(|at| now - at > self.rebuild_after() / 4);
            report.copies.contains_key(&id) && !is_mended
        });
        for &id in report.copies.keys().filter(|&&id| is_broken(report, id)) {
            known.entry(id).or_insert(Breakage {
                first_seen: now,
                works_since: None,
            });
        }
    }

    pub(super) fn is_beyond_repair(&self, node: NodeId, id: DatabaseId) -> bool {
        let (all, wait) = (
            self.0.broken_copies.lock(),
            self.rebuild_after() + HEAD_START,
        );
        (all.get(&node).and_then(|it| it.get(&id)))
            .is_some_and(|it| it.works_since.is_none() && it.first_seen.elapsed() >= wait)
    }
}

fn is_broken(report: &NodeReport, id: DatabaseId) -> bool {
    let mut disks = report.disks.iter().filter(|it| it.databases.contains(&id));
    let works = |copy: &_| matches!(copy, CopyReport::Open(it) if it.disk_trouble.is_none());
    disks.any(|it| it.fault.is_some()) || !report.copies.get(&id).is_none_or(works)
}
