//! Packs a message as it is gathered, in the buffer that gathers it.

use std::mem;

use crate::{Block, Packed, block};

/// Whoever wants only a message's header reads and unpacks this much.
const FIRST_BLOCK_BYTES: usize = 16 * 1024;
const BLOCK_BYTES: usize = 32 * 1024;

/// For a message that is all at hand.
pub fn pack(mut message: &[u8]) -> Packed {
    let (mut packer, mut buffer) = (Packer::new(usize::MAX), Vec::with_capacity(message.len()));
    while let Some(bytes @ [_, ..]) = message.split_off(..message.len().min(packer.room())) {
        packer.write(bytes, &mut buffer);
    }
    Packed {
        offset: 0,
        blocks: packer.finish(&mut buffer),
        bytes: buffer.into(),
    }
}

/// The *open* block is the end of the buffer, which has been written but not yet packed.
///
/// The default has no blocks to spend, and so leaves all bytes as they are.
#[derive(Default)]
pub struct Packer {
    blocks: Vec<Block>,
    most_blocks: usize,
    open_bytes: usize,
}

impl Packer {
    /// What comes after that many blocks stays as it is.
    pub fn new(most_blocks: usize) -> Self {
        Self {
            most_blocks,
            ..Self::default()
        }
    }

    /// The most that the next [`Self::write`] may be given. It is never 0.
    pub fn room(&self) -> usize {
        match self.blocks.len() {
            spent if spent == self.most_blocks => usize::MAX,
            0 => FIRST_BLOCK_BYTES - self.open_bytes,
            _ => BLOCK_BYTES - self.open_bytes,
        }
    }

    /// Adds the bytes to the buffer, which never needs more room than that takes.
    pub fn write(&mut self, bytes: &[u8], buffer: &mut Vec<u8>) {
        assert!(bytes.len() <= self.room(), "the bytes fit in the block");
        buffer.extend_from_slice(bytes);
        if self.blocks.len() < self.most_blocks {
            self.open_bytes += bytes.len();
            if self.room() == 0 {
                self.close_block(buffer);
            }
        }
    }

    /// After this the buffer may be emptied, or changed for another.
    pub fn close_block(&mut self, buffer: &mut Vec<u8>) {
        let bytes = mem::take(&mut self.open_bytes);
        if bytes == 0 {
            return;
        }
        let start = buffer.len() - bytes;
        if let Some(packed) = block::pack(&buffer[start..]) {
            buffer.truncate(start);
            buffer.extend_from_slice(&packed);
        }
        self.blocks.push(Block {
            bytes: bytes as u16,
            packed_bytes: (buffer.len() - start) as u16,
        });
    }

    /// Gives the list that is needed to read the message.
    pub fn finish(mut self, buffer: &mut Vec<u8>) -> Vec<Block> {
        self.close_block(buffer);
        while self.blocks.pop_if(|block| !block.is_packed()).is_some() {}
        self.blocks
    }
}
