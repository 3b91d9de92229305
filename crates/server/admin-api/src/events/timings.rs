//! `GET /v1/timings`: the last minute's waits, without a Prometheus.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Query, State};
use candor_events::timings::{Operation, Recent, WINDOW_SECONDS};
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::{QUICK_ANSWER_TIMEOUT, Question};
use crate::{ApiError, Shared};

#[derive(Deserialize)]
pub(crate) struct TimingsQuery {
    /// Without it, all nodes together.
    node: Option<u32>,
}

/// Operations and nodes with nothing to count are left out.
#[derive(Serialize, Deserialize)]
pub struct Timings {
    pub window_seconds: u64,
    pub operations: Vec<OperationTimes>,
    /// Each over the operations that should be quick in any mailbox.
    pub nodes: Vec<NodeTimes>,
    pub unanswered: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct OperationTimes {
    pub operation: String,
    pub count: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

#[derive(Serialize, Deserialize)]
pub struct NodeTimes {
    pub node: NodeId,
    pub count: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

pub(crate) async fn show(
    State(admin): Shared,
    Query(query): Query<TimingsQuery>,
) -> Result<Json<Timings>, ApiError> {
    let nodes = match query.node {
        Some(id) => vec![admin.node(id)?],
        None => admin.host().node().nodes().to_vec(),
    };
    let asking = admin.events.ask_each::<BTreeMap<String, Recent>>(
        &nodes,
        Question::Timings,
        QUICK_ANSWER_TIMEOUT,
    );
    let (answers, unanswered) = asking.await;
    let operations = Operation::ALL.iter().filter_map(|operation| {
        let (count, failed, p50_ms, p99_ms) =
            sum(answers.iter().filter_map(|it| it.1.get(operation.name())))?;
        Some(OperationTimes {
            operation: operation.name().into(),
            count,
            failed,
            p50_ms,
            p99_ms,
        })
    });
    let nodes = answers.iter().filter_map(|(node, times)| {
        let interactive = Operation::ALL.iter().filter(|it| it.is_interactive());
        let (count, failed, p50_ms, p99_ms) =
            sum(interactive.filter_map(|it| times.get(it.name())))?;
        Some(NodeTimes {
            node: *node,
            count,
            failed,
            p50_ms,
            p99_ms,
        })
    });
    Ok(Json(Timings {
        window_seconds: WINDOW_SECONDS,
        operations: operations.collect(),
        nodes: nodes.collect(),
        unanswered,
    }))
}

/// The count, the failures, the p50 and the p99.
fn sum<'a>(parts: impl Iterator<Item = &'a Recent>) -> Option<(u64, u64, f64, f64)> {
    let mut all = Recent::default();
    parts.for_each(|it| all.add(it));
    let ms = |percent| Some(all.percentile(percent)?.as_micros() as f64 / 1000.0);
    Some((all.count(), all.failed, ms(50)?, ms(99)?))
}
