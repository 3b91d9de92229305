//! Lets a duty of tidying go on past a record that makes no sense.
//!
//! The step that meets one is dropped whole. The next steps of that round leave the record out.

use std::collections::BTreeSet;

/// With more, the rest of the duty waits for the next round.
const MAX_BAD_RECORDS: usize = 256;

#[derive(Default)]
pub(crate) struct BadRecords {
    known: BTreeSet<Vec<u8>>,
    under_way: Option<Vec<u8>>,
}

impl BadRecords {
    /// Returns false if the record is to be left out. Otherwise a failure is now held against it.
    pub fn begin(&mut self, key: &[u8]) -> bool {
        self.under_way = (!self.known.contains(key)).then(|| key.to_vec());
        self.under_way.is_some()
    }

    pub fn end(&mut self) {
        self.under_way = None;
    }

    /// After a failed step. Returns whether a record was to blame.
    pub fn note_failure(&mut self) -> bool {
        (self.under_way.take())
            .is_some_and(|key| self.known.len() < MAX_BAD_RECORDS && self.known.insert(key))
    }
}
