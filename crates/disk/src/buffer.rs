use std::fmt;
use std::ops::{Deref, DerefMut};
use std::slice;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The unit of every read and write, and the alignment that direct I/O needs.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(4096))]
struct Block([u8; BLOCK_BYTES]);

static ZEROS: Block = Block([0; BLOCK_BYTES]);

/// A whole number of blocks, aligned for direct I/O.
#[derive(Clone)]
pub struct Buffer(Box<[Block]>);

impl Buffer {
    /// Zeros: at least `bytes` of them, rounded up to whole blocks.
    pub fn zeroed(bytes: usize) -> Self {
        Self(vec![Block([0; BLOCK_BYTES]); bytes.div_ceil(BLOCK_BYTES)].into())
    }

    /// A copy of `bytes`, padded with zeros to whole blocks.
    pub fn padded(bytes: &[u8]) -> Self {
        let mut buffer = Self::zeroed(bytes.len());
        buffer[..bytes.len()].copy_from_slice(bytes);
        buffer
    }

    /// A copy of whole, aligned blocks, which is not zeroed first. `None` is a block of zeros.
    pub(crate) fn of_blocks<'a>(blocks: impl ExactSizeIterator<Item = Option<&'a [u8]>>) -> Self {
        let mut all = Vec::with_capacity(blocks.len());
        for block in blocks {
            let block = block.map_or(Ok(&ZEROS), Block::ref_from_bytes);
            all.extend_from_slice(slice::from_ref(block.expect("it lies in a buffer")));
        }
        Self(all.into())
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_mut_bytes()
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len())
    }
}
