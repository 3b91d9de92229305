//! `candor status`.

use bytesize::ByteSize;
use candor_admin_api::status::{ClusterStatus, CopyState, CopySummary, DatabaseStatus, NodeStatus};
use candor_process::say;

use super::client::Client;
use super::disks;
use super::words::{name_nodes, table};

pub async fn run(client: &Client, json: bool) -> anyhow::Result<()> {
    let answer: serde_json::Value = client.read(&["status"], &()).await?;
    match json {
        true => say(format_args!("{answer:#}")),
        false => {
            let status = serde_json::from_value(answer)?;
            say(render(&status));
            super::quarantine::tell(client, &status).await?;
            super::doubt::tell(client, &status).await?;
        }
    }
    Ok(())
}

pub fn render(status: &ClusterStatus) -> String {
    let nodes: Vec<_> = (status.nodes.iter())
        .map(|node| match (node.up, &node.suspected) {
            (_, Some(_)) => format!("{} SUSPECTED", node.id),
            (true, None) if node.draining => format!("{} draining", node.id),
            (true, None) => format!("{} up", node.id),
            (false, None) => format!("{} DOWN", node.id),
        })
        .collect();
    let coordinator = match status.coordinator_reachable {
        true if status.coordinator_problem.is_some() => "READ-ONLY",
        true => "up",
        false => "DOWN (online databases carry on, but nothing can fail over)",
    };
    let header = [
        "DATABASE",
        "STATE",
        "EPOCH",
        "ACTIVE",
        "COPIES",
        "BAD PAGES",
        "REPAIRED",
    ];
    let mut text = format!(
        "Nodes: {} (as node {} sees them)\nCoordinator: {coordinator}\n",
        nodes.join(", "),
        status.answered_by
    );
    text += &super::upgrade::versions(&status.nodes);
    text += &format!("\n{}", table(header, status.databases.iter().map(row)));
    let mut notes: Vec<_> = status.databases.iter().flat_map(notes).collect();
    notes.extend(super::database::notes(status));
    notes.extend(status.nodes.iter().filter_map(suspicion));
    notes.extend(status.nodes.iter().filter_map(|it| old_copies(status, it)));
    notes.extend(status.nodes.iter().filter_map(no_vote));
    notes.extend(disks::notes(status));
    notes.extend(super::archive::notes(status));
    let problems = status
        .coordinator_problem
        .iter()
        .chain(&status.coordinator_warnings);
    notes.extend(problems.map(|problem| format!("Warning: {problem}")));
    if !notes.is_empty() {
        text += &format!("\n\n{}", notes.join("\n"));
    }
    text
}

fn old_copies(status: &ClusterStatus, node: &NodeStatus) -> Option<String> {
    let is_drained_unseen = status.may_hide_old_copies(node);
    super::fleet::tell_of_old_copies(node.id, &node.old_copies, is_drained_unseen)
}

fn no_vote(node: &NodeStatus) -> Option<String> {
    let (id, why) = (node.id, node.no_vote.as_ref()?);
    Some(format!("Node {id} has no vote in failovers: {why}."))
}

fn suspicion(node: &NodeStatus) -> Option<String> {
    let suspicion = node.suspected.as_ref()?;
    Some(format!(
        "Node {} is suspected by {}: {}.\n  Its databases are served from other nodes where \
         possible, and return once it has been well for a while.",
        node.id,
        name_nodes(&suspicion.by),
        suspicion.reason
    ))
}

fn row(database: &DatabaseStatus) -> [String; 7] {
    let copies = database.copies.iter();
    let detected: u64 = copies.clone().map(|copy| copy.counts.pages_detected).sum();
    let restored = |copy: &CopySummary| copy.counts.pages_repaired - copy.counts.pages_given_up;
    let repaired: u64 = copies.clone().map(restored).sum();
    [
        database.id.to_string(),
        database.state.to_string(),
        database.epoch.to_string(),
        database.active.map_or("-".into(), |node| node.to_string()),
        copies.map(describe).collect::<Vec<_>>().join(", "),
        detected.to_string(),
        repaired.to_string(),
    ]
}

fn describe(copy: &CopySummary) -> String {
    let detail = match copy.state {
        CopyState::CatchingUp if copy.lag_bytes > 0 => {
            format!(" ({} behind)", ByteSize(copy.lag_bytes))
        }
        CopyState::Seeding | CopyState::Repairing => {
            format!(" ({} pages left)", copy.pages_pending)
        }
        CopyState::Healthy if copy.sweeping => " (sweeping)".to_owned(),
        _ => String::new(),
    };
    format!("{} {}{detail}", copy.node, copy.state)
}

fn notes(database: &DatabaseStatus) -> impl Iterator<Item = String> {
    let id = database.id;
    let waits = (database.reason.iter()).map(move |reason| match &database.waiting_for[..] {
        [] => format!("Database {id} waits: {reason}."),
        nodes => format!("Database {id} waits for {}: {reason}.", name_nodes(nodes)),
    });
    let shortage = (database.short_of_room.iter())
        .map(move |shortage| format!("Database {id} is SHORT OF ROOM, so {shortage}."));
    waits
        .chain(shortage)
        .chain(super::moves::note(database))
        .chain(database.copies.iter().filter_map(move |copy| {
            let (node, problem) = (copy.node, copy.problem.as_ref()?);
            Some(format!("Database {id}, on node {node}: {problem}"))
        }))
}
