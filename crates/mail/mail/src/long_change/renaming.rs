//! Renaming a folder, with all that lies under it.
//!
//! Only names move. Each folder keeps its id, and so the sessions that have it selected. It keeps its
//! UIDVALIDITY too, unless its new name may have had a higher one, or the same for other mail.

use candor_store::{ReadPages, WritePages};
use candor_tree::{Progress, Tree};

use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::folder::folders::id_after;
use crate::folder::marks::{self, Mark};
use crate::folder::names::{self, MAX_NAMES};
use crate::folder::validity;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::{Result, Stop};
use crate::schema::keys::{self, NameList};
use crate::schema::{FolderState, Named, Past, Plan, Renaming, Task, records};
use crate::{FolderId, INBOX, Refusal, SEPARATOR, UidValidity, Uses, canonical_name};

impl Mailbox<'_> {
    /// Refuses, or does all but what the task is left to do, which nothing can refuse.
    pub fn begin_renaming(
        &mut self,
        pages: &mut dyn WritePages,
        from: &str,
        to: &str,
    ) -> Result<Task> {
        let (from, to) = (canonical_name(from), names::new_name(to)?);
        if !self.is_in_hierarchy(pages, &from)? {
            return Err(Refusal::NoSuchFolder.into());
        }
        if self.is_in_hierarchy(pages, &to)? {
            return Err(Refusal::FolderExists.into());
        }
        if from == INBOX {
            return self.begin_emptying_inbox(pages, &to);
        }
        if (to.strip_prefix(&from)).is_some_and(|rest| rest.starts_with(SEPARATOR)) {
            return Err(Stop::invalid("a folder can't be moved into itself"));
        }
        self.skip_folder_ids(pages)?;
        let (renaming, before) = (Renaming { from, to }, self.header.folders);
        let family = NameList::Folders.family(&renaming.from);
        let family = records::keys(pages, self.tree()?, family, MAX_NAMES as usize)?;
        for key in &family {
            let (old, new) = renaming.names(key)?;
            crate::check_name_size(&new)?;
            self.header.folders.remove(&old)?;
            self.header.folders.add(NameList::Folders, &new)?;
        }
        disk_space::require_for_names(pages, before, self.header.folders)?;
        self.create_parents(pages, &renaming.to)?;
        // Each folder may need a fresh UIDVALIDITY, and the steps must not wait for the coordinator.
        let last = (self.header.last_folder.0).saturating_add(family.len() as u32);
        self.require_reserved(pages, FolderId(last))?;
        self.save(pages)?;
        Ok(Task::Rename(renaming))
    }

    /// The messages really move. Giving INBOX a new id would be quicker, but the sessions that
    /// have it selected would be left with the old one, and see no more mail.
    fn begin_emptying_inbox(&mut self, pages: &mut dyn WritePages, to: &str) -> Result<Task> {
        self.create_folder(pages, to, Uses::NONE)?;
        let inbox = self.folder(pages, self.inbox)?;
        let uids = self.marked(pages, &inbox, Mark::Present, marks::ALL)?;
        Plan::copy(pages, self, inbox.id, &uids, to, true).map(Task::EmptyInbox)
    }
}

impl Renaming {
    /// Whether it may take that name away or give it out.
    pub fn concerns(&self, name: &str) -> bool {
        let name = canonical_name(name);
        below(&self.from, &name)
            .or(below(&self.to, &name))
            .is_some()
    }

    /// What the name will stand for once this is done.
    pub fn named_at_end(
        &self,
        pages: &mut dyn ReadPages,
        tree: Tree,
        name: &str,
    ) -> Result<Option<Named>> {
        if below(&self.from, name).is_some() {
            return Ok(None);
        }
        let mut named = |name: &str| records::get(pages, tree, &NameList::Folders.key(name));
        match (named(name)?, below(&self.to, name)) {
            (None, Some(rest)) => named(&[&self.from, rest].concat()),
            (found, _) => Ok(found),
        }
    }

    pub fn key_at_end(&self, key: &[u8]) -> Result<Vec<u8>> {
        Ok(match below(&self.from, &NameList::parse(key)?) {
            Some(rest) => NameList::Folders.key(&[&self.to, rest].concat()),
            None => key.to_vec(),
        })
    }

    pub fn step(&self, pages: &mut WriteMeter, mailbox: &mut Mailbox) -> Result<Progress> {
        let (tree, family) = (mailbox.tree()?, NameList::Folders.family(&self.from));
        let (mut past, mut progress) = (Past::read(pages, tree)?, Progress::Done);
        if past.spent.is_doubtful {
            // Folders went before there was any record of their names.
            (past.vacated.floor).get_or_insert(mailbox.header.last_folder.0);
        }
        while let Some(key) = records::first_key(pages, tree, family.clone())? {
            if pages.is_spent() {
                progress = Progress::More;
                break;
            }
            pages.charge(CHANGE_WORK);
            let named: Named = records::require(pages, tree, &key)?;
            tree.delete(pages, &key)?;
            let (old, new) = self.names(&key)?;
            self.carry_over(pages, mailbox, &mut past, named.id, (&old, &new))?;
            records::put(pages, tree, &NameList::Folders.key(&new), &named)?;
        }
        records::put(pages, tree, keys::PAST_TRANSFERS, &past)?;
        Ok(progress)
    }

    fn carry_over(
        &self,
        pages: &mut dyn WritePages,
        mailbox: &mut Mailbox,
        past: &mut Past,
        id: FolderId,
        (old, new): (&str, &str),
    ) -> Result<()> {
        let tree = mailbox.tree()?;
        let stored: FolderState = records::require(pages, tree, &keys::folder(id))?;
        let before = crate::folder::floor::raise(mailbox.floor, stored);
        past.note_parting(pages, mailbox, (old, &before))?;
        let (mut folder, mut fresh) = (before, None);
        // It could take the name of the other folder that has its UIDVALIDITY, and pass for that one.
        let is_shared = before.origin.is_some_and(|it| it.is_validity_shared);
        let own = validity::original(&before);
        // All the folders that a floor has raised have one value, as transferred ones may.
        let (vacated, has_parted) = (&past.vacated, past.has_parted || mailbox.floor.is_some());
        let uncounted = mailbox.uncounted_validity_of(pages, new)?;
        let would_fall = uncounted.is_some_and(|it| it.0 > own.0);
        if (is_shared || would_fall || vacated.bars(pages, tree, new, &before, has_parted)?)
            && let Ok(next) = id_after(mailbox.header.last_folder)
        {
            (mailbox.header.last_folder, fresh) = (next, Some(UidValidity(next.0)));
            if let Some(uncounted) = uncounted {
                fresh = mailbox.validity_above(pages, uncounted)?.or(fresh);
            }
            mailbox.save(pages)?;
        }
        match &mut folder.origin {
            Some(origin) => {
                (origin.is_renamed, origin.is_validity_shared) = (true, false);
                origin.validity = fresh.unwrap_or(own);
            }
            None => folder.raised_validity = fresh.or(before.raised_validity),
        }
        match folder == before {
            true => Ok(()),
            false => folder.save(pages, tree),
        }
    }

    /// The old name and the new.
    fn names(&self, key: &[u8]) -> Result<(String, String)> {
        let old = NameList::parse(key)?;
        let rest = old.strip_prefix(&self.from);
        let rest = rest.ok_or_else(|| Stop::broken("a folder's name is out of order"))?;
        let new = [&self.to, rest].concat();
        Ok((old, new))
    }
}

/// The rest of the name, if it is `top` or lies under that.
fn below<'n>(top: &str, name: &'n str) -> Option<&'n str> {
    name.strip_prefix(top)
        .filter(|it| it.is_empty() || it.starts_with(SEPARATOR))
}
