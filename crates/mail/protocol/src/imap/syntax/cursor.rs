//! The tokens that all commands share.

use std::borrow::Cow;
use std::str::FromStr;

use super::{Literal, Malformed, Parsed};

const LONGEST_KEYWORD: usize = 24;

pub fn is_atom_byte(byte: u8) -> bool {
    byte.is_ascii_graphic()
        && !matches!(byte, b'(' | b')' | b'{' | b'%' | b'*' | b'"' | b'\\' | b']')
}

/// A word of the grammar in upper case, so that it can be matched against byte strings.
pub struct Keyword {
    bytes: [u8; LONGEST_KEYWORD],
    length: usize,
}

impl Keyword {
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// The unread part of a command, which holds its literals and lacks its last line break.
pub struct Cursor<'a> {
    rest: &'a [u8],
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self { rest: text }
    }

    pub fn peek(&self) -> Option<u8> {
        self.rest.first().copied()
    }

    pub fn at_digit(&self) -> bool {
        self.peek().is_some_and(|byte| byte.is_ascii_digit())
    }

    pub fn eat(&mut self, byte: u8) -> bool {
        let is_next = self.peek() == Some(byte);
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    /// Passes over `text` if it is next, in either case.
    pub fn eat_text(&mut self, text: &str) -> bool {
        match self.rest.split_at_checked(text.len()) {
            Some((next, rest)) if next.eq_ignore_ascii_case(text.as_bytes()) => {
                self.rest = rest;
                true
            }
            _ => false,
        }
    }

    pub fn expect(&mut self, byte: u8, otherwise: &'static str) -> Parsed<()> {
        self.eat(byte).then_some(()).ok_or(Malformed(otherwise))
    }

    pub fn space(&mut self) -> Parsed<()> {
        self.expect(b' ', "Expected a space and another argument")
    }

    pub fn end(&self) -> Parsed<()> {
        let is_over = self.rest.is_empty();
        is_over
            .then_some(())
            .ok_or(Malformed("Unexpected text at the end of the command"))
    }

    pub fn take_while(&mut self, wanted: impl Fn(u8) -> bool) -> &'a [u8] {
        let length = self.rest.iter().take_while(|&&byte| wanted(byte)).count();
        let (taken, rest) = self.rest.split_at(length);
        self.rest = rest;
        taken
    }

    /// A word that is too long is cut short, and then equals no word of the grammar.
    pub fn keyword(&mut self) -> Keyword {
        let word = self.take_while(|byte| byte.is_ascii_alphanumeric() || byte == b'.');
        let length = word.len().min(LONGEST_KEYWORD);
        let mut bytes = [0; LONGEST_KEYWORD];
        bytes[..length].copy_from_slice(&word[..length]);
        bytes.make_ascii_uppercase();
        Keyword { bytes, length }
    }

    pub fn atom(&mut self) -> Parsed<&'a str> {
        str::from_utf8(self.take_while(is_atom_byte))
            .ok()
            .filter(|atom| !atom.is_empty())
            .ok_or(Malformed("Expected an atom"))
    }

    pub fn number<T: FromStr>(&mut self) -> Parsed<T> {
        str::from_utf8(self.take_while(|byte| byte.is_ascii_digit()))
            .ok()
            .and_then(|digits| digits.parse().ok())
            .ok_or(Malformed("Expected a number, and not too large a one"))
    }

    pub fn positive_number<T: FromStr>(&mut self) -> Parsed<T> {
        match self.peek() {
            Some(b'0') => Err(Malformed("Expected a number above zero")),
            _ => self.number(),
        }
    }

    /// An atom, a quoted string or a literal.
    pub fn string(&mut self) -> Parsed<Cow<'a, [u8]>> {
        self.string_or_run(|byte| is_atom_byte(byte) || byte == b']')
    }

    /// A string that may hold wildcards without being quoted.
    pub fn pattern(&mut self) -> Parsed<Cow<'a, [u8]>> {
        self.string_or_run(|byte| is_atom_byte(byte) || matches!(byte, b']' | b'%' | b'*'))
    }

    fn string_or_run(&mut self, may_be_bare: impl Fn(u8) -> bool) -> Parsed<Cow<'a, [u8]>> {
        match self.peek() {
            Some(b'"') => self.quoted().map(Cow::Owned),
            Some(b'{') => self.literal().map(Cow::Borrowed),
            _ => match self.take_while(may_be_bare) {
                [] => Err(Malformed("Expected a string")),
                run => Ok(Cow::Borrowed(run)),
            },
        }
    }

    pub fn quoted(&mut self) -> Parsed<Vec<u8>> {
        self.expect(b'"', "Expected a quoted string")?;
        let mut text = Vec::new();
        loop {
            text.extend(self.take_while(|byte| !matches!(byte, b'"' | b'\\' | b'\r' | b'\n' | 0)));
            match self.rest {
                [b'"', rest @ ..] => {
                    self.rest = rest;
                    return Ok(text);
                }
                [b'\\', escaped @ (b'"' | b'\\'), rest @ ..] => {
                    text.push(*escaped);
                    self.rest = rest;
                }
                _ => return Err(Malformed("Invalid quoted string")),
            }
        }
    }

    pub fn announcement(&mut self) -> Parsed<Literal> {
        self.expect(b'{', "Expected a literal")?;
        let inside = self.take_while(|byte| byte != b'}');
        Literal::from_inside(inside)
            .filter(|_| self.eat(b'}'))
            .ok_or(Malformed("Invalid length of a literal"))
    }

    fn literal(&mut self) -> Parsed<&'a [u8]> {
        let literal = self.announcement()?;
        self.eat(b'\r');
        self.expect(b'\n', "The length of a literal must end its line")?;
        let (text, rest) = usize::try_from(literal.bytes)
            .ok()
            .and_then(|bytes| self.rest.split_at_checked(bytes))
            .ok_or(Malformed("A literal is cut short"))?;
        self.rest = rest;
        match text.contains(&0) {
            true => Err(Malformed("A string must not hold NUL")),
            false => Ok(text),
        }
    }

    /// Calls `item` for each of one or more items with spaces between them.
    pub fn each(&mut self, mut item: impl FnMut(&mut Self) -> Parsed<()>) -> Parsed<()> {
        item(self)?;
        while self.eat(b' ') {
            item(self)?;
        }
        Ok(())
    }

    /// Like [`Self::each`], in parentheses.
    pub fn each_in_list(&mut self, item: impl FnMut(&mut Self) -> Parsed<()>) -> Parsed<()> {
        self.expect(b'(', "Expected a list in parentheses")?;
        self.each(item)?;
        self.expect(b')', "Expected a closing parenthesis")
    }
}
