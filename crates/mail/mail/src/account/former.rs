//! What an address remembers of the account that was last deleted there.

use std::mem::replace;

use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::directory;
use crate::account::{accounts, graveyard};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop, Time};
use crate::schema::{Former, LastValidity, Line, Listing, Spent, records};
use crate::transfer::validity_keys::{MAX_KEYS_OF_AN_ADDRESS, ValidityKeys};
use crate::{Access, Account, AccountId, Address, Incarnation, Revival, UidValidity};

/// With this limit the record never spills.
pub(crate) const MAX_LINE: usize = 16;

impl AccountId {
    fn of(listing: &Listing) -> Self {
        Self {
            inbox: listing.inbox,
            created_in: listing.timeline,
        }
    }
}

impl Former {
    fn has(&self, account: &AccountId) -> bool {
        self.line.contains(account)
    }

    /// Makes `line` that of this account, and keeps the one that it replaces.
    fn turn_to(&mut self, account: AccountId) {
        if self.has(&account) {
            return;
        }
        let earlier = &mut self.earlier_lines;
        let place = earlier.iter().position(|it| it.accounts.contains(&account));
        let own = place.map_or(vec![account], |at| earlier.remove(at).accounts);
        let accounts = replace(&mut self.line, own);
        if self.had_aliases && accounts.len() > 1 {
            earlier.push(Line { accounts });
        }
    }
}

impl crate::AccountHead {
    /// Whether the database has deleted the account that an `earlier` one holds at the address.
    pub fn has_deleted_account_of(&self, earlier: &Self) -> bool {
        let (Ok(Some(account)), Ok(present), Ok(line), Ok(earlier_line)) = (
            earlier.account_id(),
            self.account_id(),
            self.line(),
            earlier.line(),
        ) else {
            return false;
        };
        // Only a deletion changes the line. A lost page leaves it as it was, or empty.
        present != Some(account)
            && (line.contains(&account) || !(line.is_empty() || line == earlier_line))
    }

    fn account_id(&self) -> Result<Option<AccountId>> {
        let listing = self
            .listing
            .as_ref()
            .map(|it| records::decode::<Listing>(&[], it));
        let account = listing.transpose()?.filter(|it| it.alias.is_none());
        Ok(account.as_ref().map(AccountId::of))
    }

    fn line(&self) -> Result<Vec<AccountId>> {
        let former = self
            .former
            .as_ref()
            .map(|it| records::decode::<Former>(&[], it));
        Ok(former.transpose()?.map(|it| it.line).unwrap_or_default())
    }
}

fn find(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Former>> {
    records::get(pages, graveyard::TREE, &graveyard::former_key(address))
}

fn put(pages: &mut dyn WritePages, address: &Address, former: &mut Former) -> Result<()> {
    former.trim();
    records::put(
        pages,
        graveyard::TREE,
        &graveyard::former_key(address),
        former,
    )
}

/// The record with all that its keys say, for a move to another database.
pub(crate) fn for_move(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Former>> {
    let mut former = find(pages, address)?;
    if let Some(Former { spent, .. }) = &mut former
        && replace(&mut spent.keys, 0) > 0
    {
        ValidityKeys::of_address(address).add_all_to(pages, spent)?;
    }
    Ok(former)
}

/// Stores what [`for_move`] has given.
pub(crate) fn adopt(
    pages: &mut dyn WritePages,
    address: &Address,
    mut former: Former,
) -> Result<()> {
    let keys = ValidityKeys::of_address(address);
    keys.delete_all(pages)?;
    keys.take_in(pages, &mut former.spent, MAX_KEYS_OF_AN_ADDRESS)?;
    put(pages, address, &mut former)
}

/// For an address that has moved away.
pub(crate) fn erase(pages: &mut dyn WritePages, address: &Address) -> Result<()> {
    ValidityKeys::of_address(address).delete_all(pages)?;
    records::delete(pages, graveyard::TREE, &graveyard::former_key(address))
}

pub(crate) fn spent(pages: &mut dyn ReadPages, address: &Address) -> Result<Spent> {
    Ok(find(pages, address)?.map(|it| it.spent).unwrap_or_default())
}

/// The account that was last deleted at the address, and those that restores made of it.
pub(crate) fn line(pages: &mut dyn ReadPages, address: &Address) -> Result<Vec<AccountId>> {
    Ok(find(pages, address)?.map(|it| it.line).unwrap_or_default())
}

/// No new account waits for a damaged page here.
pub(crate) fn keeps_up_with_epochs(pages: &mut dyn ReadPages, address: &Address) -> Result<bool> {
    let former = unless_damaged(find(pages, address))?.flatten();
    Ok(former.is_some_and(|it| it.keeps_up_with_epochs))
}

/// It serves once. If the new account is lost and not deleted, its values would be given out again.
pub(crate) fn take_last_validity(
    pages: &mut dyn WritePages,
    address: &Address,
) -> Result<Option<LastValidity>> {
    let Some(mut former) = unless_damaged(find(pages, address))?.flatten() else {
        return Ok(None);
    };
    let last = former.last_validity.take();
    if last.is_some() {
        put(pages, address, &mut former)?;
    }
    Ok(last)
}

/// `None` if the address has had no earlier holder. Zero if the graveyard's count covers them all.
pub(crate) fn highest_shown(
    pages: &mut dyn ReadPages,
    address: &Address,
    timeline: Epoch,
) -> Result<Option<u32>> {
    let shown = |last: LastValidity| last.in_timeline(timeline).shown;
    Ok(find(pages, address)?.map(|it| it.last_validity.map_or(0, shown)))
}

/// The address has been the name of an account that lies elsewhere.
pub(crate) fn remember_name(
    pages: &mut dyn WritePages,
    address: &Address,
    highest: UidValidity,
    timeline: Epoch,
) -> Result<()> {
    let mut former = find(pages, address)?.map_or_else(records::blank, Ok)?;
    // Only that account's database knows which values it had from migrations.
    former.spent.is_doubtful = true;
    if let Some(last) = &mut former.last_validity {
        *last = last.in_timeline(timeline);
        last.shown = last.shown.max(highest.0);
    }
    put(pages, address, &mut former)
}

/// Before the account is deleted.
pub(crate) fn remember(
    pages: &mut dyn WritePages,
    address: &Address,
    last: UidValidity,
    timeline: Epoch,
) -> Result<()> {
    let listing = directory::require(pages, address)?;
    let mut before: Former = find(pages, address)?.map_or_else(records::blank, Ok)?;
    before.turn_to(AccountId::of(&listing));
    before.spent.inherit(pages, &listing, timeline)?;
    ValidityKeys::of_address(address).take_in(pages, &mut before.spent, MAX_KEYS_OF_AN_ADDRESS)?;
    let mut former = Former {
        line: before.line,
        earlier_lines: before.earlier_lines,
        is_marked: false,
        account: listing.account,
        access: listing.access,
        spent: before.spent,
        had_aliases: listing.naming.has_aliases,
        keeps_up_with_epochs: listing.keeps_up_with_epochs,
        last_validity: listing
            .arrival
            .lifts_from_own_timeline
            .then_some(LastValidity {
                shown: last.0,
                stamp: timeline,
                own_timeline: listing.arrival.timeline(timeline),
            }),
    };
    put(pages, address, &mut former)
}

pub(crate) fn last_quota(
    pages: &mut dyn ReadPages,
    address: &Address,
    was: Incarnation,
) -> Result<Option<crate::Quota>> {
    let former = find(pages, address)?.filter(|it| it.has(&was.account_id()));
    let last = former.ok_or(crate::Refusal::NoSuchAccount)?.account;
    Ok(last.quota_bytes.map(|limit_bytes| crate::Quota {
        used_bytes: 0,
        limit_bytes,
    }))
}

/// `locked` stands in for an account whose last passwords are not known.
pub(crate) fn revive(
    pages: &mut dyn WritePages,
    address: &Address,
    (was, locked): (Incarnation, &Account),
    now: Time,
) -> Result<Revival> {
    let (present, former) = (directory::find(pages, address)?, find(pages, address)?);
    let was = AccountId {
        inbox: was.inbox,
        created_in: was.created_in,
    };
    let is_in_line = |account: &AccountId| former.as_ref().is_some_and(|it| it.has(account));
    match present.as_ref().map(AccountId::of) {
        Some(it) if it == was => return Ok(Revival::NeverDeleted),
        Some(it) if is_in_line(&it) && is_in_line(&was) => return Ok(Revival::MadeBefore),
        Some(_) => return Ok(Revival::Taken),
        None => {}
    }
    let suspended = Access {
        is_suspended: true,
        ..Access::default()
    };
    let mut former: Former = former.map_or_else(records::blank, Ok)?;
    if !former.has(&was) {
        former.turn_to(was);
        // Nothing tells any more, so it may have.
        former.had_aliases = true;
        (former.account, former.access) = (locked.clone(), suspended.clone());
    } else if !former.has_passwords() {
        (former.account, former.access) = (locked.clone(), suspended.clone());
    }
    // They serve once. If the new account is lost and not deleted, they may be out of date.
    let account = replace(&mut former.account, locked.clone());
    let access = replace(&mut former.access, suspended);
    let revival = match account.password_hash == locked.password_hash && access == former.access {
        true => Revival::MadeLocked,
        false => Revival::Made,
    };
    if accounts::create(pages, &[(address.clone(), account)], &[], now)? == 0 {
        return Err(Stop::invalid(format!(
            "{address} is an alias now; remove it first, with `candor alias delete`"
        )));
    }
    let listing = Listing {
        access: Access {
            has_active_script: false,
            ..access
        },
        naming: crate::Naming {
            has_aliases: former.had_aliases,
            ..Default::default()
        },
        ..directory::require(pages, address)?
    };
    directory::put(pages, address, &listing)?;
    if former.line.len() >= MAX_LINE {
        former.line.remove(1);
    }
    former.last_validity = None;
    former.line.push(AccountId::of(&listing));
    put(pages, address, &mut former).map(|()| revival)
}
