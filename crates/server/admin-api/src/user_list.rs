//! `GET /v1/users`: all accounts or one domain's, with their usage and last login if wanted.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use candor_mail::{Address, Refusal};
use candor_replica::NodeId;
use futures_util::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use crate::events::Events;
use crate::growth::listing::accounts_after;
use crate::{Admin, ApiError, Shared};

const MAX_LIMIT: usize = 1000;
/// Accounts are placed by a hash, so finding a domain's means reading every address.
const MAX_SCAN_TIME: Duration = Duration::from_secs(5);
const MAX_LOOKUPS_AT_ONCE: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub struct UserQuery {
    /// The `next` of the previous page, or its last address.
    pub after: Option<Address>,
    pub domain: Option<String>,
    pub limit: Option<usize>,
    /// Whether to fill in `accounts`. By default, only with a `domain`.
    pub details: Option<bool>,
}

/// By first database, then by first address.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct UserPage {
    pub users: Vec<Address>,
    /// Null at the end. Only with a `domain` can an empty page have one.
    pub next: Option<Address>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accounts: Option<Vec<ListedUser>>,
    /// The nodes whose latest logins are missing from `accounts`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct ListedUser {
    pub address: Address,
    pub messages: u64,
    pub bytes: u64,
    pub quota_bytes: Option<u64>,
    pub suspended: bool,
    /// In UTC.
    pub last_login: Option<jiff::civil::Date>,
}

fn domain_of(address: &Address) -> Option<&str> {
    address.as_str().rsplit('@').next()
}

pub(crate) async fn list(
    State(admin): Shared,
    Query(query): Query<UserQuery>,
) -> Result<Json<UserPage>, ApiError> {
    let limit = query.limit.unwrap_or(MAX_LIMIT);
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(ApiError::BadRequest(format!(
            "limit is from 1 to {MAX_LIMIT}"
        )));
    }
    // As an address, so that it is spelled as they are.
    let sample = query.domain.map(|domain| {
        let sample = format!("a@{domain}")
            .parse::<Address>()
            .ok()
            .filter(|_| !domain.contains('@'));
        sample.ok_or(ApiError::BadRequest(
            "domain is what follows the @ of an address".into(),
        ))
    });
    let (sample, began) = (sample.transpose()?, Instant::now());
    let (mut page, mut first_addresses) = (UserPage::default(), Vec::new());
    if let Some(after) = query.after {
        let renamed = admin.claimed_alias(&after).await?;
        page.next = Some(renamed.map_or(after, |it| it.account));
    }
    loop {
        let mut found = accounts_after(admin.host(), page.next).await?;
        page.next = found.last().map(|it| it.0.clone());
        found.retain(|(_, it)| {
            sample
                .as_ref()
                .is_none_or(|sample| domain_of(it) == domain_of(sample))
        });
        for (first_address, name) in found {
            first_addresses.push(first_address);
            page.users.push(name);
        }
        if page.users.len() >= limit {
            page.users.truncate(limit);
            first_addresses.truncate(limit);
            page.next = first_addresses.last().cloned();
            break;
        }
        if page.next.is_none() || sample.is_none() || began.elapsed() > MAX_SCAN_TIME {
            break;
        }
    }
    if query.details.unwrap_or(sample.is_some()) {
        add_details(&admin, &mut page, first_addresses).await?;
    }
    Ok(Json(page))
}

async fn add_details(
    admin: &Admin,
    page: &mut UserPage,
    first_addresses: Vec<Address>,
) -> Result<(), Refusal> {
    let unsaved_days;
    (unsaved_days, page.unanswered) = admin.events.unsaved_logins(&first_addresses).await;
    let describe = |((address, unsaved_day), name): ((Address, u32), Address)| async move {
        let last_login = Events::last_login(&admin.service, &address, unsaved_day);
        let ((record, messages, bytes), last_login) =
            tokio::try_join!(admin.read_with_usage(&address), last_login)?;
        Ok(ListedUser {
            address: name,
            messages,
            bytes,
            quota_bytes: record.account.quota_bytes,
            suspended: record.access.is_suspended,
            last_login,
        })
    };
    let accounts = first_addresses.into_iter().zip(unsaved_days);
    let lookups = stream::iter(accounts.zip(page.users.clone())).map(describe);
    let (mut lookups, accounts) = (
        lookups.buffered(MAX_LOOKUPS_AT_ONCE),
        page.accounts.insert(Vec::new()),
    );
    while let Some(found) = lookups.next().await {
        match found {
            Err(Refusal::NoSuchAccount) => {}
            found => accounts.push(found?),
        }
    }
    Ok(())
}
