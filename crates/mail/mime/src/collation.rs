//! The forms in which searching, sorting and threading compare text.

use unicode_normalization::char::{canonical_combining_class, decompose_compatible};

/// Those of the tables of case and of composition. With others, a text may fold differently.
pub const UNICODE_VERSIONS: [(u8, u8, u8); 2] = [
    char::UNICODE_VERSION,
    unicode_normalization::UNICODE_VERSION,
];

/// As in Unicode's stream-safe text. It bounds the work for one mark.
const MAX_ORDERED_MARKS: usize = 30;

/// Appends `text` without its differences of case and composition, after `i;unicode-casemap`
/// (RFC 5051). A text may be folded in pieces, if the marks at the end of `folded` are left there.
pub fn fold_into(folded: &mut String, mut text: &str) {
    while !text.is_empty() {
        let (ascii, rest) =
            text.split_at(encoding_rs::Encoding::ascii_valid_up_to(text.as_bytes()));
        let start = folded.len();
        folded.push_str(ascii);
        folded[start..].make_ascii_uppercase();
        let end = rest.bytes().position(|byte| byte.is_ascii());
        let other;
        (other, text) = rest.split_at(end.unwrap_or(rest.len()));
        for character in other.chars() {
            decompose_compatible(as_in_windows(character), |part| {
                push_in_order(folded, capital(part))
            });
        }
    }
}

pub fn fold(text: &str) -> String {
    let mut folded = String::with_capacity(text.len());
    fold_into(&mut folded, text);
    folded
}

/// Four Japanese characters have two codes each. Mail is decoded to those of Windows, and Macs type the others.
fn as_in_windows(character: char) -> char {
    match character {
        '\u{301c}' => '\u{ff5e}',
        '\u{2212}' => '\u{ff0d}',
        '\u{2016}' => '\u{2225}',
        '\u{2014}' => '\u{2015}',
        other => other,
    }
}

/// Combining marks go in their canonical order, in whichever they were written.
fn push_in_order(folded: &mut String, character: char) {
    let class = canonical_combining_class(character);
    let before = folded.char_indices().rev().take(MAX_ORDERED_MARKS);
    let higher = before.take_while(|&(_, it)| class > 0 && canonical_combining_class(it) > class);
    folded.insert(higher.last().map_or(folded.len(), |(at, _)| at), character);
}

/// The collation knows no mapping to several characters, such as that of ß to SS.
fn capital(character: char) -> char {
    let mut capitals = character.to_uppercase();
    match (capitals.next(), capitals.next()) {
        // The iota subscript stays a mark, so that later marks can be put before it.
        _ if character == '\u{345}' => character,
        (Some('ẞ'), None) => 'ß',
        (Some(only), None) => only,
        _ => character,
    }
}

/// With one space for each run of blanks, and none at the ends.
pub fn squeeze(text: &str) -> String {
    text.split_ascii_whitespace().collect::<Vec<_>>().join(" ")
}
