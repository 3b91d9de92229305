//! `GET /v1/incidents`: the nodes' records of faults, merged.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::{Query, State};
use candor_host::{IncidentRecord, MAX_INCIDENTS};
use candor_replica::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::Shared;

pub const DEFAULT_LIMIT: usize = 100;

#[derive(Serialize, Deserialize)]
pub struct IncidentQuery {
    pub limit: Option<usize>,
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

pub async fn list(State(admin): Shared, Query(query): Query<IncidentQuery>) -> Json<Incidents> {
    let (host, limit) = (admin.host(), query.limit.unwrap_or(DEFAULT_LIMIT));
    let limit = limit.min(MAX_INCIDENTS);
    let ask = async |&node: &NodeId| (node, host.incidents(node, limit).await);
    let mut all = Incidents::default();
    for (node, extract) in join_all(host.nodes().iter().map(ask)).await {
        let Some(extract) = extract else {
            all.unanswered.push(node);
            continue;
        };
        all.incidents.extend(extract.records);
        all.garbled += extract.garbled;
        all.dropped += extract.dropped;
    }
    all.incidents.sort_by_key(|record| Reverse(record.time));
    all.more = all.incidents.len() >= limit;
    all.incidents.truncate(limit);
    Json(all)
}
