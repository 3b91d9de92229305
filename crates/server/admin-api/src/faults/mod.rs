//! `/v1/faults`: drives the faulty disk of the node that is asked.

mod action;
mod injector;
mod ledger;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;

use super::error::parse_body;
use super::{Admin, ApiError, Shared};

pub use action::{FaultAction, FileName};
pub use injector::{FaultError, Injector};
pub use ledger::FaultLedger;

#[derive(Deserialize)]
pub(super) struct LedgerQuery {
    #[serde(default)]
    list: u8,
}

pub(super) async fn act(State(admin): Shared, body: Bytes) -> Result<impl IntoResponse, ApiError> {
    let injector = admin.injector()?;
    let action = parse_body(&body)?;
    tracing::warn!(?action, "the fault injector was given an order");
    injector.set_hosted(admin.host().hosted().collect());
    blocking(move || injector.apply(action, || admin.host().drop_page_cache())).await?;
    Ok(Json(serde_json::json!({})))
}

pub(super) async fn show(
    State(admin): Shared,
    Query(query): Query<LedgerQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let injector = admin.injector()?;
    // After a storm even the encoding of the list is too much for a thread that serves mail.
    let body = blocking(move || serde_json::to_vec(&injector.ledger(query.list != 0))).await;
    let body = body.expect("a ledger can be encoded");
    Ok(([(CONTENT_TYPE, "application/json")], body))
}

impl Admin {
    fn injector(&self) -> Result<Arc<Injector>, ApiError> {
        (self.injector.clone()).ok_or(ApiError::HonestDisk(self.host().me()))
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // The process is shutting down.
        Err(_) => std::future::pending().await,
    }
}
