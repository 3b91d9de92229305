//! A page on disk:
//!
//! ```text
//! envelope 44 | page 4 | epoch 4 | reserved 4 | position 8 | payload ...
//! ```
//!
//! A page that was never written is all zeros, and is checked for that like any other.

use std::sync::{Arc, LazyLock};

use candor_disk::Buffer;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::envelope::{self, Checksum, ENVELOPE_BYTES, Envelope};
use crate::sabotage::Sabotage;
use crate::thin;
use crate::{Damage, Epoch, Identity, Lsn, PageId, Position};

pub const PAGE_BYTES: usize = 16 * 1024;
const HEADER_BYTES: usize = size_of::<Header>();
pub const PAYLOAD_BYTES: usize = PAGE_BYTES - HEADER_BYTES;

/// The part of a page that the layers above own.
pub type Payload = [u8; PAYLOAD_BYTES];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    envelope: Envelope,
    page: U32,
    epoch: U32,
    reserved: U32,
    position: U64,
}

fn header(image: &[u8]) -> &Header {
    Header::ref_from_prefix(image).expect("a whole page").0
}

impl Header {
    fn version(&self) -> Lsn {
        Lsn {
            epoch: Epoch(self.epoch.get()),
            position: Position(self.position.get()),
        }
    }
}

/// Four bytes of a page's checksum. Two histories can give one version different content, for
/// instance after a machine was reverted with its memory. This tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint([u8; 4]);

impl Fingerprint {
    /// For a page that an earlier release or a restore wrote, until it is read or changed.
    pub const UNKNOWN: Self = Self([0; 4]);

    /// Unknown too, and this copy's own image of that version may be a fork's. Only a patch ends that.
    pub const UNPROVEN: Self = Self([0xff; 4]);

    pub fn of(checksum: Checksum) -> Self {
        let (first, _) = U32::read_from_prefix(checksum.as_bytes()).expect("it is longer");
        Self(first.get().max(1).to_le_bytes())
    }

    pub fn bits(self) -> u32 {
        u32::from_le_bytes(self.0)
    }

    pub fn is_known(self) -> bool {
        self != Self::UNKNOWN && self != Self::UNPROVEN
    }

    /// What an image from another copy is held to.
    pub fn for_other_copy(self) -> Self {
        if self.is_known() { self } else { Self::UNKNOWN }
    }

    /// Whether an image with the fingerprint `found` must be refused.
    pub fn refuses(self, found: Self) -> bool {
        self != Self::UNKNOWN && self != found && !Sabotage::ignores_fingerprints()
    }

    /// Whether both are known, and name different content.
    pub fn contradicts(self, other: Self) -> bool {
        self.is_known() && other.is_known() && self != other && !Sabotage::ignores_fingerprints()
    }
}

/// What a page must be. The version names one content within a history (I3), and with the
/// fingerprint across all of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stamp {
    pub identity: Identity,
    pub page: PageId,
    pub version: Lsn,
    pub fingerprint: Fingerprint,
}

impl Stamp {
    pub fn new(identity: Identity, page: PageId, version: Lsn) -> Self {
        Self {
            identity,
            page,
            version,
            fingerprint: Fingerprint::UNKNOWN,
        }
    }

    /// Writes the whole header, with a checksum that came from the log.
    pub fn write(self, image: &mut Buffer, checksum: Checksum) {
        let body = &mut image[ENVELOPE_BYTES..HEADER_BYTES];
        body.fill(0);
        let header = Header::mut_from_prefix(image).expect("a whole page").0;
        header.page = self.page.0.into();
        header.epoch = self.version.epoch.0.into();
        header.position = self.version.position.0.into();
        envelope::stamp(image, envelope::PAGE, self.identity, checksum);
    }
}

pub(crate) fn payload(image: &Buffer) -> &Payload {
    image.last_chunk().expect("a whole page")
}

pub(crate) fn payload_mut(image: &mut Buffer) -> &mut Payload {
    image.last_chunk_mut().expect("a whole page")
}

/// The version that an image says it has. That proves nothing.
pub fn claimed_version(image: &[u8]) -> Option<Lsn> {
    (image.len() == PAGE_BYTES).then(|| header(image).version())
}

/// The page that an image says it is. That proves nothing either.
pub(crate) fn claimed_page(image: &[u8]) -> Option<PageId> {
    (image.len() == PAGE_BYTES).then(|| PageId(header(image).page.get()))
}

/// The version of an image that is whole and in its own place.
pub(crate) fn identify(image: &[u8], identity: Identity, page: PageId) -> Result<Lsn, Damage> {
    if image.len() != PAGE_BYTES {
        return Err(Damage::Truncated);
    }
    match envelope::open(image, envelope::PAGE, identity) {
        Err(Damage::Blank) => Ok(Lsn::NEVER),
        Err(damage) => Err(damage),
        Ok(whole) if whole.len() != PAGE_BYTES => Err(Damage::Corrupt),
        Ok(_) if header(image).page.get() != page.0 => Err(Damage::Misplaced),
        Ok(_) => Ok(header(image).version()),
    }
}

/// A whole page of this database, with the number and version that it states.
pub(crate) fn recognise(image: &[u8], identity: Identity) -> Option<(PageId, VerifiedPage)> {
    let version = claimed_version(image).filter(|&version| version != Lsn::NEVER)?;
    let page = PageId(header(image).page.get());
    let stamp = Stamp::new(identity, page, version);
    let image = VerifiedPage::check(Buffer::padded(image), stamp).ok()?;
    Some((page, image))
}

/// A page that is whole, in its own place, and has the version and content that were asked for.
/// Bytes from a disk or a peer become one only through [`VerifiedPage::check`].
#[derive(Clone, Debug)]
pub struct VerifiedPage(Arc<Buffer>);

pub(crate) struct Rejected {
    pub damage: Damage,
    pub image: Buffer,
}

impl VerifiedPage {
    pub(crate) fn check(image: Buffer, expected: Stamp) -> Result<Self, Rejected> {
        if Sabotage::NoPageCheck.is_on() {
            return Ok(Self(Arc::new(image)));
        }
        let damage = match identify(&image, expected.identity, expected.page) {
            Ok(found) if found == expected.version => {
                let fingerprint = Fingerprint::of(header(&image).envelope.checksum);
                if !expected.fingerprint.refuses(fingerprint) {
                    return Ok(Self::new(image, expected.identity));
                }
                Damage::OtherHistory
            }
            Ok(_) if Sabotage::NoVersionCheck.is_on() => return Ok(Self::seal(image, expected)),
            Ok(Lsn::NEVER) if thin::is_hole(&expected) => return Ok(Self::seal(image, expected)),
            Ok(Lsn::NEVER) => Damage::Blank,
            Ok(found) if found < expected.version => Damage::Stale { found },
            Ok(found) => Damage::Ahead { found },
            Err(damage) => damage,
        };
        Err(Rejected { damage, image })
    }

    /// Makes a new version of a page, from a transaction's own bytes.
    pub(crate) fn seal(mut image: Buffer, stamp: Stamp) -> Self {
        stamp.write(&mut image, Checksum::ZERO);
        envelope::seal(&mut image, envelope::PAGE, stamp.identity);
        Self::new(image, stamp.identity)
    }

    fn new(mut image: Buffer, identity: Identity) -> Self {
        crate::make_sparse_if_marked(&mut image, identity);
        Self(Arc::new(image))
    }

    pub(crate) fn blank() -> Self {
        static BLANK: LazyLock<Arc<Buffer>> = LazyLock::new(|| Buffer::zeroed(PAGE_BYTES).into());
        Self(BLANK.clone())
    }

    pub fn version(&self) -> Lsn {
        header(&self.0).version()
    }

    pub fn payload(&self) -> &Payload {
        payload(&self.0)
    }

    /// The page as it lies on disk.
    pub fn image(&self) -> &Arc<Buffer> {
        &self.0
    }

    pub(crate) fn checksum(&self) -> Checksum {
        header(&self.0).envelope.checksum
    }

    pub(crate) fn to_buffer(&self) -> Buffer {
        Buffer::clone(&self.0)
    }
}
