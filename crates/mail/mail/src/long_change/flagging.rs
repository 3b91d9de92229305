//! What a STORE does to one chunk of runs. It reads no entry, and edits each distinct set of flags once.

use std::collections::BTreeMap;

use crate::folder::rows::no_run;
use crate::job::Result;
use crate::schema::{Edit, FlagChunk, RunFlags};
use crate::{FlagEdit, ModSeq, Uid};

/// Messages of one chunk that have the same flags, and get the same others.
pub(crate) struct Alike {
    pub uids: Vec<u32>,
    pub old: RunFlags,
    pub new: RunFlags,
}

#[derive(Default)]
pub(crate) struct Flagging {
    pub changed: Vec<Alike>,
    pub conflicts: Vec<u32>,
    /// Beside that of reading the chunk, in the units of a meter.
    pub work: usize,
}

impl Flagging {
    /// `None` if keywords that lie in entries are concerned, before or after.
    pub fn of(
        chunk: &FlagChunk,
        uids: impl Iterator<Item = u32>,
        edit: &Edit,
        unchanged_since: Option<ModSeq>,
    ) -> Result<Option<Self>> {
        let (mut flagging, mut by_flags) = (Self::default(), BTreeMap::<_, Vec<u32>>::new());
        for uid in uids {
            let (modseq, flags) = chunk.get(Uid(uid)).ok_or_else(|| no_run(Uid(uid)))?;
            match conflicts(modseq, unchanged_since) {
                true => flagging.conflicts.push(uid),
                false => by_flags.entry(flags).or_default().push(uid),
            }
        }
        let edits_keywords = edit.kind == FlagEdit::Replace || !edit.flags.keywords.is_empty();
        for (index, uids) in by_flags {
            let old = chunk.flags(index).clone();
            let new = edit.apply(&old.flags).map(|it| RunFlags::of(&it));
            if edits_keywords && new.iter().chain([&old]).any(|it| it.has_keywords_in_entry) {
                return Ok(None);
            }
            flagging.work += edit.work() + old.flags.keywords.len();
            if let Some(RunFlags { flags, .. }) = new {
                let new = RunFlags { flags, ..old };
                flagging.changed.push(Alike { uids, old, new });
            }
        }
        Ok(Some(flagging))
    }
}

pub(crate) fn conflicts(modseq: ModSeq, unchanged_since: Option<ModSeq>) -> bool {
    unchanged_since.is_some_and(|since| modseq > since)
}
