//! A map file: a snapshot, then a delta for each checkpoint, as a hash chain of frames.
//! Each frame starts on a block, so adding one never rewrites another. The root names the end.

use candor_disk::{BLOCK_BYTES, DiskError, FileKind};
use serde::{Deserialize, Serialize};

use super::{MapPart, MapParts};
use crate::envelope::{self, Checksum};
use crate::routine::Io;
use crate::{Config, Damage, Finding};

/// Loading holds about three times this on top of the map itself.
const READ_BYTES: u64 = 256 << 10;
/// Below this, deltas are too few to be worth a new snapshot.
const MIN_DELTA_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MapExtent {
    pub file: FileKind,
    /// Starts the chain, so that the file's earlier contents do not pass for these.
    pub generation: u64,
    snapshot_bytes: u64,
    bytes: u64,
    hash: Checksum,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    previous: Checksum,
    part: MapPart,
}

impl Frame {
    /// An earlier release's frame ends before the fingerprints. One more zero reads as none of them.
    fn decode(whole: &[u8]) -> Result<Self, Damage> {
        envelope::decode(&[whole, &[0]].concat())
    }
}

impl MapExtent {
    pub const EMPTY: Self = Self {
        file: FileKind::MapB,
        generation: 0,
        snapshot_bytes: 0,
        bytes: 0,
        hash: Checksum::ZERO,
    };

    /// Room for a new snapshot, in the file that `current` does not use.
    pub fn after(current: &Self, generation: u64) -> Self {
        let file = match current.file {
            FileKind::MapA => FileKind::MapB,
            _ => FileKind::MapA,
        };
        Self {
            file,
            generation,
            hash: Self::seed(generation),
            ..Self::EMPTY
        }
    }

    fn seed(generation: u64) -> Checksum {
        Checksum::of(&generation.to_le_bytes())
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// It takes more than a few reads.
    pub fn is_large(&self) -> bool {
        self.bytes > 4 * READ_BYTES
    }

    fn is_part_of(&self, later: &Self) -> bool {
        self.generation == later.generation && self.bytes <= later.bytes
    }

    /// Deltas of half the snapshot's size keep both the writing and the loading cheap.
    pub fn wants_snapshot(&self) -> bool {
        let deltas = self.bytes.saturating_sub(self.snapshot_bytes);
        self.is_empty() || deltas > (self.snapshot_bytes / 2).max(MIN_DELTA_BYTES)
    }
}

pub(crate) async fn append(
    io: &Io,
    config: &Config,
    mut extent: MapExtent,
    parts: MapParts,
) -> Result<MapExtent, DiskError> {
    let (file, is_snapshot) = (config.file(extent.file), extent.is_empty());
    for part in parts {
        let previous = extent.hash;
        let (bytes, hash) =
            envelope::encode(&Frame { previous, part }, envelope::FRAME, config.identity);
        io.write(file, extent.bytes, &bytes).await?;
        extent.bytes += bytes.len().next_multiple_of(BLOCK_BYTES) as u64;
        extent.hash = hash;
    }
    if is_snapshot {
        extent.snapshot_bytes = extent.bytes;
    }
    io.sync(file).await?;
    Ok(extent)
}

/// Passes each part to `take`, up to the first that is damaged.
pub(crate) async fn read(
    io: &Io,
    config: &Config,
    extent: MapExtent,
    take: impl FnMut(MapPart) -> Result<(), Damage>,
) -> Result<(), Finding> {
    read_beyond(io, config, None, extent, take).await
}

/// Whether a start could use at least the snapshot. A read error does not show that it could not.
pub(crate) async fn has_snapshot(io: &Io, config: &Config, extent: MapExtent) -> bool {
    let mut is_whole = false;
    let note = |part: MapPart| {
        is_whole |= part.is_last();
        Ok(())
    };
    let read = read(io, config, extent, note).await;
    is_whole || read.is_err_and(|finding| finding.is_read_error())
}

/// Like [`read`], but leaves out what the extent shares with a `known` one.
pub(crate) async fn read_beyond(
    io: &Io,
    config: &Config,
    known: Option<MapExtent>,
    extent: MapExtent,
    mut take: impl FnMut(MapPart) -> Result<(), Damage>,
) -> Result<(), Finding> {
    let file = config.file(extent.file);
    let (mut offset, mut hash) = match known.filter(|known| known.is_part_of(&extent)) {
        Some(known) => (known.bytes, known.hash),
        None => (0, MapExtent::seed(extent.generation)),
    };
    // `window[used..]` holds the file from `offset` on.
    let (mut window, mut used) = (Vec::new(), 0);
    while offset < extent.bytes {
        let found = |damage| Finding {
            file,
            offset,
            damage,
        };
        let (held, left) = ((window.len() - used) as u64, extent.bytes - offset);
        let length = envelope::peek(&window[used..])
            .filter(|envelope| envelope.kind == envelope::FRAME)
            .map_or(0, |envelope| u64::from(envelope.length.get()));
        let needed = length.max(1).next_multiple_of(BLOCK_BYTES as u64);
        if held < needed && needed <= left {
            let bytes = (left - held).min(READ_BYTES) as usize;
            let (more, present) = io.read(file, offset + held, bytes).await?;
            if present < BLOCK_BYTES {
                return Err(found(Damage::Truncated));
            }
            window.drain(..std::mem::take(&mut used));
            window.extend_from_slice(&more[..present - present % BLOCK_BYTES]);
            continue;
        }
        let whole = envelope::open(&window[used..], envelope::FRAME, config.identity);
        let frame: Frame = whole.and_then(Frame::decode).map_err(found)?;
        let previous = hash;
        hash = envelope::peek(&window[used..]).map_or(hash, |envelope| envelope.checksum);
        if frame.previous != previous || (needed == left && hash != extent.hash) {
            return Err(found(Damage::Leftover));
        }
        take(frame.part).map_err(found)?;
        used += needed as usize;
        offset += needed;
    }
    Ok(())
}
