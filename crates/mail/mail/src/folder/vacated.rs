//! The names that folders have given up, so that a folder that is renamed to one of them never lowers
//! its UIDVALIDITY (RFC 9051, 2.3.1.1).
//!
//! Each name gets a key. But a client can use names without end, so those beyond [`MAX_KEYED`] share a
//! small record, which may tell too high a value, never too low a one.

use candor_store::{ReadPages, WritePages};
use candor_tree::{Key, Tree};
use twox_hash::XxHash3_64;

use crate::account::accounts::MAX_SEED;
use crate::folder::validity;
use crate::job::Result;
use crate::schema::{Departure, FolderState, Left, Overflow, Vacated, keys, records};
use crate::{SEPARATOR, UidValidity};

/// Their keys fill about ten pages.
pub(crate) const MAX_KEYED: u32 = 4096;
/// With this limit the record never spills.
const MAX_DEPARTURES: usize = 128;

fn key(name: &str) -> Key {
    keys::vacated(XxHash3_64::oneshot(name.as_bytes()))
}

fn hash(name: &str) -> u32 {
    XxHash3_64::oneshot(name.as_bytes()) as u32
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
    /// The folder `name` has gone in the deletion of `from`, or in its rename.
    pub fn note(
        &mut self,
        pages: &mut dyn WritePages,
        tree: Tree,
        name: &str,
        (from, to): (&str, Option<&str>),
        folder: &FolderState,
    ) -> Result<()> {
        let own = validity::original(folder);
        let known: Option<Left> = records::get(pages, tree, &key(name))?;
        if known.is_none() && self.keyed >= MAX_KEYED {
            self.overflow.note(from, to, own);
            return Ok(());
        }
        self.keyed += u32::from(known.is_none());
        let highest = known.map(|it| it.highest).max(rank(own)).unwrap_or(0);
        let last = (folder.origin.is_some() || rank(own).is_none()).then_some((folder.id, own));
        records::put(pages, tree, &key(name), &Left { highest, last })
    }

    /// Whether a folder needs a fresh UIDVALIDITY to take `name`, in a rename of `from` to `to`.
    pub fn bars(
        &self,
        pages: &mut dyn ReadPages,
        tree: Tree,
        name: &str,
        (from, to): (&str, &str),
        folder: &FolderState,
        has_transferred_parted: bool,
    ) -> Result<bool> {
        let Some(left) = records::get::<Left>(pages, tree, &key(name))? else {
            // The small record does not say which folder left.
            let rename = Some((from, to)).filter(|_| !has_transferred_parted);
            let tolerated = tolerated(folder, has_transferred_parted);
            return Ok(self.overflow.bars(name, rename, tolerated));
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

impl Overflow {
    fn note(&mut self, from: &str, to: Option<&str>, validity: UidValidity) {
        let (from, to, mut highest) = (hash(from), to.map(hash), rank(validity).unwrap_or(0));
        let is_same = |it: &Departure| (it.from, it.to) == (from, to);
        if let Some(at) = self.departures.iter().position(is_same) {
            highest = highest.max(self.departures.remove(at).highest);
        } else if self.departures.len() >= MAX_DEPARTURES {
            self.floor = self.floor.max(Some(self.departures.remove(0).highest));
        }
        self.departures.push(Departure { from, to, highest });
    }

    fn bars(&self, name: &str, rename: Option<(&str, &str)>, tolerated: Option<u32>) -> bool {
        let parents = name
            .match_indices(SEPARATOR)
            .map(|(end, _)| hash(&name[..end]));
        let (parents, name) = (Vec::from_iter(parents), hash(name));
        // What went the other way has kept its UIDVALIDITY since, or has a higher one.
        let reverse = rename.map(|(from, to)| (hash(to), Some(hash(from))));
        let had_it = |it: &&Departure| {
            (it.from == name || (it.to.is_some() && parents.contains(&it.from)))
                && Some((it.from, it.to)) != reverse
        };
        let highest = self.departures.iter().filter(had_it).map(|it| it.highest);
        highest.chain(self.floor).max() > tolerated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_no_longer_listed_still_bars_lower_values() {
        let mut vacated = Overflow::default();
        for number in 0..=MAX_DEPARTURES as u32 {
            assert!(!vacated.bars("unused", Some(("a", "unused")), Some(1)));
            vacated.note(&number.to_string(), None, UidValidity(10 + number));
        }
        assert!(vacated.bars("0", Some(("a", "0")), Some(9)));
        assert!(!vacated.bars("0", Some(("a", "0")), Some(11)));
    }
}
