//! Writing records back into a hole in the ring. The log's writer stands aside meanwhile.

use candor_disk::{BLOCK_BYTES, DiskError, FileKind};

use super::Record;
use crate::Config;
use crate::routine::Io;

/// The `records` are adjacent.
pub(crate) async fn mend(io: &Io, config: &Config, records: &[Record]) -> Result<(), DiskError> {
    let (file, ring) = (config.file(FileKind::Log), config.log_bytes);
    let bytes: Vec<_> = records.iter().map(|record| &record.bytes()[..]).collect();
    let bytes = bytes.concat();
    let (mut rest, mut at) = (&bytes[..], records[0].position());
    while !rest.is_empty() {
        let piece;
        (piece, rest) = rest.split_at(rest.len().min((ring - at.0 % ring) as usize));
        let (start, skipped) = (at.block_start().0 % ring, (at - at.block_start()) as usize);
        let mut blocks = vec![0; (skipped + piece.len()).next_multiple_of(BLOCK_BYTES)];
        // The blocks at both ends hold parts of other records. If they cannot be read, those parts
        // are the next hole to be found.
        for edge in [0, blocks.len() - BLOCK_BYTES] {
            if let Ok((block, _)) = io.read(file, start + edge as u64, BLOCK_BYTES).await {
                blocks[edge..][..BLOCK_BYTES].copy_from_slice(&block);
            }
        }
        blocks[skipped..][..piece.len()].copy_from_slice(piece);
        io.write(file, start, &blocks).await?;
        at = at + piece.len() as u64;
    }
    io.sync(file).await
}
