//! General compression, for what is not random.

use std::cell::RefCell;
use std::sync::LazyLock;

use zstd::bulk::{Compressor, Decompressor};

pub(crate) enum Method {
    None,
    Lz4,
    Zstd(i32),
}

pub(crate) struct Trial {
    pub decodes_base64: bool,
    pub verifies: bool,
    pub block_bytes: usize,
    pub method: Method,
}

/// `CANDOR_PACKING` chooses among the candidates, as in `base64,zstd=1` or `lz4,unverified,kib=16`.
pub(crate) static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let choice = std::env::var("CANDOR_PACKING").unwrap_or("base64,zstd=1".into());
    let word = |word| choice.split(',').find_map(|it| it.strip_prefix(word));
    let number = |name| word(name).and_then(|it| it.parse::<i32>().ok());
    Trial {
        decodes_base64: word("base64").is_some(),
        verifies: word("unverified").is_none(),
        block_bytes: number("kib=").map_or(32, |it| it as usize) * 1024,
        method: match (number("zstd="), word("lz4")) {
            (Some(level), _) => Method::Zstd(level),
            (_, Some(_)) => Method::Lz4,
            _ => Method::None,
        },
    }
});

const LEVEL: i32 = 1;
/// Less than this does not repay a frame and its tables.
const LEAST_BYTES: usize = 256;
const SAMPLES: usize = 256;
/// Of that many random bytes 162 differ, give or take 5. Of text, about 50 do.
const LEAST_VARIETY_OF_NOISE: usize = 140;

thread_local! {
    // Setting one up costs more than using it on a block.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(match TRIAL.method { Method::Zstd(level) => level, _ => LEVEL }).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `None` unless the result is shorter.
pub(crate) fn compress(bytes: &[u8]) -> Option<Vec<u8>> {
    if bytes.len() < LEAST_BYTES {
        return None;
    }
    let compressed = match TRIAL.method {
        Method::None => return None,
        Method::Lz4 => lz4_flex::block::compress(bytes),
        Method::Zstd(_) => COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).ok()?,
    };
    (compressed.len() < bytes.len()).then_some(compressed)
}

/// `None` unless there are exactly that many bytes. It allocates no more, whatever the input claims.
pub(crate) fn decompress(compressed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(bytes);
    if let Method::Lz4 = TRIAL.method {
        return lz4_flex::block::decompress(compressed, bytes).ok();
    }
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
