//! Accounts, one at a time.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use candor_disk::DatabaseId;
use candor_login::{Record, Secret, read_record};
use candor_mail::{Account, Address, Answer, Change, Operation, Query, Refusal, Request};
use candor_protocol::MailService;
use serde::{Deserialize, Serialize};

use super::connection::Operator;
use super::error::parse_body;
use super::routes::{Holder, Role, Subject};
use super::user_restore::{self, RestoreUser, UserRestored};
use super::{Admin, ApiError, Shared};

/// Long enough for a failover.
const SHOW_TIMEOUT: Duration = Duration::from_secs(3);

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
    pub database: DatabaseId,
    /// False if the database did not answer. Then all that is known is where the account belongs,
    /// which is just what an operator asks during an outage.
    pub available: bool,
    pub messages: Option<u64>,
    pub bytes: Option<u64>,
    pub suspended: Option<bool>,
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

    /// False if the account exists already. Then it is left as it is.
    pub(super) async fn create(
        &self,
        address: &Address,
        secret: Secret,
        quota_bytes: Option<u64>,
    ) -> Result<bool, Refusal> {
        let account = Account {
            password_hash: self.hash(secret).await?,
            quota_bytes,
        };
        let create = Change::CreateAccounts(vec![(address.clone(), account)]);
        Ok(self.change(address, create).await? != Answer::Created(0))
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

pub(super) async fn add(
    State(admin): Shared,
    body: Bytes,
) -> Result<(Extension<Subject>, Result<StatusCode, ApiError>), ApiError> {
    let user: NewUser = parse_body(&body)?;
    let secret = secret(user.password, user.password_hash)?;
    let result = match admin.create(&user.address, secret, user.quota_bytes).await {
        Ok(true) => Ok(StatusCode::CREATED),
        Ok(false) => Err(ApiError::UserExists(user.address.clone())),
        Err(refusal) => Err(refusal.into()),
    };
    Ok((Extension(Subject(user.address)), result))
}

pub(super) async fn show(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<Json<User>, ApiError> {
    let address: Address = address.parse()?;
    let details = admin.read_with_usage(&address);
    let details = match tokio::time::timeout(SHOW_TIMEOUT, details).await {
        Ok(Ok(details)) => Some(details),
        Ok(Err(refusal)) if !refusal.is_temporary() => return Err(refusal.into()),
        _ => None,
    };
    Ok(Json(User {
        database: admin.host().database_of(&address),
        address,
        available: details.is_some(),
        messages: details.as_ref().map(|&(_, messages, _)| messages),
        bytes: details.as_ref().map(|&(_, _, bytes)| bytes),
        suspended: details.as_ref().map(|(it, ..)| it.access.is_suspended),
        quota_bytes: details.and_then(|(it, ..)| it.account.quota_bytes),
    }))
}

pub(super) async fn set_password(
    State(admin): Shared,
    Extension(operator): Extension<Operator>,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let new: NewPassword = parse_body(&body)?;
    let hash = admin.hash(secret(new.password, new.password_hash)?).await?;
    edit(&admin, operator, &address, Change::SetPassword { hash }).await
}

pub(super) async fn set_quota(
    State(admin): Shared,
    Extension(operator): Extension<Operator>,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let NewQuota { quota_bytes: bytes } = parse_body(&body)?;
    edit(&admin, operator, &address, Change::SetQuota { bytes }).await
}

pub(super) async fn delete(
    State(admin): Shared,
    Extension(operator): Extension<Operator>,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    let result = edit(&admin, operator, &address, Change::DeleteAccount).await;
    // An earlier try may have deleted it without hearing so.
    if let Ok(_) | Err(ApiError::Refused(Refusal::NoSuchAccount)) = result {
        admin.events.erase(&address.parse()?);
    }
    result
}

/// Only the role that deletes accounts may bring back a deleted one, or its mail.
pub(super) async fn restore(
    State(admin): Shared,
    Extension(Holder { role, .. }): Extension<Holder>,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<Json<UserRestored>, ApiError> {
    if role < Role::Admin {
        let RestoreUser { same_owner, .. } = parse_body(&body)?;
        match read_record(&admin.service, &address.parse()?).await {
            Ok(_) if !same_owner => {}
            Ok(_) | Err(Refusal::NoSuchAccount) => {
                let (needed, held) = (Role::Admin.name(), role.name());
                return Err(ApiError::BeyondRole { needed, held });
            }
            Err(refusal) => return Err(refusal.into()),
        }
    }
    user_restore::run(State(admin), Path(address), body).await
}

/// For a change that overwrites or destroys, and so must not be sent once its operator has gone.
pub(super) async fn edit(
    admin: &Admin,
    mut operator: Operator,
    address: &str,
    change: Change,
) -> Result<StatusCode, ApiError> {
    let request = Request {
        account: address.parse()?,
        incarnation: None,
        operation: Operation::Change(change),
        watch: None,
    };
    admin.service.call_for(request, &mut operator).await?;
    Ok(StatusCode::NO_CONTENT)
}
