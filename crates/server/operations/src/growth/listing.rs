//! Lists the cluster's accounts in an order that no move changes: by the database that had their
//! slot at first, and then by address.

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Address, Answer, Export, Exported, MAX_LISTED_ACCOUNTS};
use candor_mail::{AddressUse, Query, Refusal, SlotRange};
use candor_service::scan::ask_owner_of;

/// Each one's first address, and its name. None means the end.
pub async fn accounts_after(
    host: &Host,
    mut after: Option<Address>,
) -> Result<Vec<(Address, Address)>, Refusal> {
    loop {
        let entries = directory_after(host, after).await?;
        after = entries.last().map(|it| it.0.clone());
        let accounts = Vec::from_iter(entries.into_iter().filter_map(|(address, it)| match it {
            AddressUse::Account { name } => Some((address.clone(), name.unwrap_or(address))),
            AddressUse::Alias(_) => None,
        }));
        if after.is_none() || !accounts.is_empty() {
            return Ok(accounts);
        }
    }
}

/// Accounts and aliases. None means the end.
pub async fn directory_after(
    host: &Host,
    mut after: Option<Address>,
) -> Result<Vec<(Address, AddressUse)>, Refusal> {
    let (layout, mut page) = (host.layout(), Vec::new());
    let mut id = after
        .as_ref()
        .map_or(0, |it| layout.database_of(it.slot().0).0);
    while page.is_empty() && layout.first_slots(DatabaseId(id)).is_some() {
        page = first_slots_after(host, DatabaseId(id), after.take()).await?;
        id += 1;
    }
    Ok(page)
}

/// The same, for the slots that the database had at first, wherever they are now.
pub async fn first_slots_after(
    host: &Host,
    database: DatabaseId,
    after: Option<Address>,
) -> Result<Vec<(Address, AddressUse)>, Refusal> {
    let Some(slots) = host.layout().first_slots(database) else {
        return Ok(Vec::new());
    };
    let (mut next, last, mut page) = (Some(*slots.start()), *slots.end(), Vec::new());
    while let Some(first) = next {
        let (found, last_slot) = ask_owner(host, SlotRange { first, last }, after.clone()).await?;
        page.extend(found);
        next = (last_slot < last).then(|| last_slot + 1);
    }
    page.sort_by(|one, other| one.0.cmp(&other.0));
    page.truncate(MAX_LISTED_ACCOUNTS);
    Ok(page)
}

/// The owner of the first slot answers for as many as it serves, and names the last of those.
async fn ask_owner(
    host: &Host,
    slots: SlotRange,
    after: Option<Address>,
) -> Result<(Vec<(Address, AddressUse)>, u16), Refusal> {
    let query = Query::Export(Export::Directory { slots, after });
    let first_owner = host.layout().database_of(slots.first);
    match ask_owner_of(host, slots.first, first_owner, &query)
        .await
        .1?
    {
        Answer::Exported(Exported::Directory { found, last_slot }) => Ok((found, last_slot)),
        _ => Err(Refusal::Unavailable),
    }
}
