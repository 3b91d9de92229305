//! ISO-2022-JP-2 (RFC 1554), ISO-2022-JP-3 and ISO-2022-KR (RFC 1557), which the libraries lack.
//! Also ISO-2022-JP, in which they take two escapes in a row for an error, as browsers do.
//!
//! Escapes switch between character sets. Each set of two-byte characters but JIS X 0213 is one of the libraries'
//! EUC encodings without the top bits, so their tables do the rest.

use encoding_rs::{EUC_JP, EUC_KR, Encoding, GBK, ISO_8859_7, WINDOWS_1252};

use crate::jis_x_0213;

const ESCAPE: u8 = 0x1b;
const SHIFT_OUT: u8 = 0x0e;
const SHIFT_IN: u8 = 0x0f;
const UNKNOWN: char = char::REPLACEMENT_CHARACTER;

#[derive(Clone, Copy)]
enum Set {
    Ascii,
    /// ASCII, but for a yen sign and an overline.
    Roman,
    Katakana,
    /// With the bytes that come before a character in that encoding.
    TwoBytes(&'static Encoding, &'static [u8]),
    JisX0213 {
        plane: u8,
    },
    Unknown,
}

pub(crate) struct Iso2022 {
    set: Set,
    /// Korean, until the next shift or the end of the line.
    is_shifted: bool,
    /// For the single characters behind `ESC N`.
    upper_half: &'static Encoding,
    /// The start of an escape, or of a character.
    held: Vec<u8>,
}

impl Iso2022 {
    pub fn named(name: &[u8]) -> Option<Self> {
        let is_known = matches!(
            name.to_ascii_lowercase().as_slice(),
            b"iso-2022-jp"
                | b"csiso2022jp"
                | b"iso-2022-jp-2"
                | b"csiso2022jp2"
                | b"iso-2022-jp-1"
                | b"iso-2022-jp-3"
                | b"iso-2022-jp-2004"
                | b"iso-2022-kr"
                | b"csiso2022kr"
        );
        is_known.then(|| Self {
            set: Set::Ascii,
            is_shifted: false,
            upper_half: WINDOWS_1252,
            held: Vec::new(),
        })
    }

    pub fn decode(&mut self, piece: &[u8], is_last: bool) -> String {
        let mut bytes = std::mem::take(&mut self.held);
        bytes.extend_from_slice(piece);
        let (mut rest, mut text) = (&bytes[..], String::new());
        while let Some(used) = self.step(rest, &mut text) {
            rest = &rest[used..];
        }
        text.extend((is_last && !rest.is_empty()).then_some(UNKNOWN));
        self.held = rest.to_vec();
        text
    }

    /// Takes one escape or character, and gives its length. `None` if it needs more bytes.
    fn step(&mut self, bytes: &[u8], text: &mut String) -> Option<usize> {
        let set = match self.is_shifted {
            true => Set::TwoBytes(EUC_KR, b""),
            false => self.set,
        };
        match (*bytes.first()?, set) {
            (ESCAPE, _) => return self.escape(bytes, text),
            (SHIFT_OUT, _) => self.is_shifted = true,
            (SHIFT_IN, _) => self.is_shifted = false,
            (b'\n', _) => {
                (self.set, self.is_shifted) = (Set::Ascii, false);
                text.push('\n');
            }
            (0x80.., _) => text.push(UNKNOWN),
            (b'\\', Set::Roman) => text.push('¥'),
            (b'~', Set::Roman) => text.push('‾'),
            (byte, Set::Ascii | Set::Roman) | (byte @ (..=b' ' | 0x7f), _) => {
                text.push(byte.into())
            }
            (byte, Set::Katakana) => push(text, EUC_JP, &[0x8e, byte | 0x80]),
            (_, _) if !bytes.get(1)?.is_ascii_graphic() => text.push(UNKNOWN),
            (row, set) => {
                let pair = [row | 0x80, bytes[1] | 0x80];
                match set {
                    Set::TwoBytes(encoding, lead) => push(text, encoding, &[lead, &pair].concat()),
                    Set::JisX0213 { plane } => {
                        text.push_str(jis_x_0213::at(plane, row - b' ', bytes[1] - b' '))
                    }
                    _ => text.push(UNKNOWN),
                }
                return Some(2);
            }
        }
        Some(1)
    }

    fn escape(&mut self, bytes: &[u8], text: &mut String) -> Option<usize> {
        let (set, length) = match bytes[1..] {
            [] | [b'(' | b'$' | b'.' | b'N'] | [b'$', b'(' | b')'] => return None,
            [b'(', b'B', ..] => (Set::Ascii, 3),
            [b'(', b'J', ..] => (Set::Roman, 3),
            [b'(', b'I', ..] => (Set::Katakana, 3),
            [b'$', b'@' | b'B', ..] => (Set::TwoBytes(EUC_JP, b""), 3),
            [b'$', b'A', ..] => (Set::TwoBytes(GBK, b""), 3),
            [b'$', b'(', b'C', ..] => (Set::TwoBytes(EUC_KR, b""), 4),
            [b'$', b'(', b'D', ..] => (Set::TwoBytes(EUC_JP, b"\x8f"), 4),
            [b'$', b'(', b'O' | b'Q', ..] => (Set::JisX0213 { plane: 1 }, 4),
            [b'$', b'(', b'P', ..] => (Set::JisX0213 { plane: 2 }, 4),
            [b'$', b'(', ..] => (Set::Unknown, 4),
            [b'$', b')', b'C', ..] => (self.set, 4),
            [b'.', half @ (b'A' | b'F'), ..] => {
                self.upper_half = if half == b'A' {
                    WINDOWS_1252
                } else {
                    ISO_8859_7
                };
                (self.set, 3)
            }
            [b'N', byte, ..] => {
                push(text, self.upper_half, &[byte | 0x80]);
                (self.set, 3)
            }
            _ => {
                text.push(UNKNOWN);
                (self.set, 1)
            }
        };
        self.set = set;
        Some(length)
    }
}

fn push(text: &mut String, encoding: &'static Encoding, character: &[u8]) {
    text.push_str(&encoding.decode_without_bom_handling(character).0);
}
