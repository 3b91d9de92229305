//! Showing and listing aliases.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, Query, State};
use candor_login::Meaning;
use candor_mail::{Address, AddressUse, Finding, Refusal, SCAN_LEVEL, Sought};
use candor_operations::growth::listing::directory_after;
use candor_service::scan::ClusterScan;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::NameError;
use crate::user_list::{parse_domain, scan_page};
use crate::{Admin, ApiError, Shared};

/// A page ends once it has so many, and so has under twice as many.
const ENOUGH_FOR_A_PAGE: usize = 1000;
/// Aliases are placed by a hash, so finding an account's means reading every address.
const MAX_SCAN_TIME: Duration = Duration::from_secs(5);
const MAX_LOOKUPS_AT_ONCE: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub struct AliasQuery {
    /// The `next` of the previous page.
    pub after: Option<Address>,
    pub account: Option<Address>,
    /// Only the aliases that are in this domain, and lead to one of its accounts.
    pub domain: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct AliasPage {
    pub aliases: Vec<ListedAlias>,
    /// Null at the end. An empty page can have one.
    pub next: Option<Address>,
}

#[derive(Serialize, Deserialize)]
pub struct ListedAlias {
    pub alias: Address,
    /// Its present name, or the first address of one that is gone.
    pub account: Address,
    pub account_exists: bool,
}

pub(crate) async fn show(
    State(admin): Shared,
    Path(address): Path<String>,
) -> Result<Json<ListedAlias>, ApiError> {
    let address: Address = address.parse()?;
    let found = describe(&admin, address.clone()).await?;
    Ok(Json(found.ok_or(NameError::NoAlias(address))?))
}

pub(crate) async fn list(
    State(admin): Shared,
    Query(query): Query<AliasQuery>,
) -> Result<Json<AliasPage>, ApiError> {
    let wanted = match &query.account {
        Some(name) => Some(admin.account_named(name).await?.first_address),
        None => None,
    };
    let domain = query.domain.as_deref().map(parse_domain).transpose()?;
    let is_in_domain = |address: &Address| domain.as_ref().is_none_or(|it| address.domain() == it);
    let is_wanted = |alias: &Address, account: &Address| {
        is_in_domain(alias)
            && !alias.is_of_spelling_note()
            && wanted.as_ref().is_none_or(|it| it == account)
    };
    // This cursor is an address of the domain. Below that level there is no token for one domain.
    let (found, next) = match domain.as_deref() {
        Some(domain) if admin.host().node().level() >= SCAN_LEVEL => {
            ask_databases(&admin, domain, query.after, is_wanted).await?
        }
        _ => read_directories(&admin, query.after, is_wanted).await?,
    };
    let found = Vec::from_iter(found.into_iter().map(|it| describe(&admin, it)));
    let described: Vec<_> = stream::iter(found)
        .buffered(MAX_LOOKUPS_AT_ONCE)
        .try_collect()
        .await?;
    // Those of an earlier account at that address are not the wanted one's.
    let aliases =
        (described.into_iter().flatten()).filter(|it| wanted.is_none() || it.account_exists);
    let aliases = aliases.filter(|it| is_in_domain(&it.account)).collect();
    Ok(Json(AliasPage { aliases, next }))
}

/// Some aliases, and the cursor.
type Candidates = (Vec<Address>, Option<Address>);

/// `is_wanted` gets each alias, and the first address of its account.
async fn ask_databases(
    admin: &Admin,
    domain: &str,
    after: Option<Address>,
    is_wanted: impl Fn(&Address, &Address) -> bool,
) -> Result<Candidates, ApiError> {
    let scan = ClusterScan::new(admin.host(), Some(domain), Sought::Aliases);
    let mut found = scan_page(admin, &scan, after.as_ref(), ENOUGH_FOR_A_PAGE, None).await?;
    let next = (found.get(ENOUGH_FOR_A_PAGE - 1)).map(|it| it.first_address.clone());
    found.retain(|it| matches!(&it.finding, Finding::AliasOf(account) if is_wanted(&it.first_address, account)));
    Ok((found.into_iter().map(|it| it.first_address).collect(), next))
}

async fn read_directories(
    admin: &Admin,
    after: Option<Address>,
    is_wanted: impl Fn(&Address, &Address) -> bool,
) -> Result<Candidates, Refusal> {
    let (mut found, mut next, began) = (Vec::new(), after, Instant::now());
    loop {
        let entries = directory_after(admin.host(), next).await?;
        next = entries.last().map(|it| it.0.clone());
        for (address, entry) in entries {
            if matches!(entry, AddressUse::Alias(alias) if is_wanted(&address, &alias.account)) {
                found.push(address);
            }
        }
        if next.is_none() || found.len() >= ENOUGH_FOR_A_PAGE || began.elapsed() > MAX_SCAN_TIME {
            return Ok((found, next));
        }
    }
}

/// An account's present name is none of its aliases.
async fn describe(admin: &Admin, address: Address) -> Result<Option<ListedAlias>, Refusal> {
    let (account, account_exists) = match admin.meaning(&address).await? {
        Meaning::Alias(_, account) if *account.name() != address => (account.name().clone(), true),
        Meaning::Orphan { alias, .. } => (alias.account, false),
        _ => return Ok(None),
    };
    Ok(Some(ListedAlias {
        alias: address,
        account,
        account_exists,
    }))
}
