use candor_mime::*;

use crate::scan;

pub fn decode_body(content: &Content, body: &[u8], piece_bytes: usize) -> String {
    let mut transfer = TransferDecoder::new(content);
    let mut text = TextDecoder::new(content.parameter("charset").map_or(b"", |name| name));
    let pieces = body.chunks(piece_bytes).map(|piece| (piece, false));
    (pieces.chain([(&[][..], true)]))
        .map(|(piece, is_last)| text.decode(&transfer.decode(piece, is_last), is_last))
        .collect()
}

#[test]
fn fields_keep_their_bytes_and_unfold_their_values() {
    let header = b"A : one\r\n\ttwo\r\nodd\nb:\r\n\r\nC: in the body\r\n";
    let found: Vec<_> = fields(header).collect();
    let raw: Vec<_> = found.iter().map(|field| field.raw).collect();
    assert_eq!(raw, [&b"A : one\r\n\ttwo\r\n"[..], b"odd\n", b"b:\r\n"]);
    assert!(found[0].is("a") && !found[1].is("") && found[2].is("B"));
    assert_eq!(*found[0].value(), *b"one\ttwo");
    assert_eq!(*found[2].value(), *b"");
}

#[test]
fn bare_line_feeds_end_lines_too() {
    let message =
        "Content-Type: multipart/mixed; boundary=--=_b\n\n----=_b\n\none\ntwo\n----=_b--\n";
    let body = scan(message).section(&[1], Section::Whole).unwrap();
    assert_eq!(&message[body.start as usize..body.end as usize], "one\ntwo");
}

#[test]
fn encoded_words_are_decoded_and_joined() {
    for (value, text) in [
        ("a =?utf-8?q?J=C3=B6?= =?ISO-8859-1?B?5A==?= b", "a Jöä b"),
        ("(=?utf-8?q?a_b?=)", "(a b)"),
        ("=?broken =? ü", "=?broken =? ü"),
    ] {
        assert_eq!(decode_header(value.as_bytes()), text);
    }
}

#[test]
fn encoded_words_may_be_long_and_lack_padding() {
    let (b, q) = ("w6Rh".repeat(500), "=C3=A4a".repeat(500));
    for (value, text) in [
        ("=?utf-8?b?YcOkYg?= =?utf-8?B?YcOkYmM?=!", "aäbaäbc!"),
        ("=?utf-8?b??= =?utf-8?q?why??=", "why?"),
        (&format!("=?utf-8?b?{b}?="), &"äa".repeat(500)),
        (&format!("=?utf-8?q?{q}?="), &"äa".repeat(500)),
    ] {
        assert_eq!(decode_header(value.as_bytes()), text);
    }
}

#[test]
fn bodies_are_decoded_even_around_flaws_and_cuts() {
    for (charset, encoding, body, text) in [
        ("latin1", "Quoted-Printable", "gr=FC=\r\nn", "grün"),
        ("latin1", "quoted-printable", "a=ZZ\n=FC", "a=ZZ\r\nü"),
        ("shift_jis", "base64", "k/qW\r\new==", "日本"),
        ("utf-8", "base64", "YWI=\r\n!Yw==\r\n-- ", "abc"),
        ("utf-8", "quoted-printable", "a= \t\r\nb==41=4", "ab=A=4"),
        ("ISO-2022-JP", "7bit", "\x1b$BF|K\\\x1b(Ba", "日本a"),
        ("utf-16", "base64", "/v8AYWXl", "a日"),
        ("utf-7", "7bit", "gr+APw-n\nx", "grün\nx"),
        ("utf-7", "7bit", "n+AOk a +- b", "né a + b"),
        (
            "iso-2022-jp",
            "7bit",
            "\x1b$BF|\x1b(B\x1b$BK\\\x1b(J\\",
            "日本¥",
        ),
        ("unheard-of", "8bit", "grün", "grün"),
        ("us-ascii", "7bit", "grün", "grün"),
    ] {
        let header = format!(
            "Content-Type: text/plain; charset={charset}\nContent-Transfer-Encoding: {encoding}"
        );
        let content = scan(header).root.content;
        for piece_bytes in 1..=body.len() {
            assert_eq!(decode_body(&content, body.as_bytes(), piece_bytes), text);
        }
    }
}

fn is_decoded(charset: &str, base64: &str, text: &str) -> bool {
    let header =
        format!("Content-Type: text/plain; charset={charset}\nContent-Transfer-Encoding: base64");
    let words = format!("=?{charset}?b?{base64}?= =?{charset}*en?q?a?=!");
    decode_body(&scan(header).root.content, base64.as_bytes(), 1) == text
        && decode_header(words.as_bytes()) == format!("{text}a!")
}

#[test]
fn charsets_are_known_by_their_other_names_too() {
    for (charset, base64, text) in [
        ("CP932", "k/qWew==", "日本"),
        ("iso-2022-jp-2", "GyRCRnxLXBsoQg==", "日本"),
        ("cp936", "yNWxvg==", "日本"),
        ("euc-cn", "yNWxvg==", "日本"),
        ("cp950", "pOmluw==", "日本"),
        ("cp949", "x9E=", "한"),
        ("cp874", "oQ==", "ก"),
        ("uhc", "x9E=", "한"),
        ("euckr", "x9E=", "한"),
        ("eucjp", "xvzL3A==", "日本"),
        ("big-5", "pOmluw==", "日本"),
        ("tis620", "oQ==", "ก"),
        ("latin9", "pA==", "€"),
        ("iso-2022-jp-3", "GyRCRnxLXBsoQg==", "日本"),
    ] {
        assert!(is_decoded(charset, base64, text), "{charset}");
    }
}

#[test]
fn korean_in_iso_2022_jp_2_is_decoded() {
    assert!(is_decoded("ISO-2022-JP-2", "GyQoQ0dRGyhC", "한"));
}

#[test]
fn every_set_of_iso_2022_is_decoded_however_the_text_is_cut() {
    let long_line = [&b"\x0e"[..], &b"GQ".repeat(20_000), b"\x0f"].concat();
    for (charset, bytes, text) in [
        ("iso-2022-jp-2", &b"\x1b$AVPND\x1b(B!"[..], "中文!"),
        ("iso-2022-jp-2", b"\x1b$(D0!\x1b$BF|\x1b(J", "丂日"),
        ("iso-2022-jp-2", b"\x1b.A\x1bNi \x1b.F\x1bNa", "é α"),
        ("iso-2022-jp-3", b"\x1b$(OF|K\\\x1b(I1\x1b(B", "日本ｱ"),
        ("iso-2022-jp-3", b"\x1b$(Z!!\nnext", "\u{fffd}\nnext"),
        ("iso-2022-kr", &long_line, &"한".repeat(20_000)),
    ] {
        let content = scan(format!("Content-Type: text/plain; charset={charset}"));
        for piece_bytes in [1, 2, 3, 1000] {
            assert_eq!(decode_body(&content.root.content, bytes, piece_bytes), text);
        }
    }
}

#[test]
fn a_character_that_is_cut_between_two_encoded_words_is_joined() {
    let decoded = |value: &str| decode_header(value.as_bytes());
    assert_eq!(decoded("=?utf-8?q?gr=C3?= =?UTF-8?b?vG4?= x"), "grün x");
    assert_eq!(
        decoded("=?iso-2022-jp?q?=1B$BF|?= =?iso-2022-jp?q?day_7?="),
        "日day 7"
    );
    assert_eq!(
        decoded("=?latin1?q?=E4?= =?utf-8?q?=C3?= =?utf-8?q?=BC?="),
        "äü"
    );
    assert_eq!(
        decoded("=?iso-2022-jp?q?=1B$BF|?= =?iso-2022-jp?q?K=5C=1B(B?="),
        "日本"
    );
    assert_eq!(
        decoded("=?utf-8?q?=C3?= x =?utf-8?q?=BC?="),
        "\u{fffd} x \u{fffd}"
    );
}

#[test]
fn charsets_that_the_libraries_lack_are_decoded() {
    for (charset, base64, text) in [
        ("IBM437", "gIGw4P7/", "Çü░α■\u{a0}"),
        ("ISO-2022-KR", "YRskKUMOR1EPIA4xWw9iCg5HUQ8=", "a한 글b\n한"),
        ("us-ascii", "w7w=", "ü"),
    ] {
        assert!(is_decoded(charset, base64, text), "{charset}");
    }
    assert_eq!(decode_header(b"=?us-ascii?q?=FC?="), "ü");
    assert_eq!(decode_header(b"=?cp437*de?Q?=81_b?= c"), "ü b c");
}

#[test]
fn utf_32_is_decoded_in_either_order() {
    for (charset, base64, text) in [
        ("UTF-32", "//4AAPwAAAAA9gEA", "ü😀"),
        ("utf-32", "AAD+/wAAAPwAAfYA", "ü😀"),
        ("utf-32be", "AAABAA==", "Ā"),
        ("utf-32le", "AAEAAA==", "Ā"),
        ("utf-32", "cGxhaW4=", "plain"),
    ] {
        assert!(is_decoded(charset, base64, text), "{charset} {base64}");
    }
}

#[test]
fn dates_keep_their_zones() {
    for (value, unix_seconds, zone_minutes) in [
        ("Wed, 17 Jul 1996 02:23:25 -0700 (PDT)", 837_595_405, -420),
        ("17 Jul 96 14:53 +0530", 837_595_380, 330),
        ("Wed, 17 Jul 1996 09:23:25 GMT", 837_595_405, 0),
        ("Wed, 17 Jul 1996 09:23:25", 837_595_405, 0),
        ("Sat, 31 Dec 2016 23:59:60 +0000", 1_483_228_799, 0),
        (&format_date(837_595_405), 837_595_405, 0),
    ] {
        let date = Date {
            unix_seconds,
            zone_minutes,
        };
        assert_eq!(parse_date(value.as_bytes()), Some(date), "{value}");
    }
    assert_eq!(parse_date(b"yesterday"), None);
}

#[test]
fn identifiers_are_equal_however_they_are_spelled() {
    let ids = |value: &str| MessageId::all_in(value.as_bytes()).collect::<Vec<_>>();
    let plain = ids("<a@x><b.c@x>");
    assert_eq!(plain.len(), 2);
    assert_eq!(
        ids("from <\"a\"@x>, <no-host> <cut <b.c (why) @ x> <d@x"),
        plain
    );
    assert_ne!(ids("<A@x>"), ids("<a@x>"));
}

#[test]
fn very_many_references_keep_the_first_and_the_last() {
    let list: String = (0..1000)
        .map(|number| format!(" <{number}@x>\r\n"))
        .collect();
    let all: Vec<_> = MessageId::all_in(list.as_bytes()).collect();
    let kept = scan(format!("References:{list}\r\n")).envelope.references;
    assert_eq!(kept, [&all[..1], &all[873..]].concat());
}

#[test]
fn folding_hides_case_and_composition() {
    for (one, other) in [
        ("Café", "CAFE\u{301}"),
        ("οδός", "ΟΔΌΣ"),
        ("ǆ ﬁ ｗ", "DŽ FI W"),
        ("привет", "ПРИВЕТ"),
    ] {
        assert_eq!(fold(one), fold(other));
    }
    assert_ne!(fold("e"), fold("é"));
    assert_eq!(fold("straße"), "STRAßE");
}

#[test]
fn a_base_subject_has_no_marks_of_replies_or_lists() {
    let nested = format!("{}x{}", "[fwd: ".repeat(9000), "]".repeat(9000));
    for (subject, text, is_reply) in [
        ("[list]  a \t b ", "A B", false),
        ("[a] Fwd: [b] Re[2] : fw: b (fWd)  (fwd)", "B", true),
        ("re: [fwd: [fwd: re: x (fwd)]]", "X", true),
        ("=?utf-8?q?Re=3A_a?=", "A", true),
        ("[a][b]", "[B]", false),
        ("Reply: a", "REPLY: A", false),
        ("Re:", "", true),
        (&nested, "X", true),
    ] {
        let base = BaseSubject::of(subject.as_bytes());
        assert_eq!((&*base.text, base.is_reply), (text, is_reply), "{subject}");
    }
}

#[test]
fn the_characters_that_jis_x_0213_added_are_decoded() {
    for (charset, bytes) in [
        ("ISO-2022-JP-2004", &b"\x61\x1b\x24\x28\x51\x2e\x21\x1b\x24\x28\x50\x21\x21\x1b\x24\x28\x51\x24\x77\x7e\x65\x1b\x24\x28\x50\x7e\x76\x28\x21\x1b\x28\x42\x1b(I1"[..]),
        ("EUC-JISX0213", b"\x61\xae\xa1\x8f\xa1\xa1\xa4\xf7\xfe\xe5\x8f\xfe\xf6\x8f\xa8\xa1\x8e\xb1"),
        ("Shift_JIS-2004", b"\x61\x87\x9f\xf0\x40\x82\xf5\xef\xe3\xfc\xf4\xf0\x9f\xb1"),
    ] {
        let content = scan(format!("Content-Type: text/plain; charset={charset}"));
        assert_eq!(decode_body(&content.root.content, bytes, 1), "a俱𠂉か゚鷗𪚲宖ｱ");
        let word = String::from_iter(bytes.iter().map(|it| format!("={it:02X}")));
        let word = format!("=?{charset}?Q?{word}?=");
        assert_eq!(decode_header(word.as_bytes()), "a俱𠂉か゚鷗𪚲宖ｱ");
    }
}

#[test]
fn a_charset_that_browsers_refuse_keeps_its_ascii() {
    let text = candor_mime::TextDecoder::new(b"hz-gb-2312").decode(b"invoice 7", true);
    assert_eq!(text, "invoice 7");
}

#[test]
fn an_iota_subscript_folds_alike_before_and_after_an_accent() {
    assert_eq!(
        candor_mime::fold("ω\u{345}\u{301}"),
        candor_mime::fold("\u{1ff4}")
    );
}

#[test]
fn mail_and_search_strings_know_a_charset_by_its_other_names() {
    let cases: [(&[u8], &[u8], &str); 4] = [
        (b"ASCII", "é".as_bytes(), "é"),
        (b"koi8r", b"\xc4\xc1", "да"),
        (b"ujis", b"\xa4\xa2", "あ"),
        (b"cp932", b"\x82\xa0", "あ"),
    ];
    for (name, bytes, text) in cases {
        assert_eq!(TextDecoder::new(name).decode(bytes, true), text);
        let charset = candor_mime::Charset::named(name).unwrap();
        assert_eq!(charset.decode(bytes).unwrap(), text);
    }
}
