//! Reads the Message-IDs of stored messages. They are in the structures, so no body is read, cold or not.

use candor_store::ReadPages;
use candor_tree::value::{CHUNK_BYTES, Value};
use candor_tree::{Tree, TreeError};

use crate::MessageKey;
use crate::job::Result;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::schema::StoredId;
use crate::schema::keys::{self, Part};

/// Of reading and decoding one structure, in the units of a meter.
pub(super) const MESSAGE_WORK: usize = 8;
/// They fill 64 leaves at most.
pub(super) const MAX_READ_AT_ONCE: usize = 256;

/// `None` also if no such message is stored.
pub(crate) fn key_of(
    pages: &mut dyn ReadPages,
    tree: Tree,
    id: StoredId,
) -> Result<Option<MessageKey>> {
    let (key, mut structure) = (keys::stored(id, Part::Structure), Vec::new());
    match Value::new(tree, &key).read(pages, 0..CHUNK_BYTES as u64, &mut structure) {
        Ok(_) => Ok(MessageKey::of_structure(&structure)),
        Err(TreeError::NoSuchValue) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// The keys of the first of these ids. That is at least one, unless there is none.
pub(super) fn keys_of(
    pages: &mut dyn ReadPages,
    tree: Tree,
    ids: &[u64],
) -> Result<Vec<Option<MessageKey>>> {
    let (mut misses, mut found) = (Misses::new(pages), Vec::new());
    let pages = &mut Meter::new(&mut misses);
    for &id in ids.iter().take(MAX_READ_AT_ONCE) {
        found.extend(unless_missed(key_of(pages, tree, StoredId(id)))?);
        if pages.is_spent() {
            break;
        }
    }
    misses.wait().map(|()| found)
}

pub(super) struct ReadKeys {
    /// By stored id, in ascending order.
    pub keys: Vec<(u64, MessageKey)>,
    /// The id to go on from, unless all have been read.
    pub next: Option<u64>,
}

/// The keys of the next messages that are stored: `most` of them, or fewer.
pub(super) fn keys_from(
    pages: &mut dyn ReadPages,
    tree: Tree,
    first: u64,
    most: usize,
) -> Result<ReadKeys> {
    let mut cursor = tree.forward(keys::stored_range(StoredId(first), StoredId(u64::MAX)));
    let mut ids = Vec::new();
    while ids.len() <= most
        && let Some((key, _)) = cursor.next(pages)?
    {
        if keys::value_of(key).is_none() {
            ids.push(u64::from_be_bytes(keys::parse_id(key)?));
        }
    }
    let read = keys_of(pages, tree, &ids[..most.min(ids.len())])?;
    Ok(ReadKeys {
        next: ids.get(read.len()).copied(),
        keys: Vec::from_iter((ids.into_iter().zip(read)).filter_map(|(id, key)| Some((id, key?)))),
    })
}
