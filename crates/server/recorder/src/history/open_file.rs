//! The newest events, in the order in which they came. Each line follows its checksum, in hexadecimal.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use twox_hash::XxHash3_64;

use super::line::{self, Line};

const CHECKSUM_BYTES: usize = 8;

fn checksum(text: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = XxHash3_64::oneshot(text);
    std::array::from_fn(|at| b"0123456789abcdef"[(hash >> (4 * at)) as usize % 16])
}

/// It begins with a line end, in case the last write was cut short.
pub(super) fn encode(lines: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(lines.len() + lines.len() / 8);
    out.push(b'\n');
    for text in line::split(lines) {
        out.extend_from_slice(&checksum(text));
        out.extend_from_slice(text);
        out.push(b'\n');
    }
    out
}

/// `None` stands for a line that the disk has spoilt. That includes a last one whose line end is spoilt.
pub(super) fn decode(stored: &[u8]) -> impl Iterator<Item = Option<Line<'_>>> {
    let rest = &stored[memchr::memrchr(b'\n', stored).map_or(0, |end| end + 1)..];
    let lines = (line::split(stored).chain([rest])).filter(|it| !it.trim_ascii_start().is_empty());
    lines.map(|stored| {
        let (sum, text) = stored.split_at_checked(CHECKSUM_BYTES)?;
        Line::parse(text).filter(|_| sum == checksum(text))
    })
}

/// Writes spaces over the lines.
pub(super) fn erase(path: &Path, is_doomed: impl Fn(&Line) -> bool) -> io::Result<()> {
    let stored = fs::read(path)?;
    let doomed = Vec::from_iter(decode(&stored).flatten().filter(is_doomed));
    if doomed.is_empty() {
        return Ok(());
    }
    let file = File::options().write(true).open(path)?;
    for Line { text, .. } in doomed {
        let offset = text.as_ptr().addr() - stored.as_ptr().addr() - CHECKSUM_BYTES;
        file.write_all_at(&vec![b' '; CHECKSUM_BYTES + text.len()], offset as u64)?;
    }
    file.sync_data()
}
