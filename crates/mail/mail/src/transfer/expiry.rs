//! Destroys hidden mail once its time is up. What a legal hold has kept then goes by itself, since its
//! owner had deleted it. What a transfer hid may be the last copy, so it also takes an operator's word.
//!
//! No wall clock decides the time. The database counts the seconds that its actives have served, which
//! can only fall behind. The graveyard's tree has that count, and the accounts by the hour at which
//! they are due. If either is lost, mail is kept for longer.

use std::time::Duration;

use candor_store::{ReadPages, WritePages};
use candor_tree::{KeyRange, Progress, Tree};

use crate::account::graveyard::{DUE, SERVED, TREE};
use crate::account::{directory, doubt};
use crate::job::bad_records::BadRecords;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop, Time};
use crate::schema::keys::HIDDEN;
use crate::schema::{Listing, Served, records};
use crate::transfer::hidden;
use crate::{Address, FolderId, HIDDEN_DAYS, HiddenId, Refusal, Uid};

pub(crate) const EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);
const HIDDEN_SECONDS: u64 = HIDDEN_DAYS * 24 * 3600;
const MAX_ACCOUNTS_AT_ONCE: usize = 256;

impl Served {
    fn read(pages: &mut dyn ReadPages) -> Result<Self> {
        Ok(records::get(pages, TREE, SERVED)?.unwrap_or_default())
    }

    fn until(&self, now: Time) -> Self {
        Self {
            seconds: self.seconds.saturating_add(now.seconds_since(self.stamp)),
            stamp: now.stamp(),
        }
    }
}

pub(crate) fn served_seconds(pages: &mut dyn ReadPages, now: Time) -> Result<u64> {
    Ok(Served::read(pages)?.until(now).seconds)
}

pub(crate) fn save_served_seconds(pages: &mut dyn WritePages, now: Time) -> Result<()> {
    let served = Served::read(pages)?.until(now);
    records::put(pages, TREE, SERVED, &served)
}

/// Returns when the mail that the account hides now is due, by the database's count.
pub(crate) fn schedule(pages: &mut dyn WritePages, address: &Address, now: Time) -> Result<u64> {
    let due = served_seconds(pages, now)?.saturating_add(HIDDEN_SECONDS);
    schedule_at(pages, address, due, now).map(|_| due)
}

/// For an account that has come from another database, with the mail that it had hidden there.
pub(crate) fn schedule_again(
    pages: &mut dyn WritePages,
    (address, tree): (&Address, Tree),
    listing: &Listing,
    now: Time,
) -> Result<()> {
    let arrival = listing.arrival;
    if let Some(end) = listing.legal_hold.and_then(|it| it.ends_served_seconds) {
        schedule_at(pages, address, arrival.served_seconds_of_database(end), now)?;
    }
    let mut range = hidden::all();
    while let Some(key) = records::first_key(pages, tree, range)? {
        let id @ HiddenId { due, .. } = HiddenId::parse(&key)?;
        if id.is_kept_by_hold() {
            // Without a hold, it was kept only out of doubt.
            if listing.legal_hold.is_none() {
                let soon = served_seconds(pages, now)?.saturating_add(1);
                schedule_at(pages, address, soon, now)?;
            }
            break;
        }
        let covered = match id.is_withdrawn() {
            true => 0,
            false => schedule_at(pages, address, arrival.served_seconds_of_database(due), now)?,
        };
        let Some(next) = arrival.served_seconds(covered).max(due).checked_add(1) else {
            break;
        };
        let start = [&[HIDDEN][..], &next.to_be_bytes()].concat();
        range = KeyRange::new(&start[..]..&[HIDDEN + 1][..]);
    }
    Ok(())
}

/// Returns when the account will be looked at, which is `due` or up to an hour later.
pub(crate) fn schedule_at(
    pages: &mut dyn WritePages,
    address: &Address,
    due: u64,
    now: Time,
) -> Result<u64> {
    save_served_seconds(pages, now)?;
    let hour = due.div_ceil(EXPIRY_INTERVAL.as_secs());
    let key = [&[DUE][..], &hour.to_be_bytes(), address.as_str().as_bytes()].concat();
    TREE.put(pages, &key, &[])?;
    Ok(hour.saturating_mul(EXPIRY_INTERVAL.as_secs()))
}

pub(crate) fn seconds_until(pages: &mut dyn ReadPages, due: u64) -> Result<u64> {
    Ok(due.saturating_sub(Served::read(pages)?.seconds))
}

/// Destroys some of what holds have kept, if it is due. An account whose root is damaged is left for a later call.
pub(crate) fn expire(pages: &mut WriteMeter, now: Time, bad: &mut BadRecords) -> Result<Progress> {
    if records::first_key(pages, TREE, KeyRange::prefix(&[DUE]))?.is_none() {
        return Ok(Progress::Done);
    }
    let (saved, interval) = (Served::read(pages)?, EXPIRY_INTERVAL.as_secs());
    let served = saved.until(now);
    let hour = served.seconds / interval;
    if hour > saved.seconds / interval {
        records::put(pages, TREE, SERVED, &served)?;
    }
    let end = [&[DUE][..], &(hour + 1).to_be_bytes()].concat();
    let range = KeyRange::new(&[DUE][..]..&end[..]);
    let keys = records::keys(pages, TREE, range, MAX_ACCOUNTS_AT_ONCE)?;
    // A forcing or a restore may have undone a legal hold.
    if keys.is_empty() || unless_damaged(doubt::are_confirmed(pages, now.timeline))? != Some(true) {
        return Ok(Progress::Done);
    }
    let mut has_destroyed = false;
    for key in keys.iter().filter(|it| bad.begin(it)) {
        let address = (key.get(end.len()..)).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        let address = address.ok_or_else(|| Stop::broken("hidden mail is due for no address"))?;
        while !pages.is_spent() {
            pages.charge(CHANGE_WORK);
            match unless_damaged(oldest_if_due(pages, &address, served.seconds))? {
                Some(Some((tree, id))) => {
                    hidden::destroy(pages, tree, id)?;
                    has_destroyed = true;
                }
                Some(None) => {
                    TREE.delete(pages, key)?;
                    break;
                }
                None => break,
            }
        }
    }
    let was_cut_short = pages.is_spent() || keys.len() == MAX_ACCOUNTS_AT_ONCE;
    // Large bodies are freed by the next round of tidying.
    Ok(
        match has_destroyed || was_cut_short && pages.has_written() {
            true => Progress::More,
            false => Progress::Done,
        },
    )
}

/// Carries out [`crate::Step::DestroyHidden`].
pub(super) fn destroy_due(
    pages: &mut dyn WritePages,
    address: &Address,
    ids: &[HiddenId],
    now: Time,
) -> Result<()> {
    // A forcing or a restore may have undone a legal hold.
    if !doubt::are_confirmed(pages, now.timeline)? {
        return Err(Refusal::AccountsInDoubt.into());
    }
    let listing = directory::require(pages, address)?;
    let Some(tree) = listing.root.map(Tree::at) else {
        return Ok(());
    };
    let served = listing.arrival.served_seconds(served_seconds(pages, now)?);
    let is_due = |id| listing.hidden_due(id).is_some_and(|due| due <= served);
    (ids.iter()
        .filter(|&&id| !id.is_kept_by_hold() && is_due(id)))
    .try_for_each(|&id| hidden::destroy(pages, tree, id))
}

fn oldest_if_due(
    pages: &mut dyn ReadPages,
    address: &Address,
    served_seconds: u64,
) -> Result<Option<(Tree, HiddenId)>> {
    let listing = directory::find(pages, address)?.filter(|it| !it.is_partial);
    let Some((tree, listing)) = listing.and_then(|it| Some((Tree::at(it.root?), it))) else {
        return Ok(None);
    };
    let first_kept = HiddenId::kept_by_hold(FolderId(0), Uid(0), 0).key();
    let key = records::first_key(
        pages,
        tree,
        KeyRange::new(&first_kept[..]..&[HIDDEN + 1][..]),
    )?;
    let oldest = key.map(|it| HiddenId::parse(&it)).transpose()?;
    let now = listing.arrival.served_seconds(served_seconds);
    let is_due = |&id: &HiddenId| listing.hidden_due(id).is_some_and(|due| due <= now);
    Ok(oldest.filter(is_due).map(|id| (tree, id)))
}
