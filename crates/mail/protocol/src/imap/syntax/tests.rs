use candor_mail::{Flags, InternalDate};
use proptest::prelude::*;

use super::cursor::Cursor;
use super::*;

fn parsed(text: &str) -> Command {
    parse(text.as_bytes()).unwrap_or_else(|error| panic!("{text}: {error}"))
}

#[test]
fn strings_may_be_atoms_quoted_or_literals() {
    let expected = Command::Login(Credentials::Given {
        user: b"me".to_vec(),
        password: br#"a"b\c"#.to_vec(),
    });
    assert_eq!(parsed(r#"a login me "a\"b\\c""#), expected);
    assert_eq!(parsed("a LOGIN {2}\r\nme {5+}\r\na\"b\\c"), expected);
}

#[test]
fn malformed_commands_are_refused() {
    for text in [
        "",
        "a",
        "+ NOOP",
        "a NOOP now",
        "a UID NOOP",
        "a EXPUNGE 1",
        "a UID EXPUNGE",
        "a LOGIN me",
        "a LOGIN me \"open",
        "a LOGIN me \"\\n\"",
        "a LOGIN me {9}\r\nshort",
        "a LOGIN me {1}\r\n\0",
        "a FETCH 0 UID",
        "a FETCH 1, UID",
        "a FETCH 4294967296 UID",
        "a FETCH 1 ()",
        "a FETCH 1 (UID",
        "a FETCH 1 (ALL)",
        "a FETCH 1 BODY.PEEK",
        "a FETCH 1 BODY[0]",
        "a FETCH 1 BODY[1.]",
        "a FETCH 1 BODY[MIME]",
        "a FETCH 1 BODY[]<1>",
        "a FETCH 1 BODY[]<1.0>",
        "a FETCH 1 BODY[HEADER.FIELDS ()]",
        "a STORE 1 FLAGS",
        "a STORE 1 FLAGS (\\Unheard)",
        "a STORE 1 FLAGS (\\*)",
        "a STATUS INBOX (WEIGHT)",
        "a SEARCH",
        "a SEARCH ()",
        "a SEARCH OR SEEN",
        "a SEARCH UNALL",
        "a SEARCH ON 30-Feb-2020",
        "a APPEND INBOX",
        "a APPEND INBOX \"1-Jan-2020 25:00:00 +0000\" {1}",
    ] {
        assert!(parse(text.as_bytes()).is_err(), "{text:?}");
    }
}

#[test]
fn spare_spaces_change_nothing() {
    for text in [
        "a UID FETCH 1 (UID BODY[HEADER.FIELDS (To Cc)]) (CHANGEDSINCE 1 VANISHED)",
        "a STORE 1 (UNCHANGEDSINCE 4) +FLAGS ()",
        "a STORE 1 FLAGS a b",
        "a SEARCH RETURN () CHARSET UTF-8 OR (SEEN FROM x) NOT MODSEQ \"/flags/a\" ALL 3",
        "a SORT (REVERSE DATE) UTF-8 ALL",
        "a LIST () x (% a*) RETURN (STATUS (SIZE))",
        "a SELECT 100% (QRESYNC (1 2 3 (4 5)))",
        "a CREATE x (USE (\\Sent))",
        "a AUTHENTICATE PLAIN",
        "a LOGIN ann*boss a\\b",
    ] {
        let spaced = text
            .replace(' ', "   ")
            .replace('(', "( ")
            .replace(')', " )")
            + " ";
        assert_eq!(parsed(&spaced), parsed(text));
    }
    assert_ne!(parsed("a CREATE \" a  b\""), parsed("a CREATE \" a b\""));
    assert_eq!(parsed("a CREATE {2}\r\n   "), parsed("a CREATE \"  \""));
    assert!(awaits_message(b"a  APPEND  x  {1}"));
    assert_eq!(Announced::after_message(b" "), Ok(None));
}

#[test]
fn a_chain_of_or_in_parentheses_is_one_level() {
    let chain = |before: &str, after: &str| {
        parsed(&format!(
            "a SEARCH {}SEEN{}",
            before.repeat(4000),
            after.repeat(4000)
        ))
    };
    assert_eq!(chain("(OR (SEEN) ", ")"), chain("OR SEEN ", ""));
    assert_eq!(chain("(OR ", " (SEEN))"), chain("OR SEEN ", ""));
    assert_eq!(
        parsed("a SEARCH OR SEEN (OR DRAFT NEW OLD)"),
        parsed("a SEARCH OR SEEN ((OR DRAFT NEW) OLD)")
    );
    let mixed = format!(
        "a SEARCH {}ALL{}",
        "OR SEEN (NEW ".repeat(65),
        ")".repeat(65)
    );
    assert_eq!(parse(mixed.as_bytes()), Err(search::TOO_DEEP));
}

#[test]
fn append_stops_at_its_message() {
    assert!(!awaits_message(b"a APPEND {5}"));
    let text = "a append {5}\r\nINBOX (\\seen $Work $work) \" 7-Jul-1996 02:44:25 -0730\" {310+}";
    assert!(awaits_message(text.as_bytes()));
    let date = InternalDate {
        unix_seconds: 836_734_465,
        zone_minutes: -450,
    };
    let expected = Append {
        folder: Name(b"INBOX".to_vec()),
        first: Announced {
            flags: Flags {
                system: Flags::SEEN,
                keywords: vec!["$Work".to_owned()],
            },
            date: Some(date),
            is_binary: false,
            literal: Literal {
                bytes: 310,
                waits: false,
            },
        },
    };
    assert_eq!(parsed(text), Command::Append(expected));
    assert_eq!(date::spell(date), "07-Jul-1996 02:44:25 -0730");
}

#[test]
fn searches_are_bounded_in_depth_and_breadth() {
    let chain = |length| format!("a SEARCH {}SEEN", "OR SEEN ".repeat(length));
    parsed(&chain(4000));
    for text in [
        chain(50_000),
        format!("a SEARCH {}", "(".repeat(100_000)),
        format!("a SEARCH {}ALL", "NOT ".repeat(50_000)),
        format!("a SEARCH {}ALL", "ALL ".repeat(50_000)),
    ] {
        assert!(parse(text.as_bytes()).is_err());
    }
}

#[test]
fn folder_names_have_exactly_one_spelling() {
    let spelled = "~peter/R&-D/&U,BTFw-/&ZeVnLIqe-";
    let name = "~peter/R&D/台北/日本語";
    assert_eq!(utf7::encode(name), spelled);
    assert_eq!(utf7::decode(spelled.as_bytes()).as_deref(), Some(name));
    for wrong in ["&Jjo!", "&U,BTFw-&ZeVnLIqe-", "&AGE-", "&2D0-", "é", "&"] {
        assert_eq!(utf7::decode(wrong.as_bytes()), None, "{wrong}");
    }
}

fn nearly_a_command() -> impl Strategy<Value = String> {
    let verb = "(UID )?(FETCH 1|STORE 1|SEARCH|COPY|APPEND x|LIST|STATUS x|LOGIN|EXPUNGE) ";
    let token = concat!(
        r#"[ ()\[\]<>.:,*%"\\+-]|[0-9]{1,21}|\{[0-9]\+?\}\r\n|BODY|HEADER\.FIELDS|FLAGS|OR |NOT |"#,
        r#"ON |[0-9]{1,3}-Feb-[0-9]{1,5}| [0-9]{1,3}:[0-9]{2}:[0-9]{2} [+-][0-9]{1,5}|."#,
    );
    (verb, prop::collection::vec(token, 0..12))
        .prop_map(|(verb, tokens)| format!("a {verb}{}", tokens.concat()))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn no_input_panics(text in nearly_a_command(), bytes in any::<Vec<u8>>()) {
        for input in [text.as_bytes(), &bytes] {
            _ = (parse(input), awaits_message(input), Literal::ending(input), utf7::decode(input));
        }
    }

    #[test]
    fn any_name_survives_its_spelling(name in any::<String>()) {
        prop_assert_eq!(utf7::decode(utf7::encode(&name).as_bytes()), Some(name));
    }

    #[test]
    fn any_stored_date_can_be_spelled(unix_seconds: i64, zone_minutes: i16) {
        date::spell(InternalDate { unix_seconds, zone_minutes });
    }

    #[test]
    fn any_time_is_given_back_as_it_came(
        text in "(0[1-9]|2[0-8])-(Jan|Dec)-[0-8][0-9]{3} 1[0-9]:[0-5]1:[0-5]9 [+-]1[0-4][03]0",
    ) {
        let date = date::date_time(&mut Cursor::new(format!("\"{text}\"").as_bytes()));
        prop_assert_eq!(date.map(date::spell), Ok(text));
    }

    /// Zero stands for the star.
    #[test]
    fn a_set_holds_what_its_ranges_say(
        ranges in prop::collection::vec((0..20_u32, 0..20_u32), 1..5), star in 1..20_u32,
    ) {
        let spell = |number: u32| if number == 0 { "*".to_owned() } else { number.to_string() };
        let text: Vec<_> = ranges.iter().map(|&(a, b)| spell(a) + ":" + &spell(b)).collect();
        let set = SequenceSet::parse(&mut Cursor::new(text.join(",").as_bytes())).unwrap();
        let value = |number| if number == 0 { star } else { number };
        for number in 1..=star {
            let is_between = |&(a, b)| {
                (value(a).min(value(b))..=value(a).max(value(b))).contains(&number)
            };
            let expected = ranges.iter().any(is_between);
            prop_assert_eq!(set.contains(number, star), expected);
            prop_assert_eq!(set.within(1, star).any(|range| range.contains(&number)), expected);
        }
    }
}
