//! Legal holds: `docs/operating/retention.md`.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Address, Answer, Change, Operation, Query, Refusal};
use candor_mail::{RetentionAnswer, RetentionChange, RetentionQuery};
use candor_protocol::MailService;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{Admin, ApiError, Shared, users};

const DATABASES_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub address: Address,
    /// Null unless the account is held.
    pub since_unix_seconds: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Holds {
    pub holds: Vec<Hold>,
    /// Those that did not answer.
    pub unknown: Vec<DatabaseId>,
    /// Accounts are moving between databases, so one may have been missed.
    pub is_growing: bool,
}

impl Admin {
    /// Leaves word where no forcing undoes it.
    async fn note_first_hold(&self) -> Result<(), ApiError> {
        if !self.overseer.membership().has_had_holds {
            let note = |orders: &mut candor_cluster::Orders| {
                orders.members.has_had_holds = true;
                Ok(())
            };
            crate::fleet::give_order(self, note).await?;
        }
        Ok(())
    }

    /// Before an account is deleted.
    pub(super) async fn require_no_undone_hold(&self, name: &Address) -> Result<(), ApiError> {
        if !self.overseer.membership().has_had_holds {
            return Ok(());
        }
        let account = self.first_address(name).await?;
        match self
            .service
            .ask(&account, Operation::Query(Query::AccountsConfirmed))
            .await
        {
            Err(Refusal::AccountsInDoubt) => Err(ApiError::HoldInDoubt),
            answer => Ok(answer.map(drop)?),
        }
    }
}

pub(super) async fn place(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    admin.host().node().await_level().await?;
    admin.note_first_hold().await?;
    let change = Change::Retention(RetentionChange::PlaceHold);
    users::edit(&admin, &address, change).await?;
    if let Some((history, runtime)) = admin.host().archiving().archive() {
        let history = history.clone();
        let noting = runtime.spawn(async move { history.note_legal_hold().await });
        noting
            .await
            .map_err(|_| Refusal::Unavailable)?
            .map_err(|why| {
                ApiError::Archive(format!(
                    "the hold is placed, but a restore would not know of it: {why}. Run this again"
                ))
            })?;
    }
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn release(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    admin.host().node().await_level().await?;
    let change = Change::Retention(RetentionChange::ReleaseHold);
    users::edit(&admin, &address, change).await
}

pub(super) async fn show(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<Json<Hold>, ApiError> {
    admin.host().node().await_level().await?;
    let (address, query) = (
        address.parse()?,
        Query::Retention(RetentionQuery::HeldSince),
    );
    let account = admin.first_address(&address).await?;
    match admin.service.ask(&account, Operation::Query(query)).await? {
        Answer::Retention(RetentionAnswer::HeldSince(since_unix_seconds)) => Ok(Json(Hold {
            address,
            since_unix_seconds,
        })),
        _ => Err(Refusal::Unavailable.into()),
    }
}

/// It reads every database's directory, and no mailbox.
pub(super) async fn list(State(admin): Shared) -> Result<Json<Holds>, ApiError> {
    admin.host().node().await_level().await?;
    let was_growing = admin.may_be_growing().await;
    let (host, mut all) = (admin.host(), Holds::default());
    let databases = admin.all_databases().await?;
    let asking =
        stream::iter(databases.clone()).map(|id| async move { (id, holds_in(host, id).await) });
    let mut answers = asking.buffered(DATABASES_AT_ONCE);
    while let Some((id, holds)) = answers.next().await {
        match holds {
            Some(holds) => all.holds.extend(holds),
            None => all.unknown.push(id),
        }
    }
    all.holds.sort_by(|a, b| a.address.cmp(&b.address));
    all.is_growing =
        was_growing || admin.may_be_growing().await || admin.all_databases().await? != databases;
    Ok(Json(all))
}

async fn holds_in(host: &Host, database: DatabaseId) -> Option<Vec<Hold>> {
    let (mut holds, mut after) = (Vec::new(), None);
    loop {
        let query = Operation::Query(Query::Retention(RetentionQuery::Held { after }));
        let answer = host.calls().ask_database(database, query).await;
        let Ok(Answer::Retention(RetentionAnswer::Held { accounts, next })) = answer else {
            return None;
        };
        holds.extend(accounts.into_iter().map(|(address, since)| Hold {
            address,
            since_unix_seconds: Some(since),
        }));
        after = next;
        if after.is_none() {
            return Some(holds);
        }
    }
}
