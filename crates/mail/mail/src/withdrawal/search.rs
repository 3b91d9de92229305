//! Finds the copies of a message in one account, wherever its owner has put them.
//!
//! It takes the stored messages of the lead some at a time. For those that have the key it goes through
//! the account's entries, until it has met as many as each has references. It then counts the references
//! again. So a copy that moves or is made between two calls does not go unnoticed.

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_store::ReadPages;
use candor_tree::{KeyRange, Tree};

use super::has_folder;
use super::message_keys::{MAX_READ_AT_ONCE, keys_from, keys_of};
use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::message::stored::references;
use crate::schema::keys::{self, HIDDEN, OUTBOX};
use crate::schema::{Entry, Hidden, Queued, StoredId, records};
use crate::{CopyPlace, FolderId, FoundCopy, HiddenId, Search, WithdrawalAnswer};

const MAX_SCANNED_KEYS: usize = 4096;
/// An entry with long keywords has pages of its own, and each costs so many keys.
const SPILLED_KEYS: usize = 256;
/// Each may need its folder's name.
const MAX_FOUND: usize = 64;
/// The first bytes of all keys that refer to a stored message, in order.
const REFERRING: [u8; 3] = [keys::ENTRIES_AND_STORED.0[0], OUTBOX, HIDDEN];

impl Mailbox<'_> {
    pub(super) fn search(
        &self,
        pages: &mut dyn ReadPages,
        search: &Search,
    ) -> Result<WithdrawalAnswer> {
        let (mut search, mut found, mut has_missed) = (search.clone(), Vec::new(), false);
        let mut is_done = true;
        if let Some(tree) = self.tree {
            if search.sought.is_empty() {
                search.follow_lead(pages, tree)?;
            }
            let places = search.meet_copies(pages, tree)?;
            found = self.with_folders(pages, tree, places)?;
            if search.from.is_empty() {
                has_missed = !std::mem::take(&mut search.sought).is_empty();
                for (id, counted) in std::mem::take(&mut search.counted) {
                    has_missed |=
                        references(pages, tree, StoredId(id))?.is_some_and(|it| it != counted);
                }
            }
            is_done = search.sought.is_empty() && search.lead == Default::default();
        }
        Ok(WithdrawalAnswer::Copies {
            found,
            next: Some(search).filter(|_| !is_done),
            has_missed,
        })
    }

    fn with_folders(
        &self,
        pages: &mut dyn ReadPages,
        tree: Tree,
        places: Vec<(u64, CopyPlace)>,
    ) -> Result<Vec<FoundCopy>> {
        let (mut names, mut found) = (BTreeMap::new(), Vec::new());
        for (stored, place) in places {
            let present = match place {
                CopyPlace::Folder(id, _) => Some(id),
                CopyPlace::Hidden(id) if id.is_withdrawn() => {
                    has_folder(pages, tree, id.folder)?.then_some(id.folder)
                }
                CopyPlace::Hidden(_) | CopyPlace::Outbox => None,
            };
            let folder = match (present, place) {
                (Some(id), _) => match names.get(&id.0) {
                    Some(name) => String::clone(name),
                    None => names
                        .entry(id.0)
                        .or_insert(self.name_of(pages, id)?)
                        .clone(),
                },
                (None, CopyPlace::Hidden(id)) => {
                    records::require::<Hidden>(pages, tree, &id.key())?.folder
                }
                (None, _) => String::new(),
            };
            found.push(FoundCopy {
                stored,
                folder,
                place,
            });
        }
        Ok(found)
    }
}

impl Search {
    /// Takes the next stored messages out of the lead. Those that have the key are then sought.
    fn follow_lead(&mut self, pages: &mut dyn ReadPages, tree: Tree) -> Result<()> {
        let mut keys = Vec::new();
        if !self.lead.stored.is_empty() {
            let read = keys_of(pages, tree, &self.lead.stored)?;
            let pairs = self.lead.stored.drain(..read.len()).zip(read);
            keys.extend(pairs.filter_map(|(id, key)| Some((id, key?))));
        } else if let Some(first) = self.lead.unread_from {
            let read = keys_from(pages, tree, first, MAX_READ_AT_ONCE)?;
            (keys, self.lead.unread_from) = (read.keys, read.next);
        }
        for (id, _) in keys.into_iter().filter(|it| it.1 == self.key) {
            (self.sought).extend(references(pages, tree, StoredId(id))?.map(|it| (id, it)));
        }
        self.counted = self.sought.clone();
        Ok(())
    }

    /// Goes on through the keys. It leaves `from` empty at their end, or once nothing is sought.
    fn meet_copies(
        &mut self,
        pages: &mut dyn ReadPages,
        tree: Tree,
    ) -> Result<Vec<(u64, CopyPlace)>> {
        let mut sought = BTreeMap::from_iter(self.sought.iter().copied());
        let (from, mut met, mut scanned) = (std::mem::take(&mut self.from), Vec::new(), 0);
        'kinds: for kind in REFERRING {
            let (start, end) = ([kind], [kind + 1]);
            let start = (&from[..]).clamp(&start[..], &end[..]);
            let mut cursor = tree.forward(KeyRange::new(start..&end[..]));
            while !sought.is_empty()
                && let Some((key, value)) = cursor.next(pages)?
            {
                if scanned >= MAX_SCANNED_KEYS || met.len() == MAX_FOUND {
                    self.from = Bytes::copy_from_slice(key);
                    break 'kinds;
                }
                scanned += if value.is_empty() { SPILLED_KEYS } else { 1 };
                let (stored, place) = match (kind, value) {
                    (HIDDEN, _) => {
                        let id = HiddenId::parse(key)?;
                        (id.stored, CopyPlace::Hidden(id))
                    }
                    (OUTBOX, _) => {
                        let key = key.to_vec();
                        let queued: Queued = records::require(pages, tree, &key)?;
                        (queued.entry().stored.0, CopyPlace::Outbox)
                    }
                    (_, []) => {
                        let key = key.to_vec();
                        in_folder(&key, records::require(pages, tree, &key)?)?
                    }
                    _ => in_folder(key, records::decode(key, value)?)?,
                };
                if let Some(left) = sought.get_mut(&stored) {
                    met.push((stored, place));
                    *left = left.checked_sub(1).ok_or_else(no_reference)?;
                    if *left == 0 {
                        sought.remove(&stored);
                    }
                }
            }
        }
        self.sought = Vec::from_iter(sought);
        Ok(met)
    }
}

fn in_folder(key: &[u8], entry: Entry) -> Result<(u64, CopyPlace)> {
    let folder = FolderId(u32::from_be_bytes(keys::parse_id(key)?));
    let place = CopyPlace::Folder(folder, keys::parse_uid(key)?);
    Ok((entry.stored.0, place))
}

fn no_reference() -> Stop {
    Stop::broken("a stored message has no reference")
}
