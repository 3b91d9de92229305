//! POSIX extended regular expressions over bytes, with the escapes that GNU adds. No back-references.

use regex_syntax::hir::{Capture, Class, ClassBytes, ClassBytesRange, Dot, Hir, Look, Repetition};

use crate::Problem;

/// Of a pattern's text, and of its parts once each counted repetition is written out.
const MAX_SIZE: usize = 16 << 10;
const MAX_DEPTH: usize = 16;
const MAX_REPETITIONS_IN_A_ROW: usize = 2;
/// Later groups only group. Each costs memory in every state of a search.
pub(super) const MAX_CAPTURES: u32 = 15;
const TOO_LARGE: &str = "it is too large";

type Parsed<T> = Result<T, &'static str>;

pub(crate) struct Pattern {
    pub(super) tree: Hir,
    pub(super) size: usize,
    pub(super) groups: u32,
}

struct Parser<'a> {
    rest: &'a [u8],
    ignores_case: bool,
    size: usize,
    groups: u32,
}

impl Pattern {
    pub fn parse(text: &str, ignores_case: bool) -> Result<Self, Problem> {
        let mut parser = Parser {
            rest: text.as_bytes(),
            ignores_case,
            size: 0,
            groups: 0,
        };
        let tree = match text.len() {
            ..=MAX_SIZE => parser.alternatives(0),
            _ => Err(TOO_LARGE),
        };
        let tree =
            tree.map_err(|why| Problem::invalid(format!("bad regular expression: {why}")))?;
        Ok(Self {
            tree,
            size: parser.size,
            groups: parser.groups,
        })
    }
}

fn bytes_where(test: impl Fn(&u8) -> bool) -> ClassBytes {
    ClassBytes::new(
        (0..=u8::MAX)
            .filter(test)
            .map(|it| ClassBytesRange::new(it, it)),
    )
}

fn is_space(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

impl Parser<'_> {
    fn next(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    fn eat(&mut self, byte: u8) -> bool {
        self.rest.first() == Some(&byte) && self.next().is_some()
    }

    fn grow(&mut self, by: usize) -> Parsed<()> {
        self.size = self.size.saturating_add(by);
        (self.size <= MAX_SIZE).then_some(()).ok_or(TOO_LARGE)
    }

    fn alternatives(&mut self, depth: usize) -> Parsed<Hir> {
        let (mut branches, mut pieces) = (Vec::new(), Vec::new());
        while !self.rest.is_empty() && (depth == 0 || self.rest[0] != b')') {
            if self.eat(b'|') {
                self.grow(1)?;
                branches.push(Hir::concat(std::mem::take(&mut pieces)));
            } else {
                pieces.push(self.piece(depth)?);
            }
        }
        branches.push(Hir::concat(pieces));
        Ok(Hir::alternation(branches))
    }

    fn piece(&mut self, depth: usize) -> Parsed<Hir> {
        let size_before = self.size;
        let mut piece = self.atom(depth)?;
        for _ in 0..MAX_REPETITIONS_IN_A_ROW {
            let Some((min, max)) = self.repetition()? else {
                break;
            };
            let more_copies = max.unwrap_or(min).saturating_sub(1) as usize;
            self.grow(1 + (1 + self.size - size_before) * more_copies)?;
            piece = Hir::repetition(Repetition {
                min,
                max,
                greedy: true,
                sub: piece.into(),
            });
        }
        Ok(piece)
    }

    fn repetition(&mut self) -> Parsed<Option<(u32, Option<u32>)>> {
        for (sign, bounds) in [(b'*', (0, None)), (b'+', (1, None)), (b'?', (0, Some(1)))] {
            if self.eat(sign) {
                return Ok(Some(bounds));
            }
        }
        if !self.eat(b'{') {
            return Ok(None);
        }
        let (min, has_comma) = (self.number(), self.eat(b','));
        let max = if has_comma { self.number() } else { min };
        match (min.is_some() || has_comma) && self.eat(b'}') && (max.is_none() || min <= max) {
            true => Ok(Some((min.unwrap_or(0), max))),
            false => Err("expected {min,max}"),
        }
    }

    fn number(&mut self) -> Option<u32> {
        let digits = self
            .rest
            .iter()
            .take_while(|it| it.is_ascii_digit())
            .count();
        let digits = self
            .rest
            .split_off(..digits)?
            .iter()
            .map(|it| u32::from(it - b'0'));
        digits.reduce(|sum, digit| sum.saturating_mul(10).saturating_add(digit))
    }

    fn atom(&mut self, depth: usize) -> Parsed<Hir> {
        self.grow(1)?;
        Ok(match self.next().ok_or("it ends early")? {
            b'(' if depth == MAX_DEPTH => return Err("it is nested too deeply"),
            b'(' => {
                self.groups += 1;
                let (index, inside) = (self.groups, self.alternatives(depth + 1)?);
                self.eat(b')').then_some(()).ok_or("a ( is never closed")?;
                self.grow(1)?;
                match index {
                    ..=MAX_CAPTURES => Hir::capture(Capture {
                        index,
                        name: None,
                        sub: inside.into(),
                    }),
                    _ => inside,
                }
            }
            b'*' | b'+' | b'?' | b'{' => return Err("there is nothing to repeat"),
            b'.' => Hir::dot(Dot::AnyByte),
            b'^' => Hir::look(Look::Start),
            b'$' => Hir::look(Look::End),
            b'[' => self.bracket()?,
            b'\\' => self.escape()?,
            byte => self.literal(byte),
        })
    }

    fn escape(&mut self) -> Parsed<Hir> {
        Ok(match self.next().ok_or("it ends in a backslash")? {
            b'1'..=b'9' => return Err("back-references are not supported"),
            letter @ (b'w' | b'W') => self.class(
                bytes_where(|it| it.is_ascii_alphanumeric() || *it == b'_'),
                letter == b'W',
            ),
            letter @ (b's' | b'S') => self.class(bytes_where(is_space), letter == b'S'),
            b'b' => Hir::look(Look::WordAscii),
            b'B' => Hir::look(Look::WordAsciiNegate),
            b'<' => Hir::look(Look::WordStartAscii),
            b'>' => Hir::look(Look::WordEndAscii),
            b'`' => Hir::look(Look::Start),
            b'\'' => Hir::look(Look::End),
            // As in glibc. A rule with `\t` that never fired under Pigeonhole must not fire for each `t`.
            b'a'..=b'z' if self.ignores_case => Hir::fail(),
            byte => self.literal(byte),
        })
    }

    fn literal(&self, byte: u8) -> Hir {
        self.class(ClassBytes::new([ClassBytesRange::new(byte, byte)]), false)
    }

    fn class(&self, mut bytes: ClassBytes, is_negated: bool) -> Hir {
        if self.ignores_case {
            bytes.case_fold_simple();
        }
        if is_negated {
            bytes.negate();
        }
        Hir::class(Class::Bytes(bytes))
    }

    /// A backslash is an ordinary character in here, and so is a `]` that comes first.
    fn bracket(&mut self) -> Parsed<Hir> {
        let (is_negated, mut bytes) = (self.eat(b'^'), ClassBytes::empty());
        while bytes.ranges().is_empty() || !self.eat(b']') {
            if self.rest.starts_with(b"[:") {
                bytes.union(&self.named_class()?);
                continue;
            }
            let first = self.member()?;
            let is_range = !self.rest.starts_with(b"-]") && self.eat(b'-');
            let last = if is_range { self.member()? } else { first };
            if last < first {
                return Err("a range runs backwards");
            }
            bytes.push(ClassBytesRange::new(first, last));
        }
        Ok(self.class(bytes, is_negated))
    }

    fn member(&mut self) -> Parsed<u8> {
        match *self.rest {
            [b'[', b'.', byte, b'.', b']', ref rest @ ..]
            | [b'[', b'=', byte, b'=', b']', ref rest @ ..] => {
                self.rest = rest;
                Ok(byte)
            }
            _ => self.next().ok_or("a [ is never closed"),
        }
    }

    fn named_class(&mut self) -> Parsed<ClassBytes> {
        let end = memchr::memmem::find(&self.rest[2..], b":]").ok_or("a [: is never closed")?;
        let test = match &self.rest[2..2 + end] {
            b"alnum" => u8::is_ascii_alphanumeric,
            b"alpha" => u8::is_ascii_alphabetic,
            b"blank" => |it: &u8| matches!(it, b' ' | b'\t'),
            b"cntrl" => u8::is_ascii_control,
            b"digit" => u8::is_ascii_digit,
            b"graph" => u8::is_ascii_graphic,
            b"lower" => u8::is_ascii_lowercase,
            b"print" => |it: &u8| matches!(it, b' '..=b'~'),
            b"punct" => u8::is_ascii_punctuation,
            b"space" => is_space,
            b"upper" => u8::is_ascii_uppercase,
            b"xdigit" => u8::is_ascii_hexdigit,
            _ => return Err("there is no such class of characters"),
        };
        self.rest = &self.rest[end + 4..];
        Ok(bytes_where(test))
    }
}
