use bytes::Bytes;
use percent_encoding::percent_decode;
use serde::{Deserialize, Serialize};

use crate::lexer::Lexer;

pub(crate) const MAX_PARAMETERS: usize = 128;

/// Continuations (RFC 2231) are joined. An encoded value stays so, and its name ends in `*`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: Bytes,
    pub value: Bytes,
}

/// The bytes that an encoded value stands for, without the charset and the language that it begins with.
pub(crate) fn decode(value: &[u8]) -> Vec<u8> {
    let text = value.splitn(3, |&byte| byte == b'\'').nth(2);
    percent_decode(text.unwrap_or(value)).collect()
}

/// One `name*3=value`, or `name*3*=value` if it is encoded.
struct Segment<'a> {
    name: &'a [u8],
    number: usize,
    is_encoded: bool,
    value: Vec<u8>,
}

impl Segment<'_> {
    fn as_it_came(&self) -> Parameter {
        let suffix = format!("*{}{}", self.number, if self.is_encoded { "*" } else { "" });
        Parameter {
            name: [self.name, suffix.as_bytes()].concat().into(),
            value: self.value.clone().into(),
        }
    }
}

/// Reads `; name=value` to the end, and passes over whatever is not that.
pub(crate) fn parse(mut lexer: Lexer) -> Vec<Parameter> {
    let mut parameters = Vec::new();
    let mut segments = Vec::new();
    while parameters.len() + segments.len() < MAX_PARAMETERS {
        lexer.skip_blanks();
        lexer.take_while(|byte| byte != b';');
        if !lexer.eat(b';') {
            break;
        }
        let name = lexer.token();
        if name.is_empty() || !lexer.eat(b'=') {
            continue;
        }
        lexer.skip_blanks();
        // Many senders leave values unquoted that have `=` or `/` in them.
        let is_bare = |byte| byte > b' ' && byte != b';' && byte != b'(';
        let value = (lexer.quoted()).unwrap_or_else(|| lexer.take_while(is_bare).to_vec());
        match split_segment_name(name) {
            Some((name, number, is_encoded)) => segments.push(Segment {
                name,
                number,
                is_encoded,
                value,
            }),
            None => parameters.push(Parameter {
                name: Bytes::copy_from_slice(name),
                value: value.into(),
            }),
        }
    }
    segments.sort_by_cached_key(|segment| (segment.name.to_ascii_lowercase(), segment.number));
    let values = segments.chunk_by(|a, b| a.name.eq_ignore_ascii_case(b.name));
    for segments in values {
        match segments.iter().map(|it| it.number).eq(0..segments.len()) {
            true => parameters.push(join(segments)),
            // With one missing or repeated, the mail app can make of them what it likes.
            false => parameters.extend(segments.iter().map(Segment::as_it_came)),
        }
    }
    parameters
}

fn split_segment_name(name: &[u8]) -> Option<(&[u8], usize, bool)> {
    let (name, suffix) = name.split_at(memchr::memchr(b'*', name)?);
    let suffix = str::from_utf8(&suffix[1..]).ok()?;
    if suffix.is_empty() {
        return Some((name, 0, true));
    }
    let number = suffix.strip_suffix('*').unwrap_or(suffix).parse().ok()?;
    Some((name, number, suffix.ends_with('*')))
}

fn join(segments: &[Segment]) -> Parameter {
    let is_encoded = segments.iter().any(|segment| segment.is_encoded);
    let mut name = segments[0].name.to_vec();
    let mut value = Vec::new();
    if is_encoded {
        name.push(b'*');
        if !segments[0].is_encoded {
            // No charset and no language.
            value.extend(b"''");
        }
    }
    for segment in segments {
        let must_encode = is_encoded && !segment.is_encoded;
        for &byte in &segment.value {
            if must_encode && !byte.is_ascii_alphanumeric() && !b"-._".contains(&byte) {
                value.extend(format!("%{byte:02X}").bytes());
            } else {
                value.push(byte);
            }
        }
    }
    Parameter {
        name: name.into(),
        value: value.into(),
    }
}
