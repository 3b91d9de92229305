//! What the history needs of an event's line, found without parsing all of it.

use twox_hash::XxHash3_64;

const TIME_BYTES: usize = "2027-01-05T09:30:00.000000Z".len();

#[derive(Clone, Copy)]
pub(crate) struct Line<'a> {
    /// Without its line end.
    pub text: &'a [u8],
    pub time: &'a [u8],
    /// In JSON, with its quotes.
    pub account: &'a [u8],
    pub event: &'a [u8],
}

impl<'a> Line<'a> {
    pub fn parse(text: &'a [u8]) -> Option<Self> {
        const EVENT: &[u8] = br#","event":""#;
        let (time, rest) = text
            .strip_prefix(br#"{"time":""#)?
            .split_at_checked(TIME_BYTES)?;
        let rest = rest.strip_prefix(br#"","account":"#)?;
        // No string has this in it, since its quotes would be escaped.
        let end = memchr::memchr_iter(b',', rest).find(|&at| rest[at..].starts_with(EVENT))?;
        let (account, rest) = (&rest[..end], &rest[end + EVENT.len()..]);
        let event = &rest[..memchr::memchr(b'"', rest)?];
        Some(Self {
            text,
            time,
            account,
            event,
        })
    }
}

/// Without their ends. An unfinished one is left out.
pub(crate) fn split(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    memchr::memchr_iter(b'\n', text)
        .map(move |end| &text[std::mem::replace(&mut start, end + 1)..end])
}

/// As [`Line::account`] has it.
pub(crate) fn spell(account: Option<&str>) -> Vec<u8> {
    serde_json::to_vec(&account).expect("any text can be written as JSON")
}

/// Sealed files are in its order, so it must never change.
pub(crate) fn key_of(account: &[u8]) -> u64 {
    XxHash3_64::oneshot(account)
}
