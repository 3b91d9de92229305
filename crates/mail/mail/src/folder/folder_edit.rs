//! The one way to change a folder's messages, which keeps its counters, sets and indexes in step.

use std::collections::BTreeSet;

use candor_store::{PAYLOAD_BYTES, WritePages};
use candor_tree::{Key, KeyRange, Tree};

use crate::account::limits::{self, MAX_HINT_BYTES};
use crate::folder::expunges;
use crate::folder::flag_runs::OpenChunks;
use crate::folder::marks::{self, Mark};
use crate::job::stop::{increase, reduce};
use crate::job::{Result, Stop};
use crate::message::flags;
use crate::schema::keys::{self, ChangeList};
use crate::schema::{Entry, FolderState, Header, RunFlags, records};
use crate::{Flags, ModSeq, Uid};

/// Of the keywords that a folder remembers, to announce when it is opened. They fit in one page.
const MAX_LISTED_KEYWORDS_BYTES: usize = PAYLOAD_BYTES - 16;

/// Changes that all get one MODSEQ. What they have in common is written once, by `finish`.
pub(crate) struct FolderEdit {
    tree: Tree,
    before: FolderState,
    folder: FolderState,
    modseq: ModSeq,
    /// For each mark, the UIDs that gain or lose it.
    flipped: [Vec<u32>; Mark::EACH.len()],
    expunged: Vec<u32>,
    keywords: BTreeSet<String>,
    chunks: OpenChunks,
}

impl FolderEdit {
    pub fn new(tree: Tree, folder: FolderState, modseq: ModSeq) -> Self {
        let folder = folder.heeding_as_for(modseq);
        Self {
            tree,
            before: folder,
            folder,
            modseq,
            flipped: Default::default(),
            expunged: Vec::new(),
            keywords: BTreeSet::new(),
            chunks: OpenChunks::default(),
        }
    }

    /// The caller has checked that the folder has room.
    pub fn add(&mut self, pages: &mut dyn WritePages, entry: Entry) -> Result<Uid> {
        let uid = self.folder.next_uid();
        self.add_as(pages, uid, entry).map(|()| uid)
    }

    /// For a long change. The UID is the folder's next, unless mail has come beside the change.
    pub fn add_as(&mut self, pages: &mut dyn WritePages, uid: Uid, entry: Entry) -> Result<()> {
        self.take_up_runs();
        if uid >= self.folder.uid_next && uid != self.folder.take_uid() {
            return Err(Stop::broken("a folder has changed under a long change"));
        }
        self.folder.recent = increase(self.folder.recent, 1)?;
        self.folder.bytes = increase(self.folder.bytes, entry.bytes)?;
        self.note(&[uid.0], None, Some(&entry.flags))?;
        self.put(pages, uid, entry, records::insert)
    }

    /// Gives the changes that follow another MODSEQ. Only for a closed folder.
    pub fn at(&mut self, modseq: ModSeq) -> &mut Self {
        self.modseq = modseq;
        self
    }

    /// Adds a message to a closed folder, under a UID that is free and not the highest possible.
    pub fn place(&mut self, pages: &mut dyn WritePages, uid: Uid, entry: Entry) -> Result<()> {
        self.take_up_runs();
        self.folder.uid_next = self.folder.uid_next.max(Uid(uid.0 + 1));
        (self.folder.first_recent, self.folder.recent) = (self.folder.uid_next, 0);
        self.folder.bytes = increase(self.folder.bytes, entry.bytes)?;
        self.note(&[uid.0], None, Some(&entry.flags))?;
        self.put(pages, uid, entry, records::insert)
    }

    /// For a closed folder, which keeps no record of expunges.
    pub fn forget_expunges(&mut self) {
        self.expunged.clear();
    }

    pub fn set_flags(
        &mut self,
        pages: &mut dyn WritePages,
        uid: Uid,
        old: Entry,
        flags: Flags,
    ) -> Result<()> {
        self.note(&[uid.0], Some(&old.flags), Some(&flags))?;
        self.folder.overhead_bytes = reduce(self.folder.overhead_bytes, old.overhead_bytes())?;
        self.unindex(pages, uid, &old)?;
        self.put(pages, uid, Entry { flags, ..old }, records::put)
    }

    /// The same for messages of one chunk, in a folder that has runs. Their entries stay as they are,
    /// and so do any keywords in those.
    pub fn set_run_flags(
        &mut self,
        pages: &mut dyn WritePages,
        uids: &[u32],
        old: &RunFlags,
        new: RunFlags,
    ) -> Result<()> {
        self.note(uids, Some(&old.flags), Some(&new.flags))?;
        let [before, after] =
            [old, &new].map(|it| limits::overhead_bytes(0, &it.flags) * uids.len() as u64);
        self.folder.overhead_bytes = reduce(increase(self.folder.overhead_bytes, after)?, before)?;
        if new.flags.keywords != old.flags.keywords {
            self.keywords.extend(new.flags.keywords.iter().cloned());
        }
        self.set_run(pages, uids, Some(new))
    }

    /// In ascending order of UID. The stored message is the caller's to release.
    pub fn remove(&mut self, pages: &mut dyn WritePages, uid: Uid, old: &Entry) -> Result<()> {
        self.take_out(pages, uid, old)?;
        records::delete(pages, self.tree, &keys::entry(self.folder.id, uid))
    }

    /// The same for many. Adjacent entries go together.
    pub fn remove_all(&mut self, pages: &mut dyn WritePages, rows: &[(Uid, Entry)]) -> Result<()> {
        // An entry with long keywords may have pages of its own.
        let go_together = |(a, first): &(Uid, Entry), (b, second): &(Uid, Entry)| {
            a.0 + 1 == b.0
                && [first, second]
                    .iter()
                    .all(|it| RunFlags::can_hold(&it.flags))
        };
        for adjacent in rows.chunk_by(go_together) {
            let [(first, _), .., (last, _)] = adjacent else {
                self.remove(pages, adjacent[0].0, &adjacent[0].1)?;
                continue;
            };
            (adjacent.iter()).try_for_each(|(uid, old)| self.take_out(pages, *uid, old))?;
            let [start, end] = [first, last].map(|&uid| keys::entry(self.folder.id, uid));
            _ = (self.tree).delete_range(
                pages,
                KeyRange::new(&start[..]..=&end[..]),
                usize::MAX,
            )?;
        }
        Ok(())
    }

    fn take_out(&mut self, pages: &mut dyn WritePages, uid: Uid, old: &Entry) -> Result<()> {
        self.folder.bytes = reduce(self.folder.bytes, old.bytes)?;
        self.folder.overhead_bytes = reduce(self.folder.overhead_bytes, old.overhead_bytes())?;
        let is_recent = uid >= self.folder.first_recent;
        self.folder.recent = reduce(self.folder.recent, u64::from(is_recent))?;
        self.note(&[uid.0], Some(&old.flags), None)?;
        self.expunged.push(uid.0);
        self.unindex(pages, uid, old)?;
        self.set_run(pages, &[uid.0], None)
    }

    pub fn finish(mut self, pages: &mut dyn WritePages, header: &mut Header) -> Result<()> {
        self.chunks
            .save_all_but(0, pages, self.tree, self.folder.id)?;
        let has_flips = self.flipped.iter().any(|uids| !uids.is_empty());
        if self.folder == self.before && self.keywords.is_empty() && !has_flips {
            return Ok(());
        }
        for (mark, uids) in Mark::EACH.into_iter().zip(&mut self.flipped) {
            marks::flip(pages, self.tree, &self.folder, mark, uids)?;
        }
        let spare_bytes = MAX_HINT_BYTES.saturating_sub(header.hint_bytes);
        expunges::record(
            pages,
            self.tree,
            &mut self.folder,
            (&self.expunged, self.modseq),
            spare_bytes,
        )?;
        if self.folder.messages == 0 {
            records::delete(pages, self.tree, &keys::keywords(self.folder.id))?;
            self.folder.listed_keyword_bytes = 0;
        } else if !self.keywords.is_empty() {
            self.remember_keywords(pages, spare_bytes)?;
        }
        header.recount(&self.before, &self.folder)?;
        self.folder.timeline_start = self.before.start_of(header.timeline);
        self.folder.save(pages, self.tree)?;
        // A head takes a page, which a full disk keeps for better uses.
        if self.folder.has_runs && pages.growth_limit().is_some() {
            self.tree.ensure_head(pages, keys::HEAD_BOUND)?;
        }
        Ok(())
    }

    fn note(&mut self, uids: &[u32], old: Option<&Flags>, new: Option<&Flags>) -> Result<()> {
        self.folder.highest_modseq = self.folder.highest_modseq.max(self.modseq);
        for (mark, flipped) in Mark::EACH.into_iter().zip(&mut self.flipped) {
            let [had, has] = [old, new].map(|flags| flags.is_some_and(|it| mark.applies_to(it)));
            if had != has {
                let count = mark.count(&mut self.folder);
                let change = if has { increase } else { reduce };
                *count = change(*count, uids.len() as u64)?;
                flipped.extend(uids);
            }
        }
        Ok(())
    }

    fn put(
        &mut self,
        pages: &mut dyn WritePages,
        uid: Uid,
        mut entry: Entry,
        write: fn(&mut dyn WritePages, Tree, &[u8], &Entry) -> Result<()>,
    ) -> Result<()> {
        entry.modseq = self.modseq;
        self.folder.overhead_bytes = increase(self.folder.overhead_bytes, entry.overhead_bytes())?;
        if !self.folder.has_runs {
            self.tree.put(pages, &self.index_key(uid, &entry), &[])?;
        }
        self.set_run(pages, &[uid.0], Some(RunFlags::of(&entry.flags)))?;
        write(pages, self.tree, &keys::entry(self.folder.id, uid), &entry)?;
        self.keywords.extend(entry.flags.keywords);
        Ok(())
    }

    /// An empty folder has nothing to convert.
    fn take_up_runs(&mut self) {
        if !self.folder.has_runs && self.folder.messages == 0 {
            (self.folder.has_runs, self.folder.converted_chunks) = (true, 0);
        }
    }

    /// For messages of one chunk. `None` takes them out of it.
    fn set_run(
        &mut self,
        pages: &mut dyn WritePages,
        uids: &[u32],
        flags: Option<RunFlags>,
    ) -> Result<()> {
        if let Some(&first) = uids.first()
            && self.folder.keeps_run_for(Uid(first))
        {
            let chunk = (self.chunks).open(pages, self.tree, self.folder.id, Uid(first))?;
            let state = flags.map(|flags| (self.modseq, chunk.index_for(flags)));
            uids.iter().for_each(|&uid| chunk.set(Uid(uid), state));
        }
        Ok(())
    }

    fn unindex(&self, pages: &mut dyn WritePages, uid: Uid, old: &Entry) -> Result<()> {
        if !self.folder.has_runs {
            self.tree.delete(pages, &self.index_key(uid, old))?;
        }
        Ok(())
    }

    fn index_key(&self, uid: Uid, entry: &Entry) -> Key {
        ChangeList::Changes.key(self.folder.id, entry.modseq, uid)
    }

    fn remember_keywords(&mut self, pages: &mut dyn WritePages, spare_bytes: u64) -> Result<()> {
        let key = keys::keywords(self.folder.id);
        let mut listed: Vec<String> = records::get(pages, self.tree, &key)?.unwrap_or_default();
        let count = listed.len();
        flags::add_keywords(&mut listed, &self.keywords);
        let mut room = MAX_LISTED_KEYWORDS_BYTES;
        listed.retain(|keyword| {
            let left = room.checked_sub(keyword.len() + 2);
            left.inspect(|&left| room = left).is_some()
        });
        let bytes = limits::stored_bytes((MAX_LISTED_KEYWORDS_BYTES - room) as u64);
        let growth = bytes.saturating_sub(self.folder.listed_keyword_bytes);
        if listed.len() > count && growth <= spare_bytes {
            self.folder.listed_keyword_bytes = bytes;
            records::put(pages, self.tree, &key, &listed)?;
        }
        Ok(())
    }
}
