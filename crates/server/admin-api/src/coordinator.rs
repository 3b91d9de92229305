//! An operator's word that the coordinator has not gone back, which a lone active cannot know.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::Shared;
use super::status::Survey;

const TELL_TIMEOUT: Duration = Duration::from_secs(5);
const TELL_EVERY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub struct NotRestored {
    /// The databases whose lone actives may now rebuild.
    pub released: Vec<DatabaseId>,
    /// Those whose actives have not been seen to take the word.
    pub unknown: Vec<DatabaseId>,
}

/// It holds only for the watches that are open now, so a restore afterwards is not excused.
pub(super) async fn not_restored(State(admin): Shared) -> Json<NotRestored> {
    let (host, started) = (admin.host(), Instant::now());
    let (mut untold, mut released) = (held_up(host).await, Vec::new());
    while !untold.is_empty() && started.elapsed() < TELL_TIMEOUT {
        (untold.iter()).for_each(|&(id, node, watch)| host.vouch_for_watch(node, id, watch));
        tokio::time::sleep(TELL_EVERY).await;
        let survey = Survey::take(host, &host.nodes()).await;
        let is_free = |id| (survey.leader(id)).is_some_and(|it| it.1.unproven_watch.is_none());
        released.extend(untold.extract_if(.., |it| is_free(it.0)).map(|it| it.0));
    }
    let unknown = untold.iter().map(|it| it.0).collect();
    Json(NotRestored { released, unknown })
}

async fn held_up(host: &Host) -> Vec<(DatabaseId, NodeId, u64)> {
    let survey = Survey::take(host, &host.nodes()).await;
    let of = |id| {
        let (node, active) = survey.leader(id)?;
        Some((id, node, active.unproven_watch?))
    };
    host.layout().database_ids().filter_map(of).collect()
}
