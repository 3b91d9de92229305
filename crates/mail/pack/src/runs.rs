//! Takes regular lines of base64 out of a block, and puts them back.
//!
//! It knows nothing of MIME. Lines of one length and one ending, with nothing but base64 digits in
//! them and a multiple of four digits in all, are what their decoded bytes encode to and nothing else.
//! Whatever is irregular, such as a last line with its padding, stays text.

use base64_simd::STANDARD_NO_PAD as BASE64;
use memchr::memchr;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const LEAST_COLUMNS: usize = 16;
/// Four lines of any length hold whole groups of four digits.
const LEAST_LINES: usize = 4;
/// Decoding many lines at once is faster, but is in vain if one of them turns out not to be base64.
const LINES_AT_ONCE: usize = 64;

#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Run {
    /// The text since the run before.
    gap_bytes: U16,
    lines: U16,
    columns: U16,
    has_carriage_returns: u8,
}

impl Run {
    fn columns(self) -> usize {
        self.columns.into()
    }

    fn ending(self) -> &'static [u8] {
        match self.has_carriage_returns {
            0 => b"\n",
            _ => b"\r\n",
        }
    }

    fn line_bytes(self) -> usize {
        self.columns() + self.ending().len()
    }

    pub fn encoded_bytes(self) -> usize {
        usize::from(self.lines) * self.line_bytes()
    }

    pub fn decoded_bytes(self) -> usize {
        usize::from(self.lines) * self.columns() / 4 * 3
    }

    /// An empty run of lines like this one, which has its ending.
    fn like(line: &[u8], gap_bytes: usize) -> Self {
        let has_carriage_return = line.ends_with(b"\r\n");
        Self {
            gap_bytes: U16::new(gap_bytes as u16),
            lines: U16::ZERO,
            columns: U16::new(line.len() as u16 - 1 - u16::from(has_carriage_return)),
            has_carriage_returns: has_carriage_return.into(),
        }
    }

    /// The first lines of `bytes` that have this run's shape, without their endings.
    fn lines_of(self, bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
        let has_carriage_returns = self.has_carriage_returns != 0;
        (bytes.chunks_exact(self.line_bytes())).map_while(move |line| match line {
            [digits @ .., b'\r', b'\n'] if has_carriage_returns => Some(digits),
            [digits @ .., b'\n'] if !has_carriage_returns => Some(digits),
            _ => None,
        })
    }

    fn can_start(self, bytes: &[u8]) -> bool {
        let lines = self.lines_of(bytes).take(LEAST_LINES);
        self.columns() >= LEAST_COLUMNS
            && lines.take_while(|line| is_base64(line)).count() == LEAST_LINES
    }

    /// Takes in as many of the first lines of `bytes` as it can.
    fn grow(&mut self, bytes: &[u8], decoded: &mut Vec<u8>) {
        let columns = self.columns();
        let mut digits = Vec::with_capacity(bytes.len().min(LINES_AT_ONCE * columns));
        let mut decode = |digits: &[u8], mut lines: usize| {
            while !(lines * columns).is_multiple_of(4) {
                lines -= 1;
            }
            let result = BASE64.decode_append(&digits[..lines * columns], decoded);
            result.ok().map(|()| lines)
        };
        loop {
            digits.clear();
            let lines = self.lines_of(&bytes[self.encoded_bytes()..]);
            (lines.take(LINES_AT_ONCE)).for_each(|line| digits.extend_from_slice(line));
            let lines = decode(&digits, digits.len() / columns).or_else(|| {
                let sound = digits.chunks(columns).take_while(|line| is_base64(line));
                decode(&digits, sound.count())
            });
            self.lines += lines.unwrap_or(0) as u16;
            if lines != Some(LINES_AT_ONCE) {
                return;
            }
        }
    }
}

fn is_base64(line: &[u8]) -> bool {
    static IS_DIGIT: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0_u8);
        while byte.is_ascii() {
            table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'/');
            byte += 1;
        }
        table
    };
    line.iter().all(|&byte| IS_DIGIT[usize::from(byte)])
}

#[derive(Default)]
pub(crate) struct Parts {
    pub runs: Vec<Run>,
    /// All that is in no run.
    pub text: Vec<u8>,
    pub decoded: Vec<u8>,
}

pub(crate) fn split(block: &[u8]) -> Parts {
    assert!(block.len() <= u16::MAX.into(), "a block's length is a u16");
    let mut parts = Parts::default();
    let (mut text_start, mut start) = (0, 0);
    while let Some(last) = memchr(b'\n', &block[start..]) {
        let rest = &block[start..];
        let mut run = Run::like(&rest[..=last], start - text_start);
        if !run.can_start(rest) {
            start += last + 1;
            continue;
        }
        parts.decoded.reserve(rest.len() / 4 * 3);
        run.grow(rest, &mut parts.decoded);
        assert!(run.lines > 0, "the first lines were found to be base64");
        parts.text.extend_from_slice(&block[text_start..start]);
        parts.runs.push(run);
        start += run.encoded_bytes();
        text_start = start;
    }
    parts.text.extend_from_slice(&block[text_start..]);
    parts
}

/// `None` if the parts don't fit together. The caller has seen that the runs fit in `bytes`.
pub(crate) fn join(
    runs: &[Run],
    mut text: &[u8],
    mut decoded: &[u8],
    bytes: usize,
) -> Option<Vec<u8>> {
    let (mut block, mut digits) = (Vec::with_capacity(bytes), Vec::new());
    for run in runs {
        if run.columns() < LEAST_COLUMNS {
            return None;
        }
        block.extend_from_slice(text.split_off(..run.gap_bytes.into())?);
        let decoded = decoded.split_off(..run.decoded_bytes())?;
        for lines in decoded.chunks(LINES_AT_ONCE / 4 * 3 * run.columns()) {
            digits.clear();
            BASE64.encode_append(lines, &mut digits);
            for line in digits.chunks_exact(run.columns()) {
                block.extend_from_slice(line);
                // Constant lengths spare a call for each line.
                match run.has_carriage_returns {
                    0 => block.push(b'\n'),
                    _ => block.extend_from_slice(b"\r\n"),
                }
            }
        }
    }
    block.extend_from_slice(text);
    Some(block)
}
