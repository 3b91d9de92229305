//! Each disk's row, and what it has been up to.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use candor_host::{DiskNumber, DiskReport, DiskState, FIRST_DISK};
use candor_replica::Fullness;
use serde::{Deserialize, Serialize};

use super::Severity::{Attention, Critical, Note};
use super::{NodeRow, Problem, ProblemKind};
use crate::events::troubles::NodeTroubles;
use crate::status::{CopySummary, DatabaseStatus, NodeStatus};
use crate::words::count;
use candor_replica::NodeId;

pub(super) type HeldCopy<'a> = (&'a DatabaseStatus, &'a CopySummary);
type Figure = fn(&CopySummary) -> u64;

#[derive(Serialize, Deserialize)]
pub struct DiskRow {
    pub disk: DiskNumber,
    /// Absent if the data folder is the node's only disk.
    pub path: Option<String>,
    pub state: DiskState,
    /// It has been caught again and again.
    pub lies: bool,
    pub fault: Option<String>,
    pub total_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    pub copies: usize,
    #[serde(flatten)]
    pub pages: PageCounts,
}

#[derive(Serialize, Deserialize)]
pub struct PageCounts {
    pub pages_detected: u64,
    pub pages_repaired: u64,
    pub pages_pending: u64,
}

impl PageCounts {
    pub(super) fn of(copies: &[HeldCopy]) -> Self {
        Self {
            pages_detected: sum(copies, |it| it.counts.pages_detected),
            pages_repaired: sum(copies, |it| {
                it.counts.pages_repaired - it.counts.pages_given_up
            }),
            pages_pending: sum(copies, |it| it.pages_pending),
        }
    }
}

fn sum(copies: &[HeldCopy], figure: Figure) -> u64 {
    copies.iter().map(|(_, copy)| figure(copy)).sum()
}

pub(super) fn rows(
    node: &NodeStatus,
    copies: &[HeldCopy],
    problems: &mut Vec<Problem>,
) -> Vec<DiskRow> {
    let only = (node.up && node.disks.is_empty()).then_some(None);
    let row = |report: Option<&DiskReport>| {
        let disk = report.map_or(FIRST_DISK, |it| it.disk);
        let state = report.map_or(DiskState::InUse, |it| it.state);
        let space = report.map_or(node.disk, |it| it.space);
        let mut copies = copies.to_vec();
        copies.retain(|(_, copy)| report.is_none() || copy.disk == Some(disk));
        if state != DiskState::Retired {
            let name = report.map_or("The disk".into(), |_| format!("Disk {disk}"));
            let found = [of_device(node, report), of_pages(&copies), of_logs(&copies)];
            problems.extend(found.into_iter().flatten().map(|it| Problem {
                disk: Some(disk),
                text: format!("{name} of node {}: {}", node.id, it.text),
                ..it.on(node.id)
            }));
        }
        DiskRow {
            disk,
            path: report.map(|it| it.path.clone()),
            state,
            lies: copies.iter().any(|(_, copy)| copy.disk_lies),
            fault: report.and_then(|it| it.fault.clone()),
            total_bytes: space.map(|it| it.total_bytes),
            free_bytes: space.map(|it| it.free_bytes),
            copies: copies.len(),
            pages: PageCounts::of(&copies),
        }
    };
    node.disks.iter().map(Some).chain(only).map(row).collect()
}

/// A disk without copies cannot lie, and so cannot show that it has stopped.
pub(super) fn name_emptied_liars(
    troubles: &BTreeMap<NodeId, NodeTroubles>,
    nodes: &mut [NodeRow],
    problems: &mut Vec<Problem>,
) {
    for node in nodes {
        let liars = troubles
            .get(&node.id)
            .map_or(&[][..], |it| &it.disks_that_kept_lying);
        for row in &mut node.disks {
            if row.copies == 0 && row.state != DiskState::Retired && liars.contains(&row.disk) {
                row.lies = true;
                let text = format!(
                    "Disk {} of node {}: It KEPT LYING until it had no copies. Have it checked or replaced.",
                    row.disk, node.id
                );
                let problem = Problem::new(Attention, ProblemKind::DiskLies, text).on(node.id);
                let disk = Some(row.disk);
                problems.push(Problem { disk, ..problem });
            }
        }
    }
}

/// A disk that retires or fills is only a note, as long as that gets on.
pub(super) fn raise_stuck(troubles: &BTreeMap<NodeId, NodeTroubles>, problems: &mut [Problem]) {
    for problem in problems {
        if problem.kind == ProblemKind::DiskFault
            && let Some((node, disk)) = problem.node.zip(problem.disk)
            && (troubles.get(&node)).is_some_and(|it| it.stuck_disks.contains(&disk))
        {
            problem.severity = Attention;
        }
    }
}

fn of_device(node: &NodeStatus, report: Option<&DiskReport>) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut add = |severity, kind, text| problems.push(Problem::new(severity, kind, text));
    let space = report.map_or(node.disk, |it| it.space);
    if let Some(space) = space.filter(|it| it.fullness != Fullness::Normal) {
        add(Attention, ProblemKind::DiskFull, format!("ALARM: {space}."));
    }
    if let Some(it) = report.filter(|it| it.state != DiskState::InUse || it.fault.is_some()) {
        let severity = it.fault.as_ref().map_or(Note, |_| Attention);
        add(severity, ProblemKind::DiskFault, describe_disk(node.id, it));
    }
    if let Some(warning) = node.read_path.and_then(|path| path.warning()) {
        add(Note, ProblemKind::ReadPath, format!("Note that {warning}."));
    }
    problems
}

/// The problem of the copies for which `figure` is not zero, if there are any. `tell` gets its sum.
fn counted(
    copies: &[HeldCopy],
    figure: Figure,
    tell: impl FnOnce(u64) -> Problem,
) -> Option<Problem> {
    let total = sum(copies, figure);
    let hit = copies.iter().filter(|(_, copy)| figure(copy) > 0);
    (total > 0).then(|| tell(total).of(hit.map(|(database, _)| database.id)))
}

fn of_pages(copies: &[HeldCopy]) -> Vec<Problem> {
    let lies = |_| {
        let text = "It KEEPS LYING, so its databases are served from other nodes where possible. \
                    Have it checked or replaced.";
        Problem::new(Attention, ProblemKind::DiskLies, text)
    };
    let bad = |detected| {
        let counts = PageCounts::of(copies);
        let (repaired, pending) = (counts.pages_repaired, counts.pages_pending);
        let outcome = match sum(copies, |it| it.counts.pages_given_up) {
            0 if repaired < detected => format!("{repaired} repaired so far"),
            0 if pending > 0 => format!("{pending} still to repair"),
            0 => "all repaired".to_owned(),
            lost => format!("{repaired} repaired, {lost} GIVEN UP for want of a source"),
        };
        let pages = count(detected, "bad page");
        let text = format!("{pages} caught, {outcome}. See `candor incidents`.");
        Problem::new(Note, ProblemKind::BadPages, text)
    };
    let lost = |pages| {
        let text = format!(
            "NO VERIFIED SOURCE for {}. Nothing is discarded; bring back any node that is down.",
            count(pages, "page")
        );
        Problem::new(Critical, ProblemKind::LostPages, text)
    };
    let rejected = |pages| {
        let text = format!(
            "It DOES NOT TAKE {}, however often written. Their log is kept instead. Replace it.",
            count(pages, "page")
        );
        Problem::new(Attention, ProblemKind::RejectedPages, text)
    };
    let sweeping = |databases| {
        let text = format!(
            "Its recent writes are being read back in {}, since faults come in clusters.",
            count(databases, "database")
        );
        Problem::new(Note, ProblemKind::Sweeping, text)
    };
    let found = [
        counted(copies, |it| it.disk_lies.into(), lies),
        counted(copies, |it| it.counts.pages_detected, bad),
        counted(copies, |it| it.pages_unrepairable, lost),
        counted(copies, |it| it.pages_rejected, rejected),
        counted(copies, |it| it.sweeping.into(), sweeping),
    ];
    found.into_iter().flatten().collect()
}

fn of_logs(copies: &[HeldCopy]) -> Vec<Problem> {
    let kept = |bytes| {
        let text = format!(
            "It keeps {} of older log, until three sound copies have those pages, and any \
             archive has that log.",
            ByteSize(bytes)
        );
        Problem::new(Note, ProblemKind::KeptLog, text)
    };
    let holes = |holes| {
        let filled = sum(copies, |it| it.counts.log_holes_filled);
        let text = format!(
            "{} found in its logs, {filled} filled.",
            count(holes, "hole")
        );
        Problem::new(Note, ProblemKind::LogHoles, text)
    };
    let alarms = (copies.iter()).filter_map(|(_, copy)| copy.kept_log_alarm.as_ref());
    let raise = |alarm| Problem::new(Attention, ProblemKind::KeptLog, format!("ALARM: {alarm}."));
    let mut problems = Vec::from_iter(BTreeSet::from_iter(alarms).into_iter().map(raise));
    problems.extend(counted(copies, |it| it.kept_log_bytes, kept));
    problems.extend(counted(copies, |it| it.counts.log_holes_found, holes));
    problems
}

/// Also for `candor status`.
pub fn describe_disk(node: NodeId, disk: &DiskReport) -> String {
    let state = match disk.state {
        DiskState::InUse => "in use",
        DiskState::Filling => "filling",
        DiskState::Retiring => "retiring",
        DiskState::Retired => "retired",
    };
    let held = count(disk.databases.len() as u64, "database");
    let mut line = format!("Node {node}, disk {}: {state}, with {held}", disk.disk);
    match (&disk.fault, disk.space) {
        _ if disk.state == DiskState::Retired => {}
        (Some(fault), _) => line += &format!(". ALARM: {fault}"),
        (None, Some(it)) => {
            line += &format!(
                ", {} of {} free",
                ByteSize(it.free_bytes),
                ByteSize(it.total_bytes)
            );
        }
        (None, None) => {}
    }
    line.extend(
        disk.waits_for
            .iter()
            .map(|it| format!(". It waits for {it}")),
    );
    if disk.state == DiskState::Retired && !disk.old_copies.is_empty() {
        let old = count(disk.old_copies.len() as u64, "database");
        line += &format!(". It may have old copies of {old}, which could not be checked");
    }
    line + "."
}
