//! The keys of an account's tree. Numbers are big-endian, so that keys sort as the numbers do.
//!
//! What every request needs comes first, and so shares the first leaf however large the mailbox is.
//!
//! ```text
//! key                                value
//! 0                                  Header
//! 1, name                            FolderId
//! 2, folder u32                      FolderState
//! 3, folder u32, mark u8, chunk u32  the UIDs of one chunk that have the mark
//! 4, folder u32                      keywords that have been used
//! 5, folder u32, modseq u64, 0 u32   runs of UIDs that were expunged
//! 6, 0 or 1                          a long change's intent, and how far it has got
//! 7, folder u32, modseq u64, uid u32 (empty) each message, by its last change
//! 8, folder u32, uid u32             Entry
//! 9, stored id u64, 0                StoredMessage
//! 9, stored id u64, 1 or 2, ...      large values: its structure, and its last piece
//! 10, upload id, 0                   how many stored messages use the upload
//! 10, upload id, 1, ...              large value: the uploaded pieces
//! 255, key, ...                      large value: a record that has spilled
//! ```

use std::ops::Bound;

use candor_tree::KeyRange;

use super::marks::Mark;
use super::records::SPILLED;
use super::stored::StoredId;
use super::{Result, Stop};
use crate::{FolderId, ModSeq, Uid, UploadId};

pub(super) const HEADER: &[u8] = &[0];
const NAME: u8 = 1;
const FOLDER: u8 = 2;
const MARKS: u8 = 3;
const KEYWORDS: u8 = 4;
pub(super) const INTENT: &[u8] = &[6, 0];
pub(super) const ADVANCE: &[u8] = &[6, 1];
const ENTRY: u8 = 8;
const STORED: u8 = 9;
const UPLOAD: u8 = 10;

/// The two lists of a folder that are in the order of its changes.
#[derive(Clone, Copy)]
pub(super) enum History {
    Expunges = 5,
    Changes = 7,
}

#[derive(Clone, Copy)]
pub(super) enum Part {
    Record = 0,
    Structure = 1,
    LastPiece = 2,
}

fn of_folder(tag: u8, folder: FolderId, rest: &[&[u8]]) -> Vec<u8> {
    let mut key = Vec::with_capacity(17);
    key.push(tag);
    key.extend(folder.0.to_be_bytes());
    rest.iter().for_each(|part| key.extend(*part));
    key
}

fn tail<const BYTES: usize>(key: &[u8]) -> Result<(&[u8], [u8; BYTES])> {
    let (rest, last) =
        (key.split_last_chunk()).ok_or_else(|| Stop::broken("a key is cut short"))?;
    Ok((rest, *last))
}

pub(super) fn name(name: &str) -> Vec<u8> {
    [&[NAME], name.as_bytes()].concat()
}

pub(super) fn names_after(after: &str) -> KeyRange {
    let (start, end) = (name(after), [NAME + 1]);
    KeyRange::new((Bound::Excluded(&start[..]), Bound::Excluded(&end[..])))
}

pub(super) fn parse_name(key: &[u8]) -> Result<&str> {
    let name = key.get(1..).and_then(|name| str::from_utf8(name).ok());
    name.ok_or_else(|| Stop::broken("a folder's name is not UTF-8"))
}

pub(super) fn folder(folder: FolderId) -> Vec<u8> {
    of_folder(FOLDER, folder, &[])
}

pub(super) fn marks(folder: FolderId, mark: Mark, chunk: u32) -> Vec<u8> {
    of_folder(MARKS, folder, &[&[mark as u8], &chunk.to_be_bytes()])
}

pub(super) fn parse_chunk(key: &[u8]) -> Result<u32> {
    Ok(u32::from_be_bytes(tail(key)?.1))
}

pub(super) fn keywords(folder: FolderId) -> Vec<u8> {
    of_folder(KEYWORDS, folder, &[])
}

impl History {
    pub fn key(self, folder: FolderId, modseq: ModSeq, uid: Uid) -> Vec<u8> {
        let rest = [&modseq.0.to_be_bytes()[..], &uid.0.to_be_bytes()];
        of_folder(self as u8, folder, &rest)
    }

    pub fn after(self, folder: FolderId, (modseq, uid): (ModSeq, Uid)) -> KeyRange {
        let start = self.key(folder, modseq, uid);
        let end = self.key(folder, ModSeq(u64::MAX), Uid(u32::MAX));
        KeyRange::new((Bound::Excluded(&start[..]), Bound::Included(&end[..])))
    }

    pub fn parse(key: &[u8]) -> Result<(ModSeq, Uid)> {
        let (rest, uid) = tail(key)?;
        let modseq = u64::from_be_bytes(tail(rest)?.1);
        Ok((ModSeq(modseq), Uid(u32::from_be_bytes(uid))))
    }
}

/// The place in a [`History`] after all that happened at `modseq`. No message has this UID.
pub(super) fn end_of(modseq: ModSeq) -> (ModSeq, Uid) {
    (modseq, Uid(u32::MAX))
}

pub(super) fn entry(folder: FolderId, uid: Uid) -> Vec<u8> {
    of_folder(ENTRY, folder, &[&uid.0.to_be_bytes()])
}

pub(super) fn stored(id: StoredId, part: Part) -> Vec<u8> {
    [&[STORED], &id.0.to_be_bytes()[..], &[part as u8]].concat()
}

pub(super) fn upload_users(id: UploadId) -> Vec<u8> {
    [&[UPLOAD], &id.0[..], &[0]].concat()
}

pub(super) fn upload(id: UploadId) -> Vec<u8> {
    [&[UPLOAD], &id.0[..], &[1]].concat()
}

/// No chunk of a large value has a key as low as this one.
pub(super) fn is_below_values(key: &[u8]) -> bool {
    key < [STORED].as_slice()
}

/// If the key is that of a chunk, the key of its large value.
pub(super) fn value_of(key: &[u8]) -> Option<&[u8]> {
    let (value, _offset) = key.split_last_chunk::<8>()?;
    match (*value.first()?, value.len()) {
        (STORED, 10) | (UPLOAD, 18) | (SPILLED, _) => Some(value),
        _ => None,
    }
}
