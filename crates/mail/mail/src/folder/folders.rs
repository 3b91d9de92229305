//! Folders: their ids, their counters, and opening one.
//!
//! Ids rise within an account, and a new account starts above all that deleted accounts had. The
//! `validity` of a folder follows from its id, unless a transfer or a rename gave it another. So neither a
//! client's cache nor an open session can take a new folder for an old one.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::mailbox::Mailbox;
use crate::folder::expunges;
use crate::folder::marks::{self, Mark};
use crate::job::stop::increase;
use crate::job::{Result, Stop};
use crate::schema::{FlagChunk, FolderState, Skips, keys, records};
use crate::{Folder, FolderId, ModSeq, Opened, Refusal, Uid, Watch};
use crate::{MAX_DESCRIBED, canonical_name};

/// It bounds the bitmaps, which one job must be able to read.
pub(crate) const MAX_FOLDER_MESSAGES: u64 = 1_000_000;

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
            overhead_bytes: 0,
            listed_keyword_bytes: 0,
            last_expunge: ModSeq(0),
            forgotten_expunge: ModSeq(0),
            expunged_runs: 0,
            first_recent: Uid(1),
            recent: 0,
            origin: None,
            skips: Skips::default(),
            raised_validity: None,
            has_runs: false,
            converted_chunks: 0,
            timeline_start: None,
        }
    }

    pub fn save(&self, pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
        records::put(pages, tree, &keys::folder(self.id), self)
    }

    /// What its list of keywords and its record of expunges take.
    pub fn hint_bytes(&self) -> u64 {
        let expunges = self.expunged_runs.saturating_mul(expunges::RUN_BYTES);
        self.listed_keyword_bytes.saturating_add(expunges)
    }

    pub fn keeps_run_for(&self, uid: Uid) -> bool {
        self.has_runs || FlagChunk::number_of(uid) < self.converted_chunks
    }

    pub fn next_modseq(&self) -> Result<ModSeq> {
        increase(self.highest_modseq.0, 1).map(ModSeq)
    }

    pub fn watch(&self) -> Watch {
        Watch {
            folder: self.id,
            uid_next: self.uid_next,
            known: keys::end_of(self.highest_modseq),
            claims_recent: false,
            round: None,
        }
    }

    /// Refuses unless the folder can give out `uids` more UIDs, and hold `growth` more messages.
    pub fn check_room(&self, uids: u64, growth: u64) -> Result<()> {
        if u64::from(self.next_uid().0) + uids > u64::from(u32::MAX) {
            return Err(Stop::over_limit("the folder has used up its UIDs"));
        }
        if increase(self.messages, growth)? > MAX_FOLDER_MESSAGES {
            let why = format!("a folder holds at most {MAX_FOLDER_MESSAGES} messages");
            return Err(Stop::over_limit(why));
        }
        Ok(())
    }

    pub fn describe(&self, name: String) -> Folder {
        Folder {
            id: self.id,
            name,
            uid_validity: crate::folder::validity::original(self),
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

pub(crate) fn id_after(id: FolderId) -> Result<FolderId> {
    let next = id.0.checked_add(1).map(FolderId);
    next.ok_or_else(|| Stop::over_limit("no UIDVALIDITY is left for a new folder"))
}

impl Mailbox<'_> {
    pub fn folder(&self, pages: &mut dyn ReadPages, id: FolderId) -> Result<FolderState> {
        self.require_unheld(id)?;
        let folder = match self.tree {
            Some(tree) => records::get(pages, tree, &keys::folder(id))?,
            None => (self.inbox.0..=self.header.last_folder.0)
                .contains(&id.0)
                .then(|| FolderState::new(id)),
        };
        match folder.ok_or(Refusal::NoSuchFolder)? {
            folder if folder.is_closed() && !self.shows_closed_folders => {
                Err(Refusal::Unavailable.into())
            }
            folder => super::floor::raise(self.floor, folder).heeding(self.skips),
        }
    }

    /// For an empty folder whose UIDs begin again, so that its MAILBOXID changes. The caller saves it
    /// under the new id, and the mailbox.
    pub fn renew_folder_id(&mut self, pages: &mut dyn WritePages, name: &str) -> Result<FolderId> {
        let mut named = self.named(pages, name)?.ok_or(Refusal::NoSuchFolder)?;
        if named.id != self.inbox {
            self.skip_folder_ids(pages)?;
            // Only its state and some empty sets are left, and none of those spills.
            for range in keys::records_of(named.id) {
                _ = self.tree()?.delete_range(pages, range, usize::MAX)?;
            }
            named.id = self.take_folder_id(pages)?;
            named.id_salt = self.id_salt;
            records::put(
                pages,
                self.tree()?,
                &keys::NameList::Folders.key(name),
                &named,
            )?;
        }
        Ok(named.id)
    }

    pub fn folder_named(&self, pages: &mut dyn ReadPages, name: &str) -> Result<FolderState> {
        let named = self.named(pages, &canonical_name(name))?;
        self.folder(pages, named.ok_or(Refusal::NoSuchFolder)?.id)
    }

    pub fn salt_of(&self, pages: &mut dyn ReadPages, folder: &Folder) -> Result<u64> {
        let named = self.named(pages, &folder.name)?;
        Ok(named.ok_or(Refusal::NoSuchFolder)?.id_salt)
    }

    pub fn describe_folder(&self, pages: &mut dyn ReadPages, name: &str) -> Result<Folder> {
        Ok(self
            .folder_named(pages, name)?
            .describe(canonical_name(name)))
    }

    pub fn describe_folders(
        &self,
        pages: &mut dyn ReadPages,
        names: &[String],
    ) -> Result<Vec<Folder>> {
        if names.len() > MAX_DESCRIBED {
            return Err(Stop::over_limit("too many folders are named at once"));
        }
        (names.iter().map(|name| self.describe_folder(pages, name)))
            .filter(|it| !matches!(it, Err(Stop::Refused(Refusal::NoSuchFolder))))
            .collect()
    }

    pub fn open_folder(&self, pages: &mut dyn ReadPages, name: &str, skips: u64) -> Result<Opened> {
        let folder = self.folder_named(pages, name)?;
        // All three are tried before any may interrupt the job, so their pages are loaded together.
        let keywords = match self.tree {
            Some(tree) if !self.is_salvaged => {
                records::get(pages, tree, &keys::keywords(folder.id))
            }
            _ => Ok(None),
        };
        let first_unseen = self.first_marked(pages, &folder, Mark::Unseen);
        let uids = self.marked(pages, &folder, Mark::Present, marks::ALL);
        let heeding = folder.heeding(self.arrival.skips(skips)).unwrap_or(folder);
        Ok(Opened {
            folder: folder.describe(canonical_name(name)),
            uids: uids?,
            first_unseen: first_unseen?,
            first_recent: folder.first_recent,
            last_expunge: folder.last_expunge,
            next_uid: heeding.next_uid(),
            before_skip: heeding.skips.left_at,
            keywords: keywords?.unwrap_or_default(),
            watch: folder.watch(),
        })
    }
}
