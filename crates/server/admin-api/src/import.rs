//! Accounts from a Dovecot passwd-file, or from a part of one.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_disk::DatabaseId;
use candor_login::passwd_file::{Defaults, Entry, PasswdFile};
use candor_mail::{Account, Address, Answer, Change, Operation, Refusal};
use candor_protocol::MailService;
use candor_text::Text;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::routes::note_further_account;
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
    #[serde(skip)]
    new: Vec<Address>,
}

impl Imported {
    fn count_created(&mut self, addresses: &[Address]) {
        self.created += addresses.len();
        self.new.extend_from_slice(addresses);
        addresses.iter().for_each(note_further_account);
    }

    fn settled(&self) -> usize {
        self.created + self.existing.len()
    }
}

pub(super) fn named_in_lines(body: &Bytes) -> Result<Vec<Address>, ApiError> {
    let lines: Lines = parse_body(body)?;
    let text = Text::decode(lines.text.as_bytes());
    let entries = parse(&text, &lines.defaults)?.entries;
    Ok(entries.into_iter().map(|it| it.address).collect())
}

fn parse<'a>(text: &'a Text, defaults: &Defaults) -> Result<PasswdFile<'a>, ApiError> {
    let file = PasswdFile::parse(text, defaults);
    if file.entries.len() + file.bad_lines.len() > MAX_ENTRIES {
        let rule = format!("nothing was imported: send at most {MAX_ENTRIES} accounts at once");
        return Err(ApiError::BadRequest(rule));
    }
    if !file.bad_lines.is_empty() {
        let bad = Vec::from_iter(file.bad_lines.iter().map(ToString::to_string)).join("; ");
        return Err(ApiError::BadRequest(format!("nothing was imported: {bad}")));
    }
    Ok(file)
}

/// Does nothing if any line is bad.
pub(super) async fn run(State(admin): Shared, body: Bytes) -> Result<Json<Imported>, ApiError> {
    let lines: Lines = parse_body(&body)?;
    admin.host().node().await_level().await?;
    let text = Text::decode(lines.text.as_bytes());
    let file = parse(&text, &lines.defaults)?;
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
        let database = admin.host().calls().database_of(&address);
        match account {
            Ok(account) => by_database
                .entry(database)
                .or_default()
                .push((address, account)),
            Err(_) => imported.unsure.push(address),
        }
    }
    let all = Vec::from_iter(by_database.values().flatten().cloned());
    let claims = (admin.service.claim_accounts(&all).await).map_err(|refusal| match refusal {
        Refusal::OverLimit(why) => ApiError::BadRequest(format!("nothing was imported: {why}")),
        other => other.into(),
    })?;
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
        imported.new.extend(outcome.new);
    }
    admin.note_holders(&imported.new).await;
    if imported.unsure.is_empty() {
        admin.service.give_back(claims).await;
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
        _ => imported.count_created(std::slice::from_ref(&first.0)),
    }
    if rest.is_empty() {
        return Ok(());
    }
    let listed = admin
        .host()
        .calls()
        .accounts(database, Some(first.0.clone()))
        .await?;
    let covered = rest
        .iter()
        .take_while(|it| listed.last().is_none_or(|last| it.0 <= *last));
    let (old, new): (Vec<_>, Vec<_>) = covered
        .cloned()
        .partition(|it| listed.binary_search(&it.0).is_ok());
    let addresses = Vec::from_iter(new.iter().map(|it| it.0.clone()));
    // Somebody else has created some of them meanwhile, and nothing tells which.
    if !new.is_empty() && create(admin, new).await? != addresses.len() {
        return Err(Refusal::Unavailable);
    }
    imported.count_created(&addresses);
    imported.existing.extend(old.into_iter().map(|it| it.0));
    Ok(())
}

async fn create(admin: &Admin, accounts: Vec<(Address, Account)>) -> Result<usize, Refusal> {
    let first = accounts[0].0.clone();
    let create = Operation::Change(Change::CreateAccounts(accounts));
    match admin.service.beyond_limits().ask(&first, create).await? {
        Answer::Created(count) => Ok(count as usize),
        _ => Err(Refusal::Unavailable),
    }
}
