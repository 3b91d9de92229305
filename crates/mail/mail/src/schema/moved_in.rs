//! What transfers store beside folders and their mail.

use super::Entry;
use super::records::{Record, Stored};
use super::tagged::{Decoded, Field, Fields, Unreadable, read_fields, record};
use crate::{Namespace, SEPARATOR};

record! {
    /// An entry that a transfer has taken out of its folder, or that a legal hold has kept.
    struct Hidden {
        1 => folder: String,
        2 => entry: Entry,
    }

    /// How long the database has been served.
    #[derive(Default)]
    struct Served {
        1 => seconds: u64,
        /// The `Time::stamp` up to which they are counted.
        2 => stamp: u64,
    }
}

impl Record for Hidden {}
impl Record for Served {}

impl Fields for Entry {
    fn write_fields(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }

    fn read_fields(bytes: &[u8]) -> Decoded<Self> {
        Self::decode(bytes)
    }
}

/// The plain one takes no bytes.
impl Fields for Namespace {
    fn write_fields(&self, out: &mut Vec<u8>) {
        self.prefix().to_owned().write_all(1, out);
        let separator = Some(self.separator()).filter(|&it| it != SEPARATOR);
        separator.map(u32::from).write_all(2, out);
    }

    fn read_fields(bytes: &[u8]) -> Decoded<Self> {
        read_fields!(bytes, 1 => prefix, 2 => separator,);
        let (prefix, separator): (String, Option<u32>) = (prefix, separator);
        let separator = separator.map_or(Some(SEPARATOR), char::from_u32);
        (separator.and_then(|it| Self::new(&prefix, it).ok())).ok_or(Unreadable::Malformed)
    }
}
