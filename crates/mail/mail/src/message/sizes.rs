//! Listing messages without their keywords, of which each may have thousands.

use candor_store::ReadPages;
use candor_tree::Finder;

use crate::account::mailbox::Mailbox;
use crate::folder::marks::Mark;
use crate::folder::rows::{Rows, no_run};
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::job::{Result, Stop};
use crate::schema::{EntrySize, FlagChunk, keys, records};
use crate::{Answer, FolderId, MessageSize, Uid, UidSet};

/// Passing over so many takes about as long as looking one record up.
const KEYWORDS_PER_UNIT_OF_WORK: usize = 128;

impl Mailbox<'_> {
    pub fn sizes(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
    ) -> Result<Answer> {
        let state = self.folder(pages, folder)?;
        let present = self.marked_among(pages, &state, Mark::Present, uids)?;
        let (mut sizes, mut next) = (Vec::new(), None);
        if present.is_empty() {
            return Ok(Answer::Sizes { sizes, next });
        }
        let unseen = self.marked_among(pages, &state, Mark::Unseen, uids)?;
        let (mut entries, mut misses) = (Finder::new(self.tree()?), Misses::new(pages));
        let mut rows = Rows::new(self.tree()?, &state);
        let pages = &mut Meter::new(&mut misses);
        for uid in present.iter().map(Uid) {
            if pages.is_spent() {
                next = Some(uid);
                break;
            }
            let read = records::get_near(pages, &mut entries, &keys::entry(folder, uid));
            pages.charge(1);
            let Some(entry) = unless_missed(read)? else {
                continue;
            };
            let EntrySize { bytes, keywords } =
                entry.ok_or_else(|| Stop::Broken(format!("UID {} has no entry", uid.0)))?;
            pages.charge(keywords / KEYWORDS_PER_UNIT_OF_WORK);
            let has_keywords = match state.has_runs {
                true => unless_missed(run_has_keywords(pages, &mut rows, uid))? == Some(true),
                false => keywords > 0,
            };
            sizes.push(MessageSize {
                uid,
                bytes,
                is_seen: !unseen.contains(uid.0),
                has_keywords,
            });
        }
        misses.wait()?;
        Ok(Answer::Sizes { sizes, next })
    }
}

/// Where there are runs, the entry's keywords may be out of date.
fn run_has_keywords(pages: &mut dyn ReadPages, rows: &mut Rows, uid: Uid) -> Result<bool> {
    let chunk = rows.chunk(pages, FlagChunk::number_of(uid))?;
    let run = chunk.flags(chunk.get(uid).ok_or_else(|| no_run(uid))?.1);
    Ok(run.has_keywords_in_entry || !run.flags.keywords.is_empty())
}
