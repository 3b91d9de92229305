//! The header that every page, log record, map frame and root starts with.
//!
//! ```text
//! checksum 16 | kind 4 | format 4 | identity 16 | length 4 | body ...
//! ```
//!
//! The checksum covers everything after itself. This layout must never change: it is how an old
//! program tells a newer format from damage.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{Damage, Identity};

pub const FORMAT: u32 = 2;
pub const ENVELOPE_BYTES: usize = size_of::<Envelope>();

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(transparent)]
pub struct Checksum([u8; 16]);

impl Checksum {
    pub const ZERO: Self = Self([0; 16]);

    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self(XxHash3_128::oneshot(bytes).to_le_bytes())
    }
}

pub type Kind = [u8; 4];
pub const PAGE: Kind = *b"CdPg";
pub const RECORD: Kind = *b"CdLg";
pub const FRAME: Kind = *b"CdMp";
pub const ROOT: Kind = *b"CdRt";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Envelope {
    pub checksum: Checksum,
    pub kind: Kind,
    format: U32,
    pub identity: [u8; 16],
    pub length: U32,
}

impl Envelope {
    pub fn has_known_format(&self) -> bool {
        self.format.get() == FORMAT
    }
}

/// Fills in the envelope at the start of `bytes`, with a checksum that is already known.
pub fn stamp(bytes: &mut [u8], kind: Kind, identity: Identity, checksum: Checksum) {
    let envelope = Envelope {
        checksum,
        kind,
        format: FORMAT.into(),
        identity: identity.0,
        length: (bytes.len() as u32).into(),
    };
    bytes[..ENVELOPE_BYTES].copy_from_slice(envelope.as_bytes());
}

pub fn seal(bytes: &mut [u8], kind: Kind, identity: Identity) -> Checksum {
    stamp(bytes, kind, identity, Checksum::ZERO);
    let (front, rest) = bytes.split_at_mut(size_of::<Checksum>());
    let checksum = Checksum::of(rest);
    front.copy_from_slice(&checksum.0);
    checksum
}

/// The envelope at the start of `bytes`, unchecked.
pub fn peek(bytes: &[u8]) -> Option<&Envelope> {
    Some(Envelope::ref_from_prefix(bytes).ok()?.0)
}

/// Checks the thing at the start of `bytes`, and returns it, envelope included.
pub fn open(bytes: &[u8], kind: Kind, identity: Identity) -> Result<&[u8], Damage> {
    let envelope = peek(bytes).ok_or(Damage::Truncated)?;
    let length = envelope.length.get() as usize;
    if length < ENVELOPE_BYTES || ![PAGE, RECORD, FRAME, ROOT].contains(&envelope.kind) {
        // A page or root comes alone. After a record's or frame's envelope, its neighbours follow.
        let own = match kind {
            PAGE | ROOT => bytes,
            _ => &bytes[..ENVELOPE_BYTES],
        };
        let blank = own.iter().all(|&byte| byte == 0);
        return Err(if blank {
            Damage::Blank
        } else {
            Damage::Corrupt
        });
    }
    if envelope.kind != kind {
        return Err(Damage::Misplaced);
    }
    let whole = bytes.get(..length).ok_or(Damage::Corrupt)?;
    // Checksum first: the other fields of a torn envelope prove nothing.
    if Checksum::of(&whole[size_of::<Checksum>()..]) != envelope.checksum {
        return Err(Damage::Corrupt);
    }
    if envelope.identity != identity.0 {
        return Err(Damage::Foreign);
    }
    match envelope.format.get() {
        FORMAT => Ok(whole),
        found => Err(Damage::UnknownFormat { found }),
    }
}

pub fn encode(value: &impl Serialize, kind: Kind, identity: Identity) -> (Vec<u8>, Checksum) {
    let mut bytes =
        postcard::to_extend(value, vec![0; ENVELOPE_BYTES]).expect("writing to a Vec cannot fail");
    let checksum = seal(&mut bytes, kind, identity);
    (bytes, checksum)
}

/// Decodes what [`open`] returned.
pub fn decode<T: DeserializeOwned>(whole: &[u8]) -> Result<T, Damage> {
    postcard::from_bytes(&whole[ENVELOPE_BYTES..]).map_err(|_| Damage::Corrupt)
}
