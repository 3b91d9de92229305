//! Accounts, one at a time.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use candor_disk::DatabaseId;
use candor_login::{Meaning, Record, Secret, read_record};
use candor_mail::{AccessEdit, CommitPoint, MAX_APP_NAME_BYTES};
use candor_mail::{Account, Address, Answer, Change, Operation, Query, Refusal, Request};
use candor_protocol::MailService;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::routes::{Holder, Subject};

use super::{Admin, ApiError, Shared};

/// Long enough for a failover.
const SHOW_TIMEOUT: Duration = Duration::from_secs(3);
/// Its digest is all zeros, so no password fits it. An account without any hash would be LDAP's to open.
pub(crate) const LOCKED_HASH: &str = "{SSHA256}AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewUser {
    pub address: Address,
    pub password: Option<String>,
    pub password_hash: Option<String>,
    pub quota_bytes: Option<u64>,
}

/// Has either field, as a [`NewUser`] has.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewPassword {
    pub password: Option<String>,
    /// As Dovecot stores it.
    pub password_hash: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewQuota {
    /// Null lifts the quota. It may not be left out, lest an empty body do that.
    #[serde(deserialize_with = "Option::deserialize")]
    pub quota_bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct User {
    pub address: Address,
    /// Of an account that has been renamed. Events, logs and reports of damage go by this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_address: Option<Address>,
    pub database: DatabaseId,
    /// False if the database did not answer. Then all that is known is where the account belongs,
    /// which is just what an operator asks during an outage.
    pub available: bool,
    pub messages: Option<u64>,
    pub bytes: Option<u64>,
    pub suspended: Option<bool>,
    /// It does not run while the account is suspended.
    pub has_active_script: Option<bool>,
    /// That script is from before a forcing or a restore, so it files mail but drops and sends none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_script_restrained: bool,
    pub quota_bytes: Option<u64>,
}

impl Admin {
    pub(super) async fn change(
        &self,
        account: &Address,
        change: Change,
    ) -> Result<Answer, Refusal> {
        self.service.ask(account, Operation::Change(change)).await
    }

    /// With the number of its messages, and their bytes.
    pub(super) async fn read_with_usage(
        &self,
        account: &Address,
    ) -> Result<(Record, u64, u64), Refusal> {
        let usage = self.service.ask(account, Operation::Query(Query::Usage));
        match tokio::try_join!(read_record(&self.service, account), usage)? {
            (record, Answer::Usage { messages, bytes }) => Ok((record, messages, bytes)),
            _ => Err(Refusal::Unavailable),
        }
    }

    pub(super) async fn hash(&self, secret: Secret) -> Result<String, Refusal> {
        match secret {
            Secret::Clear(password) => self.passwords.hash(&password).await,
            Secret::Hashed(hash) => Ok(hash),
        }
    }

    /// Whatever has the address already is left as it is, but for an alias of a deleted account.
    async fn create(
        &self,
        address: &Address,
        secret: Secret,
        quota_bytes: Option<u64>,
    ) -> Result<(), ApiError> {
        let account = Account {
            password_hash: self.hash(secret).await?,
            quota_bytes,
        };
        let create = Change::CreateAccounts(vec![(address.clone(), account)]);
        self.put_name_back(address).await?;
        while self.change(address, create.clone()).await? == Answer::Created(0) {
            self.vacate(address).await?;
        }
        self.note_holder(address).await;
        Ok(())
    }
}

fn secret(password: Option<String>, hash: Option<String>) -> Result<Secret, ApiError> {
    match (password, hash) {
        (Some(password), None) => Ok(Secret::clear(password.into())?),
        (None, Some(hash)) => Ok(Secret::import(&hash, None)?),
        _ => Err(ApiError::BadRequest(
            "give either `password` or `password_hash`".into(),
        )),
    }
}

pub(super) fn named_in_new_user(body: &Bytes) -> Result<Vec<Address>, ApiError> {
    Ok(vec![parse_body::<NewUser>(body)?.address])
}

pub(super) async fn add(
    State(admin): Shared,
    body: Bytes,
) -> Result<(Extension<Subject>, Result<StatusCode, ApiError>), ApiError> {
    let user: NewUser = parse_body(&body)?;
    let secret = secret(user.password, user.password_hash)?;
    let created = admin.create(&user.address, secret, user.quota_bytes);
    let result = created.await.map(|()| StatusCode::CREATED);
    Ok((Extension(Subject(user.address)), result))
}

pub(super) async fn show(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<Json<User>, ApiError> {
    let address: Address = address.parse()?;
    let mut user = User {
        database: admin.host().calls().database_of(&address),
        address: address.clone(),
        first_address: None,
        available: false,
        messages: None,
        bytes: None,
        suspended: None,
        has_active_script: None,
        is_script_restrained: false,
        quota_bytes: None,
    };
    match tokio::time::timeout(SHOW_TIMEOUT, fill_in(&admin, &mut user)).await {
        Ok(Err(ApiError::Refused(refusal))) if refusal.is_temporary() => {}
        Ok(result) => result?,
        Err(_) => {}
    }
    user.database = (admin.host())
        .calls()
        .database_of(user.first_address.as_ref().unwrap_or(&address));
    Ok(Json(user))
}

async fn fill_in(admin: &Admin, user: &mut User) -> Result<(), ApiError> {
    user.first_address = admin
        .claimed_alias(&user.address)
        .await?
        .map(|it| it.account);
    let account = match admin.meaning(&user.address).await? {
        Meaning::FirstAddress(account) => account,
        _ => admin.renamed_to(&user.address).await?,
    };
    let usage = (admin.service).ask(&account.first_address, Operation::Query(Query::Usage));
    let Answer::Usage { messages, bytes } = usage.await? else {
        return Err(Refusal::Unavailable.into());
    };
    (user.available, user.messages, user.bytes) = (true, Some(messages), Some(bytes));
    user.suspended = Some(account.profile.access.is_suspended);
    user.has_active_script = Some(account.profile.access.has_active_script);
    user.is_script_restrained =
        account.profile.access.has_active_script && admin.are_scripts_restrained(&account).await?;
    user.quota_bytes = account.profile.account.quota_bytes;
    user.address = account.name().clone();
    user.first_address = Some(account.first_address).filter(|it| *it != user.address);
    Ok(())
}

pub(super) async fn set_password(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let new: NewPassword = parse_body(&body)?;
    let hash = admin.hash(secret(new.password, new.password_hash)?).await?;
    edit(&admin, &address, Change::SetPassword { hash }).await
}

pub(super) async fn set_quota(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let NewQuota { quota_bytes: bytes } = parse_body(&body)?;
    edit(&admin, &address, Change::SetQuota { bytes }).await
}

pub(super) async fn delete(
    State(admin): Shared,
    Extension(holder): Extension<Holder>,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    match (
        delete_by_name(&admin, address.parse()?).await,
        holder.domain,
    ) {
        // Both would tell of a legal hold.
        (Err(ApiError::HoldInDoubt | ApiError::Refused(Refusal::Invalid(_))), Some(_)) => {
            Err(ApiError::NotForDomain("delete this account"))
        }
        (result, _) => result,
    }
}

async fn delete_by_name(admin: &Admin, name: Address) -> Result<StatusCode, ApiError> {
    let first_address = admin.first_address(&name).await?;
    // Its deletion shows that it had no hold, and its name may be another account's by now.
    let was_deleted = admin.undeleted_account(&first_address).await?.is_some();
    if !was_deleted {
        admin.require_no_undone_hold(&name).await?;
    }
    (admin.settle_undone_orders_before_deletion(&first_address)).await?;
    let found = admin.meaning(&name).await?.into_account();
    if let Some(account) = &found {
        _ = admin.events.erase_once_deleted(account).await;
    }
    let result = match found.filter(|it| was_deleted && it.first_address == name) {
        Some(account) => {
            let request = crate::names::request_for(&account, Change::DeleteAccount);
            Ok((name.clone(), admin.send(request).await?.committed))
        }
        None => edit_by_name(admin, &name, &Change::DeleteAccount).await,
    };
    let (account, committed) = match &result {
        Ok((account, committed)) => (account.clone(), Some(*committed)),
        // An earlier try may have deleted it without hearing so.
        Err(ApiError::Refused(Refusal::NoSuchAccount)) => (admin.first_address(&name).await?, None),
        Err(_) => return result.map(|_| StatusCode::NO_CONTENT),
    };
    if let Some(committed) = committed {
        (admin.host().order_notes()).note_holder(
            &account,
            candor_cluster::Holder::Nobody,
            committed,
        );
    }
    _ = admin.events.erase(&account).await;
    admin
        .make_order_last(&account, &Change::DeleteAccount, committed)
        .await?;
    result.map(|_| StatusCode::NO_CONTENT)
}

/// Changes the account of that name or first address.
pub(super) async fn edit(
    admin: &Admin,
    address: &str,
    change: Change,
) -> Result<StatusCode, ApiError> {
    let name = address.parse()?;
    let result = edit_by_name(admin, &name, &change).await;
    match (&result, &change) {
        (Ok((account, committed)), _) => {
            admin
                .make_order_last(account, &change, Some(*committed))
                .await?
        }
        // An earlier try may have revoked it without hearing so.
        (
            Err(ApiError::Refused(Refusal::Invalid(_))),
            Change::EditAccess(AccessEdit::RevokeAppPassword { name: app }),
        ) if app.len() <= MAX_APP_NAME_BYTES => {
            admin
                .make_order_last(&admin.first_address(&name).await?, &change, None)
                .await?
        }
        _ => {}
    }
    result.map(|_| StatusCode::NO_CONTENT)
}

/// Gives the account's first address, and a commit that includes the change.
async fn edit_by_name(
    admin: &Admin,
    name: &Address,
    change: &Change,
) -> Result<(Address, CommitPoint), ApiError> {
    let request = Request {
        account: name.clone(),
        incarnation: None,
        operation: Operation::Change(change.clone()),
        watch: None,
    };
    match admin.send(request).await {
        Err(Refusal::NoSuchAccount) => {}
        result => return Ok((name.clone(), result?.committed)),
    }
    let account = admin.renamed_to(name).await?;
    let request = crate::names::request_for(&account, change.clone());
    let reply = admin.send(request).await?;
    Ok((account.first_address, reply.committed))
}
