//! When the redirects of a database's accounts are tried next, so that nobody has to search for them.
//!
//! It lies in the graveyard's tree, which every new active reads anyway. It holds nothing that the
//! accounts lack, so if one of its pages is lost, they are all looked through to make it anew.
//!
//! ```text
//! key                                        value
//! 21, unix seconds u64, sending id, address  (empty)
//! 22                                         the last address that has been looked through, if any
//! 22, address                                (empty) an account that was passed over, in quarantine
//! ```

use std::ops::Bound;

use candor_store::{PageId, ReadPages, WritePages};
use candor_tree::{KeyRange, Progress, Tree};

use crate::account::directory;
use crate::account::graveyard::TREE;
use crate::job::bad_records::BadRecords;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::schema::{keys, records};
use crate::{Address, DueRedirect, SendingId};

const DUE: u8 = 21;
const REBUILT_TO: &[u8] = &[22];
const MAX_LISTED: usize = 64;
/// A step of the rebuilding ends after so many accounts, or after one that has redirects.
const ACCOUNTS_PER_STEP: usize = 32;

fn key(due: &DueRedirect) -> Vec<u8> {
    let time = due.unix_seconds.to_be_bytes();
    [
        &[DUE][..],
        &time,
        &due.id.0,
        due.account.as_str().as_bytes(),
    ]
    .concat()
}

fn passed_over_key(address: &Address) -> Vec<u8> {
    [REBUILT_TO, address.as_str().as_bytes()].concat()
}

fn parse(key: &[u8]) -> Result<DueRedirect> {
    let parts = || {
        let (time, rest) = key.get(1..)?.split_first_chunk()?;
        let (id, address) = rest.split_first_chunk()?;
        Some(DueRedirect {
            unix_seconds: u64::from_be_bytes(*time),
            id: SendingId(*id),
            account: parse_address(address)?,
        })
    };
    parts().ok_or_else(|| Stop::broken("an entry of the redirects' schedule is malformed"))
}

fn parse_address(bytes: &[u8]) -> Option<Address> {
    str::from_utf8(bytes).ok()?.parse().ok()
}

pub(crate) fn add(pages: &mut dyn WritePages, due: &DueRedirect) -> Result<()> {
    Ok(TREE.put(pages, &key(due), &[])?)
}

pub(crate) fn remove(pages: &mut dyn WritePages, due: &DueRedirect) -> Result<()> {
    TREE.delete(pages, &key(due))?;
    Ok(())
}

/// Returns whether the entry was there.
pub(crate) fn take(pages: &mut dyn WritePages, due: &DueRedirect) -> Result<bool> {
    let was_there = TREE.get(pages, &key(due))?.is_some();
    remove(pages, due).map(|()| was_there)
}

/// For an account that leaves the database. Nobody would come back for its entries.
pub(crate) fn remove_all_of(pages: &mut dyn WritePages, account: &Address) -> Result<()> {
    for key in records::keys(pages, TREE, KeyRange::prefix(&[DUE]), usize::MAX)? {
        if key.ends_with(account.as_str().as_bytes()) && parse(&key)?.account == *account {
            TREE.delete(pages, &key)?;
        }
    }
    Ok(())
}

/// Or it will, once it has been rebuilt.
pub(crate) fn has(pages: &mut dyn ReadPages, due: &DueRedirect) -> Result<bool> {
    Ok(TREE.get(pages, &key(due))?.is_some()
        || TREE.get(pages, REBUILT_TO)?.is_some()
        || TREE.get(pages, &passed_over_key(&due.account))?.is_some())
}

pub(crate) fn list(
    pages: &mut dyn ReadPages,
    unix_seconds: u64,
    after: Option<&DueRedirect>,
) -> Result<Vec<DueRedirect>> {
    let start = after.map_or(vec![DUE], key);
    let range = KeyRange::new((Bound::Excluded(&start[..]), Bound::Excluded(REBUILT_TO)));
    let is_own = crate::handover::table::own_accounts(pages)?;
    let (mut cursor, mut found) = (TREE.forward(range), Vec::new());
    while found.len() < MAX_LISTED
        && let Some(due) = cursor.next(pages)?.map(|it| parse(it.0)).transpose()?
        && due.unix_seconds <= unix_seconds
    {
        found.extend(is_own(&due.account).then_some(due));
    }
    Ok(found)
}

pub(crate) fn first_time(pages: &mut dyn ReadPages) -> Result<Option<u64>> {
    let first = records::first_key(pages, TREE, KeyRange::prefix(&[DUE]))?;
    (first.map(|key| keys::parse_id(&key).map(u64::from_be_bytes))).transpose()
}

/// After a node has been cut out of the tree.
pub(crate) fn begin_rebuilding(pages: &mut dyn WritePages) -> Result<()> {
    Ok(TREE.put(pages, REBUILT_TO, &[])?)
}

/// At a damaged page it rests until the next call. A tree whose root `is_fenced` is passed over,
/// until it no longer is.
pub(crate) fn rebuild(
    pages: &mut dyn WritePages,
    is_fenced: &dyn Fn(PageId) -> bool,
    bad: &mut BadRecords,
) -> Result<Progress> {
    let Some(step) = unless_damaged(look_further(pages, is_fenced, bad))?.flatten() else {
        return Ok(Progress::Done);
    };
    step.found.iter().try_for_each(|due| add(pages, due))?;
    for address in &step.passed_over {
        TREE.put(pages, &passed_over_key(address), &[])?;
    }
    match step.end {
        End::After(address) => TREE.put(pages, REBUILT_TO, address.as_str().as_bytes())?,
        End::OfAccounts => _ = TREE.delete(pages, REBUILT_TO)?,
        End::CaughtUp(address) => _ = TREE.delete(pages, &passed_over_key(&address))?,
    }
    Ok(Progress::More)
}

/// One step of the rebuilding.
struct Step {
    found: Vec<DueRedirect>,
    passed_over: Vec<Address>,
    end: End,
}

enum End {
    After(Address),
    OfAccounts,
    /// With an account that had been passed over.
    CaughtUp(Address),
}

/// Looks through the next few accounts. `None` if there is none to look through now.
fn look_further(
    pages: &mut dyn ReadPages,
    is_fenced: &dyn Fn(PageId) -> bool,
    bad: &mut BadRecords,
) -> Result<Option<Step>> {
    let Some(after) = TREE.get(pages, REBUILT_TO)?.map(parse_address) else {
        return look_again(pages, is_fenced, bad);
    };
    let mut step = Step {
        found: Vec::new(),
        passed_over: Vec::new(),
        end: End::OfAccounts,
    };
    for address in directory::list_past_bad_records(pages, after.as_ref(), bad)?
        .into_iter()
        .take(ACCOUNTS_PER_STEP)
    {
        let is_sound = bad.begin(address.as_str().as_bytes());
        let found = is_sound
            .then(|| entries_of(pages, &address, is_fenced))
            .transpose()?;
        bad.end();
        match found.flatten() {
            Some(found) => step.found = found,
            None => step.passed_over.push(address.clone()),
        }
        step.end = End::After(address);
        if !step.found.is_empty() {
            break;
        }
    }
    Ok(Some(step))
}

/// Looks through the first account that was passed over and has left quarantine.
fn look_again(
    pages: &mut dyn ReadPages,
    is_fenced: &dyn Fn(PageId) -> bool,
    bad: &mut BadRecords,
) -> Result<Option<Step>> {
    for key in records::keys(pages, TREE, KeyRange::prefix(REBUILT_TO), usize::MAX)? {
        if !bad.begin(&key) {
            continue;
        }
        let address = (key.strip_prefix(REBUILT_TO).and_then(parse_address))
            .ok_or_else(|| Stop::broken("an address in the redirects' schedule is malformed"))?;
        if let Some(found) = unless_damaged(entries_of(pages, &address, is_fenced))?.flatten() {
            return Ok(Some(Step {
                found,
                passed_over: Vec::new(),
                end: End::CaughtUp(address),
            }));
        }
    }
    Ok(None)
}

/// `None` if its tree is fenced.
fn entries_of(
    pages: &mut dyn ReadPages,
    address: &Address,
    is_fenced: &dyn Fn(PageId) -> bool,
) -> Result<Option<Vec<DueRedirect>>> {
    let queued = match directory::find(pages, address)?.and_then(|it| it.root) {
        Some(root) if is_fenced(root) => return Ok(None),
        Some(root) => super::all(pages, Tree::at(root))?,
        None => Vec::new(),
    };
    Ok(Some(queued.iter().map(|it| it.due(address)).collect()))
}
