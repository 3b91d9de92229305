//! Finds a message's parts as it streams by: as a tree of bounded size, or all of them in a row.

mod fields;
mod flat;
mod lines;
mod outline;

use crate::Structure;
pub use flat::{FlatPart, FlatScanner};
use lines::{Lines, TakeLines};
use outline::Outline;

/// Parts nested deeper are not looked into, and are called `application/octet-stream`.
pub const MAX_DEPTH: usize = 100;
/// The rest of a longer line, or of a longer field, is passed over.
const MAX_FIELD_BYTES: usize = 64 * 1024;

/// Takes a message in slices of any size. Its memory is bounded whatever it is fed.
///
/// A message with more to describe than [`crate::MAX_ENCODED_BYTES`] holds loses first the ends of
/// very long fields, then the details of its later parts. In the end, after some thousands of
/// parts, the last one takes in the rest.
#[derive(Default)]
pub struct Scanner(Lines<Outline>);

impl Scanner {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        self.0.feed(bytes);
    }

    /// About how much memory it has. That can be 30 times as much as it was fed.
    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes() + self.0.outline.held_bytes()
    }

    pub fn finish(mut self) -> Structure {
        self.0.end_line();
        self.0.outline.finish(self.0.position)
    }

    pub(crate) fn is_in_header(&self) -> bool {
        self.0.outline.is_in_header()
    }

    /// Whether it is in a part that holds no others, and whose encoding is `binary`.
    pub(crate) fn is_in_binary_body(&self) -> bool {
        self.0.outline.is_in_binary_body()
    }

    /// Whether the line would end a part, if it came next.
    pub(crate) fn is_boundary(&self, line: &[u8]) -> bool {
        self.0.outline.find_boundary(line).is_some()
    }
}
