//! One packed block. Numbers are little-endian.
//!
//! ```text
//! checksum    u64   XXH3 of the original bytes
//! runs        u16
//! compressed  u8    0 nothing, 1 the text, 2 the text and the decoded bytes together
//! each run          text before it u16, lines u16, columns u16, 1 for CRLF or 0 for LF u8
//! the text          all that is in no run
//! decoded bytes     of each run in turn
//! ```

use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::compression::{compress, decompress, looks_like_noise};
use crate::runs::{self, Parts, Run};

const NOTHING: u8 = 0;
const TEXT: u8 = 1;
const EVERYTHING: u8 = 2;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
struct Header {
    checksum: U64,
    runs: U16,
    compressed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("a packed block is malformed")]
    Malformed,
    #[error("a block unpacks to other bytes than were packed")]
    Altered,
    #[error("the place is not among the bytes that were read")]
    OutOfRange,
}

/// `None` unless the result is shorter, and has been seen to unpack to the very same bytes. So a
/// mistake here, or in a library, costs room and not mail.
pub(crate) fn pack(block: &[u8]) -> Option<Vec<u8>> {
    let packed = encode(block);
    if packed.len() >= block.len() {
        return None;
    }
    if !unpack(&packed, block.len() as u16).is_ok_and(|unpacked| unpacked == block) {
        // Tests and fuzzers must not be spared.
        debug_assert!(false, "a block did not survive packing");
        tracing::error!("a block did not survive packing, and is kept as it came; this is a bug");
        return None;
    }
    Some(packed)
}

fn encode(block: &[u8]) -> Vec<u8> {
    let Parts {
        runs,
        mut text,
        mut decoded,
    } = runs::split(block);
    let mut attempt = TEXT;
    if !decoded.is_empty() && !looks_like_noise(&decoded) {
        text.append(&mut decoded);
        attempt = EVERYTHING;
    }
    let (compressed, front) = compress(&text).map_or((NOTHING, text), |it| (attempt, it));
    let header = Header {
        checksum: XxHash3_64::oneshot(block).into(),
        runs: U16::new(runs.len() as u16),
        compressed,
    };
    [header.as_bytes(), runs.as_bytes(), &front, &decoded].concat()
}

/// Takes any bytes, and allocates no more than a few times `bytes`.
pub(crate) fn unpack(packed: &[u8], bytes: u16) -> Result<Vec<u8>, Unreadable> {
    let (header, rest) = Header::ref_from_prefix(packed).map_err(|_| Unreadable::Malformed)?;
    let block = decode(header, rest, bytes.into()).filter(|it| it.len() == usize::from(bytes));
    let block = block.ok_or(Unreadable::Malformed)?;
    match XxHash3_64::oneshot(&block) == header.checksum.get() {
        true => Ok(block),
        false => Err(Unreadable::Altered),
    }
}

fn decode(header: &Header, rest: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let (runs, rest) = <[Run]>::ref_from_prefix_with_elems(rest, header.runs.into()).ok()?;
    let text_bytes =
        (runs.iter()).try_fold(bytes, |left, it| left.checked_sub(it.encoded_bytes()))?;
    let decoded_bytes: usize = runs.iter().map(|run| run.decoded_bytes()).sum();
    match header.compressed {
        NOTHING => {
            let (text, decoded) = rest.split_at_checked(text_bytes)?;
            runs::join(runs, text, decoded, bytes)
        }
        TEXT if runs.is_empty() => decompress(rest, bytes),
        TEXT => {
            let (front, decoded) = rest.split_at(rest.len().checked_sub(decoded_bytes)?);
            runs::join(runs, &decompress(front, text_bytes)?, decoded, bytes)
        }
        EVERYTHING => {
            let both = decompress(rest, text_bytes + decoded_bytes)?;
            runs::join(runs, &both[..text_bytes], &both[text_bytes..], bytes)
        }
        _ => None,
    }
}
