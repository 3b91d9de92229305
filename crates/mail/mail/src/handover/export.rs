//! Reads accounts for a mover.

use std::ops::Bound;

use bytes::Bytes;
use candor_store::{Lsn, PageId, ReadPages};
use candor_tree::value::{self, CHUNK_BYTES, Value};
use candor_tree::{KeyRange, Tree};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, doubt, graveyard};
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::job::{Result, Stop, Time};
use crate::schema::records::Stored;
use crate::schema::{LastValidity, keys, records};
use crate::transfer::expiry;
use crate::{AccountHead, Address, Export, Exported, FolderId, MAX_COPIED_ROWS};
use crate::{Refusal, RowVersion, Slot, SlotRange, UsedIds};

const MAX_SCANNED_KEYS: usize = 1024;
/// In the first part of an outline. Most often its head shows that the rest is not needed.
const FIRST_SCANNED_KEYS: usize = 16;
/// One chunk more than this, with its rows, still fits in one transaction of the target.
const MAX_SCANNED_BYTES: usize = 2 * CHUNK_BYTES;

/// An answer whose [`RowVersion`]s do not yet cover the pages outside the tree. Only the store knows
/// their versions, and comparing those spares reading any body twice.
pub(crate) struct Unversioned {
    answer: Exported,
    /// For each of the answer's rows.
    pages: Vec<Vec<PageId>>,
}

impl Unversioned {
    pub fn finish(mut self, version_of: impl Fn(PageId) -> Lsn) -> Exported {
        let rows = match &mut self.answer {
            Exported::Outline { rows, .. } => Vec::from_iter(rows),
            Exported::Rows(rows) => rows.iter_mut().flatten().collect(),
            Exported::Addresses { .. }
            | Exported::UsedIds(_)
            | Exported::Served { .. }
            | Exported::Directory { .. } => Vec::new(),
        };
        for ((_, version), pages) in rows.into_iter().zip(self.pages) {
            for Lsn { epoch, position } in pages.into_iter().map(&version_of) {
                let (epoch, position) = (epoch.0.to_le_bytes(), position.0.to_le_bytes());
                *version = digest(&[&version.0[..], &epoch, &position].concat());
            }
        }
        self.answer
    }
}

/// Senders choose some of these bytes, so the hash must stand up to them.
fn digest(bytes: &[u8]) -> RowVersion {
    let hash = blake3::hash(bytes);
    RowVersion(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

pub(crate) fn query(pages: &mut dyn ReadPages, export: &Export, now: Time) -> Result<Unversioned> {
    let mut outside = Vec::new();
    let answer = match export {
        Export::Addresses {
            slots,
            of_deleted,
            after,
        } => addresses(pages, slots, *of_deleted, after.as_ref())?,
        Export::Outline { address, from } => outline(pages, address, from, now, &mut outside)?,
        Export::Rows { address, keys } => Exported::Rows(match tree_of(pages, address)? {
            Some(tree) => rows(pages, tree, keys, &mut outside)?,
            None => vec![None; keys.len().min(MAX_COPIED_ROWS)],
        }),
        Export::Served { slots, after } => {
            let slots = served(pages, *slots)?;
            Exported::Served {
                found: directory::list_where(pages, after.as_ref(), |it| {
                    slots.contains(it.slot())
                })?,
                last_slot: slots.last,
            }
        }
        Export::Directory { slots, after } => {
            let slots = served(pages, *slots)?;
            Exported::Directory {
                found: directory::pick(pages, after.as_ref(), |address, listing| {
                    (slots.contains(address.slot())).then(|| (address, listing.into_use()))
                })?,
                last_slot: slots.last,
            }
        }
        Export::UsedIds => Exported::UsedIds(UsedIds {
            highest: FolderId(graveyard::highest_shown(pages, now.timeline)?),
            forgotten: graveyard::forgotten_for_target(pages, now.timeline)?,
        }),
    };
    let pages = outside;
    Ok(Unversioned { answer, pages })
}

fn tree_of(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Tree>> {
    Ok(directory::find(pages, address)?.and_then(|it| it.root.map(Tree::at)))
}

fn addresses(
    pages: &mut dyn ReadPages,
    slots: &[SlotRange],
    of_deleted: bool,
    after: Option<&Address>,
) -> Result<Exported> {
    let (tree, prefix): (_, &[u8]) = match of_deleted {
        true => (graveyard::TREE, &[graveyard::FORMER]),
        false => (directory::TREE, &[]),
    };
    let start = [prefix, after.map_or("", Address::as_str).as_bytes()].concat();
    // No text has that byte.
    let end = [prefix, &[u8::MAX]].concat();
    let range = KeyRange::new((Bound::Excluded(&start[..]), Bound::Excluded(&end[..])));
    let keys = records::keys(pages, tree, range, MAX_SCANNED_KEYS)?;
    let parse = |key: &Vec<u8>| directory::parse_key(key.get(prefix.len()..).unwrap_or_default());
    let mut found = keys.iter().map(parse).collect::<Result<Vec<_>>>()?;
    let next = found.get(MAX_SCANNED_KEYS - 1).cloned();
    found.retain(|it| slots.iter().any(|slots| slots.contains(it.slot())));
    Ok(Exported::Addresses { found, next })
}

/// As many of the slots as the database serves, from the first on.
pub(crate) fn served(pages: &mut dyn ReadPages, mut slots: SlotRange) -> Result<SlotRange> {
    if let Some(table) = super::table::read(pages)? {
        let Some((own, _)) = table.within(slots).take_while(|it| it.1.is_own()).last() else {
            let (slots, state) = table.find(Slot(slots.first));
            let to = state.handover.map(|it| it.owner);
            return Err(Refusal::Moved { slots, to }.into());
        };
        slots.last = own.last;
    }
    Ok(slots)
}

fn head(pages: &mut dyn ReadPages, address: &Address, now: Time) -> Result<AccountHead> {
    let mut former = crate::account::former::for_move(pages, address)?;
    let mut listing = directory::find_any(pages, address)?;
    let alias = listing.take_if(|it| it.alias.is_some());
    if let Some(former) = former.as_mut().filter(|_| listing.is_none()) {
        former.last_validity = Some(match former.last_validity {
            Some(last) => last.in_timeline(now.timeline),
            None => LastValidity {
                shown: graveyard::highest_shown(pages, now.timeline)?,
                stamp: now.timeline,
                own_timeline: now.timeline,
            },
        });
    }
    let mut head = AccountHead {
        listing: alias.as_ref().map(encoded),
        former: former.as_ref().map(encoded),
        timeline: now.timeline,
        skips: now.skips,
        served_seconds: expiry::served_seconds(pages, now)?,
        ..AccountHead::default()
    };
    if let Some(mut listing) = listing {
        listing.heed_floor(pages, now.timeline)?;
        listing.take_restraint_along(pages, now.timeline)?;
        head.listing = Some(encoded(&listing));
        head.may_lack_history = doubt::may_lack_history(pages, &listing, now.timeline)?;
        head.has_long_change = match Mailbox::open(pages, address) {
            Err(Stop::Unfinished) => true,
            opened => opened.map(|_| false)?,
        };
        if let Some(root) = listing.root {
            head.drafts = value::open_drafts(pages, Value::new(Tree::at(root), &[]))?;
        }
    }
    Ok(head)
}

fn encoded(record: &impl Stored) -> Bytes {
    let mut bytes = Vec::new();
    record.encode(&mut bytes);
    bytes.into()
}

fn outline(
    pages: &mut dyn ReadPages,
    address: &Address,
    from: &[u8],
    now: Time,
    outside: &mut Vec<Vec<PageId>>,
) -> Result<Exported> {
    let (head, mut rows, mut next) = (head(pages, address, now)?.into(), Vec::new(), None);
    let most = if from.is_empty() {
        FIRST_SCANNED_KEYS
    } else {
        MAX_SCANNED_KEYS
    };
    if let Some(tree) = tree_of(pages, address)? {
        let (mut cursor, mut scanned, mut bytes) = (tree.forward(KeyRange::new(from..)), 0, 0);
        while let Some(entry) = cursor.next(pages)? {
            let key = Bytes::copy_from_slice(entry.0);
            if scanned == most || bytes >= MAX_SCANNED_BYTES {
                next = Some(key);
                break;
            }
            (scanned, bytes) = (scanned + 1, bytes + key.len() + entry.1.len());
            let (version, body) = describe(tree, entry);
            if !is_discarded(pages, tree, &key)? {
                rows.push((key, version));
                outside.push(body);
            }
        }
    }
    Ok(Exported::Outline { head, rows, next })
}

/// With the pages outside the tree that hold its bytes.
fn describe(tree: Tree, entry: (&[u8], &[u8])) -> (RowVersion, Vec<PageId>) {
    let body = keys::value_of(entry.0).map(|it| Value::new(tree, it).pages_of_chunk(entry));
    (digest(entry.1), body.unwrap_or_default())
}

/// Whether it is a chunk of a value that only waits to be freed.
fn is_discarded(pages: &mut dyn ReadPages, tree: Tree, key: &[u8]) -> Result<bool> {
    match keys::value_of(key) {
        Some(value) => Ok(Value::new(tree, value).is_discarded(pages)?),
        None => Ok(false),
    }
}

fn rows(
    pages: &mut dyn ReadPages,
    tree: Tree,
    keys: &[Bytes],
    outside: &mut Vec<Vec<PageId>>,
) -> Result<Vec<Option<(Bytes, RowVersion)>>> {
    let (mut misses, mut rows, mut bytes) = (Misses::new(pages), Vec::new(), 0);
    let pages = &mut Meter::new(&mut misses);
    for key in keys.iter().take(MAX_COPIED_ROWS) {
        if pages.is_spent() || bytes >= MAX_SCANNED_BYTES {
            break;
        }
        let mut read = || {
            let Some(stored) = tree.get(pages, key)?.map(<[u8]>::to_vec) else {
                return Ok(None);
            };
            let (version, body) = describe(tree, (key, &stored));
            // Counted before it is read, or a job whose pages are all missing would ask for too many.
            bytes += key.len() + stored.len() + body.len() * candor_store::PAGE_BYTES;
            outside.push(body);
            let content = match keys::value_of(key) {
                Some(value) => Value::new(tree, value).bytes_of_chunk(pages, (key, &stored))?,
                None => stored,
            };
            Ok(Some((content.into(), version)))
        };
        rows.extend(unless_missed(read())?);
    }
    misses.wait()?;
    Ok(rows)
}
