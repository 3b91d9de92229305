//! Writes the accounts that a mover brings.

use bytes::Bytes;
use candor_store::WritePages;
use candor_tree::Tree;
use candor_tree::value::Value;

use super::{bounded, erase};
use crate::account::{directory, disk_space, graveyard, limits};
use crate::job::{Result, Stop, Time};
use crate::outbox::{self, schedule};
use crate::schema::{Former, Intent, Listing, keys, records};
use crate::transfer::expiry;
use crate::{AccountHead, Address, Handover, Import, MAX_COPIED_ROWS, SlotRange};

/// `slots` are those of the inflow. No other account may be touched.
pub(super) fn take(
    pages: &mut dyn WritePages,
    slots: SlotRange,
    import: &Import,
    now: Time,
) -> Result<()> {
    let check = |address: &Address| match slots.contains(address.slot()) {
        true => Ok(()),
        false => Err(Stop::invalid("the account's slot is not being received")),
    };
    match import {
        Import::Discard {
            addresses,
            only_partial,
        } => bounded(addresses)?.iter().try_for_each(|address| {
            check(address)?;
            let is_partial = directory::find(pages, address)?.is_some_and(|it| it.is_partial);
            match is_partial || !only_partial {
                true => erase(pages, address),
                false => Ok(()),
            }
        }),
        Import::Rows(address, rows) => check(address).and_then(|()| put_rows(pages, address, rows)),
        Import::Adopt {
            address,
            head,
            again,
        } => check(address).and_then(|()| adopt(pages, address, head, *again, now)),
        Import::UsedIds(used) => {
            graveyard::bury(pages, None, used.highest, now.timeline)?;
            graveyard::raise_forgotten(pages, used.forgotten)
        }
    }
}

fn put_rows(
    pages: &mut dyn WritePages,
    address: &Address,
    rows: &[(Bytes, Option<Bytes>)],
) -> Result<()> {
    if rows.len() > MAX_COPIED_ROWS {
        return Err(Stop::over_limit("too many rows are copied at once"));
    }
    let sizes = rows.iter().flat_map(|it| &it.1).map(|it| it.len() as u64);
    disk_space::require(pages, sizes.map(limits::stored_bytes).sum())?;
    let mut listing = directory::find(pages, address)?.map_or_else(records::blank, Ok)?;
    let tree = match listing.root {
        Some(root) => Tree::at(root),
        None => Tree::create(pages)?,
    };
    (listing.root, listing.is_partial) = (Some(tree.root()), true);
    directory::put(pages, address, &listing)?;
    for (key, bytes) in rows {
        match (keys::value_of(key), bytes.as_deref()) {
            (Some(value), bytes) => Value::new(tree, value).replace_chunk(pages, key, bytes)?,
            (None, Some(bytes)) => tree.put(pages, key, bytes)?,
            (None, None) => _ = tree.delete(pages, key)?,
        }
    }
    Ok(())
}

/// Makes everything of the account that lies outside its tree.
fn adopt(
    pages: &mut dyn WritePages,
    address: &Address,
    head: &AccountHead,
    again: Option<Handover>,
    now: Time,
) -> Result<()> {
    crate::summaries::discard(pages, address)?;
    let key = graveyard::former_key(address);
    let listing = (head.listing.as_ref()).map(|it| records::decode::<Listing>(&key, it));
    let listing = listing.transpose()?;
    // It has been deleted since its rows were copied.
    if listing.as_ref().is_none_or(|it| it.root.is_none()) {
        erase(pages, address)?;
    }
    // Whatever made the target forget has raised its timeline or its count since. So the account
    // gets new UIDVALIDITYs or skips UIDs, as it would have if it had stayed.
    let (timeline, skips) = again.map_or((now.timeline, now.skips), |it| (it.timeline, it.skips));
    if let Some(former) = &head.former {
        let mut former: Former = records::decode(&key, former)?;
        if let Some(last) = &mut former.last_validity {
            last.stamp = timeline;
        }
        crate::account::former::adopt(pages, address, former)?;
    }
    let Some(mut listing) = listing else {
        return Ok(());
    };
    if listing.alias.is_some() {
        return directory::put(pages, address, &listing);
    }
    // A failover takes the unsaved seconds back, and must not take them from this account's count.
    expiry::save_served_seconds(pages, now)?;
    let served_seconds = expiry::served_seconds(pages, now)?;
    listing.arrive(head, timeline, skips, served_seconds);
    listing.arrival.lifts_from_own_timeline = true;
    if listing.root.is_some() {
        listing.root = directory::find(pages, address)?.and_then(|it| it.root);
        let root = (listing.root).ok_or_else(|| Stop::invalid("its rows have not been copied"))?;
        let tree = Tree::at(root);
        crate::folder::conversion::note_arrival(pages, tree)?;
        crate::tails::worklist::note_unknown(pages, address, tree)?;
        for key in &head.drafts {
            Value::new(tree, key).reopen(pages, now.stamp())?;
        }
        for queued in outbox::all(pages, tree)? {
            schedule::add(pages, &queued.due(address))?;
        }
        expiry::schedule_again(pages, (address, tree), &listing, now)?;
        disown_long_change(pages, tree)?;
    }
    directory::put(pages, address, &listing)
}

/// Only an account from a forced or restored source can bring one. Nobody waits for its answer, and
/// here its id may be another change's.
fn disown_long_change(pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
    for key in [keys::INTENT, keys::SECOND_INTENT] {
        if let Some(mut intent) = records::get::<Intent>(pages, tree, key)? {
            intent.receipt.number = u64::MAX;
            records::put(pages, tree, key, &intent)?;
        }
    }
    Ok(())
}
