//! Each node's row, and what is wrong with it.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use candor_disk::DatabaseId;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::Severity::{Attention, Note};
use super::databases::describe_set_aside;
use super::disks::{self, DiskRow, HeldCopy, PageCounts};
use super::{Problem, ProblemKind};
use crate::events::troubles::NodeTroubles;
use crate::status::{ClusterStatus, NodeStatus};
use crate::words::{count, name_nodes};

#[derive(Serialize, Deserialize)]
pub struct NodeRow {
    pub id: NodeId,
    pub rack: String,
    pub site: Option<String>,
    pub state: NodeState,
    pub version: Option<String>,
    pub copies: usize,
    pub actives: usize,
    #[serde(flatten)]
    pub pages: PageCounts,
    /// Empty while the node is down.
    pub disks: Vec<DiskRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Draining,
    Suspected,
    Down,
}

pub(super) fn rows(status: &ClusterStatus, problems: &mut Vec<Problem>) -> Vec<NodeRow> {
    let mut held = BTreeMap::<_, Vec<HeldCopy>>::new();
    for database in &status.databases {
        for copy in &database.copies {
            held.entry(copy.node).or_default().push((database, copy));
        }
    }
    let row = |node: &NodeStatus| {
        let copies = held.remove(&node.id).unwrap_or_default();
        problems.extend(of_node(node, &copies).into_iter().map(|it| it.on(node.id)));
        let actives = copies.iter().filter(|(it, _)| it.active == Some(node.id));
        NodeRow {
            id: node.id,
            rack: node.rack.clone(),
            site: node.site.clone(),
            state: match node.up {
                false => NodeState::Down,
                true if node.suspected.is_some() => NodeState::Suspected,
                true if node.draining => NodeState::Draining,
                true => NodeState::Up,
            },
            version: node.version.clone(),
            copies: copies.len(),
            actives: actives.count(),
            pages: PageCounts::of(&copies),
            disks: disks::rows(node, &copies, problems),
        }
    };
    status.nodes.iter().map(row).collect()
}

/// Adds what only each node itself knows.
pub(super) fn add_own_reports(
    troubles: &BTreeMap<NodeId, NodeTroubles>,
    nodes: &mut [NodeRow],
    problems: &mut Vec<Problem>,
) {
    for node in nodes {
        let Some(own) = troubles.get(&node.id) else {
            continue;
        };
        // The row has counted only the copies that the node still has.
        let elsewhere = own.pages_repaired.saturating_sub(node.pages.pages_repaired);
        node.pages.pages_repaired += elsewhere;
        node.pages.pages_detected += elsewhere;
        if let Some(space) = own.nearly_full_data_folder {
            let text = format!(
                "ALARM: node {}: the disk of its data_dir is nearly full, with {} of {} free. It \
                 has the node's events and votes, and the log that it saves as a stand-in.",
                node.id,
                ByteSize(space.free_bytes),
                ByteSize(space.total_bytes)
            );
            problems.push(Problem::new(Attention, ProblemKind::DiskFull, text).on(node.id));
        }
        if let Some(problem) = &own.oauth_problem {
            let text = format!("Node {}: {problem}", node.id);
            problems.push(Problem::new(Attention, ProblemKind::OauthKeys, text).on(node.id));
        }
    }
}

fn of_node(node: &NodeStatus, copies: &[HeldCopy]) -> Vec<Problem> {
    let (id, mut problems) = (node.id, Vec::new());
    if !node.up {
        let databases = count(copies.len() as u64, "database");
        let text = format!("Node {id} does not answer. It has copies of {databases}.");
        let problem = Problem::new(Attention, ProblemKind::NodeDown, text);
        problems.push(problem.of(copies.iter().map(|(database, _)| database.id)));
    }
    if let Some(suspicion) = &node.suspected {
        let text = format!(
            "Node {id} is suspected by {}: {}. Its databases are served from other nodes where \
             possible, and return once it has been well for a while.",
            name_nodes(&suspicion.by),
            suspicion.reason
        );
        problems.push(Problem::new(Attention, ProblemKind::NodeSuspected, text));
    }
    if let Some(why) = &node.no_vote {
        let text = format!("Node {id} has no vote in failovers: {why}.");
        problems.push(Problem::new(Attention, ProblemKind::NoVote, text));
    }
    for (database, path) in &node.set_aside {
        let text = describe_set_aside(*database, id, path);
        problems.push(Problem::new(Attention, ProblemKind::SetAside, text).of([*database]));
    }
    let old = tell_of_old_copies(id, &node.old_copies, !node.up && copies.is_empty());
    problems.extend(
        old.map(|text| {
            Problem::new(Note, ProblemKind::OldCopies, text).of(node.old_copies.clone())
        }),
    );
    problems
}

pub fn tell_of_old_copies(
    node: NodeId,
    databases: &[DatabaseId],
    is_drained_unseen: bool,
) -> Option<String> {
    let names = Vec::from_iter(databases.iter().map(ToString::to_string)).join(", ");
    match databases {
        [] if is_drained_unseen => Some(format!(
            "Node {node} is down, and may have old copies that are the last source of a page. \
             Keep its disk until `candor node remove {node}` succeeds."
        )),
        [] => None,
        _ => Some(format!(
            "Node {node} keeps old copies (of database {names}), each until two others have read \
             all their pages right. Keep its disk until then."
        )),
    }
}
