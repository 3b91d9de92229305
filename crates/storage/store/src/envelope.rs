//! The header that every page, log record, map frame and root starts with.
//!
//! ```text
//! checksum 16 | kind 4 | format 4 | tag 16 | length 4 | body ...
//! ```
//!
//! The *tag* proves who wrote it (I10). It is a BLAKE3 MAC, keyed with the database's secret
//! [`Identity`], of the kind, format and length, and of the body's first 20 bytes, where a page or
//! record states its place and version. So a header can be judged before its body is read, and
//! seeing one tag does not help to make another.
//!
//! The *checksum* proves that it is whole. It is XXH3-128 of everything after itself, seeded with
//! the tag, so that a sender cannot prepare two bodies with one checksum.
//!
//! None of this may change again: it is how an old program tells a newer format from damage.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::sabotage::Sabotage;
use crate::{Damage, Identity};

pub const FORMAT: u32 = 3;
/// Earlier formats had a constant in place of the tag, and no seed.
const FIRST_TAGGED_FORMAT: u32 = 3;
pub const ENVELOPE_BYTES: usize = size_of::<Envelope>();
const TAGGED_BODY_BYTES: usize = 20;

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
pub const SEGMENT: Kind = *b"CdSg";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Envelope {
    pub checksum: Checksum,
    pub kind: Kind,
    format: U32,
    tag: [u8; 16],
    pub length: U32,
}

impl Envelope {
    pub fn format(&self) -> u32 {
        self.format.get()
    }

    pub fn has_known_kind(&self) -> bool {
        [PAGE, RECORD, FRAME, ROOT, SEGMENT].contains(&self.kind)
    }

    /// The tag that the owner of `identity` gives this envelope. `body` may run on, or be cut short.
    fn tag_for(&self, body: &[u8], identity: Identity) -> [u8; 16] {
        let body_bytes = (self.length.get() as usize).saturating_sub(ENVELOPE_BYTES);
        let body = &body[..body.len().min(body_bytes).min(TAGGED_BODY_BYTES)];
        let mut key = [0; blake3::KEY_LEN];
        if !Sabotage::NoSecret.is_on() {
            key[..identity.0.len()].copy_from_slice(&identity.0);
        }
        let mut input = [0; 12 + TAGGED_BODY_BYTES];
        input[..4].copy_from_slice(&self.kind);
        input[4..8].copy_from_slice(self.format.as_bytes());
        input[8..12].copy_from_slice(self.length.as_bytes());
        input[12..][..body.len()].copy_from_slice(body);
        let mac = blake3::keyed_hash(&key, &input);
        *mac.as_bytes().first_chunk().expect("a hash is longer")
    }
}

/// `whole` is an envelope and its body.
fn checksum_of(whole: &[u8]) -> Checksum {
    let envelope = peek(whole).expect("it starts with an envelope");
    let seed = match envelope.format() {
        ..FIRST_TAGGED_FORMAT => 0,
        _ => u64::from_le_bytes(*envelope.tag.first_chunk().expect("a tag is longer")),
    };
    let rest = &whole[size_of::<Checksum>()..];
    Checksum(XxHash3_128::oneshot_with_seed(seed, rest).to_le_bytes())
}

/// Fills in the envelope in front of a finished header, with a checksum that is already known.
pub fn stamp(bytes: &mut [u8], kind: Kind, identity: Identity, checksum: Checksum) {
    let mut envelope = Envelope {
        checksum,
        kind,
        format: FORMAT.into(),
        tag: [0; 16],
        length: (bytes.len() as u32).into(),
    };
    envelope.tag = envelope.tag_for(&bytes[ENVELOPE_BYTES..], identity);
    bytes[..ENVELOPE_BYTES].copy_from_slice(envelope.as_bytes());
}

pub fn seal(bytes: &mut [u8], kind: Kind, identity: Identity) -> Checksum {
    stamp(bytes, kind, identity, Checksum::ZERO);
    let checksum = checksum_of(bytes);
    bytes[..size_of::<Checksum>()].copy_from_slice(&checksum.0);
    checksum
}

/// Renews the tag and checksum of the thing at the start of `bytes`, whatever its other fields say.
/// It lets tests forge what only a copy could have written. Does nothing if the length is impossible.
pub fn reseal(bytes: &mut [u8], identity: Identity) {
    let length = peek(bytes).map_or(0, |envelope| envelope.length.get() as usize);
    if let Some(whole) = bytes.get_mut(..length)
        && let Ok((envelope, body)) = Envelope::mut_from_prefix(whole)
    {
        envelope.tag = envelope.tag_for(body, identity);
        let checksum = checksum_of(whole);
        whole[..size_of::<Checksum>()].copy_from_slice(&checksum.0);
    }
}

/// Whether a copy of this database wrote the header at the start of `bytes`. The rest may be torn.
pub fn is_ours(bytes: &[u8], identity: Identity) -> bool {
    Envelope::ref_from_prefix(bytes)
        .is_ok_and(|(envelope, body)| envelope.tag == envelope.tag_for(body, identity))
}

/// The envelope at the start of `bytes`, unchecked.
pub fn peek(bytes: &[u8]) -> Option<&Envelope> {
    Some(Envelope::ref_from_prefix(bytes).ok()?.0)
}

/// Checks the thing at the start of `bytes`, and returns it, envelope included.
pub fn open(bytes: &[u8], kind: Kind, identity: Identity) -> Result<&[u8], Damage> {
    let envelope = peek(bytes).ok_or(Damage::Truncated)?;
    let length = envelope.length.get() as usize;
    if length < ENVELOPE_BYTES || !envelope.has_known_kind() {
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
    if checksum_of(whole) != envelope.checksum {
        return Err(Damage::Corrupt);
    }
    // Then the tag: anybody can write a checksum and a format number.
    if !is_ours(whole, identity) {
        return Err(Damage::Foreign);
    }
    match envelope.format() {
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
