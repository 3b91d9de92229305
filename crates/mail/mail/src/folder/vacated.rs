//! The names that folders have given up, so that a folder that is renamed to one of them never lowers
//! its UIDVALIDITY (RFC 9051, 2.3.1.1).
//!
//! Each name gets a key. But a client can use names without end, so the keys beyond [`MAX_KEYED`] may take
//! only as many bytes as the quota allows for mail. Further names share [`SHARED_KEYS`] keys, which may tell
//! too high a value, never too low a one. On a full disk they all share one floor.
//!
//! A transfer can bring a value that is too high for the account to count on from it. The next folder of
//! that name is raised above it by [`Mailbox::validity_above`].

use candor_store::{ReadPages, WritePages};
use candor_tree::{Key, Tree};
use twox_hash::XxHash3_64;

use crate::UidValidity;
use crate::account::accounts::MAX_SEED;
use crate::account::mailbox::Mailbox;
use crate::account::{directory, disk_space};
use crate::folder::validity;
use crate::job::{Result, Stop};
use crate::schema::{FolderState, Left, Vacated, keys, records};

/// Their keys fill about ten pages.
pub(crate) const MAX_KEYED: u32 = 4096;

const SHARED_KEYS: u64 = 1 << 14;
const KEY_BYTES: u64 = 64;
/// Far more values than an address has in one timeline.
const RAISING_STEP: u32 = 1 << 24;

fn key(name: &str) -> Key {
    keys::vacated(XxHash3_64::oneshot(name.as_bytes()))
}

fn shared_key(name: &str) -> Key {
    keys::vacated(XxHash3_64::oneshot(name.as_bytes()) % SHARED_KEYS)
}

fn has_room_for_key(pages: &mut dyn WritePages) -> Result<bool> {
    match disk_space::require(pages, KEY_BYTES) {
        Err(Stop::Refused(_)) => Ok(false),
        room => room.map(|()| true),
    }
}

/// False if the name must share the floor instead.
fn note_shared(
    pages: &mut dyn WritePages,
    tree: Tree,
    name: &str,
    folder: &FolderState,
) -> Result<bool> {
    let mut left: Left = match records::get(pages, tree, &shared_key(name))? {
        Some(left) => left,
        None if has_room_for_key(pages)? => records::blank()?,
        None => return Ok(false),
    };
    let own = validity::original(folder);
    match rank(own) {
        Some(rank) => left.highest = left.highest.max(rank),
        None if left.last.is_some_and(|it| it.1.0 > own.0) => {}
        None => left.last = Some((folder.id, own)),
    }
    records::put(pages, tree, &shared_key(name), &left).map(|()| true)
}

/// A transfer can bring a value that no fresh one is above, or that a timeline's shift wraps around.
fn rank(validity: UidValidity) -> Option<u32> {
    (u64::from(validity.0) <= MAX_SEED).then_some(validity.0)
}

/// The highest value that may have left a name, if this folder is to keep its own there. A transfer
/// can bring one that another folder has too, for different mail.
fn tolerated(folder: &FolderState, may_have_twin: bool) -> Option<u32> {
    let may_have_twin = may_have_twin || folder.origin.is_some();
    rank(validity::original(folder))?.checked_sub(may_have_twin.into())
}

impl Vacated {
    fn may_add_key(&self, pages: &mut dyn WritePages, quota_bytes: Option<u64>) -> Result<bool> {
        let Some(beyond) = self.keyed.checked_sub(MAX_KEYED) else {
            return Ok(true);
        };
        Ok(self.keyed < u32::MAX
            && quota_bytes.is_none_or(|it| u64::from(beyond) < it / KEY_BYTES)
            && has_room_for_key(pages)?)
    }

    /// The folder has left `name`.
    pub fn note(
        &mut self,
        pages: &mut dyn WritePages,
        mailbox: &Mailbox,
        name: &str,
        folder: &FolderState,
    ) -> Result<()> {
        let (own, tree) = (validity::original(folder), mailbox.tree()?);
        let known: Option<Left> = records::get(pages, tree, &key(name))?;
        if known.is_none() && !self.may_add_key(pages, mailbox.quota_bytes)? {
            if !note_shared(pages, tree, name, folder)? {
                self.floor = self.floor.max(rank(own).or(Some(0)));
            }
            return Ok(());
        }
        let shared: Option<Left> = match known {
            None if self.keyed >= MAX_KEYED => records::get(pages, tree, &shared_key(name))?,
            _ => None,
        };
        self.keyed += u32::from(known.is_none());
        let highest = known
            .map(|it| it.highest)
            .or(self.floor.max(shared.map(|it| it.highest)))
            .max(rank(own))
            .unwrap_or(0);
        let may_have_twin = folder.origin.is_some() || mailbox.floor.is_some();
        let last = (may_have_twin || rank(own).is_none()).then_some((folder.id, own));
        records::put(pages, tree, &key(name), &Left { highest, last })
    }

    /// Whether a folder needs a fresh UIDVALIDITY to take `name`.
    pub fn bars(
        &self,
        pages: &mut dyn ReadPages,
        tree: Tree,
        name: &str,
        folder: &FolderState,
        has_transferred_parted: bool,
    ) -> Result<bool> {
        let Some(left) = records::get::<Left>(pages, tree, &key(name))? else {
            // Neither says which folder left.
            let shared: Option<Left> = records::get(pages, tree, &shared_key(name))?;
            let floor = self.floor.max(shared.map(|it| it.highest));
            return Ok(floor > tolerated(folder, has_transferred_parted));
        };
        let own = validity::original(folder);
        Ok(match left.last {
            Some((id, its)) if its == own => id != folder.id,
            // Among ids beyond the clocks, the last to leave had the highest.
            Some((id, its)) if rank(UidValidity(id.0)).is_none() && id.0 <= its.0 => {
                folder.origin.is_some() || its.0 > own.0
            }
            // An earlier release wrote this for such an id.
            None if left.highest == 0 => true,
            last => Some(left.highest) > tolerated(folder, last.is_some()),
        })
    }
}

impl Mailbox<'_> {
    /// The value with which the last folder left `name`, if it is shown above all that the account has counted.
    pub fn uncounted_validity_of(
        &self,
        pages: &mut dyn ReadPages,
        name: &str,
    ) -> Result<Option<UidValidity>> {
        let left = match records::get::<Left>(pages, self.tree()?, &key(name))? {
            None => records::get(pages, self.tree()?, &shared_key(name))?,
            own => own,
        };
        let counted = UidValidity(self.header.last_folder.0);
        match left.and_then(|it| it.last) {
            Some((_, last)) if last.0 > counted.0 => {
                Ok((self.shown(pages, last)? > self.shown(pages, counted)?).then_some(last))
            }
            _ => Ok(None),
        }
    }

    /// The value that was counted last, raised above `uncounted`. `None` if 32 bits have no such value.
    ///
    /// It is raised by whole steps, so it is as unique as the count is. The next number after `uncounted`
    /// would not be: another account of this name may have had the same transfer.
    pub fn validity_above(
        &self,
        pages: &mut dyn ReadPages,
        uncounted: UidValidity,
    ) -> Result<Option<UidValidity>> {
        let mut candidates = (self.header.last_folder.0..=u32::MAX).step_by(RAISING_STEP as usize);
        let Some(raised) = candidates.find(|&it| it > uncounted.0).map(UidValidity) else {
            return Ok(None);
        };
        Ok((self.shown(pages, raised)? > self.shown(pages, uncounted)?).then_some(raised))
    }

    fn shown(&self, pages: &mut dyn ReadPages, original: UidValidity) -> Result<u32> {
        let timeline = match self.header.timeline == self.arrival.own_timeline {
            true => self.arrival.arrived_in,
            false => self.header.timeline,
        };
        Ok((directory::require(pages, self.address)?.validity(original, timeline)).0)
    }
}
