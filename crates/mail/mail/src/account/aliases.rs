//! One database's part in aliases and renames. An alias and its account are most often in two.

use candor_store::{Epoch, PAGE_BYTES, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, disk_space, doubt, former, name_changes};
use crate::job::{Result, Stop, Time};
use crate::schema::{Listing, records};
use crate::{AccountId, Address, AddressUse, Alias, Answer, NameEdit, Profile};
use crate::{Refusal, Request};

impl Listing {
    pub fn into_use(self) -> AddressUse {
        let name = self.naming.name;
        (self.alias).map_or(AddressUse::Account { name }, AddressUse::Alias)
    }
}

/// Whatever the address has. With the id from an alias, only the account to which that leads:
///
/// | the address has | the answer |
/// |---|---|
/// | that account, or one that a restore made of it | its listing |
/// | the record of that account's deletion | `NoSuchAccount` |
/// | another, and a forcing, a restore or a lost page may have undone that one | `AccountsInDoubt` |
/// | anything else | `NoSuchAccount` |
///
/// While the database's accounts are in doubt, each refusal is `AccountsInDoubt`.
pub(crate) fn look_up(
    pages: &mut dyn ReadPages,
    address: &Address,
    behind: Option<AccountId>,
    timeline: Epoch,
) -> Result<Listing> {
    let Some(id) = behind else {
        return Ok(directory::find_any(pages, address)?.ok_or(Refusal::NoSuchAccount)?);
    };
    let mut may_be_replaced = false;
    if let Some(listing) = directory::find(pages, address)? {
        let present = listing.first_incarnation().account_id();
        if present == id {
            return Ok(listing);
        }
        let line = former::line(pages, address)?;
        if line.contains(&id) && line.contains(&present) {
            return Ok(listing);
        }
        may_be_replaced =
            !line.contains(&id) && doubt::may_lack_history(pages, &listing, timeline)?;
    }
    match may_be_replaced || !doubt::are_confirmed(pages, timeline)? {
        true => Err(Refusal::AccountsInDoubt.into()),
        false => Err(Refusal::NoSuchAccount.into()),
    }
}

pub(crate) fn profile(
    pages: &mut dyn ReadPages,
    address: &Address,
    behind: Option<AccountId>,
    timeline: Epoch,
) -> Result<Answer> {
    let listing = look_up(pages, address, behind, timeline)?;
    Ok(match listing.alias {
        Some(alias) => Answer::Alias(alias),
        None => Answer::Profile(Box::new(Profile {
            incarnation: listing.incarnation(timeline),
            account: listing.account,
            access: listing.access,
            naming: listing.naming,
        })),
    })
}

pub(crate) fn edit(
    pages: &mut dyn WritePages,
    address: &Address,
    edit: &NameEdit,
    now: Time,
) -> Result<Answer> {
    match edit {
        NameEdit::SwapAlias { from, to } => swap(pages, address, from, to)?,
        NameEdit::ExpectAliases | NameEdit::SetName { .. } => edit_naming(pages, address, edit)?,
        &NameEdit::SetNameWithQuota {
            ref name,
            version,
            quota_bytes,
        } => {
            if directory::require(pages, address)?.account.quota_bytes != quota_bytes {
                return Err(changed_meanwhile(address));
            }
            let name = name.clone();
            edit_naming(pages, address, &NameEdit::SetName { name, version })?
        }
        &NameEdit::Retire { highest } => {
            name_changes::retire(pages, address, highest, now.timeline)?
        }
        &NameEdit::RaiseAbove { floor } => {
            return name_changes::raise_above(pages, address, floor, now).map(Answer::Created);
        }
        &NameEdit::Renumber { above } => {
            return name_changes::renumber(pages, address, above, now).map(Answer::Created);
        }
    }
    Ok(Answer::Done)
}

fn edit_naming(pages: &mut dyn WritePages, address: &Address, edit: &NameEdit) -> Result<()> {
    let mut listing = directory::require(pages, address)?;
    // A listing has room for a name or for those, but not for both.
    if matches!(edit, NameEdit::SetName { .. }) && !listing.default_folders.is_empty() {
        Mailbox::open(pages, address)?.store_default_folders(pages)?;
        listing = directory::require(pages, address)?;
    }
    listing.naming.has_aliases = true;
    if let NameEdit::SetName { name, version } = edit {
        if listing.naming.version != *version {
            return Err(changed_meanwhile(address));
        }
        if listing.naming.name != *name {
            listing.naming.name.clone_from(name);
            listing.end_sessions();
        }
        listing.naming.version = version.wrapping_add(1);
    }
    directory::put(pages, address, &listing)
}

fn swap(
    pages: &mut dyn WritePages,
    address: &Address,
    from: &Option<Alias>,
    to: &Option<Alias>,
) -> Result<()> {
    match directory::find_any(pages, address)? {
        None if from.is_none() => disk_space::require(pages, PAGE_BYTES as u64)?,
        Some(Listing { alias, .. }) if alias.is_some() && [from, to].contains(&&alias) => {}
        _ => return Err(changed_meanwhile(address)),
    }
    if to.is_none() {
        return directory::delete(pages, address);
    }
    let listing = Listing {
        alias: to.clone(),
        ..records::blank()?
    };
    directory::put(pages, address, &listing)
}

fn changed_meanwhile(address: &Address) -> Stop {
    Stop::invalid(format!(
        "{address} has been changed meanwhile; look, and try again"
    ))
}

/// Whoever deletes a former name most likely means to be rid of the name, and not of the mail.
/// A request with an incarnation has seen the present one.
pub(crate) fn check_deletion(pages: &mut dyn ReadPages, request: &Request) -> Result<()> {
    let address = &request.account;
    match directory::require(pages, address)?.naming.name {
        Some(name) if request.incarnation.is_none() => Err(Stop::invalid(format!(
            "{address} has been renamed. To delete the account and all its mail, delete {name}"
        ))),
        _ => Ok(()),
    }
}
