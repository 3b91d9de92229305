//! An operator's word for the nodes that are gone, where too few are left to vouch for the coordinator.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::status::Survey;
use super::{ApiError, Shared};

const TELL_TIMEOUT: Duration = Duration::from_secs(5);
const TELL_EVERY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vouch {
    /// Without it, nothing is changed.
    #[serde(default)]
    pub accept_data_loss: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Vouched {
    /// The nodes that do not answer, and that the word stands in for.
    pub silent: Vec<NodeId>,
    /// The databases that waited for their votes.
    pub waiting: Vec<DatabaseId>,
    /// Those that may now go on.
    pub released: Vec<DatabaseId>,
    /// Those whose copies have not been seen to take the word.
    pub unknown: Vec<DatabaseId>,
}

/// It holds only for the watches that are open now, so a restore afterwards is not excused.
pub(super) async fn vouch(State(admin): Shared, body: Bytes) -> Result<Json<Vouched>, ApiError> {
    let Vouch { accept_data_loss } = parse_body(&body)?;
    let (host, started) = (admin.host(), Instant::now());
    let mut untold = held_up(host).await;
    let databases = |copies: &[HeldUp]| BTreeSet::from_iter(copies.iter().map(|it| it.0));
    let waiting = databases(&untold);
    if accept_data_loss && !untold.is_empty() {
        candor_operations::validity_marks::give_up_marked_validities(&admin.overseer).await?;
    }
    while accept_data_loss && !untold.is_empty() && started.elapsed() < TELL_TIMEOUT {
        (untold.iter())
            .for_each(|&(id, node, watch)| host.steering().vouch_for_watch(node, id, watch));
        tokio::time::sleep(TELL_EVERY).await;
        let still = held_up(host).await;
        untold.retain(|&(id, node, _)| still.iter().any(|it| (it.0, it.1) == (id, node)));
    }
    let unknown = databases(&untold);
    Ok(Json(Vouched {
        silent: (host
            .node()
            .nodes()
            .iter()
            .copied()
            .filter(|&it| !host.peers().is_up(it)))
        .collect(),
        released: waiting.difference(&unknown).copied().collect(),
        unknown: unknown.into_iter().filter(|_| accept_data_loss).collect(),
        waiting: waiting.into_iter().collect(),
    }))
}

/// A copy that waits for votes, and its watch.
type HeldUp = (DatabaseId, NodeId, u64);

async fn held_up(host: &Host) -> Vec<HeldUp> {
    let survey = Survey::take(host, &host.node().nodes()).await;
    let of = |id| {
        let copies = survey.open_copies(id);
        copies.filter_map(move |(node, copy)| Some((id, node, copy.unproven_watch?)))
    };
    host.layout().database_ids().flat_map(of).collect()
}
