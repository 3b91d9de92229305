//! What has happened to a folder since a session last heard.

use candor_store::ReadPages;

use crate::account::mailbox::Mailbox;
use crate::folder::flag_runs::Chunks;
use crate::folder::marks::Mark;
use crate::folder::rows::{CHUNK_WORK, Rows};
use crate::job::Result;
use crate::job::meter::Meter;
use crate::schema::keys::{self, ChangeList};
use crate::schema::{FlagChunk, FolderState};
use crate::{Changes, ModSeq, PIECE_BYTES, Uid, Watch};

/// The news may come on top of a full reply.
const MAX_KEYWORDS_BYTES: usize = PIECE_BYTES / 4;

impl Changes {
    fn break_off(&mut self, known: (ModSeq, Uid), round: Option<(ModSeq, Uid)>) {
        (self.complete, self.watch.known, self.watch.round) = (false, known, round);
    }
}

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
            match folder.has_runs {
                true => self.add_flags_from_runs(pages, &folder, watch, &mut changes)?,
                false => self.add_flags_from_index(pages, &folder, watch, &mut changes)?,
            }
        }
        Ok(changes)
    }

    /// Runs are in the order of UIDs. So a *round* over them tells all changes up to the MODSEQ that
    /// was the highest when it began, and leaves later ones to the next round.
    fn add_flags_from_runs(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        mut watch: Watch,
        changes: &mut Changes,
    ) -> Result<()> {
        let (pages, mut bytes) = (&mut Meter::new(pages), 0);
        let (tree, last) = (self.tree()?, watch.uid_next.0.saturating_sub(1));
        let mut rows = Rows::new(tree, folder);
        loop {
            let (end, from) = watch
                .round
                .take()
                .unwrap_or((folder.highest_modseq, Uid(0)));
            let mut chunks = Chunks::new(tree, folder.id, from.0..=last);
            while let Some((number, highest)) = chunks.next(pages)? {
                if keys::end_of(highest) <= watch.known {
                    continue;
                }
                let chunk = rows.chunk(pages, number)?;
                let is_news = |&uid: &Uid| {
                    (from..watch.uid_next).contains(&uid)
                        && chunk
                            .get(uid)
                            .is_some_and(|(modseq, _)| watch.known < (modseq, uid) && modseq <= end)
                };
                for uid in Vec::from_iter(FlagChunk::uids_of(number).map(Uid).filter(is_news)) {
                    if pages.is_spent() || bytes > MAX_KEYWORDS_BYTES {
                        changes.break_off(watch.known, Some((end, uid)));
                        return Ok(());
                    }
                    let (modseq, flags) = rows.flags(pages, uid)?;
                    pages.charge(1 + flags.keywords.len() / 4);
                    bytes += flags.keyword_bytes();
                    changes.flags.push((uid, modseq, flags));
                }
                pages.charge(CHUNK_WORK);
                let reached = *FlagChunk::uids_of(number).end();
                if pages.is_spent() && reached < last {
                    changes.break_off(watch.known, Some((end, Uid(reached + 1))));
                    return Ok(());
                }
            }
            if end >= folder.highest_modseq {
                return Ok(());
            }
            watch.known = keys::end_of(end);
        }
    }

    fn add_flags_from_index(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        watch: Watch,
        changes: &mut Changes,
    ) -> Result<()> {
        let (pages, tree) = (&mut Meter::new(pages), self.tree()?);
        let mut rows = Rows::new(tree, folder);
        let after = |known| tree.forward(ChangeList::Changes.after(folder.id, known));
        let (mut known, mut cursor, mut bytes) = (watch.known, after(watch.known), 0);
        while let Some((key, _)) = cursor.next(pages)? {
            let (modseq, uid) = ChangeList::parse(key)?;
            if pages.is_spent() || bytes > MAX_KEYWORDS_BYTES {
                changes.break_off(known, None);
                break;
            }
            if uid >= watch.uid_next {
                // The rest of this change are arrivals too, and there may be a great many.
                known = keys::end_of(modseq);
                cursor = after(known);
                pages.charge(1);
                continue;
            }
            let entry = rows.require(pages, uid)?;
            pages.charge(entry.work());
            bytes += entry.flags.keywords.iter().map(String::len).sum::<usize>();
            changes.flags.push((uid, modseq, entry.flags));
            known = (modseq, uid);
        }
        Ok(())
    }
}
