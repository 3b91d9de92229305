//! The bounds and errors of `regex`, `date`, `include`, `duplicate`, `ihave` and `spamtest`.

use candor_sieve::{Error, Message, Outcome, Problem, Script, ScriptName, SpamScale};

const REQUIRE: &str = r#"require ["regex", "date", "index", "include", "duplicate", "ihave", "variables", "body",
    "fileinto", "spamtestplus", "vacation-seconds", "relational"];"#;

fn compile(script: &str) -> Result<Script, Error> {
    Script::compile(format!("{REQUIRE}{script}").as_bytes(), true)
}

/// The others are named by their places, from 1.
fn run(scripts: &[&str], content: &str) -> Result<Outcome, Error> {
    let named = |(place, it): (usize, &&str)| {
        (
            ScriptName::Personal(place.to_string()),
            compile(it).map(Into::into),
        )
    };
    let message = Message {
        sender: "bob@b.test",
        account: "ann@a.test",
        content: content.as_bytes(),
        unix_seconds: 1_798_761_599,
        included: &Vec::from_iter(scripts.iter().enumerate().map(named)),
        duplicates: &["\0<old>".into()],
        spam_scale: Some(&SpamScale {
            header: "X-Spam-Status".into(),
            max_score: 10.0,
        }),
        ..Message::default()
    };
    compile(scripts[0]).unwrap().run(&message, 50_000_000)
}

fn value_of(test: &str, content: &str) -> String {
    let script = format!(r#"if {test} "*" {{ fileinto "${{0}}"; }}"#);
    run(&[&script], content).unwrap().filings[0].folder.clone()
}

#[test]
fn wrong_arguments_are_refused_at_upload() {
    let deep = "(".repeat(50_000);
    let patterns = [
        "(",
        "[a",
        "a{2,1}",
        "*a",
        "a****",
        "[z-a]",
        "[[:none:]]",
        r"(a)\\1",
        "(a{999}){999}",
        &deep,
        &deep[..99],
    ];
    let tests = patterns.map(|it| format!(r#"header :regex "a" "{it}""#));
    let others = [
        r#"currentdate "week" "1""#,
        r#"currentdate :zone "CET" "day" "1""#,
        r#"header :index 0 "a" "b""#,
        r#"header :last "a" "b""#,
        r#"duplicate :header "a" :uniqueid "b""#,
        r#"allof (ihave "copy", unknown)"#,
    ];
    for test in tests.iter().map(String::as_str).chain(others) {
        assert!(compile(&format!("if {test} {{}}")).is_err(), "{test:.80}");
    }
}

#[test]
fn a_regex_reads_a_long_body_unless_it_needs_ever_new_states() {
    let mut bits = 1u32;
    let mut letter = || {
        bits = bits.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        ['a', 'b'][bits as usize >> 31]
    };
    let content = format!("\r\n{}c", String::from_iter((0..1 << 20).map(|_| letter())));
    let search = |pattern| {
        run(
            &[&format!(
                r#"if body :raw :regex "{pattern}" {{ discard; }}"#
            )],
            &content,
        )
    };
    assert_eq!(search("^(a*|b*)*c$").unwrap().keep, None);
    assert!(search("^(a*|b*)*d$").unwrap().keep.is_some());
    assert_eq!(
        search("a[ab]{30}d").unwrap_err().problem,
        Problem::TooCostly
    );
}

#[test]
fn a_group_that_is_not_kept_is_an_error_and_never_empty() {
    let script = |group| {
        format!(
            r#"if string :regex "abcdefghijklmnop" "{}" {{ fileinto "${{{group}}}"; }}"#,
            "(.)".repeat(16)
        )
    };
    assert_eq!(run(&[&script(15)], "").unwrap().filings[0].folder, "o");
    assert!(run(&[&script(16)], "").is_err());
}

#[test]
fn the_present_time_is_told_in_the_zone_that_is_asked_for() {
    assert_eq!(
        value_of(r#"currentdate :matches "iso8601""#, ""),
        "2026-12-31T23:59:59Z"
    );
    assert_eq!(
        value_of(r#"currentdate :zone "+0001" :matches "date""#, ""),
        "2027-01-01"
    );
    assert_eq!(
        value_of(r#"currentdate :zone "-0030" :matches "iso8601""#, ""),
        "2026-12-31T23:29:59-00:30"
    );
}

#[test]
fn a_quoted_value_matches_only_itself_and_a_date_can_be_the_last() {
    let script = r#"set :quoteregex "q" "a.(b"; if header :regex "s" "^${q}$" { discard; }"#;
    assert!(run(&[script], "S: a.(b").unwrap().keep.is_none());
    assert!(run(&[script], "S: ax(b").unwrap().keep.is_some());
    let hops = "R: a; 1 Jan 2001 00:00 +0000\r\nR: b; 1 Jan 2002 00:00 +0000\r\n";
    assert_eq!(
        value_of(r#"date :index 1 :last :matches "r" "year""#, hops),
        "2002"
    );
}

#[test]
fn a_score_is_scaled_and_a_message_without_one_is_untested() {
    for (field, score, percent) in [
        ("No, score=-2.5 required=5", "1", "0"),
        ("Yes, score=5.0", "5", "50"),
        ("2.9", "3", "29"),
        ("99", "10", "100"),
        ("un-known.", "0", "0"),
        ("No, score=x required=10 WHITELISTED", "0", "0"),
    ] {
        let content = format!("X-Spam-Status: {field}\r\nX-Spam-Status: 3\r\n");
        assert_eq!(value_of("spamtest :matches", &content), score);
        assert_eq!(value_of("spamtest :percent :matches", &content), percent);
    }
}

#[test]
fn includes_end_however_they_nest() {
    let problem = |scripts: &[&str]| run(scripts, "").unwrap_err().to_string();
    assert!(problem(&[r#"include "0";"#]).contains("itself"));
    assert!(problem(&[r#"include "9";"#]).contains("no such script"));
    assert!(problem(&[r#"include "1";"#, "nonsense;"]).contains("no such command"));
    for (length, copies, words) in [(12, 1, "too deeply"), (9, 50, "too much work")] {
        let chain = Vec::from_iter(
            (1..length).map(|it| format!(r#"include :optional "{it}";"#).repeat(copies)),
        );
        assert!(problem(&Vec::from_iter(chain.iter().map(String::as_str))).contains(words));
    }
}

#[test]
fn only_an_id_that_tells_messages_apart_is_tracked() {
    let script = ["if duplicate { discard; }"];
    for (content, is_kept, tracked) in [
        ("Message-ID: <old>", false, 1),
        ("Message-ID: <new>", true, 1),
        ("Message-ID: ", true, 0),
        ("Message-ID: =?utf-8?q?=FF?=", true, 0),
        ("", true, 0),
    ] {
        let outcome = run(&script, content).unwrap();
        assert_eq!(
            (outcome.keep.is_some(), outcome.tracked.len()),
            (is_kept, tracked),
            "{content}"
        );
    }
}

#[test]
fn an_id_that_a_variable_has_cut_is_not_tracked() {
    let script = r#"if header :matches "subject" "*" { set "id" "${1}"; }
        if duplicate :uniqueid "${id}" { discard; }"#;
    let tracked = |bytes| {
        run(&[script], &format!("Subject: {}", "x".repeat(bytes)))
            .unwrap()
            .tracked
    };
    assert_eq!([tracked(1000).len(), tracked(5000).len()], [1, 0]);
}

#[test]
fn a_response_is_repeated_after_its_seconds_but_not_within_a_minute() {
    for (period, seconds) in [
        (":seconds 1800", 1800),
        (":seconds 0", 60),
        (":days 0", 86_400),
    ] {
        let outcome = run(
            &[&format!(r#"vacation {period} "away";"#)],
            "To: ann@a.test\r\n",
        );
        assert_eq!(outcome.unwrap().response.unwrap().seconds, seconds);
    }
}

#[test]
fn an_escape_from_another_dialect_does_not_match_its_letter() {
    let script = r#"if header :regex "s" "\\r|\\n|\\t|\\d+" { discard; }"#;
    assert!(run(&[script], "S: rent is due").unwrap().keep.is_some());
}

#[test]
fn a_date_has_its_zone_without_seconds_and_an_impossible_day_is_no_date() {
    let script = r#"if date :originalzone :matches "date" "iso8601" "*" { fileinto "${0}"; }
        else { fileinto "none"; }"#;
    let cases = [
        ("1 Feb 2027 10:00 EST", "2027-02-01T10:00:00-05:00"),
        ("31 Feb 2027 10:00:00 +0000", "none"),
        ("29 Feb 2028 10:00 -0000", "2028-02-29T10:00:00Z"),
        // It was a Monday.
        ("Fri, 1 Feb 27 10:00 GMT", "2027-02-01T10:00:00Z"),
        (
            "1 Feb 2027\r\n\t10:00:00 +0100 (CET) ",
            "2027-02-01T10:00:00+01:00",
        ),
        ("31 Dec 2016 23:59:60 +0000", "2016-12-31T23:59:59Z"),
        ("1 Feb 2027 10:00:00", "2027-02-01T10:00:00Z"),
        ("1 Feb 2027 9:00 (a) EST", "2027-02-01T09:00:00-05:00"),
        ("31 Dec 9999 23:59:59 -2359", "none"),
    ];
    let read = |date| run(&[script], &format!("Date: {date}\r\n")).unwrap();
    assert_eq!(
        cases.map(|it| read(it.0).filings[0].folder.clone()),
        cases.map(|it| it.1)
    );
}
