//! Reads the text files and the standard input that people give to Candor.
//!
//! All of it passes through [`Text::decode`]. No error quotes the text, which may hold secrets.

#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, BufRead, ErrorKind, Read};
use std::path::Path;

use encoding_rs::{Encoding, UTF_8};

/// For configs, keys, certificates and scripts. Several times a bundle of all the public CAs.
pub const MAX_SETTINGS_BYTES: u64 = 2 << 20;
/// For files with a line for each account.
pub const MAX_LIST_BYTES: u64 = 16 << 30;
const MAX_LINE_BYTES: u64 = 64 << 10;
const PIECE_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: char = '\u{feff}';

/// Its lines end in LF, and none begins with a byte order mark.
#[derive(Clone, PartialEq)]
pub struct Text(String);

/// Why a line cannot be what its author saw.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Flaw {
    #[error("it is not in UTF-8; save it in that encoding")]
    Encoding,
    #[error("it has the invisible character U+{:04X}; remove that", *.0 as u32)]
    Invisible(char),
}

impl Text {
    /// Takes UTF-8, or UTF-16 after its byte order mark. Lines may end in LF, CRLF or CR.
    pub fn decode(bytes: &[u8]) -> Self {
        Self::with_plain_lines(&UTF_8.decode(bytes).0)
    }

    fn with_plain_lines(decoded: &str) -> Self {
        let decoded = decoded.replace("\r\n", "\n").replace('\r', "\n");
        // Files that were joined have a mark where each began.
        let lines = decoded.split_inclusive('\n');
        Self(String::from_iter(
            lines.map(|line| line.trim_start_matches(BYTE_ORDER_MARK)),
        ))
    }

    pub fn read(path: &Path, max_bytes: u64) -> io::Result<Self> {
        let mut bytes = Vec::new();
        (File::open(path)?.take(max_bytes + 1)).read_to_end(&mut bytes)?;
        check_length(bytes.len(), max_bytes)?;
        Ok(Self::decode(&bytes))
    }

    /// Fails at the first line that has a [`Flaw`].
    pub fn checked(self) -> io::Result<String> {
        for (line, number) in self.0.lines().zip(1u64..) {
            check(line).map_err(|flaw| invalid(format!("line {number}: {flaw}")))?;
        }
        Ok(self.0)
    }

    /// For a format that may pass over lines, such as comments, whatever is in them.
    pub fn unchecked(&self) -> &str {
        &self.0
    }
}

pub fn check(line: &str) -> Result<(), Flaw> {
    let flaw = |character| match character {
        // UTF-16 without its mark reads as NULs.
        char::REPLACEMENT_CHARACTER | '\0' => Some(Flaw::Encoding),
        BYTE_ORDER_MARK | '\u{1a}' | '\u{85}' | '\u{200b}' | '\u{2028}' | '\u{2029}' => {
            Some(Flaw::Invisible(character))
        }
        _ => None,
    };
    line.chars().find_map(flaw).map_or(Ok(()), Err)
}

pub fn read_settings(path: &Path) -> io::Result<String> {
    Text::read(path, MAX_SETTINGS_BYTES)?.checked()
}

/// The lines of [`Text::unchecked`] with their numbers, for input that may not fit in memory.
pub fn for_each_line(
    mut input: impl Read,
    max_bytes: u64,
    mut take: impl FnMut(usize, &str) -> io::Result<()>,
) -> io::Result<()> {
    let (mut decoder, mut decoded, mut bytes) =
        (UTF_8.new_decoder(), String::new(), [0; PIECE_BYTES]);
    let (mut total_bytes, mut number) = (0, 1);
    loop {
        let length = input.read(&mut bytes)?;
        total_bytes += length;
        check_length(total_bytes, max_bytes)?;
        decoded.reserve((decoder.max_utf8_buffer_length(length)).expect("a piece is small"));
        _ = decoder.decode_to_string(&bytes[..length], &mut decoded, length == 0);
        // A CR at the end may be half of a CRLF.
        let settled = decoded.strip_suffix('\r').unwrap_or(&decoded);
        let whole = match length {
            0 => decoded.len(),
            _ => settled.rfind(['\r', '\n']).map_or(0, |at| at + 1),
        };
        for line in Text::with_plain_lines(decoded.drain(..whole).as_str())
            .0
            .lines()
        {
            take(number, line)?;
            number += 1;
        }
        check_length(decoded.len(), MAX_SETTINGS_BYTES)
            .map_err(|why| invalid(format!("line {number}: {why}")))?;
        if length == 0 {
            return Ok(());
        }
    }
}

/// Without its end. `None` if the input is empty. It does not wait for a pipe to be closed.
pub fn read_first_line(input: impl BufRead) -> io::Result<Option<String>> {
    let (mut input, mut bytes) = (input.take(MAX_LINE_BYTES + 1), Vec::new());
    input.read_until(b'\n', &mut bytes)?;
    // In UTF-16 that byte may be half of any character.
    if Encoding::for_bom(&bytes).is_some_and(|(encoding, _)| encoding != UTF_8) {
        input.read_to_end(&mut bytes)?;
    }
    check_length(bytes.len(), MAX_LINE_BYTES)?;
    let text = Text::decode(&bytes).checked()?;
    Ok(text.lines().next().map(String::from))
}

fn check_length(bytes: usize, max_bytes: u64) -> io::Result<()> {
    match bytes as u64 > max_bytes {
        true => Err(invalid(format!("it has over {max_bytes} bytes"))),
        false => Ok(()),
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
