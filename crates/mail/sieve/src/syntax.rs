//! The grammar of RFC 5228, section 8, which knows no command by name.

use std::borrow::Cow;

use crate::{Error, refuse};

/// Of blocks and tests together. It makes recursion safe in every later stage.
const MAX_DEPTH: usize = 64;
const MAX_NAME_BYTES: usize = 64;

/// A command or a test.
pub struct Call<'a> {
    pub line: u32,
    /// In lower case.
    pub name: Cow<'a, str>,
    pub arguments: Vec<Argument<'a>>,
    pub tests: Vec<Call<'a>>,
    pub has_test_list: bool,
    pub block: Option<Vec<Call<'a>>>,
}

pub enum Argument<'a> {
    /// In lower case, without its colon.
    Tag(Cow<'a, str>),
    Number(u64),
    String(String),
    List(Vec<String>),
}

struct Parser<'a> {
    rest: &'a str,
    line: u32,
}

pub fn parse(source: &str) -> Result<Vec<Call<'_>>, Error> {
    let mut parser = Parser {
        rest: source,
        line: 1,
    };
    let commands = parser.commands(0)?;
    match parser.peek()? {
        None => Ok(commands),
        Some(_) => refuse(parser.line, "this '}' closes no block"),
    }
}

fn starts_name(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_'
}

impl<'a> Parser<'a> {
    fn take(&mut self, bytes: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(bytes);
        self.line += taken.bytes().filter(|&byte| byte == b'\n').count() as u32;
        taken
    }

    fn take_while(&mut self, is_wanted: impl Fn(u8) -> bool) -> &'a str {
        self.take(self.rest.bytes().take_while(|&it| is_wanted(it)).count())
    }

    fn take_line(&mut self) -> &'a str {
        self.take(self.rest.find('\n').map_or(self.rest.len(), |at| at + 1))
    }

    /// The first byte of the next token.
    fn peek(&mut self) -> Result<Option<u8>, Error> {
        loop {
            match self.rest.as_bytes() {
                [b' ' | b'\t' | b'\r' | b'\n', ..] => self.take(1),
                [b'#', ..] => self.take_line(),
                [b'/', b'*', ..] => match self.rest[2..].find("*/") {
                    Some(at) => self.take(at + 4),
                    None => return refuse(self.line, "this comment is never closed"),
                },
                rest => return Ok(rest.first().copied()),
            };
        }
    }

    fn accept(&mut self, byte: u8) -> Result<bool, Error> {
        let is_next = self.peek()? == Some(byte);
        self.take(is_next.into());
        Ok(is_next)
    }

    fn expected<T>(&self, what: &str) -> Result<T, Error> {
        match self.rest.chars().next() {
            Some(found) => refuse(self.line, format!("expected {what}, but found {found:?}")),
            None => refuse(self.line, format!("expected {what}, but the script ends")),
        }
    }

    fn name(&mut self, what: &str) -> Result<Cow<'a, str>, Error> {
        if !self.rest.bytes().next().is_some_and(starts_name) {
            return self.expected(what);
        }
        match self.take_while(|it| it.is_ascii_alphanumeric() || it == b'_') {
            name if name.len() > MAX_NAME_BYTES => refuse(self.line, "this name is too long"),
            name if name.bytes().any(|it| it.is_ascii_uppercase()) => {
                Ok(name.to_ascii_lowercase().into())
            }
            name => Ok(name.into()),
        }
    }

    fn commands(&mut self, depth: usize) -> Result<Vec<Call<'a>>, Error> {
        let mut commands = Vec::new();
        while !matches!(self.peek()?, None | Some(b'}')) {
            let mut command = self.call("a command", depth)?;
            if self.accept(b'{')? {
                command.block = Some(self.commands(depth + 1)?);
                if !self.accept(b'}')? {
                    return refuse(command.line, "this block is never closed");
                }
            } else if !self.accept(b';')? {
                return self.expected("';' or a block");
            }
            commands.push(command);
        }
        Ok(commands)
    }

    fn call(&mut self, what: &str, depth: usize) -> Result<Call<'a>, Error> {
        self.peek()?;
        if depth > MAX_DEPTH {
            return refuse(
                self.line,
                format!("blocks and tests nest at most {MAX_DEPTH} deep"),
            );
        }
        let (line, name) = (self.line, self.name(what)?);
        let (mut arguments, mut tests) = (Vec::new(), Vec::new());
        while let Some(argument) = self.argument()? {
            arguments.push(argument);
        }
        let has_test_list = self.accept(b'(')?;
        if has_test_list {
            tests = self.list(b')', |parser| parser.call("a test", depth + 1))?;
        } else if self.peek()?.is_some_and(starts_name) {
            tests = vec![self.call("a test", depth + 1)?];
        }
        Ok(Call {
            line,
            name,
            arguments,
            tests,
            has_test_list,
            block: None,
        })
    }

    fn list<T>(
        &mut self,
        end: u8,
        item: impl Fn(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let mut items = vec![item(self)?];
        while self.accept(b',')? {
            items.push(item(self)?);
        }
        match self.accept(end)? {
            true => Ok(items),
            false => self.expected(&format!("',' or '{}'", char::from(end))),
        }
    }

    fn argument(&mut self) -> Result<Option<Argument<'a>>, Error> {
        Ok(match self.peek()? {
            Some(b':') => {
                self.take(1);
                Some(Argument::Tag(self.name("a tag")?))
            }
            Some(b'0'..=b'9') => Some(Argument::Number(self.number()?)),
            Some(b'[') => {
                self.take(1);
                let string =
                    |it: &mut Self| it.string()?.map_or_else(|| it.expected("a string"), Ok);
                Some(Argument::List(self.list(b']', string)?))
            }
            _ => self.string()?.map(Argument::String),
        })
    }

    fn number(&mut self) -> Result<u64, Error> {
        let digits = self.take_while(|it| it.is_ascii_digit());
        let unit: u64 = match self.rest.bytes().next() {
            Some(b'k' | b'K') => 1 << 10,
            Some(b'm' | b'M') => 1 << 20,
            Some(b'g' | b'G') => 1 << 30,
            _ => 1,
        };
        self.take((unit > 1).into());
        let number = digits.parse().ok().and_then(|it| unit.checked_mul(it));
        number.map_or_else(|| refuse(self.line, "this number is too large"), Ok)
    }

    fn string(&mut self) -> Result<Option<String>, Error> {
        if self.accept(b'"')? {
            return self.quoted().map(Some);
        }
        match self.rest.get(..5) {
            Some(start) if start.eq_ignore_ascii_case("text:") => self.multiline().map(Some),
            _ => Ok(None),
        }
    }

    fn quoted(&mut self) -> Result<String, Error> {
        let (line, mut text) = (self.line, String::new());
        loop {
            text += self.take_while(|it| it != b'"' && it != b'\\');
            let mut next = self.rest.chars();
            match (next.next(), next.next()) {
                (Some('"'), _) => {
                    self.take(1);
                    return Ok(text);
                }
                (Some(_), Some(escaped)) => text += &self.take(1 + escaped.len_utf8())[1..],
                _ => return refuse(line, "this string is never closed"),
            }
        }
    }

    fn multiline(&mut self) -> Result<String, Error> {
        let (line, mut text) = (self.line, String::new());
        let after = self.take_line()[5..].trim_ascii();
        if !after.is_empty() && !after.starts_with('#') {
            return refuse(line, "only a comment may follow text: on its line");
        }
        while !self.rest.is_empty() {
            let next = self.take_line().trim_end_matches(['\r', '\n']);
            if next == "." {
                return Ok(text);
            }
            text += &next[next.starts_with("..").into()..];
            text += "\r\n";
        }
        refuse(line, "this text never ends with a dot on a line of its own")
    }
}
