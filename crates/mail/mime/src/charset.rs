//! Character sets: of a client's search strings, and of text that arrives in pieces.

use std::borrow::Cow;

use encoding_rs::{Decoder, Encoding, UTF_8};
use mail_parser::decoders::charsets::DecoderFnc;
use mail_parser::decoders::charsets::map::charset_decoder;

use crate::iso_2022::Iso2022;
use crate::rare_charsets::{Utf32, line_decoder};

/// Far longer than the RFCs allow.
const MAX_LINE_BYTES: usize = 16 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charset(&'static Encoding);

impl Charset {
    pub const UTF_8: Self = Self(UTF_8);

    pub fn named(name: &[u8]) -> Option<Self> {
        let name = usual_name(name);
        // Text that claims to be ASCII and is not, is most often UTF-8.
        if name.eq_ignore_ascii_case(b"us-ascii") {
            return Some(Self::UTF_8);
        }
        Encoding::for_label_no_replacement(name).map(Self)
    }

    /// None if the bytes are not valid in it.
    pub fn decode(self, bytes: &[u8]) -> Option<Cow<'_, str>> {
        (self.0).decode_without_bom_handling_and_without_replacement(bytes)
    }
}

/// Some mail has names that the decoders know only in another form.
pub(crate) fn usual_name(name: &[u8]) -> &[u8] {
    const NAMES: [(&[u8], &[u8]); 15] = [
        (b"ascii", b"us-ascii"),
        (b"big-5", b"big5"),
        (b"cp874", b"windows-874"),
        (b"cp932", b"shift_jis"),
        (b"cp936", b"gbk"),
        (b"cp949", b"euc-kr"),
        (b"cp950", b"big5"),
        (b"euc-cn", b"gbk"),
        (b"eucjp", b"euc-jp"),
        (b"euckr", b"euc-kr"),
        (b"koi8r", b"koi8-r"),
        (b"latin9", b"iso-8859-15"),
        (b"tis620", b"tis-620"),
        (b"uhc", b"euc-kr"),
        (b"ujis", b"euc-jp"),
    ];
    let found = NAMES.iter().find(|(it, _)| it.eq_ignore_ascii_case(name));
    found.map_or(name, |(_, usual)| usual)
}

/// Decodes a text in pieces, which may be cut anywhere. It never fails.
pub struct TextDecoder(Method);

enum Method {
    Streaming(Decoder),
    Utf32(Utf32),
    Iso2022(Iso2022),
    /// For UTF-7 and a few rare names, which only a decoder of whole texts knows.
    ByLines {
        decode: DecoderFnc,
        held: Vec<u8>,
    },
}

impl TextDecoder {
    /// Text in an unknown charset is taken for UTF-8.
    pub fn new(charset: &[u8]) -> Self {
        let charset = usual_name(charset);
        if let Some(decoder) = Utf32::named(charset) {
            return Self(Method::Utf32(decoder));
        }
        if let Some(decoder) = Iso2022::named(charset) {
            return Self(Method::Iso2022(decoder));
        }
        // For a few, the library makes one U+FFFD of any text, as browsers do.
        let is_refused = Encoding::for_label(charset) == Some(encoding_rs::REPLACEMENT);
        let by_lines =
            line_decoder(charset).or_else(|| charset_decoder(charset).filter(|_| !is_refused));
        Self(match (Charset::named(charset), by_lines) {
            (Some(Charset(encoding)), _) => Method::Streaming(encoding.new_decoder()),
            (None, Some(decode)) => Method::ByLines {
                decode,
                held: Vec::new(),
            },
            (None, None) => Method::Streaming(UTF_8.new_decoder()),
        })
    }

    /// No piece may follow the last.
    pub fn decode(&mut self, piece: &[u8], is_last: bool) -> String {
        match &mut self.0 {
            Method::Streaming(decoder) => {
                let room = decoder.max_utf8_buffer_length(piece.len());
                let mut text = String::with_capacity(room.expect("a piece fits in memory"));
                // With that much room, it takes the whole piece.
                _ = decoder.decode_to_string(piece, &mut text, is_last);
                text
            }
            Method::Utf32(decoder) => decoder.decode(piece, is_last),
            Method::Iso2022(decoder) => decoder.decode(piece, is_last),
            Method::ByLines { decode, held } => {
                held.extend_from_slice(piece);
                let mut end = memchr::memrchr(b'\n', held).map_or(0, |at| at + 1);
                if is_last || held.len() - end > MAX_LINE_BYTES {
                    end = held.len();
                }
                decode(held.drain(..end).as_slice())
            }
        }
    }
}
