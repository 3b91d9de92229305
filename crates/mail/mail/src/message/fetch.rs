//! Listing messages, and reading them.

use bytes::Bytes;
use candor_store::{Interrupt, ReadPages};
use candor_tree::{Finder, KeyRange};

use crate::account::mailbox::Mailbox;
use crate::folder::rows::Rows;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::job::{Result, Stop};
use crate::message::stored::{self, Content};
use crate::schema::{Entry, keys, records};
use crate::{Answer, FolderId, Message, ModSeq, PIECE_BYTES, Refusal, Uid, UidSet};

const LIKELY_MOST_MESSAGES: u64 = 256;
const MAX_SCANNED_ENTRIES: usize = 256;

#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted {
    pub changed_since: ModSeq,
    pub with_structure: bool,
    pub content_bytes: u64,
}

impl Wanted {
    fn content_bytes(self, entry: &Entry) -> u64 {
        entry.bytes.min(self.content_bytes).min(PIECE_BYTES as u64)
    }

    fn reply_bytes(self, entry: &Entry) -> u64 {
        let structure = u64::from(self.with_structure) * u64::from(entry.structure_bytes);
        let keywords: usize = entry.flags.keywords.iter().map(String::len).sum();
        self.content_bytes(entry) + structure + keywords as u64
    }
}

impl Mailbox<'_> {
    pub fn messages(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
        wanted: Wanted,
    ) -> Result<Answer> {
        let folder = self.folder(pages, folder)?;
        let (candidates, mut next) =
            match self.maybe_changed(pages, &folder, uids, wanted.changed_since) {
                Err(Stop::Interrupted(Interrupt::Damaged(_))) if self.is_salvaged => {
                    self.scan_entries(pages, folder.id, uids)?
                }
                candidates => (candidates?, None),
            };
        let (mut messages, mut bytes) = (Vec::new(), 0);
        if candidates.is_empty() {
            return Ok(Answer::Messages { messages, next });
        }
        messages.reserve(candidates.len().min(LIKELY_MOST_MESSAGES) as usize);
        let mut rows = Rows::new(self.tree()?, &folder).salvaging(self.is_salvaged);
        let mut structures = Finder::new(self.tree()?);
        let mut misses = Misses::new(pages);
        let pages = &mut Meter::new(&mut misses);
        for uid in candidates.iter().map(Uid) {
            if pages.is_spent() {
                next = Some(uid);
                break;
            }
            let entry = unless_missed(rows.require(pages, uid))?;
            pages.charge(entry.as_ref().map_or(1, Entry::work));
            let Some(entry) = entry.filter(|entry| entry.modseq > wanted.changed_since) else {
                continue;
            };
            let more = wanted.reply_bytes(&entry);
            if bytes > 0 && bytes + more > PIECE_BYTES as u64 {
                next = Some(uid);
                break;
            }
            bytes += more;
            pages.charge(usize::from(more > 0));
            messages.extend(self.message(pages, &mut structures, uid, entry, wanted)?);
        }
        misses.wait()?;
        Ok(Answer::Messages { messages, next })
    }

    pub fn content(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uid: Uid,
        offset: u64,
        length: u64,
    ) -> Result<Content> {
        let entry = self.entry_for_content(pages, folder, uid)?;
        let piece = PIECE_BYTES as u64;
        let end = offset.saturating_add(length.min(piece));
        stored::content(pages, self.tree()?, &entry, offset..end, piece)
    }

    /// Its flags may be out of date.
    pub fn entry_for_content(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uid: Uid,
    ) -> Result<Entry> {
        self.require_unheld(folder)?;
        let entry = match self.tree {
            Some(tree) => records::get(pages, tree, &keys::entry(folder, uid))?,
            None => None,
        };
        let Some(entry) = entry else {
            self.folder(pages, folder)?;
            return Err(Refusal::NoSuchMessage.into());
        };
        Ok(entry)
    }

    /// The first of `uids` that exist, found without the folder's marks, and the UID to go on from.
    fn scan_entries(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
    ) -> Result<(UidSet, Option<Uid>)> {
        let [first, last] =
            [uids.min(), uids.max()].map(|it| keys::entry(folder, Uid(it.unwrap_or(0))));
        let range = KeyRange::new(&first[..]..=&last[..]);
        let keys = records::keys(pages, self.tree()?, range, MAX_SCANNED_ENTRIES + 1)?;
        let found = keys.iter().map(|key| keys::parse_uid(key));
        let found = found.collect::<Result<Vec<_>>>()?;
        let scanned = found.iter().take(MAX_SCANNED_ENTRIES).map(|it| it.0);
        let next = found.get(MAX_SCANNED_ENTRIES).copied();
        Ok((UidSet::from_iter(scanned) & uids, next))
    }

    /// `None` if a page was missed.
    fn message(
        &self,
        pages: &mut dyn ReadPages,
        structures: &mut Finder,
        uid: Uid,
        entry: Entry,
        wanted: Wanted,
    ) -> Result<Option<Message>> {
        let tree = self.tree()?;
        let structure = match wanted.with_structure {
            true => unless_missed(stored::structure(pages, structures, &entry))?,
            false => Some(Bytes::new()),
        };
        let bytes = wanted.content_bytes(&entry);
        let content = unless_missed(stored::start(pages, tree, &entry, bytes))?;
        Ok(structure.zip(content).map(|(structure, content)| Message {
            uid,
            modseq: entry.modseq,
            flags: entry.flags,
            date: entry.date,
            bytes: entry.bytes,
            structure,
            content,
        }))
    }
}
