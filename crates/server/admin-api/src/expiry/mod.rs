//! The rule by which Trash and Junk expire: `docs/operating/retention.md`.
//!
//! It frees the space of mail that nobody reads again. It is off until an operator sets it, since it
//! deletes mail that no user has expunged: journal/expiry.md.

mod sweeper;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_cluster::{ExpiryOrder, Orders};
use candor_mail::ExpiryRule;
use serde::{Deserialize, Serialize};

use crate::error::parse_body;
use crate::{ApiError, Shared, fleet};

pub use sweeper::Sweeper;

const SHORT_PERIOD_SECONDS: u64 = 24 * 3600;

/// Null keeps a folder's mail for ever. Neither period may be left out.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewExpiry {
    #[serde(deserialize_with = "Option::deserialize")]
    pub trash_seconds: Option<u64>,
    #[serde(deserialize_with = "Option::deserialize")]
    pub junk_seconds: Option<u64>,
    /// Without this, a period of under a day is taken for a mistake of units.
    #[serde(default)]
    pub allow_short: bool,
}

fn rule_of(order: Option<ExpiryOrder>) -> ExpiryRule {
    ExpiryRule {
        trash_seconds: order.and_then(|it| it.trash_seconds),
        junk_seconds: order.and_then(|it| it.junk_seconds),
    }
}

pub(super) async fn show(State(admin): Shared) -> Result<Json<ExpiryRule>, ApiError> {
    let recorded = admin.coordinator.orders().await?.members.expiry;
    Ok(Json(rule_of(recorded.max(admin.overseer.expiry_order()))))
}

pub(super) async fn set(State(admin): Shared, body: Bytes) -> Result<Json<ExpiryRule>, ApiError> {
    let NewExpiry {
        trash_seconds,
        junk_seconds,
        allow_short,
    } = parse_body(&body)?;
    admin.require_retention_level().await?;
    match trash_seconds.into_iter().chain(junk_seconds).min() {
        Some(0) => {
            let why = "a period is not 0. To keep mail for ever, give `never`, or null";
            return Err(ApiError::BadRequest(why.into()));
        }
        Some(seconds @ ..SHORT_PERIOD_SECONDS) if !allow_short => {
            return Err(ApiError::BadRequest(format!(
                "{seconds} seconds is under a day. If that is meant, give --allow-short, or `allow_short`"
            )));
        }
        _ => {}
    }
    let change = |orders: &mut Orders| {
        let order = &mut orders.members.expiry;
        if rule_of(*order)
            != (ExpiryRule {
                trash_seconds,
                junk_seconds,
            })
        {
            let changes = order.map_or(0, |it| it.changes).saturating_add(1);
            *order = Some(ExpiryOrder {
                changes,
                trash_seconds,
                junk_seconds,
            });
        }
        Ok(())
    };
    Ok(Json(rule_of(
        fleet::give_order(&admin, change).await?.members.expiry,
    )))
}
