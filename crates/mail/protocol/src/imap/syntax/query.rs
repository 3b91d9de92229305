//! SEARCH, SORT and THREAD: what to find, how to arrange it, and what to say of it.

use super::cursor::Cursor;
use super::{Criteria, Malformed, Numbering, Parsed};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Search {
    /// An ESEARCH response repeats it.
    pub tag: Vec<u8>,
    /// Of the result.
    pub numbering: Numbering,
    pub arrangement: Arrangement,
    /// None asks for the classic response.
    pub returns: Option<Returns>,
    pub charset: Option<Vec<u8>>,
    pub criteria: Criteria,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Arrangement {
    Plain,
    /// No key comes twice.
    Sorted(Vec<(SortKey, Direction)>),
    Threaded(Threading),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SortKey {
    Arrival,
    Cc,
    Date,
    DisplayFrom,
    DisplayTo,
    From,
    Size,
    Subject,
    To,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Rising,
    Falling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threading {
    OrderedSubject,
    References,
}

/// The options of RETURN (RFC 4731, RFC 5182 and RFC 5267).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Returns {
    pub min: bool,
    pub max: bool,
    pub all: bool,
    pub count: bool,
    pub save: bool,
}

impl Returns {
    pub const ALL: Self = Self {
        min: false,
        max: false,
        all: true,
        count: false,
        save: false,
    };

    pub fn is_silent(self) -> bool {
        !(self.min || self.max || self.all || self.count)
    }

    /// Then SAVE and MODSEQ too concern only the first or last message.
    pub fn is_of_ends_alone(self) -> bool {
        (self.min || self.max) && !self.all && !self.count
    }
}

impl Search {
    /// `verb` is SEARCH, SORT or THREAD. The tag is left for the caller to fill in.
    pub(super) fn parse(verb: &[u8], cursor: &mut Cursor, numbering: Numbering) -> Parsed<Self> {
        cursor.space()?;
        let mut returns = None;
        if verb != b"THREAD" && cursor.eat_text("RETURN ") {
            returns = Some(return_options(cursor)?);
            cursor.space()?;
        }
        let arrangement = match verb {
            b"SORT" => Arrangement::Sorted(sort_keys(cursor)?),
            b"THREAD" => Arrangement::Threaded(threading(cursor)?),
            _ => Arrangement::Plain,
        };
        let mut charset = None;
        if arrangement != Arrangement::Plain || cursor.eat_text("CHARSET") {
            cursor.space()?;
            charset = Some(cursor.string()?.into_owned());
            cursor.space()?;
        }
        Ok(Self {
            tag: Vec::new(),
            numbering,
            arrangement,
            returns,
            charset,
            criteria: Criteria::parse(cursor)?,
        })
    }
}

pub(super) fn return_options(cursor: &mut Cursor) -> Parsed<Returns> {
    if cursor.eat_text("()") {
        return Ok(Returns::ALL);
    }
    let mut returns = Returns::default();
    cursor.each_in_list(|cursor| {
        match cursor.keyword().as_bytes() {
            b"MIN" => returns.min = true,
            b"MAX" => returns.max = true,
            b"ALL" => returns.all = true,
            b"COUNT" => returns.count = true,
            b"SAVE" => returns.save = true,
            _ => return Err(Malformed("Unknown RETURN option")),
        }
        Ok(())
    })?;
    Ok(returns)
}

fn sort_keys(cursor: &mut Cursor) -> Parsed<Vec<(SortKey, Direction)>> {
    let mut keys = Vec::new();
    cursor.each_in_list(|cursor| {
        let direction = match cursor.eat_text("REVERSE ") {
            true => Direction::Falling,
            false => Direction::Rising,
        };
        let key = match cursor.keyword().as_bytes() {
            b"ARRIVAL" => SortKey::Arrival,
            b"CC" => SortKey::Cc,
            b"DATE" => SortKey::Date,
            b"DISPLAYFROM" => SortKey::DisplayFrom,
            b"DISPLAYTO" => SortKey::DisplayTo,
            b"FROM" => SortKey::From,
            b"SIZE" => SortKey::Size,
            b"SUBJECT" => SortKey::Subject,
            b"TO" => SortKey::To,
            _ => return Err(Malformed("Unknown sort key")),
        };
        // A key can't break a tie that it has left.
        if keys.iter().all(|&(earlier, _)| earlier != key) {
            keys.push((key, direction));
        }
        Ok(())
    })?;
    Ok(keys)
}

fn threading(cursor: &mut Cursor) -> Parsed<Threading> {
    match cursor.keyword().as_bytes() {
        b"ORDEREDSUBJECT" => Ok(Threading::OrderedSubject),
        b"REFERENCES" => Ok(Threading::References),
        _ => Err(Malformed("Unknown threading algorithm")),
    }
}
