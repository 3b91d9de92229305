//! `GET /v1/overview`: a verdict, what is wrong, and a row for each node. See `docs/operating/status.md`.

mod cluster;
mod cold;
mod databases;
mod disks;
mod nodes;
mod problem;
mod second_look;
mod sites;
#[cfg(test)]
mod tests;
pub(crate) mod two_disks;

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::NodeId;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::events::troubles::NodeTroubles;
use crate::fleet::MoveUnderWay;
use crate::quarantine::Quarantine;
use crate::status::{ClusterStatus, CopyState, DatabaseState, DatabaseStatus, SiteStatus};
use crate::words::count;
use crate::{Admin, archive, doubt};

pub use cluster::{ArchiveOverview, CoordinatorState, GrowthOverview, UpgradeOverview};
pub use databases::describe_move;
pub use disks::{DiskRow, PageCounts, describe_disk};
pub use nodes::{NodeRow, NodeState, tell_of_old_copies};
pub use problem::{Problem, ProblemKind, Severity};

/// A node that has just been paused costs this much, and the answer is due within a second.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_PROBLEMS_OF_A_KIND: usize = 50;
const MAX_DATABASE_ROWS: usize = 8;
const MAX_QUARANTINED_LISTED: usize = 10;

#[derive(Serialize, Deserialize)]
pub struct Overview {
    pub verdict: Verdict,
    pub headline: String,
    pub answered_by: NodeId,
    pub databases: DatabaseCounts,
    pub coordinator: CoordinatorState,
    /// These two include the rows that were cut from `problems`.
    pub problem_count: usize,
    pub problem_counts: BTreeMap<ProblemKind, usize>,
    /// The worst first.
    pub problems: Vec<Problem>,
    #[serde(default)]
    pub sites: Vec<SiteStatus>,
    pub nodes: Vec<NodeRow>,
    /// The status of a few that are not healthy, the offline ones first. If there are only a few, all.
    pub worst_databases: Vec<DatabaseStatus>,
    pub quarantine: Quarantine,
    pub moves: Vec<MoveUnderWay>,
    pub rebalancing: bool,
    pub upgrade: UpgradeOverview,
    pub growth: Option<GrowthOverview>,
    pub archive: Option<ArchiveOverview>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Ok,
    Attention,
    Critical,
}

#[derive(Serialize, Deserialize)]
pub struct DatabaseCounts {
    pub total: usize,
    pub online: usize,
    pub healthy: usize,
}

/// What an overview needs that the status does not tell.
#[derive(Default)]
pub struct Supplement {
    pub quarantine: Quarantine,
    pub accounts_in_doubt: Vec<DatabaseId>,
    /// Those of them in which all mail and logins wait.
    pub closed: Vec<DatabaseId>,
    pub rebalancing: bool,
    pub growth: Option<GrowthOverview>,
    pub troubles: BTreeMap<NodeId, NodeTroubles>,
}

impl Admin {
    /// Waits for no coordinator, and for no node beyond [`ANSWER_TIMEOUT`].
    pub(crate) async fn overview(&self) -> Overview {
        let host = self.host();
        let may_be_in_doubt = |&id: &DatabaseId| {
            (host.node().assignment(id)).is_none_or(|it| it.epoch.starts_timeline(Epoch(0)))
        };
        let forced = Vec::from_iter(host.layout().database_ids().filter(may_be_in_doubt));
        let deadline = tokio::time::Instant::now() + ANSWER_TIMEOUT;
        let (survey, archive, cold, doubt, troubles) = tokio::join!(
            self.survey(ANSWER_TIMEOUT),
            archive::status_within(host, ANSWER_TIMEOUT),
            self.cold_status(ANSWER_TIMEOUT),
            doubt::ask(host, forced, ANSWER_TIMEOUT),
            self.events.troubles(ANSWER_TIMEOUT),
        );
        let orders = self.coordinator.seen_orders().borrow().clone();
        let problem = orders.growth_problem;
        let supplement = Supplement {
            quarantine: Quarantine::of(&survey, host),
            accounts_in_doubt: doubt.databases,
            closed: doubt.closed_to_logins,
            rebalancing: orders.rebalancing,
            growth: orders.growing_to.map(|to| GrowthOverview { to, problem }),
            troubles,
        };
        let mut status = self.conclude(&survey);
        second_look::look_again(host, &mut status.databases, deadline).await;
        Overview::new(
            ClusterStatus {
                archive,
                cold,
                ..status
            },
            supplement,
        )
    }
}

impl Overview {
    pub fn new(status: ClusterStatus, mut supplement: Supplement) -> Self {
        let mut problems = cluster::problems(&status, &supplement);
        let archive = cluster::archive(&status, &mut problems);
        let mut nodes = nodes::rows(&status, &mut problems);
        disks::name_emptied_liars(&supplement.troubles, &mut nodes, &mut problems);
        nodes::add_own_reports(&supplement.troubles, &mut nodes, &mut problems);
        disks::raise_stuck(&supplement.troubles, &mut problems);
        databases::add_problems(&status, &mut problems);
        two_disks::add_problems(&status, &supplement.troubles, &mut problems);
        problems.extend(sites::problems(&status.sites));
        cold::add_problems(&status, &mut problems);
        problems.sort_by_key(|it| (it.severity, it.kind));
        let (verdict, headline) = judge(&problems);
        let (problem_count, mut problem_counts) = (problems.len(), BTreeMap::new());
        problems.retain(|it| {
            let seen = problem_counts.entry(it.kind).or_default();
            *seen += 1;
            *seen <= MAX_PROBLEMS_OF_A_KIND
        });
        (supplement.quarantine.pages).truncate(MAX_QUARANTINED_LISTED);
        (supplement.quarantine.mailboxes).truncate(MAX_QUARANTINED_LISTED);
        let all = status.databases.iter();
        let moves = all.clone().filter_map(|it| {
            let (database, status) = (it.id, it.moving.clone()?);
            Some(MoveUnderWay { database, status })
        });
        Self {
            verdict,
            headline,
            answered_by: status.answered_by,
            databases: DatabaseCounts {
                total: all.len(),
                online: all.clone().filter(|it| is_online(it)).count(),
                healthy: all.clone().filter(|it| it.is_healthy()).count(),
            },
            coordinator: CoordinatorState::of(&status),
            problem_count,
            problem_counts,
            problems,
            sites: status.sites.clone(),
            nodes,
            quarantine: supplement.quarantine,
            moves: moves.collect(),
            rebalancing: supplement.rebalancing,
            upgrade: UpgradeOverview::of(&status.nodes),
            growth: supplement.growth,
            archive,
            worst_databases: worst(status.databases),
        }
    }
}

/// The problems are sorted.
fn judge(problems: &[Problem]) -> (Verdict, String) {
    let real = problems.partition_point(|it| it.severity < Severity::Note);
    let real = count(real as u64, "problem");
    match problems.first().map(|it| it.severity) {
        Some(Severity::Critical) => (
            Verdict::Critical,
            format!("Mail waits or is in danger: {real}."),
        ),
        Some(_) if problems.iter().any(|it| it.kind == ProblemKind::TwoDisks) => (
            Verdict::Attention,
            format!("Mail flows, but onto only two disks, with {real}."),
        ),
        Some(Severity::Attention) => (
            Verdict::Attention,
            format!("Mail flows and is safe, with {real}."),
        ),
        Some(Severity::Note) | None => (Verdict::Ok, "Mail flows and is safe.".to_owned()),
    }
}

fn is_online(database: &DatabaseStatus) -> bool {
    database.state == DatabaseState::Online
}

fn worst(mut databases: Vec<DatabaseStatus>) -> Vec<DatabaseStatus> {
    if databases.len() > MAX_DATABASE_ROWS {
        databases.retain(|it| !it.is_healthy());
        databases.sort_by_key(|it| {
            let healthy = it.copies.iter().filter(|it| it.state == CopyState::Healthy);
            (is_online(it), healthy.count())
        });
        databases.truncate(MAX_DATABASE_ROWS);
    }
    databases
}
