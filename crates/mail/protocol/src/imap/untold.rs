//! Changes of flags that a session has heard of, and its client has not.

use std::collections::BTreeMap;

use candor_mail::{Flags, ModSeq, Uid};

/// With its share of the map.
const ENTRY_BYTES: usize = 64;
/// A `String`, and the least that an allocator gives out.
const KEYWORD_OVERHEAD_BYTES: usize = 40;

/// Short keywords take over ten times as much memory as they do in a reply.
pub fn keywords_bytes(flags: &Flags) -> usize {
    let keywords = flags.keywords.iter();
    keywords.map(|it| KEYWORD_OVERHEAD_BYTES + it.len()).sum()
}

/// Holds the latest change of each message.
#[derive(Default)]
pub struct UntoldFlags {
    changes: BTreeMap<Uid, (ModSeq, Flags)>,
    keywords_bytes: usize,
}

impl UntoldFlags {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        ENTRY_BYTES * self.changes.len() + self.keywords_bytes
    }

    pub fn get(&self, uid: Uid) -> Option<&(ModSeq, Flags)> {
        self.changes.get(&uid)
    }

    pub fn insert(&mut self, uid: Uid, modseq: ModSeq, flags: Flags) {
        self.keywords_bytes += keywords_bytes(&flags);
        if let Some((_, earlier)) = self.changes.insert(uid, (modseq, flags)) {
            self.keywords_bytes -= keywords_bytes(&earlier);
        }
    }

    pub fn remove(&mut self, uid: Uid) {
        if let Some((_, flags)) = self.changes.remove(&uid) {
            self.keywords_bytes -= keywords_bytes(&flags);
        }
    }

    pub fn pop_first(&mut self) -> Option<(Uid, ModSeq, Flags)> {
        let (uid, (modseq, flags)) = self.changes.pop_first()?;
        self.keywords_bytes -= keywords_bytes(&flags);
        Some((uid, modseq, flags))
    }
}
