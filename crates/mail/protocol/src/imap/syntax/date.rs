//! IMAP's two ways of writing a date.

use candor_mail::InternalDate;
use jiff::SignedDuration;
use jiff::civil::{Date, DateTime};

use super::cursor::Cursor;
use super::{Malformed, Parsed};

const MONTHS: [&str; 12] = [
    "Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec",
];
const SECONDS_A_DAY: i64 = 24 * 60 * 60;
const START_OF_1970: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
const BAD_DATE: Malformed = Malformed("A date looks like 17-Jul-1996");
const BAD_DATE_TIME: Malformed = Malformed("A time looks like \"17-Jul-1996 02:44:25 -0700\"");

/// A day of the calendar, in no particular zone, counted from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(i64);

impl Day {
    pub fn ordered_bytes(self) -> [u8; 8] {
        self.0.abs_diff(i64::MIN).to_be_bytes()
    }

    /// The day as it was in the date's own zone.
    pub fn of(date: InternalDate) -> Self {
        Self(local_seconds(date).div_euclid(SECONDS_A_DAY))
    }
}

fn local_seconds(date: InternalDate) -> i64 {
    date.unix_seconds
        .saturating_add(i64::from(date.zone_minutes) * 60)
}

fn seconds_since_1970(time: DateTime) -> i64 {
    time.duration_since(START_OF_1970).as_secs()
}

pub(super) fn day(cursor: &mut Cursor) -> Parsed<Day> {
    let date = cursor.maybe_quoted(|it| date(it).ok_or(BAD_DATE))?;
    Ok(Day(seconds_since_1970(date.into()) / SECONDS_A_DAY))
}

pub(super) fn date_time(cursor: &mut Cursor) -> Parsed<InternalDate> {
    let text = cursor.quoted()?;
    parse(&text).ok_or(BAD_DATE_TIME)
}

/// The inverse of [`spell`].
pub fn parse(text: &[u8]) -> Option<InternalDate> {
    date_time_inside(&mut Cursor::new(text.trim_ascii_start()))
}

fn date_time_inside(cursor: &mut Cursor) -> Option<InternalDate> {
    let date = date(cursor)?;
    let mut after = |byte| cursor.eat(byte).then(|| cursor.number::<i8>().ok())?;
    let (hour, minute, second) = (after(b' ')?, after(b':')?, after(b':')?);
    // Leap seconds are not counted.
    let second = if second == 60 { 59 } else { second };
    let time = jiff::civil::Time::new(hour, minute, second, 0).ok()?;
    let is_west = cursor.eat_text(" -");
    (is_west || cursor.eat_text(" +")).then_some(())?;
    let zone: i16 = cursor.number().ok()?;
    (zone < 2400 && zone % 100 < 60 && cursor.end().is_ok()).then_some(())?;
    let zone_minutes = (zone / 100 * 60 + zone % 100) * if is_west { -1 } else { 1 };
    Some(InternalDate {
        unix_seconds: seconds_since_1970(date.to_datetime(time)) - i64::from(zone_minutes) * 60,
        zone_minutes,
    })
}

fn date(cursor: &mut Cursor) -> Option<Date> {
    let day = cursor.number().ok()?;
    cursor.eat(b'-').then_some(())?;
    let (month, _) = (1..).zip(MONTHS).find(|(_, name)| cursor.eat_text(name))?;
    cursor.eat(b'-').then_some(())?;
    Date::new(cursor.number().ok()?, month, day).ok()
}

/// Without the quotes.
pub fn spell(date: InternalDate) -> String {
    // A `Timestamp` would end a day before the year 9999 does.
    let time = START_OF_1970.saturating_add(SignedDuration::from_secs(local_seconds(date)));
    let zone = date.zone_minutes.unsigned_abs();
    format!(
        "{:02}-{}-{:04} {:02}:{:02}:{:02} {}{:02}{:02}",
        time.day(),
        MONTHS[time.month() as usize - 1],
        time.year(),
        time.hour(),
        time.minute(),
        time.second(),
        if date.zone_minutes < 0 { '-' } else { '+' },
        zone / 60,
        zone % 60,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_and_last_times_are_spelled_as_they_were_given() {
        for text in [
            "31-Dec-9999 23:59:59 +0000",
            "31-Dec-9999 23:59:59 -2359",
            "01-Jan-0000 00:00:00 +2359",
        ] {
            assert_eq!(spell(parse(text.as_bytes()).unwrap()), text);
        }
    }
}
