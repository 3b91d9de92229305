//! A segment holds what must outlive the ring (I9). It is written once, and never changed.
//!
//! ```text
//! of log:     the ring's blocks from `start` to `end` | envelope, `Trailer`
//! of images:  whole pages, one after another. Its name has `start == end`.
//! ```
//!
//! Every record and image names its own place and version, so a segment needs no trust: a damaged
//! one is only less useful.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use candor_disk::{BLOCK_BYTES, Buffer, DiskError, FileId, FileKind, SegmentName};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::Record;
use super::record::{ALIGNMENT, HEADER_BYTES};
use crate::routine::Io;
use crate::{Config, Damage, Finding, MAX_PAGES, PAGE_BYTES, PageId, Position, VerifiedPage};
use crate::{envelope, page};

/// Long enough to keep pace with the log on a slow disk, and short enough not to delay a commit.
const CHUNK_BYTES: u64 = 2 << 20;
/// Writers will soon wait for the whole segment, and a busy disk is slow to answer each request.
const HURRIED_CHUNKS: usize = 2;
/// Even one that lists all pages is shorter.
const MAX_TRAILER_BYTES: u64 = 32 << 20;
pub(crate) const MAX_IMAGES: usize = 256;

/// Why a segment could not be made. What was written of it has been deleted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    #[error(transparent)]
    Refused(#[from] DiskError),
    /// The ring could not be read, or the segment did not read back as it was written.
    #[error(transparent)]
    Damaged(#[from] Finding),
}

/// What follows a segment's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trailer {
    name: SegmentName,
    /// Those that the log changes.
    pub pages: RoaringBitmap,
    /// The log may start inside a record, or have the ring's holes, so only these can show later damage.
    pub chunks: Vec<Chunk>,
}

/// The bytes of one write, or a part of a hurried one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub bytes: usize,
    hash: u128,
}

impl Chunk {
    fn of(bytes: &[u8]) -> Self {
        Self {
            bytes: bytes.len(),
            hash: XxHash3_128::oneshot(bytes),
        }
    }

    fn is_sound(&self) -> bool {
        (1..=CHUNK_BYTES).contains(&(self.bytes as u64)) && self.bytes.is_multiple_of(BLOCK_BYTES)
    }

    /// `chunks` are a file's, from its start.
    pub fn with_offsets(chunks: &[Self]) -> impl Iterator<Item = (u64, Self)> {
        chunks.iter().scan(0, |end, &chunk| {
            Some((std::mem::replace(end, *end + chunk.bytes as u64), chunk))
        })
    }

    pub async fn check(self, io: &Io, file: FileId, offset: u64) -> Result<(), Finding> {
        let (bytes, _) = io.read(file, offset, self.bytes).await?;
        self.compare(&bytes, file, offset)
    }

    fn compare(self, bytes: &[u8], file: FileId, offset: u64) -> Result<(), Finding> {
        let (is_whole, damage) = (Self::of(bytes).hash == self.hash, Damage::Corrupt);
        is_whole.then_some(()).ok_or(Finding {
            file,
            offset,
            damage,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Segment(pub SegmentName);

impl Segment {
    pub fn start(self) -> Position {
        Position(self.0.start)
    }

    pub fn end(self) -> Position {
        Position(self.0.end)
    }

    pub fn is_of_images(self) -> bool {
        self.0.start == self.0.end
    }

    pub fn holds(self, position: Position) -> bool {
        (self.start()..self.end()).contains(&position)
    }

    pub fn file(self, config: &Config) -> FileId {
        config.file(FileKind::Segment(self.0))
    }

    /// The length of its log, in whole blocks.
    pub fn log_bytes(self) -> u64 {
        let bytes = self.end() - self.start().block_start();
        bytes.min(u64::MAX / 2).next_multiple_of(BLOCK_BYTES as u64)
    }

    /// Copies its range out of the ring. `pages` must include all that those records change.
    /// With `skips_bad_blocks`, a block that cannot be read becomes a hole instead of an error.
    pub async fn write_log(
        self,
        io: &Io,
        config: &Config,
        pages: &RoaringBitmap,
        skips_bad_blocks: bool,
        is_hurried: bool,
    ) -> Result<(), SegmentError> {
        let at_once = if is_hurried { HURRIED_CHUNKS } else { 1 };
        let mut writer = Writer::new(io, self.file(config), at_once);
        let copy = async {
            let (ring, first) = (config.log_bytes, self.start().block_start());
            let file = config.file(FileKind::Log);
            while writer.length < self.log_bytes() {
                let offset = (first + writer.length).0 % ring;
                let left = self.log_bytes() - writer.length;
                let bytes = left.min(at_once as u64 * CHUNK_BYTES).min(ring - offset) as usize;
                let chunk = match skips_bad_blocks {
                    true => read_around_bad_blocks(io, file, offset, bytes).await.bytes,
                    false => io.read(file, offset, bytes).await?.0,
                };
                writer.append(chunk).await?;
            }
            self.write_trailer(&mut writer, config, pages.clone()).await
        };
        let result = copy.await;
        writer.finish(result).await
    }

    /// The same, from `records` that fill its range.
    pub async fn write_records(
        self,
        io: &Io,
        config: &Config,
        records: &[Record],
    ) -> Result<(), SegmentError> {
        let mut bytes = vec![0; (self.start() - self.start().block_start()) as usize];
        records
            .iter()
            .for_each(|it| bytes.extend_from_slice(it.bytes()));
        let pages = records
            .iter()
            .flat_map(Record::pages)
            .map(|it| it.0)
            .collect();
        let mut writer = Writer::new(io, self.file(config), 1);
        let result = match writer.append(Buffer::padded(&bytes)).await {
            Ok(()) => self.write_trailer(&mut writer, config, pages).await,
            failed => failed,
        };
        writer.finish(result).await
    }

    async fn write_trailer(
        self,
        writer: &mut Writer<'_>,
        config: &Config,
        pages: RoaringBitmap,
    ) -> Result<(), SegmentError> {
        // The scrubber blames the disk for a bad chunk, so no power cut may leave a trailer without them.
        writer.io.sync(writer.file).await?;
        let trailer = Trailer {
            name: self.0,
            pages,
            chunks: writer.chunks.clone(),
        };
        let (trailer, _) = envelope::encode(&trailer, envelope::SEGMENT, config.identity);
        writer.append(Buffer::padded(&trailer)).await
    }

    /// Where the next record after `at` begins whose header is whole, or else the segment's end.
    pub async fn next_record_after(self, io: &Io, config: &Config, at: Position) -> Position {
        let (mut from, end) = (at.block_start(), self.end().min(at + config.log_bytes));
        while from < end {
            let (offset, length) = (
                from - self.start().block_start(),
                CHUNK_BYTES.min(end - from),
            );
            let padded = (length as usize + HEADER_BYTES).next_multiple_of(BLOCK_BYTES);
            let read = read_around_bad_blocks(io, self.file(config), offset, padded).await;
            let is_header = |&index: &u64| {
                let claim = Record::claim(&read.bytes[index as usize..], config.identity);
                from + index > at && claim.is_some_and(|it| it.0.position == from + index)
            };
            if let Some(index) = (0..length).step_by(ALIGNMENT).find(is_header) {
                return from + index;
            }
            from = from + length;
        }
        self.end()
    }

    pub async fn write_images(
        self,
        io: &Io,
        config: &Config,
        images: &[(PageId, VerifiedPage)],
    ) -> Result<(), SegmentError> {
        let images: Vec<_> = images.iter().map(|(_, it)| &it.image()[..]).collect();
        let mut writer = Writer::new(io, self.file(config), HURRIED_CHUNKS);
        let result = writer.append(Buffer::padded(&images.concat())).await;
        writer.finish(result).await
    }

    /// It fails if the trailer is damaged or was never written.
    pub async fn read_trailer(self, io: &Io, config: &Config) -> Result<Trailer, Finding> {
        let (file, offset) = (self.file(config), self.log_bytes());
        let bytes = length_of(io, file).await?.saturating_sub(offset);
        let bytes = bytes.clamp(BLOCK_BYTES as u64, MAX_TRAILER_BYTES) as usize;
        let (bytes, _) = io.read(file, offset, bytes).await?;
        let whole = envelope::open(&bytes, envelope::SEGMENT, config.identity);
        let trailer = whole.and_then(envelope::decode).and_then(|it: Trailer| {
            let is_sound =
                it.pages.max() < Some(MAX_PAGES) && it.chunks.iter().all(Chunk::is_sound);
            match (it.name == self.0, is_sound) {
                (true, true) => Ok(it),
                (false, _) => Err(Damage::Misplaced),
                (_, false) => Err(Damage::Corrupt),
            }
        });
        trailer.map_err(|damage| Finding {
            file,
            offset,
            damage,
        })
    }

    /// Whether each image is whole, as `known` of them once were.
    pub async fn check_images(self, io: &Io, config: &Config, known: usize) -> Result<(), Finding> {
        let (file, offset) = (self.file(config), 0);
        let written = length_of(io, file).await?.div_ceil(PAGE_BYTES as u64);
        let damage = match self.read_images(io, config).await {
            (_, Some(error)) => return Err(error),
            (whole, _) if whole.len() < known => Damage::Corrupt,
            (whole, _) if (whole.len() as u64) < written => Damage::Interrupted,
            _ => return Ok(()),
        };
        Err(Finding {
            file,
            offset,
            damage,
        })
    }

    /// The images that are whole, and an error if some others could not be read.
    pub async fn read_images(
        self,
        io: &Io,
        config: &Config,
    ) -> (Vec<(PageId, VerifiedPage)>, Option<Finding>) {
        let read = read_around_bad_blocks(io, self.file(config), 0, MAX_IMAGES * PAGE_BYTES).await;
        let images = read.bytes.chunks_exact(PAGE_BYTES);
        let whole = images.filter_map(|image| page::recognise(image, config.identity));
        (whole.collect(), read.error)
    }

    /// Some of the records from `at` on, up to the first that is not whole. The caller checks the chain.
    pub async fn read_records(
        self,
        io: &Io,
        config: &Config,
        at: Position,
    ) -> Result<Vec<Record>, Finding> {
        let offset = at.block_start() - self.start().block_start();
        let skipped = (at - at.block_start()) as usize;
        let length = skipped + (self.end() - at).min(config.max_record_bytes()) as usize;
        let (buffer, _) = io.read(self.file(config), offset, length).await?;
        let mut bytes = Bytes::from_owner(buffer).slice(skipped..length);
        Ok(std::iter::from_fn(|| Record::take(&mut bytes, config.identity).ok()).collect())
    }

    /// The record at that position, if it is whole. The caller checks its version.
    pub async fn read_record(self, io: &Io, config: &Config, at: Position) -> Option<Record> {
        let offset = at.block_start() - self.start().block_start();
        let skipped = (at - at.block_start()) as usize;
        let read = async |bytes: usize| {
            let (buffer, _) = (io.read(self.file(config), offset, skipped + bytes).await).ok()?;
            let mut bytes = Bytes::from_owner(buffer);
            bytes.advance(skipped);
            Some(bytes)
        };
        let mut bytes = read(HEADER_BYTES).await?;
        let (_, length) = Record::claim(&bytes, config.identity)?;
        if length > bytes.len() && length as u64 <= config.max_record_bytes() {
            bytes = read(length).await?;
        }
        Record::take(&mut bytes, config.identity).ok()
    }
}

async fn length_of(io: &Io, file: FileId) -> Result<u64, Finding> {
    io.length(file).await.map_err(|error| Finding {
        file,
        offset: 0,
        damage: Damage::Unreadable(error.cause),
    })
}

/// What [`read_around_bad_blocks`] got.
struct PartialRead {
    /// Zeros stand for the blocks that could not be read, and for those beyond the file's end.
    bytes: Buffer,
    error: Option<Finding>,
}

/// One bad block fails a whole read, so a read that fails is tried again in halves.
async fn read_around_bad_blocks(io: &Io, file: FileId, offset: u64, length: usize) -> PartialRead {
    let (mut bytes, mut error, whole) = (None, None, length);
    let zeros = || Buffer::zeroed(whole);
    let mut parts = vec![(0, length / BLOCK_BYTES)];
    while let Some((first, blocks)) = parts.pop() {
        let (at, length) = (first * BLOCK_BYTES, blocks * BLOCK_BYTES);
        match io.read(file, offset + at as u64, length).await {
            Ok((part, _)) if length == whole => bytes = Some(part),
            Ok((part, _)) => {
                bytes.get_or_insert_with(zeros)[at..at + length].copy_from_slice(&part)
            }
            Err(finding) if blocks == 1 => error = Some(finding),
            Err(_) => {
                let half = blocks / 2;
                parts.extend([(first + half, blocks - half), (first, half)]);
            }
        }
    }
    let bytes = bytes.unwrap_or_else(zeros);
    PartialRead { bytes, error }
}

/// Writes a file from start to end, and then reads it back: a write never seen right is no source.
struct Writer<'a> {
    io: &'a Io,
    file: FileId,
    length: u64,
    chunks: Vec<Chunk>,
    /// How many chunks one request reads back.
    at_once: usize,
}

impl<'a> Writer<'a> {
    fn new(io: &'a Io, file: FileId, at_once: usize) -> Self {
        Self {
            io,
            file,
            length: 0,
            chunks: Vec::new(),
            at_once,
        }
    }

    async fn append(&mut self, bytes: Buffer) -> Result<(), SegmentError> {
        let offset = self.length;
        self.length += bytes.len() as u64;
        (self.chunks).extend(bytes.chunks(CHUNK_BYTES as usize).map(Chunk::of));
        Ok(self
            .io
            .write_buffer(self.file, offset, Arc::new(bytes))
            .await?)
    }

    async fn finish(self, written: Result<(), SegmentError>) -> Result<(), SegmentError> {
        let result = match written {
            Ok(()) => self.sync_and_check().await,
            Err(error) => Err(error),
        };
        if result.is_err() {
            // If this fails too, the next start finds the file, and treats it like any segment.
            _ = self.io.remove(self.file).await;
        }
        result
    }

    async fn sync_and_check(&self) -> Result<(), SegmentError> {
        self.io.sync(self.file).await?;
        let mut offset = 0;
        for chunks in self.chunks.chunks(self.at_once) {
            let length = chunks.iter().map(|chunk| chunk.bytes).sum();
            let (bytes, _) = self.io.read(self.file, offset, length).await?;
            for (at, chunk) in Chunk::with_offsets(chunks) {
                chunk.compare(&bytes[at as usize..][..chunk.bytes], self.file, offset + at)?;
            }
            offset += length as u64;
        }
        Ok(())
    }
}
