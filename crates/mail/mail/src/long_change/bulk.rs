//! Store, copy and expunge: changes to any number of messages, made a step at a time.
//!
//! A change that may be refused for what its messages hold first *surveys* them, changing nothing.
//! Once it starts to apply, nothing can refuse it.

use candor_store::{ReadPages, WritePages};
use candor_tree::value::CHUNK_BYTES;
use candor_tree::{Progress, Tree};

use crate::account::disk_space;
use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::folder::folder_edit::FolderEdit;
use crate::folder::marks::{self, Mark};
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::{Result, Stop};
use crate::message::flags;
use crate::message::stored;
use crate::schema::{Action, Advance, Charge, Edit, Entry, FolderState, Plan};
use crate::{Answer, FolderId, ModSeq, Uid, UidSet};

/// A plan must fit in a record, and so must its answer. That allows 100,000 scattered UIDs, or a
/// million close ones.
const MAX_SET_BYTES: usize = CHUNK_BYTES - flags::MAX_KEYWORDS_BYTES - 1024;

impl Advance {
    /// For a change that has been admitted already, and will add so much to the disk.
    pub fn admitted(disk_bytes: u64) -> Self {
        Self {
            is_applying: true,
            disk_bytes,
            ..Self::default()
        }
    }

    /// Nothing is booked while the change can still be refused.
    pub fn booked_bytes(&self) -> u64 {
        u64::from(self.is_applying) * self.disk_bytes
    }

    pub fn is_applying(&self) -> bool {
        self.is_applying
    }
}

impl Plan {
    pub fn store(
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        folder: FolderId,
        uids: &UidSet,
        edit: Edit,
        unchanged_since: Option<ModSeq>,
    ) -> Result<Self> {
        let folder = mailbox.folder(pages, folder)?;
        let uids = mailbox.marked_among(pages, &folder, Mark::Present, uids)?;
        let needs_survey = edit.can_overflow();
        let action = Action::Store {
            edit,
            unchanged_since,
        };
        Self::new(&folder, uids, action, needs_survey)
    }

    pub fn copy(
        pages: &mut dyn WritePages,
        mailbox: &Mailbox,
        folder: FolderId,
        uids: &UidSet,
        to: &str,
        remove: bool,
    ) -> Result<Self> {
        let folder = mailbox.folder(pages, folder)?;
        let target = mailbox.folder_named(pages, to)?;
        let uids = mailbox.marked_among(pages, &folder, Mark::Present, uids)?;
        let grows = !remove || target.id != folder.id;
        target.check_room(uids.len(), u64::from(grows) * uids.len())?;
        let action = Action::Copy {
            to: target.id,
            modseq: target.next_modseq()?,
            first: target.next_uid(),
            remove,
        };
        let whole_folder = Charge {
            mail_bytes: folder.bytes,
            overhead_bytes: folder.overhead_bytes,
        };
        let needs_survey = !remove
            && match (mailbox.require_room(whole_folder))
                .and_then(|()| disk_space::require_for_entries(pages, folder.overhead_bytes))
            {
                Err(Stop::Refused(_)) => true,
                all_fit => all_fit.map(|()| false)?,
            };
        Self::new(&folder, uids, action, needs_survey)
    }

    pub fn expunge(
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        folder: FolderId,
        uids: Option<&UidSet>,
    ) -> Result<Self> {
        let folder = mailbox.folder(pages, folder)?;
        let uids = match uids {
            Some(uids) => mailbox.marked_among(pages, &folder, Mark::Deleted, uids)?,
            None => mailbox.marked(pages, &folder, Mark::Deleted, marks::ALL)?,
        };
        Self::new(&folder, uids, Action::Expunge, false)
    }

    /// Expunges one message, however it is flagged.
    pub fn give_up(
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        folder: &str,
        uid: Uid,
    ) -> Result<Self> {
        let folder = mailbox.folder_named(pages, folder)?;
        let uids = mailbox.marked(pages, &folder, Mark::Present, uid.0..=uid.0)?;
        Self::new(&folder, uids, Action::Expunge, false)
    }

    fn new(
        folder: &FolderState,
        mut uids: UidSet,
        action: Action,
        needs_survey: bool,
    ) -> Result<Self> {
        // Without runs, no subset is longer than the set.
        uids.remove_run_compression();
        if uids.serialized_size() > MAX_SET_BYTES {
            return Err(Stop::over_limit("too many messages are named at once"));
        }
        uids.optimize();
        Ok(Self {
            folder: folder.id,
            uids,
            modseq: folder.next_modseq()?,
            action,
            needs_survey,
        })
    }

    /// Goes as far as the meter allows. If it refuses, the plan has changed nothing.
    pub fn step(
        &self,
        pages: &mut WriteMeter,
        mailbox: &mut Mailbox,
        advance: &mut Advance,
    ) -> Result<Progress> {
        if self.uids.is_empty() {
            return Ok(Progress::Done);
        }
        if !advance.is_applying {
            if self.needs_survey && self.survey(pages, mailbox, advance)? == Progress::More {
                return Ok(Progress::More);
            }
            if !self.needs_survey && matches!(self.action, Action::Copy { remove: false, .. }) {
                advance.disk_bytes = mailbox.folder(pages, self.folder)?.overhead_bytes;
            }
            disk_space::require_for_entries(pages, advance.disk_bytes)?;
            (advance.is_applying, advance.next) = (true, Uid(0));
        }
        self.apply(pages, mailbox, advance)
    }

    pub fn answer(
        self,
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        advance: Advance,
    ) -> Result<Answer> {
        Ok(match self.action {
            Action::Store { .. } => Answer::Stored {
                modseq: Some(mailbox.folder(pages, self.folder)?.highest_modseq)
                    .filter(|&highest| highest == self.modseq),
                conflicts: advance.conflicts,
            },
            Action::Copy { to, first, .. } => Answer::Copied {
                uid_validity: crate::folder::validity::original(&mailbox.folder(pages, to)?),
                source: self.uids,
                first,
            },
            Action::Expunge => Answer::Done,
        })
    }

    /// Visits the messages from `next` on, and leaves it at the first that was not visited.
    fn visit(
        &self,
        pages: &mut WriteMeter,
        mailbox: &Mailbox,
        next: &mut Uid,
        mut visit: impl FnMut(&mut WriteMeter, Uid, Entry) -> Result<()>,
    ) -> Result<Progress> {
        for uid in self.uids.range(next.0..).map(Uid) {
            if pages.is_spent() {
                *next = uid;
                return Ok(Progress::More);
            }
            let entry = mailbox.entry(pages, self.folder, uid)?;
            pages.charge(entry.work());
            visit(pages, uid, entry)?;
        }
        Ok(Progress::Done)
    }

    fn survey(
        &self,
        pages: &mut WriteMeter,
        mailbox: &Mailbox,
        advance: &mut Advance,
    ) -> Result<Progress> {
        self.visit(pages, mailbox, &mut advance.next, |pages, _, entry| {
            let mut charge = Charge::default();
            if let Action::Store {
                edit,
                unchanged_since,
            } = &self.action
            {
                pages.charge(edit.work());
                let new = edit.apply(&entry.flags);
                let Some(new) = new.filter(|_| !conflicts(&entry, *unchanged_since)) else {
                    return Ok(());
                };
                flags::check_size(&new)?;
                let overhead_bytes = limits::overhead_bytes(entry.structure_bytes, &new);
                charge.overhead_bytes = overhead_bytes.saturating_sub(entry.overhead_bytes());
                advance.disk_bytes +=
                    disk_space::keyword_growth(&entry.flags, &new, mailbox.header.messages);
            } else {
                (charge.mail_bytes, charge.overhead_bytes) = (entry.bytes, entry.overhead_bytes());
                // A copy shares its body with the original.
                advance.disk_bytes += charge.overhead_bytes;
            }
            advance.surveyed = advance.surveyed.plus(charge);
            mailbox.require_room(advance.surveyed)
        })
    }

    fn apply(
        &self,
        pages: &mut WriteMeter,
        mailbox: &mut Mailbox,
        advance: &mut Advance,
    ) -> Result<Progress> {
        let tree = mailbox.tree()?;
        let mut edit = |id, modseq| {
            let folder = mailbox.folder(pages, id);
            folder.map(|folder| FolderEdit::new(tree, folder, modseq))
        };
        let mut edits = Edits {
            tree,
            source: edit(self.folder, self.modseq)?,
            target: match self.action {
                Action::Copy { to, modseq, .. } if to != self.folder => Some(edit(to, modseq)?),
                _ => None,
            },
        };
        let progress = self.visit(pages, mailbox, &mut advance.next, |pages, uid, entry| {
            edits.apply(pages, &self.action, uid, entry, &mut advance.conflicts)
        })?;
        for edit in [edits.source].into_iter().chain(edits.target) {
            edit.finish(pages, &mut mailbox.header)?;
        }
        mailbox.save(pages)?;
        Ok(progress)
    }
}

struct Edits {
    tree: Tree,
    source: FolderEdit,
    /// Absent unless messages go to another folder.
    target: Option<FolderEdit>,
}

impl Edits {
    fn apply(
        &mut self,
        pages: &mut WriteMeter,
        action: &Action,
        uid: Uid,
        entry: Entry,
        conflicting: &mut UidSet,
    ) -> Result<()> {
        match action {
            Action::Store {
                edit,
                unchanged_since,
            } => {
                pages.charge(edit.work());
                if conflicts(&entry, *unchanged_since) {
                    conflicting.insert(uid.0);
                } else if let Some(flags) = edit.apply(&entry.flags) {
                    pages.charge(CHANGE_WORK);
                    self.source.set_flags(pages, uid, entry, flags)?;
                }
            }
            Action::Copy { remove, .. } => {
                pages.charge(CHANGE_WORK);
                match remove {
                    true => self.source.remove(pages, uid, &entry)?,
                    false => stored::share(pages, self.tree, entry.stored)?,
                }
                let target = self.target.as_mut().unwrap_or(&mut self.source);
                target.add(pages, entry)?;
            }
            Action::Expunge => {
                pages.charge(CHANGE_WORK);
                self.source.remove(pages, uid, &entry)?;
                stored::release(pages, self.tree, entry.stored)?;
            }
        }
        Ok(())
    }
}

fn conflicts(entry: &Entry, unchanged_since: Option<ModSeq>) -> bool {
    unchanged_since.is_some_and(|since| entry.modseq > since)
}
