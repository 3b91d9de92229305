//! What concerns the cluster as a whole: its coordinator, archive, upgrade and growth.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};

use super::Severity::{Attention, Critical, Note};
use super::{Problem, ProblemKind, Supplement};
use crate::doubt::{ADVICE, ADVICE_FOR_LOST_ACCOUNTS};
use crate::status::{ClusterStatus, NodeStatus};
use crate::words::{count, name_nodes};

const ARCHIVE_LAG_WARNING_MS: u64 = 10_000;
const MAX_DATABASES_NAMED: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoordinatorState {
    Up,
    ReadOnly,
    Down,
}

#[derive(Serialize, Deserialize)]
pub struct UpgradeOverview {
    /// The cluster's format level. Zero until a new cluster has recorded one.
    pub level: u64,
    pub under_way: bool,
}

#[derive(Serialize, Deserialize)]
pub struct GrowthOverview {
    /// The number of databases.
    pub to: u32,
    pub problem: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ArchiveOverview {
    pub url: String,
    /// That of the database which is furthest behind.
    pub lag_ms: u64,
    pub databases_behind: usize,
}

impl CoordinatorState {
    pub(super) fn of(status: &ClusterStatus) -> Self {
        match status.coordinator_reachable {
            true if status.coordinator_problem.is_some() => Self::ReadOnly,
            true => Self::Up,
            false => Self::Down,
        }
    }
}

impl UpgradeOverview {
    pub(super) fn of(nodes: &[NodeStatus]) -> Self {
        let is_ahead = |node: &NodeStatus| node.level.is_some() && node.build_level > node.level;
        Self {
            level: nodes.iter().filter_map(|it| it.level).max().unwrap_or(0),
            under_way: nodes.iter().any(is_ahead),
        }
    }
}

pub(super) fn problems(status: &ClusterStatus, supplement: &Supplement) -> Vec<Problem> {
    let warnings = (status.coordinator_problem.iter()).chain(&status.coordinator_warnings);
    let mut texts = Vec::from_iter(warnings.map(|it| format!("Warning: {it}")));
    let cut_off = (supplement.troubles.iter()).filter(|it| it.1.lacks_coordinator);
    let cut_off = Vec::from_iter(cut_off.map(|it| *it.0));
    if !status.coordinator_reachable {
        texts.push("The coordinator does not answer, so nothing can fail over.".to_owned());
    } else if !cut_off.is_empty() {
        let nodes = name_nodes(&cut_off);
        texts.push(format!(
            "The coordinator does not answer {nodes}, so no copy there can take over."
        ));
    }
    if let Err(why) = status.all_databases() {
        texts.push(format!("Warning: {why}."));
    }
    let of_coordinator = |text| Problem::new(Attention, ProblemKind::Coordinator, text);
    let mut problems = Vec::from_iter(texts.into_iter().map(of_coordinator));
    let level = UpgradeOverview::of(&status.nodes).level;
    if candor_mail::is_too_old_to_serve(level) {
        let text = format!(
            "All mail waits until the cluster has left format level {level}. That needs every node up, \
             and every database online. The log of the first node that is up says what is missing."
        );
        let (severity, kind) = (super::Severity::Critical, ProblemKind::DatabaseOffline);
        problems.push(Problem::new(severity, kind, text));
    }
    if let Some(GrowthOverview {
        to,
        problem: Some(why),
    }) = &supplement.growth
    {
        let text = format!("The growth to {to} databases is held up: {why}.");
        problems.push(Problem::new(Attention, ProblemKind::Growth, text));
    }
    for (&node, troubles) in &supplement.troubles {
        for &id in &troubles.broken_databases {
            let text = format!(
                "Database {id} has had an INTERNAL ERROR on node {node} in the last day. A mailbox may \
                 not answer, or space may not be freed. That node's log has the cause."
            );
            problems.push(
                Problem::new(Attention, ProblemKind::InternalError, text)
                    .on(node)
                    .of([id]),
            );
        }
    }
    let (closed, open): (Vec<_>, _) =
        (supplement.accounts_in_doubt.iter()).partition(|it| supplement.closed.contains(it));
    for (databases, severity, state, advice) in [
        (closed, Critical, "were forced on or restored", ADVICE),
        (
            open,
            Attention,
            "may lack accounts",
            ADVICE_FOR_LOST_ACCOUNTS,
        ),
    ] {
        let which = match databases.len() {
            0 => continue,
            1..=MAX_DATABASES_NAMED => format!(
                "Databases {:?}",
                Vec::from_iter(databases.iter().map(|id: &DatabaseId| id.0))
            ),
            many => count(many as u64, "database"),
        };
        let text = format!("{which} {state}. {advice}");
        problems.push(Problem::new(severity, ProblemKind::AccountsInDoubt, text).of(databases));
    }
    problems
}

pub(super) fn archive(
    status: &ClusterStatus,
    problems: &mut Vec<Problem>,
) -> Option<ArchiveOverview> {
    let archive = status.archive.as_ref()?;
    let uploads = BTreeMap::from_iter(archive.databases.iter().map(|it| (it.id, &it.status)));
    let mut databases_behind = 0;
    for id in status.databases.iter().map(|database| database.id) {
        let trouble = match uploads.get(&id) {
            None => "no copy uploads it".to_owned(),
            Some(it) => match &it.problem {
                Some(problem) => problem.clone(),
                None if !it.is_restorable => "a page set must be finished first".to_owned(),
                None if it.lag_ms > ARCHIVE_LAG_WARNING_MS => {
                    format!("{} to go", ByteSize(it.lag_bytes))
                }
                None => continue,
            },
        };
        let text = format!("Database {id} is NOT UP TO DATE IN THE ARCHIVE: {trouble}.");
        problems.push(Problem::new(Attention, ProblemKind::Archive, text).of([id]));
        databases_behind += 1;
    }
    let (url, lag_ms) = (
        archive.url.clone(),
        uploads.values().map(|it| it.lag_ms).max(),
    );
    problems.extend(lag_ms.map(|ms| {
        let text = format!(
            "The archive at {url} is {:.1} s behind.",
            ms as f64 / 1000.0
        );
        Problem::new(Note, ProblemKind::Archive, text)
    }));
    if let count @ 1.. = archive.remnants {
        let text = format!(
            "The archive has remnants ({count}), in which deleted mail stays: see `candor archive remnants`."
        );
        problems.push(Problem::new(Note, ProblemKind::Archive, text));
    }
    Some(ArchiveOverview {
        url,
        lag_ms: lag_ms.unwrap_or(0),
        databases_behind,
    })
}
