//! When the redirects of a database's accounts are tried next, so that nobody has to search for them.
//!
//! It lies in the graveyard's tree, which every new active reads anyway. It holds nothing that the
//! accounts lack, so if one of its pages is lost, they are all looked through to make it anew.
//!
//! ```text
//! key                                        value
//! 21, unix seconds u64, sending id, address  (empty)
//! 22                                         the last address that has been looked through, if any
//! ```

use std::ops::Bound;

use candor_store::{PageId, ReadPages, WritePages};
use candor_tree::{KeyRange, Progress, Tree};

use crate::account::directory;
use crate::account::graveyard::TREE;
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

/// Or it will, once it has been rebuilt.
pub(crate) fn has(pages: &mut dyn ReadPages, due: &DueRedirect) -> Result<bool> {
    Ok(TREE.get(pages, &key(due))?.is_some() || TREE.get(pages, REBUILT_TO)?.is_some())
}

pub(crate) fn list(
    pages: &mut dyn ReadPages,
    unix_seconds: u64,
    after: Option<&DueRedirect>,
) -> Result<Vec<DueRedirect>> {
    let start = after.map_or(vec![DUE], key);
    let range = KeyRange::new((Bound::Excluded(&start[..]), Bound::Excluded(REBUILT_TO)));
    let keys = records::keys(pages, TREE, range, MAX_LISTED)?;
    let mut found = keys
        .iter()
        .map(|key| parse(key))
        .collect::<Result<Vec<_>>>()?;
    found.retain(|it| it.unix_seconds <= unix_seconds);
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

/// At a damaged page it rests until the next call. A tree whose root `is_fenced` is passed over.
pub(crate) fn rebuild(
    pages: &mut dyn WritePages,
    is_fenced: &dyn Fn(PageId) -> bool,
) -> Result<Progress> {
    let Some((found, last)) = unless_damaged(look_further(pages, is_fenced))?.flatten() else {
        return Ok(Progress::Done);
    };
    found.iter().try_for_each(|due| add(pages, due))?;
    match last {
        Some(address) => TREE.put(pages, REBUILT_TO, address.as_str().as_bytes())?,
        None => _ = TREE.delete(pages, REBUILT_TO)?,
    }
    Ok(Progress::More)
}

/// The next few accounts' entries, and the last of those accounts. `None` if nothing is being rebuilt.
fn look_further(
    pages: &mut dyn ReadPages,
    is_fenced: &dyn Fn(PageId) -> bool,
) -> Result<Option<(Vec<DueRedirect>, Option<Address>)>> {
    let Some(after) = TREE.get(pages, REBUILT_TO)?.map(parse_address) else {
        return Ok(None);
    };
    let (mut found, mut last) = (Vec::new(), None);
    for address in directory::list(pages, after.as_ref())?
        .into_iter()
        .take(ACCOUNTS_PER_STEP)
    {
        let root = directory::require(pages, &address)?.root;
        if let Some(root) = root.filter(|&it| !is_fenced(it)) {
            found.extend(
                super::all(pages, Tree::at(root))?
                    .iter()
                    .map(|it| it.due(&address)),
            );
        }
        last = Some(address);
        if !found.is_empty() {
            break;
        }
    }
    Ok(Some((found, last)))
}
