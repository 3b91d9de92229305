//! Finds the lines that matter: those of headers, and those of bodies that may be boundaries.

mod fields;
mod outline;

use std::sync::LazyLock;

use memchr::memmem::Finder;
use memchr::{memchr, memchr_iter};

use crate::Structure;
use outline::{Line, Outline, Position};

/// Parts nested deeper are not looked into, and are called `application/octet-stream`.
pub const MAX_DEPTH: usize = 100;
/// The rest of a longer line, or of a longer field, is passed over.
const MAX_FIELD_BYTES: usize = 64 * 1024;
/// What a line and a byte of a header add to [`Scanner::take_work`].
const WORK_PER_LINE: usize = 16;
const WORK_PER_HEADER_BYTE: usize = 16;

static DASH_AT_LINE_START: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"\n-"));

/// Takes a message in slices of any size. Its memory is bounded whatever it is fed.
///
/// A message with more to describe than [`crate::MAX_ENCODED_BYTES`] holds loses first the ends of
/// very long fields, then the details of its later parts. In the end, after some thousands of
/// parts, the last one takes in the rest.
#[derive(Default)]
pub struct Scanner {
    outline: Outline,
    position: Position,
    /// The last two bytes that were fed.
    tail: [u8; 2],
    /// The line that is being gathered into `text`, if one is.
    line: Option<Line>,
    text: Vec<u8>,
    work: usize,
}

impl Scanner {
    pub fn new() -> Self {
        Self::default()
    }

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

    pub fn finish(mut self) -> Structure {
        self.end_line();
        self.outline.finish(self.position).0
    }

    /// `None` if a limit has hidden a part, or how to read one.
    pub fn finish_whole(mut self) -> Option<Structure> {
        self.end_line();
        let (structure, is_cut) = self.outline.finish(self.position);
        (!is_cut).then_some(structure)
    }

    /// What lines have cost since this was last asked, beyond finding them. A unit is about one byte compared.
    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.work)
    }

    pub(crate) fn is_in_header(&self) -> bool {
        self.outline.is_in_header()
    }

    /// Whether it is in a part that holds no others, and whose encoding is `binary`.
    pub(crate) fn is_in_binary_body(&self) -> bool {
        self.outline.is_in_binary_body()
    }

    /// Whether the line would end a part, if it came next.
    pub(crate) fn is_boundary(&self, line: &[u8]) -> bool {
        self.outline.find_boundary(line).is_some()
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

    fn end_line(&mut self) {
        if let Some(line) = self.line.take() {
            let parsed_bytes = usize::from(self.is_in_header()) * self.text.len();
            let work = WORK_PER_LINE + WORK_PER_HEADER_BYTE * parsed_bytes;
            self.work = (self.work).saturating_add(work + 2 * self.outline.open_boundaries());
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
