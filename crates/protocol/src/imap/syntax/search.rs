use candor_mail::Flags;

use super::cursor::Cursor;
use super::date::{self, Day};
use super::{Malformed, Numbering, Parsed, SequenceSet, Target};

/// Clients chain `OR` to ask for many things at once, so this is not as generous as it looks.
const MAX_DEPTH: usize = 128;
const MAX_KEYS: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Search {
    /// Of the result.
    pub numbering: Numbering,
    pub charset: Option<Vec<u8>>,
    pub key: Key,
    /// What the [`Key::Contains`] keys look for, and where. They are kept apart from the tree
    /// so that one pass over a message can settle them all.
    pub strings: Vec<(Place, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Key {
    All,
    Among(Target),
    /// One of the bits of [`Flags::system`].
    Flag(u8),
    Keyword(String),
    Larger(u64),
    Smaller(u64),
    Arrived(Relation, Day),
    Sent(Relation, Day),
    /// An index into [`Search::strings`].
    Contains(usize),
    Not(Box<Key>),
    And(Vec<Key>),
    Or(Vec<Key>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    Before,
    On,
    Since,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    Field(Vec<u8>),
    Body,
    Anywhere,
}

impl Relation {
    pub fn holds(self, day: Day, limit: Day) -> bool {
        match self {
            Self::Before => day < limit,
            Self::On => day == limit,
            Self::Since => day >= limit,
        }
    }
}

impl Key {
    /// Whether any key that is not made of others passes the test.
    pub fn any_leaf(&self, test: &impl Fn(&Key) -> bool) -> bool {
        match self {
            Self::Not(key) => key.any_leaf(test),
            Self::And(keys) | Self::Or(keys) => keys.iter().any(|key| key.any_leaf(test)),
            leaf => test(leaf),
        }
    }

    fn negated(self) -> Self {
        Self::Not(Box::new(self))
    }
}

impl Search {
    pub(super) fn parse(cursor: &mut Cursor, numbering: Numbering) -> Parsed<Self> {
        let mut charset = None;
        if cursor.eat_text("CHARSET ") {
            charset = Some(cursor.string()?.into_owned());
            cursor.space()?;
        }
        let mut parser = KeyParser::default();
        let key = parser.conjunction(cursor, 0)?;
        Ok(Self {
            numbering,
            charset,
            key,
            strings: parser.strings,
        })
    }
}

#[derive(Default)]
struct KeyParser {
    keys: usize,
    strings: Vec<(Place, Vec<u8>)>,
}

impl KeyParser {
    fn conjunction(&mut self, cursor: &mut Cursor, depth: usize) -> Parsed<Key> {
        let mut keys = Vec::new();
        cursor.each(|cursor| self.key(cursor, depth).map(|key| keys.push(key)))?;
        Ok(match <[Key; 1]>::try_from(keys) {
            Ok([only]) => only,
            Err(keys) => Key::And(keys),
        })
    }

    fn key(&mut self, cursor: &mut Cursor, depth: usize) -> Parsed<Key> {
        self.keys += 1;
        if depth > MAX_DEPTH {
            return Err(Malformed("The search is nested too deeply"));
        }
        if self.keys > MAX_KEYS {
            return Err(Malformed("The search has too many keys"));
        }
        if cursor.eat(b'(') {
            let key = self.conjunction(cursor, depth + 1)?;
            cursor.expect(b')', "Expected a closing parenthesis")?;
            return Ok(key);
        }
        if cursor.at_digit() || cursor.peek() == Some(b'*') {
            return among(cursor, Numbering::Sequence);
        }
        let word = cursor.keyword();
        if let Some(key) = bare_key(word.as_bytes()) {
            return Ok(key);
        }
        cursor.expect(b' ', "Unknown or incomplete search key")?;
        Ok(match word.as_bytes() {
            b"NOT" => self.key(cursor, depth + 1)?.negated(),
            b"OR" => {
                let first = self.key(cursor, depth + 1)?;
                cursor.space()?;
                Key::Or(vec![first, self.key(cursor, depth + 1)?])
            }
            b"UID" => among(cursor, Numbering::Uid)?,
            b"KEYWORD" => Key::Keyword(cursor.atom()?.to_owned()),
            b"UNKEYWORD" => Key::Keyword(cursor.atom()?.to_owned()).negated(),
            b"LARGER" => Key::Larger(cursor.number()?),
            b"SMALLER" => Key::Smaller(cursor.number()?),
            b"BEFORE" => Key::Arrived(Relation::Before, date::day(cursor)?),
            b"ON" => Key::Arrived(Relation::On, date::day(cursor)?),
            b"SINCE" => Key::Arrived(Relation::Since, date::day(cursor)?),
            b"SENTBEFORE" => Key::Sent(Relation::Before, date::day(cursor)?),
            b"SENTON" => Key::Sent(Relation::On, date::day(cursor)?),
            b"SENTSINCE" => Key::Sent(Relation::Since, date::day(cursor)?),
            b"BODY" => self.contains(cursor, Place::Body)?,
            b"TEXT" => self.contains(cursor, Place::Anywhere)?,
            name @ (b"FROM" | b"TO" | b"CC" | b"BCC" | b"SUBJECT") => {
                self.contains(cursor, Place::Field(name.to_vec()))?
            }
            b"HEADER" => {
                let name = cursor.string()?.into_owned();
                cursor.space()?;
                self.contains(cursor, Place::Field(name))?
            }
            _ => return Err(Malformed("Unknown search key")),
        })
    }

    fn contains(&mut self, cursor: &mut Cursor, place: Place) -> Parsed<Key> {
        self.strings.push((place, cursor.string()?.into_owned()));
        Ok(Key::Contains(self.strings.len() - 1))
    }
}

fn among(cursor: &mut Cursor, numbering: Numbering) -> Parsed<Key> {
    SequenceSet::parse(cursor).map(|set| Key::Among(Target { numbering, set }))
}

fn bare_key(word: &[u8]) -> Option<Key> {
    let flag = |name: &[u8]| match name {
        b"ANSWERED" => Some(Key::Flag(Flags::ANSWERED)),
        b"DELETED" => Some(Key::Flag(Flags::DELETED)),
        b"DRAFT" => Some(Key::Flag(Flags::DRAFT)),
        b"FLAGGED" => Some(Key::Flag(Flags::FLAGGED)),
        b"SEEN" => Some(Key::Flag(Flags::SEEN)),
        _ => None,
    };
    match word {
        // No message is ever recent.
        b"ALL" | b"OLD" => Some(Key::All),
        b"NEW" | b"RECENT" => Some(Key::All.negated()),
        [b'U', b'N', name @ ..] => flag(name).map(Key::negated),
        name => flag(name),
    }
}
