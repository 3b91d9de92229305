//! The pages, records, map frames and roots of one copy, and how a forger keeps them in agreement.

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_disk::{FileKind, MemoryDisk};
use candor_store::{Config, LogPoint, Record};
use memchr::memmem;
use twox_hash::XxHash3_64;

use super::files;
use super::sealed::{self, CHECKSUM, ENVELOPE_BYTES, LENGTH};
use crate::edit::Edit;
use crate::script::encode;

const RECORD_DIGEST: std::ops::Range<usize> = 64..72;
/// Longer runs of frames are all alike.
const FRAMES_OF_INTEREST: usize = 5;

/// The start of a map frame: the hash before it, its spans, and the point that it reaches.
type Frame = ([u8; 16], Vec<(u32, u16, u64)>, Option<LogPoint>);

#[derive(Clone)]
pub struct Thing {
    pub file: FileKind,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl Thing {
    /// A checksum is only ever named by things that come later in this order.
    pub fn all(disk: &MemoryDisk, config: &Config) -> Vec<Self> {
        Self::in_files(FileKind::ALL, disk, config)
    }

    pub fn in_files(
        kinds: impl IntoIterator<Item = FileKind>,
        disk: &MemoryDisk,
        config: &Config,
    ) -> Vec<Self> {
        let mut things = Vec::new();
        for file in kinds {
            let bytes = files::contents(disk, config.file(file));
            let mut ranges = sealed::find_all(&bytes);
            if matches!(file, FileKind::MapA | FileKind::MapB) {
                ranges.truncate(FRAMES_OF_INTEREST);
            }
            things.extend(ranges.into_iter().map(|range| Self {
                file,
                offset: range.start as u64,
                bytes: bytes[range].to_vec(),
            }));
        }
        things
    }

    /// Pages and records lie side by side, so only the others can change their length.
    pub fn edit(&mut self, edit: &Edit) {
        if matches!(self.file, FileKind::Pages | FileKind::Log) {
            return edit.apply_within(&mut self.bytes);
        }
        let mut body = self.bytes.split_off(ENVELOPE_BYTES);
        edit.apply(&mut body);
        self.bytes.extend(body);
        self.note_length();
    }

    fn substitute(&mut self, old: &[u8], new: &[u8]) {
        if let Some(at) = memmem::find(&self.bytes[ENVELOPE_BYTES..], old) {
            let at = ENVELOPE_BYTES + at;
            self.bytes.splice(at..at + old.len(), new.iter().copied());
            self.note_length();
        }
    }

    fn note_length(&mut self) {
        let length = self.bytes.len() as u32;
        self.bytes[LENGTH].copy_from_slice(&length.to_le_bytes());
    }

    pub fn write(&self, disk: &MemoryDisk, config: &Config) {
        files::write(disk, config.file(self.file), self.offset, &self.bytes);
    }
}

/// Seals the things that differ from `before`, and all that name their checksums.
pub fn reseal(things: &mut [Thing], before: &[Thing]) {
    let mut renamed = Vec::<(&[u8], Vec<u8>)>::new();
    for (thing, before) in things.iter_mut().zip(before) {
        for (old, new) in &renamed {
            sealed::replace(&mut thing.bytes[CHECKSUM.end..], old, new);
        }
        if thing.bytes != before.bytes {
            sealed::reseal(&mut thing.bytes);
            renamed.push((&before.bytes[CHECKSUM], thing.bytes[CHECKSUM].to_vec()));
        }
    }
}

/// Takes those fingerprints out of the map, so that forged pages pass in their place.
pub fn forget_fingerprints(disk: &MemoryDisk, config: &Config, fingerprints: &[[u8; 4]]) {
    let files = [FileKind::MapA, FileKind::MapB, FileKind::Root];
    let before = Thing::in_files(files, disk, config);
    let mut things = before.clone();
    for frame in things.iter_mut().filter(|it| it.file != FileKind::Root) {
        for fingerprint in fingerprints {
            sealed::replace(&mut frame.bytes[ENVELOPE_BYTES..], fingerprint, &[0; 4]);
        }
    }
    reseal(&mut things, &before);
    things.iter().for_each(|it| it.write(disk, config));
}

/// Gives the frames of the map in `file`, the roots, and the records after them the digests that
/// they should have. It stops at the first that makes no sense.
pub fn mend_digests(things: &mut [Thing], file: FileKind, config: &Config) -> Option<()> {
    let (mut versions, mut checkpoint) = (BTreeMap::new(), 0);
    for index in 0..things.len() {
        if things[index].file != file {
            continue;
        }
        let (_, spans, point): Frame =
            postcard::from_bytes(&things[index].bytes[ENVELOPE_BYTES..]).ok()?;
        let mut end = 0u32;
        for (gap, pages, version) in spans {
            let first = end.checked_add(gap)?;
            end = first.checked_add(pages.into())?;
            versions.extend((first..end).map(|page| (page, version)));
        }
        let point = point?;
        checkpoint = point.position.0;
        let (old, new) = (encode(&point.digest), encode(&digest(&versions)));
        things[index].substitute(&old, &new);
        for root in things.iter_mut().filter(|it| it.file == FileKind::Root) {
            root.substitute(&old, &new);
        }
    }
    for thing in things
        .iter_mut()
        .filter(|it| it.file == FileKind::Log && it.offset >= checkpoint)
    {
        let mut bytes = thing.bytes.clone();
        sealed::reseal(&mut bytes);
        let record = Record::take(&mut Bytes::from(bytes), config.identity).ok()?;
        versions.extend(record.pages().map(|page| (page.0, record.position().0)));
        thing.bytes[RECORD_DIGEST].copy_from_slice(&digest(&versions).to_le_bytes());
    }
    Some(())
}

fn digest(versions: &BTreeMap<u32, u64>) -> u64 {
    let written = versions.iter().filter(|&(_, &version)| version != 0);
    let entries = written.map(|(&page, &version)| u128::from(page) << 64 | u128::from(version));
    entries
        .map(|entry| XxHash3_64::oneshot(&entry.to_le_bytes()))
        .fold(0, u64::wrapping_add)
}
