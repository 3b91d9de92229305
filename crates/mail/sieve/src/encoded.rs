//! `${hex:..}` and `${unicode:..}` in strings (RFC 5228, section 2.4.2.4).

use crate::syntax::{Argument, Call};
use crate::{Error, refuse};

pub(crate) fn decode_strings(calls: &mut [Call]) -> Result<(), Error> {
    for call in calls {
        let strings = call.arguments.iter_mut().flat_map(|it| match it {
            Argument::String(text) => std::slice::from_mut(text),
            Argument::List(list) => list,
            _ => &mut [],
        });
        for text in strings {
            match decode(text) {
                Some(decoded) => *text = decoded,
                None => return refuse(call.line, "an encoded character is NUL, or not Unicode"),
            }
        }
        decode_strings(&mut call.tests)?;
        decode_strings(call.block.as_deref_mut().unwrap_or_default())?;
    }
    Ok(())
}

/// What is not well formed stays as it is.
fn decode(text: &str) -> Option<String> {
    let mut pieces = text.split("${");
    let mut bytes = Vec::from(pieces.next()?);
    for piece in pieces {
        let Some((is_unicode, numbers, rest)) = split_sequence(piece) else {
            bytes.extend(b"${".iter().chain(piece.as_bytes()));
            continue;
        };
        for number in numbers.split_ascii_whitespace() {
            match (u32::from_str_radix(number, 16).ok()?, is_unicode) {
                (0, _) => return None,
                (number, true) => bytes.extend(char::from_u32(number)?.to_string().bytes()),
                (number, false) => bytes.push(number as u8),
            }
        }
        bytes.extend(rest.bytes());
    }
    String::from_utf8(bytes).ok()
}

fn split_sequence(piece: &str) -> Option<(bool, &str, &str)> {
    let (inside, rest) = piece.split_once('}')?;
    let (kind, numbers) = inside.split_once(':')?;
    let is_unicode = kind.eq_ignore_ascii_case("unicode");
    let is_number =
        |it: &str| (is_unicode || it.len() <= 2) && it.bytes().all(|it| it.is_ascii_hexdigit());
    let is_formed = (is_unicode || kind.eq_ignore_ascii_case("hex"))
        && !numbers.trim_ascii().is_empty()
        && numbers.split_ascii_whitespace().all(is_number);
    is_formed.then_some((is_unicode, numbers, rest))
}
