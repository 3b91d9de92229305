//! General compression, for what is not random.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

/// Higher levels save little more. Lower ones do without Huffman codes, and are hardly faster.
const LEVEL: i32 = 1;
/// Less than this does not repay a frame and its tables.
const LEAST_BYTES: usize = 256;
const SAMPLES: usize = 256;
/// Of that many random bytes 162 differ, give or take 5. Of text, about 50 do.
const LEAST_VARIETY_OF_NOISE: usize = 140;

thread_local! {
    // Setting one up costs more than using it on a block.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `None` unless the result is shorter.
pub(crate) fn compress(bytes: &[u8]) -> Option<Vec<u8>> {
    if bytes.len() < LEAST_BYTES {
        return None;
    }
    let compressed = COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).ok()?;
    (compressed.len() < bytes.len()).then_some(compressed)
}

/// `None` unless there are exactly that many bytes. It allocates no more, whatever the input claims.
pub(crate) fn decompress(compressed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(bytes);
    let written = DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(compressed, &mut out));
    (written.ok()? == bytes).then_some(out)
}

/// A quick guess. Most attachments are compressed already, and trying again would only take time.
pub(crate) fn looks_like_noise(bytes: &[u8]) -> bool {
    let mut seen = [false; 256];
    // An odd step does not fall in with records of a round size.
    let step = (bytes.len() / SAMPLES).saturating_sub(1) | 1;
    for &byte in bytes.iter().step_by(step).take(SAMPLES) {
        seen[usize::from(byte)] = true;
    }
    seen.into_iter().filter(|&it| it).count() >= LEAST_VARIETY_OF_NOISE
}
