//! Turns lines into parts, with a stack of the parts that are open.

use super::fields::Fields;
use super::lines::TakeLines;
use super::{MAX_DEPTH, MAX_FIELD_BYTES};
use crate::codec::{MAX_ENCODED_BYTES, MAX_FRAME_BYTES, encoded_bytes};
use crate::header::without_line_ending;
use crate::{Content, Envelope, Inside, Part, Structure};

/// RFC 2046 allows 70. Lines are matched by their start, so a longer one still works when cut.
pub(super) const MAX_BOUNDARY_BYTES: usize = 256;
/// No part is begun with less room than this, which holds the essentials of any part.
const ROOM_FOR_A_PART: usize = 1024;
/// The last of the room is kept for essentials, so that long fields can't crowd out parts.
const ROOM_FOR_ESSENTIALS: usize = 64 * 1024;
/// The most for one envelope, or for one part's content.
const MAX_DETAIL_BYTES: usize = 80 * 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub offset: u64,
    /// Line feeds before it.
    pub lines: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Line {
    pub start: Position,
    pub previous_ending_bytes: u64,
}

struct Open {
    part: Part,
    lines_before_body: u64,
    /// Present if the part is the root of a message.
    envelope: Option<Envelope>,
}

struct Boundary {
    text: Vec<u8>,
    /// How many parts are open, down to its multipart.
    depth: usize,
}

pub(super) struct Outline {
    /// Outermost first. Never empty.
    open: Vec<Open>,
    boundaries: Vec<Boundary>,
    /// Present while the innermost part's header is being read.
    header: Option<Fields>,
    /// The end of the last boundary's line. The next boundary can't claim that line's ending.
    settled: Position,
    /// What is left of [`MAX_ENCODED_BYTES`].
    room: usize,
    /// That of the outermost message.
    is_envelope_whole: bool,
    /// The memory of the parts, parameters and addresses, beside their text.
    record_bytes: usize,
}

impl Default for Outline {
    fn default() -> Self {
        let mut outline = Self {
            open: Vec::new(),
            boundaries: Vec::new(),
            header: None,
            settled: Position::default(),
            room: MAX_ENCODED_BYTES,
            record_bytes: 0,
            is_envelope_whole: false,
        };
        outline.begin_part(Position::default(), Some(Envelope::default()));
        outline
    }
}

impl TakeLines for Outline {
    fn is_in_header(&self) -> bool {
        self.header.is_some()
    }

    fn awaits_boundary(&self) -> bool {
        !self.boundaries.is_empty()
    }

    fn take_line(&mut self, text: &[u8], line: Line, end: Position) {
        let text = without_line_ending(text);
        let boundary = self.find_boundary(text);
        if let Some((index, is_last)) = boundary
            && (is_last || self.room >= ROOM_FOR_A_PART)
        {
            // The line ending before a boundary belongs to the boundary.
            let parts_end = self.settled.max(Position {
                offset: line.start.offset - line.previous_ending_bytes,
                lines: line.start.lines - 1,
            });
            self.end_parts_below(self.boundaries[index].depth, parts_end);
            self.boundaries.truncate(index + usize::from(!is_last));
            self.settled = end;
            // Ending the parts may have used up the room.
            if !is_last && self.room >= ROOM_FOR_A_PART {
                self.begin_part(end, None);
            }
        } else if text.is_empty() {
            self.end_header(end);
        } else if let Some(header) = &mut self.header {
            header.take_line(text);
        }
    }
}

impl Outline {
    /// Lists and values grow by doubling.
    pub fn held_bytes(&self) -> usize {
        let header_bytes = self.header.as_ref().map_or(0, |it| it.kept_bytes);
        MAX_ENCODED_BYTES - self.room + 2 * (self.record_bytes + header_bytes)
    }

    pub fn is_in_binary_body(&self) -> bool {
        let part = &self.open.last().expect("a part is open").part;
        !self.is_in_header()
            && part.inside == Inside::Nothing
            && part.content.encoding.eq_ignore_ascii_case(b"binary")
    }

    pub fn finish(mut self, end: Position) -> Structure {
        self.end_parts_below(1, end);
        let (root, envelope) = self.end_part(end);
        let envelope = envelope.expect("the outermost part is a message");
        Structure {
            envelope,
            root,
            is_envelope_whole: self.is_envelope_whole,
        }
    }

    pub fn find_boundary(&self, line: &[u8]) -> Option<(usize, bool)> {
        let line = line.strip_prefix(b"--")?;
        let boundaries = self.boundaries.iter().enumerate().rev();
        best_boundary(
            boundaries.filter_map(|(index, it)| Some((index, line.strip_prefix(&it.text[..])?))),
        )
    }

    fn begin_part(&mut self, start: Position, envelope: Option<Envelope>) {
        self.room -= MAX_FRAME_BYTES;
        self.record_bytes += match envelope {
            Some(_) => size_of::<Structure>(),
            None => size_of::<Part>(),
        };
        self.header = Some(Fields::default());
        self.open.push(Open {
            part: empty_part(start.offset),
            lines_before_body: start.lines,
            envelope,
        });
    }

    fn end_header(&mut self, end: Position) {
        let Some((mut content, envelope)) = self.header.take().map(Fields::finish) else {
            return;
        };
        let mut open = self.open.pop().expect("a header belongs to a part");
        if open.envelope.is_some() {
            content = content.of_whole_message();
        }
        let parent = self.open.last().map(|parent| &parent.part.content);
        let mut content = content.parse(parent.is_some_and(|it| it.is("multipart", "digest")));
        let mut boundary =
            (content.boundary()).map(|text| text[..text.len().min(MAX_BOUNDARY_BYTES)].to_vec());
        let mut is_message = content.is("message", "rfc822") || content.is("message", "global");

        let depth = self.open.len() + 1;
        let may_look_inside = depth < MAX_DEPTH && self.room >= 2 * ROOM_FOR_A_PART;
        if (content.is_type("multipart") || is_message) && !may_look_inside {
            (boundary, is_message) = (None, false);
            content = Content::of(b"application", b"octet-stream");
        }
        if let Some(kept) = &mut open.envelope {
            let is_whole;
            (*kept, is_whole) = envelope.parse_to_fit(self.room_for_details(), MAX_FIELD_BYTES / 2);
            self.is_envelope_whole |= is_whole && depth == 1;
            self.room -= encoded_bytes(kept);
            let lists = [
                &kept.from,
                &kept.sender,
                &kept.reply_to,
                &kept.to,
                &kept.cc,
                &kept.bcc,
            ];
            self.record_bytes += lists.map(|it| size_of_val(&it[..])).iter().sum::<usize>();
        }
        if encoded_bytes(&content) > self.room_for_details() {
            content = content.essentials();
        }
        self.room -= encoded_bytes(&content);
        self.record_bytes += size_of_val(&content.parameters[..])
            + size_of_val(&content.languages[..])
            + (content.disposition.as_ref()).map_or(0, |it| size_of_val(&it.parameters[..]));

        if content.is_type("multipart") {
            open.part.inside = Inside::Parts(Vec::new());
        }
        open.part.content = content;
        open.part.body.start = end.offset;
        open.lines_before_body = end.lines;
        if let Some(text) = boundary {
            self.boundaries.push(Boundary { text, depth });
        }
        self.open.push(open);
        if is_message {
            self.begin_part(end, Some(Envelope::default()));
        }
    }

    fn room_for_details(&self) -> usize {
        MAX_DETAIL_BYTES.min(self.room.saturating_sub(ROOM_FOR_ESSENTIALS))
    }

    fn end_parts_below(&mut self, depth: usize, end: Position) {
        // Ending the header of a `message/rfc822` begins another.
        while self.is_in_header() {
            self.end_header(end);
        }
        while self.open.len() > depth {
            let (part, envelope) = self.end_part(end);
            let parent = &mut self.open.last_mut().expect("depth is at least 1").part;
            match (envelope, &mut parent.inside) {
                (Some(envelope), inside) => {
                    let root = part;
                    *inside = Inside::Message(Box::new(Structure {
                        envelope,
                        root,
                        is_envelope_whole: false,
                    }));
                }
                (None, Inside::Parts(parts)) => parts.push(part),
                (None, _) => unreachable!("only a multipart has parts that are not messages"),
            }
        }
    }

    fn end_part(&mut self, end: Position) -> (Part, Option<Envelope>) {
        let mut open = self.open.pop().expect("a part is open");
        // What seemed to be the empty line after a header may have been the start of a boundary.
        let body_start = open.part.body.start.min(end.offset);
        open.part.header = open.part.header.start.min(body_start)..body_start;
        open.part.body = body_start..end.offset;
        open.part.lines = end.lines.saturating_sub(open.lines_before_body);
        let only_part = match &open.part.inside {
            _ if open.part.hides_its_body() => Some(open.part.body_as_text()),
            Inside::Parts(parts) if parts.is_empty() => Some(empty_part(end.offset)),
            _ => None,
        };
        if let Some(part) = only_part {
            self.room -= MAX_FRAME_BYTES + encoded_bytes(&part.content);
            open.part.inside = Inside::Parts(vec![part]);
        }
        (open.part, open.envelope)
    }
}

/// Takes the boundaries that start a line, innermost first, each with the rest of that line. Gives the
/// longest, and whether this is its last use. An exact match ends the search, so that an inner `b`
/// can be closed although an outer one is called `b--`.
pub(super) fn best_boundary<'a>(
    found: impl Iterator<Item = (usize, &'a [u8])>,
) -> Option<(usize, bool)> {
    let mut best: Option<(usize, &[u8])> = None;
    for (index, rest) in found {
        if best.is_none_or(|(_, best_rest)| rest.len() < best_rest.len()) {
            best = Some((index, rest));
            if matches!(rest, b"" | b"--") {
                break;
            }
        }
    }
    best.map(|(index, rest)| (index, rest.starts_with(b"--")))
}

pub(super) fn empty_part(offset: u64) -> Part {
    Part {
        header: offset..offset,
        body: offset..offset,
        ..Part::default()
    }
}
