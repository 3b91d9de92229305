//! Deleting a folder, however many messages it holds.

use candor_store::WritePages;
use candor_store::sabotage::Sabotage;
use candor_tree::{Finder, KeyRange, Progress, Tree};

use crate::account::mailbox::Mailbox;
use crate::folder::rows::Rows;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::{Result, Stop};
use crate::long_change::gathering::{self, Needs};
use crate::long_change::visit;
use crate::retention::legal_hold::keep_or_release;
use crate::schema::keys::{self, NameList};
use crate::schema::{Entry, FolderState, Past, RunFlags, Task, records};
use crate::{FolderId, INBOX, Refusal, canonical_name};

/// Keys of the index that go together. They fill less than a leaf.
const INDEX_KEYS: usize = 256;

impl Mailbox<'_> {
    /// Takes the folder out of the hierarchy and the counts. The task frees what it held.
    pub fn begin_removal(&mut self, pages: &mut dyn WritePages, name: &str) -> Result<Task> {
        let name = canonical_name(name);
        if name == INBOX {
            return Err(Stop::invalid("INBOX can't be deleted"));
        }
        let Some(named) = self.named(pages, &name)? else {
            return Err(match self.is_in_hierarchy(pages, &name)? {
                true => Refusal::OnlyParent.into(),
                false => Refusal::NoSuchFolder.into(),
            });
        };
        let (tree, folder) = (self.tree()?, self.folder(pages, named.id)?);
        let mut past = Past::read(pages, tree)?;
        past.note_parting(pages, self, (&name, &folder))?;
        records::put(pages, tree, keys::PAST_TRANSFERS, &past)?;
        records::delete(pages, tree, &NameList::Folders.key(&name))?;
        self.header.folders.remove(&name)?;
        if !Sabotage::KeepDeletedUsage.is_on() {
            self.header.recount(&folder, &FolderState::new(folder.id))?;
        }
        self.save(pages)?;
        Ok(Task::Remove(folder.id))
    }
}

/// It reads no body, and frees only those that have no copy in another folder.
pub(crate) fn step(
    pages: &mut WriteMeter,
    tree: Tree,
    folder: FolderId,
    kept_from: Option<&str>,
) -> Result<Progress> {
    loop {
        let most = visit::most_rows(pages);
        let keys @ [first, ..] = &records::keys(pages, tree, keys::entries(folder), most)?[..]
        else {
            break;
        };
        if pages.is_spent() {
            return Ok(Progress::More);
        }
        let first = keys::parse_uid(first)?;
        let freed = free_entries(pages, tree, (folder, kept_from), keys);
        let next_from = |uid: u32| Some(uid.max(first.0));
        gathering::after_miss(
            &freed,
            pages,
            (tree, folder),
            Needs::EntryAndRecord,
            next_from,
        );
        freed?;
    }
    let index = keys::ChangeList::Changes.after(folder, Default::default());
    while tree
        .delete_range(pages, index.clone(), INDEX_KEYS)?
        .progress
        == Progress::More
    {
        pages.charge(INDEX_KEYS / 4);
        if pages.is_spent() {
            return Ok(Progress::More);
        }
    }
    for range in keys::records_of(folder) {
        while let Some(key) = records::first_key(pages, tree, range.clone())? {
            if pages.is_spent() {
                return Ok(Progress::More);
            }
            pages.charge(CHANGE_WORK);
            records::delete_listed(pages, tree, &key)?;
        }
    }
    Ok(Progress::Done)
}

/// Frees the first of these entries at least.
fn free_entries(
    pages: &mut WriteMeter,
    tree: Tree,
    (folder, kept_from): (FolderId, Option<&str>),
    keys: &[Vec<u8>],
) -> Result<()> {
    let (mut finder, mut rows) = (Finder::new(tree), Vec::new());
    for key in keys {
        let entry = records::get_near::<Entry>(pages, &mut finder, key)?;
        let entry = entry.ok_or_else(|| Stop::broken("a key is out of order"))?;
        pages.charge(entry.work());
        let is_last = !RunFlags::can_hold(&entry.flags);
        rows.push((keys::parse_uid(key)?, entry));
        if is_last {
            break;
        }
    }
    // Only what is kept needs its present flags.
    if kept_from.is_some() {
        let mut reader = Rows::new(tree, &records::require(pages, tree, &keys::folder(folder))?);
        for (uid, entry) in &mut rows {
            *entry = reader.bring_up_to_date(pages, *uid, entry.clone())?;
        }
    }
    let freed = keep_or_release(pages, tree, (folder, kept_from), &rows)?;
    pages.charge(visit::change_work(freed));
    // Only the last can have pages of its own.
    let (first, last) = (&keys[0][..], &keys[freed - 1][..]);
    _ = tree.delete_range(pages, KeyRange::new(first..last), usize::MAX)?;
    records::delete_listed(pages, tree, last)
}
