//! Modified UTF-7, in which IMAP4rev1 writes the names of folders.

use base64::Engine;
use base64::alphabet::IMAP_MUTF7;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};

const BASE64: GeneralPurpose = GeneralPurpose::new(&IMAP_MUTF7, NO_PAD);

fn is_plain(character: char) -> bool {
    matches!(character, ' '..='~')
}

pub fn encode(mut name: &str) -> String {
    let mut encoded = String::with_capacity(name.len());
    while !name.is_empty() {
        let (plain, rest) = name.split_at(name.find(|c| !is_plain(c)).unwrap_or(name.len()));
        let (shifted, rest) = rest.split_at(rest.find(is_plain).unwrap_or(rest.len()));
        encoded.push_str(&plain.replace('&', "&-"));
        if !shifted.is_empty() {
            let units: Vec<u8> = shifted.encode_utf16().flat_map(u16::to_be_bytes).collect();
            encoded.push('&');
            BASE64.encode_string(units, &mut encoded);
            encoded.push('-');
        }
        name = rest;
    }
    encoded
}

/// Takes only the spelling that [`encode`] gives, so that no folder has two names.
pub fn decode(encoded: &[u8]) -> Option<String> {
    let encoded = str::from_utf8(encoded).ok()?;
    let mut name = String::with_capacity(encoded.len());
    let mut rest = encoded;
    while let Some((plain, after)) = rest.split_once('&') {
        name.push_str(plain);
        let (shifted, after) = after.split_once('-')?;
        if shifted.is_empty() {
            name.push('&');
        }
        let bytes = BASE64.decode(shifted).ok()?;
        let pairs = bytes.as_chunks().0.iter();
        for character in char::decode_utf16(pairs.map(|&pair| u16::from_be_bytes(pair))) {
            name.push(character.ok()?);
        }
        rest = after;
    }
    name.push_str(rest);
    (encode(&name) == encoded).then_some(name)
}
