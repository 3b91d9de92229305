//! Gives every part of a message in a row, however deep and however many. It keeps no tree: only
//! a few bytes for each multipart that is open.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hasher, RandomState};
use std::mem;

use super::MAX_FIELD_BYTES;
use super::fields::Fields;
use super::lines::{Lines, TakeLines};
use super::outline::{Line, MAX_BOUNDARY_BYTES, Position, best_boundary, empty_part};
use crate::Part;
use crate::header::without_line_ending;

#[derive(Debug)]
pub struct FlatPart {
    /// With nothing inside.
    pub part: Part,
    /// Its parts follow it. Its body is then only a multipart's prologue, or an enclosed message's header.
    pub holds_parts: bool,
}

#[derive(Default)]
pub struct FlatScanner(Lines<Flat>);

impl FlatScanner {
    /// It gives an attached message that has a transfer encoding as one part, with all of its body.
    pub fn sparing_encoded_messages() -> Self {
        let mut scanner = Self::default();
        scanner.0.outline.spares_encoded_messages = true;
        scanner
    }

    /// Gives the parts that have ended. No piece may follow the last.
    pub fn feed(&mut self, piece: &[u8], is_last: bool) -> Vec<FlatPart> {
        self.0.feed(piece);
        if is_last {
            self.0.end_line();
            let end = self.0.position.offset;
            self.0.outline.end_part(end, end);
            self.0.outline.end_partless(end);
        }
        mem::take(&mut self.0.outline.ended)
    }

    /// What lines have cost since this was last asked, beyond finding them. A unit is about one byte compared.
    pub fn take_work(&mut self) -> usize {
        mem::take(&mut self.0.work)
    }

    /// Whether a type was so long that its boundary or its charset may have been passed over.
    pub fn has_cut_a_type(&self) -> bool {
        self.0.outline.has_cut_a_type
    }
}

struct Boundary {
    digest: u64,
    /// An outer one with the same text.
    shadowed: Option<usize>,
    is_of_digest: bool,
}

/// A multipart that ends like this gets its whole body as one text, as in the tree.
struct Partless {
    text: Part,
    boundary: Option<usize>,
    is_digest: bool,
    /// Where its first part begins, once its boundary has come.
    first_part: Option<u64>,
}

struct Flat {
    /// Outermost first.
    boundaries: Vec<Boundary>,
    /// The innermost boundary with each digest, so that a line costs the same at any depth.
    by_digest: HashMap<u64, usize>,
    digests: RandomState,
    is_length_used: [bool; MAX_BOUNDARY_BYTES + 1],
    /// None in an epilogue.
    current: Option<FlatPart>,
    header: Option<Fields>,
    /// The innermost multipart, until it is known to have a part.
    partless: Option<Partless>,
    /// The `message/rfc822` whose message's header is being read.
    enclosing: Option<FlatPart>,
    /// The end of the last boundary's line.
    settled: u64,
    ended: Vec<FlatPart>,
    has_cut_a_type: bool,
    spares_encoded_messages: bool,
}

impl Default for Flat {
    fn default() -> Self {
        let mut flat = Self {
            boundaries: Vec::new(),
            by_digest: HashMap::new(),
            digests: RandomState::new(),
            is_length_used: [false; _],
            current: None,
            header: None,
            partless: None,
            enclosing: None,
            settled: 0,
            ended: Vec::new(),
            has_cut_a_type: false,
            spares_encoded_messages: false,
        };
        flat.begin_part(0);
        flat
    }
}

impl TakeLines for Flat {
    fn is_in_header(&self) -> bool {
        self.header.is_some()
    }

    fn awaits_boundary(&self) -> bool {
        !self.boundaries.is_empty()
    }

    fn take_line(&mut self, text: &[u8], line: Line, end: Position) {
        let text = without_line_ending(text);
        if let Some((index, is_last)) = self.find_boundary(text) {
            let start = line.start.offset;
            let parts_end = self.settled.max(start - line.previous_ending_bytes);
            self.end_part(parts_end, start);
            match &mut self.partless {
                Some(own) if own.boundary != Some(index) => self.end_partless(parts_end),
                Some(own) if own.first_part.is_none() && is_last => own.boundary = None,
                Some(own) if own.first_part.is_none() && !own.is_digest => {
                    own.first_part = Some(end.offset)
                }
                _ => self.partless = None,
            }
            let open = index + usize::from(!is_last);
            for closed in self.boundaries.drain(open..).rev() {
                match closed.shadowed {
                    Some(outer) => self.by_digest.insert(closed.digest, outer),
                    None => self.by_digest.remove(&closed.digest),
                };
            }
            self.settled = end.offset;
            if !is_last {
                self.begin_part(end.offset);
            }
        } else if text.is_empty() {
            self.end_header(end.offset);
        } else if let Some(header) = &mut self.header {
            header.take_line(text);
        }
    }
}

impl Flat {
    fn find_boundary(&self, line: &[u8]) -> Option<(usize, bool)> {
        let line = line.strip_prefix(b"--")?;
        let (mut hasher, mut found) = (self.digests.build_hasher(), Vec::new());
        for length in 0..=line.len().min(MAX_BOUNDARY_BYTES) {
            if self.is_length_used[length]
                && let Some(&index) = self.by_digest.get(&hasher.finish())
            {
                found.push((index, &line[length..]));
            }
            hasher.write_u8(line.get(length).copied().unwrap_or_default());
        }
        found.sort_unstable();
        best_boundary(found.into_iter().rev())
    }

    fn open_boundary(&mut self, text: &[u8], is_of_digest: bool) {
        let text = &text[..text.len().min(MAX_BOUNDARY_BYTES)];
        let mut hasher = self.digests.build_hasher();
        text.iter().for_each(|&byte| hasher.write_u8(byte));
        let digest = hasher.finish();
        self.is_length_used[text.len()] = true;
        let shadowed = self.by_digest.insert(digest, self.boundaries.len());
        self.boundaries.push(Boundary {
            digest,
            shadowed,
            is_of_digest,
        });
    }

    fn begin_part(&mut self, start: u64) {
        self.header = Some(Fields::default());
        self.current = Some(FlatPart {
            part: empty_part(start),
            holds_parts: false,
        });
    }

    fn end_header(&mut self, end: u64) {
        let Some((mut fields, _)) = self.header.take().map(Fields::finish) else {
            return;
        };
        self.has_cut_a_type |= fields.may_be_cut(MAX_FIELD_BYTES / 2);
        let mut flat = self.current.take().expect("a header belongs to a part");
        let is_root = self.enclosing.is_some() || flat.part.header.start == 0;
        if is_root {
            fields = fields.of_whole_message();
        }
        if let Some(mut enclosing) = self.enclosing.take() {
            enclosing.part.body.end = end.max(enclosing.part.body.start);
            self.ended.push(enclosing);
        }
        let is_in_digest = !is_root && self.boundaries.last().is_some_and(|it| it.is_of_digest);
        let content = fields.parse(is_in_digest);
        let is_multipart = content.is_type("multipart");
        let is_message = (content.is("message", "rfc822") || content.is("message", "global"))
            && !(self.spares_encoded_messages && content.is_encoded_message());
        let (boundary, is_digest) = (content.boundary(), content.is("multipart", "digest"));
        if is_multipart {
            self.partless = Some(Partless {
                text: Part {
                    content: content.as_plain_text(),
                    ..empty_part(end)
                },
                boundary: boundary.as_ref().map(|_| self.boundaries.len()),
                is_digest,
                first_part: None,
            });
        }
        if let Some(text) = boundary {
            self.open_boundary(&text, is_digest);
        }
        flat.holds_parts = is_multipart || is_message;
        flat.part.content = content;
        flat.part.header = flat.part.header.start.min(end)..end;
        flat.part.body = end..end;
        if is_message {
            self.enclosing = Some(flat);
            self.begin_part(end);
        } else {
            self.current = Some(flat);
        }
    }

    /// A prologue keeps the line ending before its boundary.
    fn end_part(&mut self, end: u64, prologue_end: u64) {
        while self.is_in_header() {
            self.end_header(end);
        }
        if let Some(mut flat) = self.current.take() {
            let start = flat.part.body.start.min(end);
            flat.part.header = flat.part.header.start.min(start)..start;
            flat.part.body = match flat.holds_parts {
                true => flat.part.body.start..prologue_end,
                false => start..end,
            };
            self.ended.push(flat);
        }
    }

    fn end_partless(&mut self, end: u64) {
        if let Some(Partless {
            mut text,
            first_part,
            ..
        }) = self.partless.take()
            && first_part.is_none_or(|start| start >= end)
            && text.body.start < end
        {
            text.body.end = end;
            self.ended.push(FlatPart {
                part: text,
                holds_parts: false,
            });
        }
    }
}
