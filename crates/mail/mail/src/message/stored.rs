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
use crate::schema::{Cooling, Entry, StoredId, StoredMessage, records};
use crate::{Answer, ColdAnswer, ColdPiece, MAX_PREFIX_BYTES, NewMessage, ObjectRange, tails};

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
        cooling: None,
    };
    records::insert(pages, tree, &keys::stored(id, Part::Record), &stored)?;
    let key = keys::stored(id, Part::Structure);
    write_value(pages, Value::new(tree, &key), &message.structure)?;
    let key = keys::stored(id, Part::LastPiece);
    write_value(pages, Value::new(tree, &key), &message.last_piece)
}

/// `None` if the message is gone. A long structure outlasts its record, until it is reclaimed.
pub(crate) fn references(
    pages: &mut dyn ReadPages,
    tree: Tree,
    id: StoredId,
) -> Result<Option<u64>> {
    let key = keys::stored(id, Part::Record);
    let Some(record) = records::get::<StoredMessage>(pages, tree, &key)? else {
        return Ok(None);
    };
    let copies = copies::of(pages, tree, id)?;
    Ok(Some(record.references.saturating_add(copies.into())))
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

/// Some of a message. All of its bytes are read as this, so no reader can overlook cold mail.
#[must_use]
pub(crate) enum Content {
    Hot(Packed),
    Cold(ColdPiece),
}

impl From<Content> for Answer {
    fn from(content: Content) -> Self {
        match content {
            Content::Hot(packed) => Self::Content(packed),
            Content::Cold(piece) => Self::Cold(Box::new(ColdAnswer::Piece(piece))),
        }
    }
}

/// The packed bytes that hold the part of the message in `wanted`, or the first `most_bytes` of them.
/// What begins in the hot start of a cold message ends with that.
pub(crate) fn content(
    pages: &mut dyn ReadPages,
    tree: Tree,
    entry: &Entry,
    wanted: Range<u64>,
    most_bytes: u64,
) -> Result<Content> {
    let mut wanted = wanted.start..wanted.end.min(entry.bytes);
    if wanted.is_empty() {
        return Ok(Content::Hot(Packed::default()));
    }
    let stored = record_of(pages, tree, entry)?;
    let prefix_bytes = stored.prefix.len() as u64;
    if let Some(cold) = stored.cold() {
        let hot_end = prefix_bytes.saturating_add(cold.hot_bytes);
        if wanted.start >= hot_end {
            return cold_piece(&stored, cold, wanted, most_bytes).map(Content::Cold);
        }
        wanted.end = wanted.end.min(hot_end);
    }
    let span = span_of(&stored, wanted, most_bytes);
    let mut out = Vec::with_capacity((span.packed.end - span.packed.start) as usize);
    let part = within(&span.packed, 0, prefix_bytes);
    out.extend_from_slice(&stored.prefix[part.start as usize..part.end as usize]);
    let rest = within(&span.packed, prefix_bytes, u64::MAX);
    read_packed(pages, tree, (entry.stored, &stored), rest, &mut out)?;
    Ok(Content::Hot(Packed {
        offset: span.offset,
        blocks: span.blocks,
        bytes: out.into(),
    }))
}

/// At most so much of the message's start. It needs no object.
pub(crate) fn start(
    pages: &mut dyn ReadPages,
    tree: Tree,
    entry: &Entry,
    bytes: u64,
) -> Result<Packed> {
    match content(pages, tree, entry, 0..bytes, bytes)? {
        Content::Hot(packed) => Ok(packed),
        Content::Cold(_) => Err(Stop::broken("a cold message has no hot start")),
    }
}

/// All that a reader of `wanted` will need of an object.
pub(super) fn cold_range(
    pages: &mut dyn ReadPages,
    tree: Tree,
    entry: &Entry,
    wanted: Range<u64>,
) -> Result<Option<ObjectRange>> {
    let stored = record_of(pages, tree, entry)?;
    let Some(cold) = stored.cold() else {
        return Ok(None);
    };
    let hot_end = (stored.prefix.len() as u64).saturating_add(cold.hot_bytes);
    match wanted.start.max(hot_end)..wanted.end.min(entry.bytes) {
        wanted if wanted.is_empty() => Ok(None),
        wanted => cold_piece(&stored, cold, wanted, u64::MAX).map(|it| Some(it.needs)),
    }
}

/// `wanted` lies after the hot start.
fn cold_piece(
    stored: &StoredMessage,
    cold: Cooling,
    wanted: Range<u64>,
    most_bytes: u64,
) -> Result<ColdPiece> {
    let span = span_of(stored, wanted, most_bytes);
    let start = (stored.prefix.len() as u64).saturating_add(cold.hot_packed_bytes);
    let range = within(&span.packed, start, u64::MAX);
    if span.packed.start < start || range.end > cold.object.bytes {
        return Err(Stop::broken("a message's blocks do not fit its object"));
    }
    let object = cold.object;
    Ok(ColdPiece {
        needs: ObjectRange { object, range },
        offset: span.offset,
        blocks: span.blocks,
    })
}

fn record_of(pages: &mut dyn ReadPages, tree: Tree, entry: &Entry) -> Result<StoredMessage> {
    let stored: StoredMessage =
        records::require(pages, tree, &keys::stored(entry.stored, Part::Record))?;
    match stored.prefix.len() <= MAX_PREFIX_BYTES {
        true => Ok(stored),
        false => Err(Stop::broken("a message's prefix is too long")),
    }
}

fn span_of(stored: &StoredMessage, wanted: Range<u64>, most_bytes: u64) -> Span {
    let prefix = iter::once(Block::plain(stored.prefix.len() as u16));
    let blocks = prefix.chain(stored.blocks.iter().copied());
    Span::covering(blocks, wanted, most_bytes)
}

/// The part of `wanted` between those offsets, counted from the first of them.
fn within(wanted: &Range<u64>, start: u64, end: u64) -> Range<u64> {
    let place = |offset: u64| offset.min(end).saturating_sub(start);
    place(wanted.start)..place(wanted.end)
}

/// Some of the packed bytes after the prefix, from the pages.
pub(super) fn read_packed(
    pages: &mut dyn ReadPages,
    tree: Tree,
    (id, stored): (StoredId, &StoredMessage),
    wanted: Range<u64>,
    out: &mut Vec<u8>,
) -> Result<()> {
    let mut start = 0;
    if let Some((upload, bytes)) = stored.uploaded {
        let key = keys::upload(upload);
        read_value(
            pages,
            Value::new(tree, &key),
            within(&wanted, 0, bytes),
            out,
        )?;
        start = bytes;
    }
    let key = keys::stored(id, Part::LastPiece);
    let end = (stored.tail.as_ref()).map_or(u64::MAX, |tail| start.saturating_add(tail.from));
    let own = read_value(
        pages,
        Value::new(tree, &key),
        within(&wanted, start, end),
        out,
    );
    // If those pages are not in memory, the tail's are loaded beside them.
    let shared = (stored.tail.as_ref()).map_or(Ok(()), |tail| {
        tails::read(pages, tree, tail, within(&wanted, end, u64::MAX), out)
    });
    own.and(shared)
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
