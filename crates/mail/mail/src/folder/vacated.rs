//! The names that folders have given up, so that a folder that is renamed to one of them never lowers
//! its UIDVALIDITY (RFC 9051, 2.3.1.1).
//!
//! Each name gets a key. But a client can use names without end, so those beyond [`MAX_KEYED`] share one
//! floor, which may tell too high a value, never too low a one.

use candor_store::{ReadPages, WritePages};
use candor_tree::{Key, Tree};
use twox_hash::XxHash3_64;

use crate::UidValidity;
use crate::account::accounts::MAX_SEED;
use crate::folder::validity;
use crate::job::Result;
use crate::schema::{FolderState, Left, Vacated, keys, records};

/// Their keys fill about ten pages.
pub(crate) const MAX_KEYED: u32 = 4096;

fn key(name: &str) -> Key {
    keys::vacated(XxHash3_64::oneshot(name.as_bytes()))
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
    /// The folder has left `name`.
    pub fn note(
        &mut self,
        pages: &mut dyn WritePages,
        tree: Tree,
        name: &str,
        folder: &FolderState,
    ) -> Result<()> {
        let own = validity::original(folder);
        let known: Option<Left> = records::get(pages, tree, &key(name))?;
        if known.is_none() && self.keyed >= MAX_KEYED {
            self.floor = self.floor.max(rank(own).or(Some(0)));
            return Ok(());
        }
        self.keyed += u32::from(known.is_none());
        let highest = known
            .map(|it| it.highest)
            .or(self.floor)
            .max(rank(own))
            .unwrap_or(0);
        let last = (folder.origin.is_some() || rank(own).is_none()).then_some((folder.id, own));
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
            // The floor does not say which folder left.
            return Ok(self.floor > tolerated(folder, has_transferred_parted));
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
