//! Gives the accounts of level 1 a stamp, so that their UIDVALIDITYs rise like all others'.
//!
//! Without one they count from each new timeline's first epoch, which may lie below them. Apps may
//! have seen what that gave in the present timeline, so only a record can say where that rule ends.
//! Raising the level starts one walk through the directory.

use candor_store::WritePages;
use candor_tree::{KeyRange, Progress};

use crate::account::directory;
use crate::account::graveyard::TREE;
use crate::job::bad_records::BadRecords;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Time};
use crate::schema::records;

/// In the graveyard, during the walk: the last address that it has passed, if any.
const STAMPED_TO: &[u8] = &[17];
const ACCOUNTS_PER_STEP: usize = 128;

/// For a database that an earlier release may have left with such accounts.
pub(crate) fn begin(pages: &mut dyn WritePages) -> Result<()> {
    if unless_damaged(records::first_key(pages, directory::TREE, KeyRange::all()))?
            != Some(None)
        // No mail waits for a damaged page here.
        && unless_damaged(records::first_key(pages, TREE, KeyRange::prefix(STAMPED_TO)))?.is_some()
    {
        begin_again(pages)?;
    }
    Ok(())
}

pub(crate) fn begin_again(pages: &mut dyn WritePages) -> Result<()> {
    Ok(TREE.put(pages, STAMPED_TO, &[])?)
}

/// At a damaged page it rests until the next call.
pub(crate) fn step(
    pages: &mut dyn WritePages,
    now: Time,
    bad: &mut BadRecords,
) -> Result<Progress> {
    let mut look = || {
        let Some(after) = TREE.get(pages, STAMPED_TO)?.map(directory::parse_key) else {
            return Ok(None);
        };
        directory::list_past_bad_records(pages, after.ok().as_ref(), bad).map(Some)
    };
    let Some(mut addresses) = unless_damaged(look())?.flatten() else {
        return Ok(Progress::Done);
    };
    addresses.truncate(ACCOUNTS_PER_STEP);
    for address in addresses
        .iter()
        .filter(|it| bad.begin(it.as_str().as_bytes()))
    {
        let mut listing = directory::require(pages, address)?;
        if listing.validity_stamp.is_none() {
            listing.restamp(now.timeline, now.timeline);
            listing.keeps_up_with_epochs = true;
            directory::put(pages, address, &listing)?;
        }
    }
    bad.end();
    match addresses.last() {
        Some(last) => TREE.put(pages, STAMPED_TO, last.as_str().as_bytes())?,
        None => _ = TREE.delete(pages, STAMPED_TO)?,
    }
    Ok(Progress::More)
}
