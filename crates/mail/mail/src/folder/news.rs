//! What has happened to a folder since a session last heard.

use candor_store::ReadPages;

use crate::account::mailbox::Mailbox;
use crate::folder::marks::Mark;
use crate::job::Result;
use crate::job::meter::Meter;
use crate::schema::FolderState;
use crate::schema::keys::{self, ChangeList};
use crate::{Changes, ModSeq, PIECE_BYTES, Watch};

/// The news may come on top of a full reply.
const MAX_KEYWORDS_BYTES: usize = PIECE_BYTES / 4;

impl Mailbox<'_> {
    /// Arrivals and expunges are always told in full. Only flags may be left for another time.
    pub fn changes(&self, pages: &mut dyn ReadPages, watch: Watch) -> Result<Changes> {
        let folder = self.folder(pages, watch.folder)?;
        let wholly_known = match watch.known {
            (modseq, _) if watch.known == keys::end_of(modseq) => modseq,
            (modseq, _) => ModSeq(modseq.0.saturating_sub(1)),
        };
        let mut changes = Changes {
            added: self.marked(pages, &folder, Mark::Present, watch.uid_next.0..=u32::MAX)?,
            first_recent: folder.first_recent,
            expunged: self.expunged_after(pages, &folder, wholly_known)?,
            flags: Vec::new(),
            complete: true,
            watch: folder.watch(),
        };
        if wholly_known < folder.highest_modseq && folder.messages > 0 {
            self.add_flags(pages, &folder, watch, &mut changes)?;
        }
        Ok(changes)
    }

    fn add_flags(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        watch: Watch,
        changes: &mut Changes,
    ) -> Result<()> {
        let (pages, tree) = (&mut Meter::new(pages), self.tree()?);
        let after = |known| tree.forward(ChangeList::Changes.after(folder.id, known));
        let (mut known, mut cursor, mut bytes) = (watch.known, after(watch.known), 0);
        while let Some((key, _)) = cursor.next(pages)? {
            let (modseq, uid) = ChangeList::parse(key)?;
            if pages.is_spent() || bytes > MAX_KEYWORDS_BYTES {
                (changes.complete, changes.watch.known) = (false, known);
                break;
            }
            if uid >= watch.uid_next {
                // The rest of this change are arrivals too, and there may be a great many.
                known = keys::end_of(modseq);
                cursor = after(known);
                pages.charge(1);
                continue;
            }
            let entry = self.entry(pages, folder.id, uid)?;
            pages.charge(entry.work());
            bytes += entry.flags.keywords.iter().map(String::len).sum::<usize>();
            changes.flags.push((uid, modseq, entry.flags));
            known = (modseq, uid);
        }
        Ok(())
    }
}
