//! A message's text is in some part, however its parameters are written.

use candor_mime::{FlatScanner, Structure};

use crate::scan;

/// The bodies of the parts that hold no others. Both scanners must agree on them.
fn leaves(message: &str) -> Vec<&str> {
    let text = |it: &candor_mime::Part| &message[it.body.start as usize..it.body.end as usize];
    let structure = scan(message);
    assert_eq!(
        Structure::decode(&structure.encode()).as_ref(),
        Ok(&structure)
    );
    assert!(!Structure::needs_another_scan(&structure.encode()));
    let found = structure
        .parts()
        .filter(|it| it.inside == Default::default());
    let found = Vec::from_iter(found.map(text));
    let flat = FlatScanner::default().feed(message.as_bytes(), true);
    let flat = flat.iter().filter(|it| !it.holds_parts);
    assert_eq!(Vec::from_iter(flat.map(|it| text(&it.part))), found);
    found
}

#[test]
fn a_boundary_may_have_any_form_of_rfc_2231() {
    for form in [
        r#"boundary="a b'c""#,
        r#"boundary*1="b'c"; boundary*0="a ""#,
        "boundary*=us-ascii'en'a%20b%27c",
        "BOUNDARY*=''a%20b%27c",
        r#"boundary*="''a%20b%27c""#,
        r#"boundary*0*=us-ascii''a%20; boundary*1="b'c""#,
        r#"boundary*0="a b"; boundary*1*=%27c"#,
    ] {
        let message = format!(
            "Content-Type: multipart/mixed; {form}\n\n--a b'c\n\none\n--a b'c\n\ntwo\n--a b'c--\n"
        );
        assert_eq!(leaves(&message), ["one", "two"], "{form}");
    }
}

#[test]
fn so_may_a_charset() {
    for form in [
        "charset*=''koi8%2Dr",
        "charset*0=koi8; charset*1=-r",
        "charset*0*=us-ascii'en'koi8; charset*1=-r",
    ] {
        let content = scan(format!("Content-Type: text/plain; {form}\n\n"))
            .root
            .content;
        assert_eq!(content.parameter("charset").unwrap(), "koi8-r", "{form}");
    }
}

#[test]
fn a_multipart_without_parts_is_one_text() {
    for (parameters, body) in [
        ("; boundary=b", "words\n"),
        ("", "--b\n\nx\n--b--\n"),
        ("; boundary*=''b", "words"),
    ] {
        let inner = format!("Content-Type: multipart/mixed{parameters}\n\n{body}");
        assert_eq!(leaves(&inner), [body]);
        let outer = format!(
            "Content-Type: multipart/mixed; boundary=o\n\n--o\n{inner}\n--o\n\nlast\n--o--\n"
        );
        assert_eq!(leaves(&outer), [body, "last"]);
    }
}
