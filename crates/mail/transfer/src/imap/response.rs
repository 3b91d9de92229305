//! The grammar of a server's responses, as far as a transfer needs it.

use bytes::Bytes;

use crate::{Error, Result};

/// Deeper than any response to our commands.
const MAX_DEPTH: usize = 16;
const QUOTED_TEXT_BYTES: usize = 200;

/// One response as it was read. Its literals are apart, and the text keeps their `{n}`.
#[derive(Default)]
pub(super) struct Raw {
    pub text: Vec<u8>,
    pub literals: Vec<Bytes>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Response {
    Continue,
    Status(Status),
    /// An untagged response that is no status, without its star.
    Data(Vec<Value>),
}

#[derive(Debug, PartialEq)]
pub(super) struct Status {
    pub tag: String,
    /// In upper case.
    pub word: String,
    /// The words between the brackets, in upper case.
    pub code: Vec<String>,
    /// All after the tag, fit to be printed.
    pub text: String,
}

#[derive(Debug, PartialEq)]
pub(super) enum Value {
    Atom(Bytes),
    String(Bytes),
    List(Vec<Value>),
}

impl Value {
    pub fn is(&self, word: &str) -> bool {
        matches!(self, Self::Atom(atom) if atom.eq_ignore_ascii_case(word.as_bytes()))
    }

    pub fn bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Atom(bytes) | Self::String(bytes) => Some(bytes),
            Self::List(_) => None,
        }
    }

    pub fn number<N: std::str::FromStr>(&self) -> Option<N> {
        number(self.bytes()?)
    }

    pub fn list(&self) -> Option<&[Value]> {
        match self {
            Self::List(values) => Some(values),
            _ => None,
        }
    }
}

pub(super) fn number<N: std::str::FromStr>(digits: &[u8]) -> Option<N> {
    let digits = str::from_utf8(digits).ok()?;
    digits.bytes().all(|it| it.is_ascii_digit()).then_some(())?;
    digits.parse().ok()
}

/// Whether the line is a response of words for people, in which braces announce nothing.
pub(super) fn is_text(line: &[u8]) -> bool {
    let mut words = line.split(|&byte| byte == b' ');
    let (tag, word) = (words.next(), words.next().unwrap_or_default());
    let is_status = |status: &&str| word.eq_ignore_ascii_case(status.as_bytes());
    tag != Some(b"*") || ["OK", "NO", "BAD", "BYE", "PREAUTH"].iter().any(is_status)
}

/// The length of the literal that the line announces.
pub(super) fn announced_bytes(line: &[u8]) -> Option<u64> {
    let inside = line.strip_suffix(b"}")?;
    number(&inside[memchr::memrchr(b'{', inside)? + 1..])
}

pub(super) fn parse(raw: Raw) -> Result<Response> {
    let text = Bytes::from(raw.text);
    let nonsense = || Error::protocol(format!("it sent \"{}\"", printable(&text)));
    if text.starts_with(b"+") {
        return Ok(Response::Continue);
    }
    if is_text(&text) {
        return status(&text).map(Response::Status).ok_or_else(nonsense);
    }
    let mut parser = Parser {
        rest: text.slice(1..),
        literals: raw.literals.into_iter(),
    };
    let values = parser.values(0).filter(|_| parser.rest.is_empty());
    values.map(Response::Data).ok_or_else(nonsense)
}

fn status(line: &[u8]) -> Option<Status> {
    let lossy = String::from_utf8_lossy(line);
    let (tag, rest) = lossy.split_once(' ')?;
    let upper = rest.to_ascii_uppercase();
    let (word, after) = upper.split_once(' ').unwrap_or((&upper, ""));
    (tag == "*" || matches!(word, "OK" | "NO" | "BAD")).then_some(())?;
    let code = after.strip_prefix('[').and_then(|it| it.split_once(']'));
    let code = code.map_or("", |(code, _)| code).split_ascii_whitespace();
    Some(Status {
        tag: tag.into(),
        word: word.into(),
        code: code.map(String::from).collect(),
        text: printable(rest.as_bytes()),
    })
}

/// A source must not write escape sequences to the operator's terminal.
pub(super) fn printable(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(&text[..text.len().min(QUOTED_TEXT_BYTES)]);
    text.replace(char::is_control, "?")
}

struct Parser {
    rest: Bytes,
    literals: std::vec::IntoIter<Bytes>,
}

impl Parser {
    /// Up to the end, or a closing parenthesis.
    fn values(&mut self, depth: usize) -> Option<Vec<Value>> {
        let mut values = Vec::new();
        loop {
            while self.eat(b" ") {}
            match self.rest.first() {
                None | Some(b')') => return Some(values),
                Some(_) => values.push(self.value(depth)?),
            }
        }
    }

    fn value(&mut self, depth: usize) -> Option<Value> {
        if self.eat(b"(") {
            let values = (depth < MAX_DEPTH).then(|| self.values(depth + 1))??;
            return self.eat(b")").then_some(Value::List(values));
        }
        if self.eat(b"\"") {
            return self.quoted().map(Value::String);
        }
        if self.eat(b"{") || self.eat(b"~{") {
            let digits = self.rest.split_to(memchr::memchr(b'}', &self.rest)?);
            let literal = self.literals.next().filter(|_| self.eat(b"}"))?;
            return (number(&digits) == Some(literal.len())).then_some(Value::String(literal));
        }
        let end = self.rest.iter().position(|byte| b" ()".contains(byte));
        Some(Value::Atom(
            self.rest.split_to(end.unwrap_or(self.rest.len())),
        ))
    }

    fn quoted(&mut self) -> Option<Bytes> {
        let (mut string, mut bytes) = (Vec::new(), self.rest.iter());
        loop {
            match *bytes.next()? {
                b'"' => break,
                b'\\' => string.push(*bytes.next()?),
                byte => string.push(byte),
            }
        }
        self.rest = self.rest.slice(self.rest.len() - bytes.len()..);
        Some(string.into())
    }

    fn eat(&mut self, start: &[u8]) -> bool {
        let is_there = self.rest.starts_with(start);
        if is_there {
            bytes::Buf::advance(&mut self.rest, start.len());
        }
        is_there
    }
}
