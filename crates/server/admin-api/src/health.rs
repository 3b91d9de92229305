//! Whether this node should get clients, and what is said of suspects.

use axum::extract::State;
use axum::http::StatusCode;
use candor_host::{CopyReport, Suspect};
use candor_replica::{NodeId, RoleName, Symptom};
use serde::{Deserialize, Serialize};

use super::Shared;
use super::status::DatabaseState;

/// Why a node is taken for slow.
#[derive(Debug, Serialize, Deserialize)]
pub struct SuspicionStatus {
    pub symptom: Symptom,
    pub reason: String,
    /// The nodes that say so.
    pub by: Vec<NodeId>,
    /// Suspicion ends once the symptom has stayed away for 10 s.
    pub last_seen_ms_ago: u64,
}

impl From<Suspect> for SuspicionStatus {
    fn from(suspect: Suspect) -> Self {
        Self {
            symptom: suspect.evidence.symptom,
            reason: suspect.evidence.to_string(),
            by: suspect.voters,
            last_seen_ms_ago: suspect.well_for.as_millis() as u64,
        }
    }
}

/// One database is enough: if all had to be online, one that waits would take every node out of
/// the load balancer. Suspicion cannot do that, since it takes two votes and a node has one.
pub(super) async fn readiness(State(admin): Shared) -> (StatusCode, String) {
    let host = admin.host();
    if admin.shutdown.has_begun() {
        return (
            StatusCode::SERVICE_UNAVAILABLE,
            "this node is stopping\n".into(),
        );
    }
    if !host.node().knows_members() {
        let reason = "this node passes no mail on until it has learned which nodes were removed. \
                      After a boot of its host or container, only etcd can tell it\n";
        return (StatusCode::SERVICE_UNAVAILABLE, reason.into());
    }
    if !host.node().has_served_level() {
        let reason = "this node waits for the cluster's format level; see `candor upgrade`\n";
        return (StatusCode::SERVICE_UNAVAILABLE, reason.into());
    }
    if let Some(suspect) = host.node().suspects().get(&host.me()) {
        let reason = format!("this node is suspected: {}\n", suspect.evidence);
        return (StatusCode::SERVICE_UNAVAILABLE, reason);
    }
    // Most often no other node has to be asked, and so a slow one is not waited for.
    let serves = |copy: &CopyReport| matches!(copy, CopyReport::Open(it) if it.role == RoleName::Active && it.waiting.is_none());
    let own = host.peers().report(host.me()).await;
    let is_ready = own.is_some_and(|report| report.copies.values().any(serves))
        || (admin.status().await.databases.iter()).any(|it| it.state == DatabaseState::Online);
    match is_ready {
        true => (StatusCode::OK, "ready\n".into()),
        false => (
            StatusCode::SERVICE_UNAVAILABLE,
            "this node reaches no database that is online\n".into(),
        ),
    }
}
