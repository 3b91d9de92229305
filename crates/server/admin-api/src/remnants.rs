//! `/v1/archive/remnants`: the mail in the archive that no pruning reaches.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_archive::{ArchiveError, Remnant};
use candor_mail::{Operation, Query, Refusal};
use serde::{Deserialize, Serialize};

use crate::error::parse_body;
use crate::{ApiError, Shared, archive, holds};

#[derive(Serialize, Deserialize)]
pub struct Remnants {
    pub remnants: Vec<Remnant>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Discard {
    pub name: String,
    #[serde(default)]
    pub accept_data_loss: bool,
}

pub(crate) async fn list(State(admin): Shared) -> Result<Json<Remnants>, ApiError> {
    let (history, _) = admin
        .host()
        .archiving()
        .archive()
        .ok_or(ApiError::NoArchive)?;
    let remnants = history.remnants().await.map_err(failure)?;
    Ok(Json(Remnants { remnants }))
}

/// Returns those that are left.
pub(crate) async fn discard(State(admin): Shared, body: Bytes) -> Result<Json<Remnants>, ApiError> {
    let (order, host): (Discard, _) = (parse_body(&body)?, admin.host());
    let (history, _) = host.archiving().archive().ok_or(ApiError::NoArchive)?;
    let refuse = |why: &str| Err(ApiError::ArchiveRefused(why.to_owned()));
    if !order.accept_data_loss {
        return refuse(
            "it may have the last copy of some mail. To destroy that, add --accept-data-loss",
        );
    }
    for id in admin.all_databases().await? {
        match host
            .calls()
            .ask_database(id, Operation::Query(Query::AccountsConfirmed))
            .await
        {
            Err(Refusal::AccountsInDoubt) => {
                return refuse(
                    "it may have accounts and holds that this cluster lacks. Run `candor database confirm-accounts` first",
                );
            }
            answer => _ = answer?,
        }
    }
    if admin.overseer.membership().has_had_holds {
        let held = holds::list(State(admin.clone())).await?;
        if !held.holds.is_empty() || !held.unknown.is_empty() || held.is_growing {
            return refuse("it may have mail that is under a legal hold: see `candor hold list`");
        }
    }
    // Until then, the remnant may be all that a restore could use.
    _ = archive::flush(State(admin.clone())).await?;
    history
        .discard_remnant(&order.name)
        .await
        .map_err(failure)?;
    tracing::warn!("the archive's remnant {} has been discarded", order.name);
    list(State(admin)).await
}

fn failure(error: ArchiveError) -> ApiError {
    match archive::may_pass(&error) {
        true => ApiError::Archive(error.to_string()),
        false => ApiError::ArchiveRefused(error.to_string()),
    }
}
