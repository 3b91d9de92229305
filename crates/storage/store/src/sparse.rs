//! Pages of which a disk keeps only the first block.
//!
//! The log and the peers carry nothing of a page but its payload, so that has a mark. Mail can fill a
//! payload too, and must keep its blocks to be rewritten on a full disk. So the mark has a MAC of the
//! page's number. Only a buffer whose mark has passed here is stored with a hole.

use candor_disk::{BLOCK_BYTES, Buffer};

use crate::page::claimed_page;
use crate::{Identity, PAGE_BYTES, PAYLOAD_BYTES, PageId, Payload};

/// A mark ends with this, at the end of the page's first block.
pub const SPARSE_WORDS: &[u8] = b"the rest of this page is a hole.";
const MARK_END: usize = PAYLOAD_BYTES - (PAGE_BYTES - BLOCK_BYTES);

fn mark(identity: Identity, page: PageId) -> Vec<u8> {
    let number = u64::from(page.0).to_le_bytes();
    let mac = blake3::keyed_hash(
        &blake3::derive_key("candor sparse page", &identity.0),
        &number,
    );
    [&mac.as_bytes()[..16], &number, SPARSE_WORDS].concat()
}

/// For a payload of zeros.
pub fn mark_sparse(payload: &mut Payload, identity: Identity, page: PageId) {
    let mark = mark(identity, page);
    payload[MARK_END - mark.len()..MARK_END].copy_from_slice(&mark);
}

pub fn make_sparse_if_marked(image: &mut Buffer, identity: Identity) {
    let is_marked = |page| {
        let first = &image[..BLOCK_BYTES];
        first.ends_with(SPARSE_WORDS) && first.ends_with(&mark(identity, page))
    };
    if claimed_page(image).is_some_and(is_marked) {
        image.make_sparse();
    }
}
