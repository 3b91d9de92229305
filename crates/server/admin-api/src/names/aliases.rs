//! Adding and deleting aliases.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_login::Meaning;
use candor_mail::{Address, NameEdit};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::NameError;
use crate::error::parse_body;
use crate::routes::{note_account, note_further_account};
use crate::{ApiError, Shared};

pub const MAX_IMPORTED: usize = 500;
/// They share commits.
const IMPORTED_AT_ONCE: usize = 64;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AliasTarget {
    pub account: Address,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAlias {
    pub alias: Address,
    pub account: Address,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAliases {
    pub aliases: Vec<NewAlias>,
}

/// It accounts for every alias. Sending the same ones again is harmless.
#[derive(Default, Serialize, Deserialize)]
pub struct ImportedAliases {
    pub created: usize,
    pub existing: usize,
    pub refused: Vec<RefusedAlias>,
    /// A database did not answer, so these may or may not have been created.
    pub unsure: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
pub struct RefusedAlias {
    pub alias: Address,
    pub error: String,
}

pub(crate) fn named_as_target(body: &Bytes) -> Result<Vec<Address>, ApiError> {
    Ok(vec![parse_body::<AliasTarget>(body)?.account])
}

pub(crate) fn named_in_import(body: &Bytes) -> Result<Vec<Address>, ApiError> {
    let aliases = parse_import(body)?.into_iter();
    Ok(aliases.flat_map(|it| [it.alias, it.account]).collect())
}

fn parse_import(body: &Bytes) -> Result<Vec<NewAlias>, ApiError> {
    let NewAliases { aliases } = parse_body(body)?;
    if aliases.len() > MAX_IMPORTED {
        let rule = format!("nothing was imported: send at most {MAX_IMPORTED} aliases at once");
        return Err(ApiError::BadRequest(rule));
    }
    Ok(aliases)
}

pub(crate) async fn add(
    State(admin): Shared,
    Path(alias): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let (alias, AliasTarget { account }) = (alias.parse::<Address>()?, parse_body(&body)?);
    admin.host().node().await_level().await?;
    let account = admin.account_named(&account).await?;
    note_account(&account.first_address, account.name());
    if alias == *account.name() {
        return Err(NameError::IsAccount(alias).into());
    }
    let is_new = admin.point(&alias, &account, None).await?;
    if alias != account.first_address {
        admin.note_holder(&alias).await;
    }
    match is_new {
        true => Ok(StatusCode::CREATED),
        false => Ok(StatusCode::NO_CONTENT),
    }
}

pub(crate) async fn import(
    State(admin): Shared,
    body: Bytes,
) -> Result<Json<ImportedAliases>, ApiError> {
    let aliases = parse_import(&body)?;
    admin.host().node().await_level().await?;
    let admin = &admin;
    let additions = aliases.into_iter().map(|new| async move {
        let result = match admin.account_named(&new.account).await {
            Ok(account) => (admin.point(&new.alias, &account, None).await).inspect(|&is_new| {
                if is_new {
                    note_further_account(&account.first_address);
                }
            }),
            Err(error) => Err(error),
        };
        (new.alias, result)
    });
    let mut results = stream::iter(Vec::from_iter(additions)).buffer_unordered(IMPORTED_AT_ONCE);
    let (mut imported, mut created) = (ImportedAliases::default(), Vec::new());
    while let Some((alias, result)) = results.next().await {
        match result {
            Ok(true) => created.push(alias),
            Ok(false) => imported.existing += 1,
            Err(ApiError::Refused(it)) if it.is_temporary() => imported.unsure.push(alias),
            Err(error) => {
                let error = error.to_string();
                imported.refused.push(RefusedAlias { alias, error });
            }
        }
    }
    imported.created = created.len();
    admin.note_holders(&created).await;
    Ok(Json(imported))
}

pub(crate) async fn delete(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<StatusCode, ApiError> {
    let address: Address = address.parse()?;
    admin.host().node().await_level().await?;
    let alias = match admin.meaning(&address).await? {
        Meaning::Unused => return Err(NameError::NoAlias(address).into()),
        Meaning::Orphan { alias, .. } => alias,
        Meaning::Alias(alias, account) if *account.name() != address => {
            note_account(&account.first_address, account.name());
            // A rename to it may be under way. After this it fails, or has to claim the alias anew.
            if alias.claimed_at.is_some() {
                let naming = account.profile.naming.clone();
                let (name, version) = (naming.name, naming.version);
                admin
                    .edit_naming(&account, NameEdit::SetName { name, version })
                    .await?;
                admin
                    .note_given_up_name(&account.first_address, &address)
                    .await?;
            }
            alias
        }
        Meaning::FirstAddress(owner) | Meaning::Alias(_, owner) => {
            return Err(NameError::taken(&address, &owner).into());
        }
    };
    admin.remove_alias(&address, alias).await?;
    admin.note_holder(&address).await;
    Ok(StatusCode::NO_CONTENT)
}
