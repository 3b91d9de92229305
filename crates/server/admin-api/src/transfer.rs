//! What `candor migrate` and `candor user export` ask of an account, and special uses.

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Extensions, HeaderMap, StatusCode};
use candor_mail::Salvaging;
use candor_mail::{AccountId, Address, Answer, Change, Operation, Query, Refusal, Step, Uses};
use candor_protocol::MailService;
use candor_protocol::imap::spelling::USES;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::routes::TransferCall;
use super::{Admin, ApiError, Shared};

/// The bodies are the nodes' own calls and answers, so the command must be of the node's release.
pub const MEDIA_TYPE: &str = concat!("application/vnd.candor.call.", env!("CARGO_PKG_VERSION"));

/// The account that a name stood for. It follows each answer, and the command sends the first after
/// each later call. So a name that changes hands ends the command.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Holder(Address, AccountId);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpecialUses {
    pub folder: String,
    /// Such as `sent`. None takes all away.
    pub uses: Vec<String>,
}

pub(super) async fn call(
    State(admin): Shared,
    Path(address): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(Extensions, Vec<u8>), ApiError> {
    if headers.get(CONTENT_TYPE).is_none_or(|it| it != MEDIA_TYPE) {
        let rule = format!("use the `candor` command of this node's release ({MEDIA_TYPE})");
        return Err(ApiError::BadRequest(rule));
    }
    let (call, rest) = postcard::take_from_bytes(&body).ok().unzip();
    let expected: Option<Holder> = rest.and_then(|it| postcard::from_bytes(it).ok().flatten());
    let call = call.and_then(|it| Some((kind_of(&it)?, it)));
    let (kind, operation) =
        call.ok_or(ApiError::BadRequest("that is no call of a transfer".into()))?;
    if let Operation::Change(Change::GiveUp { folder, uid }) = &operation {
        tracing::warn!("asked to give up UID {} in {folder:?} of {address}", uid.0);
    }
    if let Operation::Change(Change::GiveUpHidden(id)) = &operation {
        tracing::warn!("asked to give up the hidden message {id:?} of {address}");
    }
    admin.host().await_level().await?;
    let mut notes = Extensions::new();
    if let Some(kind) = kind {
        notes.insert(kind);
    }
    let name = address.parse()?;
    let holder = match admin.meaning(&name).await {
        Ok(it) => (it.into_account())
            .map(|it| Holder(it.first_address, it.profile.incarnation.account_id())),
        Err(refusal) if expected.is_some() => {
            let answer = postcard::to_stdvec(&Err::<Answer, _>(refusal));
            return Ok((notes, answer.expect("an answer can be encoded")));
        }
        // A salvage reads on without the account's record.
        Err(_) => None,
    };
    if expected.is_some() && holder.is_some() && expected != holder {
        let why = format!("{name} has become another account's address since this command began");
        return Err(ApiError::BadRequest(why));
    }
    let mut answer = match keep_validities_rising(&admin, &name, &operation).await {
        Ok(()) => admin.service.ask(&name, operation.clone()).await,
        Err(ApiError::Refused(refusal)) => Err(refusal),
        Err(error) => return Err(error),
    };
    // These are the answers at an account's new name.
    if let Err(Refusal::NoSuchAccount) | Ok(Answer::Quarantined(false)) = answer {
        answer = match admin.first_address(&name).await {
            Ok(address) if address == name => answer,
            Ok(address) => admin.service.ask(&address, operation).await,
            Err(refusal) => Err(refusal),
        };
    }
    let answer = postcard::to_stdvec(&(answer, holder)).expect("an answer can be encoded");
    Ok((notes, answer))
}

/// Before a transfer lists an account's folders, or gives one a UIDVALIDITY.
async fn keep_validities_rising(
    admin: &Admin,
    name: &Address,
    operation: &Operation,
) -> Result<(), ApiError> {
    let source = match operation {
        Operation::Query(Query::Names { .. } | Query::Salvage(Salvaging::Names { .. })) => None,
        Operation::Change(Change::Transfer {
            step: Step::Begin { uid_validity, .. },
            ..
        }) => Some(*uid_validity),
        _ => return Ok(()),
    };
    let Some(account) = admin.meaning(name).await?.into_account() else {
        return Ok(());
    };
    admin
        .host()
        .raise_validities(&account.first_address)
        .await?;
    match source {
        Some(validity) => admin.mark_migration(&account.first_address, validity).await,
        None => Ok(()),
    }
}

/// `None` unless a transfer may make this call. Otherwise its kind.
/// A change without a kind is an order of its own, and so always leaves an event.
fn kind_of(operation: &Operation) -> Option<Option<TransferCall>> {
    let (reading, copying) = (Some(TransferCall::Reading), Some(TransferCall::Copying));
    Some(match operation {
        Operation::Query(query) => match query {
            Query::Uidls { .. }
            | Query::Names { .. }
            | Query::Origins { .. }
            | Query::Inventory { .. }
            | Query::Messages { .. }
            | Query::Content { .. }
            | Query::Quarantined
            | Query::Scripts
            | Query::Script { .. }
            | Query::Outbox { .. }
            | Query::OutboxContent { .. }
            | Query::Namespace
            | Query::Hidden { .. }
            | Query::HiddenContent { .. }
            | Query::Level
            | Query::Salvage(_) => reading,
            _ => return None,
        },
        Operation::Change(Change::Transfer { step, .. }) => match step {
            Step::DestroyHidden(_) | Step::Unhide(_) => None,
            _ => copying,
        },
        Operation::Change(change) => match change {
            Change::KeepUidls { .. }
            | Change::Upload { .. }
            | Change::EditScripts(_)
            | Change::Subscribe { .. }
            | Change::Unsubscribe { .. }
            | Change::SetUses { .. } => copying,
            Change::SetNamespace(_)
            | Change::GiveUp { .. }
            | Change::GiveUpRedirect { .. }
            | Change::GiveUpHidden(_) => None,
            _ => return None,
        },
    })
}

pub(super) async fn set_uses(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let SpecialUses { folder: name, uses } = parse_body(&body)?;
    let uses = parse_uses(&uses)?;
    super::users::edit(&admin, &address, Change::SetUses { name, uses }).await
}

pub(crate) fn parse_uses(words: &[String]) -> Result<Uses, ApiError> {
    words.iter().try_fold(Uses::NONE, |all, word| {
        let word = word.trim_start_matches('\\');
        let known = USES.iter().find(|it| it.1[1..].eq_ignore_ascii_case(word));
        let rule = || format!("{word:?} is not one of archive, drafts, junk, sent and trash");
        (known.map(|it| all.with(it.0))).ok_or_else(|| ApiError::BadRequest(rule()))
    })
}
