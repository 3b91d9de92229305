//! Accounts from a Dovecot passwd-file, or from a part of one.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_disk::DatabaseId;
use candor_login::passwd_file::{Defaults, Entry, PasswdFile};
use candor_mail::{Account, Address, Answer, Change, Refusal};
use candor_text::Text;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{Admin, ApiError, Shared};

/// Even if every password has to be hashed, a request takes under a minute.
pub const MAX_ENTRIES: usize = 500;
const AT_ONCE: usize = 64;
const ACCOUNTS_A_CHANGE: usize = 100;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lines {
    pub text: String,
    #[serde(default)]
    pub defaults: Defaults,
}

/// It accounts for every entry. Sending the same lines again is harmless.
#[derive(Default, Serialize, Deserialize)]
pub struct Imported {
    pub created: usize,
    /// These were left as they are.
    pub existing: Vec<Address>,
    /// Their database did not answer, so these may or may not have been created.
    pub unsure: Vec<Address>,
    pub ignored_fields: Vec<String>,
}

impl Imported {
    fn settled(&self) -> usize {
        self.created + self.existing.len()
    }
}

/// Does nothing if any line is bad.
pub(super) async fn run(State(admin): Shared, body: Bytes) -> Result<Json<Imported>, ApiError> {
    let lines: Lines = parse_body(&body)?;
    admin.host().await_level().await?;
    let text = Text::decode(lines.text.as_bytes());
    let file = PasswdFile::parse(&text, &lines.defaults);
    if file.entries.len() + file.bad_lines.len() > MAX_ENTRIES {
        let rule = format!("nothing was imported: send at most {MAX_ENTRIES} accounts at once");
        return Err(ApiError::BadRequest(rule));
    }
    if !file.bad_lines.is_empty() {
        let bad = Vec::from_iter(file.bad_lines.iter().map(ToString::to_string)).join("; ");
        return Err(ApiError::BadRequest(format!("nothing was imported: {bad}")));
    }
    let mut imported = Imported {
        ignored_fields: file.ignored.into_iter().map(String::from).collect(),
        ..Imported::default()
    };
    let mut by_database = BTreeMap::<_, Vec<_>>::new();
    let hashing = file
        .entries
        .into_iter()
        .map(|entry| account_of(&admin, entry));
    let mut accounts = stream::iter(Vec::from_iter(hashing)).buffer_unordered(AT_ONCE);
    while let Some((address, account)) = accounts.next().await {
        let database = admin.host().database_of(&address);
        match account {
            Ok(account) => by_database
                .entry(database)
                .or_default()
                .push((address, account)),
            Err(_) => imported.unsure.push(address),
        }
    }
    let mut filling = Vec::new();
    for (&database, accounts) in &mut by_database {
        accounts.sort_by(|one, other| one.0.cmp(&other.0));
        filling.extend(
            accounts
                .chunks(ACCOUNTS_A_CHANGE)
                .map(|it| fill(&admin, database, it)),
        );
    }
    let mut outcomes = stream::iter(filling).buffer_unordered(AT_ONCE);
    while let Some(outcome) = outcomes.next().await {
        imported.created += outcome.created;
        imported.existing.extend(outcome.existing);
        imported.unsure.extend(outcome.unsure);
    }
    Ok(Json(imported))
}

async fn account_of(admin: &Admin, entry: Entry<'_>) -> (Address, Result<Account, Refusal>) {
    let account = admin.hash(entry.secret).await.map(|password_hash| Account {
        password_hash,
        quota_bytes: entry.quota_bytes,
    });
    (entry.address, account)
}

async fn fill(admin: &Admin, database: DatabaseId, accounts: &[(Address, Account)]) -> Imported {
    let mut imported = Imported::default();
    if admin.put_names_back(database).await.is_err() {
        return imported;
    }
    while let rest @ [_, ..] = &accounts[imported.settled()..] {
        if create_some(admin, database, rest, &mut imported)
            .await
            .is_err()
        {
            break;
        }
    }
    imported.unsure = accounts[imported.settled()..]
        .iter()
        .map(|it| it.0.clone())
        .collect();
    imported
}

/// Settles the first of these sorted accounts, and as many of the next as one listing covers. A
/// change tells only how many it created, so the listing has to name those that exist.
async fn create_some(
    admin: &Admin,
    database: DatabaseId,
    accounts: &[(Address, Account)],
    imported: &mut Imported,
) -> Result<(), Refusal> {
    let (first, rest) = (&accounts[0], &accounts[1..]);
    match create(admin, vec![first.clone()]).await? {
        0 => imported.existing.push(first.0.clone()),
        _ => imported.created += 1,
    }
    if rest.is_empty() {
        return Ok(());
    }
    let listed = admin
        .host()
        .accounts(database, Some(first.0.clone()))
        .await?;
    let covered = rest
        .iter()
        .take_while(|it| listed.last().is_none_or(|last| it.0 <= *last));
    let (old, new): (Vec<_>, Vec<_>) = covered
        .cloned()
        .partition(|it| listed.binary_search(&it.0).is_ok());
    let count = new.len();
    // Somebody else has created some of them meanwhile, and nothing tells which.
    if count > 0 && create(admin, new).await? != count {
        return Err(Refusal::Unavailable);
    }
    imported.created += count;
    imported.existing.extend(old.into_iter().map(|it| it.0));
    Ok(())
}

async fn create(admin: &Admin, accounts: Vec<(Address, Account)>) -> Result<usize, Refusal> {
    let first = accounts[0].0.clone();
    match admin
        .change(&first, Change::CreateAccounts(accounts))
        .await?
    {
        Answer::Created(count) => Ok(count as usize),
        _ => Err(Refusal::Unavailable),
    }
}
