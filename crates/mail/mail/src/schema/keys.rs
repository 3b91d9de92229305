//! The keys of an account's tree. Numbers are big-endian, so that keys sort as the numbers do.
//!
//! What every request needs comes first, and so shares the first leaf however large the mailbox is.
//!
//! ```text
//! key                                value
//! 0                                  Header
//! 0, 1                               Stream: of the tails that share pages
//! 1, name                            Named
//! 2, folder u32                      FolderState
//! 3, folder u32, mark u8, chunk u32  the UIDs of one chunk that have the mark
//! 4, folder u32                      keywords that have been used
//! 5, folder u32, modseq u64, 0 u32   runs of UIDs that were expunged
//! 6, 0 or 1                          a long change's intent, and how far it has got
//! 6, 2, folder u32, group u32        ChunkGroup
//! 6, 3, folder u32, chunk u32        FlagChunk
//! 6, 4                               Holding: the folders of the long change
//! 6, 5 or 6                          like 6, 0 or 1, of a batch that goes on beside it
//! 6, 9, chunk u64                    the copies of stored messages, a byte for each
//! 7, folder u32, modseq u64, uid u32 (empty) each message by its last change, unless there are runs
//! 8, folder u32, uid u32             Entry
//! 9, stored id u64, 0                StoredMessage
//! 9, stored id u64, 1 or 2, ...      large values: its structure, and its last piece
//! 10, upload id, 0                   how many stored messages use the upload
//! 10, upload id, 1, ...              large value: the uploaded pieces
//! 11, 0, page u64, 0                 PageUsers
//! 11, 0, page u64, 1, ...            large value: one page of that stream
//! 11, 1, offset u64                  Fragment: a gap in it
//! 12, name                           (empty) a subscription
//! 20                                 Scripts
//! 20, name                           a script
//! 21, sending id                     what has become of a redirect or a vacation response
//! 22, sending id                     a redirect in the outbox
//! 23, part u32                       the UIDLs of a former POP3 server
//! 30                                 what the account remembers of transfers
//! 31, hash of a name u64             the highest UIDVALIDITY that has left that name
//! 32, timeline u32, folder u32       StandIn: the folder that a restore has made for that one
//! 33, hash of a message              a note that `database put-back` has put it back: timeline << 32 | folder
//! 34, UIDVALIDITY u32, ...           what has been shown under it: see `transfer::validity_keys`
//! 40, due u64, folder, uid, stored   Hidden: an entry that a transfer has taken out, a legal hold has kept, or that is withdrawn
//! 41                                 Arrivals: when mail came into Trash and Junk
//! 42, folder u32                     a note that mail has expired from it
//! 255, key, ...                      large value: a record that has spilled
//! ```

use std::ops::Bound;

use candor_store::Epoch;
use candor_tree::{Key, KeyRange, join};

use crate::folder::marks::Mark;
use crate::job::{Result, Stop};
use crate::schema::records::SPILLED;
use crate::schema::{StoredId, summaries, tails};
use crate::{FolderId, ModSeq, PastEvent, SEPARATOR, SendingId, Uid, UploadId};

pub(crate) const HEADER: &[u8] = &[0];
const FOLDER: u8 = 2;
const MARKS: u8 = 3;
const KEYWORDS: u8 = 4;
pub(crate) const INTENT: &[u8] = &[6, 0];
pub(crate) const ADVANCE: &[u8] = &[6, 1];
const CHUNK_GROUP: &[u8] = &[6, 2];
const FLAG_CHUNK: &[u8] = &[6, 3];
pub(crate) const HOLDING: &[u8] = &[6, 4];
pub(crate) const SECOND_INTENT: &[u8] = &[6, 5];
pub(crate) const SECOND_ADVANCE: &[u8] = &[6, 6];
const COPY_COUNTS: &[u8] = &[6, 9];
pub(crate) const COPY_CHUNK_IDS: u64 = 256;
const ENTRY: u8 = 8;
const STORED: u8 = 9;
const UPLOAD: u8 = 10;
/// Where the entries begin, and where the stored messages that follow them end.
pub(crate) const ENTRIES_AND_STORED: (&[u8], &[u8]) = (&[ENTRY], &[STORED + 1]);
/// Keys that start lower are put in the tree's head, if it has one: all that a delivery or a STORE writes.
pub(crate) const HEAD_BOUND: u8 = 12;
pub(crate) const SCRIPTS: &[u8] = &[20];
const SENDING: u8 = 21;
pub(crate) const OUTBOX: u8 = 22;
const UIDLS: u8 = 23;
pub(crate) const PAST_TRANSFERS: &[u8] = &[30];
pub(crate) const VACATED: u8 = 31;
pub(crate) const VALIDITIES: u8 = 34;
const STAND_IN: u8 = 32;
const PUT_BACK: u8 = 33;
pub(crate) const HIDDEN: u8 = 40;
pub(crate) const ARRIVALS: &[u8] = &[41];
const EXPIRY: u8 = 42;
/// What the keys of all uploads start with.
pub(crate) const UPLOADS: &[u8] = &[UPLOAD];

/// In their keys the separator is the lowest byte, so a name's descendants follow it directly.
#[derive(Clone, Copy)]
pub(crate) enum NameList {
    Folders = 1,
    Subscriptions = 12,
}

/// The two lists of a folder that are in the order of its changes.
#[derive(Clone, Copy)]
pub(crate) enum ChangeList {
    Expunges = 5,
    Changes = 7,
}

#[derive(Clone, Copy)]
pub(crate) enum Part {
    Record = 0,
    Structure = 1,
    LastPiece = 2,
}

#[inline]
fn of_folder(tag: u8, folder: FolderId, rest: &[&[u8]]) -> Key {
    let mut key = join(&[&[tag], &folder.0.to_be_bytes()]);
    rest.iter().for_each(|part| key.extend_from_slice(part));
    key
}

fn tail<const BYTES: usize>(key: &[u8]) -> Result<(&[u8], [u8; BYTES])> {
    let (rest, last) =
        (key.split_last_chunk()).ok_or_else(|| Stop::broken("a key is cut short"))?;
    Ok((rest, *last))
}

impl NameList {
    pub fn key(self, name: &str) -> Vec<u8> {
        let name = name.bytes().map(swap_separator);
        [self as u8].into_iter().chain(name).collect()
    }

    pub fn all(self) -> KeyRange {
        KeyRange::prefix(&[self as u8])
    }

    pub fn starting(self, start: &str) -> KeyRange {
        KeyRange::prefix(&self.key(start))
    }

    /// The name, and all that lie under it.
    pub fn family(self, name: &str) -> KeyRange {
        let start = self.key(name);
        KeyRange::new(&start[..]..&[&start[..], &[1]].concat()[..])
    }

    /// What orders a key within its list. At the top level, that is just the name.
    pub fn place(key: &[u8]) -> &[u8] {
        key.get(1..).unwrap_or_default()
    }

    pub fn parse(key: &[u8]) -> Result<String> {
        let name = Self::place(key).iter().copied().map(swap_separator);
        String::from_utf8(name.collect()).map_err(|_| Stop::broken("a name is not UTF-8"))
    }
}

fn swap_separator(byte: u8) -> u8 {
    match char::from(byte) {
        SEPARATOR => 0,
        '\0' => SEPARATOR as u8,
        _ => byte,
    }
}

pub(crate) fn folder(folder: FolderId) -> Key {
    of_folder(FOLDER, folder, &[])
}

pub(crate) fn folders_from(first: FolderId) -> KeyRange {
    KeyRange::new(&folder(first)[..]..&[FOLDER + 1][..])
}

pub(crate) fn marks(folder: FolderId, mark: Mark, chunk: u32) -> Key {
    of_folder(MARKS, folder, &[&[mark as u8], &chunk.to_be_bytes()])
}

pub(crate) fn parse_chunk(key: &[u8]) -> Result<u32> {
    Ok(u32::from_be_bytes(tail(key)?.1))
}

pub(crate) fn chunk_group(folder: FolderId, group: u32) -> Key {
    join(&[CHUNK_GROUP, &folder.0.to_be_bytes(), &group.to_be_bytes()])
}

pub(crate) fn flag_chunk(folder: FolderId, chunk: u32) -> Key {
    join(&[FLAG_CHUNK, &folder.0.to_be_bytes(), &chunk.to_be_bytes()])
}

pub(crate) fn flag_chunks(folder: FolderId) -> KeyRange {
    KeyRange::prefix(&join(&[FLAG_CHUNK, &folder.0.to_be_bytes()]))
}

pub(crate) fn keywords(folder: FolderId) -> Key {
    of_folder(KEYWORDS, folder, &[])
}

impl ChangeList {
    pub fn key(self, folder: FolderId, modseq: ModSeq, uid: Uid) -> Key {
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

/// The place in a [`ChangeList`] after all that happened at `modseq`. No message has this UID.
pub(crate) fn end_of(modseq: ModSeq) -> (ModSeq, Uid) {
    (modseq, Uid(u32::MAX))
}

pub(crate) fn entry(folder: FolderId, uid: Uid) -> Key {
    of_folder(ENTRY, folder, &[&uid.0.to_be_bytes()])
}

pub(crate) fn entries(folder: FolderId) -> KeyRange {
    KeyRange::prefix(&of_folder(ENTRY, folder, &[]))
}

/// All that a folder has, but for its name, its entries and their index.
pub(crate) fn records_of(folder: FolderId) -> [KeyRange; 6] {
    let expunges = &[ChangeList::Expunges as u8];
    [
        &[MARKS],
        &[KEYWORDS],
        expunges,
        CHUNK_GROUP,
        FLAG_CHUNK,
        &[FOLDER],
    ]
    .map(|kind| KeyRange::prefix(&join(&[kind, &folder.0.to_be_bytes()])))
}

pub(crate) fn stored(id: StoredId, part: Part) -> Key {
    join(&[&[STORED], &id.0.to_be_bytes()[..], &[part as u8]])
}

pub(crate) fn copy_counts(id: StoredId) -> Key {
    join(&[COPY_COUNTS, &(id.0 / COPY_CHUNK_IDS).to_be_bytes()])
}

/// All the keys of these stored messages and those between them.
pub(crate) fn stored_range(first: StoredId, last: StoredId) -> KeyRange {
    let end = join(&[&[STORED], &last.0.to_be_bytes()[..], &[u8::MAX]]);
    KeyRange::new(&stored(first, Part::Record)[..]..&end[..])
}

/// The keys of a whole mailbox that are of one kind, for a check of all of it.
pub(crate) mod every {
    use candor_tree::KeyRange;

    pub fn folder() -> KeyRange {
        KeyRange::prefix(&[super::FOLDER])
    }

    pub fn copy_counts() -> KeyRange {
        KeyRange::prefix(super::COPY_COUNTS)
    }

    pub fn stored() -> KeyRange {
        KeyRange::prefix(&[super::STORED])
    }

    /// After its first two bytes, each key has the folder's id.
    pub fn part_of_runs() -> [KeyRange; 2] {
        [super::CHUNK_GROUP, super::FLAG_CHUNK].map(KeyRange::prefix)
    }

    /// What belongs to a folder. After its first byte, each key has the folder's id.
    pub fn part_of_a_folder() -> [KeyRange; 5] {
        use super::{ChangeList, ENTRY, KEYWORDS, MARKS};
        [
            MARKS,
            KEYWORDS,
            ChangeList::Expunges as u8,
            ChangeList::Changes as u8,
            ENTRY,
        ]
        .map(|tag| KeyRange::prefix(&[tag]))
    }
}

/// The id that follows a key's first byte.
pub(crate) fn parse_id<const BYTES: usize>(key: &[u8]) -> Result<[u8; BYTES]> {
    let id = key.get(1..).and_then(<[u8]>::first_chunk);
    id.copied()
        .ok_or_else(|| Stop::broken("a key is cut short"))
}

pub(crate) fn parse_uid(entry_key: &[u8]) -> Result<Uid> {
    Ok(Uid(u32::from_be_bytes(tail(entry_key)?.1)))
}

pub(crate) fn upload_users(id: UploadId) -> Key {
    join(&[&[UPLOAD], &id.0[..], &[0]])
}

pub(crate) fn upload(id: UploadId) -> Key {
    join(&[&[UPLOAD], &id.0[..], &[1]])
}

pub(crate) fn script(name: &str) -> Vec<u8> {
    [SCRIPTS, name.as_bytes()].concat()
}

pub(crate) fn uidls(part: u32) -> Key {
    join(&[&[UIDLS], &part.to_be_bytes()])
}

pub(crate) fn vacated(name_hash: u64) -> Key {
    join(&[&[VACATED], &name_hash.to_be_bytes()])
}

pub(crate) fn stand_in(timeline: Epoch, gone: FolderId) -> Key {
    join(&[
        &[STAND_IN],
        &timeline.0.to_be_bytes(),
        &gone.0.to_be_bytes(),
    ])
}

pub(crate) fn stand_ins(timeline: Epoch) -> KeyRange {
    KeyRange::prefix(&join(&[&[STAND_IN], &timeline.0.to_be_bytes()]))
}

pub(crate) fn parse_gone_folder(stand_in_key: &[u8]) -> Result<FolderId> {
    Ok(FolderId(u32::from_be_bytes(tail(stand_in_key)?.1)))
}

pub(crate) fn past_event(event: PastEvent) -> Key {
    match event {
        PastEvent::PutBack(id) => join(&[&[PUT_BACK], &id.0[..]]),
        PastEvent::Expiry(folder) => of_folder(EXPIRY, folder, &[]),
    }
}

pub(crate) fn sending(id: SendingId) -> Key {
    join(&[&[SENDING], &id.0[..]])
}

pub(crate) fn outbox(id: SendingId) -> Key {
    join(&[&[OUTBOX], &id.0[..]])
}

pub(crate) fn sendings_from(id: SendingId) -> KeyRange {
    KeyRange::new(&sending(id)[..]..&[SENDING + 1][..])
}

/// The notes whose ids have the same first 12 bits.
pub(crate) fn sendings_near(id: SendingId) -> KeyRange {
    let (id, rest) = (u128::from_be_bytes(id.0), u128::MAX >> 12);
    let [first, last] = [id & !rest, id | rest].map(|it| sending(SendingId(it.to_be_bytes())));
    KeyRange::new(&first[..]..=&last[..])
}

/// No chunk of a large value has a key as low as this one.
pub(crate) fn is_below_values(key: &[u8]) -> bool {
    key < [STORED].as_slice()
}

/// If the key is that of a chunk, the key of its large value.
pub(crate) fn value_of(key: &[u8]) -> Option<&[u8]> {
    let (value, _offset) = key.split_last_chunk::<8>()?;
    match (*value.first()?, value.len()) {
        (STORED, 10) | (UPLOAD, 18) | (SPILLED, _) | (summaries::SUMMARY, summaries::KEY_BYTES) => {
            Some(value)
        }
        (tails::TAILS, tails::PAGE_KEY_BYTES) => Some(value),
        _ => None,
    }
}

/// The key of the record that a large value belongs to.
pub(crate) fn record_of(value: &[u8]) -> Vec<u8> {
    match value {
        [SPILLED, record @ ..] => record.to_vec(),
        [owner @ .., _] => [owner, &[Part::Record as u8]].concat(),
        [] => Vec::new(),
    }
}
