//! The steps that bring a source's messages and flags into a closed folder.

use candor_store::WritePages;

use crate::account::{disk_space, limits};
use crate::folder::folder_edit::FolderEdit;
use crate::job::{Result, Stop};
use crate::message::{append, flags};
use crate::schema::Charge;
use crate::transfer::{Transfer, unseen_modseq};
use crate::{Flags, FolderId, ModSeq, NewMessage, Phase, Uid, Update};

impl Transfer<'_, '_> {
    pub(super) fn add(
        &mut self,
        pages: &mut dyn WritePages,
        id: FolderId,
        messages: &[(Uid, ModSeq, NewMessage)],
    ) -> Result<()> {
        let (folder, origin) = self.held(pages, id, &[Phase::Filling])?;
        if !messages.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Stop::invalid("the UIDs of a step must ascend"));
        }
        let (mut new, mut charge, mut disk_bytes) = (Vec::new(), Charge::default(), 0);
        for (uid, modseq, message) in messages {
            if !(origin.uid_next..Uid(u32::MAX)).contains(uid) {
                return Err(Stop::invalid(format!("UID {} can't be used", uid.0)));
            }
            if self.find(pages, &folder, *uid)?.is_none() {
                let flags = flags::checked(&message.flags)?;
                charge = charge.plus(Charge {
                    mail_bytes: append::checked_bytes(message)?,
                    overhead_bytes: limits::overhead_bytes(message.structure.len() as u32, &flags),
                });
                disk_bytes += limits::stored_bytes(message.last_piece.len() as u64);
                new.push((*uid, unseen_modseq(origin, *modseq)?, flags, message));
            }
        }
        folder.check_room(0, new.len() as u64)?;
        self.mailbox.require_room(charge)?;
        disk_space::require(pages, disk_bytes + charge.overhead_bytes)?;
        let mut edit = FolderEdit::new(self.mailbox.tree()?, folder, folder.highest_modseq);
        for (uid, modseq, flags, message) in new {
            let entry = self.mailbox.store(pages, message, flags, modseq)?;
            edit.at(modseq).place(pages, uid, entry)?;
        }
        self.conclude(pages, edit)
    }

    pub(super) fn update(
        &mut self,
        pages: &mut dyn WritePages,
        id: FolderId,
        messages: &[Update],
    ) -> Result<()> {
        let (folder, origin) = self.held(pages, id, &[Phase::Filling])?;
        let mut edit = FolderEdit::new(self.mailbox.tree()?, folder, folder.highest_modseq);
        let (mut charge, mut disk_bytes) = (Charge::default(), 0);
        let mut marked = Vec::new();
        for update in messages {
            let flags = flags::checked(&update.flags)?;
            let modseq = unseen_modseq(origin, update.modseq)?;
            if let Some(mut old) = self.find(pages, &folder, update.uid)? {
                old.date = update.date;
                if flags.has(Flags::DELETED) && !old.flags.has(Flags::DELETED) {
                    marked.push((update.uid, old.clone()));
                }
                let overhead_bytes = limits::overhead_bytes(old.structure_bytes, &flags);
                charge.overhead_bytes += overhead_bytes.saturating_sub(old.overhead_bytes());
                disk_bytes += disk_space::keyword_growth(&old.flags, &flags, folder.messages);
                edit.at(modseq).set_flags(pages, update.uid, old, flags)?;
            }
        }
        self.mailbox.require_room(charge)?;
        disk_space::require_for_entries(pages, disk_bytes)?;
        self.hide_copies(pages, id, marked)?;
        self.conclude(pages, edit)
    }
}
