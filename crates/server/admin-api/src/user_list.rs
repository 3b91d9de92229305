//! `GET /v1/users`: all accounts, one domain's or those with some text in their names, with their usage and last login if wanted.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use candor_disk::DatabaseId;
use candor_mail::{Address, Refusal, SCAN_LEVEL, ScanPlace, ScannedAccount, Sought};
use candor_operations::growth::listing::accounts_after;
use candor_replica::NodeId;
use candor_service::scan::ClusterScan;
use futures_util::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use crate::events::Events;
use crate::{Admin, ApiError, Shared};

const MAX_LIMIT: usize = 1000;
/// Until `upgrade finish`, this node must read every address to pick some.
const MAX_SCAN_TIME: Duration = Duration::from_secs(5);
/// The databases that are asked first. They may fill the page.
const FIRST_DATABASES: usize = 16;
const DATABASES_AT_ONCE: usize = 256;
const MAX_TEXT_BYTES: usize = 320;
const MAX_LOOKUPS_AT_ONCE: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub struct UserQuery {
    /// The `next` of the previous page, or its last address.
    pub after: Option<Address>,
    pub domain: Option<String>,
    /// Only the accounts whose present names contain this text.
    pub contains: Option<String>,
    pub limit: Option<usize>,
    /// Whether to fill in `accounts`. By default, only with a `domain`.
    pub details: Option<bool>,
}

/// By first database, then by first address.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct UserPage {
    pub users: Vec<Address>,
    /// Null at the end. Only with a `domain` or `contains` can an empty page have one.
    pub next: Option<Address>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accounts: Option<Vec<ListedUser>>,
    /// The nodes whose latest logins are missing from `accounts`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<NodeId>,
    /// The databases whose accounts are missing. Only a request with `contains` goes on without them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unreached_databases: Vec<DatabaseId>,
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

/// Spelled as in an address.
pub(crate) fn parse_domain(text: &str) -> Result<String, ApiError> {
    match format!("a@{text}").parse::<Address>() {
        Ok(sample) if !text.contains('@') => Ok(sample.domain().to_owned()),
        _ => Err(ApiError::BadRequest(
            "domain is what follows the @ of an address".into(),
        )),
    }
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
    let domain = query.domain.as_deref().map(parse_domain).transpose()?;
    let containing = Address::fold(query.contains.as_deref().unwrap_or_default());
    if containing.len() > MAX_TEXT_BYTES {
        let why = format!("no address is longer than {MAX_TEXT_BYTES} bytes");
        return Err(ApiError::BadRequest(why));
    }
    let mut after = query.after;
    if let Some(name) = &after
        && let Some(renamed) = admin.claimed_alias(name).await?
    {
        after = Some(renamed.account);
    }
    let wanted = Wanted {
        domain: domain.as_deref(),
        containing,
        after,
        limit,
    };
    let mut page = UserPage::default();
    let found = match wanted.is_filtered() && admin.host().node().level() >= SCAN_LEVEL {
        true => wanted.ask_databases(&admin, &mut page).await?,
        false => wanted.read_directories(&admin, &mut page).await?,
    };
    // A domain's page names no other domain's address, not even as a cursor.
    if let Some((first_address, name)) = found.last()
        && page.next.as_ref() == Some(first_address)
        && wanted.domain.is_some_and(|it| it != first_address.domain())
    {
        page.next = Some(name.clone());
    }
    let first_addresses;
    (first_addresses, page.users) = found.into_iter().unzip();
    if query.details.unwrap_or(domain.is_some()) {
        add_details(&admin, &mut page, first_addresses).await?;
    }
    Ok(Json(page))
}

struct Wanted<'a> {
    domain: Option<&'a str>,
    containing: String,
    /// A first address.
    after: Option<Address>,
    limit: usize,
}

/// Each account's first address, and its name.
type Accounts = Vec<(Address, Address)>;

impl Wanted<'_> {
    fn is_filtered(&self) -> bool {
        self.domain.is_some() || !self.containing.is_empty()
    }

    /// Whether they fill the page. Then it has a `next`.
    fn fill(&self, page: &mut UserPage, found: &mut Accounts) -> bool {
        found.truncate(self.limit);
        if let Some((last, _)) = found.get(self.limit - 1) {
            page.next = Some(last.clone());
        }
        found.len() == self.limit
    }

    /// Each database picks the accounts itself.
    async fn ask_databases(
        &self,
        admin: &Admin,
        page: &mut UserPage,
    ) -> Result<Accounts, ApiError> {
        let containing = self.containing.clone();
        let scan = ClusterScan::new(admin.host(), self.domain, Sought::Names { containing });
        let unreached = (!self.containing.is_empty()).then_some(&mut page.unreached_databases);
        let scanned = scan_page(admin, &scan, self.after.as_ref(), self.limit, unreached).await?;
        let mut found = Accounts::from_iter(
            (scanned.iter()).map(|it| (it.first_address.clone(), it.name().clone())),
        );
        self.fill(page, &mut found);
        Ok(found)
    }

    async fn read_directories(
        &self,
        admin: &Admin,
        page: &mut UserPage,
    ) -> Result<Accounts, Refusal> {
        let (began, mut found) = (Instant::now(), Accounts::new());
        page.next.clone_from(&self.after);
        loop {
            let listed = accounts_after(admin.host(), page.next.take()).await?;
            page.next = listed.last().map(|it| it.0.clone());
            found.extend(listed.into_iter().filter(|(_, name)| {
                self.domain.is_none_or(|it| it == name.domain())
                    && name.as_str().contains(&self.containing)
            }));
            if self.fill(page, &mut found)
                || page.next.is_none()
                || !self.is_filtered()
                || began.elapsed() > MAX_SCAN_TIME
            {
                return Ok(found);
            }
        }
    }
}

/// The next `limit` that the scan finds, or all that are left.
/// A silent database is an error, unless it can be listed in `unreached`.
pub(crate) async fn scan_page(
    admin: &Admin,
    scan: &ClusterScan<'_>,
    after: Option<&Address>,
    limit: usize,
    mut unreached: Option<&mut Vec<DatabaseId>>,
) -> Result<Vec<ScannedAccount>, ApiError> {
    let layout = admin.host().layout();
    let first = after.map_or(DatabaseId(0), |it| layout.database_of(it.slot().0));
    let databases = Vec::from_iter(layout.database_ids().filter(|&it| it >= first));
    let (early, late) = databases.split_at(databases.len().min(FIRST_DATABASES));
    let mut found = Vec::new();
    for some in [early, late] {
        let asking = Vec::from_iter(some.iter().map(|&database| {
            let from = after.filter(|_| database == first).map(ScanPlace::after);
            scan.first_of(database, from.unwrap_or_default(), limit - found.len())
        }));
        let mut answers = stream::iter(asking).buffered(DATABASES_AT_ONCE);
        while let Some((accounts, silent)) = answers.next().await {
            match (&mut unreached, silent.first()) {
                (Some(unreached), _) => unreached.extend(silent),
                (None, Some(&database)) => return Err(ApiError::Offline(database)),
                (None, None) => {}
            }
            found.extend(accounts);
            if found.len() >= limit {
                found.truncate(limit);
                return Ok(found);
            }
        }
    }
    Ok(found)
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
