//! Suspending accounts, and their app passwords.

use std::time::SystemTime;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use candor_auth::app_password;
use candor_login::read_record;
use candor_mail::{AccessEdit, AppPassword, Change};
use candor_protocol::MailService;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::routes::Holder;
use super::{Admin, ApiError, Shared};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAppPassword {
    pub name: String,
}

/// The only time that it is shown.
#[derive(Serialize, Deserialize)]
pub struct MadeAppPassword {
    pub password: String,
}

#[derive(Serialize, Deserialize)]
pub struct AppPasswords {
    pub app_passwords: Vec<ListedAppPassword>,
}

#[derive(Serialize, Deserialize)]
pub struct ListedAppPassword {
    pub name: String,
    pub created_unix_seconds: u64,
}

pub(super) async fn suspend(
    State(admin): Shared,
    Extension(holder): Extension<Holder>,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    let suspended = match holder.domain {
        Some(_) => edit_for_domain(&admin, &address, AccessEdit::SuspendForDomain).await,
        None => edit(&admin, &address, AccessEdit::Suspend).await,
    };
    // Some failures leave the suspension in force.
    tokio::spawn(admin.hasten_stopped_redirects(address.parse()?));
    suspended
}

pub(super) async fn resume(
    State(admin): Shared,
    Extension(holder): Extension<Holder>,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    match holder.domain {
        Some(_) => edit_for_domain(&admin, &address, AccessEdit::ResumeForDomain).await,
        None => edit(&admin, &address, AccessEdit::Resume).await,
    }
}

/// Its note would replace that of the operator's suspension, if a forcing has undone one.
async fn edit_for_domain(
    admin: &Admin,
    address: &str,
    order: AccessEdit,
) -> Result<StatusCode, ApiError> {
    let account = admin.account_named(&address.parse()?).await?;
    admin.service.require_open(&account.first_address).await?;
    edit(admin, address, order).await
}

pub(super) async fn list(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<Json<AppPasswords>, ApiError> {
    let address = admin.first_address(&address.parse()?).await?;
    let access = read_record(&admin.service, &address).await?.access;
    let listed = access
        .app_passwords
        .into_iter()
        .map(|it| ListedAppPassword {
            name: it.name,
            created_unix_seconds: it.created_unix_seconds,
        });
    let app_passwords = listed.collect();
    Ok(Json(AppPasswords { app_passwords }))
}

pub(super) async fn add(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<(StatusCode, Json<MadeAppPassword>), ApiError> {
    let NewAppPassword { name } = parse_body(&body)?;
    if matches!(name.as_str(), "." | "..") {
        let why = "an app password cannot be named `.` or `..`, since no URL could revoke it";
        return Err(ApiError::BadRequest(why.into()));
    }
    let (password, digest) = app_password::generate();
    let new = AppPassword {
        name,
        digest,
        created_unix_seconds: (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |it| it.as_secs()),
    };
    edit(&admin, &address, AccessEdit::AddAppPassword(new)).await?;
    Ok((StatusCode::CREATED, Json(MadeAppPassword { password })))
}

pub(super) async fn revoke(
    State(admin): Shared,
    Path((address, name)): Path<(String, String)>,
) -> Result<StatusCode, ApiError> {
    edit(&admin, &address, AccessEdit::RevokeAppPassword { name }).await
}

async fn edit(admin: &Admin, address: &str, edit: AccessEdit) -> Result<StatusCode, ApiError> {
    super::users::edit(admin, address, Change::EditAccess(edit)).await
}
