//! Decoding for searches. It never fails: what can't be decoded is passed on as it is.

use std::borrow::Cow;

use mail_parser::parsers::MessageStream;
use memchr::{memchr_iter, memmem};

use crate::charset::{TextDecoder, usual_name};
use crate::iso_2022::Iso2022;
use crate::rare_charsets::{Utf32, line_decoder};

/// For a word with stray question marks. It keeps a value full of unfinished words from taking square time.
const MAX_ODD_WORD_BYTES: usize = 1024;

/// The text of an unfolded header value, with its encoded words (RFC 2047) decoded.
pub fn decode_header(value: &[u8]) -> String {
    let (mut text, mut done, mut run) = (String::new(), 0, Run::default());
    for start in memmem::find_iter(value, b"=?") {
        if start < done {
            continue;
        }
        let Some((word, bytes)) = decode_word(&value[start + 1..]) else {
            continue;
        };
        let between = &value[done..start];
        if done == 0 || !between.trim_ascii().is_empty() {
            text += &run.take();
            text += &String::from_utf8_lossy(between);
        }
        done = start + 1 + bytes;
        let encoded = &value[start + 1..done.min(value.len())];
        if !run.has_charset_of(encoded) {
            text += &run.take();
        }
        run.words.push(encoded);
        run.text += &word;
    }
    text + &run.take() + &String::from_utf8_lossy(&value[done..])
}

/// Encoded words of one charset that follow each other, and their text when each is decoded alone.
#[derive(Default)]
struct Run<'a> {
    words: Vec<&'a [u8]>,
    text: String,
}

impl Run<'_> {
    fn charset(&self) -> Option<&[u8]> {
        charset_of(self.words.first()?)
    }

    fn has_charset_of(&self, word: &[u8]) -> bool {
        (self.charset().zip(charset_of(word)))
            .is_some_and(|(own, its)| own.eq_ignore_ascii_case(its))
    }

    fn take(&mut self) -> String {
        // Behind a cut, such a word lacks its escape, and reads as ASCII.
        let has_escapes = self.charset().and_then(Iso2022::named).is_some();
        let Self { words, text } = std::mem::take(self);
        let is_flawed = |text: &str| text.contains(char::REPLACEMENT_CHARACTER);
        let may_be_cut = words.len() > 1 && (has_escapes || is_flawed(&text));
        let whole = may_be_cut.then(|| joined(&words)).flatten();
        (whole.filter(|it| is_flawed(&text) || !is_flawed(it))).unwrap_or(text)
    }
}

/// Some mail programs end a word in the middle of a character.
fn joined(words: &[&[u8]]) -> Option<String> {
    let (charset, mut bytes) = (charset_of(words[0])?, Vec::new());
    for word in words {
        bytes.extend(bytes_of(
            &[word.strip_suffix(b"?=")?, padding(word), b"?="].concat(),
        )?);
    }
    Some(TextDecoder::new(charset).decode(&bytes, true))
}

fn padding(word: &[u8]) -> &'static [u8] {
    match word.split(|&byte| byte == b'?').nth(2) {
        Some(b"b" | b"B") => b"=",
        _ => b"",
    }
}

fn charset_of(word: &[u8]) -> Option<&[u8]> {
    word.get(1..)?.split(|it| b"?*".contains(it)).next()
}

fn bytes_of(word: &[u8]) -> Option<Vec<u8>> {
    let mut parts = word.splitn(4, |&byte| byte == b'?');
    let (encoding, mut stream) = (parts.nth(2)?, MessageStream::new(parts.next()?));
    match encoding.eq_ignore_ascii_case(b"b") {
        true => stream.decode_base64_word(),
        false => stream.decode_quoted_printable_word(),
    }
}

/// `rest` begins with `?charset?encoding?text?=`, or else is no word. Also gives the word's length.
fn decode_word(rest: &[u8]) -> Option<(String, usize)> {
    let mut marks = memchr_iter(b'?', rest);
    let (encoding, end) = (marks.nth(1)? + 1, marks.nth(1)?);
    if rest[encoding].eq_ignore_ascii_case(&b'b') && rest[end..].starts_with(b"?=") {
        // The decoder drops the last bytes if padding is missing, and ignores any that is spare.
        let padded = [&rest[..end], b"=?="].concat();
        return Some((parse_word(&padded)?.0, end + 2));
    }
    parse_word(&rest[..rest.len().min(MAX_ODD_WORD_BYTES.max(end + 2))])
}

fn parse_word(word: &[u8]) -> Option<(String, usize)> {
    let given = charset_of(word)?;
    let usual = usual_name(given);
    let word = match usual == given {
        true => Cow::from(word),
        false => [b"?", usual, &word[1 + given.len()..]].concat().into(),
    };
    let mut stream = MessageStream::new(&word);
    let text = stream.decode_rfc2047()?;
    let text = decode_rare_word(usual, &word).unwrap_or(text);
    Some((text, stream.offset() + given.len() - usual.len()))
}

/// For a well-formed word. None if the library's reading of it stands.
fn decode_rare_word(charset: &[u8], word: &[u8]) -> Option<String> {
    let bytes = || bytes_of(word);
    if let Some(mut decoder) = Iso2022::named(charset) {
        return Some(decoder.decode(&bytes()?, true));
    }
    if charset.eq_ignore_ascii_case(b"us-ascii") {
        return String::from_utf8(bytes()?).ok();
    }
    match Utf32::named(charset) {
        Some(mut decoder) => Some(decoder.decode(&bytes()?, true)),
        None => Some(line_decoder(charset)?(&bytes()?)),
    }
}
