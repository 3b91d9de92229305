//! What `body` sees of attached messages, and what a vacation response says.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use candor_sieve::{Message, Outcome, Script};

fn run(script: &str, content: &str) -> Outcome {
    let message = Message {
        sender: "bob@b.test",
        recipient: "ann@a.test",
        account: "ann@a.test",
        content: content.as_bytes(),
        ..Message::default()
    };
    let script = format!("require [\"body\", \"vacation\"]; {script}");
    let script = Script::compile(script.as_bytes(), true).unwrap();
    script.run(&message, 1_000_000).unwrap()
}

fn attach(encoding: &str, body: &str) -> String {
    format!(
        "MIME-Version: 1.0\r\nContent-Type: message/global\r\n\
         Content-Transfer-Encoding: {encoding}\r\n\r\n{body}"
    )
}

fn response(arguments: &str) -> String {
    let outcome = run(&format!("vacation {arguments};"), "To: ann@a.test\r\n\r\n");
    outcome.response.unwrap().message
}

#[test]
fn body_sees_the_text_of_an_attached_message_that_is_encoded() {
    let once = attach("base64", &BASE64.encode("Subject: inner\r\n\r\nfür später"));
    let twice = attach("base64", &BASE64.encode(&once));
    let quoted = attach("quoted-printable", "Subject: inner\r\n\r\nsp=C3=A4=\r\nter");
    for content in [once, twice, quoted] {
        let has = |text| {
            let script = format!("if body :contains \"{text}\" {{ discard; }}");
            run(&script, &content).keep.is_none()
        };
        assert_eq!([has("später"), has("inner")], [true, false], "{content}");
    }
}

#[test]
fn a_mime_response_without_a_header_is_plain_text() {
    assert!(response(":mime \"I am away: call Eva.\"").ends_with("\r\n\r\nI am away: call Eva."));
    let entity = "Content-Type: text/html\r\n\r\n<p>Away";
    let whole = response(&format!(":mime \"{entity}\""));
    assert!(whole.ends_with(&format!("MIME-Version: 1.0\r\n{entity}")));
}

#[test]
fn the_sender_of_a_response_is_ascii_but_for_its_address() {
    for (from, written) in [
        ("a@a.test (Zoë)", "=?utf-8?B?Wm/Dqw==?= <a@a.test>"),
        ("Zoë <a@a.test>", "=?utf-8?B?Wm/Dqw==?= <a@a.test>"),
        (r#"\"Lind, A\" <a@a.test> (büro)"#, "\"Lind, A\" <a@a.test>"),
        ("zoë@a.test", "zoë@a.test"),
    ] {
        let text = response(&format!(":from \"{from}\" \"Away\""));
        assert_eq!(text.lines().next().unwrap(), format!("From: {written}"));
    }
}
