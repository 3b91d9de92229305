//! Delivering one message to several folders and the outbox, which share its bytes.

use candor_store::{Epoch, WritePages};

use crate::account::disk_space;
use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::folder::folder_edit::FolderEdit;
use crate::job::{Result, Stop};
use crate::message::append::checked_bytes;
use crate::message::{flags, stored};
use crate::outbox::Outgoing;
use crate::schema::{Charge, Entry};
use crate::{Filing, MAX_FILINGS, NewMessage, Uid, canonical_name};

impl Mailbox<'_> {
    /// The message's own flags are not used.
    pub fn file(
        &mut self,
        pages: &mut dyn WritePages,
        filings: &[Filing],
        redirects: &[Outgoing],
        message: &NewMessage,
        timeline: Epoch,
    ) -> Result<Vec<Uid>> {
        if filings.len() > MAX_FILINGS {
            return Err(Stop::invalid("a message is filed into too many folders"));
        }
        let (bytes, tree) = (checked_bytes(message)?, self.ensure_tree(pages)?);
        let mut disk_bytes = limits::stored_bytes(message.last_piece.len() as u64);
        let mut first: Option<Entry> = None;
        let (mut uids, mut lasting) = (Vec::new(), None);
        for filing in filings {
            if let Some(uses) = filing.creates
                && self
                    .named(pages, &canonical_name(&filing.folder))?
                    .is_none()
            {
                if self
                    .renaming(pages)?
                    .is_some_and(|it| it.concerns(&filing.folder))
                {
                    return Err(Stop::Unfinished);
                }
                self.create_folder(pages, &filing.folder, uses)?;
                self.set_subscribed(pages, &filing.folder, true)?;
            }
            let folder = self.folder_for_arrival(pages, &filing.folder)?;
            let (flags, modseq) = (flags::checked(&filing.flags)?, folder.next_modseq()?);
            let overhead_bytes = limits::overhead_bytes(message.structure.len() as u32, &flags);
            self.require_room(Charge {
                mail_bytes: bytes,
                overhead_bytes,
            })?;
            disk_space::require(pages, std::mem::take(&mut disk_bytes) + overhead_bytes)?;
            let entry = match &first {
                None => first
                    .insert(self.store(pages, message, flags, modseq)?)
                    .clone(),
                Some(first) => {
                    stored::share(pages, tree, first.stored)?;
                    Entry {
                        flags,
                        modseq,
                        ..*first
                    }
                }
            };
            if !entry.flags.has(crate::Flags::DELETED) {
                lasting = Some(entry.clone());
            }
            let mut edit = FolderEdit::new(tree, folder, modseq);
            uids.push(edit.add(pages, entry)?);
            edit.finish(pages, &mut self.header)?;
        }
        self.queue(pages, redirects, message, lasting.or(first), timeline)?;
        self.save(pages).map(|()| uids)
    }
}
