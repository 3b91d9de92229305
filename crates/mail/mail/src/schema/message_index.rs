//! Level 7. The records of a database's index of Message-IDs: see `withdrawal::index`.
//!
//! ```text
//! key                          value
//! 1, address                   Indexed
//! 2, address, 0, chunk u64     four bytes for each of the chunk's stored ids
//! ```

use bytes::Bytes;
use candor_store::{Epoch, PageId};
use candor_tree::KeyRange;

use super::records::Record;
use super::tagged::record;
use crate::Address;

pub(crate) const CHUNK_IDS: u64 = 64;
pub(crate) const ACCOUNT: u8 = 1;
const CHUNK: u8 = 2;

record! {
    /// In the graveyard.
    struct IndexRoot {
        1 => root: PageId,
    }

    /// What the index has of one account.
    #[derive(Default)]
    struct Indexed {
        /// Tells the account from any other that has had the address, or the same ids.
        1 => owner: u64,
        /// The first stored id that it lacks.
        2 => next: u64,
        /// The chunk of that id, as far as it goes.
        3 => open_chunk: Bytes,
        /// While the mailbox's root page has this epoch and position, no id from `next` on exists.
        4 => root_version: Option<(Epoch, u64)>,
        /// The next chunk to be looked at, and dropped if all its mail is gone.
        5 => tidy_from: u64,
    }
}

impl Record for IndexRoot {}
impl Record for Indexed {}

pub(crate) fn account_key(address: &Address) -> Vec<u8> {
    [&[ACCOUNT], address.as_str().as_bytes()].concat()
}

pub(crate) fn chunk_key(address: &Address, chunk: u64) -> Vec<u8> {
    let address = address.as_str().as_bytes();
    [&[CHUNK], address, &[0], &chunk.to_be_bytes()].concat()
}

pub(crate) fn chunks_from(address: &Address, first: u64) -> KeyRange {
    KeyRange::new(&chunk_key(address, first)[..]..=&chunk_key(address, u64::MAX)[..])
}
