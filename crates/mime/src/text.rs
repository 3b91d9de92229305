//! Decoding for searches. It never fails: what can't be decoded is passed on as it is.

use std::borrow::Cow;

use mail_parser::DateTime;
use mail_parser::decoders::base64::base64_decode;
use mail_parser::decoders::charsets::map::charset_decoder;
use mail_parser::decoders::quoted_printable::quoted_printable_decode;
use mail_parser::parsers::MessageStream;
use memchr::memmem;

use crate::Content;

/// Far more than RFC 2047's 75. It keeps a value full of unfinished words from taking square time.
const MAX_ENCODED_WORD_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date {
    pub unix_seconds: i64,
    /// East of Greenwich.
    pub zone_minutes: i16,
}

/// The text of an unfolded header value, with its encoded words (RFC 2047) decoded.
pub fn decode_header(value: &[u8]) -> String {
    let mut text = String::new();
    let mut done = 0;
    for start in memmem::find_iter(value, b"=?") {
        if start < done {
            continue;
        }
        let end = value.len().min(start + MAX_ENCODED_WORD_BYTES);
        let mut stream = MessageStream::new(&value[start + 1..end]);
        let Some(word) = stream.decode_rfc2047() else {
            continue;
        };
        let between = &value[done..start];
        if done == 0 || !between.trim_ascii().is_empty() {
            text.push_str(&String::from_utf8_lossy(between));
        }
        text.push_str(&word);
        done = start + 1 + stream.offset();
    }
    text + &String::from_utf8_lossy(&value[done..])
}

/// The text of a part's body, with its transfer encoding and charset undone.
pub fn decode_body(content: &Content, body: &[u8]) -> String {
    let bytes = if content.encoding.eq_ignore_ascii_case(b"base64") {
        decode_lines(body, base64_decode)
    } else if content.encoding.eq_ignore_ascii_case(b"quoted-printable") {
        decode_lines(body, quoted_printable_decode)
    } else {
        Cow::Borrowed(body)
    };
    // Text that claims to be ASCII and is not, is most often UTF-8.
    let charset = content.parameter("charset");
    let charset = charset.filter(|name| !name.eq_ignore_ascii_case(b"us-ascii"));
    match charset.and_then(|name| charset_decoder(name)) {
        Some(decode) => decode(&bytes),
        None => String::from_utf8_lossy(&bytes).into_owned(),
    }
}

/// The decoders give up at the first flaw. One bad line must not hide all the others.
fn decode_lines(body: &[u8], decode: fn(&[u8]) -> Option<Vec<u8>>) -> Cow<'_, [u8]> {
    Cow::Owned(decode(body).unwrap_or_else(|| {
        let lines = body.split_inclusive(|&byte| byte == b'\n');
        lines
            .flat_map(|line| decode(line).unwrap_or_else(|| line.to_vec()))
            .collect()
    }))
}

/// Reads the value of a `Date` field.
pub fn parse_date(value: &[u8]) -> Option<Date> {
    // The parser counts on the end of the line to close the last number.
    let line = [value, b" \n"].concat();
    let parsed = MessageStream::new(&line).parse_date();
    let date = parsed.as_datetime().filter(|date| date.is_valid())?;
    let minutes = i16::from(date.tz_hour) * 60 + i16::from(date.tz_minute);
    Some(Date {
        unix_seconds: date.to_timestamp(),
        zone_minutes: if date.tz_before_gmt {
            -minutes
        } else {
            minutes
        },
    })
}

/// A time as header fields give it, in UTC.
pub fn format_date(unix_seconds: i64) -> String {
    DateTime::from_timestamp(unix_seconds).to_rfc822()
}
