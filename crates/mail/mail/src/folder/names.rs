//! The hierarchy of folders, which is nothing but their names.
//!
//! A folder that is deleted leaves its children. Its name is then only *implied* by theirs: it has
//! no record, and goes with the last of them.

use std::collections::BTreeSet;

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::job::stop::{increase, reduce};
use crate::job::{Result, Stop};
use crate::schema::keys::NameList;
use crate::schema::{FolderState, Named, Tally, records};
use crate::{BadName, FolderId, INBOX, Refusal, SEPARATOR, Uses, canonical_name};

/// For the folders, and again for the subscriptions. With these two limits one job can read all
/// the names and one reply can hold them, so no listing shows half of a rename.
pub(crate) const MAX_NAMES: u64 = 10_000;
pub(crate) const MAX_LIST_BYTES: u64 = 512 << 10;
/// What a folder takes in its tree, beside its name.
const RECORD_BYTES: u64 = 128;

impl Tally {
    pub const OF_INBOX: Self = Self {
        names: 1,
        bytes: INBOX.len() as u64,
    };

    pub fn count(self) -> u64 {
        self.names
    }

    /// Listing a smaller one costs about as much as delivering a message.
    pub fn is_large(self) -> bool {
        self.names > MAX_NAMES / 16 || self.bytes > MAX_LIST_BYTES / 16
    }

    pub fn stored_bytes(self) -> u64 {
        (self.names.saturating_mul(RECORD_BYTES)).saturating_add(self.bytes)
    }

    pub fn add(&mut self, list: NameList, name: &str) -> Result<()> {
        self.names = increase(self.names, 1)?;
        self.bytes = increase(self.bytes, name.len() as u64)?;
        if self.names <= MAX_NAMES && self.bytes <= MAX_LIST_BYTES {
            return Ok(());
        }
        let what = match list {
            NameList::Folders => "folders",
            NameList::Subscriptions => "subscriptions",
        };
        Err(Stop::over_limit(format!(
            "an account has at most {MAX_NAMES} {what}, with {MAX_LIST_BYTES} bytes of names in all"
        )))
    }

    pub fn remove(&mut self, name: &str) -> Result<()> {
        self.names = reduce(self.names, 1)?;
        self.bytes = reduce(self.bytes, name.len() as u64)?;
        Ok(())
    }
}

impl Named {
    pub fn new(id: FolderId, uses: Uses, id_salt: u64) -> Self {
        Self {
            id,
            uses,
            has_no_use: false,
            id_salt,
        }
    }

    /// Stores the name, and an empty folder for it.
    pub fn add(self, pages: &mut dyn WritePages, tree: Tree, name: &str) -> Result<()> {
        records::put(pages, tree, &NameList::Folders.key(name), &self)?;
        FolderState::new(self.id).save(pages, tree)
    }
}

/// The names given to these are canonical, except where they come straight from a request.
impl Mailbox<'_> {
    pub fn named(&self, pages: &mut dyn ReadPages, name: &str) -> Result<Option<Named>> {
        if let Some(renaming) = self.renaming(pages)? {
            return renaming.named_at_end(pages, self.tree()?, name);
        }
        match self.tree {
            Some(tree) => records::get(pages, tree, &NameList::Folders.key(name)),
            None => Ok((self.first_folders(pages)?.into_iter())
                .find_map(|it| (it.name == name).then_some(it.named))),
        }
    }

    /// Whether the name is a folder's, or is implied by one.
    pub fn is_in_hierarchy(&self, pages: &mut dyn ReadPages, name: &str) -> Result<bool> {
        let Some(tree) = self.tree else {
            let (folders, parent) = (self.first_folders(pages)?, format!("{name}{SEPARATOR}"));
            return Ok((folders.iter()).any(|it| it.name == name || it.name.starts_with(&parent)));
        };
        let mut family = tree.forward(NameList::Folders.family(name));
        Ok(family.next(pages)?.is_some())
    }

    pub fn create_folder(
        &mut self,
        pages: &mut dyn WritePages,
        requested: &str,
        uses: Uses,
    ) -> Result<Named> {
        let name = new_name(requested)?;
        if self.named(pages, &name)?.is_some() {
            return Err(Refusal::FolderExists.into());
        }
        self.create_parents(pages, &name)?;
        let named = self.add_folder(pages, &name, uses)?;
        self.save(pages).map(|()| named)
    }

    /// For mail that is rescued. Nobody knows what use the folder had, so its name must not make that mail expire.
    pub fn create_lasting_folder(&mut self, pages: &mut dyn WritePages, name: &str) -> Result<()> {
        let mut named = self.create_folder(pages, name, Uses::NONE)?;
        let name = canonical_name(name);
        if expires(Uses::usual_for(&name)) {
            named.has_no_use = true;
            records::put(pages, self.tree()?, &NameList::Folders.key(&name), &named)?;
        }
        Ok(())
    }

    pub fn set_uses(&mut self, pages: &mut dyn WritePages, name: &str, uses: Uses) -> Result<()> {
        let name = canonical_name(name);
        let named = self.named(pages, &name)?.ok_or(Refusal::NoSuchFolder)?;
        let (tree, key) = (self.ensure_tree(pages)?, NameList::Folders.key(&name));
        let has_no_use = uses == Uses::NONE && Uses::usual_for(&name) != Uses::NONE;
        let may_free_a_use = [named.uses, Uses::usual_for(&name)]
            .into_iter()
            .any(expires);
        let before = (may_free_a_use.then(|| self.expiring_names(pages))).transpose()?;
        records::put(
            pages,
            tree,
            &key,
            &Named {
                uses,
                has_no_use,
                ..named
            },
        )?;
        // An order about one folder must not make another's mail expire.
        if let Some(before) = before {
            for heir in self.expiring_names(pages)?.difference(&before) {
                if *heir != name {
                    self.set_uses(pages, heir, Uses::NONE)?;
                }
            }
        }
        Ok(())
    }

    fn expiring_names(&self, pages: &mut dyn WritePages) -> Result<BTreeSet<String>> {
        let names = self.list_names(pages, false)?.into_iter();
        Ok((names.filter(|it| expires(it.uses)).map(|it| it.name)).collect())
    }

    /// A parent that was deleted stays so.
    pub fn create_parents(&mut self, pages: &mut dyn WritePages, name: &str) -> Result<()> {
        for (end, _) in name.match_indices(SEPARATOR) {
            if !self.is_in_hierarchy(pages, &name[..end])? {
                self.add_folder(pages, &name[..end], Uses::NONE)?;
            }
        }
        Ok(())
    }

    pub fn add_folder(
        &mut self,
        pages: &mut dyn WritePages,
        name: &str,
        uses: Uses,
    ) -> Result<Named> {
        let tree = self.ensure_tree(pages)?;
        self.skip_folder_ids(pages)?;
        let before = self.header.folders;
        self.header.folders.add(NameList::Folders, name)?;
        disk_space::require_for_names(pages, before, self.header.folders)?;
        let id = self.take_folder_id(pages)?;
        let named = Named::new(id, uses, self.id_salt);
        named.add(pages, tree, name)?;
        if let Some(last) = self.uncounted_validity_of(pages, name)? {
            let mut folder = FolderState::new(id);
            folder.raised_validity = self.validity_above(pages, last)?;
            folder.save(pages, tree)?;
        }
        Ok(named)
    }
}

/// The canonical form of a name that is to be stored.
pub(crate) fn new_name(requested: &str) -> Result<String> {
    let name = canonical_name(requested);
    crate::check_name(&name)?;
    Ok(name)
}

impl From<BadName> for Stop {
    fn from(why: BadName) -> Self {
        match why {
            BadName::TooLong => Self::over_limit(why.to_string()),
            BadName::Odd => Self::invalid(why.to_string()),
        }
    }
}

fn expires(uses: Uses) -> bool {
    uses.has(Uses::TRASH) || uses.has(Uses::JUNK)
}
