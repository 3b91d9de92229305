//! Sloppy and impossible dates.

use candor_mime::parse_date;

/// 1 February 2027, 09:00 UTC.
const NINE_SECONDS: i64 = 1_801_472_400;

fn assert_nine_in_zone(value: &str, zone_minutes: i16) {
    let found = parse_date(value.as_bytes()).map(|it| (it.unix_seconds, it.zone_minutes));
    let seconds = NINE_SECONDS - 60 * i64::from(zone_minutes);
    assert_eq!(found, Some((seconds, zone_minutes)), "{value}");
}

#[test]
fn sloppy_dates_are_read_as_dovecot_reads_them() {
    for (value, zone_minutes) in [
        ("1 Feb 2027 09:00 EST", -300),
        ("1 Feb 2027 9:00 PDT (x)", -420),
        ("1 Feb 2027 09:00", 0),
        ("1 Feb 2027 09:00:00", 0),
        ("1 Feb 2027 9:00:00 +0100", 60),
        ("(a) Mon, 1 (b (c)) Feb 2027 09:00 (d; 4) EST", -300),
        ("1 Feb 2027 09:00:00(a)EST", -300),
        ("1 Feb 2027 09 : 00 : 00 EST", -300),
        ("1 February 27 09.00.00 +0100", 60),
        ("1 Feb 2027 09:00 CET", 0),
        ("1 Feb 2027 09:00:00 -0400 EST", -240),
    ] {
        assert_nine_in_zone(value, zone_minutes);
    }
}

#[test]
fn some_dates_that_dovecot_misses_are_read_too() {
    for (value, zone_minutes) in [
        ("1 Feb 2027 09:00 est", -300),
        ("1 Feb 127 09:00:00 A", 0),
        ("Monday 1st Feb. 2027, 09:00:00 +01:30", 90),
        ("1 02 2027 09:00:00.123 -100", -60),
        ("1 Feb 2027 09:00 GMT+0100", 60),
        ("1 Feb 2027 09:00 AM +01", 60),
        ("1 Feb 2027 09:00:00 0100", 60),
        ("1 Feb 2027 09:00:00 +9999", 0),
    ] {
        assert_nine_in_zone(value, zone_minutes);
    }
    for (sloppy, plain) in [("9:00 PM", "21:00"), ("12:00 AM", "0:00"), ("", "0:00")] {
        let read = |time| parse_date(format!("1 Feb 2027 {time} +0100").as_bytes()).unwrap();
        assert_eq!(read(sloppy), read(plain));
    }
}

#[test]
fn an_impossible_date_is_none() {
    for value in [
        "31 Feb 2027 09:00",
        "29 Feb 2100 09:00",
        "31 Apr 2027 09:00",
        "1 Feb 2027 24:00",
        "257 Feb 2027 09:00",
    ] {
        assert_eq!(
            parse_date(format!("{value}:00 +0000").as_bytes()),
            None,
            "{value}"
        );
    }
}

#[test]
fn no_damage_to_a_date_panics_or_gives_an_impossible_zone() {
    let whole = b"Mon, 31 Dec 2999 (a) 11:59:60.5 PM GMT-23:59";
    for (at, byte) in (0..whole.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
        for count in [0, 1, 2, 3, 4, 5, 30] {
            let value = [&whole[..at], &vec![byte; count], &whole[at + 1..]].concat();
            assert!(parse_date(&value).is_none_or(|it| it.zone_minutes.abs() < 24 * 60));
        }
    }
}
