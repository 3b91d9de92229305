//! What is wrong with databases and their copies.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use candor_disk::DatabaseId;
use candor_replica::NodeId;

use super::Severity::{Attention, Critical, Note};
use super::{Problem, ProblemKind};
use crate::status::{
    ClusterStatus, CopyState, CopySummary, DatabaseState, DatabaseStatus, MoveStatus,
};
use crate::words::{count, name_nodes};

pub(super) fn add_problems(status: &ClusterStatus, problems: &mut Vec<Problem>) {
    let up = BTreeSet::from_iter(status.nodes.iter().filter(|it| it.up).map(|it| it.id));
    let given_up = BTreeSet::from_iter(status.nodes_of_gone_sites());
    for database in &status.databases {
        let found = of_service(database, &given_up)
            .into_iter()
            .chain(of_copies(database, &up));
        problems.extend(found.map(|it| it.of([database.id])));
    }
    let waiting = (status.databases.iter()).filter(|it| it.state == DatabaseState::Waiting);
    let waiting = waiting.count() as u64;
    if waiting > 0 && status.coordinator_reachable {
        let text = format!(
            "If what is missing is gone for good, `candor database force-activate --all` shows \
             what {} would give up to go on.",
            count(waiting, "database")
        );
        problems.push(Problem::new(Note, ProblemKind::LastResort, text));
    }
}

fn of_service(database: &DatabaseStatus, given_up: &BTreeSet<NodeId>) -> Vec<Problem> {
    let (id, mut problems) = (database.id, Vec::new());
    let mut add = |severity, kind, text| problems.push(Problem::new(severity, kind, text));
    if database.state != DatabaseState::Online {
        let text = match (&database.reason, &database.waiting_for[..]) {
            (None, _) => format!("Database {id} has no active copy just now."),
            (Some(reason), []) => format!("Database {id} waits: {reason}."),
            (Some(reason), nodes) => {
                format!("Database {id} waits for {}: {reason}.", name_nodes(nodes))
            }
        };
        add(Critical, ProblemKind::DatabaseOffline, text);
    } else if (database.copies.iter())
        .filter(|it| it.state != CopyState::Down)
        .count()
        < 2
    {
        let mut down = (database.copies.iter()).filter(|it| it.state == CopyState::Down);
        let (kind, state) = match down.all(|it| given_up.contains(&it.node)) {
            true => (
                ProblemKind::CopyUnhealthy,
                "serves from its last copy. Stop no node until it has a second",
            ),
            false => (
                ProblemKind::DatabaseOffline,
                "can save no mail: fewer than two of its copies work",
            ),
        };
        add(Critical, kind, format!("Database {id} {state}."));
    }
    if let Some(shortage) = &database.short_of_room {
        let text = format!("Database {id} is SHORT OF ROOM, so {shortage}.");
        add(Critical, ProblemKind::ShortOfRoom, text);
    }
    if let mailboxes @ 1.. = database.quarantined_mailboxes {
        let text = format!("Database {id} has {mailboxes} of its mailboxes in quarantine.");
        add(Critical, ProblemKind::Quarantine, text);
    }
    if let Some(moving) = &database.moving {
        let severity = moving.problem.as_ref().map_or(Note, |_| Attention);
        add(severity, ProblemKind::Move, describe_move(id, moving));
    }
    problems
}

fn of_copies(database: &DatabaseStatus, up: &BTreeSet<NodeId>) -> Vec<Problem> {
    let (id, mut problems) = (database.id, Vec::new());
    for copy in &database.copies {
        let node = copy.node;
        let mut add = |kind, text| problems.push(Problem::new(Attention, kind, text).on(node));
        if copy.diverged {
            let text = format!(
                "ALARM: database {id}, on node {node}: the copy holds changes that the database does not. \
                 It is set aside once it has no page that the active lacks, and the third copy agrees."
            );
            add(ProblemKind::Diverged, text);
        }
        for path in &copy.set_aside {
            add(ProblemKind::SetAside, describe_set_aside(id, node, path));
        }
        // A node that is down and a database without an active each have one row of their own.
        let is_own_trouble = up.contains(&node) && database.active.is_some();
        let trouble = (copy.problem.clone()).or(describe_state(copy).filter(|_| is_own_trouble));
        if let Some(trouble) = trouble {
            let text = format!("Database {id}, on node {node}: {trouble}");
            add(ProblemKind::CopyUnhealthy, text);
        }
    }
    problems
}

pub(super) fn describe_set_aside(id: DatabaseId, node: NodeId, path: &str) -> String {
    if path.ends_with("-stand-in") {
        return format!(
            "ALARM: database {id}, on node {node}: {path} has a stand-in's log, which may hold \
             mail that the database gave up. No command reads it. Move it to a safe place."
        );
    }
    let advice = match path.trim_end_matches('/').ends_with("-forced") {
        // It is no whole copy.
        true => "Nothing can be put back from it, but repair may need it. Run `candor verify`",
        false => "See `candor incidents` and `candor database put-back`",
    };
    format!(
        "ALARM: database {id}, on node {node}: {path} may hold mail that the database gave up. \
         {advice}, then move it elsewhere."
    )
}

fn describe_state(copy: &CopySummary) -> Option<String> {
    let state = match copy.state {
        CopyState::Healthy => return None,
        CopyState::Down => "not running".to_owned(),
        CopyState::CatchingUp => format!("catching up, and {} behind", ByteSize(copy.lag_bytes)),
        CopyState::Seeding | CopyState::Repairing => {
            format!(
                "{}, with {} left",
                copy.state,
                count(copy.pages_pending, "page")
            )
        }
    };
    Some(format!("the copy is {state}."))
}

pub fn describe_move(database: DatabaseId, moving: &MoveStatus) -> String {
    let problem = (moving.problem.as_ref()).map(|it| format!(" It waits: {it}."));
    format!(
        "Database {database} is moving from node {} to node {}: {}, {} of {} pages.{}",
        moving.from,
        moving.to,
        moving.stage,
        moving.pages_done,
        moving.pages,
        problem.unwrap_or_default()
    )
}
