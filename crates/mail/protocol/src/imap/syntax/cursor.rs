//! The tokens that all commands share.

use std::borrow::Cow;
use std::str::FromStr;

use super::{Literal, Malformed, Parsed};

const LONGEST_KEYWORD: usize = 24;

pub fn is_atom_byte(byte: u8) -> bool {
    byte.is_ascii_graphic()
        && !matches!(byte, b'(' | b')' | b'{' | b'%' | b'*' | b'"' | b'\\' | b']')
}

fn after_spaces(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|&&byte| byte == b' ').count()..]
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
    /// How much was left after the last list or quoted string. Those need no space after them.
    left_at_close: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self {
            rest: text,
            left_at_close: 0,
        }
    }

    pub fn peek(&self) -> Option<u8> {
        self.rest.first().copied()
    }

    pub fn at_digit(&self) -> bool {
        self.peek().is_some_and(|byte| byte.is_ascii_digit())
    }

    /// Spare spaces are passed over, as Dovecot does: more than one, next to the inside of a
    /// parenthesis, or at the end. So a space counts only if something follows it.
    pub fn eat(&mut self, byte: u8) -> bool {
        let (first, rest) = match byte {
            b')' | b']' => after_spaces(self.rest).split_first(),
            _ => self.rest.split_first(),
        }
        .unzip();
        if first != Some(&byte) {
            return byte == b' '
                && self.rest.len() == self.left_at_close
                && !matches!(first, None | Some(b')'));
        }
        let rest = rest.unwrap_or_default();
        self.rest = match byte {
            b' ' if matches!(after_spaces(rest), [] | [b')', ..]) => return false,
            b' ' | b'(' => after_spaces(rest),
            _ => rest,
        };
        if byte == b')' {
            self.left_at_close = rest.len();
        }
        true
    }

    /// Passes over `text` if it is next, in either case.
    pub fn eat_text(&mut self, text: &str) -> bool {
        let mut ahead = Self::new(self.rest);
        let mut eat =
            |it: u8| ahead.eat(it.to_ascii_uppercase()) || ahead.eat(it.to_ascii_lowercase());
        let is_next = text.bytes().all(&mut eat);
        if is_next {
            *self = ahead;
        }
        is_next
    }

    pub fn expect(&mut self, byte: u8, otherwise: &'static str) -> Parsed<()> {
        self.eat(byte).then_some(()).ok_or(Malformed(otherwise))
    }

    pub fn space(&mut self) -> Parsed<()> {
        self.expect(b' ', "Expected a space and another argument")
    }

    pub fn end(&self) -> Parsed<()> {
        let is_over = after_spaces(self.rest).is_empty();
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
        match self.take_while(|byte| byte == b'0') {
            [_, ..] if !self.at_digit() => Err(Malformed("Expected a number above zero")),
            _ => self.number(),
        }
    }

    /// Some clients quote every argument.
    pub fn maybe_quoted<T>(&mut self, inside: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if !self.eat(b'"') {
            return inside(self);
        }
        self.eat(b' ');
        let found = inside(self)?;
        self.expect(b'"', "Expected a closing quote")
            .map(|()| found)
    }

    /// A quoted string, a literal or a bare word. Beyond the grammar, that may hold wildcards and backslashes.
    pub fn string(&mut self) -> Parsed<Cow<'a, [u8]>> {
        let may_be_bare = |byte| is_atom_byte(byte) || matches!(byte, b']' | b'%' | b'*' | b'\\');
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
                    (self.rest, self.left_at_close) = (rest, rest.len());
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
