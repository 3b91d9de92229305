//! Finds a message in all accounts, withdraws it, and reinstates it: `docs/operating/withdrawing.md`.
//!
//! No request needs anything of an earlier one. So one that breaks off is simply made again.

mod account;
pub mod indexer;
mod notes;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use candor_cluster::SafeguardNote;
use candor_disk::DatabaseId;
use candor_mail::{Address, CopyPlace, Finding, FoundCopy, MessageKey, Refusal};
use candor_mail::{SCAN_LEVEL, Scanned, ScannedAccount, Sought};
use candor_service::scan::ClusterScan;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::error::parse_body;
use crate::{Admin, ApiError, Shared, user_list};
use account::{AccountSearch, Action, Outcome};
use notes::Notes;

const ACCOUNTS_AT_ONCE: usize = 512;
const ACCOUNTS_AT_ONCE_IN_A_DATABASE: usize = 64;
/// A call that fails after so long has most likely waited for its database.
const SLOW_FAILURE: Duration = Duration::from_secs(2);
/// The longest line of RFC 5322.
const MAX_MESSAGE_ID_BYTES: usize = 998;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SoughtMessage {
    /// With or without its angle brackets.
    pub message_id: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub order: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Within {
    /// Only the accounts of this domain.
    pub domain: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    InFolder,
    Withdrawn,
    /// Its owner has deleted it under a legal hold.
    Kept,
    /// By a migration.
    Hidden,
    /// A Sieve script has redirected it, and the relay has not taken it yet.
    Outbox,
}

#[derive(Serialize, Deserialize)]
pub struct MessageCopy {
    pub address: Address,
    /// Unless it is in a folder, these two say where it was. They are null in the outbox.
    pub folder: Option<String>,
    pub uid: Option<u32>,
    pub state: CopyState,
}

/// What a request has left out. If it has, repeat it.
#[derive(Default, Serialize, Deserialize)]
pub struct Unreached {
    pub databases: Vec<DatabaseId>,
    pub accounts: Vec<UnreachedAccount>,
}

#[derive(Serialize, Deserialize)]
pub struct UnreachedAccount {
    pub address: Address,
    pub reason: String,
}

#[derive(Serialize, Deserialize)]
pub struct Found {
    /// By address.
    pub copies: Vec<MessageCopy>,
    /// Whether `unreached` is empty.
    pub is_complete: bool,
    pub unreached: Unreached,
}

#[derive(Serialize, Deserialize)]
pub struct Changed {
    pub order: String,
    /// The copies that this request has withdrawn or reinstated, and their accounts.
    pub messages: u64,
    pub accounts: u64,
    /// The copies that are withdrawn now, by any request, in the accounts that were reached.
    pub withdrawn: u64,
    /// The redirects of the message that wait in outboxes. They will be sent, or else go to INBOX.
    pub in_outboxes: u64,
    /// Whether `unreached` is empty, and a withdrawal has left nothing in an outbox.
    pub is_complete: bool,
    pub unreached: Unreached,
}

impl Unreached {
    fn is_empty(&self) -> bool {
        self.databases.is_empty() && self.accounts.is_empty()
    }
}

impl MessageCopy {
    fn new(address: &Address, copy: FoundCopy) -> Self {
        let (state, uid) = match copy.place {
            CopyPlace::Folder(_, uid) => (CopyState::InFolder, Some(uid)),
            CopyPlace::Hidden(id) if id.is_withdrawn() => (CopyState::Withdrawn, Some(id.uid())),
            CopyPlace::Hidden(id) if id.is_kept_by_hold() => (CopyState::Kept, Some(id.uid())),
            CopyPlace::Hidden(id) => (CopyState::Hidden, Some(id.uid())),
            CopyPlace::Outbox => (CopyState::Outbox, None),
        };
        Self {
            address: address.clone(),
            folder: uid.map(|_| copy.folder),
            uid: uid.map(|it| it.0),
            state,
        }
    }
}

pub(crate) async fn find(
    State(admin): Shared,
    Query(within): Query<Within>,
    body: Bytes,
) -> Result<Json<Found>, ApiError> {
    let key = parse_key(&body)?;
    let domain = within.domain.as_deref().map(user_list::parse_domain);
    let (domain, copies) = (domain.transpose()?, Mutex::new(Vec::new()));
    let note = |address: &Address, outcome: Outcome| {
        let found = outcome.copies.into_iter();
        (copies.lock()).extend(found.map(|it| MessageCopy::new(address, it)));
    };
    let within = Accounts::OfDomain(domain.as_deref());
    let (unreached, _) = in_accounts(&admin, within, (key, Action::Find), note).await?;
    let mut copies = copies.into_inner();
    copies.sort_by(|a, b| a.address.cmp(&b.address));
    Ok(Json(Found {
        copies,
        is_complete: unreached.is_empty(),
        unreached,
    }))
}

pub(crate) async fn withdraw(State(admin): Shared, body: Bytes) -> Result<Json<Changed>, ApiError> {
    change(&admin, parse_key(&body)?, Action::Withdraw).await
}

pub(crate) async fn reinstate(
    State(admin): Shared,
    body: Bytes,
) -> Result<Json<Changed>, ApiError> {
    let key = parse_body::<Order>(&body)?.order.parse::<MessageKey>();
    let key = key.map_err(|why| ApiError::BadRequest(why.to_string()))?;
    change(&admin, key, Action::Reinstate).await
}

fn parse_key(body: &Bytes) -> Result<MessageKey, ApiError> {
    let SoughtMessage { message_id } = parse_body(body)?;
    let key = MessageKey::of_message_id(message_id.as_bytes());
    (key.filter(|_| message_id.len() <= MAX_MESSAGE_ID_BYTES)).ok_or_else(|| {
        ApiError::BadRequest(format!(
            "a Message-ID looks like <1234@example.org>, in at most {MAX_MESSAGE_ID_BYTES} bytes"
        ))
    })
}

async fn change(admin: &Admin, key: MessageKey, action: Action) -> Result<Json<Changed>, ApiError> {
    let done = Mutex::new(Changed {
        order: key.to_string(),
        messages: 0,
        accounts: 0,
        withdrawn: 0,
        in_outboxes: 0,
        is_complete: false,
        unreached: Unreached::default(),
    });
    let note = |_: &Address, outcome: Outcome| {
        let mut done = done.lock();
        done.messages += outcome.changed;
        done.accounts += u64::from(outcome.changed > 0);
        for copy in outcome.copies {
            match copy.place {
                CopyPlace::Hidden(id) if id.is_withdrawn() => done.withdrawn += 1,
                CopyPlace::Outbox => done.in_outboxes += 1,
                CopyPlace::Hidden(_) | CopyPlace::Folder(..) => {}
            }
        }
    };
    let all = Accounts::OfDomain(None);
    let (unreached, notes) = in_accounts(admin, all, (key, action), note).await?;
    // Otherwise the answer asks for a repeat anyway, and says more.
    if unreached.is_empty() {
        notes::make_last(admin, notes).await?;
    }
    let done = done.into_inner();
    Ok(Json(Changed {
        is_complete: unreached.is_empty() && (action != Action::Withdraw || done.in_outboxes == 0),
        unreached,
        ..done
    }))
}

#[derive(Clone, Copy)]
enum Accounts<'a> {
    /// Without a domain, all.
    OfDomain(Option<&'a str>),
    OfDatabase(DatabaseId),
}

/// `note` hears of each account that may have the message, under its present name.
/// Also returns the order's notes, which are on their way to the coordinator.
async fn in_accounts(
    admin: &Admin,
    within: Accounts<'_>,
    (key, action): (MessageKey, Action),
    note: impl Fn(&Address, Outcome) + Sync,
) -> Result<(Unreached, Vec<(DatabaseId, SafeguardNote)>), ApiError> {
    let (notes, unfinished) = (
        &Notes::new(admin, key, action),
        &Mutex::new(BTreeSet::new()),
    );
    let (turns, failed) = (&Semaphore::new(ACCOUNTS_AT_ONCE), &Mutex::new(Vec::new()));
    let note = &note;
    let visit = |scanned: Scanned| async move {
        // Once a database has fallen silent, not each of its accounts waits for it.
        let slow_failures = &AtomicUsize::new(0);
        let visit_one = |account: ScannedAccount| async move {
            let _turn = turns.acquire().await;
            let Finding::Lead(lead) = &account.finding else {
                return;
            };
            let mut search = AccountSearch::new(admin, notes, &account, key);
            let began = Instant::now();
            let result = match slow_failures.load(Ordering::Relaxed) {
                ACCOUNTS_AT_ONCE_IN_A_DATABASE.. => Err(Refusal::Unavailable.into()),
                _ => search.run(lead, action).await,
            };
            (unfinished.lock()).extend(result.is_err().then(|| search.database()));
            note(account.name(), search.outcome);
            if let Err(why) = result {
                let is_slow = began.elapsed() >= SLOW_FAILURE;
                slow_failures.fetch_add(usize::from(is_slow), Ordering::Relaxed);
                let (address, reason) = (account.name().clone(), why.to_string());
                failed.lock().push(UnreachedAccount { address, reason });
            }
        };
        (stream::iter(scanned.found))
            .for_each_concurrent(ACCOUNTS_AT_ONCE_IN_A_DATABASE, visit_one)
            .await
    };
    let scan = |domain| ClusterScan::new(admin.host(), domain, Sought::Message(key));
    let mut databases = match within {
        Accounts::OfDatabase(database) => scan(None).run_in(database, visit).await,
        Accounts::OfDomain(domain) => {
            let mut reached = admin.prepare_scan().await?;
            let unreached = scan(domain).run(visit).await;
            reached.retain(|it| action != Action::Find && !unreached.contains(it));
            notes.begin_where_undone(reached).await;
            unreached
        }
    };
    let (mut unfinished, mut noted) = (unfinished.lock().clone(), Vec::new());
    unfinished.extend(&databases);
    for (database, note) in notes.end(&unfinished).await {
        match note {
            Ok(note) => noted.push((database, note)),
            Err(_) => databases.push(database),
        }
    }
    databases.sort();
    let mut accounts = std::mem::take(&mut *failed.lock());
    accounts.sort_by(|a, b| a.address.cmp(&b.address));
    Ok((
        Unreached {
            databases,
            accounts,
        },
        noted,
    ))
}

impl Admin {
    /// For one that a forcing or restore has undone there. A suspended account shows nothing, so it may be left out.
    pub(crate) async fn repeat_withdrawal(
        &self,
        database: DatabaseId,
        order: &str,
    ) -> Result<(), ApiError> {
        let key = order.parse().or(Err(Refusal::Unavailable))?;
        let within = Accounts::OfDatabase(database);
        let (unreached, _) = in_accounts(self, within, (key, Action::Withdraw), |_, _| {}).await?;
        if let Some(&silent) = unreached.databases.first() {
            return Err(ApiError::Offline(silent));
        }
        for UnreachedAccount { address, reason } in unreached.accounts {
            let account = self.account_named(&address).await?;
            if !account.profile.access.is_suspended {
                return Err(ApiError::UndoneWithdrawal {
                    order: order.into(),
                    account: address,
                    reason,
                });
            }
        }
        tracing::warn!(%database, order, "repeated a withdrawal that was undone");
        Ok(())
    }

    /// Refuses unless all nodes know scans, and this one knows all databases.
    pub(crate) async fn prepare_scan(&self) -> Result<Vec<DatabaseId>, ApiError> {
        self.host().node().await_level().await?;
        if self.host().node().level() < SCAN_LEVEL {
            let why = "this works once `candor upgrade finish` has run";
            return Err(ApiError::BadRequest(why.into()));
        }
        self.all_databases().await
    }
}
