//! The bytes of messages. Entries refer to them, so copying and moving never touch a body.

use std::iter;
use std::ops::Range;

use bytes::Bytes;
use candor_pack::{Block, Packed, Span};
use candor_store::{ReadPages, WritePages};
use candor_tree::value::{CHUNK_BYTES, Value};
use candor_tree::{Finder, Tree};

use crate::job::stop::{increase, reduce};
use crate::job::{Result, Stop};
use crate::message::copies::{self, Counted};
use crate::message::uploads;
use crate::schema::keys::{self, Part};
use crate::schema::{Entry, StoredId, StoredMessage, records};
use crate::{MAX_PREFIX_BYTES, NewMessage, tails};

pub(crate) fn create(
    pages: &mut dyn WritePages,
    tree: Tree,
    id: StoredId,
    message: &NewMessage,
) -> Result<()> {
    if let Some((upload, bytes)) = message.uploaded {
        uploads::claim(pages, tree, upload, bytes)?;
    }
    let stored = StoredMessage {
        references: 1,
        prefix: message.prefix.clone(),
        uploaded: message.uploaded,
        blocks: message.blocks.clone(),
        tail: None,
    };
    records::insert(pages, tree, &keys::stored(id, Part::Record), &stored)?;
    let key = keys::stored(id, Part::Structure);
    write_value(pages, Value::new(tree, &key), &message.structure)?;
    let key = keys::stored(id, Part::LastPiece);
    write_value(pages, Value::new(tree, &key), &message.last_piece)
}

pub(crate) fn share(pages: &mut dyn WritePages, tree: Tree, id: StoredId) -> Result<()> {
    let key = keys::stored(id, Part::Record);
    let mut stored: StoredMessage = records::require(pages, tree, &key)?;
    stored.references = increase(stored.references, 1)?;
    records::put(pages, tree, &key, &stored)
}

pub(crate) fn release(pages: &mut dyn WritePages, tree: Tree, id: StoredId) -> Result<()> {
    match copies::take(pages, tree, &[id])? {
        Counted::Here(_) => Ok(()),
        Counted::InRecords(_) => release_in_record(pages, tree, id),
    }
}

/// With the last reference, values of one chunk are freed. Longer ones are left to be reclaimed.
pub(super) fn release_in_record(
    pages: &mut dyn WritePages,
    tree: Tree,
    id: StoredId,
) -> Result<()> {
    let key = keys::stored(id, Part::Record);
    let mut stored: StoredMessage = records::require(pages, tree, &key)?;
    stored.references = reduce(stored.references, 1)?;
    if stored.references > 0 {
        return records::put(pages, tree, &key, &stored);
    }
    for part in [Part::LastPiece, Part::Structure] {
        Value::new(tree, &keys::stored(id, part)).discard(pages)?;
    }
    if let Some((upload, _)) = stored.uploaded {
        uploads::release(pages, tree, upload)?;
    }
    records::delete(pages, tree, &key)?;
    tails::release(pages, tree, &stored.tail)
}

pub(crate) fn structure(
    pages: &mut dyn ReadPages,
    finder: &mut Finder,
    entry: &Entry,
) -> Result<Bytes> {
    let (key, mut out) = (keys::stored(entry.stored, Part::Structure), Vec::new());
    let value = Value::new(finder.tree(), &key);
    if let Some(start) = value.inline_start(pages, finder)?
        && start.len() == entry.structure_bytes as usize
    {
        return Ok(start.into());
    }
    let range = 0..entry.structure_bytes.into();
    read_value(pages, value, range, &mut out)?;
    Ok(out.into())
}

/// The packed bytes that hold the part of the message in `wanted`, or the first `most_bytes` of them.
pub(crate) fn content(
    pages: &mut dyn ReadPages,
    tree: Tree,
    entry: &Entry,
    wanted: Range<u64>,
    most_bytes: u64,
) -> Result<Packed> {
    let wanted = wanted.start..wanted.end.min(entry.bytes);
    if wanted.is_empty() {
        return Ok(Packed::default());
    }
    let stored: StoredMessage =
        records::require(pages, tree, &keys::stored(entry.stored, Part::Record))?;
    if stored.prefix.len() > MAX_PREFIX_BYTES {
        return Err(Stop::broken("a message's prefix is too long"));
    }
    let prefix = iter::once(Block::plain(stored.prefix.len() as u16));
    let span = Span::covering(prefix.chain(stored.blocks), wanted, most_bytes);
    let within = |start: u64, end: u64| {
        let place = |offset: u64| offset.min(end).saturating_sub(start);
        place(span.packed.start)..place(span.packed.end)
    };
    let mut out = Vec::with_capacity((span.packed.end - span.packed.start) as usize);
    let mut start = stored.prefix.len() as u64;
    let part = within(0, start);
    out.extend_from_slice(&stored.prefix[part.start as usize..part.end as usize]);
    if let Some((upload, bytes)) = stored.uploaded {
        let (key, end) = (keys::upload(upload), start.saturating_add(bytes));
        read_value(pages, Value::new(tree, &key), within(start, end), &mut out)?;
        start = end;
    }
    let key = keys::stored(entry.stored, Part::LastPiece);
    let end = (stored.tail.as_ref()).map_or(u64::MAX, |tail| start.saturating_add(tail.from));
    let own = read_value(pages, Value::new(tree, &key), within(start, end), &mut out);
    // If those pages are not in memory, the tail's are loaded beside them.
    let shared = (stored.tail.as_ref()).map_or(Ok(()), |tail| {
        tails::read(pages, tree, tail, within(end, u64::MAX), &mut out)
    });
    own.and(shared)?;
    Ok(Packed {
        offset: span.offset,
        blocks: span.blocks,
        bytes: out.into(),
    })
}

pub(crate) fn write_value(pages: &mut dyn WritePages, value: Value, bytes: &[u8]) -> Result<()> {
    match bytes.len() {
        0 => {}
        // This stays off the database's list of drafts, which all mailboxes share.
        1..=CHUNK_BYTES => value.create(pages, bytes)?,
        length => {
            uploads::write_chunks(pages, value, 0, bytes, 0)?;
            value.finish(pages, length as u64)?;
        }
    }
    Ok(())
}

pub(crate) fn read_value(
    pages: &mut dyn ReadPages,
    value: Value,
    mut range: Range<u64>,
    out: &mut Vec<u8>,
) -> Result<()> {
    while !range.is_empty() {
        match value.read(pages, range.clone(), out)? {
            0 => return Err(Stop::broken("a message is shorter than its entry says")),
            bytes => range.start += bytes as u64,
        }
    }
    Ok(())
}
