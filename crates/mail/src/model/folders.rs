//! Folders: their names, their counters, and opening one.
//!
//! A folder's id is also its UIDVALIDITY. Ids rise within an account, and a new account starts above
//! all that deleted accounts had. So neither a client's cache nor an open session can take a new
//! folder for an old one.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;
use serde::{Deserialize, Serialize};

use super::mailbox::Mailbox;
use super::marks::{self, Mark};
use super::stop::increase;
use super::{Result, Stop, keys, records};
use crate::{Folder, FolderId, INBOX, ModSeq, Opened, Refusal, SEPARATOR, Uid, UidValidity, Watch};

pub(super) const MAX_FOLDERS: u32 = 10_000;
/// It bounds the bitmaps, which one job must be able to read.
pub(super) const MAX_FOLDER_MESSAGES: u64 = 1_000_000;
const MAX_NAME_BYTES: usize = 1000;
const MAX_LEVELS: usize = 64;
const MAX_LISTED: usize = 256;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FolderState {
    pub id: FolderId,
    pub uid_next: Uid,
    pub highest_modseq: ModSeq,
    pub messages: u64,
    pub unseen: u64,
    pub deleted: u64,
    pub bytes: u64,
    pub last_expunge: ModSeq,
    /// Expunges up to this one may be missing from the record.
    pub forgotten_expunge: ModSeq,
    pub expunged_runs: u64,
    pub first_recent: Uid,
    /// The messages from `first_recent` on.
    pub recent: u64,
}

impl FolderState {
    pub fn new(id: FolderId) -> Self {
        Self {
            id,
            uid_next: Uid(1),
            highest_modseq: ModSeq(1),
            messages: 0,
            unseen: 0,
            deleted: 0,
            bytes: 0,
            last_expunge: ModSeq(0),
            forgotten_expunge: ModSeq(0),
            expunged_runs: 0,
            first_recent: Uid(1),
            recent: 0,
        }
    }

    pub fn add(&self, pages: &mut dyn WritePages, tree: Tree, name: &str) -> Result<()> {
        records::put(pages, tree, &keys::name(name), &self.id)?;
        self.save(pages, tree)
    }

    pub fn save(&self, pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
        records::put(pages, tree, &keys::folder(self.id), self)
    }

    pub fn next_modseq(&self) -> Result<ModSeq> {
        increase(self.highest_modseq.0, 1).map(ModSeq)
    }

    pub fn watch(&self) -> Watch {
        Watch {
            folder: self.id,
            uid_next: self.uid_next,
            known: keys::end_of(self.highest_modseq),
        }
    }

    /// Refuses unless the folder can give out `uids` more UIDs, and hold `growth` more messages.
    pub fn check_room(&self, uids: u64, growth: u64) -> Result<()> {
        if u64::from(self.uid_next.0) + uids > u64::from(u32::MAX) {
            return Err(Stop::over_limit("the folder has used up its UIDs"));
        }
        if increase(self.messages, growth)? > MAX_FOLDER_MESSAGES {
            let why = format!("a folder holds at most {MAX_FOLDER_MESSAGES} messages");
            return Err(Stop::over_limit(why));
        }
        Ok(())
    }

    fn describe(&self, name: String) -> Folder {
        Folder {
            id: self.id,
            name,
            uid_validity: validity(self.id),
            uid_next: self.uid_next,
            highest_modseq: self.highest_modseq,
            messages: self.messages as u32,
            unseen: self.unseen as u32,
            deleted: self.deleted as u32,
            recent: self.recent as u32,
            bytes: self.bytes,
        }
    }
}

pub(super) fn validity(id: FolderId) -> UidValidity {
    UidValidity(id.0)
}

pub(super) fn id_after(id: FolderId) -> Result<FolderId> {
    let next = id.0.checked_add(1).map(FolderId);
    next.ok_or_else(|| Stop::over_limit("no UIDVALIDITY is left for a new folder"))
}

impl Mailbox<'_> {
    pub fn folder(&self, pages: &mut dyn ReadPages, id: FolderId) -> Result<FolderState> {
        let folder = match self.tree {
            Some(tree) => records::get(pages, tree, &keys::folder(id))?,
            None => (id == self.inbox).then(|| FolderState::new(id)),
        };
        Ok(folder.ok_or(Refusal::NoSuchFolder)?)
    }

    pub fn folder_named(&self, pages: &mut dyn ReadPages, name: &str) -> Result<FolderState> {
        let id = self.folder_id(pages, &canonical(name))?;
        self.folder(pages, id.ok_or(Refusal::NoSuchFolder)?)
    }

    fn folder_id(&self, pages: &mut dyn ReadPages, name: &str) -> Result<Option<FolderId>> {
        match self.tree {
            Some(tree) => records::get(pages, tree, &keys::name(name)),
            None => Ok((name == INBOX).then_some(self.inbox)),
        }
    }

    pub fn describe_folder(&self, pages: &mut dyn ReadPages, name: &str) -> Result<Folder> {
        Ok(self.folder_named(pages, name)?.describe(canonical(name)))
    }

    pub fn list_folders(
        &self,
        pages: &mut dyn ReadPages,
        after: Option<&str>,
    ) -> Result<Vec<Folder>> {
        let after = after.unwrap_or_default();
        let found = match self.tree {
            Some(tree) => records::keys(pages, tree, keys::names_after(after), MAX_LISTED)?,
            None => Vec::from_iter((after < INBOX).then(|| keys::name(INBOX))),
        };
        (found.iter())
            .map(|key| self.describe_folder(pages, keys::parse_name(key)?))
            .collect()
    }

    pub fn open_folder(&self, pages: &mut dyn ReadPages, name: &str) -> Result<Opened> {
        let folder = self.folder_named(pages, name)?;
        let keywords = match self.tree {
            Some(tree) => records::get(pages, tree, &keys::keywords(folder.id))?,
            None => None,
        };
        Ok(Opened {
            folder: folder.describe(canonical(name)),
            uids: self.marked(pages, &folder, Mark::Present, marks::ALL)?,
            first_unseen: self.first_marked(pages, &folder, Mark::Unseen)?,
            first_recent: folder.first_recent,
            last_expunge: folder.last_expunge,
            keywords: keywords.unwrap_or_default(),
            watch: folder.watch(),
        })
    }

    pub fn create_folder(mut self, pages: &mut dyn WritePages, name: &str) -> Result<()> {
        // A separator at the end only says that the folder will have children.
        let name = canonical(name.strip_suffix(SEPARATOR).unwrap_or(name));
        check_name(&name)?;
        if self.folder_id(pages, &name)?.is_some() {
            return Err(Refusal::FolderExists.into());
        }
        let tree = self.ensure_tree(pages)?;
        let parents = name.match_indices(SEPARATOR).map(|(end, _)| &name[..end]);
        for name in parents.chain([name.as_str()]) {
            if self.folder_id(pages, name)?.is_some() {
                continue;
            }
            if self.header.folders >= MAX_FOLDERS {
                let why = format!("an account has at most {MAX_FOLDERS} folders");
                return Err(Stop::over_limit(why));
            }
            self.header.folders += 1;
            self.header.last_folder = id_after(self.header.last_folder)?;
            FolderState::new(self.header.last_folder).add(pages, tree, name)?;
        }
        self.save(pages)
    }
}

/// INBOX has no case, as a parent too.
fn canonical(name: &str) -> String {
    let (first, rest) = name.split_at(name.find(SEPARATOR).unwrap_or(name.len()));
    match first.eq_ignore_ascii_case(INBOX) {
        true => [INBOX, rest].concat(),
        false => name.to_owned(),
    }
}

fn check_name(name: &str) -> Result<()> {
    if name.len() > MAX_NAME_BYTES || name.split(SEPARATOR).count() > MAX_LEVELS {
        return Err(Stop::over_limit(format!(
            "a folder's name has at most {MAX_NAME_BYTES} bytes and {MAX_LEVELS} levels"
        )));
    }
    let is_odd = |c: char| c.is_control() || matches!(c, '\u{2028}' | '\u{2029}');
    if name.split(SEPARATOR).any(str::is_empty) || name.contains(is_odd) {
        return Err(Stop::invalid(
            "a folder's name must have no empty level and no control character",
        ));
    }
    Ok(())
}
