//! Level 4. A stored message's references are those in its record, and its count here: one byte for
//! each id. So copying mail, and deleting copies, reads and writes none of the large records.
//!
//! A reference is taken from here first. A record's last one is then the last of all.

use bytes::Bytes;
use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::job::Result;
use crate::schema::keys::{self, COPY_CHUNK_IDS};
use crate::schema::{StoredId, records};

/// What became of the first so many ids. That is never none.
pub(crate) enum Counted {
    Here(usize),
    InRecords(usize),
}

pub(crate) fn of(pages: &mut dyn ReadPages, tree: Tree, id: StoredId) -> Result<u8> {
    Ok(read_chunk(pages, tree, id)?[index_of(id)])
}

pub(crate) fn add(pages: &mut dyn WritePages, tree: Tree, ids: &[StoredId]) -> Result<Counted> {
    count(pages, tree, ids, 1)
}

pub(crate) fn take(pages: &mut dyn WritePages, tree: Tree, ids: &[StoredId]) -> Result<Counted> {
    count(pages, tree, ids, -1)
}

fn count(pages: &mut dyn WritePages, tree: Tree, ids: &[StoredId], by: i8) -> Result<Counted> {
    let mut counts = read_chunk(pages, tree, ids[0])?;
    let is_in_chunk = |id: &&StoredId| id.0 / COPY_CHUNK_IDS == ids[0].0 / COPY_CHUNK_IDS;
    let indexes = ids.iter().take_while(is_in_chunk).map(|&id| index_of(id));
    let mut counted = 0;
    for index in indexes.clone() {
        let Some(count) = counts[index].checked_add_signed(by) else {
            break;
        };
        (counts[index], counted) = (count, counted + 1);
    }
    if counted == 0 {
        let refused = indexes.take_while(|&it| counts[it].checked_add_signed(by).is_none());
        return Ok(Counted::InRecords(refused.count()));
    }
    let key = keys::copy_counts(ids[0]);
    match counts.iter().rposition(|&it| it > 0) {
        Some(last) => {
            records::insert(pages, tree, &key, &Bytes::copy_from_slice(&counts[..=last]))?
        }
        None => records::delete(pages, tree, &key)?,
    }
    Ok(Counted::Here(counted))
}

fn read_chunk(pages: &mut dyn ReadPages, tree: Tree, id: StoredId) -> Result<Vec<u8>> {
    let stored: Option<Bytes> = records::get(pages, tree, &keys::copy_counts(id))?;
    let mut counts = Vec::from(stored.unwrap_or_default());
    counts.resize(COPY_CHUNK_IDS as usize, 0);
    Ok(counts)
}

fn index_of(id: StoredId) -> usize {
    (id.0 % COPY_CHUNK_IDS) as usize
}
