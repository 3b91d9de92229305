//! The object that the operator's key opens. It holds the storage secret, from which the keys
//! of all others follow (I10).
//!
//! ```text
//! "CdArchiv" | format 4 | fingerprint of the key 16 | one sealed block | BLAKE3 of all that 32
//! ```
//!
//! The hash proves nothing. It tells a damaged object from a wrong key.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Seal, UnixMs};
use crate::Flaw;

const MAGIC: &[u8; 8] = b"CdArchiv";
const FORMAT: u32 = 1;
const HEADER_BYTES: usize = 28;

#[derive(Clone, PartialEq, Eq)]
pub struct Key(pub [u8; 32]);

impl Key {
    /// Everybody knows it, so whoever can read the archive can read the mail.
    pub const NONE: Self = Self([0; 32]);

    fn fingerprint(&self) -> [u8; 16] {
        let derived = blake3::derive_key("candor archive key fingerprint 1", &self.0);
        *derived.first_chunk().expect("a key is longer")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

/// All that a restore must know of a cluster.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub cluster_id: [u8; 16],
    pub storage_secret: [u8; 32],
    pub nodes: u32,
    pub databases: u32,
    pub log_bytes: u64,
    /// Follows from the `peer_secret`. Early descriptions end without one.
    #[serde(skip)]
    pub owner: Option<[u8; 16]>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Refusal {
    Flawed(Flaw),
    Format(u32),
    OtherKey { is_encrypted: bool },
}

impl Description {
    pub fn name(&self) -> String {
        hex::encode(self.cluster_id)
    }

    /// `began` is when the cluster first wrote to this archive.
    pub(crate) fn encode(&self, began: UnixMs, key: &Key) -> Vec<u8> {
        let mut object = [&MAGIC[..], &FORMAT.to_le_bytes(), &key.fingerprint()].concat();
        let mut content = super::encode(&(self, began));
        content.extend(self.owner.iter().flatten());
        Seal::new(&key.0, &self.name()).append(&mut object, &content);
        object.extend(*blake3::hash(&object).as_bytes());
        object
    }

    pub(crate) fn decode(object: &[u8], name: &str, key: &Key) -> Result<(Self, UnixMs), Refusal> {
        let cut_short = || Refusal::Flawed(Flaw::CutShort);
        let (hashed, hash) = object.split_last_chunk::<32>().ok_or_else(cut_short)?;
        let (header, block) = (hashed.split_at_checked(HEADER_BYTES)).ok_or_else(cut_short)?;
        if blake3::hash(hashed) != *hash || !header.starts_with(MAGIC) {
            return Err(Refusal::Flawed(Flaw::Altered));
        }
        let (format, fingerprint) = header[MAGIC.len()..].split_first_chunk().expect("counted");
        if u32::from_le_bytes(*format) != FORMAT {
            return Err(Refusal::Format(u32::from_le_bytes(*format)));
        }
        if fingerprint != key.fingerprint() {
            let is_encrypted = fingerprint != Key::NONE.fingerprint();
            return Err(Refusal::OtherKey { is_encrypted });
        }
        let content = Seal::new(&key.0, name).open_last(block, HEADER_BYTES as u64);
        let content = content.map_err(Refusal::Flawed)?;
        let ((description, began), owner): ((Self, _), _) =
            postcard::take_from_bytes(&content).map_err(|_| Refusal::Flawed(Flaw::Inconsistent))?;
        let owner = owner.try_into().ok();
        Ok((
            Self {
                owner,
                ..description
            },
            began,
        ))
    }
}
