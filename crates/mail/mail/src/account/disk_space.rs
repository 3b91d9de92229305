//! Whether the disks have room for a change.
//!
//! A long change cannot be refused once it has begun to apply. So it *books* the space that it will
//! add, and no other change of its database is admitted against that space. Another database or
//! another program may still take it. A large change then pauses, with its mailbox closed, rather
//! than use up what the other mailboxes need to delete mail.
//!
//! Mail apps make a Trash folder and set `$Junk` on their way to deleting. So each account in use may add
//! a few names and keywords even to a full disk.

use candor_store::{PAGE_BYTES, ReadPages, WritePages};
use candor_tree::{Key, KeyRange, Tree, join, space};

use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::folder::marks::Mark;
use crate::job::{Result, Stop};
use crate::request::receipts::{BOOKING, TREE};
use crate::schema::{Tally, records};
use crate::{Flags, FolderId, Refusal, UidSet};

/// Entries lie in leaves that may be half empty, and other databases draw on the same disk. So
/// changes to entries are admitted only while this many times their bytes are to be had.
const ENTRY_SAFETY_FACTOR: u64 = 4;
/// More than one step of a long change adds. A change that adds less in all never pauses.
pub(crate) const STEP_BYTES: u64 = 2 << 20;
/// What an account may have of each without regard to the disk.
const EXEMPT_KEYWORD_BYTES: u64 = 64 << 10;
const EXEMPT_NAME_BYTES: u64 = 16 << 10;
/// On a full disk, this much of the free pages is kept for deleting.
const KEPT_FREE_BYTES: u64 = 8 << 20;
/// Bounds the work of each delivery. Any beyond these rely on pausing.
const MAX_BOOKINGS_COUNTED: usize = 1024;

/// Refuses unless that many bytes fit beside all that is booked.
pub(crate) fn require(pages: &mut dyn WritePages, bytes: u64) -> Result<()> {
    require_times(pages, bytes, 1)
}

/// The same, for the entries that a COPY adds or a STORE enlarges.
pub(crate) fn require_for_entries(pages: &mut dyn WritePages, bytes: u64) -> Result<()> {
    require_times(pages, bytes, ENTRY_SAFETY_FACTOR)
}

/// For a list of folders or subscriptions that has changed from `old` to `new`.
pub(crate) fn require_for_names(pages: &mut dyn WritePages, old: Tally, new: Tally) -> Result<()> {
    match new.stored_bytes() <= EXEMPT_NAME_BYTES {
        true => Ok(()),
        false => require(pages, new.stored_bytes().saturating_sub(old.stored_bytes())),
    }
}

/// What a MOVE of those `uids` counts for. It fills new leaves, and frees an old one only if no
/// message stays in it. One that adds little is exempt, since that is how most mail is deleted.
pub(crate) fn move_growth(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    from: FolderId,
    uids: &UidSet,
) -> Result<u64> {
    let folder = mailbox.folder(pages, from)?;
    let moved_bytes = folder.overhead_bytes / folder.messages.max(1) * uids.len();
    let Some((first, last)) = uids
        .min()
        .zip(uids.max())
        .filter(|_| moved_bytes > STEP_BYTES)
    else {
        return Ok(0);
    };
    let present = mailbox.marked(pages, &folder, Mark::Present, first..=last)?;
    let bytes = moved_bytes.min(present.difference_len(uids) * PAGE_BYTES as u64);
    Ok(if bytes > STEP_BYTES { bytes } else { 0 })
}

/// What new flags on one of an account's `messages` count for. A few keywords are exempt, if they
/// would be on all of the messages too.
pub(crate) fn keyword_growth(old: &Flags, new: &Flags, messages: u64) -> u64 {
    let [old, new] = [old, new].map(|flags| limits::stored_bytes(flags.keyword_bytes() as u64));
    let are_few = new <= limits::PREPAID_KEYWORD_BYTES as u64;
    match are_few && new.saturating_mul(messages) <= EXEMPT_KEYWORD_BYTES {
        true => 0,
        false => new.saturating_sub(old),
    }
}

fn require_times(pages: &mut dyn WritePages, bytes: u64, factor: u64) -> Result<()> {
    if bytes == 0 {
        return Ok(());
    }
    let (growth, kept_bytes) = match pages.growth_limit() {
        Some(growth) => (growth, 0),
        None if pages.may_refill() => (0, KEPT_FREE_BYTES),
        None => return Err(Refusal::NoRoom.into()),
    };
    let needed = booked_bytes(pages)?.saturating_add(bytes);
    let needed = needed.saturating_mul(factor).saturating_add(kept_bytes);
    match needed <= growth || needed - growth <= free_bytes(pages)? {
        true => Ok(()),
        false => Err(Refusal::NoRoom.into()),
    }
}

/// Refuses the next step of a long change that has booked `bytes`, if it must pause.
pub(crate) fn require_step(pages: &mut dyn WritePages, bytes: u64) -> Result<()> {
    match bytes > STEP_BYTES && pages.growth_limit().is_none() && free_bytes(pages)? < STEP_BYTES {
        true => Err(Refusal::NoRoom.into()),
        false => Ok(()),
    }
}

/// For the mailbox with this tree. Booking the same again changes nothing.
pub(crate) fn book(pages: &mut dyn WritePages, mailbox: Tree, bytes: u64) -> Result<()> {
    if bytes > 0 {
        TREE.put(pages, &booking_key(mailbox, bytes), &[])?;
    }
    Ok(())
}

pub(crate) fn release(pages: &mut dyn WritePages, mailbox: Tree, bytes: u64) -> Result<()> {
    if bytes > 0 {
        TREE.delete(pages, &booking_key(mailbox, bytes))?;
    }
    Ok(())
}

/// For a mailbox that is deleted, and may not be able to tell what it has booked.
pub(crate) fn release_all(pages: &mut dyn WritePages, mailbox: Tree) -> Result<()> {
    let prefix = join(&[&[BOOKING], &mailbox.root().0.to_be_bytes()]);
    for key in records::keys(pages, TREE, KeyRange::prefix(&prefix), MAX_BOOKINGS_COUNTED)? {
        TREE.delete(pages, &key)?;
    }
    Ok(())
}

fn booked_bytes(pages: &mut dyn ReadPages) -> Result<u64> {
    let keys = records::keys(
        pages,
        TREE,
        KeyRange::prefix(&[BOOKING]),
        MAX_BOOKINGS_COUNTED,
    )?;
    keys.iter().try_fold(0u64, |sum, key| {
        let bytes = (key.last_chunk()).ok_or_else(|| Stop::broken("a booking has no size"))?;
        Ok(sum.saturating_add(u64::from_be_bytes(*bytes)))
    })
}

fn booking_key(mailbox: Tree, bytes: u64) -> Key {
    let root = mailbox.root().0.to_be_bytes();
    join(&[&[BOOKING], &root, &bytes.to_be_bytes()])
}

fn free_bytes(pages: &mut dyn WritePages) -> Result<u64> {
    Ok(u64::from(space::usage(pages)?.free) * PAGE_BYTES as u64)
}
