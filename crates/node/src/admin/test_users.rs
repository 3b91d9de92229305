//! Very many accounts with one password, for tests and benchmarks.
//!
//! They share a salt, which real accounts must not. So they take seconds to make, not an hour.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_mail::{Account, Address, Answer, Change, MAX_NEW_ACCOUNTS, Refusal};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{Admin, ApiError, Shared};
use crate::login::{Rank, Secret, Verdict, read_account};

pub(super) const MAX_BYTES: usize = 16 << 20;
const DATABASES_AT_ONCE: usize = 16;
const CHECKS_AT_ONCE: usize = 125;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestUsers {
    pub addresses: Vec<Address>,
    pub password: String,
}

#[derive(Serialize)]
pub(super) struct Ensured {
    created: u32,
}

struct Wanted<'a> {
    admin: &'a Admin,
    password: &'a str,
    hash: String,
}

/// Afterwards they all exist and have that password. Those that existed keep their mail.
pub(super) async fn ensure(State(admin): Shared, body: Bytes) -> Result<Json<Ensured>, ApiError> {
    let users: TestUsers = parse_body(&body)?;
    let wanted = Wanted {
        admin: &admin,
        password: &users.password,
        hash: (admin.hash(Secret::clear(users.password.clone().into())?)).await?,
    };
    let mut by_database = BTreeMap::<_, Vec<_>>::new();
    for address in users.addresses {
        let database = admin.host().database_of(&address);
        by_database.entry(database).or_default().push(address);
    }
    let created = stream::iter(by_database.into_values())
        .map(|addresses| wanted.fill_database(addresses))
        .buffer_unordered(DATABASES_AT_ONCE)
        .try_fold(0, |sum, created| async move { Ok(sum + created) })
        .await?;
    Ok(Json(Ensured { created }))
}

impl Wanted<'_> {
    async fn fill_database(&self, mut addresses: Vec<Address>) -> Result<u32, Refusal> {
        // In order, each batch touches few pages.
        addresses.sort();
        addresses.dedup();
        let account = Account {
            password_hash: self.hash.clone(),
            quota_bytes: None,
        };
        let mut total = 0;
        for batch in addresses.chunks(MAX_NEW_ACCOUNTS) {
            let accounts = batch
                .iter()
                .map(|address| (address.clone(), account.clone()));
            let create = Change::CreateAccounts(accounts.collect());
            let Answer::Created(created) = self.admin.change(&batch[0], create).await? else {
                return Err(Refusal::Unavailable);
            };
            total += created;
            if created as usize != batch.len() {
                for some in batch.chunks(CHECKS_AT_ONCE) {
                    try_join_all(some.iter().map(|address| self.fix_password(address))).await?;
                }
            }
        }
        Ok(total)
    }

    /// Accounts that were made together share a hash, so all but the first check is remembered.
    async fn fix_password(&self, address: &Address) -> Result<(), Refusal> {
        let Self {
            admin, password, ..
        } = self;
        let stored = read_account(&admin.service, address).await?.0.password_hash;
        let check = (admin.passwords).verify(&stored, password.as_bytes(), Rank::FIRST);
        if check.await? == Verdict::Wrong {
            let hash = self.hash.clone();
            admin.change(address, Change::SetPassword { hash }).await?;
        }
        Ok(())
    }
}
