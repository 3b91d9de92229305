//! The accounts that have tails to pack or gaps to close. Both lists lie in the graveyard.
//!
//! No change waits for a damaged page there. A `conversion` then lists every account instead.

use std::ops::Bound;

use candor_store::{ReadPages, WritePages};
use candor_tree::{KeyRange, Progress, Tree};

use super::packing;
use crate::Address;
use crate::account::directory;
use crate::account::graveyard::TREE;
use crate::folder::conversion;
use crate::job::Result;
use crate::job::meter::WriteMeter;
use crate::job::stop::unless_damaged;
use crate::schema::tails::{STREAM, Stream};
use crate::schema::{Header, StoredId, keys, records};

/// A mailbox's tails are packed after so many deliveries. Each time, its last shared page is written again.
pub(crate) const BATCH_MESSAGES: u64 = 16;

/// The first byte of the list's keys. An address follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Worklist {
    Soon = 31,
    /// It waits some minutes, so that more of a page's mail is gone by then.
    Later = 32,
}

pub(crate) fn note_stored(
    pages: &mut dyn WritePages,
    address: &Address,
    id: StoredId,
) -> Result<()> {
    match id.0.is_multiple_of(BATCH_MESSAGES) {
        true => Worklist::Soon.add(pages, address),
        false => Ok(()),
    }
}

/// For a mailbox that may have work, and be on no list.
pub(crate) fn note_unknown(
    pages: &mut dyn WritePages,
    address: &Address,
    tree: Tree,
) -> Result<()> {
    let header: Option<Header> = records::get(pages, tree, keys::HEADER)?;
    let stream = records::get(pages, tree, STREAM)?.unwrap_or_else(|| Stream::of(address));
    let batches = header.map_or(0, |it| it.last_stored.0 / BATCH_MESSAGES);
    match stream.gap_bytes > 0 || batches > stream.packed_through / BATCH_MESSAGES {
        true => Worklist::Later.add(pages, address),
        false => Ok(()),
    }
}

/// For an account that is now another database's. No step is taken for such a one.
pub(crate) fn remove(pages: &mut dyn WritePages, address: &Address) -> Result<()> {
    for list in [Worklist::Soon, Worklist::Later] {
        TREE.delete(pages, &list.key(address))?;
    }
    Ok(())
}

impl Worklist {
    pub fn key(self, address: &Address) -> Vec<u8> {
        [&[self as u8], address.as_str().as_bytes()].concat()
    }

    pub fn add(self, pages: &mut dyn WritePages, address: &Address) -> Result<()> {
        let key = self.key(address);
        let is_listed = TREE.get(pages, &key).map(|it| it.is_some());
        match unless_damaged(is_listed.map_err(Into::into))? {
            Some(true) => Ok(()),
            Some(false) => Ok(TREE.put(pages, &key, &[])?),
            None => conversion::mark_unfinished(pages),
        }
    }

    pub fn next(
        self,
        pages: &mut dyn ReadPages,
        after: Option<&Address>,
    ) -> Result<Option<Address>> {
        let start = after.map_or(vec![self as u8], |it| self.key(it));
        let range = (
            Bound::Excluded(&start[..]),
            Bound::Excluded(&[self as u8 + 1][..]),
        );
        let key = records::first_key(pages, TREE, KeyRange::new(range))?;
        (key.map(|it| directory::parse_key(it.get(1..).unwrap_or_default()))).transpose()
    }

    pub fn count(self, pages: &mut dyn ReadPages, limit: u64) -> Result<u64> {
        let prefix = [self as u8];
        let (mut cursor, mut count) = (TREE.forward(KeyRange::prefix(&prefix)), 0);
        while count < limit && cursor.next(pages)?.is_some() {
            count += 1;
        }
        Ok(count)
    }

    /// Does some of a listed account's work. With the last of it, the account leaves the list.
    pub fn step(self, pages: &mut WriteMeter, address: &Address) -> Result<Progress> {
        // One that a mover is bringing is listed again when it is adopted.
        let listing = directory::find(pages, address)?.filter(|it| !it.is_partial);
        if let Some(root) = listing.and_then(|it| it.root)
            && packing::step(pages, address, Tree::at(root))? == Progress::More
        {
            return Ok(Progress::More);
        }
        TREE.delete(pages, &self.key(address))?;
        Ok(Progress::Done)
    }
}
