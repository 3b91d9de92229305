//! The keys that pick messages.

use candor_mail::{Flags, ModSeq};

use super::cursor::Cursor;
use super::date::{self, Day};
use super::flags::{MAX_KEYWORDS, TOO_MANY_KEYWORDS};
use super::{Malformed, Numbering, Parsed, SequenceSet, Target};

/// A chain of `OR` counts as one level, also in parentheses, since clients use it to ask for many things at once.
const MAX_DEPTH: usize = 128;
const MAX_KEYS: usize = 4096;
/// Room for an `OR` and a parenthesis around each key.
const MAX_OPEN: usize = 2 * MAX_KEYS + MAX_DEPTH;
pub(super) const TOO_DEEP: Malformed = Malformed("The search is nested too deeply");
pub(super) const TOO_MANY_KEYS: Malformed = Malformed("The search has too many keys");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Criteria {
    pub key: Key,
    /// What the [`Key::Contains`] keys look for, and where. They are kept apart from the tree
    /// so that one pass over a message can settle them all.
    pub strings: Vec<(Place, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Key {
    All,
    Recent,
    Among(Target),
    /// One of the bits of [`Flags::system`].
    Flag(u8),
    Keyword(String),
    Larger(u64),
    Smaller(u64),
    Arrived(Relation, Day),
    Sent(Relation, Day),
    Saved(Relation, Day),
    HasSaveDate,
    /// `None` if no message can have the id that was given.
    EmailId(Option<candor_mail::ObjectId>),
    /// At this MODSEQ or later.
    Changed(ModSeq),
    /// An index into [`Criteria::strings`].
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
    Envelope(EnvelopeField),
    Field(Vec<u8>),
    Body,
    Anywhere,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EnvelopeField {
    Subject,
    From,
    To,
    Cc,
    Bcc,
}

impl Relation {
    pub fn holds<T: Ord>(self, day: T, limit: T) -> bool {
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

impl Criteria {
    pub(super) fn parse(cursor: &mut Cursor) -> Parsed<Self> {
        let mut parser = KeyParser::default();
        let key = parser.all(cursor)?;
        Ok(Self {
            key,
            strings: parser.strings,
        })
    }
}

#[derive(Default)]
struct KeyParser {
    keys: usize,
    keywords: usize,
    strings: Vec<(Place, Vec<u8>)>,
}

/// A key whose parts are still being read.
struct Open {
    kind: Kind,
    keys: Vec<Key>,
    /// Of the deepest of `keys`.
    depth: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    List,
    Not,
    Or { missing: usize },
}

impl Open {
    fn new(kind: Kind) -> Self {
        Self {
            kind,
            keys: Vec::new(),
            depth: 0,
        }
    }

    fn add(&mut self, (key, depth): (Key, usize)) {
        if let Kind::Or { missing } = &mut self.kind {
            *missing -= 1;
            if let Key::Or(mut more) = key {
                if more.len() > self.keys.len() {
                    std::mem::swap(&mut more, &mut self.keys);
                }
                self.keys.append(&mut more);
                self.depth = self.depth.max(depth.saturating_sub(1));
                return;
            }
        }
        self.keys.push(key);
        self.depth = self.depth.max(depth);
    }

    fn close(self) -> Parsed<(Key, usize)> {
        let key = match (self.kind, <[Key; 1]>::try_from(self.keys)) {
            (Kind::Not, Ok([only])) => only.negated(),
            (_, Ok([only])) => return Ok((only, self.depth)),
            (Kind::List, Err(keys)) => Key::And(keys),
            (_, Err(keys)) => Key::Or(keys),
        };
        (self.depth < MAX_DEPTH)
            .then_some((key, self.depth + 1))
            .ok_or(TOO_DEEP)
    }
}

impl KeyParser {
    /// It does not recurse, since the text may nest far deeper than the keys that it comes to.
    fn all(&mut self, cursor: &mut Cursor) -> Parsed<Key> {
        let (mut outer, mut open) = (Vec::new(), Open::new(Kind::List));
        loop {
            while let Some(kind) = self.opening(cursor) {
                match (&mut open.kind, kind) {
                    (Kind::Or { missing }, Kind::Or { .. }) => *missing += 1,
                    _ if outer.len() == MAX_OPEN => return Err(TOO_DEEP),
                    _ => outer.push(std::mem::replace(&mut open, Open::new(kind))),
                }
            }
            open.add((self.simple_key(cursor)?, 0));
            while match open.kind {
                Kind::List => !cursor.eat(b' '),
                Kind::Not | Kind::Or { missing: 0 } => true,
                Kind::Or { .. } => cursor.space().map(|()| false)?,
            } {
                let Some(next) = outer.pop() else {
                    return Ok(open.close()?.0);
                };
                if open.kind == Kind::List {
                    cursor.expect(b')', "Expected a closing parenthesis")?;
                }
                let closed = std::mem::replace(&mut open, next).close()?;
                open.add(closed);
            }
        }
    }

    fn opening(&mut self, cursor: &mut Cursor) -> Option<Kind> {
        if cursor.eat(b'(') {
            Some(Kind::List)
        } else if cursor.eat_text("NOT ") {
            self.keys += 1;
            Some(Kind::Not)
        } else {
            cursor.eat_text("OR ").then_some(Kind::Or { missing: 2 })
        }
    }

    fn simple_key(&mut self, cursor: &mut Cursor) -> Parsed<Key> {
        self.keys += 1;
        if self.keys > MAX_KEYS {
            return Err(TOO_MANY_KEYS);
        }
        if cursor.at_digit() || matches!(cursor.peek(), Some(b'*' | b'$')) {
            return among(cursor, Numbering::Sequence);
        }
        let word = cursor.keyword();
        if let Some(key) = bare_key(word.as_bytes()) {
            return Ok(key);
        }
        cursor.expect(b' ', "Unknown or incomplete search key")?;
        Ok(match word.as_bytes() {
            b"MODSEQ" => changed(cursor)?,
            b"UID" => cursor.maybe_quoted(|it| among(it, Numbering::Uid))?,
            b"KEYWORD" => self.keyword(cursor)?,
            b"UNKEYWORD" => self.keyword(cursor)?.negated(),
            b"LARGER" => Key::Larger(cursor.maybe_quoted(Cursor::number)?),
            b"SMALLER" => Key::Smaller(cursor.maybe_quoted(Cursor::number)?),
            b"BEFORE" => Key::Arrived(Relation::Before, date::day(cursor)?),
            b"ON" => Key::Arrived(Relation::On, date::day(cursor)?),
            b"SINCE" => Key::Arrived(Relation::Since, date::day(cursor)?),
            b"SENTBEFORE" => Key::Sent(Relation::Before, date::day(cursor)?),
            b"SENTON" => Key::Sent(Relation::On, date::day(cursor)?),
            b"SENTSINCE" => Key::Sent(Relation::Since, date::day(cursor)?),
            b"SAVEDBEFORE" => Key::Saved(Relation::Before, date::day(cursor)?),
            b"SAVEDON" => Key::Saved(Relation::On, date::day(cursor)?),
            b"SAVEDSINCE" => Key::Saved(Relation::Since, date::day(cursor)?),
            b"EMAILID" => Key::EmailId(candor_mail::ObjectId::parse_email(
                cursor.maybe_quoted(Cursor::atom)?,
            )),
            b"THREADID" => cursor
                .maybe_quoted(Cursor::atom)
                .map(|_| Key::All.negated())?,
            b"BODY" => self.contains(cursor, Place::Body)?,
            b"TEXT" => self.contains(cursor, Place::Anywhere)?,
            b"SUBJECT" => self.contains(cursor, Place::Envelope(EnvelopeField::Subject))?,
            b"FROM" => self.addresses(cursor, EnvelopeField::From, "from")?,
            b"TO" => self.addresses(cursor, EnvelopeField::To, "to")?,
            b"CC" => self.addresses(cursor, EnvelopeField::Cc, "cc")?,
            b"BCC" => self.addresses(cursor, EnvelopeField::Bcc, "bcc")?,
            b"HEADER" => {
                let name = cursor.string()?.into_owned();
                cursor.space()?;
                self.contains(cursor, Place::Field(name))?
            }
            _ => return Err(Malformed("Unknown search key")),
        })
    }

    /// A message may have thousands to compare each with, and judging one message can't pause.
    fn keyword(&mut self, cursor: &mut Cursor) -> Parsed<Key> {
        self.keywords += 1;
        if self.keywords > MAX_KEYWORDS {
            return Err(TOO_MANY_KEYWORDS);
        }
        Ok(Key::Keyword(cursor.maybe_quoted(Cursor::atom)?.to_owned()))
    }

    fn contains(&mut self, cursor: &mut Cursor, place: Place) -> Parsed<Key> {
        Ok(self.add_string(place, cursor.string()?.into_owned()))
    }

    /// An envelope does not keep a list's punctuation. So a string that has any is also sought in the header.
    fn addresses(&mut self, cursor: &mut Cursor, field: EnvelopeField, name: &str) -> Parsed<Key> {
        let string = cursor.string()?.into_owned();
        let in_envelope = self.add_string(Place::Envelope(field), string.clone());
        let has_punctuation = string.iter().any(|it| b"()<>:;,\\\"\t".contains(it))
            || string.windows(2).any(|it| it == b"  ");
        if !has_punctuation {
            return Ok(in_envelope);
        }
        let in_header = self.add_string(Place::Field(name.into()), string);
        Ok(Key::Or(vec![in_envelope, in_header]))
    }

    fn add_string(&mut self, place: Place, string: Vec<u8>) -> Key {
        self.strings.push((place, string));
        Key::Contains(self.strings.len() - 1)
    }
}

fn among(cursor: &mut Cursor, numbering: Numbering) -> Parsed<Key> {
    SequenceSet::parse(cursor).map(|set| Key::Among(Target { numbering, set }))
}

/// A message has one MODSEQ for all its flags, so RFC 7162 has us ignore the flag that is named.
fn changed(cursor: &mut Cursor) -> Parsed<Key> {
    if cursor.peek() == Some(b'"') {
        let is_flag = cursor
            .quoted()?
            .to_ascii_lowercase()
            .starts_with(b"/flags/");
        let kinds = [" PRIV ", " SHARED ", " ALL "];
        if !is_flag || !kinds.iter().any(|kind| cursor.eat_text(kind)) {
            return Err(Malformed(
                "Expected a flag's entry, and priv, shared or all",
            ));
        }
    }
    Ok(Key::Changed(ModSeq(cursor.number()?)))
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
        b"ALL" => Some(Key::All),
        b"SAVEDATESUPPORTED" => Some(Key::HasSaveDate),
        b"RECENT" => Some(Key::Recent),
        b"OLD" => Some(Key::Recent.negated()),
        b"NEW" => Some(Key::And(vec![
            Key::Recent,
            Key::Flag(Flags::SEEN).negated(),
        ])),
        [b'U', b'N', name @ ..] => flag(name).map(Key::negated),
        name => flag(name),
    }
}
