//! `POST /v1/scripts/check`: whether this node would store a Sieve script, and has what it includes.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{ApiError, Shared};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckScript {
    pub source: String,
}

#[derive(Serialize, Deserialize)]
pub struct ScriptChecked {
    pub problem: Option<String>,
}

pub(super) async fn check(
    State(admin): Shared,
    body: Bytes,
) -> Result<Json<ScriptChecked>, ApiError> {
    let CheckScript { source } = parse_body(&body)?;
    let problem = admin.filter.find_problem(source).await?;
    Ok(Json(ScriptChecked { problem }))
}
