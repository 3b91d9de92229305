//! The little that the simulation knows of bytes on disk: the envelope, and the headers
//! of pages and records. They are read here without the store's help, so that the store does not judge itself.

use std::ops::Range;

use candor_disk::{BLOCK_BYTES, Buffer, Disk, FileId};
use candor_store::{Epoch, FORMAT, Lsn, PAGE_BYTES, PAYLOAD_BYTES, PageId, Position, Record};
use twox_hash::XxHash3_128;

const CHECKSUM: Range<usize> = 0..16;
/// The part of the tag that seeds the checksum.
const SEED: Range<usize> = 24..32;
const LENGTH: Range<usize> = 40..44;
/// Kind and format.
const LABEL: Range<usize> = 16..24;
/// In a map frame: the checksum of the frame before it.
const PREVIOUS: Range<usize> = 44..60;
const KIND: Range<usize> = 16..20;
const PAGE_NUMBER: Range<usize> = 44..48;
const PAGE_EPOCH: Range<usize> = 48..52;
const PAGE_POSITION: Range<usize> = 56..64;
const RECORD_EPOCH: Range<usize> = 44..48;
const RECORD_POSITION: Range<usize> = 48..56;
const CHANGE_HEADER_BYTES: usize = 32;

/// The length of the thing that starts here, without its padding.
pub(crate) fn length(bytes: &[u8]) -> usize {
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

/// The little-endian number in that range.
fn number(bytes: &[u8], range: Range<usize>) -> u64 {
    (bytes[range].iter().rev()).fold(0, |number, &byte| number << 8 | u64::from(byte))
}

fn version(bytes: &[u8], epoch: Range<usize>, position: Range<usize>) -> Lsn {
    Lsn {
        epoch: Epoch(number(bytes, epoch) as u32),
        position: Position(number(bytes, position)),
    }
}

/// The number and version of a page with a good checksum.
pub(crate) fn whole_page(image: &[u8]) -> Option<(PageId, Lsn)> {
    let is_page = image.len() == PAGE_BYTES && image[KIND] == *b"CdPg" && is_whole(image);
    let page = || PageId(number(image, PAGE_NUMBER) as u32);
    is_page.then(|| (page(), version(image, PAGE_EPOCH, PAGE_POSITION)))
}

/// All of the header but for its tag and checksum.
pub(crate) fn write_page_header(image: &mut [u8], page: PageId, version: Lsn) {
    image[..PAGE_BYTES - PAYLOAD_BYTES].fill(0);
    image[LABEL].copy_from_slice(&[*b"CdPg", FORMAT.to_le_bytes()].concat());
    image[LENGTH].copy_from_slice(&(PAGE_BYTES as u32).to_le_bytes());
    image[PAGE_NUMBER].copy_from_slice(&page.0.to_le_bytes());
    image[PAGE_EPOCH].copy_from_slice(&version.epoch.0.to_le_bytes());
    image[PAGE_POSITION].copy_from_slice(&version.position.0.to_le_bytes());
}

/// What one record does to one page.
pub(crate) struct PageChange {
    pub is_fresh: bool,
    pub previous: Position,
    /// The page's, after the change.
    pub checksum: Vec<u8>,
    spans: Vec<u8>,
}

impl PageChange {
    pub fn apply(&self, image: &mut [u8]) {
        let (payload, mut rest) = (&mut image[PAGE_BYTES - PAYLOAD_BYTES..], &self.spans[..]);
        if self.is_fresh {
            payload.fill(0);
        }
        while !rest.is_empty() {
            let (offset, bytes) = (number(rest, 0..2) as usize, number(rest, 2..4) as usize);
            payload[offset..][..bytes].copy_from_slice(&rest[4..][..bytes]);
            rest = &rest[4 + bytes..];
        }
    }
}

/// The version of the whole record that starts here, and its change to the page.
pub(crate) fn change_in_record(record: &[u8], page: PageId) -> Option<(Lsn, PageChange)> {
    if record[KIND] != *b"CdLg" || !is_whole(record) {
        return None;
    }
    let mut rest = record.get(Record::EMPTY_BYTES as usize..length(record))?;
    while rest.len() >= CHANGE_HEADER_BYTES {
        let change;
        (change, rest) =
            rest.split_at_checked(CHANGE_HEADER_BYTES + number(rest, 6..8) as usize)?;
        if number(change, 0..4) == u64::from(page.0) {
            let change = PageChange {
                is_fresh: number(change, 4..6) != 0,
                previous: Position(number(change, 8..16)),
                checksum: change[16..CHANGE_HEADER_BYTES].to_vec(),
                spans: change[CHANGE_HEADER_BYTES..].to_vec(),
            };
            return Some((version(record, RECORD_EPOCH, RECORD_POSITION), change));
        }
    }
    None
}

/// Turns a page into another database's, with the same number and version and a good checksum.
pub(super) fn make_foreign(page: &mut [u8]) {
    page[SEED.start] ^= 1;
    let checksum = checksum(page);
    page[CHECKSUM].copy_from_slice(&checksum);
}

/// Whole blocks, from a disk that is not failing just now.
pub(crate) fn read(disk: &dyn Disk, file: FileId, offset: u64, bytes: usize) -> Buffer {
    let mut buffers = [Buffer::zeroed(bytes.max(BLOCK_BYTES))];
    disk.read(file, offset, &mut buffers).expect("no faults");
    let [buffer] = buffers;
    buffer
}
