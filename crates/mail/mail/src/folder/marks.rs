//! A folder's sets of present, unseen and deleted UIDs.
//!
//! A set is cut into chunks of [`CHUNK_UIDS`], and a chunk without members need not be stored. A chunk is
//! the *edges* at which membership changes, as little-endian u16s. One with too many is a plain
//! bitmap instead, known by its length. So one message changes a few bytes of one chunk.

use std::ops::RangeInclusive;

use candor_store::{ReadPages, WritePages};
use candor_tree::{KeyRange, Tree};

use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::schema::{FolderState, keys};
use crate::{Flags, Uid, UidSet};

pub(crate) const ALL: RangeInclusive<u32> = 0..=u32::MAX;
const CHUNK_UIDS: u32 = 8192;
const BITMAP_BYTES: usize = CHUNK_UIDS as usize / 8;
const MAX_EDGES: usize = BITMAP_BYTES / 4;

type Bitmap = [u8; BITMAP_BYTES];

#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Present = 0,
    Unseen = 1,
    Deleted = 2,
}

impl Mark {
    pub const EACH: [Self; 3] = [Self::Present, Self::Unseen, Self::Deleted];

    pub fn applies_to(self, flags: &Flags) -> bool {
        match self {
            Self::Present => true,
            Self::Unseen => !flags.has(Flags::SEEN),
            Self::Deleted => flags.has(Flags::DELETED),
        }
    }

    pub fn count(self, folder: &mut FolderState) -> &mut u64 {
        match self {
            Self::Present => &mut folder.messages,
            Self::Unseen => &mut folder.unseen,
            Self::Deleted => &mut folder.deleted,
        }
    }
}

impl Mailbox<'_> {
    pub fn marked(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        mark: Mark,
        within: RangeInclusive<u32>,
    ) -> Result<UidSet> {
        self.read_marks(pages, *folder, mark, within, usize::MAX)
    }

    pub fn marked_among(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        mark: Mark,
        uids: &UidSet,
    ) -> Result<UidSet> {
        match uids.min().zip(uids.max()) {
            Some((first, last)) => Ok(self.marked(pages, folder, mark, first..=last)? & uids),
            None => Ok(UidSet::new()),
        }
    }

    pub fn first_marked(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        mark: Mark,
    ) -> Result<Option<Uid>> {
        let first_chunk = self.read_marks(pages, *folder, mark, ALL, 1)?;
        Ok(first_chunk.min().map(Uid))
    }

    fn read_marks(
        &self,
        pages: &mut dyn ReadPages,
        mut folder: FolderState,
        mark: Mark,
        within: RangeInclusive<u32>,
        max_chunks: usize,
    ) -> Result<UidSet> {
        let mut uids = UidSet::new();
        let (first, last) = within.into_inner();
        if *mark.count(&mut folder) == 0 || first >= folder.uid_next.0 {
            return Ok(uids);
        }
        let [start, end] = [first, last].map(|uid| keys::marks(folder.id, mark, uid / CHUNK_UIDS));
        let mut cursor = self.tree()?.forward(KeyRange::new(&start[..]..=&end[..]));
        if max_chunks == usize::MAX {
            cursor = cursor.exhaustive();
        }
        let mut span = Span::default();
        let mut chunks_left = max_chunks;
        while chunks_left > 0
            && let Some((key, stored)) = cursor.next(pages)?
        {
            chunks_left -= usize::from(!stored.is_empty());
            let base = keys::parse_chunk(key)?.checked_mul(CHUNK_UIDS);
            let base = base.ok_or_else(malformed)?;
            if stored.len() == BITMAP_BYTES {
                span.add(&mut uids, base, stored);
                continue;
            }
            for run in runs(stored) {
                let (first, last) = run?.into_inner();
                uids.insert_range(base + first..=base + last);
            }
        }
        span.empty_into(&mut uids);
        uids.remove_range(..first);
        if let Some(beyond) = last.checked_add(1).filter(|&uid| uid < folder.uid_next.0) {
            uids.remove_range(beyond..folder.uid_next.0);
        }
        Ok(uids)
    }
}

/// Adds those of the UIDs that are not in the set, and removes those that are.
pub(crate) fn flip(
    pages: &mut dyn WritePages,
    tree: Tree,
    folder: &FolderState,
    mark: Mark,
    uids: &mut [u32],
) -> Result<()> {
    uids.sort_unstable();
    for uids in uids.chunk_by(|a, b| a / CHUNK_UIDS == b / CHUNK_UIDS) {
        let chunk = uids[0] / CHUNK_UIDS;
        let key = keys::marks(folder.id, mark, chunk);
        // The next arrival needs it again, and deleting it would take a read beyond the tree's head.
        let is_kept = folder.has_runs
            && matches!(mark, Mark::Unseen)
            && chunk == folder.uid_next.0 / CHUNK_UIDS;
        let mut bitmap = decode(tree.get(pages, &key)?.unwrap_or_default())?;
        for bit in uids.iter().map(|uid| (uid % CHUNK_UIDS) as usize) {
            bitmap[bit / 8] ^= 1 << (bit % 8);
        }
        match encode(&bitmap).as_slice() {
            [] if !is_kept => _ = tree.delete(pages, &key)?,
            stored => tree.put(pages, &key, stored)?,
        }
    }
    Ok(())
}

/// Gathers the bitmaps that share one of roaring's containers. It can copy a container's worth as
/// it is, but would take each of them apart into its members.
#[derive(Default)]
struct Span {
    base: u32,
    bits: Vec<u8>,
}

impl Span {
    const UIDS: u32 = 1 << 16;

    /// In ascending order of `base`.
    fn add(&mut self, uids: &mut UidSet, base: u32, bitmap: &[u8]) {
        let offset = base % Self::UIDS;
        if base - offset != self.base {
            self.empty_into(uids);
            self.base = base - offset;
        }
        self.bits.resize(offset as usize / 8, 0);
        self.bits.extend_from_slice(bitmap);
    }

    /// From exactly 4,096 bits, roaring 0.11 builds a set that it cannot compare or serialize
    /// rightly. Smaller parts avoid that, but are slower.
    fn empty_into(&mut self, uids: &mut UidSet) {
        let words = self
            .bits
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u64::from_le_bytes);
        let part_bytes = match words.map(u64::count_ones).sum() {
            4096_u32 => BITMAP_BYTES / 4,
            _ => Self::UIDS as usize / 8,
        };
        for (part, offset) in (self.bits.chunks(part_bytes)).zip((0..).step_by(part_bytes * 8)) {
            *uids |= UidSet::from_lsb0_bytes(self.base + offset, part);
        }
        self.bits.clear();
    }
}

fn malformed() -> Stop {
    Stop::broken("a set of UIDs is malformed")
}

fn runs(edges: &[u8]) -> impl Iterator<Item = Result<RangeInclusive<u32>>> {
    edges.chunks(4).map(|pair| {
        let &[a, b, c, d] = pair else {
            return Err(malformed());
        };
        let [start, end] = [[a, b], [c, d]].map(|edge| u32::from(u16::from_le_bytes(edge)));
        let is_sound = start < end && end <= CHUNK_UIDS;
        is_sound.then(|| start..=end - 1).ok_or_else(malformed)
    })
}

fn decode(stored: &[u8]) -> Result<Bitmap> {
    if let Ok(bitmap) = stored.try_into() {
        return Ok(bitmap);
    }
    let mut bitmap = [0; BITMAP_BYTES];
    for run in runs(stored) {
        let (first, last) = run?.into_inner();
        let (head, tail) = (u8::MAX << (first % 8), u8::MAX >> (7 - last % 8));
        match &mut bitmap[first as usize / 8..=last as usize / 8] {
            [first, between @ .., last] => {
                *first |= head;
                between.fill(u8::MAX);
                *last |= tail;
            }
            only => only[0] |= head & tail,
        }
    }
    Ok(bitmap)
}

fn encode(bitmap: &Bitmap) -> Vec<u8> {
    let words = bitmap.as_chunks().0.iter().copied().map(u64::from_le_bytes);
    let (mut stored, mut carry) = (Vec::new(), 0);
    // One more word closes a run that reaches the end of the chunk.
    for (word, base) in words.chain([0]).zip((0u16..).step_by(64)) {
        let mut edges = word ^ (word << 1 | carry);
        carry = word >> 63;
        while edges != 0 {
            stored.extend((base + edges.trailing_zeros() as u16).to_le_bytes());
            edges &= edges - 1;
        }
        if stored.len() > MAX_EDGES * size_of::<u16>() {
            return bitmap.to_vec();
        }
    }
    stored
}
