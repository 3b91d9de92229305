//! What a search decodes: encoded words, dates, transfer encodings and character sets.

use candor_mime::{
    BaseSubject, TextDecoder, TransferDecoder, decode_header, fields, format_date, parse_date,
};

use crate::samples::{MESSAGES, scan};

/// One byte may become a replacement character, or two UTF-16 units.
const MAX_GROWTH: usize = 6;

pub fn run(message: &[u8]) {
    for part in scan(message).parts() {
        for field in fields(&message[part.header.start as usize..part.header.end as usize]) {
            let value = field.value();
            assert!(decode_header(&value).len() <= MAX_GROWTH * value.len());
            BaseSubject::of(&value);
            assert!(!candor_mime::keywords(&value).is_empty());
            if let Some(date) = parse_date(&value) {
                format_date(date.unix_seconds);
            }
        }
        let body = &message[part.body.start as usize..part.body.end as usize];
        let bytes = TransferDecoder::new(&part.content).decode(body, true);
        let mut transfer = TransferDecoder::new(&part.content);
        let (first, second) = body.split_at(body.len() / 2);
        let halves = [transfer.decode(first, false), transfer.decode(second, true)];
        assert_eq!(halves.concat(), *bytes);
        let charset = part.content.parameter("charset");
        let text = TextDecoder::new(charset.map_or(b"", |name| name)).decode(&bytes, true);
        assert!(text.len() <= MAX_GROWTH * body.len());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let charsets = [
        "utf-7",
        "utf-16be",
        "shift_jis",
        "big5",
        "euc-kr",
        "gb18030",
        "koi8-r",
        "iso-2022-jp-2",
    ];
    let in_charset =
        |name| format!("Content-Type: text/a; charset={name}\nA: =?{name}?q?=E9?=\n\n+AOk-\u{e9}");
    (MESSAGES
        .map(String::from)
        .into_iter()
        .chain(charsets.map(in_charset)))
    .map(String::into_bytes)
    .collect()
}
