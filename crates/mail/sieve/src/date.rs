//! The parts of a date that a script can test (RFC 5260).

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;

use crate::Problem;

const FIRST_JULIAN_DAY: Date = Date::constant(1858, 11, 17);

/// In minutes east, of `+hhmm` or `-hhmm`.
pub(crate) fn parse_zone(text: &str) -> Result<i32, Problem> {
    let is_formed = text.len() == 5 && text.starts_with(['+', '-']);
    match text.parse::<i32>() {
        Ok(zone) if is_formed && zone.abs() < 2400 => Ok(zone / 100 * 60 + zone % 100),
        _ => Err(Problem::invalid("a zone looks like +0130")),
    }
}

/// `None` if there is no such part, or the time is out of range.
pub(crate) fn part(name: &str, unix_seconds: i64, zone_minutes: i32) -> Option<String> {
    let offset = Offset::from_seconds(zone_minutes * 60).ok()?;
    let time = offset.to_datetime(Timestamp::from_second(unix_seconds).ok()?);
    let (hours, minutes) = (zone_minutes.abs() / 60, zone_minutes.abs() % 60);
    let sign = if zone_minutes < 0 { '-' } else { '+' };
    let zone = |between| format!("{sign}{hours:02}{between}{minutes:02}");
    let spelled = |format| time.strftime(format).to_string();
    Some(match name.to_ascii_lowercase().as_str() {
        "year" => spelled("%Y"),
        "month" => spelled("%m"),
        "day" => spelled("%d"),
        "date" => spelled("%Y-%m-%d"),
        "julian" => (time.date() - FIRST_JULIAN_DAY).get_days().to_string(),
        "hour" => spelled("%H"),
        "minute" => spelled("%M"),
        "second" => spelled("%S"),
        "time" => spelled("%T"),
        "iso8601" if zone_minutes == 0 => spelled("%Y-%m-%dT%TZ"),
        "iso8601" => spelled("%Y-%m-%dT%T") + &zone(":"),
        "std11" => spelled("%a, %d %b %Y %T ") + &zone(""),
        "zone" => zone(""),
        "weekday" => spelled("%w"),
        _ => return None,
    })
}
