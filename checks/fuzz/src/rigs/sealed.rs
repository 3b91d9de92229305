//! The envelope of pages, records, map frames and roots, as a forger who has the secret knows it.

use std::ops::Range;

use candor_store::Identity;
use memchr::memmem;

/// Of every copy that the fuzzers make.
pub const IDENTITY: Identity = Identity([1; 16]);
pub const CHECKSUM: Range<usize> = 0..16;
pub const LENGTH: Range<usize> = 40..44;
pub const ENVELOPE_BYTES: usize = 44;
/// Every kind starts with these letters, and follows the checksum.
const KIND: &[u8] = b"Cd";

/// Where the envelope at the start of `bytes` says that it ends, if that is possible.
fn length(bytes: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(bytes.get(LENGTH)?.try_into().ok()?) as usize;
    (ENVELOPE_BYTES..=bytes.len())
        .contains(&length)
        .then_some(length)
}

/// Whatever looks like an envelope, with its body.
pub fn find_all(bytes: &[u8]) -> Vec<Range<usize>> {
    let starts = memmem::find_iter(bytes, KIND).filter_map(|kind| kind.checked_sub(CHECKSUM.end));
    starts
        .filter_map(|start| Some(start..start + length(&bytes[start..])?))
        .collect()
}

pub fn reseal(bytes: &mut [u8]) {
    candor_store::reseal(bytes, IDENTITY);
}

/// Seals all envelopes in `bytes`, and keeps each chained to the one before it.
pub fn reseal_all(bytes: &mut [u8]) {
    for range in find_all(bytes) {
        let (thing, rest) = bytes[range.start..].split_at_mut(range.len());
        let old = thing[CHECKSUM].to_vec();
        reseal(thing);
        replace(rest, &old, &thing[CHECKSUM]);
    }
}

/// Puts a new checksum wherever the old one is named.
pub fn replace(bytes: &mut [u8], old: &[u8], new: &[u8]) {
    for at in Vec::from_iter(memmem::find_iter(bytes, old)) {
        bytes[at..at + new.len()].copy_from_slice(new);
    }
}
