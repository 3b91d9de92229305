//! The little that the simulation knows of bytes on disk: the envelope, whose layout is fixed for
//! all time. It is read here without the store's help, so that the store does not judge itself.

use std::ops::Range;

use candor_disk::{BLOCK_BYTES, Buffer, Disk, FileId};
use twox_hash::XxHash3_128;

const CHECKSUM: Range<usize> = 0..16;
/// The part of the tag that seeds the checksum.
const SEED: Range<usize> = 24..32;
const LENGTH: Range<usize> = 40..44;
/// Kind and format.
const LABEL: Range<usize> = 16..24;
/// In a map frame: the checksum of the frame before it.
const PREVIOUS: Range<usize> = 44..60;

/// The length of the thing that starts here, without its padding.
pub(super) fn length(bytes: &[u8]) -> usize {
    u32::from_le_bytes(bytes[LENGTH].try_into().expect("four bytes")) as usize
}

fn checksum(bytes: &[u8]) -> [u8; 16] {
    let seed = u64::from_le_bytes(bytes[SEED].try_into().expect("eight bytes"));
    XxHash3_128::oneshot_with_seed(seed, &bytes[CHECKSUM.end..]).to_le_bytes()
}

/// Whether something with a good checksum starts here.
fn is_whole(bytes: &[u8]) -> bool {
    let whole = bytes.get(..length(bytes).max(LENGTH.end));
    whole.is_some_and(|whole| whole[CHECKSUM] == checksum(whole))
}

/// Where a reader must notice that `found`, the rest of a map file, does not start with the frame
/// `meant`. That is at once, unless it starts with another continuation of the same hash chain,
/// which a crash left over. Then it is where that chain breaks, or at its last frame.
pub(super) fn chain_break(meant: &[u8], found: &[u8]) -> usize {
    let (mut offset, mut previous) = (0, &meant[PREVIOUS]);
    loop {
        let frame = &found[offset..];
        let continues =
            is_whole(frame) && frame[LABEL] == meant[LABEL] && frame[PREVIOUS] == *previous;
        let next = offset + length(frame).next_multiple_of(BLOCK_BYTES);
        if !continues || next >= found.len() {
            return offset;
        }
        (offset, previous) = (next, &frame[CHECKSUM]);
    }
}

pub(crate) fn is_torn(page: &[u8]) -> bool {
    !is_whole(page) && page.iter().any(|&byte| byte != 0)
}

/// Turns a page into another database's, with the same number and version and a good checksum.
pub(super) fn make_foreign(page: &mut [u8]) {
    page[SEED.start] ^= 1;
    let checksum = checksum(page);
    page[CHECKSUM].copy_from_slice(&checksum);
}

/// Whole blocks, from a disk that is not failing just now.
pub(super) fn read(disk: &dyn Disk, file: FileId, offset: u64, bytes: usize) -> Buffer {
    let mut buffers = [Buffer::zeroed(bytes.max(BLOCK_BYTES))];
    disk.read(file, offset, &mut buffers).expect("no faults");
    let [buffer] = buffers;
    buffer
}
