//! Reads a database's index of Message-IDs, which says which accounts need not be searched.
//!
//! It is derived data, in a tree of its own, and no change of mail touches it. Instead it has the version
//! of each mailbox's root page, which every new message changes. So a reader sees, without opening
//! a mailbox, whether the index is behind, and then reads just the newer messages. An index that is
//! old, damaged or missing costs time, and never changes an answer.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use super::message_keys::{MESSAGE_WORK, keys_from};
use crate::account::graveyard;
use crate::job::meter::Meter;
use crate::job::misses::Misses;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::schema::message_index::{CHUNK_IDS, IndexRoot, Indexed, account_key, chunks_from};
use crate::schema::{Header, Listing, keys, records};
use crate::{Address, Lead, MessageKey};

/// In the graveyard.
pub(crate) const ROOT_KEY: &[u8] = &[50];
/// More new messages than this are left to the search of their account.
const MAX_READ_IN_PASSING: usize = 64;
/// Likewise for the messages of further chunks. These fill some 400 pages, and cover a million ids.
const MAX_CHUNKS_READ: usize = 16_384;
/// Likewise for those after so many matches.
const MAX_MATCHES: usize = 256;

pub(crate) fn tree(pages: &mut dyn ReadPages) -> Result<Option<Tree>> {
    let record: Option<IndexRoot> = records::get(pages, graveyard::TREE, ROOT_KEY)?;
    Ok(record.map(|it| Tree::at(it.root)))
}

/// Gives up the whole index. It reads none of its pages.
pub(crate) fn discard(pages: &mut dyn WritePages) -> Result<()> {
    if let Some(tree) = tree(pages)? {
        graveyard::bury_tree(pages, tree)?;
        records::delete(pages, graveyard::TREE, ROOT_KEY)?;
    }
    Ok(())
}

impl Listing {
    /// An account that has come back from another database may have given its ids again there.
    pub(super) fn index_owner(&self) -> u64 {
        let parts = [
            self.inbox.0,
            self.timeline.0,
            self.root.map_or(0, |it| it.0),
            self.arrival.arrived_in.0,
            self.arrival.own_timeline.0,
        ];
        let mut bytes = Vec::from_iter(parts.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(self.arrival.skips_offset.to_le_bytes());
        twox_hash::XxHash3_64::oneshot(&bytes)
    }
}

impl Indexed {
    /// Whether it is known to have all the messages of that mailbox, which it does not read.
    pub(super) fn is_current(&self, pages: &dyn ReadPages, mailbox: Tree) -> bool {
        let version = pages.version(mailbox.root());
        version.is_some_and(|it| self.root_version == Some((it.epoch, it.position.0)))
    }
}

pub(super) fn parse_chunk_number(key: &[u8]) -> Result<u64> {
    let number = key.last_chunk().map(|it| u64::from_be_bytes(*it));
    number.ok_or_else(|| Stop::broken("a key is cut short"))
}

#[derive(Default)]
pub(crate) struct Index(Option<Tree>);

impl Index {
    pub fn open(pages: &mut dyn ReadPages) -> Result<Self> {
        Ok(Self(unless_damaged(tree(pages))?.flatten()))
    }

    /// `None` if the account has no such message.
    pub fn lead(
        &self,
        pages: &mut Meter<Misses>,
        address: &Address,
        listing: &Listing,
        key: MessageKey,
    ) -> Result<Option<Lead>> {
        let Some(mailbox) = listing.root.map(Tree::at) else {
            return Ok(None);
        };
        let looked_up = unless_damaged(self.look_up(pages, (address, mailbox), listing, key))?;
        let mut lead = looked_up.flatten().unwrap_or(Lead {
            stored: Vec::new(),
            unread_from: Some(0),
        });
        // If the mailbox is damaged, its own search says so.
        if let Some(first) = lead.unread_from
            && unless_damaged(has_few_from(pages, mailbox, first))? == Some(true)
            && let Some(read) =
                unless_damaged(keys_from(pages, mailbox, first, MAX_READ_IN_PASSING))?
        {
            pages.charge(read.keys.len() * MESSAGE_WORK);
            let matching = read.keys.iter().filter(|it| it.1 == key);
            lead.stored.extend(matching.map(|it| it.0));
            lead.unread_from = read.next;
        }
        Ok(Some(lead).filter(|it| *it != Lead::default()))
    }

    /// `None` if the index has nothing of the account.
    fn look_up(
        &self,
        pages: &mut Meter<Misses>,
        (address, mailbox): (&Address, Tree),
        listing: &Listing,
        key: MessageKey,
    ) -> Result<Option<Lead>> {
        let Some(tree) = self.0 else {
            return Ok(None);
        };
        let indexed = records::get::<Indexed>(pages, tree, &account_key(address))?;
        let Some(indexed) = indexed.filter(|it| it.owner == listing.index_owner()) else {
            return Ok(None);
        };
        let (mut stored, mut unread_from) = (Vec::new(), None);
        if indexed.next >= CHUNK_IDS {
            let (mut cursor, mut chunks) = (tree.forward(chunks_from(address, 0)), 0);
            while let Some((chunk_key, chunk)) = cursor.next(pages)? {
                let number = parse_chunk_number(chunk_key)?;
                if chunks == MAX_CHUNKS_READ || stored.len() >= MAX_MATCHES {
                    unread_from = Some(number.saturating_mul(CHUNK_IDS));
                    break;
                }
                stored.extend(matches(number, chunk, key));
                chunks += 1;
            }
            pages.charge(chunks / 4);
        }
        if unread_from.is_none() {
            stored.extend(matches(indexed.next / CHUNK_IDS, &indexed.open_chunk, key));
            unread_from = (!indexed.is_current(pages, mailbox)).then_some(indexed.next);
        }
        Ok(Some(Lead {
            stored,
            unread_from,
        }))
    }
}

fn has_few_from(pages: &mut dyn ReadPages, mailbox: Tree, first: u64) -> Result<bool> {
    let header: Header = records::require(pages, mailbox, keys::HEADER)?;
    Ok(header.last_stored.0.saturating_sub(first) < MAX_READ_IN_PASSING as u64)
}

fn matches(number: u64, chunk: &[u8], key: MessageKey) -> impl Iterator<Item = u64> {
    let (first, short) = (number.saturating_mul(CHUNK_IDS), key.short());
    let shorts = chunk.as_chunks().0.iter().zip(0..CHUNK_IDS);
    (shorts.filter(move |it| *it.0 == short)).map(move |it| first.saturating_add(it.1))
}
