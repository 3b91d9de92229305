//! The dates of header fields (RFC 5322 sections 3.3 and 4.3), and the sloppy ones that real mail has.

use std::ops::RangeInclusive;

use jiff::civil::DateTime;
use jiff::tz::Offset;

use crate::lexer::Lexer;

const YEARS: RangeInclusive<i16> = 1900..=3000;
const MONTHS: [&[u8]; 12] = [
    b"jan", b"feb", b"mar", b"apr", b"may", b"jun", b"jul", b"aug", b"sep", b"oct", b"nov", b"dec",
];
/// RFC 5322 has every other name count as UTC.
const ZONE_HOURS: [(&[u8], i16); 8] = [
    (b"EDT", -4),
    (b"EST", -5),
    (b"CDT", -5),
    (b"CST", -6),
    (b"MDT", -6),
    (b"MST", -7),
    (b"PDT", -7),
    (b"PST", -8),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date {
    pub unix_seconds: i64,
    /// East of Greenwich.
    pub zone_minutes: i16,
}

/// Reads the value of a `Date` field. The weekday is ignored, and a missing or unknown zone is UTC.
///
/// Stored summaries hold what it reads, so a change here needs a new version of those.
pub fn parse_date(value: &[u8]) -> Option<Date> {
    let lexer = &mut Lexer::new(value);
    let (year, month, day) = calendar_day(lexer)?;
    let (hour, minute, second) = match lexer.peek()? {
        b'+' | b'-' => (0, 0, 0),
        _ => time_of_day(lexer)?,
    };
    let zone_minutes = zone_minutes(lexer).unwrap_or(0);
    let time = DateTime::new(year, month, day, hour, minute, second, 0).ok()?;
    let offset = Offset::from_seconds(i32::from(zone_minutes) * 60).ok()?;
    Some(Date {
        unix_seconds: offset.to_timestamp(time).ok()?.as_second(),
        zone_minutes,
    })
}

/// A time as header fields give it, in UTC.
pub fn format_date(unix_seconds: i64) -> String {
    mail_parser::DateTime::from_timestamp(unix_seconds).to_rfc822()
}

fn calendar_day(lexer: &mut Lexer) -> Option<(i16, i8, i8)> {
    skip_punctuation(lexer);
    while !word(lexer).is_empty() {}
    let day = number(digits(lexer))?;
    // As in `1st`.
    lexer.take_while(|it| it.is_ascii_alphabetic());
    skip_punctuation(lexer);
    let month = match word(lexer).get(..3) {
        Some(name) => {
            (1..)
                .zip(MONTHS)
                .find(|it| it.1.eq_ignore_ascii_case(name))?
                .0
        }
        None => number(digits(lexer))?,
    };
    skip_punctuation(lexer);
    let year = match number(digits(lexer))? {
        year @ 0..50 => year + 2000,
        year @ 50..1000 => year + 1900,
        year => year,
    };
    skip_punctuation(lexer);
    YEARS.contains(&year).then_some((year, month, day))
}

fn time_of_day(lexer: &mut Lexer) -> Option<(i8, i8, i8)> {
    let mut hour = number(digits(lexer))?;
    let minute = number(next_time_part(lexer)?)?;
    let second = next_time_part(lexer).map_or(Some(0), number)?;
    let _fraction = next_time_part(lexer);
    skip_punctuation(lexer);
    for (half, first_hour) in [(b"AM", 0), (b"PM", 12)] {
        if word(&mut lexer.clone()).eq_ignore_ascii_case(half) {
            word(lexer);
            if hour <= 12 {
                hour = hour % 12 + first_hour;
            }
        }
    }
    // A leap second belongs to the day that it ends.
    Some((hour, minute, second - i8::from(second == 60)))
}

fn next_time_part<'a>(lexer: &mut Lexer<'a>) -> Option<&'a [u8]> {
    lexer.skip_blanks();
    (lexer.eat(b':') || lexer.eat(b'.')).then(|| digits(lexer))
}

fn zone_minutes(lexer: &mut Lexer) -> Option<i16> {
    let name = word(lexer);
    let named = ZONE_HOURS.iter().find(|it| it.0.eq_ignore_ascii_case(name));
    let sign = match (lexer.eat(b'-'), lexer.eat(b'+'), named) {
        (true, ..) => -1,
        (_, false, Some((_, hours))) => return Some(hours * 60),
        _ => 1,
    };
    let (hours, minutes): (i16, i16) = match digits(lexer) {
        hours @ ([_] | [_, _]) => (
            number(hours)?,
            next_time_part(lexer).map_or(Some(0), number)?,
        ),
        both => number(both).map(|it: i16| (it / 100, it % 100))?,
    };
    (hours < 24 && minutes < 60).then(|| sign * (hours * 60 + minutes))
}

fn digits<'a>(lexer: &mut Lexer<'a>) -> &'a [u8] {
    lexer.skip_blanks();
    lexer.take_while(|it| it.is_ascii_digit())
}

fn number<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}

/// The letters that start here, if any. It skips the punctuation behind them.
fn word<'a>(lexer: &mut Lexer<'a>) -> &'a [u8] {
    let word = lexer.take_while(|it| it.is_ascii_alphabetic());
    skip_punctuation(lexer);
    word
}

/// Blanks and comments too, but not a zone's sign.
fn skip_punctuation(lexer: &mut Lexer) {
    lexer.skip_blanks();
    while (lexer.peek()).is_some_and(|it| !it.is_ascii_alphanumeric() && !b"+-".contains(&it)) {
        lexer.next_byte();
        lexer.skip_blanks();
    }
}
