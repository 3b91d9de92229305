//! Moves whose target answers, and yet does not start its copy. Its disk may be read-only, or it
//! may not reach the coordinator. With no other copy it looks well, and is the emptiest node.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_host::{CopyReport, Host};
use candor_planner::ABSENT_TARGET_TIMEOUT;
use candor_replica::{NodeId, RoleName};

use crate::status::Survey;

/// Long enough for a busy node to open a copy.
const MIN_TIMEOUT: Duration = Duration::from_secs(15);
/// The node gets no copy for this many timeouts.
const SHUNNED_FOR: u32 = 5;

#[derive(Default)]
pub(super) struct Stalls {
    /// The record's `move_begun_in`, and since when that move has been seen to stall.
    since: BTreeMap<DatabaseId, (u64, Instant)>,
    shunned_until: BTreeMap<NodeId, Instant>,
}

impl Stalls {
    /// Returns the moves to give up.
    pub fn note(
        &mut self,
        host: &Host,
        survey: &Survey,
        rebuild_after: Duration,
    ) -> Vec<DatabaseId> {
        let timeout = rebuild_after.clamp(MIN_TIMEOUT, ABSENT_TARGET_TIMEOUT);
        let (before, now) = (std::mem::take(&mut self.since), Instant::now());
        let mut overdue = Vec::new();
        for id in host.layout().database_ids() {
            let Some((begun_in, target)) = stalled_move(host, survey, id) else {
                continue;
            };
            let same = before.get(&id).filter(|it| it.0 == begun_in);
            let since = same.map_or(now, |it| it.1);
            self.since.insert(id, (begun_in, since));
            if now - since >= timeout {
                (self.shunned_until).insert(target, now + timeout * SHUNNED_FOR);
                overdue.push(id);
            }
        }
        overdue
    }

    pub fn shuns(&self, node: NodeId) -> bool {
        (self.shunned_until.get(&node)).is_some_and(|&until| Instant::now() < until)
    }
}

fn stalled_move(host: &Host, survey: &Survey, id: DatabaseId) -> Option<(u64, NodeId)> {
    let record = host.node().assignment(id)?;
    let (target, (of, _)) = (record.moving?.joining, survey.leader(id)?);
    let copy = survey.report(target)?.copies.get(&id);
    let follows = matches!(copy, Some(CopyReport::Open(it)) if it.role == RoleName::Passive { of });
    (!follows).then_some((record.move_begun_in, target))
}
