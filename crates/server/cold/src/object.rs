//! An object is a body's packed bytes in blocks of 64 KiB, each sealed with AES-256-GCM.
//!
//! It has no header: its name, key and length are in the message's record, which a checked page
//! vouches for. The key is used for this one content only, so a block's number is its nonce.

use std::ops::Range;

use bytes::Bytes;
use candor_mail::{ColdObject, ObjectName};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::Fault;

/// All objects lie below it, in each holder.
pub const FOLDER: &str = "cold";
pub(crate) const BLOCK_BYTES: u64 = 64 << 10;
const TAG_BYTES: u64 = 16;
const SEALED_BLOCK_BYTES: u64 = BLOCK_BYTES + TAG_BYTES;
/// The format's version is sealed into each block.
const FORMAT: &[u8] = b"candor cold 1";

/// Its length is set once the bytes are read.
pub(crate) fn draw(cluster: [u8; 16]) -> ColdObject {
    ColdObject {
        cluster,
        name: ObjectName(candor_process::random_bytes()),
        key: candor_process::random_bytes(),
        bytes: 0,
    }
}

/// The two levels keep a file system's folders small.
pub(crate) fn path(object: &ColdObject) -> String {
    let (cluster, name) = (hex::encode(object.cluster), hex::encode(object.name.0));
    format!("{FOLDER}/{cluster}/{}/{}/{name}", &name[..2], &name[2..4])
}

pub(crate) fn all_blocks(object: &ColdObject) -> Range<u64> {
    blocks_of(&(0..object.bytes))
}

/// The numbers of the blocks that hold those bytes.
pub(crate) fn blocks_of(range: &Range<u64>) -> Range<u64> {
    range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
}

/// Where the blocks lie in the stored object.
pub(crate) fn sealed_range(object: &ColdObject, blocks: &Range<u64>) -> Range<u64> {
    let place = |block: u64| (block * BLOCK_BYTES).min(object.bytes) + block * TAG_BYTES;
    place(blocks.start)..place(blocks.end)
}

/// What it takes in a holder.
pub(crate) fn stored_bytes(object: &ColdObject) -> u64 {
    sealed_range(object, &all_blocks(object)).end
}

pub(crate) fn seal(object: &ColdObject, plain: &[u8]) -> Bytes {
    assert_eq!(
        plain.len() as u64,
        object.bytes,
        "the object has that length"
    );
    let (key, context) = (key_of(object), context_of(object));
    let mut sealed = Vec::with_capacity(stored_bytes(object) as usize);
    for (number, block) in (0..).zip(plain.chunks(BLOCK_BYTES as usize)) {
        let start = sealed.len();
        sealed.extend_from_slice(block);
        let tag = key.seal_in_place_separate_tag(
            nonce(number),
            Aad::from(&context),
            &mut sealed[start..],
        );
        sealed.extend_from_slice(tag.expect("a block is short").as_ref());
    }
    sealed.into()
}

/// Takes any bytes, and gives the blocks only if all are just those that were sealed.
pub(crate) fn open(
    object: &ColdObject,
    blocks: &Range<u64>,
    sealed: &[u8],
) -> Result<Vec<Bytes>, Fault> {
    let Range { start, end } = sealed_range(object, blocks);
    if sealed.len() as u64 != end - start {
        return Err(Fault::Damaged);
    }
    let (key, context) = (key_of(object), context_of(object));
    let numbered = blocks
        .clone()
        .zip(sealed.chunks(SEALED_BLOCK_BYTES as usize));
    numbered
        .map(|(number, block)| {
            let mut block = block.to_vec();
            let plain = key.open_in_place(nonce(number), Aad::from(&context), &mut block);
            let length = plain.map_err(|_| Fault::Damaged)?.len();
            block.truncate(length);
            Ok(block.into())
        })
        .collect()
}

fn key_of(object: &ColdObject) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &object.key).expect("the key has 256 bits"))
}

fn context_of(object: &ColdObject) -> Vec<u8> {
    [FORMAT, &object.name.0, &object.bytes.to_le_bytes()].concat()
}

fn nonce(block: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&block.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed(bytes: u64) -> (ColdObject, Vec<u8>, Bytes) {
        let object = ColdObject {
            cluster: [1; 16],
            name: ObjectName([2; 16]),
            key: [3; 32],
            bytes,
        };
        let plain = Vec::from_iter((0..bytes).map(|it| (it % 251) as u8));
        (object, plain.clone(), seal(&object, &plain))
    }

    #[test]
    fn any_run_of_blocks_opens_by_itself() {
        for bytes in [
            1,
            BLOCK_BYTES - 1,
            BLOCK_BYTES,
            BLOCK_BYTES + 1,
            3 * BLOCK_BYTES,
        ] {
            let (object, plain, sealed) = sealed(bytes);
            let count = all_blocks(&object).end;
            for blocks in
                (0..count).flat_map(|first| (first + 1..=count).map(move |end| first..end))
            {
                let Range { start, end } = sealed_range(&object, &blocks);
                let opened = open(&object, &blocks, &sealed[start as usize..end as usize]);
                let wanted = blocks.start * BLOCK_BYTES..bytes.min(blocks.end * BLOCK_BYTES);
                assert!(
                    opened.unwrap().concat() == plain[wanted.start as usize..wanted.end as usize]
                );
            }
        }
    }

    #[test]
    fn a_block_in_another_place_or_object_is_damaged() {
        let (object, _, sealed) = sealed(2 * BLOCK_BYTES);
        let first = &sealed[..SEALED_BLOCK_BYTES as usize];
        assert!(open(&object, &(0..1), first).is_ok());
        assert_eq!(open(&object, &(1..2), first), Err(Fault::Damaged));
        let (name, bytes) = (ObjectName([9; 16]), BLOCK_BYTES);
        for other in [
            ColdObject { name, ..object },
            ColdObject { bytes, ..object },
        ] {
            assert_eq!(open(&other, &(0..1), first), Err(Fault::Damaged));
        }
    }

    /// Stored objects must open in every later release.
    #[test]
    fn the_format_stays_as_it_is() {
        let (object, _, sealed) = sealed(3);
        assert_eq!(
            hex::encode(sealed),
            "6125849f6e792902168b10467e604bbad5b418"
        );
        let (cluster, name) = ("01".repeat(16), "02".repeat(16));
        assert_eq!(path(&object), format!("cold/{cluster}/02/02/{name}"));
    }
}
