use candor_mime::{BadStructure, Inside, MAX_DEPTH, MAX_ENCODED_BYTES, Part, Structure};

use crate::scan;

const MULTIPART: &str = "Content-Type: multipart/mixed; boundary=b\r\n\r\n";

fn scan_within_limits(message: String) -> Structure {
    let structure = scan(&message);
    assert_eq!(structure.size(), message.len() as u64);
    let widest = structure.with_prefix(u64::MAX / 2).encode();
    assert!(widest.len() <= MAX_ENCODED_BYTES, "{}", widest.len());
    assert!(Structure::decode(&structure.encode()).unwrap() == structure);
    structure
}

#[test]
fn fifty_thousand_nested_parts_are_cut_off_at_the_limit() {
    for level in [
        "Content-Type: message/rfc822\r\n\r\n".to_string(),
        format!("{MULTIPART}--b\r\n"),
    ] {
        let structure = scan_within_limits(level.repeat(50_000));
        let deepest = structure.parts().nth(MAX_DEPTH - 1).unwrap();
        assert!(deepest.content.is("application", "octet-stream"));
        assert_eq!(deepest.inside, Inside::Nothing);
    }
}

#[test]
fn the_last_of_too_many_parts_takes_in_the_rest() {
    let parts = "--b\r\n\r\nx\r\n".repeat(50_000);
    let structure = scan_within_limits(format!("{MULTIPART}{parts}--b--\r\n"));
    assert!(structure.parts().count() > 2000);
    let last = structure.parts().last().unwrap();
    assert_eq!(
        last.body.end,
        structure.size() - "\r\n--b--\r\n".len() as u64
    );
}

#[test]
fn parts_of_every_costly_kind_stay_within_the_room() {
    let name = "n".repeat(127);
    let costly = format!(
        "Content-Type: {name}/{name}; charset={name}\r\nContent-Transfer-Encoding: {name}\r\n"
    );
    let enclosed = format!("Content-Type: message/rfc822\r\n\r\n{costly}");
    let childless = format!("Content-Type: multipart/{name}; boundary=c; charset={name}\r\n");
    for header in [&costly, &enclosed, &childless] {
        // The padding varies how much room is left for the last part.
        for padding in (0..700).step_by(23) {
            let first = "--b\r\n".repeat(padding / 23) + "Content-Id: " + &"i".repeat(padding);
            let parts = format!("\r\n--b\r\n{header}").repeat(1000);
            scan_within_limits(format!("{MULTIPART}{first}{parts}"));
        }
    }
}

#[test]
fn a_fifty_megabyte_field_spoils_no_other() {
    for filler in ["x", "\r\n x"] {
        let subject = filler.repeat(50_000_000 / filler.len());
        let message = format!("Subject: {subject}\r\nTo: a@b\r\n{MULTIPART}--b\r\n\r\nhi");
        let structure = scan_within_limits(message);
        assert_eq!(structure.envelope.to.len(), 1);
        assert_eq!(structure.part(&[1]).unwrap().body_bytes(), 2);
        assert!(structure.envelope.subject.unwrap().starts_with(b"x"));
    }
}

#[test]
fn long_envelopes_are_cut_and_crowd_out_no_parts() {
    let group = format!("g: {};", "someone@example.test, ".repeat(2500));
    let header = format!("Subject: kept\r\nFrom: a@b\r\nTo: {group}\r\nCc: {group}\r\n");
    let part = format!("--b\r\nContent-Type: message/rfc822\r\n\r\n{header}\r\nx\r\n");
    let structure = scan_within_limits(format!("{header}{MULTIPART}{}", part.repeat(100)));
    let envelope = &structure.envelope;
    assert_eq!(envelope.subject.as_deref(), Some(&b"kept"[..]));
    assert_eq!(envelope.from.len(), 1);
    assert!((500..2000).contains(&envelope.to.len()));
    assert_eq!(envelope.to.last().unwrap().mailbox, None, "the group ends");
    assert_eq!(structure.part(&[100, 1]).unwrap().body_bytes(), 3);
}

#[test]
fn a_stored_structure_that_is_too_deep_or_too_new_is_refused() {
    let mut structure = Structure::default();
    for _ in 0..MAX_DEPTH {
        structure.root = Part {
            inside: Inside::Parts(vec![structure.root]),
            ..Part::default()
        };
    }
    let decoded = Structure::decode(&structure.encode());
    assert_eq!(decoded, Err(BadStructure::Malformed));
    assert_eq!(Structure::decode(&[3]), Err(BadStructure::Version(3)));
}

#[test]
fn the_stored_form_does_not_change() {
    let stored = b"\x01\0\x01\x01s\x01\0\0\x01\x01a\x01\x01b\0\0\0\0\0\0\0\0\
                   \0\x19\x03\x01\0\x04text\x05plain\x01\x07charset\x08us-ascii\0\0\x047bit\0\0\0\0";
    let structure = scan("Subject: s\r\nFrom: a@b\r\n\r\nx\r\n");
    assert_eq!(structure.encode(), [&[2], &stored[1..]].concat());
    // Version 1 does not say whether the envelope is whole.
    let unsure = Structure {
        is_envelope_whole: false,
        ..structure
    };
    assert_eq!(unsure.encode(), stored[..]);
    assert_eq!(Structure::decode(stored), Ok(unsure));
}
