use candor_mail::{Flags, InternalDate};

use super::cursor::Cursor;
use super::{Literal, Name, Parsed, date, flags};

/// APPEND, as far as the announcement of its first message. Messages themselves are streamed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Append {
    pub folder: Name,
    pub first: Announced,
}

/// What a client says of a message before it sends it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announced {
    pub flags: Flags,
    pub date: Option<InternalDate>,
    /// It is a `literal8` (RFC 3516).
    pub is_binary: bool,
    pub literal: Literal,
}

impl Announced {
    pub fn date_or_now(&self) -> InternalDate {
        self.date.unwrap_or_else(|| InternalDate {
            unix_seconds: jiff::Timestamp::now().as_second(),
            zone_minutes: 0,
        })
    }

    pub(super) fn parse(cursor: &mut Cursor) -> Parsed<Self> {
        cursor.space()?;
        let (mut flags, mut date) = (Flags::default(), None);
        if cursor.peek() == Some(b'(') {
            flags = flags::parse(cursor)?;
            cursor.space()?;
        }
        if cursor.peek() == Some(b'"') {
            date = Some(date::date_time(cursor)?);
            cursor.space()?;
        }
        Ok(Self {
            flags,
            date,
            is_binary: cursor.eat(b'~'),
            literal: cursor.announcement()?,
        })
    }

    /// `line` is what follows a message, without its line break. None if that ends the command.
    pub fn after_message(line: &[u8]) -> Parsed<Option<Self>> {
        let cursor = &mut Cursor::new(line);
        let next =
            (cursor.peek() == Some(b' ') && cursor.end().is_err()).then(|| Self::parse(cursor));
        let next = next.transpose()?;
        cursor.end()?;
        Ok(next)
    }
}
