//! `GET /v1/incidents`: the nodes' records of faults, merged.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Query, State};
use candor_host::{IncidentRecord, MAX_INCIDENTS};
use candor_replica::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::{ApiError, Shared};

pub const DEFAULT_LIMIT: usize = 100;

#[derive(Default, Serialize, Deserialize)]
pub struct IncidentQuery {
    pub limit: Option<usize>,
    /// So many of the newest are left out.
    pub skip: Option<usize>,
    pub node: Option<u32>,
    /// Text that the disk's path must have.
    pub disk: Option<String>,
    /// The most from one disk, so that it cannot crowd out the others.
    pub per_disk: Option<usize>,
}

impl IncidentQuery {
    /// `records` are one node's, newest first. True if `per_disk` has left some out.
    fn narrow(&self, records: &mut Vec<IncidentRecord>) -> bool {
        records.retain(|it| self.disk.as_ref().is_none_or(|disk| it.disk.contains(disk)));
        let (before, mut seen) = (records.len(), BTreeMap::<String, usize>::new());
        if let Some(most) = self.per_disk {
            records.retain(|it| {
                let seen = seen.entry(it.disk.clone()).or_default();
                *seen += 1;
                *seen <= most
            });
        }
        records.len() < before
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Incidents {
    /// Newest first, by each node's own clock.
    pub incidents: Vec<IncidentRecord>,
    /// The limit, or the most that one answer may hold, was reached. There may be older ones.
    pub more: bool,
    /// The nodes whose records are missing here.
    pub unanswered: Vec<NodeId>,
    /// Lines that were skipped, because the disk has spoilt them.
    pub garbled: u64,
    /// Faults that could not be recorded, since each node started.
    pub dropped: u64,
}

pub async fn list(
    State(admin): Shared,
    Query(query): Query<IncidentQuery>,
) -> Result<Json<Incidents>, ApiError> {
    let (host, skip) = (admin.host(), query.skip.unwrap_or(0).min(MAX_INCIDENTS));
    let end = skip
        .saturating_add(query.limit.unwrap_or(DEFAULT_LIMIT))
        .min(MAX_INCIDENTS);
    // A node cannot narrow its answer, so it is asked for all that it may give.
    let is_narrowed = query.disk.is_some() || query.per_disk.is_some();
    let asked = if is_narrowed { MAX_INCIDENTS } else { end };
    let nodes = match query.node {
        Some(node) => vec![admin.node(node)?],
        None => host.node().nodes().to_vec(),
    };
    let ask = async |&node: &NodeId| {
        let mut extract = host.peers().incidents(node, asked).await?;
        let more = (extract.records.len() >= asked) | query.narrow(&mut extract.records);
        extract.records.truncate(end);
        extract.records.shrink_to_fit();
        Some((extract, more))
    };
    let mut all = Incidents::default();
    for (&node, answer) in nodes.iter().zip(join_all(nodes.iter().map(ask)).await) {
        let Some((extract, more)) = answer else {
            all.unanswered.push(node);
            continue;
        };
        all.incidents.extend(extract.records);
        all.garbled += extract.garbled;
        all.dropped += extract.dropped;
        all.more |= more;
    }
    all.incidents.sort_by_key(|record| Reverse(record.time));
    all.more |= all.incidents.len() >= end;
    all.incidents.truncate(end);
    all.incidents.drain(..skip.min(all.incidents.len()));
    Ok(Json(all))
}
