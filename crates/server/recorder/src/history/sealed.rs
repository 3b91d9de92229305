//! Older events, sorted by account and compressed, so that one account's take two reads.
//!
//! | bytes | hold, in little-endian words of 8 bytes |
//! |---|---|
//! | 16 | `CANDEVT1`, and the number of blocks |
//! | 24 for each block | The keys of its first and last account, and its length |
//! | 8 | A checksum of all that |
//! | the rest | The blocks. Each is a zstd frame of whole lines, with a checksum, and after an erasure zeros |

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use twox_hash::XxHash3_64;
use zstd::bulk::Compressor;

use super::line::{self, Line, key_of};

const MAGIC: &[u8; 8] = b"CANDEVT1";
const BLOCK_TEXT_BYTES: usize = 32 << 10;
const MAX_BLOCKS: u64 = 1 << 16;
const QUICK_LEVEL: i32 = 1;
/// For the rare block that does not get shorter by losing lines.
const THOROUGH_LEVEL: i32 = 19;

fn compressor(level: i32) -> io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(level)?;
    compressor.include_checksum(true)?;
    Ok(compressor)
}

/// An account's lines keep their order.
pub(super) fn encode<'a>(lines: impl Iterator<Item = Line<'a>>) -> io::Result<Vec<u8>> {
    let mut sorted = Vec::from_iter(lines.map(|it| (key_of(it.account), it.text)));
    sorted.sort_by_key(|(key, _)| *key);
    let (mut sorted, mut compressor) = (sorted.into_iter().peekable(), compressor(QUICK_LEVEL)?);
    let (mut index, mut blocks, mut text) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(&(first, _)) = sorted.peek() {
        let mut last = first;
        text.clear();
        while let Some((key, line)) = sorted.next_if(|_| text.len() < BLOCK_TEXT_BYTES) {
            last = key;
            text.extend_from_slice(line);
            text.push(b'\n');
        }
        let block = compressor.compress(&text)?;
        index.push([first, last, block.len() as u64]);
        blocks.extend(block);
    }
    let mut out = [*MAGIC, (index.len() as u64).to_le_bytes()].concat();
    out.extend(index.into_iter().flatten().flat_map(u64::to_le_bytes));
    out.extend(XxHash3_64::oneshot(&out).to_le_bytes());
    out.extend(blocks);
    Ok(out)
}

pub(super) struct SealedFile {
    file: File,
    pub blocks: Vec<Block>,
}

pub(super) struct Block {
    pub keys: RangeInclusive<u64>,
    offset: u64,
    bytes: usize,
}

/// Whether it comes from bytes that are wrong, and not from a disk that cannot give them now.
pub(super) fn is_garbled(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::InvalidData | ErrorKind::UnexpectedEof
    )
}

impl SealedFile {
    pub fn open(path: &Path, is_for_erasing: bool) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(is_for_erasing)
            .open(path)?;
        let mut start = [[0; 8]; 2];
        file.read_exact_at(start.as_flattened_mut(), 0)?;
        let count = u64::from_le_bytes(start[1]);
        if start[0] != *MAGIC || count > MAX_BLOCKS {
            return Err(ErrorKind::InvalidData.into());
        }
        let mut words = vec![[0; 8]; 3 + 3 * count as usize];
        file.read_exact_at(words.as_flattened_mut(), 0)?;
        let mut end = words.as_flattened().len() as u64;
        if words.pop() != Some(XxHash3_64::oneshot(words.as_flattened()).to_le_bytes()) {
            return Err(ErrorKind::InvalidData.into());
        }
        let blocks = words[2..].as_chunks().0.iter().map(|entry| {
            let [first, last, bytes] = entry.map(u64::from_le_bytes);
            end += bytes;
            Block {
                keys: first..=last,
                offset: end - bytes,
                bytes: bytes as usize,
            }
        });
        Ok(Self {
            blocks: blocks.collect(),
            file,
        })
    }

    pub fn read(&self, block: &Block) -> io::Result<Vec<u8>> {
        let mut stored = vec![0; block.bytes];
        self.file.read_exact_at(&mut stored, block.offset)?;
        let bytes = zstd::zstd_safe::find_frame_compressed_size(&stored).ok();
        let text = bytes.and_then(|it| zstd::decode_all(&stored[..it]).ok());
        text.ok_or(ErrorKind::InvalidData.into())
    }

    /// Writes the block again in its place. One that is garbled is zeroed, since it may hold such lines.
    pub fn erase(&self, block: &Block, is_doomed: impl Fn(&Line) -> bool) -> io::Result<()> {
        let mut stored = match self.read(block) {
            Ok(text) => {
                let mut kept = Vec::new();
                for line in line::split(&text)
                    .filter_map(Line::parse)
                    .filter(|it| !is_doomed(it))
                {
                    kept.extend_from_slice(line.text);
                    kept.push(b'\n');
                }
                if kept.len() == text.len() {
                    return Ok(());
                }
                match compressor(QUICK_LEVEL)?.compress(&kept)? {
                    stored if stored.len() <= block.bytes => stored,
                    _ => compressor(THOROUGH_LEVEL)?.compress(&kept)?,
                }
            }
            Err(error) if is_garbled(&error) => Vec::new(),
            Err(error) => return Err(error),
        };
        stored.resize(block.bytes, 0);
        self.file.write_all_at(&stored, block.offset)?;
        self.file.sync_data()
    }
}
