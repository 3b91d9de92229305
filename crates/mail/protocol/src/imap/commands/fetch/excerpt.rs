//! The FETCH items that are some of a message's own bytes.

use std::ops::Range;

use bytes::Bytes;
use candor_mail::{Message, PIECE_BYTES};
use candor_mime::{Part, Structure};

use super::binary;
use crate::imap::connection::Connection;
use crate::imap::content::{Content, LIKELY_HEADER_BYTES};
use crate::imap::decoded::Bookmarks;
use crate::imap::header::{Block, Blocks};
use crate::imap::outcome::Failure;
use crate::imap::output::Output;
use crate::imap::syntax::{Excerpt, Label, Partial, Section, SectionText};
use crate::{MailService, Transport, pace};

/// Where a part lies is not known before the structure is. This much holds most messages' text.
const LIKELY_PART_REACH: u64 = 64 * 1024;
/// If the chosen fields are longer than this, they are read twice: to count, and to send.
const MAX_HELD_FIELD_BYTES: usize = 128 * 1024;
const FIELDS_PER_CHARGE: usize = 64;

pub fn needs_structure(excerpt: &Excerpt) -> bool {
    needs_parts(excerpt) || excerpt.section.text != SectionText::Whole
}

/// Whether it needs more of the structure than where the message's header ends.
pub fn needs_parts(excerpt: &Excerpt) -> bool {
    excerpt.label.is_binary() || excerpt.label == Label::Preview || !excerpt.section.path.is_empty()
}

/// How much of the start of the message to ask for along with its row.
pub fn likely_reach(excerpt: &Excerpt) -> u64 {
    let piece = PIECE_BYTES as u64;
    let partial_end = |start: u64| match excerpt.partial {
        // Less would leave out the first block, which comes whole or not at all.
        Some(partial) => (start + partial.offset)
            .saturating_add(partial.length)
            .clamp(LIKELY_HEADER_BYTES, piece),
        None => piece,
    };
    match excerpt.section.text {
        _ if excerpt
            .partial
            .is_some_and(|it| it.offset >= LIKELY_PART_REACH) =>
        {
            0
        }
        _ if !excerpt.section.path.is_empty() => LIKELY_PART_REACH,
        _ if excerpt.label == Label::Preview => LIKELY_PART_REACH,
        SectionText::Whole => partial_end(0),
        SectionText::Text => partial_end(LIKELY_HEADER_BYTES),
        _ => LIKELY_HEADER_BYTES,
    }
}

/// A section that does not exist is empty.
pub fn locate(excerpt: &Excerpt, structure: Option<&Structure>, size: u64) -> Range<u64> {
    let Some(structure) = structure.filter(|_| needs_structure(excerpt)) else {
        return 0..size;
    };
    let section = match excerpt.section.text {
        SectionText::Whole => candor_mime::Section::Whole,
        SectionText::Header | SectionText::Fields { .. } => candor_mime::Section::Header,
        SectionText::Text => candor_mime::Section::Text,
        SectionText::Mime => candor_mime::Section::Mime,
    };
    (structure.section(&excerpt.section.path, section)).unwrap_or_default()
}

/// What an excerpt needs of a structure. A decoded structure can take a megabyte, so no session
/// keeps one while it waits for its client or for the store.
pub enum Source {
    Stored(Range<u64>),
    /// Its stretches can be many, and are found when its turn comes.
    Binary,
    Preview(Option<Box<Part>>),
}

impl Source {
    pub fn of(excerpt: &Excerpt, structure: Option<&Structure>, size: u64) -> Self {
        match excerpt.label {
            label if label.is_binary() => Self::Binary,
            Label::Preview => {
                let part = structure.and_then(|it| it.root.previewed_part());
                Self::Preview(part.cloned().map(Box::new))
            }
            _ => Self::Stored(locate(excerpt, structure, size)),
        }
    }
}

pub async fn put(
    connection: &mut Connection<impl Transport>,
    content: &mut Content<'_, impl MailService>,
    bookmarks: &mut Option<Box<Bookmarks>>,
    excerpt: &Excerpt,
    source: Source,
    message: &Message,
) -> Result<(), Failure> {
    put_label(&mut connection.out, excerpt);
    content.besides_bytes = connection.held_bytes();
    let place = match source {
        Source::Stored(place) => place,
        Source::Binary => {
            return Box::pin(binary::put(
                connection, content, bookmarks, excerpt, message,
            ))
            .await;
        }
        Source::Preview(part) => {
            let preview = Box::pin(preview(content, part.as_deref())).await?;
            connection.out.string(preview);
            return Ok(());
        }
    };
    if let SectionText::Fields { names, negated } = &excerpt.section.text {
        let fields = || ChosenFields::new(place.clone(), names, *negated);
        return put_fields(connection, content, fields, excerpt.partial).await;
    }
    let mut range = narrow(place, excerpt.partial);
    connection.out.announce_literal(range.end - range.start);
    let mut starts_piece = true;
    while let Some(block) = content.next(&mut range, PIECE_BYTES).await? {
        // The blocks of one piece go out in one write.
        if starts_piece {
            connection.make_room_holding(content.held_bytes()).await?;
        }
        starts_piece = !content.holds(range.start);
        // A short slice must not keep a long piece in memory.
        match without_nul(block) {
            block if block.len() < content.pinned_bytes() / 2 => _ = connection.out.put(block),
            block => connection.out.share(block),
        }
        content.besides_bytes = connection.held_bytes();
    }
    Ok(())
}

async fn preview(
    content: &mut Content<'_, impl MailService>,
    part: Option<&Part>,
) -> Result<String, Failure> {
    let Some(part) = part else {
        return Ok(String::new());
    };
    let (mut unread, mut source) = (part.preview_source(), Vec::new());
    while let Some(bytes) = content.next(&mut unread, PIECE_BYTES).await? {
        source.extend_from_slice(&bytes);
    }
    pace::spend(source.len()).await;
    Ok(part.preview(&source))
}

/// A section whose bytes are at hand.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub label: &'a [u8],
    pub bytes: &'a [u8],
}

pub fn put_known(out: &mut Output, excerpt: &Excerpt, Known { label, bytes }: Known) {
    let wanted = narrow(0..bytes.len() as u64, excerpt.partial);
    out.put(label).announce_literal(wanted.end - wanted.start);
    match &bytes[wanted.start as usize..wanted.end as usize] {
        bytes if memchr::memchr(0, bytes).is_none() => out.put(bytes),
        bytes => out.put(without_nul(Bytes::copy_from_slice(bytes))),
    };
}

/// Only BINARY may send NUL. One byte stands in for it, so that all sizes and offsets hold.
fn without_nul(bytes: Bytes) -> Bytes {
    let replace = |&byte: &u8| if byte == 0 { 0x80 } else { byte };
    match memchr::memchr(0, &bytes) {
        Some(_) => Vec::from_iter(bytes.iter().map(replace)).into(),
        None => bytes,
    }
}

pub fn narrow(range: Range<u64>, partial: Option<Partial>) -> Range<u64> {
    let Some(Partial { offset, length }) = partial else {
        return range;
    };
    let start = range.start.saturating_add(offset).min(range.end);
    start..start.saturating_add(length).min(range.end)
}

async fn put_fields<'a>(
    connection: &mut Connection<impl Transport>,
    content: &mut Content<'_, impl MailService>,
    fields: impl Fn() -> ChosenFields<'a>,
    partial: Option<Partial>,
) -> Result<(), Failure> {
    let (mut counting, mut held, mut dropped) = (fields(), Vec::new(), 0);
    while counting.append_next(content, &mut held).await? {
        if held.len() > MAX_HELD_FIELD_BYTES {
            dropped += held.len() as u64;
            held.clear();
        }
    }
    let wanted = narrow(0..dropped + held.len() as u64, partial);
    connection.out.announce_literal(wanted.end - wanted.start);
    if dropped == 0 {
        connection
            .make_room_holding(content.held_bytes() + held.capacity())
            .await?;
        let bytes = Bytes::from(held).slice(wanted.start as usize..wanted.end as usize);
        connection.out.put(without_nul(bytes));
        return Ok(());
    }
    let (mut sending, mut offset) = (fields(), 0);
    held.clear();
    while offset < wanted.end && sending.append_next(content, &mut held).await? {
        let within = |place: u64| place.saturating_sub(offset).min(held.len() as u64) as usize;
        let share = within(wanted.start)..within(wanted.end);
        connection
            .make_room_holding(content.held_bytes() + held.capacity())
            .await?;
        offset += held.len() as u64;
        let block = Bytes::from(std::mem::take(&mut held));
        connection.out.put(without_nul(block.slice(share)));
    }
    Ok(())
}

pub struct ChosenFields<'a> {
    blocks: Blocks,
    names: &'a [Vec<u8>],
    negated: bool,
    is_last_chosen: bool,
}

impl<'a> ChosenFields<'a> {
    pub fn new(header: Range<u64>, names: &'a [Vec<u8>], negated: bool) -> Self {
        Self {
            blocks: Blocks::new(header),
            names,
            negated,
            is_last_chosen: false,
        }
    }

    /// False at the end of the header.
    pub async fn append_next(
        &mut self,
        content: &mut Content<'_, impl MailService>,
        chosen: &mut Vec<u8>,
    ) -> Result<bool, Failure> {
        match self.blocks.next(content).await? {
            None => return Ok(false),
            Some(Block::Rest(bytes)) if self.is_last_chosen => chosen.extend_from_slice(&bytes),
            Some(Block::Rest(_)) => {}
            Some(Block::Fields(bytes)) => {
                let mut passed = 0;
                for (index, field) in candor_mime::fields(&bytes).enumerate() {
                    if index % FIELDS_PER_CHARGE == 0 {
                        pace::spend(FIELDS_PER_CHARGE * self.names.len()).await;
                    }
                    let is_named = self.names.iter().any(|name| field.is(name));
                    self.is_last_chosen = is_named != self.negated;
                    if self.is_last_chosen {
                        chosen.extend_from_slice(field.raw);
                    }
                    passed += field.raw.len();
                }
                // The empty line, which belongs to any choice of fields.
                chosen.extend_from_slice(&bytes[passed..]);
            }
        }
        Ok(true)
    }
}

pub fn put_label(out: &mut Output, excerpt: &Excerpt) {
    match excerpt.label {
        Label::Fixed(label) => out.put(label),
        Label::Preview => out.put("PREVIEW"),
        Label::Body => put_section(out.put("BODY["), &excerpt.section).put("]"),
        Label::Binary => put_section(out.put("BINARY["), &excerpt.section).put("]"),
        Label::BinarySize => put_section(out.put("BINARY.SIZE["), &excerpt.section).put("]"),
    };
    if let Some(partial) = excerpt.partial {
        out.put("<").number(partial.offset).put(">");
    }
    out.put(" ");
}

fn put_section<'a>(out: &'a mut Output, section: &Section) -> &'a mut Output {
    let mut gap = "";
    for number in &section.path {
        out.put(gap).number(*number);
        gap = ".";
    }
    match &section.text {
        SectionText::Whole => out,
        SectionText::Header => out.put(gap).put("HEADER"),
        SectionText::Text => out.put(gap).put("TEXT"),
        SectionText::Mime => out.put(gap).put("MIME"),
        SectionText::Fields { names, negated } => {
            out.put(gap).put("HEADER.FIELDS");
            let mut gap = if *negated { ".NOT (" } else { " (" };
            for name in names {
                out.put(gap).atom_or_string(name);
                gap = " ";
            }
            out.put(")")
        }
    }
}
