//! Reading and writing a folder's chunks of flags: journal/flags-as-runs.md.
//!
//! In a folder that *has runs*, they alone say what flags and MODSEQ a message has now. Its entry has
//! those that it had when the entry was written, and is right only about a long list of keywords.

use std::ops::RangeInclusive;

use candor_store::{ReadPages, WritePages};
use candor_tree::{Cursor, KeyRange, Tree};

use crate::job::Result;
use crate::schema::{ChunkGroup, FlagChunk, GROUP_CHUNKS, keys, records};
use crate::{FolderId, ModSeq, Uid};

pub(crate) fn load(
    pages: &mut dyn ReadPages,
    tree: Tree,
    folder: FolderId,
    number: u32,
) -> Result<FlagChunk> {
    Ok(records::get(pages, tree, &keys::flag_chunk(folder, number))?.unwrap_or_default())
}

pub(crate) fn save(
    pages: &mut dyn WritePages,
    tree: Tree,
    folder: FolderId,
    (number, chunk): (u32, &FlagChunk),
) -> Result<()> {
    let (key, highest) = (keys::flag_chunk(folder, number), chunk.highest_modseq());
    match highest {
        Some(_) => records::put(pages, tree, &key, chunk)?,
        None => records::delete(pages, tree, &key)?,
    }
    let key = keys::chunk_group(folder, number / GROUP_CHUNKS);
    let mut group: ChunkGroup = records::get(pages, tree, &key)?.unwrap_or_default();
    group.set(number, highest);
    match group.0.is_empty() {
        true => records::delete(pages, tree, &key),
        false => records::put(pages, tree, &key, &group),
    }
}

/// The chunks that have messages in a range of UIDs, in ascending order.
pub(crate) struct Chunks {
    groups: Cursor,
    numbers: RangeInclusive<u32>,
    rest_of_group: std::vec::IntoIter<(u8, u64)>,
    first_of_group: u32,
}

impl Chunks {
    pub fn new(tree: Tree, folder: FolderId, uids: RangeInclusive<u32>) -> Self {
        let [first, last] = [uids.start(), uids.end()].map(|&uid| FlagChunk::number_of(Uid(uid)));
        let [start, end] = [first, last].map(|it| keys::chunk_group(folder, it / GROUP_CHUNKS));
        Self {
            groups: tree.forward(KeyRange::new(&start[..]..=&end[..])),
            numbers: first..=last,
            rest_of_group: Default::default(),
            first_of_group: 0,
        }
    }

    /// A chunk's number and its highest MODSEQ. The chunk itself is not read.
    pub fn next(&mut self, pages: &mut dyn ReadPages) -> Result<Option<(u32, ModSeq)>> {
        loop {
            for (place, highest) in &mut self.rest_of_group {
                let number = self.first_of_group.saturating_add(place.into());
                if self.numbers.contains(&number) {
                    return Ok(Some((number, ModSeq(highest))));
                }
            }
            let Some((key, stored)) = self.groups.next(pages)? else {
                return Ok(None);
            };
            self.first_of_group = keys::parse_chunk(key)?.saturating_mul(GROUP_CHUNKS);
            self.rest_of_group = records::decode::<ChunkGroup>(key, stored)?.0.into_iter();
        }
    }
}

/// The chunks that one edit of a folder has changed, and has not saved yet.
#[derive(Default)]
pub(crate) struct OpenChunks(Vec<(u32, FlagChunk)>);

impl OpenChunks {
    /// A move within a folder works on two. Any more would hide their pages from the job's meter.
    const MOST: usize = 2;

    pub fn open(
        &mut self,
        pages: &mut dyn WritePages,
        tree: Tree,
        folder: FolderId,
        uid: Uid,
    ) -> Result<&mut FlagChunk> {
        let number = FlagChunk::number_of(uid);
        match self.0.iter().position(|it| it.0 == number) {
            Some(index) => self.0.swap(0, index),
            None => {
                self.save_all_but(Self::MOST - 1, pages, tree, folder)?;
                (self.0).insert(0, (number, load(pages, tree, folder, number)?));
            }
        }
        Ok(&mut self.0[0].1)
    }

    pub fn save_all_but(
        &mut self,
        kept: usize,
        pages: &mut dyn WritePages,
        tree: Tree,
        folder: FolderId,
    ) -> Result<()> {
        let mut closed = self.0.drain(kept.min(self.0.len())..);
        closed.try_for_each(|(number, chunk)| save(pages, tree, folder, (number, &chunk)))
    }
}
