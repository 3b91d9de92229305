//! The flags and MODSEQs of a folder's messages, for one *chunk* of UIDs at a time. Level 3.
//!
//! ```text
//! FlagChunk    version, its distinct flags, then runs of adjacent UIDs that have all in common
//! flags        system bits u8, whether the keywords are in the entries, keywords
//! run          absent UIDs before it, length, index of its flags (each u8), MODSEQ less the last run's
//! ChunkGroup   version, then for each chunk that has messages: its place u8, its highest MODSEQ
//! ```

use std::ops::RangeInclusive;

use super::records::Stored;
use super::rows::{Reader, write};
use super::tagged::{Decoded, Unreadable};
use crate::{Flags, ModSeq, Uid};

/// A chunk is rewritten for each change. With a run for each UID, it has about 500 bytes.
pub(crate) const CHUNK_UIDS: u32 = 128;
pub(crate) const GROUP_CHUNKS: u32 = 128;
/// Longer lists stay in their messages' entries, which bounds a chunk.
const MAX_KEYWORD_BYTES: usize = 128;
/// A chunk is padded with zeros to a multiple of this. Most changes then leave it where it is on its page.
const PADDED_BYTES: usize = 32;
const VERSION: u8 = 1;

/// As much of a message's flags as a run holds.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RunFlags {
    pub flags: Flags,
    /// Then `flags` has none.
    pub has_keywords_in_entry: bool,
}

impl RunFlags {
    pub fn can_hold(flags: &Flags) -> bool {
        flags.keyword_bytes() <= MAX_KEYWORD_BYTES
    }

    pub fn of(flags: &Flags) -> Self {
        let has_keywords_in_entry = !Self::can_hold(flags);
        let keywords = match has_keywords_in_entry {
            true => Vec::new(),
            false => flags.keywords.clone(),
        };
        Self {
            flags: Flags { keywords, ..*flags },
            has_keywords_in_entry,
        }
    }
}

/// Names one of a chunk's distinct flags.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlagsIndex(usize);

pub(crate) struct FlagChunk {
    /// Those that no message has any more are not stored.
    distinct: Vec<RunFlags>,
    messages: Box<[Option<(ModSeq, FlagsIndex)>; CHUNK_UIDS as usize]>,
}

impl Default for FlagChunk {
    fn default() -> Self {
        Self {
            distinct: Vec::new(),
            messages: Box::new([None; _]),
        }
    }
}

/// A UID that is given to these lies in the chunk.
impl FlagChunk {
    pub fn number_of(uid: Uid) -> u32 {
        uid.0 / CHUNK_UIDS
    }

    pub fn uids_of(number: u32) -> RangeInclusive<u32> {
        let first = number.saturating_mul(CHUNK_UIDS);
        first..=first.saturating_add(CHUNK_UIDS - 1)
    }

    pub fn get(&self, uid: Uid) -> Option<(ModSeq, FlagsIndex)> {
        self.messages[(uid.0 % CHUNK_UIDS) as usize]
    }

    pub fn set(&mut self, uid: Uid, state: Option<(ModSeq, FlagsIndex)>) {
        self.messages[(uid.0 % CHUNK_UIDS) as usize] = state;
    }

    pub fn flags(&self, index: FlagsIndex) -> &RunFlags {
        &self.distinct[index.0]
    }

    pub fn index_for(&mut self, flags: RunFlags) -> FlagsIndex {
        let known = self.distinct.iter().position(|it| *it == flags);
        FlagsIndex(known.unwrap_or_else(|| {
            self.distinct.push(flags);
            self.distinct.len() - 1
        }))
    }

    /// `None` if it has no message.
    pub fn highest_modseq(&self) -> Option<ModSeq> {
        self.messages.iter().flatten().map(|it| it.0).max()
    }
}

impl Stored for FlagChunk {
    fn encode(&self, out: &mut Vec<u8>) {
        let (mut used, mut runs) = (Vec::new(), Vec::new());
        let (mut absent, mut last_modseq) = (0, ModSeq(0));
        for run in self.messages.chunk_by(|a, b| a == b) {
            let Some((modseq, flags)) = run[0] else {
                absent = run.len() as u8;
                continue;
            };
            let index = used.iter().position(|&it| it == flags).unwrap_or_else(|| {
                used.push(flags);
                used.len() - 1
            });
            let rise = modseq.0.wrapping_sub(last_modseq.0).cast_signed();
            runs.push((absent, run.len() as u8, index as u8, rise));
            (absent, last_modseq) = (0, modseq);
        }
        let used = used.into_iter().map(|index| self.flags(index));
        let used = used.map(|it| {
            (
                it.flags.system,
                it.has_keywords_in_entry,
                &it.flags.keywords,
            )
        });
        write(out, (VERSION, Vec::from_iter(used), runs));
        out.resize(out.len().next_multiple_of(PADDED_BYTES), 0);
    }

    fn decode(bytes: &[u8]) -> Decoded<Self> {
        let (mut from, mut chunk) = (after_version(bytes)?, Self::default());
        chunk.distinct = from.list(|from| {
            let (system, has_keywords_in_entry, keywords) = from.take()?;
            Ok(RunFlags {
                flags: Flags { system, keywords },
                has_keywords_in_entry,
            })
        })?;
        let (mut end, mut modseq) = (0, ModSeq(0));
        for _ in 0..from.take::<u32>()? {
            let (absent, length, index, rise): (u8, u8, u8, i64) = from.take()?;
            let (start, index) = (end + usize::from(absent), usize::from(index));
            end = start + usize::from(length);
            modseq.0 = modseq.0.wrapping_add_signed(rise);
            match chunk.messages.get_mut(start..end) {
                Some(run) if index < chunk.distinct.len() => {
                    run.fill(Some((modseq, FlagsIndex(index))));
                }
                _ => return Err(Unreadable::Malformed),
            }
        }
        let is_padding = from.0.iter().all(|&byte| byte == 0);
        is_padding.then_some(chunk).ok_or(Unreadable::Malformed)
    }
}

/// The highest MODSEQ of each of [`GROUP_CHUNKS`] chunks, by their places in ascending order. It
/// says where to look for changes.
#[derive(Default)]
pub(crate) struct ChunkGroup(pub Vec<(u8, u64)>);

impl ChunkGroup {
    pub fn set(&mut self, chunk: u32, highest: Option<ModSeq>) {
        let place = (chunk % GROUP_CHUNKS) as u8;
        let replaced = match self.0.binary_search_by_key(&place, |it| it.0) {
            Ok(index) => index..index + 1,
            Err(index) => index..index,
        };
        self.0.splice(replaced, highest.map(|it| (place, it.0)));
    }
}

impl Stored for ChunkGroup {
    fn encode(&self, out: &mut Vec<u8>) {
        write(out, (VERSION, &self.0));
    }

    fn decode(bytes: &[u8]) -> Decoded<Self> {
        let mut from = after_version(bytes)?;
        let chunks: Vec<(u8, u64)> = from.take()?;
        let is_sound = from.0.is_empty()
            && chunks.is_sorted_by(|a, b| a.0 < b.0)
            && chunks
                .last()
                .is_none_or(|it| u32::from(it.0) < GROUP_CHUNKS);
        is_sound
            .then_some(Self(chunks))
            .ok_or(Unreadable::Malformed)
    }
}

fn after_version(bytes: &[u8]) -> Decoded<Reader<'_>> {
    match bytes {
        [VERSION, rest @ ..] => Ok(Reader(rest)),
        [] | [0, ..] => Err(Unreadable::Malformed),
        &[later, ..] => Err(Unreadable::UnknownField(later.into())),
    }
}
