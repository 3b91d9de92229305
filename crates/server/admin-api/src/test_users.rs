//! Very many accounts with one password, for tests and benchmarks.
//!
//! They share a salt, which real accounts must not. So they take seconds to make, not an hour.
//! Each stored hash still differs, by its key id, so each costs logins what a real account's does.
//! Their keepers are told the password, as if each had logged in before.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_login::{Rank, Secret, Verdict, read_record, with_key_id, without_key_id};
use candor_mail::{Account, Address, Answer, Change, MAX_NEW_ACCOUNTS, Refusal};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::routes::note_further_account;
use super::{Admin, ApiError, Shared};

pub(super) const MAX_BYTES: usize = 16 << 20;
const DATABASES_AT_ONCE: usize = 16;
const CHECKS_AT_ONCE: usize = 125;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestUsers {
    pub addresses: Vec<Address>,
    pub password: String,
}

#[derive(Serialize, Deserialize)]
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
        let database = admin.host().calls().database_of(&address);
        by_database.entry(database).or_default().push(address);
    }
    let created = stream::iter(by_database.into_values())
        .map(|addresses| wanted.fill_database(addresses))
        .buffer_unordered(DATABASES_AT_ONCE)
        .try_fold(0, |sum, created| async move { Ok(sum + created) })
        .await?;
    // So that a new cluster of `candor dev` has complete notes of orders by the time it is ready.
    admin.host().order_notes().renew_all_safeguards().await;
    Ok(Json(Ensured { created }))
}

impl Wanted<'_> {
    async fn fill_database(&self, mut addresses: Vec<Address>) -> Result<u32, Refusal> {
        // In order, each batch touches few pages.
        addresses.sort();
        addresses.dedup();
        let mut total = 0;
        for batch in addresses.chunks(MAX_NEW_ACCOUNTS) {
            let mut hashes = Vec::from_iter(batch.iter().map(|it| self.hash_for(it)));
            let accounts = (batch.iter().cloned()).zip(hashes.iter().map(|hash| Account {
                password_hash: hash.clone(),
                quota_bytes: None,
            }));
            let create = Change::CreateAccounts(accounts.collect());
            let Answer::Created(created) = self.admin.change(&batch[0], create).await? else {
                return Err(Refusal::Unavailable);
            };
            total += created;
            if created as usize != batch.len() {
                hashes.clear();
                for some in batch.chunks(CHECKS_AT_ONCE) {
                    hashes.extend(try_join_all(some.iter().map(|it| self.fix_password(it))).await?);
                }
            }
            (self.admin.passwords)
                .vouch_for(&hashes, self.password.as_bytes())
                .await;
        }
        Ok(total)
    }

    fn hash_for(&self, address: &Address) -> String {
        let mut id = [0; 8];
        blake3::Hasher::new()
            .update(address.as_str().as_bytes())
            .finalize_xof()
            .fill(&mut id);
        with_key_id(&self.hash, id)
    }

    /// Returns the account's hash, which the password fits.
    async fn fix_password(&self, address: &Address) -> Result<String, Refusal> {
        let Self {
            admin, password, ..
        } = self;
        let stored = match read_record(&admin.service, address).await {
            // It is an alias, and stays one.
            Err(Refusal::NoSuchAccount) => return Ok(self.hash_for(address)),
            record => record?.account.password_hash,
        };
        // Accounts that were made together share this, so all but the first check is remembered.
        let shared = without_key_id(&stored);
        let check = (admin.passwords).verify(&shared, password.as_bytes(), Rank::FIRST);
        let hash = self.hash_for(address);
        let change = match check.await? {
            Verdict::Right => return Ok(stored),
            Verdict::RightButWeak(_) => Change::Rehash {
                from: stored,
                to: hash.clone(),
            },
            Verdict::Wrong => {
                note_further_account(address);
                Change::SetPassword { hash: hash.clone() }
            }
        };
        admin.change(address, change).await?;
        Ok(hash)
    }
}
