//! A backing file, and the changes to it that no sync has made safe yet.
//!
//! Changes go to the backing file at once, and remember what they replaced. A loss takes them all
//! back, and then does some of them again.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rand::RngExt;
use rustix::fs::{SeekFrom, seek};
use serde::Deserialize;

use crate::rules::Dice;

const SECTOR_BYTES: usize = 512;
/// Beyond this the oldest changes become safe by themselves, as they do in any cache.
const MOST_UNSYNCED_BYTES: usize = 128 << 20;
const MOST_OLD_SECTORS: usize = 1 << 16;

/// What becomes of the changes that were not safe.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Survivors {
    /// Each is kept, dropped or torn.
    Random,
    None,
}

struct Change {
    offset: u64,
    old: Vec<u8>,
    old_length: u64,
    /// Without bytes, the file was given `offset` as its length.
    new: Option<Vec<u8>>,
}

impl Change {
    /// One byte shows whether a file ends at a place.
    fn place(&self) -> Range<u64> {
        self.offset..self.offset + self.new.as_ref().map_or(1, Vec::len) as u64
    }

    fn bytes_held(&self) -> usize {
        size_of::<Self>() + self.old.len() + self.new.as_ref().map_or(0, Vec::len)
    }
}

pub struct CachedFile {
    pub backing: File,
    unsynced: VecDeque<Change>,
    unsynced_bytes: usize,
    /// What sectors held before their last write, by offset.
    old_sectors: BTreeMap<u64, Vec<u8>>,
    /// What was preallocated, which the backing file has as holes.
    reserved: Vec<Range<u64>>,
}

impl CachedFile {
    pub fn new(backing: File) -> Self {
        Self {
            backing,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            old_sectors: BTreeMap::new(),
            reserved: Vec::new(),
        }
    }

    pub fn length(&self) -> io::Result<u64> {
        Ok(self.backing.metadata()?.len())
    }

    /// Stops at the end of the file.
    pub fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let left = self.length()?.saturating_sub(offset);
        let mut bytes = vec![0; left.min(length as u64) as usize];
        self.backing.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn write(&mut self, offset: u64, bytes: Vec<u8>) -> io::Result<()> {
        let (old, old_length) = (self.read(offset, bytes.len())?, self.length()?);
        self.backing.write_all_at(&bytes, offset)?;
        self.remember(Change {
            offset,
            old,
            old_length,
            new: Some(bytes),
        });
        Ok(())
    }

    pub fn resize(&mut self, length: u64) -> io::Result<()> {
        let (old, old_length) = (self.read(length, MOST_UNSYNCED_BYTES)?, self.length()?);
        self.backing.set_len(length)?;
        self.reserved.retain(|range| range.end <= length);
        self.remember(Change {
            offset: length,
            old,
            old_length,
            new: None,
        });
        Ok(())
    }

    fn remember(&mut self, change: Change) {
        self.unsynced_bytes += change.bytes_held();
        self.unsynced.push_back(change);
        while self.unsynced_bytes > MOST_UNSYNCED_BYTES
            && let Some(oldest) = self.unsynced.pop_front()
        {
            self.unsynced_bytes -= oldest.bytes_held();
        }
    }

    pub fn reserve(&mut self, bytes: Range<u64>) {
        match self.reserved.last_mut() {
            Some(last) if last.end == bytes.start => last.end = bytes.end,
            _ => self.reserved.push(bytes),
        }
    }

    pub fn needs_space(&self, bytes: &Range<u64>) -> bool {
        // Seeking fails beyond the end of the file, where everything is a hole.
        let hole = seek(&self.backing, SeekFrom::Hole(bytes.start)).unwrap_or(bytes.start);
        let reserved = |range: &Range<u64>| range.start <= hole && bytes.end <= range.end;
        hole < bytes.end && !self.reserved.iter().any(reserved)
    }

    pub fn unsynced_places(&self) -> impl Iterator<Item = Range<u64>> {
        self.unsynced.iter().map(Change::place)
    }

    /// Makes the changes at the chosen places safe.
    pub fn sync(&mut self, chosen: impl Fn(Range<u64>) -> bool) {
        self.take_unsynced(chosen);
    }

    fn take_unsynced(&mut self, chosen: impl Fn(Range<u64>) -> bool) -> VecDeque<Change> {
        let taken;
        (taken, self.unsynced) = (self.unsynced.drain(..)).partition(|it| chosen(it.place()));
        self.unsynced_bytes = self.unsynced.iter().map(Change::bytes_held).sum();
        taken
    }

    /// Returns those of the chosen places that no longer read as they did.
    pub fn lose_unsynced(
        &mut self,
        chosen: impl Fn(Range<u64>) -> bool,
        survivors: Survivors,
        dice: &mut Dice,
    ) -> io::Result<Vec<Range<u64>>> {
        let changes = self.take_unsynced(chosen);
        let look = |change: &Change| self.read(change.offset, change.place().count());
        let before = changes.iter().map(look).collect::<io::Result<Vec<_>>>()?;
        for change in changes.iter().rev() {
            self.backing.write_all_at(&change.old, change.offset)?;
            self.backing.set_len(change.old_length)?;
        }
        if survivors == Survivors::Random {
            for change in &changes {
                self.redo_or_not(change, dice)?;
            }
        }
        let mut lost = Vec::new();
        for (change, before) in changes.iter().zip(before) {
            if look(change)? != before {
                lost.push(change.offset..change.offset + before.len() as u64);
            }
        }
        Ok(lost)
    }

    fn redo_or_not(&self, change: &Change, dice: &mut Dice) -> io::Result<()> {
        match (&change.new, dice.random_range(0..3)) {
            (_, 0) => Ok(()),
            (None, _) => self.backing.set_len(change.offset),
            (Some(new), 1) => self.backing.write_all_at(new, change.offset),
            (Some(new), _) => {
                let old = self.read(change.offset, new.len())?;
                let torn = tear(change.offset, &old, new, dice);
                self.backing.write_all_at(&torn, change.offset)
            }
        }
    }

    /// Notes what a write is about to replace, for `read_stale`.
    pub fn keep_old(&mut self, offset: u64, new: &[u8]) -> io::Result<()> {
        let mut old = self.read(offset, new.len())?;
        old.resize(new.len(), 0);
        for (at, sector) in (offset..)
            .step_by(SECTOR_BYTES)
            .zip(old.chunks(SECTOR_BYTES))
        {
            if self.old_sectors.len() >= MOST_OLD_SECTORS {
                self.old_sectors.pop_first();
            }
            self.old_sectors.insert(at, sector.to_vec());
        }
        Ok(())
    }

    pub fn has_old(&self, bytes: Range<u64>) -> bool {
        self.old_sectors.range(bytes).next().is_some()
    }

    /// Puts the old sectors into what was read, and forgets them.
    pub fn read_stale(&mut self, offset: u64, bytes: &mut [u8]) {
        let range = offset..offset + bytes.len() as u64;
        for (at, sector) in self.old_sectors.extract_if(range, |_, _| true) {
            for (byte, old) in bytes[(at - offset) as usize..].iter_mut().zip(sector) {
                *byte = old;
            }
        }
    }
}

/// A write of which either the first sectors landed, or any of them.
pub fn tear(offset: u64, old: &[u8], new: &[u8], dice: &mut Dice) -> Vec<u8> {
    let mut torn = old.to_vec();
    torn.resize(new.len(), 0);
    let cut = dice
        .random::<bool>()
        .then(|| dice.random_range(0..=new.len()));
    let mut start = 0;
    while start < new.len() {
        let into_sector = (offset as usize + start) % SECTOR_BYTES;
        let end = new.len().min(start + SECTOR_BYTES - into_sector);
        if cut.map_or_else(|| dice.random(), |cut| end <= cut) {
            torn[start..end].copy_from_slice(&new[start..end]);
        }
        start = end;
    }
    torn
}
