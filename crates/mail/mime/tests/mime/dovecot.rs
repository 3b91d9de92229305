//! Spells structures as IMAP does, to compare them with Dovecot's recorded answers.

use bytes::Bytes;
use candor_mime::{Address, Envelope, Inside, Parameter, Part, Section, Structure};

use crate::scan;

const SECTIONS: &str = "HEADER TEXT 1 1.MIME 1.HEADER 1.TEXT 2 2.MIME 2.HEADER 2.TEXT 2.1 2.2 \
                        2.2.MIME 3 3.MIME 4.MIME 5.MIME";

#[test]
fn awkward_messages_are_described_as_dovecot_describes_them() {
    let mut differences = String::new();
    let cases: Vec<_> = include_str!("dovecot.txt")
        .split("\n=== ")
        .skip(1)
        .collect();
    assert!(cases.len() > 20);
    for case in cases {
        let (name, rest) = case.split_once('\n').unwrap();
        let (message, expected) = rest.split_once("\n-> ").unwrap();
        let structure = scan(message.replace('\n', "\r\n"));
        let found = [
            format!("ENVELOPE {}", envelope(&structure.envelope)),
            format!("BODYSTRUCTURE {}", body(&structure.root)),
            format!("SECTIONS {}", sections(&structure)),
        ];
        for (found, expected) in found.iter().zip(expected.lines()) {
            if found != expected {
                differences += &format!("{name}\n  ours   {found}\n  theirs {expected}\n");
            }
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

fn sections(structure: &Structure) -> String {
    let length = |name: &str| {
        let numbers: Vec<u32> = name.split('.').filter_map(|it| it.parse().ok()).collect();
        let section = match name.rsplit('.').next() {
            Some("HEADER") => Section::Header,
            Some("TEXT") => Section::Text,
            Some("MIME") => Section::Mime,
            _ => Section::Whole,
        };
        let range = structure.section(&numbers, section)?;
        (!range.is_empty()).then(|| format!("{name}={}", range.end - range.start))
    };
    Vec::from_iter(SECTIONS.split(' ').filter_map(length)).join(" ")
}

fn string(text: &Bytes) -> String {
    let text = String::from_utf8_lossy(text);
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}

fn optional(text: &Option<Bytes>) -> String {
    text.as_ref().map_or("NIL".into(), string)
}

fn list(items: impl IntoIterator<Item = String>, separator: &str) -> String {
    match Vec::from_iter(items) {
        items if items.is_empty() => "NIL".into(),
        items => format!("({})", items.join(separator)),
    }
}

fn addresses(addresses: &[Address]) -> String {
    let one = |it: &Address| {
        list(
            [&it.name, &it.route, &it.mailbox, &it.host].map(optional),
            " ",
        )
    };
    list(addresses.iter().map(one), "")
}

fn envelope(envelope: &Envelope) -> String {
    let items = [
        optional(&envelope.date),
        optional(&envelope.subject),
        addresses(&envelope.from),
        addresses(envelope.sender_or_from()),
        addresses(envelope.reply_to_or_from()),
        addresses(&envelope.to),
        addresses(&envelope.cc),
        addresses(&envelope.bcc),
        optional(&envelope.in_reply_to),
        optional(&envelope.message_id),
    ];
    list(items, " ")
}

fn parameters(parameters: &[Parameter]) -> String {
    let texts = parameters.iter().flat_map(|it| [&it.name, &it.value]);
    list(texts.map(string), " ")
}

fn body(part: &Part) -> String {
    let content = &part.content;
    let mut items = vec![
        string(&content.media_type),
        string(&content.subtype),
        parameters(&content.parameters),
    ];
    if let Inside::Parts(parts) = &part.inside {
        items[0] = parts.iter().map(body).collect();
    } else {
        items.extend([&content.id, &content.description].map(optional));
        items.extend([string(&content.encoding), part.body_bytes().to_string()]);
        if let Inside::Message(message) = &part.inside {
            items.extend([envelope(&message.envelope), body(&message.root)]);
        }
        if content.is_type("text") || part.inside != Inside::Nothing {
            items.push(part.lines.to_string());
        }
        items.push(optional(&content.md5));
    }
    let disposition = content.disposition.iter();
    let disposition = disposition.flat_map(|it| [string(&it.kind), parameters(&it.parameters)]);
    items.push(list(disposition, " "));
    items.push(list(content.languages.iter().map(string), " "));
    items.push(optional(&content.location));
    list(items, " ")
}

#[test]
fn we_differ_from_dovecot_where_it_is_wrong_or_tells_less() {
    // RFC 2045 section 5.2: a malformed type means plain text. Dovecot gives an empty subtype.
    assert!(
        scan("Content-Type: garbage")
            .root
            .content
            .is("text", "plain")
    );
    // RFC 5322 section 4.4: a list may have empty members. Dovecot makes up addresses for them.
    assert_eq!(scan("To: a@b,, c@d").envelope.to.len(), 2);
    // RFC 2231: a space in an encoded value is escaped. Dovecot leaves it, and renames `g*`.
    let content = scan("Content-Type: a/b; f*0*=utf-8''a; f*1=\" b\"; g*=''x")
        .root
        .content;
    let expected = r#"("f*" "utf-8''a%20b" "g*" "''x")"#;
    assert_eq!(parameters(&content.parameters), expected);
    // RFC 2046: the line ending before a boundary is the boundary's. Here Dovecot counts it.
    let cut = "Content-Type: multipart/mixed; boundary=b\n\n--b\n\
               Content-Type: message/rfc822\n\nSubject: cut\n--b--\n";
    assert_eq!(scan(cut).part(&[1]).unwrap().body_bytes(), 12);
    // With neither `MIME-Version` nor `Content-Type`, Dovecot says 7bit, and yet decodes the body.
    let content = scan("Content-Transfer-Encoding: base64").root.content;
    assert_eq!(content.encoding, "base64");
}
