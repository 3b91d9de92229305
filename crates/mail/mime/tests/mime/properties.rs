use std::ops::Range;

use candor_mime::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::scan;

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "\r\n", "\r\n", "\n", "\r", "-", "--", " ", "x", "--a\r\n", "--a--\r\n", "--ab\n", "--ab--", "--a",
    "Content-Type: multipart/mixed; boundary=a\r\n\r\n--a\r\n",
    "Content-Type: multipart/digest;\n boundary=ab\n",
    "Content-Type: multipart/mixed; boundary=\"\"\r\n",
    "Content-Type: message/rfc822\r\n", "Subject: ", "To: a@b, g: c",
];

fn message() -> impl Strategy<Value = Vec<u8>> {
    vec(select(FRAGMENTS), 0..60).prop_map(|fragments| fragments.concat().into_bytes())
}

fn cut<'a>(message: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    &message[range.start as usize..range.end as usize]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn the_split_makes_no_difference(message in message(), steps in vec(1..9usize, 1..5)) {
        let mut scanner = Scanner::new();
        let mut rest = &message[..];
        for &step in steps.iter().cycle().take(message.len()) {
            scanner.feed(rest.split_off(..step.min(rest.len())).unwrap());
        }
        prop_assert_eq!(scanner.finish(), scan(&message));
    }

    #[test]
    fn parts_lie_in_order_within_their_parents_and_count_their_lines(message in message()) {
        let structure = scan(&message);
        prop_assert_eq!(structure.section(&[], Section::Whole), Some(0..message.len() as u64));
        for part in structure.parts() {
            prop_assert_eq!(part.header.end, part.body.start);
            let lines = cut(&message, &part.body).iter().filter(|&&byte| byte == b'\n');
            prop_assert_eq!(part.lines, lines.count() as u64);
            let children = match &part.inside {
                Inside::Nothing => &[][..],
                Inside::Parts(parts) => parts,
                Inside::Message(inner) => std::slice::from_ref(&inner.root),
            };
            let edges = children.iter().flat_map(|it| [it.header.start, it.body.start, it.body.end]);
            prop_assert!([part.body.start].into_iter().chain(edges).chain([part.body.end]).is_sorted());
        }
    }

    #[test]
    fn the_flat_scanner_finds_the_parts_of_the_tree(message in message(), at: Index) {
        let (front, back) = message.split_at(at.index(message.len() + 1));
        let mut scanner = FlatScanner::default();
        let mut flat = scanner.feed(front, false);
        flat.extend(scanner.feed(back, true));
        let seen = |part: &Part, holds_parts: bool| {
            let (header, body) = (cut(&message, &part.header), cut(&message, &part.body));
            // Its empty line may count as the start of a boundary.
 let header = header.trim_ascii_end();
            (!header.is_empty() || !holds_parts && !body.is_empty())
                .then(|| (header, part.content.clone(), (!holds_parts).then_some(body)))
        };
        let structure = scan(&message);
        let tree = structure.parts().filter_map(|it| seen(it, it.inside != Inside::Nothing));
        let flat = flat.iter().filter_map(|it| seen(&it.part, it.holds_parts));
        prop_assert_eq!(Vec::from_iter(flat), Vec::from_iter(tree));
    }

    #[test]
    fn a_prefix_moves_the_structure_as_scanning_it_would(message in message()) {
        let prefix = b"Received: x\r\n\ty\r\n";
        let whole = scan([prefix, &message[..]].concat());
        prop_assert_eq!(scan(&message).with_prefix(prefix.len() as u64), whole);
    }

    #[test]
    fn decoding_undoes_encoding_and_survives_damage(message in message(), at: Index, byte: u8) {
        let structure = scan(&message);
        let mut stored = structure.encode().to_vec();
        prop_assert_eq!(Envelope::decode(&stored), Ok(structure.envelope.clone()));
        prop_assert_eq!(Structure::decode(&stored), Ok(structure));
        prop_assert!(Structure::decode(&stored[..at.index(stored.len())]).is_err());
        *at.get_mut(&mut stored) = byte;
        if let Ok(damaged) = Structure::decode(&stored) {
            damaged.with_prefix(damaged.size()).encode();
        }
    }

    #[test]
    fn fields_cover_the_header_exactly(message in message()) {
        let header = cut(&message, &scan(&message).root.header);
        let joined: Vec<u8> = fields(header).flat_map(|field| field.raw.to_vec()).collect();
        prop_assert!(matches!(header.strip_prefix(&joined[..]), Some(b"" | b"\n" | b"\r\n")));
    }

    #[test]
    fn any_value_parses_and_its_groups_are_closed(value in r#"[a0 .,;:@<>()\[\]"\\=*/é\x00]{0,40}"#) {
        let structure = scan(format!("To: {value}\nContent-Type: a/b;{value}\nContent-Language: {value}"));
        let marks = structure.envelope.to.iter().filter(|it| it.host.is_none());
        let starts: Vec<_> = marks.map(|it| it.mailbox.is_some()).collect();
        prop_assert!(starts.chunks(2).all(|pair| pair == [true, false]));
    }

    #[test]
    fn no_text_panics_a_decoder(
        text in r"(=\?|\?=|\?[qb]\?|utf-8|=C3|Jan|GMT|99|[ =\r\n:+(a1é-]){0,30}",
        encoding in select(&["base64", "quoted-printable", "8bit"][..]),
        charset in select(&["utf-7", "utf-16", "iso-2022-jp", "latin1", "unknown"][..]),
    ) {
        decode_header(text.as_bytes());
        parse_date(text.as_bytes());
        let header = format!("Content-Type: text/a; charset={charset}\nContent-Transfer-Encoding: {encoding}");
        crate::text::decode_body(&scan(header).root.content, text.as_bytes(), 7);
        BaseSubject::of(text.as_bytes());
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(2022),
        ..ProptestConfig::with_cases(5000)
    })]

    #[test]
    fn iso_2022_gives_the_same_text_however_it_is_cut(
        text in r"(\x1b|\x1b\$|\x1b\$\(|[$().ABCDFINOPQ!~ \x0e\x0f\né]){0,30}",
        piece_bytes in 1..5_usize,
    ) {
        let content = scan("Content-Type: text/a; charset=iso-2022-jp-2").root.content;
        let decode = |bytes| crate::text::decode_body(&content, text.as_bytes(), bytes);
        prop_assert_eq!(decode(piece_bytes), decode(1000));
    }

    #[test]
    fn any_list_has_keywords_that_are_tokens(value in r#"[no ,;=()"\\é]{0,30}"#) {
        let found = keywords(value.as_bytes());
        prop_assert!(!found.is_empty());
        prop_assert!(!found.concat().iter().any(|it| b" ,;=()\"\\".contains(it)));
    }
}
