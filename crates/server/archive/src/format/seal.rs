//! An object is a row of blocks, so that one can be read without the rest:
//!
//! ```text
//! length 4 | nonce 12 | AES-256-GCM of the content | tag 16
//! ```
//!
//! The key follows from the object's name, and the tag covers the block's offset. So nothing passes
//! in another place: not an older object, another database's, or another cluster's.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::Flaw;

const LENGTH_BYTES: usize = 4;
const TAG_BYTES: usize = 16;
pub(super) const OVERHEAD_BYTES: usize = LENGTH_BYTES + NONCE_LEN + TAG_BYTES;

pub(crate) struct Seal(LessSafeKey);

impl Seal {
    pub fn new(secret: &[u8; 32], object: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("candor archive object 1");
        let key = hasher.update(secret).update(object.as_bytes()).finalize();
        let key = UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("a key of 256 bits");
        Self(LessSafeKey::new(key))
    }

    /// Adds a block to the end of the object.
    pub fn append(&self, object: &mut Vec<u8>, content: &[u8]) {
        let place = Aad::from((object.len() as u64).to_le_bytes());
        // Two uploaders may write one name, so the nonce cannot follow from the offset.
        let nonce = crate::random();
        object.extend((content.len() as u32).to_le_bytes());
        object.extend(nonce);
        let start = object.len();
        object.extend_from_slice(content);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = (self.0).seal_in_place_separate_tag(nonce, place, &mut object[start..]);
        object.extend(tag.expect("a block is far shorter than the limit").as_ref());
    }

    /// Opens the block at the front of `bytes`, which lies at `offset`. Returns its content.
    pub fn open(&self, bytes: &[u8], offset: u64) -> Result<Vec<u8>, Flaw> {
        let (length, rest) = bytes.split_first_chunk().ok_or(Flaw::CutShort)?;
        let (nonce, rest) = rest.split_first_chunk().ok_or(Flaw::CutShort)?;
        let length = u32::from_le_bytes(*length) as usize;
        let mut content = (rest.get(..length + TAG_BYTES).ok_or(Flaw::CutShort)?).to_vec();
        let (nonce, place) = (Nonce::assume_unique_for_key(*nonce), offset.to_le_bytes());
        let opened = self.0.open_in_place(nonce, Aad::from(place), &mut content);
        opened.map_err(|_| Flaw::Altered)?;
        content.truncate(length);
        Ok(content)
    }

    /// The same, for a block that should take up exactly `block_bytes`.
    pub fn open_exact(&self, bytes: &[u8], at: u64, block_bytes: usize) -> Result<Vec<u8>, Flaw> {
        let block = bytes.get(..block_bytes).ok_or(Flaw::CutShort)?;
        let content = self.open(block, at).ok();
        (content.filter(|it| it.len() + OVERHEAD_BYTES == block_bytes)).ok_or(Flaw::Altered)
    }

    /// The same, for the block with which `bytes` should end.
    pub fn open_last(&self, bytes: &[u8], offset: u64) -> Result<Vec<u8>, Flaw> {
        let content = self.open(bytes, offset)?;
        let is_last = content.len() + OVERHEAD_BYTES == bytes.len();
        is_last.then_some(content).ok_or(Flaw::Altered)
    }

    /// The content of each block that is sound. A damaged one is taken to have `usual_bytes`,
    /// unless the length that it states leads to a sound one.
    pub fn sound_blocks(&self, object: &[u8], usual_bytes: usize) -> Vec<Vec<u8>> {
        let open = |at: usize| self.open(object.get(at..)?, at as u64).ok();
        let (mut blocks, mut offset) = (Vec::new(), 0);
        while let Some(length) = object.get(offset..).and_then(|rest| rest.first_chunk()) {
            let next = offset + u32::from_le_bytes(*length) as usize + OVERHEAD_BYTES;
            let block = open(offset);
            let leads_on = block.is_some() || open(next).is_some();
            offset = if leads_on { next } else { offset + usual_bytes };
            blocks.extend(block);
        }
        blocks
    }

    /// The object with zeros for the content of each block that `is_unused`, by its offset and length.
    /// `None` if they all have zeros already.
    pub fn blanked(
        &self,
        object: &[u8],
        is_unused: impl Fn(usize, usize) -> bool,
    ) -> Result<Option<Vec<u8>>, Flaw> {
        let (mut blanked, mut is_changed) = (Vec::with_capacity(object.len()), false);
        while let rest @ [_, ..] = &object[blanked.len()..] {
            let content = self.open(rest, blanked.len() as u64)?;
            let block = &rest[..content.len() + OVERHEAD_BYTES];
            if is_unused(blanked.len(), block.len()) && content.iter().any(|&it| it != 0) {
                self.append(&mut blanked, &vec![0; content.len()]);
                is_changed = true;
            } else {
                blanked.extend_from_slice(block);
            }
        }
        Ok(is_changed.then_some(blanked))
    }

    /// Checks each block of an object that should have `object_bytes`.
    pub fn check_all(&self, object: &[u8], object_bytes: u64) -> Result<(), Flaw> {
        if (object.len() as u64) < object_bytes {
            return Err(Flaw::CutShort);
        }
        let mut offset = 0;
        while offset < object.len() {
            let content = self.open(&object[offset..], offset as u64);
            offset += content.map_err(|_| Flaw::Altered)?.len() + OVERHEAD_BYTES;
        }
        Ok(())
    }
}
