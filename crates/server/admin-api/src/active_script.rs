//! Showing an account's active Sieve script and what it has queued, switching it off, and allowing it after a forcing.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_login::NamedAccount;
use candor_mail::{AccessEdit, Address, Answer, Change, INCIDENTS_LEVEL, Operation, OutboxStep};
use candor_mail::{
    OPERATORS_WORD_LEVEL, Query, QueuedRedirect, Refusal, Request, ScriptEdit, Word,
};
use candor_protocol::MailService;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::routes::note_account;
use crate::{Admin, ApiError, Shared};

/// They share commits.
const HASTENED_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct AccountScripts {
    /// The name of the script that filters its mail.
    pub active: Option<String>,
    /// All that are stored, since the active one may include the others.
    pub scripts: Vec<StoredScript>,
    /// The recipient of each redirect, response and notification that the relay has not taken yet.
    pub outbox: Vec<String>,
    /// They are from before a forcing or a restore, so they file mail but drop and send none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_restrained: bool,
}

#[derive(Serialize, Deserialize)]
pub struct StoredScript {
    pub name: String,
    pub source: String,
}

impl Admin {
    /// It reaches no other account that has got the address since.
    async fn ask_account(
        &self,
        account: &NamedAccount,
        operation: Operation,
    ) -> Result<Answer, Refusal> {
        let request = Request {
            account: account.first_address.clone(),
            incarnation: Some(account.profile.incarnation.without_login()),
            operation,
            watch: None,
        };
        Ok(self.service.call(request).await?.answer)
    }

    pub(crate) async fn are_scripts_restrained(
        &self,
        account: &NamedAccount,
    ) -> Result<bool, Refusal> {
        if self.host().node().level() < OPERATORS_WORD_LEVEL {
            return Ok(false);
        }
        let answer = self.ask_account(account, Operation::Query(Query::Restraint));
        Ok(answer.await? == Answer::Restraint(true))
    }

    async fn outbox(&self, account: &NamedAccount) -> Result<Vec<QueuedRedirect>, Refusal> {
        let query = Operation::Query(Query::Outbox { only: None });
        match self.ask_account(account, query).await? {
            Answer::Redirects(queued) => Ok(queued),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// Has stopped redirects go to INBOX now. If this fails, each does so at its next try.
    pub(crate) async fn hasten_stopped_redirects(self: Arc<Self>, name: Address) -> Option<()> {
        (self.host().node().level() >= INCIDENTS_LEVEL).then_some(())?;
        let account = self.account_named(&name).await.ok()?;
        let hasten = |queued: QueuedRedirect| {
            let (id, step) = (queued.redirect.id, OutboxStep::HastenIfStopped);
            self.ask_account(&account, Operation::Change(Change::EditOutbox { id, step }))
        };
        let steps = Vec::from_iter(self.outbox(&account).await.ok()?.into_iter().map(hasten));
        stream::iter(steps)
            .buffer_unordered(HASTENED_AT_ONCE)
            .count()
            .await;
        Some(())
    }
}

pub(crate) async fn show(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<Json<AccountScripts>, ApiError> {
    let account = admin.account_named(&address.parse()?).await?;
    let ask = |query| admin.ask_account(&account, Operation::Query(query));
    let Answer::Scripts(listed) = ask(Query::Scripts).await? else {
        return Err(Refusal::Unavailable.into());
    };
    let mut scripts = Vec::new();
    for name in listed.names {
        // Otherwise it has just been renamed or deleted.
        let Answer::Script(Ok(source)) = ask(Query::Script { name: name.clone() }).await? else {
            return Err(Refusal::Unavailable.into());
        };
        let source = String::from_utf8_lossy(&source).into();
        scripts.push(StoredScript { name, source });
    }
    let outbox = admin.outbox(&account).await?.into_iter();
    Ok(Json(AccountScripts {
        are_restrained: !scripts.is_empty() && admin.are_scripts_restrained(&account).await?,
        active: listed.active,
        scripts,
        outbox: outbox.map(|it| it.redirect.to).collect(),
    }))
}

/// Lets a script from before a forcing or a restore drop and send mail again.
pub(crate) async fn allow(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    admin.host().node().await_level().await?;
    let account = admin.account_named(&address.parse()?).await?;
    note_account(&account.first_address, account.name());
    if admin.host().node().level() >= OPERATORS_WORD_LEVEL {
        let word = Operation::Change(Change::OperatorsWord(Word::AllowScript));
        admin.ask_account(&account, word).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// The script stays stored, as evidence and so that its owner can mend it.
pub(crate) async fn switch_off(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    admin.host().node().await_level().await?;
    let account = admin.account_named(&address.parse()?).await?;
    note_account(&account.first_address, account.name());
    let change = |it| admin.ask_account(&account, Operation::Change(it));
    change(Change::EditScripts(ScriptEdit::Activate { name: None })).await?;
    if admin.host().node().level() >= INCIDENTS_LEVEL {
        let stop = Change::EditAccess(AccessEdit::StopOutbox);
        change(stop.clone()).await?;
        tokio::spawn(
            admin
                .clone()
                .hasten_stopped_redirects(account.first_address.clone()),
        );
        (admin.make_order_last(&account.first_address, &stop, None)).await?;
    } else if !account.profile.access.is_suspended
        && let queued @ 1.. = admin.outbox(&account).await?.len()
    {
        return Err(ApiError::OutboxNotStopped(queued));
    }
    Ok(StatusCode::NO_CONTENT)
}
