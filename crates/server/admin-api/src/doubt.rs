//! The databases that may lack accounts, since a forced activation or a restore.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Change, Operation, Query, Refusal};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{ApiError, Shared};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub const ADVICE: &str = "Mail for unknown addresses, user+detail among them, gets \
    \"try again\". Create the missing accounts, then run `candor database confirm-accounts --all`.";

#[derive(Default, Serialize, Deserialize)]
pub struct AccountsInDoubt {
    pub databases: Vec<DatabaseId>,
    /// Those that did not answer.
    pub unknown: Vec<DatabaseId>,
}

pub(super) async fn list(State(admin): Shared) -> Result<Json<AccountsInDoubt>, ApiError> {
    let all = admin.all_databases().await?;
    Ok(Json(ask(admin.host(), all, ANSWER_TIMEOUT).await))
}

pub(super) async fn ask(
    host: &Host,
    databases: Vec<DatabaseId>,
    limit: Duration,
) -> AccountsInDoubt {
    let mut found = AccountsInDoubt::default();
    let ask = async |id| {
        let asking = host.ask_database(id, Operation::Query(Query::AccountsConfirmed));
        (id, timeout(limit, asking).await)
    };
    for (id, answer) in join_all(databases.into_iter().map(ask)).await {
        match answer {
            Ok(Ok(_)) => {}
            Ok(Err(Refusal::AccountsInDoubt)) => found.databases.push(id),
            _ => found.unknown.push(id),
        }
    }
    found
}

pub(super) async fn confirm(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<StatusCode, ApiError> {
    let (database, change) = (
        admin.database(id)?,
        Operation::Change(Change::ConfirmAccounts),
    );
    admin.host().ask_database(database, change).await?;
    Ok(StatusCode::NO_CONTENT)
}
