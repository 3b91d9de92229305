//! Finds the lines that matter: those of headers, and those of bodies that may be boundaries.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use memchr::{memchr, memchr_iter};

use super::MAX_FIELD_BYTES;
use super::outline::{Line, MAX_BOUNDARY_BYTES, Position};

/// What a line, and a byte of a header or a boundary, add to [`Lines::work`].
const WORK_PER_LINE: usize = 16;
const WORK_PER_HEADER_BYTE: usize = 16;
const WORK_PER_BOUNDARY_BYTE: usize = 8;

static DASH_AT_LINE_START: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"\n-"));

/// Turns lines into parts.
pub(super) trait TakeLines {
    fn is_in_header(&self) -> bool;
    fn awaits_boundary(&self) -> bool;
    fn take_line(&mut self, text: &[u8], line: Line, end: Position);
}

#[derive(Default)]
pub(super) struct Lines<T> {
    pub outline: T,
    pub position: Position,
    /// The last two bytes that were fed.
    tail: [u8; 2],
    /// The line that is being gathered into `text`, if one is.
    line: Option<Line>,
    text: Vec<u8>,
    /// What lines have cost, beyond finding them. A unit is about one byte compared.
    pub work: usize,
}

impl<T: TakeLines> Lines<T> {
    pub fn feed(&mut self, mut bytes: &[u8]) {
        while let Some(&first) = bytes.first() {
            let may_be_boundary =
                self.tail[1] == b'\n' && first == b'-' && self.outline.awaits_boundary();
            let used = if self.line.is_some() || self.outline.is_in_header() || may_be_boundary {
                self.gather_line(bytes)
            } else {
                self.skip_body(bytes)
            };
            bytes = &bytes[used..];
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.text.capacity()
    }

    fn skip_body(&mut self, bytes: &[u8]) -> usize {
        let awaits_boundary = self.outline.awaits_boundary();
        let found = awaits_boundary.then(|| DASH_AT_LINE_START.find(bytes));
        let skipped = found.flatten().map_or(bytes, |at| &bytes[..=at]);
        self.advance(skipped, memchr_iter(b'\n', skipped).count());
        skipped.len()
    }

    fn gather_line(&mut self, bytes: &[u8]) -> usize {
        self.line.get_or_insert(Line {
            start: self.position,
            previous_ending_bytes: if self.tail == *b"\r\n" { 2 } else { 1 },
        });
        let end = memchr(b'\n', bytes);
        let taken = end.map_or(bytes, |at| &bytes[..=at]);
        let room = MAX_FIELD_BYTES - self.text.len();
        self.text.extend_from_slice(&taken[..taken.len().min(room)]);
        self.advance(taken, end.iter().count());
        if end.is_some() {
            self.end_line();
        }
        taken.len()
    }

    pub fn end_line(&mut self) {
        if let Some(line) = self.line.take() {
            let work = WORK_PER_LINE
                + match self.outline.is_in_header() {
                    true => WORK_PER_HEADER_BYTE * self.text.len(),
                    false => WORK_PER_BOUNDARY_BYTE * self.text.len().min(MAX_BOUNDARY_BYTES),
                };
            self.work = (self.work).saturating_add(work);
            self.outline.take_line(&self.text, line, self.position);
            self.text.clear();
        }
    }

    fn advance(&mut self, bytes: &[u8], lines: usize) {
        self.position.offset += bytes.len() as u64;
        self.position.lines += lines as u64;
        self.tail = match *bytes {
            [] => self.tail,
            [last] => [self.tail[1], last],
            [.., before, last] => [before, last],
        };
    }
}
