//! The one way to read a folder's messages with their flags and MODSEQs, whether or not it has runs.

use candor_store::ReadPages;
use candor_tree::{Finder, Tree};

use crate::account::mailbox::Mailbox;
use crate::folder::flag_runs::{self, Chunks};
use crate::folder::marks::Mark;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::schema::keys::{self, ChangeList};
use crate::schema::{Entry, FlagChunk, FolderState, RunFlags, records};
use crate::{Flags, FolderId, ModSeq, Uid, UidSet};

/// With more changes than this, it is cheaper to look at each message than to read the index again
/// for each reply.
const MAX_INDEXED_CHANGES: u64 = 8192;
/// Likewise. Further chunks that have changed count as a whole.
const MAX_SIFTED_CHUNKS: usize = 64;
/// Of reading one chunk, in the units of a meter.
pub(crate) const CHUNK_WORK: usize = 4;

/// It lives within one job, and is quickest in ascending order of UID. The tree must not be changed
/// meanwhile.
pub(crate) struct Rows {
    folder: FolderId,
    has_runs: bool,
    is_salvaged: bool,
    entries: Finder,
    chunk: Option<(u32, FlagChunk)>,
}

impl Rows {
    pub fn new(tree: Tree, folder: &FolderState) -> Self {
        Self {
            folder: folder.id,
            has_runs: folder.has_runs,
            is_salvaged: false,
            entries: Finder::new(tree),
            chunk: None,
        }
    }

    /// Then a message whose run is on a damaged page gets [`ModSeq::LOST`] and its entry's flags.
    pub fn salvaging(self, is_salvaged: bool) -> Self {
        Self {
            is_salvaged,
            ..self
        }
    }

    pub fn get(&mut self, pages: &mut dyn ReadPages, uid: Uid) -> Result<Option<Entry>> {
        let key = keys::entry(self.folder, uid);
        // Both are tried before either may interrupt the job, so their pages are loaded together.
        let entry = records::get_near(pages, &mut self.entries, &key);
        if entry.is_err() && self.has_runs {
            _ = self.run(pages, uid);
        }
        (entry?.map(|entry| self.bring_up_to_date(pages, uid, entry))).transpose()
    }

    /// For a UID that a set or an index has named.
    pub fn require(&mut self, pages: &mut dyn ReadPages, uid: Uid) -> Result<Entry> {
        let entry = self.get(pages, uid)?;
        entry.ok_or_else(|| Stop::Broken(format!("UID {} has no entry", uid.0)))
    }

    /// Of a message that exists. Its entry is read only if need be.
    pub fn flags(&mut self, pages: &mut dyn ReadPages, uid: Uid) -> Result<(ModSeq, Flags)> {
        if self.has_runs
            && let (modseq, run) = self.run(pages, uid)?
            && !run.has_keywords_in_entry
        {
            return Ok((modseq, run.flags.clone()));
        }
        self.require(pages, uid).map(|it| (it.modseq, it.flags))
    }

    /// For an entry as it is stored.
    pub fn bring_up_to_date(
        &mut self,
        pages: &mut dyn ReadPages,
        uid: Uid,
        mut entry: Entry,
    ) -> Result<Entry> {
        if !self.has_runs {
            return Ok(entry);
        }
        if self.is_salvaged && unless_damaged(self.run(pages, uid))?.is_none() {
            // It may have been undeleted since.
            entry.flags.system &= !Flags::DELETED;
            entry.modseq = ModSeq::LOST;
            return Ok(entry);
        }
        let (modseq, run) = self.run(pages, uid)?;
        (entry.modseq, entry.flags.system) = (modseq, run.flags.system);
        if !run.has_keywords_in_entry {
            entry.flags.keywords.clone_from(&run.flags.keywords);
        }
        Ok(entry)
    }

    /// For a folder that has runs.
    pub fn chunk(&mut self, pages: &mut dyn ReadPages, number: u32) -> Result<&FlagChunk> {
        let chunk = match self.chunk.take_if(|it| it.0 == number) {
            Some((_, known)) => known,
            None => flag_runs::load(pages, self.entries.tree(), self.folder, number)?,
        };
        Ok(&self.chunk.insert((number, chunk)).1)
    }

    fn run(&mut self, pages: &mut dyn ReadPages, uid: Uid) -> Result<(ModSeq, &RunFlags)> {
        let chunk = self.chunk(pages, FlagChunk::number_of(uid))?;
        let (modseq, index) = chunk.get(uid).ok_or_else(|| no_run(uid))?;
        Ok((modseq, chunk.flags(index)))
    }

    fn passes(
        &mut self,
        pages: &mut Meter<Misses>,
        uid: Uid,
        test: &dyn Fn(&Flags, ModSeq) -> bool,
    ) -> Result<bool> {
        if self.has_runs
            && let (modseq, run) = self.run(pages, uid)?
            && !run.has_keywords_in_entry
        {
            return Ok(test(&run.flags, modseq));
        }
        let entry = self.require(pages, uid)?;
        pages.charge(entry.work());
        Ok(test(&entry.flags, entry.modseq))
    }
}

pub(crate) fn no_run(uid: Uid) -> Stop {
    Stop::Broken(format!("UID {} is in no run of flags", uid.0))
}

impl Mailbox<'_> {
    /// Those of `uids` that exist and pass the test. If that is too much for one job, it also gives
    /// the UID to go on from.
    pub fn matching(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uids: &UidSet,
        test: &dyn Fn(&Flags, ModSeq) -> bool,
    ) -> Result<(UidSet, Option<Uid>)> {
        let present = self.marked_among(pages, folder, Mark::Present, uids)?;
        if present.is_empty() {
            return Ok((present, None));
        }
        let (mut rows, mut misses) = (Rows::new(self.tree()?, folder), Misses::new(pages));
        let pages = &mut Meter::new(&mut misses);
        let (mut found, mut next, mut last_chunk) = (Vec::new(), None, None);
        for uid in present.iter().map(Uid) {
            if pages.is_spent() {
                next = Some(uid);
                break;
            }
            let chunk = FlagChunk::number_of(uid);
            if last_chunk.replace(chunk) != Some(chunk) {
                pages.charge(CHUNK_WORK);
            }
            match unless_missed(rows.passes(pages, uid, test))? {
                Some(passes) => found.extend(passes.then_some(uid.0)),
                None => pages.charge(usize::from(!folder.has_runs)),
            }
        }
        misses.wait()?;
        Ok((UidSet::from_iter(found), next))
    }

    /// Those of `uids` that exist, less some or all that have not changed.
    pub fn maybe_changed(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uids: &UidSet,
        since: ModSeq,
    ) -> Result<UidSet> {
        if since >= folder.highest_modseq {
            return Ok(UidSet::new());
        }
        // The index comes first, so that a few changes cost the same in a folder of any size.
        if since > ModSeq(0) && folder.messages > 0 {
            if folder.has_runs {
                return self.maybe_changed_runs(pages, folder, uids, since);
            }
            let range = ChangeList::Changes.after(folder.id, keys::end_of(since));
            let (mut cursor, mut changed) = (self.tree()?.forward(range), UidSet::new());
            for _ in 0..uids.len().min(MAX_INDEXED_CHANGES) {
                match cursor.next(pages)? {
                    Some((key, _)) => changed.insert(ChangeList::parse(key)?.1.0),
                    None => return Ok(changed & uids),
                };
            }
        }
        self.marked_among(pages, folder, Mark::Present, uids)
    }

    fn maybe_changed_runs(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uids: &UidSet,
        since: ModSeq,
    ) -> Result<UidSet> {
        let [first, last] = [uids.min(), uids.max()].map(Option::unwrap_or_default);
        let (tree, mut changed, mut sifted) = (self.tree()?, UidSet::new(), 0);
        let mut chunks = Chunks::new(tree, folder.id, first..=last);
        while let Some((number, highest)) = chunks.next(pages)? {
            let all = FlagChunk::uids_of(number);
            if highest <= since {
                continue;
            }
            sifted += 1;
            if sifted > MAX_SIFTED_CHUNKS {
                changed.insert_range(all);
                continue;
            }
            let chunk = flag_runs::load(pages, tree, folder.id, number)?;
            changed.extend(all.filter(|&uid| chunk.get(Uid(uid)).is_some_and(|it| it.0 > since)));
        }
        changed &= uids;
        match sifted > MAX_SIFTED_CHUNKS {
            true => self.marked_among(pages, folder, Mark::Present, &changed),
            false => Ok(changed),
        }
    }
}
