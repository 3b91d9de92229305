//! Keeps the index of Message-IDs near the present. Each node does so for the databases that are active on it.
//!
//! No answer depends on it. A search itself reads whatever the index lacks.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Answer, Change, Operation, Query, Refusal, WITHDRAWAL_LEVEL};
use candor_mail::{WithdrawalAnswer, WithdrawalChange, WithdrawalQuery};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{ApiError, Shared};

/// The mail of this long is most often still in the cache, and costs a search little.
const INTERVAL: Duration = Duration::from_secs(600);
/// After each step it rests so many times as long as that took.
const REST_FACTOR: u32 = 3;
const MAX_REST: Duration = Duration::from_millis(100);
/// About as many as a step takes.
const ACCOUNTS_OFFERED: usize = 64;
const DATABASES_AT_ONCE: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Indexed {
    /// The accounts that had changed.
    pub accounts: u64,
    pub unfinished: Vec<UnfinishedDatabase>,
}

#[derive(Serialize, Deserialize)]
pub struct UnfinishedDatabase {
    pub database: DatabaseId,
    pub reason: String,
}

pub async fn run(host: Host) {
    loop {
        sleep(INTERVAL).await;
        if host.node().level() < WITHDRAWAL_LEVEL {
            continue;
        }
        for (database, _) in host.copies().own_slot_reports() {
            if let Err(why) = catch_up(&host, database, REST_FACTOR).await {
                tracing::info!("database {database}: the index of Message-IDs waits: {why}");
            }
        }
    }
}

pub(crate) async fn run_now(State(admin): Shared) -> Result<Json<Indexed>, ApiError> {
    let (databases, host) = (admin.prepare_scan().await?, admin.host());
    let work = stream::iter(databases).map(|it| async move { (it, catch_up(host, it, 0).await) });
    let (mut work, mut done) = (work.buffered(DATABASES_AT_ONCE), Indexed::default());
    while let Some((database, result)) = work.next().await {
        match result.map_err(|why| why.to_string()) {
            Ok(accounts) => done.accounts += accounts,
            Err(reason) => done
                .unfinished
                .push(UnfinishedDatabase { database, reason }),
        }
    }
    Ok(Json(done))
}

/// Returns how many accounts had changed. If none has, it writes nothing.
async fn catch_up(host: &Host, database: DatabaseId, rest_factor: u32) -> Result<u64, Refusal> {
    let ask = async |operation| {
        let began = Instant::now();
        let answer = host.calls().ask_database(database, operation).await;
        if rest_factor > 0 {
            sleep((began.elapsed() * rest_factor).min(MAX_REST)).await;
        }
        answer
    };
    let (mut after, mut count) = (None, 0);
    loop {
        let query = Query::Withdrawal(WithdrawalQuery::Unindexed { after }.into());
        let Answer::Withdrawal(answer) = ask(Operation::Query(query)).await? else {
            return Err(Refusal::Unavailable);
        };
        let WithdrawalAnswer::Unindexed { accounts, next } = *answer else {
            return Err(Refusal::Unavailable);
        };
        let mut left = &accounts[..];
        while !left.is_empty() {
            let offered = left[..left.len().min(ACCOUNTS_OFFERED)].to_vec();
            let change = Change::Withdrawal(WithdrawalChange::Index(offered).into());
            let Answer::Indexed(finished) = ask(Operation::Change(change)).await? else {
                return Err(Refusal::Unavailable);
            };
            left = left.get(finished as usize..).unwrap_or_default();
        }
        (after, count) = (next, count + accounts.len() as u64);
        if after.is_none() {
            return Ok(count);
        }
    }
}
