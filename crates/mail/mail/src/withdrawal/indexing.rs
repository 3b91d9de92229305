//! Brings the [`index`] up to date, some accounts at a time.

use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use candor_store::{PAGE_BYTES, ReadPages, WritePages};
use candor_tree::{KeyRange, Progress, Tree};

use super::index::{self, ROOT_KEY, parse_chunk_number};
use super::message_keys::{MAX_READ_AT_ONCE, MESSAGE_WORK, ReadKeys, keys_from};
use crate::account::{directory, disk_space, graveyard};
use crate::handover::table;
use crate::job::Result;
use crate::job::meter::{CHANGE_WORK, Meter, WriteMeter};
use crate::job::stop::unless_damaged;
use crate::scan::Filter;
use crate::schema::message_index::{ACCOUNT, CHUNK_IDS, IndexRoot, Indexed};
use crate::schema::message_index::{account_key, chunk_key, chunks_from};
use crate::schema::{Header, Listing, StoredId, keys, records};
use crate::{Address, ScanPlace, WithdrawalAnswer};

const MAX_RECORDS_READ: usize = 2048;
/// The chunks that go together. They fill less than a leaf.
const CHUNKS_AT_ONCE: usize = 32;
/// Of finding an account and reading its first pages, in the units of a meter.
const ACCOUNT_WORK: usize = 64;
/// So many accounts fit in a step.
const ROOTS_AHEAD: usize = 64;
/// More than a step adds.
const STEP_BYTES: u64 = 48 * PAGE_BYTES as u64;
/// For each new chunk so many older ones are looked at. So about half of them have mail, or more.
const TIDIED_FOR_EACH_CHUNK: usize = 2;

/// The accounts that may have messages which the index lacks, and those that it has though they are gone.
pub(super) fn unindexed(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
) -> Result<WithdrawalAnswer> {
    let from = after.map(ScanPlace::after).unwrap_or_default();
    let (listings, more) = Filter::ALL.next_listings(pages, &from.0, &mut Default::default())?;
    let mut next = more.and(listings.last()).map(|it| it.0.clone());
    let mut records = Vec::new();
    if let Some(tree) = index::tree(pages)? {
        let start = after.map_or(vec![ACCOUNT], account_key);
        let end = next.as_ref().map_or(vec![ACCOUNT + 1], account_key);
        let range = (Bound::Excluded(&start[..]), Bound::Included(&end[..]));
        let mut cursor = tree.forward(KeyRange::new(range));
        while let Some((key, value)) = cursor.next(pages)? {
            let address = directory::parse_key(key.get(1..).unwrap_or_default())?;
            records.push((address.clone(), records::decode::<Indexed>(key, value)?));
            if records.len() == MAX_RECORDS_READ {
                next = Some(address);
                break;
            }
        }
    }
    let mut accounts = BTreeSet::from_iter(records.iter().map(|it| it.0.clone()));
    let is_own = table::own_accounts(pages)?;
    for (address, listing) in listings {
        let is_in_step = next.as_ref().is_none_or(|last| address <= *last);
        let Some(mailbox) = mailbox_of(&listing).filter(|_| is_in_step && is_own(&address)) else {
            continue;
        };
        let place = records.binary_search_by(|it| it.0.cmp(&address)).ok();
        let indexed = place.map(|it| &records[it].1);
        match indexed
            .is_some_and(|it| it.owner == listing.index_owner() && it.is_current(pages, mailbox))
        {
            true => accounts.remove(&address),
            false => accounts.insert(address),
        };
    }
    let accounts = Vec::from_iter(accounts);
    Ok(WithdrawalAnswer::Unindexed { accounts, next })
}

fn mailbox_of(listing: &Listing) -> Option<Tree> {
    listing
        .root
        .filter(|_| !listing.is_partial && listing.alias.is_none())
        .map(Tree::at)
}

/// Returns how many of the accounts it has finished.
pub(super) fn step(pages: &mut dyn WritePages, accounts: &[Address]) -> Result<u32> {
    let tree = match index::tree(pages)? {
        Some(tree) => tree,
        None => {
            let root = Tree::create(pages)?.root();
            records::put(pages, graveyard::TREE, ROOT_KEY, &IndexRoot { root })?;
            Tree::at(root)
        }
    };
    disk_space::require(pages, STEP_BYTES)?;
    let accounts = &accounts[..accounts.len().min(ROOTS_AHEAD)];
    let listings = accounts.iter().map(|it| directory::find(pages, it));
    let listings = listings.collect::<Result<Vec<_>>>()?;
    (listings.iter().flatten().filter_map(mailbox_of)).for_each(|it| pages.prefetch(it.root()));
    let (pages, mut finished) = (&mut Meter::new(pages), 0);
    for (address, listing) in accounts.iter().zip(&listings) {
        pages.charge(ACCOUNT_WORK);
        let account = Account { tree, address };
        if account.step(pages, listing.as_ref())? == Progress::More {
            break;
        }
        finished += 1;
        if pages.is_spent() {
            break;
        }
    }
    Ok(finished)
}

/// One account's part of the index.
struct Account<'a> {
    tree: Tree,
    address: &'a Address,
}

impl Account<'_> {
    fn step(&self, pages: &mut WriteMeter, listing: Option<&Listing>) -> Result<Progress> {
        let (key, owner) = (account_key(self.address), listing.map(Listing::index_owner));
        let mut indexed = records::get::<Indexed>(pages, self.tree, &key)?;
        if indexed.take_if(|it| Some(it.owner) != owner).is_some() {
            if self.drop_chunks(pages)? == Progress::More {
                return Ok(Progress::More);
            }
            records::delete(pages, self.tree, &key)?;
        }
        let Some((mailbox, owner)) = listing.and_then(mailbox_of).zip(owner) else {
            return Ok(Progress::Done);
        };
        let mut indexed = indexed.unwrap_or(Indexed {
            owner,
            ..Indexed::default()
        });
        // A damaged mailbox stays behind, and so is not taken to be without the message.
        let Some((header, is_in_root, read)) = unless_damaged(read(pages, mailbox, indexed.next))?
        else {
            return Ok(Progress::Done);
        };
        pages.charge(read.keys.len() * MESSAGE_WORK);
        for (id, key) in read.keys {
            self.advance(pages, mailbox, &mut indexed, id)?;
            indexed.open_chunk = [&indexed.open_chunk[..], &key.short()].concat().into();
        }
        let end = header.last_stored.0.saturating_add(1);
        self.advance(pages, mailbox, &mut indexed, read.next.unwrap_or(end))?;
        let version = pages.version(mailbox.root());
        let version = version.filter(|_| is_in_root && read.next.is_none());
        indexed.root_version = version.map(|it| (it.epoch, it.position.0));
        records::put(pages, self.tree, &key, &indexed)?;
        Ok(read.next.map_or(Progress::Done, |_| Progress::More))
    }

    fn drop_chunks(&self, pages: &mut WriteMeter) -> Result<Progress> {
        let range = chunks_from(self.address, 0);
        while !pages.is_spent() {
            pages.charge(CHANGE_WORK);
            let deleted = (self.tree).delete_range(pages, range.clone(), CHUNKS_AT_ONCE)?;
            if deleted.progress == Progress::Done {
                return Ok(Progress::Done);
            }
        }
        Ok(Progress::More)
    }

    /// Makes `id` the next, with no further message before it.
    fn advance(
        &self,
        pages: &mut WriteMeter,
        mailbox: Tree,
        indexed: &mut Indexed,
        id: u64,
    ) -> Result<()> {
        let (number, mut chunk) = (indexed.next / CHUNK_IDS, indexed.open_chunk.to_vec());
        if id / CHUNK_IDS > number {
            if chunk.iter().any(|&it| it != 0) {
                self.tidy(pages, mailbox, indexed)?;
                (self.tree).put(pages, &chunk_key(self.address, number), &chunk)?;
            }
            chunk.clear();
        }
        chunk.resize((id % CHUNK_IDS) as usize * size_of::<u32>(), 0);
        (indexed.next, indexed.open_chunk) = (id, Bytes::from(chunk));
        Ok(())
    }

    /// Drops the next few chunks, in a round, if all their mail is gone.
    fn tidy(&self, pages: &mut WriteMeter, mailbox: Tree, indexed: &mut Indexed) -> Result<()> {
        let range = chunks_from(self.address, std::mem::take(&mut indexed.tidy_from));
        let found = records::keys(pages, self.tree, range, TIDIED_FOR_EACH_CHUNK + 1)?;
        for (key, place) in found.into_iter().zip(0..) {
            let number = parse_chunk_number(&key)?;
            if place == TIDIED_FOR_EACH_CHUNK {
                indexed.tidy_from = number;
                break;
            }
            let first = number.saturating_mul(CHUNK_IDS);
            let last = first.saturating_add(CHUNK_IDS - 1);
            let ids = keys::stored_range(StoredId(first), StoredId(last));
            if unless_damaged(records::first_key(pages, mailbox, ids))? == Some(None) {
                self.tree.delete(pages, &key)?;
            }
        }
        Ok(())
    }
}

/// Also says whether the header lies in the root page. Only then does each new message change that.
fn read(pages: &mut dyn ReadPages, mailbox: Tree, first: u64) -> Result<(Header, bool, ReadKeys)> {
    let counting = &mut Meter::new(pages);
    let header = records::require(counting, mailbox, keys::HEADER)?;
    let is_in_root = counting.touched_pages() == 1;
    let read = keys_from(pages, mailbox, first, MAX_READ_AT_ONCE)?;
    Ok((header, is_in_root, read))
}
