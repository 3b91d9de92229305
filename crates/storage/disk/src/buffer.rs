use std::fmt;
use std::ops::{Deref, DerefMut};
use std::slice;

use parking_lot::Mutex;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The unit of every read and write, and the alignment that direct I/O needs.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(4096))]
struct Block([u8; BLOCK_BYTES]);

static ZEROS: Block = Block([0; BLOCK_BYTES]);

const SPARE_BYTES_A_SIZE: usize = 1 << 20;
/// Each page that stays in the cache keeps the allocator from giving back its neighbours. Reusing
/// pages keeps them close together.
const SPARE_BYTES_OF_PAGES: usize = 8 << 20;
const PAGE_BLOCKS: usize = 4;

type Spares = Mutex<Vec<Box<[Block]>>>;

/// Dropped buffers of 1, 2, 4 and 8 blocks. A read into one needs no zeroing first, and aligned
/// memory takes the allocator's slow path.
fn spares_of(blocks: usize) -> Option<&'static Spares> {
    static SPARES: [Spares; 4] = [const { Mutex::new(Vec::new()) }; 4];
    let size = blocks.is_power_of_two().then(|| blocks.ilog2())?;
    SPARES.get(size as usize)
}

/// A whole number of blocks, aligned for direct I/O.
pub struct Buffer {
    blocks: Box<[Block]>,
    is_sparse: bool,
}

impl Buffer {
    /// Zeros: at least `bytes` of them, rounded up to whole blocks.
    pub fn zeroed(bytes: usize) -> Self {
        let Some(mut buffer) = Self::spare(bytes) else {
            return Self::fresh(bytes);
        };
        buffer.fill(0);
        buffer
    }

    /// Like [`Buffer::zeroed`], but it may hold another's old bytes. All must be overwritten.
    pub fn to_overwrite(bytes: usize) -> Self {
        Self::spare(bytes).unwrap_or_else(|| Self::fresh(bytes))
    }

    /// A copy of `bytes`, padded with zeros to whole blocks.
    pub fn padded(bytes: &[u8]) -> Self {
        let mut buffer = Self::to_overwrite(bytes.len());
        let (copy, padding) = buffer.split_at_mut(bytes.len());
        copy.copy_from_slice(bytes);
        padding.fill(0);
        buffer
    }

    /// Asks a page file to keep only its first block, if all that follows is zeros. No copy of the
    /// buffer asks that, and no bytes can.
    pub fn make_sparse(&mut self) {
        self.is_sparse = true;
    }

    pub fn is_sparse(&self) -> bool {
        self.is_sparse
    }

    fn new(blocks: Box<[Block]>) -> Self {
        let is_sparse = false;
        Self { blocks, is_sparse }
    }

    fn fresh(bytes: usize) -> Self {
        Self::new(vec![Block([0; BLOCK_BYTES]); bytes.div_ceil(BLOCK_BYTES)].into())
    }

    fn spare(bytes: usize) -> Option<Self> {
        spares_of(bytes.div_ceil(BLOCK_BYTES))?
            .lock()
            .pop()
            .map(Self::new)
    }

    /// A copy of whole, aligned blocks, which is not zeroed first. `None` is a block of zeros.
    pub(crate) fn of_blocks<'a>(blocks: impl ExactSizeIterator<Item = Option<&'a [u8]>>) -> Self {
        let mut all = Vec::with_capacity(blocks.len());
        for block in blocks {
            let block = block.map_or(Ok(&ZEROS), Block::ref_from_bytes);
            all.extend_from_slice(slice::from_ref(block.expect("it lies in a buffer")));
        }
        Self::new(all.into())
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        let Some(mut buffer) = Self::spare(self.len()) else {
            return Self::new(self.blocks.clone());
        };
        buffer.copy_from_slice(self);
        buffer
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(spares) = spares_of(self.blocks.len()) {
            let mut spares = spares.lock();
            let most = match self.blocks.len() {
                PAGE_BLOCKS => SPARE_BYTES_OF_PAGES,
                _ => SPARE_BYTES_A_SIZE,
            };
            if spares.len() * self.len() < most {
                spares.push(std::mem::take(&mut self.blocks));
            }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.blocks.as_bytes()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.blocks.as_mut_bytes()
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_bytes_show_in_no_zeroed_padded_or_cloned_buffer() {
        const BYTES: usize = 2 * BLOCK_BYTES;
        let spoil = || drop(Buffer::padded(&[0xee; BYTES]));
        spoil();
        let zeros = Buffer::zeroed(BYTES - 1);
        assert_eq!(zeros[..], [0; BYTES]);
        spoil();
        assert_eq!(Buffer::padded(&[0; BLOCK_BYTES + 1])[..], [0; BYTES]);
        spoil();
        assert_eq!(zeros.clone()[..], [0; BYTES]);
    }

    #[test]
    fn spare_buffers_are_bounded() {
        const BYTES: usize = 8 * BLOCK_BYTES;
        let most = SPARE_BYTES_A_SIZE / BYTES;
        drop(vec![Buffer::zeroed(BYTES); 2 * most]);
        assert_eq!(spares_of(8).unwrap().lock().len(), most);
    }
}
