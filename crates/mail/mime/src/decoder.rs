//! Undoes transfer encodings as the bytes stream by, for IMAP's BINARY (RFC 3516).

use std::ops::Range;

use crate::header::{is_continuation, split_field};
use crate::{Content, Inside, Part, Structure};

/// Longer runs of blanks are taken for text. RFC 2045 allows lines of 76 bytes.
const MAX_UNDECIDED_BYTES: usize = 1024;
const NOT_A_DIGIT: u8 = u8::MAX;
const BASE64_DIGITS: [u8; 256] = {
    let alphabet = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let (mut digits, mut digit) = ([NOT_A_DIGIT; 256], 0);
    while digit < alphabet.len() {
        digits[alphabet[digit] as usize] = digit as u8;
        digit += 1;
    }
    digits
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a part has an unknown transfer encoding")]
pub struct UnknownEncoding;

/// Some of a message's bytes, and what to do with them.
#[derive(Clone, Debug)]
pub struct Stretch {
    pub range: Range<u64>,
    pub decoder: Decoder,
}

/// Gives the same bytes however its input is cut, and a clone carries on from where it was made.
/// It never fails: flaws are passed over or passed on, as RFC 2045 advises.
#[derive(Clone, Debug, Default)]
pub struct Decoder(State);

#[derive(Clone, Debug, Default)]
enum State {
    #[default]
    Plain,
    Base64 {
        bits: u32,
        count: u32,
    },
    /// With the blanks, or the unfinished escape, whose meaning depends on what follows.
    QuotedPrintable(Vec<u8>),
    Header(Relabelling),
}

/// Makes a header say that its body is no longer encoded.
#[derive(Clone, Debug, Default)]
struct Relabelling {
    line_start: Vec<u8>,
    is_past_name: bool,
    is_dropping: bool,
}

impl Structure {
    /// The stretches that, once decoded, make up the part's body, or with no numbers the whole
    /// message. A part that does not exist has none.
    pub fn stretches(&self, numbers: &[u32]) -> Result<Vec<Stretch>, UnknownEncoding> {
        let mut stretches = Vec::new();
        match self.part(numbers) {
            Some(root) if numbers.is_empty() => add_part(root, &mut stretches)?,
            Some(part) => add_body(part, &mut stretches)?,
            None => {}
        }
        // If only empty bodies claim an encoding, no header needs to change.
        let is_undecoded = |it: &Stretch| matches!(it.decoder.0, State::Plain | State::Header(_));
        if stretches.iter().all(is_undecoded) {
            (stretches.iter_mut()).for_each(|it| it.decoder = Decoder::default());
        }
        Ok(stretches)
    }
}

fn add_part(part: &Part, stretches: &mut Vec<Stretch>) -> Result<(), UnknownEncoding> {
    let state = match Decoder::of(&part.content)?.is_plain() {
        true => State::Plain,
        false => State::Header(Relabelling::default()),
    };
    add(part.header.clone(), Decoder(state), stretches);
    add_body(part, stretches)
}

fn add_body(part: &Part, stretches: &mut Vec<Stretch>) -> Result<(), UnknownEncoding> {
    let decoder = Decoder::of(&part.content)?;
    match &part.inside {
        Inside::Parts(parts) => {
            let mut done = part.body.start;
            for inner in parts {
                add(done..inner.header.start, Decoder::default(), stretches);
                add_part(inner, stretches)?;
                done = inner.body.end;
            }
            add(done..part.body.end, Decoder::default(), stretches);
        }
        Inside::Message(message) if decoder.is_plain() => add_part(&message.root, stretches)?,
        _ => add(part.body.clone(), decoder, stretches),
    }
    Ok(())
}

fn add(range: Range<u64>, decoder: Decoder, stretches: &mut Vec<Stretch>) {
    match stretches.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if last.decoder.is_plain() && decoder.is_plain() => last.range.end = range.end,
        _ => stretches.push(Stretch { range, decoder }),
    }
}

impl Decoder {
    pub(crate) fn of(content: &Content) -> Result<Self, UnknownEncoding> {
        Ok(Self(match &content.encoding.to_ascii_lowercase()[..] {
            b"7bit" | b"8bit" | b"binary" => State::Plain,
            b"base64" => State::Base64 { bits: 0, count: 0 },
            b"quoted-printable" => State::QuotedPrintable(Vec::new()),
            _ => return Err(UnknownEncoding),
        }))
    }

    /// Whether the bytes stay as they are.
    pub fn is_plain(&self) -> bool {
        matches!(self.0, State::Plain)
    }

    pub fn feed(&mut self, bytes: &[u8], output: &mut Vec<u8>) {
        output.reserve(bytes.len());
        match &mut self.0 {
            State::Plain => output.extend_from_slice(bytes),
            State::Base64 { bits, count } => (*bits, *count) = base64(*bits, *count, bytes, output),
            State::QuotedPrintable(undecided) => {
                let mut rest = bytes;
                while let Some(&byte) = rest.split_off_first() {
                    quoted_printable(undecided, byte, output);
                    if undecided.is_empty() {
                        output.extend_from_slice(take_unquoted(&mut rest));
                    }
                }
            }
            State::Header(header) => bytes.iter().for_each(|&byte| header.take(byte, output)),
        }
    }

    pub fn finish(self, output: &mut Vec<u8>) {
        match self.0 {
            // The end of the part is the end of a line, whose break went to the boundary.
            State::QuotedPrintable(undecided)
                if !matches!(undecided[..], [.., b'=' | b' ' | b'\t']) =>
            {
                output.extend(undecided);
            }
            State::Header(header) => output.extend(header.line_start),
            _ => {}
        }
    }
}

fn base64(mut bits: u32, mut count: u32, mut bytes: &[u8], output: &mut Vec<u8>) -> (u32, u32) {
    while let Some(&byte) = bytes.split_off_first() {
        match BASE64_DIGITS[usize::from(byte)] {
            // Some senders pad in the middle, and go on.
            NOT_A_DIGIT if byte == b'=' => count = 0,
            NOT_A_DIGIT => {}
            digit => {
                (bits, count) = (bits << 6 | u32::from(digit), count + 6);
                if count >= 8 {
                    count -= 8;
                    output.push((bits >> count) as u8);
                }
            }
        }
        while count == 0
            && let Some(decoded) = bytes.first_chunk().and_then(eight_digits)
        {
            output.extend_from_slice(&decoded);
            bytes = &bytes[8..];
        }
    }
    (bits, count)
}

fn eight_digits(bytes: &[u8; 8]) -> Option<[u8; 6]> {
    let (mut bits, mut any) = (0, 0);
    for &byte in bytes {
        let digit = BASE64_DIGITS[usize::from(byte)];
        (bits, any) = (bits << 6 | u64::from(digit), any | digit);
    }
    let [_, _, decoded @ ..] = bits.to_be_bytes();
    (any != NOT_A_DIGIT).then_some(decoded)
}

/// The text that stands for itself, up to an escape or the blanks that may end a line.
fn take_unquoted<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let end = memchr::memchr3(b'=', b'\r', b'\n', rest).unwrap_or(rest.len());
    let last = rest[..end]
        .iter()
        .rposition(|byte| !matches!(byte, b' ' | b'\t'));
    rest.split_off(..last.map_or(0, |at| at + 1))
        .unwrap_or_default()
}

fn quoted_printable(undecided: &mut Vec<u8>, byte: u8, output: &mut Vec<u8>) {
    let digit = |byte: u8| char::from(byte).to_digit(16);
    match undecided[..] {
        [b'='] if byte.is_ascii_hexdigit() => return undecided.push(byte),
        [b'=', first] if first.is_ascii_hexdigit() => match digit(first).zip(digit(byte)) {
            Some((high, low)) => {
                undecided.clear();
                return output.push((high << 4 | low) as u8);
            }
            None => output.append(undecided),
        },
        [.., b'\r'] if byte != b'\n' => output.append(undecided),
        _ => {}
    }
    match byte {
        b'\n' => {
            if undecided.first() != Some(&b'=') {
                output.extend(b"\r\n");
            }
            undecided.clear();
        }
        b' ' | b'\t' | b'\r' if undecided.len() < MAX_UNDECIDED_BYTES => undecided.push(byte),
        b'=' | b'\r' => {
            output.append(undecided);
            undecided.push(byte);
        }
        _ => {
            output.append(undecided);
            output.push(byte);
        }
    }
}

impl Relabelling {
    fn take(&mut self, byte: u8, output: &mut Vec<u8>) {
        self.line_start.push(byte);
        if !self.is_past_name {
            let start = &self.line_start[..];
            if !matches!(byte, b':' | b'\n') && start.len() < MAX_UNDECIDED_BYTES {
                return;
            }
            if !is_continuation(start) {
                self.is_dropping = split_field(start).is_some_and(|(name, _)| is_encoding(name));
            }
            if matches!(start, b"\n" | b"\r\n") {
                output.extend(b"Content-Transfer-Encoding: binary\r\n");
            }
        }
        self.is_past_name = byte != b'\n';
        match self.is_dropping {
            true => self.line_start.clear(),
            false => output.append(&mut self.line_start),
        }
    }
}

pub(crate) fn is_encoding(field_name: &[u8]) -> bool {
    field_name.eq_ignore_ascii_case(b"content-transfer-encoding")
}
