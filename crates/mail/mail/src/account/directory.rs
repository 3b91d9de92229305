//! The database's accounts and aliases, by address. One key holds either, so no address is ever both.

use std::ops::Bound;

use candor_store::{Epoch, ReadPages, WritePages};
use candor_tree::{KeyRange, Tree};

use crate::job::bad_records::BadRecords;
use crate::job::{Result, Stop};
use crate::schema::{Listing, records};
use crate::{Address, Incarnation, MAX_LISTED_ACCOUNTS, Refusal, Request};

pub(crate) const TREE: Tree = Tree::fixed(0);

impl Listing {
    pub fn end_sessions(&mut self) {
        self.password_changes = self.password_changes.wrapping_add(1);
        (self.suspensions, self.kicks) = (0, 0);
    }

    /// The gravest of the reasons for which that login has ended.
    fn end_of(&self, login: Incarnation) -> Refusal {
        let endings = self.password_changes.wrapping_sub(login.password_changes);
        match endings {
            _ if self.access.is_suspended => Refusal::Suspended,
            1.. if endings <= self.kicks => Refusal::Kicked,
            1.. if endings <= self.suspensions => Refusal::Suspended,
            _ => Refusal::PasswordChanged,
        }
    }

    /// The same in every database that the account has been in.
    pub fn first_incarnation(&self) -> Incarnation {
        Incarnation {
            timeline: self.timeline,
            ..self.incarnation(self.timeline)
        }
    }

    pub fn incarnation(&self, timeline: Epoch) -> Incarnation {
        Incarnation {
            timeline: self.arrival.timeline(timeline),
            inbox: self.inbox,
            created_in: self.timeline,
            password_changes: self.password_changes,
            has_namespace: self.namespace != crate::Namespace::PLAIN,
        }
    }
}

/// A session from before a forced activation may know UIDs that now name other messages.
pub(crate) fn check_timeline(
    pages: &mut dyn ReadPages,
    request: &Request,
    timeline: Epoch,
) -> Result<()> {
    // An account that has moved here is still in the timeline of its source.
    if let Some(meant) = request.incarnation.filter(|it| it.timeline != timeline)
        && find(pages, &request.account)?
            .is_none_or(|it| it.arrival.timeline(timeline) != meant.timeline)
    {
        return Err(Refusal::NewTimeline.into());
    }
    Ok(())
}

/// Gives the listing, if it had to be read for that.
pub(crate) fn check_incarnation(
    pages: &mut dyn ReadPages,
    request: &Request,
    timeline: Epoch,
) -> Result<Option<Listing>> {
    let Some(meant) = request.incarnation else {
        return Ok(None);
    };
    let listing = require(pages, &request.account)?;
    match listing.incarnation(timeline) {
        current if current == meant || current.without_login() == meant => Ok(Some(listing)),
        current if current.timeline != meant.timeline => Err(Refusal::NewTimeline.into()),
        current if current.inbox != meant.inbox => Err(Refusal::NoSuchAccount.into()),
        _ => Err(listing.end_of(meant).into()),
    }
}

/// Only an account's.
pub(crate) fn find(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Listing>> {
    Ok(find_any(pages, address)?.filter(|it| it.alias.is_none()))
}

pub(crate) fn find_any(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Listing>> {
    records::get(pages, TREE, key(address))
}

pub(crate) fn require(pages: &mut dyn ReadPages, address: &Address) -> Result<Listing> {
    Ok(find(pages, address)?.ok_or(Refusal::NoSuchAccount)?)
}

pub(crate) fn put(pages: &mut dyn WritePages, address: &Address, listing: &Listing) -> Result<()> {
    records::put(pages, TREE, key(address), listing)
}

pub(crate) fn delete(pages: &mut dyn WritePages, address: &Address) -> Result<()> {
    records::delete(pages, TREE, key(address))
}

/// It leaves out the accounts of slots that are arriving or have left.
pub(crate) fn list(pages: &mut dyn ReadPages, after: Option<&Address>) -> Result<Vec<Address>> {
    let is_own = crate::handover::table::own_accounts(pages)?;
    list_where(pages, after, is_own)
}

/// Like [`list`], for a duty of tidying. A bad record is listed too, if it has an address.
pub(crate) fn list_past_bad_records(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
    bad: &mut BadRecords,
) -> Result<Vec<Address>> {
    let is_own = crate::handover::table::own_accounts(pages)?;
    let start = after.map_or(Bound::Unbounded, |after| Bound::Excluded(key(after)));
    let (mut cursor, mut found) = (
        TREE.forward(KeyRange::new((start, Bound::Unbounded))),
        Vec::new(),
    );
    while found.len() < MAX_LISTED_ACCOUNTS
        && let Some((key, value)) = cursor.next(pages)?
    {
        let address = match bad.begin(key) {
            true => Some(parse(key, value)?)
                .filter(|it| it.1.alias.is_none())
                .map(|it| it.0),
            false => parse_key(key).ok(),
        };
        bad.end();
        found.extend(address.filter(&is_own));
    }
    Ok(found)
}

/// Only accounts.
pub(crate) fn list_where(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
    is_wanted: impl Fn(&Address) -> bool,
) -> Result<Vec<Address>> {
    pick(pages, after, |address, listing| {
        (listing.alias.is_none() && is_wanted(&address)).then_some(address)
    })
}

/// Like [`list`], with the aliases.
pub(crate) fn list_taken(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
) -> Result<Vec<Address>> {
    let is_own = crate::handover::table::own_accounts(pages)?;
    pick(pages, after, |address, _| Some(address).filter(&is_own))
}

/// What `choose` makes of the next few listings that it takes.
pub(crate) fn pick<T>(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
    choose: impl Fn(Address, Listing) -> Option<T>,
) -> Result<Vec<T>> {
    let start = after.map_or(Bound::Unbounded, |after| Bound::Excluded(key(after)));
    let range = KeyRange::new((start, Bound::Unbounded));
    let (mut cursor, mut found) = (TREE.forward(range), Vec::new());
    while found.len() < MAX_LISTED_ACCOUNTS
        && let Some((key, value)) = cursor.next(pages)?
    {
        let (address, listing) = parse(key, value)?;
        found.extend(choose(address, listing));
    }
    Ok(found)
}

pub(crate) fn parse(key: &[u8], value: &[u8]) -> Result<(Address, Listing)> {
    Ok((parse_key(key)?, records::decode(key, value)?))
}

pub(crate) fn parse_key(key: &[u8]) -> Result<Address> {
    let address = str::from_utf8(key).ok().and_then(|text| text.parse().ok());
    address.ok_or_else(|| Stop::broken("the directory lists something that is no address"))
}

fn key(address: &Address) -> &[u8] {
    address.as_str().as_bytes()
}
