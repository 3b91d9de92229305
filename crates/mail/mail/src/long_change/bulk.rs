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
use crate::long_change::flagging::{Alike, conflicts};
use crate::long_change::visit::{self, Visited};
use crate::message::{adjacent, flags};
use crate::retention::legal_hold::keep_or_release;
use crate::schema::{Action, Advance, Charge, Edit, Entry, FolderState, Plan};
use crate::{Answer, Flags, FolderId, ModSeq, Uid, UidSet};

/// A plan must fit in a record, and so must its answer. That allows 100,000 scattered UIDs, or a
/// million close ones.
const MAX_SET_BYTES: usize = CHUNK_BYTES - flags::MAX_KEYWORDS_BYTES - 1024;

const MANY_MESSAGES: u64 = 1000;
const NEAR_QUOTA_BYTES: u64 = 1 << 30;

/// Refuses a set unless it and each of its subsets fit in a record.
fn storable(mut uids: UidSet) -> Result<UidSet> {
    // Without runs, no subset is longer than the set.
    uids.remove_run_compression();
    if uids.serialized_size() > MAX_SET_BYTES {
        return Err(Stop::over_limit("too many messages are named at once"));
    }
    uids.optimize();
    Ok(uids)
}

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

    /// For so many messages whose flags are to change.
    fn count_keywords(&mut self, mailbox: &Mailbox, (old, new): (&Flags, &Flags), messages: u64) {
        let [before, after] = [old, new].map(|flags| limits::overhead_bytes(0, flags));
        self.surveyed.overhead_bytes += after.saturating_sub(before) * messages;
        self.disk_bytes += disk_space::keyword_growth(old, new, mailbox.header.messages) * messages;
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
        mailbox.check_room(&target, uids.len(), u64::from(grows) * uids.len())?;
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
        // Near the quota, the mail that comes meanwhile must know just how much a long copy of a part adds.
        let is_large_part =
            (MANY_MESSAGES..folder.messages).contains(&uids.len()) && mailbox.holding.is_none();
        let whole_folder = whole_folder.plus(Charge {
            mail_bytes: u64::from(is_large_part) * NEAR_QUOTA_BYTES,
            overhead_bytes: 0,
        });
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

    /// Expunges those that exist, however they are flagged.
    pub fn remove(
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        folder: FolderId,
        uids: &UidSet,
    ) -> Result<Self> {
        let folder = mailbox.folder(pages, folder)?;
        let uids = mailbox.marked_among(pages, &folder, Mark::Present, uids)?;
        Self::expunge_present(&folder, uids)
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
        Self::expunge_present(&folder, uids)
    }

    /// The same for messages that all exist.
    pub fn expunge_present(folder: &FolderState, uids: UidSet) -> Result<Self> {
        Self::new(folder, uids, Action::Expunge, false)
    }

    fn new(folder: &FolderState, uids: UidSet, action: Action, needs_survey: bool) -> Result<Self> {
        Ok(Self {
            folder: folder.id,
            uids: storable(uids)?,
            modseq: folder.next_modseq()?,
            action,
            needs_survey,
        })
    }

    /// Those of the `named` UIDs below `end` that the plan leaves out, since they are gone.
    pub fn missing_among(&self, named: &UidSet, end: Uid) -> Result<UidSet> {
        let mut missing = named - &self.uids;
        missing.remove_range(end.0..);
        // The answer may name them together with all of the others.
        storable(&missing | &self.uids).map(|_| missing)
    }

    /// False also if the folder has changed, and the messages are too many to look at in one step.
    pub fn is_unchanged_since(
        &self,
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        known: ModSeq,
    ) -> Result<bool> {
        let folder = mailbox.folder(pages, self.folder)?;
        if folder.highest_modseq <= known || self.uids.is_empty() {
            return Ok(true);
        }
        let (changed, unread) =
            mailbox.matching(pages, &folder, &self.uids, &|_, modseq| modseq > known)?;
        Ok(changed.is_empty() && unread.is_none())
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
            } else if matches!(self.action, Action::Copy { remove: true, .. }) {
                advance.disk_bytes =
                    disk_space::move_growth(pages, mailbox, self.folder, &self.uids)?;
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
                modseq: (advance.has_changed
                    || mailbox.folder(pages, self.folder)?.highest_modseq == self.modseq)
                    .then_some(self.modseq),
                conflicts: advance.conflicts,
            },
            Action::Copy { to, first, .. } => Answer::Copied {
                uid_validity: crate::folder::validity::original(&mailbox.folder(pages, to)?),
                source: self.uids,
                first,
            },
            Action::Expunge => Answer::Expunged(self.uids),
        })
    }

    fn survey(
        &self,
        pages: &mut WriteMeter,
        mailbox: &Mailbox,
        advance: &mut Advance,
    ) -> Result<Progress> {
        let mut next = advance.next;
        let progress = self.visit(pages, mailbox, &mut next, |pages, visited| {
            match visited {
                Visited::Runs(flagging) => {
                    for Alike { uids, old, new } in &flagging.changed {
                        advance.count_keywords(
                            mailbox,
                            (&old.flags, &new.flags),
                            uids.len() as u64,
                        );
                    }
                }
                Visited::Rows(rows) => {
                    (rows.iter()).try_for_each(|(_, entry)| {
                        self.survey_entry(pages, mailbox, entry, advance)
                    })?;
                }
            }
            mailbox.require_room(advance.surveyed)
        });
        advance.next = next;
        self.gather(&progress, pages, mailbox.tree()?, advance);
        progress
    }

    fn survey_entry(
        &self,
        pages: &mut WriteMeter,
        mailbox: &Mailbox,
        entry: &Entry,
        advance: &mut Advance,
    ) -> Result<()> {
        if let Action::Store {
            edit,
            unchanged_since,
        } = &self.action
        {
            pages.charge(edit.work());
            if let Some(new) = edit.apply(&entry.flags)
                && !conflicts(entry.modseq, *unchanged_since)
            {
                flags::check_size(&new)?;
                advance.count_keywords(mailbox, (&entry.flags, &new), 1);
            }
        } else {
            let charge = Charge {
                mail_bytes: entry.bytes,
                overhead_bytes: entry.overhead_bytes(),
            };
            advance.surveyed = advance.surveyed.plus(charge);
            // A copy shares its body with the original.
            advance.disk_bytes += charge.overhead_bytes;
        }
        Ok(())
    }

    fn apply(
        &self,
        pages: &mut WriteMeter,
        mailbox: &mut Mailbox,
        advance: &mut Advance,
    ) -> Result<Progress> {
        let (tree, saved_unix_seconds) = (mailbox.tree()?, mailbox.saving_unix_seconds);
        let mut edit = |id, modseq| {
            let folder = mailbox.folder(pages, id);
            folder.map(|folder| FolderEdit::new(tree, folder, modseq))
        };
        let mut edits = Edits {
            plan: self,
            kept_from: advance.kept_from.clone(),
            has_flagged: false,
            saved_unix_seconds,
            tree,
            source: edit(self.folder, self.modseq)?,
            target: match self.action {
                Action::Copy { to, modseq, .. } if to != self.folder => Some(edit(to, modseq)?),
                _ => None,
            },
        };
        let progress = self.visit(
            pages,
            mailbox,
            &mut advance.next,
            |pages, visited| match visited {
                Visited::Rows(rows) => edits.apply(pages, rows, &mut advance.conflicts),
                Visited::Runs(flagging) => {
                    advance.conflicts.extend(&flagging.conflicts);
                    edits.has_flagged |= !flagging.changed.is_empty();
                    (flagging.changed.drain(..)).try_for_each(|it| {
                        edits.source.set_run_flags(pages, &it.uids, &it.old, it.new)
                    })
                }
            },
        );
        self.gather(&progress, pages, tree, advance);
        let progress = progress?;
        advance.has_changed |= edits.has_flagged;
        for edit in [edits.source].into_iter().chain(edits.target) {
            edit.finish(pages, &mut mailbox.header)?;
        }
        mailbox.save(pages)?;
        Ok(progress)
    }
}

struct Edits<'p> {
    plan: &'p Plan,
    kept_from: Option<String>,
    has_flagged: bool,
    saved_unix_seconds: u64,
    tree: Tree,
    source: FolderEdit,
    /// Absent unless messages go to another folder.
    target: Option<FolderEdit>,
}

impl Edits<'_> {
    /// Takes the rows that it has not got to off the list.
    fn apply(
        &mut self,
        pages: &mut WriteMeter,
        rows: &mut Vec<(Uid, Entry)>,
        conflicting: &mut UidSet,
    ) -> Result<()> {
        match &self.plan.action {
            Action::Store {
                edit,
                unchanged_since,
            } => {
                for (uid, entry) in &*rows {
                    pages.charge(edit.work());
                    if conflicts(entry.modseq, *unchanged_since) {
                        conflicting.insert(uid.0);
                    } else if let Some(flags) = edit.apply(&entry.flags) {
                        pages.charge(CHANGE_WORK);
                        self.has_flagged = true;
                        self.source.set_flags(pages, *uid, entry.clone(), flags)?;
                    }
                }
                return Ok(());
            }
            Action::Copy { remove, first, .. } => {
                let stored = Vec::from_iter(rows.iter().map(|(_, entry)| entry.stored));
                match remove {
                    true => self.source.remove_all(pages, rows)?,
                    false => rows.truncate(adjacent::share(pages, self.tree, &stored)?),
                }
                let target = self.target.as_mut().unwrap_or(&mut self.source);
                let done = self.plan.uids.range_cardinality(..rows[0].0.0) as u32;
                for ((_, entry), uid) in rows.iter().zip(first.0.saturating_add(done)..u32::MAX) {
                    let copy = Entry {
                        saved_unix_seconds: self.saved_unix_seconds,
                        ..entry.clone()
                    };
                    target.add_as(pages, Uid(uid), copy)?;
                }
            }
            Action::Expunge => {
                let folder = (self.plan.folder, self.kept_from.as_deref());
                rows.truncate(keep_or_release(pages, self.tree, folder, rows)?);
                self.source.remove_all(pages, rows)?;
            }
        }
        pages.charge(visit::change_work(rows.len()));
        Ok(())
    }
}
