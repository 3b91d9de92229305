//! Delivering a message.

use candor_store::WritePages;

use crate::account::disk_space;
use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::folder::folder_edit::FolderEdit;
use crate::folder::validity;
use crate::job::stop::increase;
use crate::job::{Result, Stop};
use crate::message::{flags, stored};
use crate::schema::{Charge, Entry};
use crate::tails::worklist;
use crate::{
    Answer, Flags, MAX_BLOCKS, MAX_PREFIX_BYTES, MAX_STRUCTURE_BYTES, ModSeq, NewMessage,
    PIECE_BYTES,
};

impl Mailbox<'_> {
    pub fn append(
        mut self,
        pages: &mut dyn WritePages,
        folder: &str,
        message: &NewMessage,
    ) -> Result<Answer> {
        let (bytes, flags) = (checked_bytes(message)?, flags::checked(&message.flags)?);
        let folder = self.folder_for_arrival(pages, folder)?;
        let overhead_bytes = limits::overhead_bytes(message.structure.len() as u32, &flags);
        self.require_room(Charge {
            mail_bytes: bytes,
            overhead_bytes,
        })?;
        let body_bytes = limits::stored_bytes(message.last_piece.len() as u64);
        disk_space::require(pages, body_bytes + overhead_bytes)?;
        let tree = self.ensure_tree(pages)?;
        let entry = self.store(pages, message, flags, folder.next_modseq()?)?;
        let mut edit = FolderEdit::new(tree, folder, entry.modseq);
        let uid = edit.add(pages, entry)?;
        edit.finish(pages, &mut self.header)?;
        self.save(pages)?;
        let uid_validity = validity::original(&folder);
        Ok(Answer::Appended { uid_validity, uid })
    }

    /// Writes the message's bytes. The caller puts the entry in a folder, and saves the mailbox.
    pub fn store(
        &mut self,
        pages: &mut dyn WritePages,
        message: &NewMessage,
        flags: Flags,
        modseq: ModSeq,
    ) -> Result<Entry> {
        self.header.last_stored.0 = increase(self.header.last_stored.0, 1)?;
        stored::create(pages, self.tree()?, self.header.last_stored, message)?;
        worklist::note_stored(pages, self.address, self.header.last_stored)?;
        Ok(Entry {
            modseq,
            flags,
            date: message.date,
            bytes: checked_bytes(message)?,
            structure_bytes: message.structure.len() as u32,
            stored: self.header.last_stored,
            saved_unix_seconds: self.saving_unix_seconds,
            id_salt: self.id_salt,
        })
    }
}

pub(crate) fn checked_bytes(message: &NewMessage) -> Result<u64> {
    for (part, bytes, limit) in [
        ("prefix", &message.prefix, MAX_PREFIX_BYTES),
        ("structure", &message.structure, MAX_STRUCTURE_BYTES),
        ("last piece", &message.last_piece, PIECE_BYTES),
    ] {
        if bytes.len() > limit {
            let why = format!("a message's {part} has at most {limit} bytes");
            return Err(Stop::over_limit(why));
        }
    }
    let uploaded = message.uploaded.map_or(0, |(_, bytes)| bytes);
    let packed = uploaded.saturating_add(message.last_piece.len() as u64);
    match candor_pack::unpacked_bytes(&message.blocks, packed) {
        Some(bytes) if message.blocks.len() <= MAX_BLOCKS => {
            Ok(bytes.saturating_add(message.prefix.len() as u64))
        }
        _ => Err(Stop::invalid("a message's blocks do not fit its bytes")),
    }
}
