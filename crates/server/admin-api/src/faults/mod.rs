//! `/v1/faults`: drives the faulty disk of the node that is asked.

mod action;
mod injector;
mod ledger;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use candor_host::DiskNumber;
use parking_lot::Mutex;
use serde::Deserialize;

use super::error::parse_body;
use super::routes::Encoded;
use super::{Admin, ApiError, Shared};

pub use action::{FaultAction, FileName};
pub use injector::{FaultError, Injector};
pub use ledger::FaultLedger;

/// One for each disk.
pub type Injectors = Arc<Mutex<BTreeMap<DiskNumber, Arc<Injector>>>>;

#[derive(Deserialize)]
pub(super) struct FaultQuery {
    /// Without it, all the node's disks are meant.
    disk: Option<DiskNumber>,
    #[serde(default)]
    list: u8,
}

pub(super) async fn act(
    State(admin): Shared,
    Query(query): Query<FaultQuery>,
    body: Bytes,
) -> Result<Json<serde_json::Value>, ApiError> {
    let mut injectors = admin.injectors(query.disk)?;
    let action: FaultAction = parse_body(&body)?;
    tracing::warn!(?action, "the fault injector was given an order");
    if let FaultAction::Script { database, .. } | FaultAction::FlipBit { database, .. } = action {
        injectors = admin.injectors(Some(admin.host().disks().disk_of(database)))?;
    }
    for injector in injectors {
        injector.set_hosted(admin.host().copies().hosted().collect());
        let (action, host) = (action.clone(), admin.host().clone());
        blocking(move || injector.apply(action, || host.copies().drop_page_cache())).await?;
    }
    Ok(Json(serde_json::json!({})))
}

pub(super) async fn show(
    State(admin): Shared,
    Query(query): Query<FaultQuery>,
) -> Result<Encoded<Option<FaultLedger>>, ApiError> {
    let injectors = admin.injectors(query.disk)?;
    let ledgers = injectors
        .into_iter()
        .map(move |it| it.ledger(query.list != 0));
    // After a storm even the encoding of the list is too much for a thread that serves mail.
    Ok(blocking(move || Encoded::new(&ledgers.reduce(FaultLedger::merged))).await)
}

impl Admin {
    fn injectors(&self, disk: Option<DiskNumber>) -> Result<Vec<Arc<Injector>>, ApiError> {
        let all = self.injectors.lock();
        match disk {
            _ if all.is_empty() => Err(ApiError::HonestDisk(self.host().me())),
            None => Ok(all.values().cloned().collect()),
            Some(disk) => (all.get(&disk).map(|it| vec![it.clone()]))
                .ok_or_else(|| ApiError::BadRequest(format!("this node has no disk {disk}"))),
        }
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // The process is shutting down.
        Err(_) => std::future::pending().await,
    }
}
