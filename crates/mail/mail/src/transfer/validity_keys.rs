//! From level 6 on, each UIDVALIDITY that a transfer must know about has keys of its own.
//!
//! ```text
//! key, after the prefix                 value
//! UIDVALIDITY u32                       (empty) it is spent
//! UIDVALIDITY u32, hash of a name u32   ShownFolder
//! ```
//!
//! An account has them in its own tree. When it is deleted they join those of its address, in the graveyard.
//! News is first added to the lists of a [`Spent`], and [`ValidityKeys::take_in`] then moves it here.
//! Below level 6, and on a full disk, it stays in those lists, which are short.

use std::mem::take;

use candor_store::{ReadPages, WritePages};
use candor_tree::{KeyRange, Tree};

use crate::account::{disk_space, graveyard};
use crate::job::{Result, Stop};
use crate::schema::{FolderModSeqs, ShownFolder, SourceSample, Spent, keys, level, records};
use crate::{Address, UidValidity};

pub(super) const KEYS_LEVEL: u64 = 6;
/// An address's keys are written and moved in one transaction. This is twice what the largest account leaves.
pub(crate) const MAX_KEYS_OF_AN_ADDRESS: u32 = 20_000;
/// About what one takes with its value.
pub(super) const KEY_BYTES: u64 = 64;
/// Each comes from another migration for which an operator has vouched. With these, a value never spills.
const MAX_SAMPLES_OF_A_FOLDER: usize = 32;

pub(crate) struct ValidityKeys {
    tree: Tree,
    prefix: Vec<u8>,
}

impl ValidityKeys {
    pub fn of_account(tree: Tree) -> Self {
        let prefix = vec![keys::VALIDITIES];
        Self { tree, prefix }
    }

    /// Of the accounts that have been deleted there.
    pub fn of_address(address: &Address) -> Self {
        let hash = blake3::hash(address.as_str().as_bytes());
        Self {
            tree: graveyard::TREE,
            prefix: [&[graveyard::VALIDITIES], &hash.as_bytes()[..8]].concat(),
        }
    }

    fn key(&self, validity: UidValidity) -> Vec<u8> {
        [&self.prefix[..], &validity.0.to_be_bytes()].concat()
    }

    fn folder_key(&self, validity: UidValidity, name: u32) -> Vec<u8> {
        [&self.key(validity)[..], &name.to_be_bytes()].concat()
    }

    pub fn is_spent(&self, pages: &mut dyn ReadPages, validity: UidValidity) -> Result<bool> {
        Ok(self.tree.get(pages, &self.key(validity))?.is_some())
    }

    /// What the keys say about that folder.
    pub fn of_folder(
        &self,
        pages: &mut dyn ReadPages,
        validity: UidValidity,
        name: u32,
    ) -> Result<Spent> {
        Ok(self
            .read(pages, &self.folder_key(validity, name), 1)?
            .unwrap_or_default())
    }

    /// What they say about all folders with that value. `None` if that takes over `limit` keys.
    pub fn of_validity(
        &self,
        pages: &mut dyn ReadPages,
        validity: UidValidity,
        limit: u32,
    ) -> Result<Option<Spent>> {
        self.read(pages, &self.key(validity), limit)
    }

    /// Adds all that they say to the lists. If it is too much for an address, every value counts as spent.
    pub fn add_all_to(&self, pages: &mut dyn ReadPages, spent: &mut Spent) -> Result<()> {
        match self.read(pages, &self.prefix, MAX_KEYS_OF_AN_ADDRESS)? {
            Some(all) => spent.append(all),
            None => spent.is_all = true,
        }
        Ok(())
    }

    fn read(&self, pages: &mut dyn ReadPages, prefix: &[u8], limit: u32) -> Result<Option<Spent>> {
        let (mut cursor, mut found) = (
            self.tree.forward(KeyRange::prefix(prefix)),
            Spent::default(),
        );
        while let Some((key, value)) = cursor.next(pages)? {
            found.keys += 1;
            if found.keys > limit {
                return Ok(None);
            }
            match key[self.prefix.len()..].as_chunks() {
                (&[validity], []) => found.insert(UidValidity(u32::from_be_bytes(validity))),
                (&[validity, name], []) => {
                    let validity = UidValidity(u32::from_be_bytes(validity));
                    let name = u32::from_be_bytes(name);
                    let ShownFolder {
                        samples,
                        modseqs: shown,
                    } = records::decode(key, value)?;
                    let named = |sample| SourceSample {
                        validity,
                        name,
                        ..sample
                    };
                    found.samples.extend(samples.into_iter().map(named));
                    found.modseqs.push(FolderModSeqs {
                        validity,
                        name,
                        shown,
                    });
                }
                _ => {
                    return Err(Stop::broken(
                        "the key of a UIDVALIDITY has the wrong length",
                    ));
                }
            }
        }
        Ok(Some(found))
    }

    /// Moves the lists of `spent` into keys, of which there may be `limit`. The caller saves `spent`.
    pub fn take_in(&self, pages: &mut dyn WritePages, spent: &mut Spent, limit: u32) -> Result<()> {
        let news = spent.listed.len() + spent.samples.len() + spent.modseqs.len();
        // An address can bring MODSEQs from a database that has heard of the level sooner.
        if news > 0
            && (!spent.modseqs.is_empty() || level::allows(pages, KEYS_LEVEL)?)
            && has_room(pages, news)?
        {
            for validity in take(&mut spent.listed) {
                self.spend(pages, spent, validity, limit)?;
            }
            for new in take(&mut spent.samples) {
                self.edit_folder(pages, spent, (new.validity, new.name), limit, |folder| {
                    let (validity, name) = (UidValidity(0), 0);
                    SourceSample {
                        validity,
                        name,
                        ..new
                    }
                    .add_to(&mut folder.samples);
                })?;
            }
            for new in take(&mut spent.modseqs) {
                self.edit_folder(pages, spent, (new.validity, new.name), limit, |folder| {
                    folder.modseqs = folder.modseqs.merged(new.shown);
                })?;
            }
        }
        spent.shorten_lists();
        Ok(())
    }

    fn spend(
        &self,
        pages: &mut dyn WritePages,
        spent: &mut Spent,
        validity: UidValidity,
        limit: u32,
    ) -> Result<()> {
        if !self.is_spent(pages, validity)? && spent.count_key(limit) {
            self.tree.put(pages, &self.key(validity), &[])?;
        }
        Ok(())
    }

    fn edit_folder(
        &self,
        pages: &mut dyn WritePages,
        spent: &mut Spent,
        (validity, name): (UidValidity, u32),
        limit: u32,
        edit: impl FnOnce(&mut ShownFolder),
    ) -> Result<()> {
        let key = self.folder_key(validity, name);
        let known: Option<ShownFolder> = records::get(pages, self.tree, &key)?;
        // Nothing more is asked about a value that is spent.
        if self.is_spent(pages, validity)? || (known.is_none() && !spent.count_key(limit)) {
            return Ok(());
        }
        let mut folder = known.unwrap_or_default();
        edit(&mut folder);
        match folder.samples.len() > MAX_SAMPLES_OF_A_FOLDER {
            true => self.spend(pages, spent, validity, limit),
            false => records::put(pages, self.tree, &key, &folder),
        }
    }

    pub fn forget_samples(
        &self,
        pages: &mut dyn WritePages,
        validity: UidValidity,
        name: u32,
    ) -> Result<()> {
        let key = self.folder_key(validity, name);
        if let Some(mut folder) = records::get::<ShownFolder>(pages, self.tree, &key)? {
            folder.samples.clear();
            records::put(pages, self.tree, &key, &folder)?;
        }
        Ok(())
    }

    pub fn delete_all(&self, pages: &mut dyn WritePages) -> Result<()> {
        _ = (self.tree).delete_range(pages, KeyRange::prefix(&self.prefix), usize::MAX)?;
        Ok(())
    }
}

impl Spent {
    /// Whether there may be one more key. If not, every value counts as spent.
    fn count_key(&mut self, limit: u32) -> bool {
        self.is_all |= self.keys >= limit;
        self.keys += u32::from(!self.is_all);
        !self.is_all
    }
}

fn has_room(pages: &mut dyn WritePages, keys: usize) -> Result<bool> {
    match disk_space::require(pages, keys as u64 * KEY_BYTES) {
        Err(Stop::Refused(_)) => Ok(false),
        room => room.map(|()| true),
    }
}
