//! Hidden mail: journal/hidden-mail.md.
//!
//! A transfer can't tell a user's expunges at the source from a purge of the source. So it destroys
//! nothing: an entry leaves its folder for a list that no session sees and no quota counts, and
//! keeps its reference to the stored message until it is put back or an operator destroys it.

use std::ops::Bound;

use candor_store::{ReadPages, WritePages};
use candor_tree::{Key, KeyRange, Tree, join};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, disk_space, limits};
use crate::folder::folder_edit::FolderEdit;
use crate::folder::names;
use crate::job::{Result, Stop};
use crate::message::stored;
use crate::schema::keys::HIDDEN;
use crate::schema::{Charge, Entry, FolderState, Hidden, records};
use crate::transfer::{Transfer, expiry, unseen_modseq};
use crate::{Flags, FolderId, HiddenId, HiddenMessage, MAX_STEP_MESSAGES, PIECE_BYTES};
use crate::{ModSeq, Phase, Refusal, Uid};

impl HiddenId {
    pub(crate) fn key(self) -> Key {
        join(&[
            &[HIDDEN],
            &self.due.to_be_bytes(),
            &self.folder.0.to_be_bytes(),
            &self.uid.0.to_be_bytes(),
            &self.stored.to_be_bytes(),
        ])
    }

    pub(crate) fn parse(key: &[u8]) -> Result<Self> {
        let parse = || {
            let (due, rest) = key.get(1..)?.split_first_chunk()?;
            let (folder, rest) = rest.split_first_chunk()?;
            let (uid, stored) = rest.split_first_chunk()?;
            Some(Self {
                due: u64::from_be_bytes(*due),
                folder: FolderId(u32::from_be_bytes(*folder)),
                uid: Uid(u32::from_be_bytes(*uid)),
                stored: u64::from_be_bytes(stored.try_into().ok()?),
            })
        };
        parse().ok_or_else(|| Stop::broken("a hidden message's key has the wrong length"))
    }
}

pub(crate) fn all() -> KeyRange {
    KeyRange::prefix(&[HIDDEN])
}

impl Transfer<'_, '_> {
    pub(super) fn hide(
        &mut self,
        pages: &mut dyn WritePages,
        id: FolderId,
        name: &str,
        uids: &[Uid],
    ) -> Result<()> {
        let (folder, origin) = self.held(pages, id, &[Phase::Filling, Phase::Discarded])?;
        let (tree, name) = (self.mailbox.tree()?, names::new_name(name)?);
        let mut edit = FolderEdit::new(tree, folder, unseen_modseq(origin, ModSeq(0))?);
        let mut taken = Vec::new();
        for &uid in uids {
            if let Some(entry) = self.find(pages, &folder, uid)? {
                edit.remove(pages, uid, &entry)?;
                taken.push((uid, entry));
            }
        }
        self.put_hidden(pages, (id, &name), taken)?;
        self.conclude(pages, edit)
    }

    /// For messages that get `\Deleted` from the source. That may be the first half of a purge, which
    /// the next EXPUNGE here would complete. So each is hidden too, while it stays in its folder.
    pub(super) fn hide_copies(
        &self,
        pages: &mut dyn WritePages,
        id: FolderId,
        marked: Vec<(Uid, Entry)>,
    ) -> Result<()> {
        if marked.is_empty() {
            return Ok(());
        }
        for (_, entry) in &marked {
            stored::share(pages, self.mailbox.tree()?, entry.stored)?;
        }
        let name = self.mailbox.name_of(pages, id)?;
        self.put_hidden(pages, (id, &name), marked)
    }

    /// Each entry brings its own reference to its stored message.
    fn put_hidden(
        &self,
        pages: &mut dyn WritePages,
        (folder, name): (FolderId, &str),
        entries: Vec<(Uid, Entry)>,
    ) -> Result<()> {
        let tree = self.mailbox.tree()?;
        let due = expiry::schedule(pages, self.address, self.now)?;
        let due = self.mailbox.arrival.served_seconds(due);
        for (uid, entry) in entries {
            let id = HiddenId {
                due,
                folder,
                uid,
                stored: entry.stored.0,
            };
            let bytes = name.len() + entry.flags.keyword_bytes();
            disk_space::require_for_entries(pages, limits::stored_bytes(bytes as u64))?;
            // A copy of it may have been hidden in the same second.
            destroy(pages, tree, id)?;
            let folder = name.to_owned();
            records::put(pages, tree, &id.key(), &Hidden { folder, entry })?;
        }
        Ok(())
    }
}

/// For an entry that has left the folder of that name, and brings its reference to the stored message.
pub(crate) fn keep(
    pages: &mut dyn WritePages,
    tree: Tree,
    id: HiddenId,
    name: &str,
    entry: Entry,
) -> Result<()> {
    // After a transfer has begun a folder's UIDs again, one message can leave it twice under one UID.
    if tree.get(pages, &id.key())?.is_some() {
        return stored::release(pages, tree, entry.stored);
    }
    let folder = name.to_owned();
    records::insert(pages, tree, &id.key(), &Hidden { folder, entry })
}

pub(crate) fn destroy(pages: &mut dyn WritePages, tree: Tree, id: HiddenId) -> Result<()> {
    if let Some(Hidden { entry, .. }) = records::get(pages, tree, &id.key())? {
        stored::release(pages, tree, entry.stored)?;
        records::delete(pages, tree, &id.key())?;
    }
    Ok(())
}

impl Mailbox<'_> {
    pub fn hidden(&self, pages: &mut dyn ReadPages, id: HiddenId) -> Result<Option<Hidden>> {
        (self.tree).map_or(Ok(None), |tree| records::get(pages, tree, &id.key()))
    }

    pub fn list_hidden(
        &self,
        pages: &mut dyn ReadPages,
        after: Option<HiddenId>,
    ) -> Result<Vec<HiddenMessage>> {
        // Under a legal hold a long change adds to this list, which is in no folder that it holds.
        if self.holding.is_some() {
            return Err(crate::job::Stop::Unfinished);
        }
        let (Some(tree), mut listed) = (self.tree, Vec::new()) else {
            return Ok(Vec::new());
        };
        let listing = directory::require(pages, self.address)?;
        let start = after.map_or_else(|| join(&[&[HIDDEN]]), HiddenId::key);
        let bounds = (
            Bound::Excluded(&start[..]),
            Bound::Excluded(&[HIDDEN + 1][..]),
        );
        for key in records::keys(pages, tree, KeyRange::new(bounds), MAX_STEP_MESSAGES)? {
            let (id, Hidden { folder, entry }) =
                (HiddenId::parse(&key)?, records::require(pages, tree, &key)?);
            listed.push(HiddenMessage {
                id,
                folder,
                flags: entry.flags,
                date: entry.date,
                bytes: entry.bytes,
                seconds_left: match listing.hidden_due(id) {
                    Some(due) => {
                        expiry::seconds_until(pages, self.arrival.served_seconds_of_database(due))?
                    }
                    None => u64::MAX,
                },
            });
        }
        Ok(listed)
    }

    pub fn hidden_content(
        &self,
        pages: &mut dyn ReadPages,
        id: HiddenId,
        offset: u64,
    ) -> Result<stored::Content> {
        let Hidden { entry, .. } = self.hidden(pages, id)?.ok_or(Refusal::NoSuchMessage)?;
        let piece = PIECE_BYTES as u64;
        let wanted = offset..offset.saturating_add(piece);
        stored::content(pages, self.tree()?, &entry, wanted, piece)
    }

    /// For mail that returns to a folder which may have been deleted.
    pub fn folder_named_or_made(
        &mut self,
        pages: &mut dyn WritePages,
        name: &str,
    ) -> Result<FolderState> {
        if self.named(pages, name)?.is_none() {
            self.create_lasting_folder(pages, name)?;
            self.set_subscribed(pages, name, true)?;
        }
        self.folder_named(pages, name)
    }

    /// Under a new UID, since apps have been told that the old one is gone.
    pub fn unhide(&mut self, pages: &mut dyn WritePages, id: HiddenId) -> Result<()> {
        let hidden = self
            .hidden(pages, id)?
            .filter(|_| id.is_hidden_by_transfer());
        let Some(Hidden { folder, mut entry }) = hidden else {
            return Ok(());
        };
        let (tree, folder) = (self.tree()?, self.folder_named_or_made(pages, &folder)?);
        self.check_room(&folder, 1, 1)?;
        self.require_room(Charge {
            mail_bytes: entry.bytes,
            overhead_bytes: entry.overhead_bytes(),
        })?;
        disk_space::require_for_entries(pages, entry.overhead_bytes())?;
        // Otherwise the next EXPUNGE would destroy it.
        entry.flags.system &= !Flags::DELETED;
        records::delete(pages, tree, &id.key())?;
        let mut edit = FolderEdit::new(tree, folder, folder.next_modseq()?);
        edit.add(pages, entry)?;
        edit.finish(pages, &mut self.header)?;
        self.save(pages)
    }
}
