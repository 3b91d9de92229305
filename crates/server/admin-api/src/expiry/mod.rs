//! The rule by which Trash and Junk expire: `docs/operating/retention.md`.
//!
//! It frees the space of mail that nobody reads again. It is off until an operator sets it, since it
//! deletes mail that no user has expunged: journal/expiry.md.

mod sweeper;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_cluster::{ExpiryOrder, Orders};
use candor_host::Host;
use candor_mail::ExpiryRule;
use serde::{Deserialize, Serialize};

use crate::error::parse_body;
use crate::{ApiError, Shared, fleet};

pub use sweeper::Sweeper;

const CLOCK_POLL_PAUSE: std::time::Duration = std::time::Duration::from_millis(100);
const MAX_CLOCK_POLLS: u32 = 50;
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

/// Leaves out each period that has not passed once since it was turned on.
fn rule_in_effect(order: Option<ExpiryOrder>, unix_seconds: u64) -> ExpiryRule {
    let passed = |period: Option<u64>, since: Option<u64>| {
        period.filter(|&it| since.unwrap_or(0).saturating_add(it) < unix_seconds)
    };
    ExpiryRule {
        trash_seconds: order.and_then(|it| passed(it.trash_seconds, it.trash_since_unix_seconds)),
        junk_seconds: order.and_then(|it| passed(it.junk_seconds, it.junk_since_unix_seconds)),
    }
}

/// By the latest of the clocks that agree. A node that has just started has yet to hear the others'.
async fn agreed_unix_seconds(host: &Host) -> Result<u64, ApiError> {
    for _ in 0..MAX_CLOCK_POLLS {
        if let Some(range) = host.node().unix_seconds_range() {
            return Ok(*range.end());
        }
        tokio::time::sleep(CLOCK_POLL_PAUSE).await;
    }
    let why = "no two nodes agree on the time, from which a period would count. Set their clocks";
    Err(ApiError::BadRequest(why.into()))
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
    admin.host().node().await_level().await?;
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
    let now = match trash_seconds.or(junk_seconds) {
        Some(_) => Some(agreed_unix_seconds(admin.host()).await?),
        None => None,
    };
    let change = |orders: &mut Orders| {
        let order = &mut orders.members.expiry;
        if rule_of(*order)
            != (ExpiryRule {
                trash_seconds,
                junk_seconds,
            })
        {
            let changes = order.map_or(0, |it| it.changes).saturating_add(1);
            let with_trash = order.filter(|it| it.trash_seconds.is_some());
            let with_junk = order.filter(|it| it.junk_seconds.is_some());
            *order = Some(ExpiryOrder {
                changes,
                trash_seconds,
                junk_seconds,
                trash_since_unix_seconds: with_trash.map_or(now, |it| it.trash_since_unix_seconds),
                junk_since_unix_seconds: with_junk.map_or(now, |it| it.junk_since_unix_seconds),
            });
        }
        Ok(())
    };
    Ok(Json(rule_of(
        fleet::give_order(&admin, change).await?.members.expiry,
    )))
}
