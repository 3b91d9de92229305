//! What `candor migrate` and `candor user export` ask of an account, and special uses.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Extensions, HeaderMap, StatusCode};
use candor_login::NamedAccount;
use candor_mail::{AccountId, Address, Answer, Change, Operation, Query, Refusal, Step, Uses};
use candor_mail::{HIDDEN_DAYS, Request, Salvaging};
use candor_protocol::MailService;
use candor_protocol::imap::spelling::USES;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::routes::{self, TransferCall, note_detail};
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

/// For a domain's token. A migration raises marks that hold for the whole cluster, and stores what its command has packed.
pub(super) fn allow_only_reading(body: &Bytes) -> Result<Vec<Address>, ApiError> {
    match postcard::take_from_bytes(body) {
        Ok((Operation::Change(_), _)) => Err(ApiError::NotForDomain(
            "migrate, unhide or give up mail, or change a namespace",
        )),
        Ok((Operation::Query(Query::HiddenContent { id, .. }), _))
            if !id.is_hidden_by_transfer() =>
        {
            Err(ApiError::NotForDomain("read that"))
        }
        // The handler refuses what is no call.
        _ => Ok(Vec::new()),
    }
}

/// For a domain's token. What is withdrawn or held is the operator's, and comes last in the list.
fn keep_to_migrated_mail(answer: &mut Answer) {
    if let Answer::Hidden(listed) = answer {
        listed.retain(|it| it.id.is_hidden_by_transfer());
        // Under a hold it would never expire.
        for it in listed {
            it.seconds_left = it.seconds_left.min(HIDDEN_DAYS * 24 * 60 * 60);
        }
    }
}

pub(super) async fn call(
    State(admin): Shared,
    Extension(token): Extension<routes::Holder>,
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
    note_detail("call", describe(&operation));
    if let Operation::Change(Change::GiveUp { folder, uid }) = &operation {
        tracing::warn!("asked to give up UID {} in {folder:?} of {address}", uid.0);
    }
    if let Operation::Change(Change::GiveUpHidden(id)) = &operation {
        tracing::warn!("asked to give up the hidden message {id:?} of {address}");
    }
    admin.host().node().await_level().await?;
    let mut notes = Extensions::new();
    if let Some(kind) = kind {
        notes.insert(kind);
    }
    let name = address.parse()?;
    let account = match admin.meaning(&name).await {
        Ok(it) => it.into_account(),
        Err(refusal) if expected.is_some() => {
            let answer = postcard::to_stdvec(&Err::<Answer, _>(refusal));
            return Ok((notes, answer.expect("an answer can be encoded")));
        }
        // A salvage reads on without the account's record.
        Err(_) => None,
    };
    // A forcing or restore may have put withdrawn mail back into its folder.
    if let Some(account) = account.as_ref().filter(|_| token.domain.is_some()) {
        admin.service.require_open(&account.first_address).await?;
    }
    let holder = (account.as_ref()).map(|it| {
        Holder(
            it.first_address.clone(),
            it.profile.incarnation.account_id(),
        )
    });
    if expected.is_some() && holder.is_some() && expected != holder {
        let why = format!("{name} has become another account's address since this command began");
        return Err(ApiError::BadRequest(why));
    }
    let rising = match keep_validities_rising(&admin, &name, &operation).await {
        Err(ApiError::Refused(refusal)) => Err(refusal),
        other => Ok(other?),
    };
    let account = account.filter(|it| it.first_address == name || *it.name() == name);
    let mut answer = match (rising, account) {
        (Err(refusal), _) => Err(refusal),
        (Ok(()), Some(account)) => ask_only(&admin, &account, operation).await,
        (Ok(()), None) if expected.is_some() => Err(Refusal::NoSuchAccount),
        (Ok(()), None) => ask_whoever_has(&admin, &name, operation).await,
    };
    if let (Ok(answer), Some(_)) = (&mut answer, token.domain) {
        keep_to_migrated_mail(answer);
    }
    let answer = postcard::to_stdvec(&(answer, holder)).expect("an answer can be encoded");
    Ok((notes, answer))
}

/// The database refuses the call if the address has changed hands since the look-up.
async fn ask_only(
    admin: &Admin,
    account: &NamedAccount,
    operation: Operation,
) -> Result<Answer, Refusal> {
    let request = Request {
        account: account.first_address.clone(),
        incarnation: Some(account.profile.incarnation.without_login()),
        operation,
        watch: None,
    };
    Ok(admin.service.call(request).await?.answer)
}

async fn ask_whoever_has(
    admin: &Admin,
    name: &Address,
    operation: Operation,
) -> Result<Answer, Refusal> {
    let answer = admin.service.ask(name, operation.clone()).await;
    // These are the answers at an account's new name.
    if let Err(Refusal::NoSuchAccount) | Ok(Answer::Quarantined(false)) = answer {
        let address = admin.first_address(name).await?;
        if address != *name {
            return admin.service.ask(&address, operation).await;
        }
    }
    answer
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
        .accounts()
        .raise_validities(&account.first_address)
        .await?;
    match source {
        Some(validity) => admin.mark_migration(&account.first_address, validity).await,
        None => Ok(()),
    }
}

/// For the event, since an export, a migration and a salvage share one route.
fn describe(operation: &Operation) -> &'static str {
    let Operation::Change(change) = operation else {
        return "read mail";
    };
    match change {
        Change::Transfer {
            step: Step::DestroyHidden(_),
            ..
        } => "destroy hidden mail",
        Change::Transfer {
            step: Step::Unhide(_),
            ..
        } => "put back hidden mail",
        Change::SetNamespace(_) => "set the namespace",
        _ if change.gives_up_message() => "give up a lost message",
        _ => "copy mail in",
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
