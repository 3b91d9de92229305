//! `/v1/repair`: the settings of the node that is asked, until it restarts.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_config::RepairTable;

use super::error::parse_body;
use super::{ApiError, Shared};

pub async fn show(State(admin): Shared) -> Json<RepairTable> {
    Json(RepairTable::describing(
        admin.host().disks().repair_settings(),
    ))
}

pub async fn change(State(admin): Shared, body: Bytes) -> Result<Json<RepairTable>, ApiError> {
    let (host, changes) = (admin.host(), parse_body::<RepairTable>(&body)?);
    let settings = (changes.applied_to(host.disks().repair_settings()))
        .map_err(|error| ApiError::BadRequest(error.to_string()))?;
    host.disks().set_repair_settings(settings);
    tracing::info!(?settings, "the settings of repair were changed");
    Ok(Json(RepairTable::describing(settings)))
}
