//! Typed values in a tree, of up to one chunk.
//!
//! A long record *spills*: its entry is left empty, and its bytes become a large value whose key is
//! [`SPILLED`] and then the record's own. Most changes keep a record's length, and then only the
//! bytes that differ are logged. So no key of a record that may spill is another's with a zero after it.

use bytes::Bytes;
use candor_store::{ReadPages, WritePages};
use candor_tree::value::{CHUNK_BYTES, Value};
use candor_tree::{Finder, KeyRange, MAX_VALUE_BYTES, Tree};

use super::rows::Reader;
use super::tagged::{Decoded, Field, Fields, Unreadable, read_fields};
use super::{Receipt, Run};
use crate::job::{Result, Stop};
use crate::{Era, FolderId};

pub(crate) const SPILLED: u8 = u8::MAX;
pub(super) const MAX_INLINE_BYTES: usize = MAX_VALUE_BYTES / 4 * 3;
const USUAL_BYTES: usize = 512;
/// Starts a tagged record. It is a zero in two bytes, and every record of level 1 starts with a
/// number in the fewest bytes that hold it.
const TAGGED: &[u8] = &[0x80, 0];

/// What a key can hold.
pub(crate) trait Stored: Sized {
    fn encode(&self, out: &mut Vec<u8>);
    fn decode(bytes: &[u8]) -> Decoded<Self>;
}

/// Fields that have a key to themselves.
pub(super) trait Record: Fields {
    /// Only for the types that level 1 had.
    fn read_untagged(_: &mut Reader) -> Decoded<Self> {
        Err(Unreadable::Malformed)
    }
}

impl Record for Receipt {}

impl<T: Record> Stored for T {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(TAGGED);
        self.write_fields(out);
    }

    fn decode(bytes: &[u8]) -> Decoded<Self> {
        if let Some(fields) = bytes.strip_prefix(TAGGED) {
            return Self::read_fields(fields);
        }
        let mut from = Reader(bytes);
        let record = Self::read_untagged(&mut from)?;
        (from.0.is_empty().then_some(record)).ok_or(Unreadable::Malformed)
    }
}

/// A record whose only field has the tag 1.
pub(super) struct Single<T>(pub T);

impl<T: Field> Fields for Single<T> {
    fn write_fields(&self, out: &mut Vec<u8>) {
        self.0.write_all(1, out);
    }

    fn read_fields(bytes: &[u8]) -> Decoded<Self> {
        read_fields!(bytes, 1 => only,);
        Ok(Self(only))
    }
}

macro_rules! stored_as_single {
    ($($type:ty),*) => {$(
        impl Stored for $type {
            fn encode(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(TAGGED);
                self.write_all(1, out);
            }

            fn decode(bytes: &[u8]) -> Decoded<Self> {
                Single::decode(bytes).map(|Single(only)| only)
            }
        }
    )*};
}

stored_as_single!(
    u64,
    Era,
    FolderId,
    Bytes,
    Vec<String>,
    Vec<(u32, u32)>,
    Vec<Run>
);

pub(crate) fn get<T: Stored>(
    pages: &mut dyn ReadPages,
    tree: Tree,
    key: &[u8],
) -> Result<Option<T>> {
    match tree.get(pages, key)? {
        None => Ok(None),
        Some([]) => {
            let mut bytes = Vec::new();
            Value::new(tree, &spill_key(key)).read(pages, 0..CHUNK_BYTES as u64, &mut bytes)?;
            decode(key, &bytes).map(Some)
        }
        Some(bytes) => decode(key, bytes).map(Some),
    }
}

/// For a record that another one refers to.
pub(crate) fn require<T: Stored>(pages: &mut dyn ReadPages, tree: Tree, key: &[u8]) -> Result<T> {
    get(pages, tree, key)?.ok_or_else(|| Stop::Broken(format!("record {key:02x?} is missing")))
}

/// Like [`get`], for one of many records that lie close together.
pub(crate) fn get_near<T: Stored>(
    pages: &mut dyn ReadPages,
    finder: &mut Finder,
    key: &[u8],
) -> Result<Option<T>> {
    let unless_spilled = |bytes: &[u8]| (!bytes.is_empty()).then(|| decode(key, bytes));
    match finder.get(pages, key, unless_spilled)? {
        Some(None) => get(pages, finder.tree(), key),
        record => record.flatten().transpose(),
    }
}

pub(crate) fn put(
    pages: &mut dyn WritePages,
    tree: Tree,
    key: &[u8],
    record: &impl Stored,
) -> Result<()> {
    free_spilled(pages, tree, key)?;
    insert(pages, tree, key, record)
}

/// Like [`put`], for a key that holds nothing. If the tree's head takes it, no leaf is read.
pub(crate) fn insert(
    pages: &mut dyn WritePages,
    tree: Tree,
    key: &[u8],
    record: &impl Stored,
) -> Result<()> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    record.encode(&mut bytes);
    if bytes.len() <= MAX_INLINE_BYTES {
        return Ok(tree.put(pages, key, &bytes)?);
    }
    Value::new(tree, &spill_key(key)).put(pages, &bytes)?;
    Ok(tree.put(pages, key, &[])?)
}

pub(crate) fn delete(pages: &mut dyn WritePages, tree: Tree, key: &[u8]) -> Result<()> {
    free_spilled(pages, tree, key)?;
    tree.delete(pages, key)?;
    Ok(())
}

/// For a key that a cursor has just given. In a tree that is out of order it may not be found
/// again, and a loop that deletes the first key would never end.
pub(crate) fn delete_listed(pages: &mut dyn WritePages, tree: Tree, key: &[u8]) -> Result<()> {
    free_spilled(pages, tree, key)?;
    match tree.delete(pages, key)? {
        true => Ok(()),
        false => Err(Stop::broken("a key is out of order")),
    }
}

/// The first `limit` keys of the range.
pub(crate) fn keys(
    pages: &mut dyn ReadPages,
    tree: Tree,
    range: KeyRange,
    limit: usize,
) -> Result<Vec<Vec<u8>>> {
    let (mut cursor, mut keys) = (tree.forward(range), Vec::new());
    while keys.len() < limit
        && let Some((key, _)) = cursor.next(pages)?
    {
        keys.push(key.to_vec());
    }
    Ok(keys)
}

pub(crate) fn first_key(
    pages: &mut dyn ReadPages,
    tree: Tree,
    range: KeyRange,
) -> Result<Option<Vec<u8>>> {
    let first = tree.forward(range).next(pages)?;
    Ok(first.map(|(key, _)| key.to_vec()))
}

fn free_spilled(pages: &mut dyn WritePages, tree: Tree, key: &[u8]) -> Result<()> {
    if let Some([]) = tree.get(pages, key)? {
        Value::new(tree, &spill_key(key)).discard(pages)?;
    }
    Ok(())
}

fn spill_key(key: &[u8]) -> Vec<u8> {
    [&[SPILLED], key].concat()
}

pub(crate) fn decode<T: Stored>(key: &[u8], bytes: &[u8]) -> Result<T> {
    T::decode(bytes).map_err(|error| Stop::Broken(format!("record {key:02x?} {error}")))
}

/// The record that has none of its fields.
pub(crate) fn blank<T: Stored>() -> Result<T> {
    decode(&[], TAGGED)
}
