//! Reading and changing files behind a store's back.

use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, Disk, FileId, FileKind};
use candor_store::PAGE_BYTES;

use crate::harness::{Node, config, file};

pub const ENVELOPE_BYTES: usize = 44;
const FORMAT_AT: usize = 20;
const LENGTH_AT: usize = 40;

pub const BLOCK: u64 = BLOCK_BYTES as u64;
/// Where the roots with odd numbers lie. Those with even numbers start the file.
pub const ODD_ROOT: u64 = 2 * PAGE_BYTES as u64;

pub fn contents(disk: &dyn Disk, file: FileId) -> Vec<u8> {
    let mut buffer = [Buffer::zeroed(disk.length(file).unwrap() as usize)];
    let present = disk.read(file, 0, &mut buffer).unwrap();
    buffer[0][..present].to_vec()
}

pub fn sealed_length(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes[LENGTH_AT..].first_chunk().unwrap()) as usize
}

/// Gives the envelope at the start of `bytes` the tag and checksum that database 1 would.
pub fn reseal(bytes: &mut [u8]) {
    candor_store::reseal(bytes, config(1).identity);
}

impl Node {
    pub fn contents(&self, kind: FileKind) -> Vec<u8> {
        contents(self.faulty().inner(), self.config().file(kind))
    }

    pub fn all_contents(&self) -> [Vec<u8>; 5] {
        FileKind::ALL.map(|kind| self.contents(kind))
    }

    pub fn truncate(&self, kind: FileKind, length: u64) {
        self.faulty().inner().truncate(file(kind), length);
    }

    pub fn replace(&self, kind: FileKind, bytes: &[u8]) {
        let data = [Arc::new(Buffer::padded(bytes))];
        self.faulty().inner().write(file(kind), 0, &data).unwrap();
        self.truncate(kind, bytes.len() as u64);
    }

    pub fn flip_bit(&self, kind: FileKind, offset: u64) {
        self.faulty().flip_bit_at(file(kind), offset).unwrap();
        assert!(self.harmed_files().contains(&kind));
    }

    /// Makes the thing at `offset` what a later program might have written: a true envelope of
    /// format 4, around a body that means nothing in format 3.
    pub fn upgrade_format(&self, kind: FileKind, offset: u64) {
        let mut bytes = self.contents(kind);
        let thing = &mut bytes[offset as usize..];
        let length = sealed_length(thing);
        thing[FORMAT_AT] = 4;
        thing[ENVELOPE_BYTES..length].fill(0xA5);
        reseal(thing);
        self.replace(kind, &bytes);
    }
}
