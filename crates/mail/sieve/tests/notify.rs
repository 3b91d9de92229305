//! `enotify` with `mailto`.

use candor_sieve::{Message, Outcome, Script};

const REQUIRE: &str = r#"require ["enotify", "variables", "fileinto"];"#;
const MAIL: &str = "Subject: =?utf-8?q?Gr=C3=BC=C3=9Fe_&_x?=\r\n\r\nsecret\r\n";

fn run_with(has_relay: bool, script: &str, sender: &str, content: &str) -> Outcome {
    let message = Message {
        sender,
        recipient: "ann+x@a.test",
        account: "ann@a.test",
        content: content.as_bytes(),
        ..Message::default()
    };
    let script = Script::compile(format!("{REQUIRE}{script}").as_bytes(), has_relay);
    script.unwrap().run(&message, 50_000_000).unwrap()
}

fn run(script: &str) -> Outcome {
    run_with(true, script, "bob@b.test", MAIL)
}

#[test]
fn each_recipient_gets_one_notification_and_the_message_is_kept() {
    let outcome = run(
        r#"notify :importance "1" :from "Desk <desk@a.test>" :options ["a=b"] :message "Look"
           "MAILTO:one@c.test?cc=two%40c.test&bcc=three@c.test&subject=no&body=Hi%20there&from=evil@c.test";
           notify "mailto:ONE@c.test";"#,
    );
    let envelopes = outcome
        .notifications
        .iter()
        .map(|it| format!("{} {}", it.sender, it.to));
    assert!(envelopes.eq(["one", "two", "three"].map(|it| format!("ann@a.test {it}@c.test"))));
    assert_eq!(
        outcome.notifications[2].message,
        "Auto-Submitted: auto-notified; owner-email=\"ann@a.test\"\r\nFrom: Desk <desk@a.test>\r\n\
         To: <one@c.test>\r\nCc: <two@c.test>\r\nSubject: Look\r\nPrecedence: bulk\r\nMIME-Version: 1.0\r\n\
         Importance: High\r\nContent-Type: text/plain; charset=utf-8\r\n\r\nHi there"
    );
    assert_eq!(
        (outcome.keep, outcome.unsent_notification),
        (Some(Vec::new()), None)
    );
}

#[test]
fn text_from_the_message_stays_text() {
    let outcome = run(
        r#"if header :matches "subject" "*" { set :encodeurl "s" "${1}"; }
           fileinto "${s}"; notify "mailto:one@c.test?subject=a%0D%0ABcc:%20${s}";"#,
    );
    assert_eq!(outcome.filings[0].folder, "Gr%C3%BC%C3%9Fe%20%26%20x");
    let text = &outcome.notifications[0].message;
    assert!(
        text.contains("Subject: =?utf-8?B?") && !text.contains("\nBcc") && !text.contains("secret")
    );
}

#[test]
fn no_loop_can_begin() {
    let script = r#"notify "mailto:one@c.test";"#;
    let own = &run(script).notifications[0].message;
    assert_eq!(run_with(true, script, "ann@a.test", own).notifications, []);
    assert_eq!(run_with(true, script, "", MAIL).notifications[0].sender, "");
}

#[test]
fn a_notification_that_cannot_be_sent_stops_no_other_rule() {
    let five = String::from_iter((0..5).map(|it| format!(r#"notify "mailto:{it}@c.test";"#)));
    for (has_relay, script, sent) in [
        (false, r#"notify "mailto:one@c.test";"#, 0),
        (true, r#"notify "xmpp:one@c.test";"#, 0),
        (true, r#"notify "mailto:${none}";"#, 0),
        (true, &five, 4),
    ] {
        let outcome = run_with(has_relay, &format!(r#"{script} fileinto "A";"#), "", MAIL);
        assert_eq!(
            (outcome.filings.len(), outcome.notifications.len()),
            (1, sent)
        );
        assert!(outcome.unsent_notification.is_some(), "{script}");
    }
}

#[test]
fn the_tests_know_only_mailto() {
    for (test, holds) in [
        (
            r#"valid_notify_method ["mailto:a@c.test", "mailto:?to=b@c.test"]"#,
            true,
        ),
        (r#"valid_notify_method ["mailto:a@c.test", "tel:1"]"#, false),
        (r#"valid_notify_method "mailto:a%0D%0A@c.test""#, false),
        (
            r#"notify_method_capability "mailto:a@c.test" "Online" "maybe""#,
            true,
        ),
        (
            r#"notify_method_capability "mailto:a@c.test" "online" "yes""#,
            false,
        ),
        (
            r#"notify_method_capability :matches "mailto:a@c.test" "other" "*""#,
            false,
        ),
    ] {
        let outcome = run(&format!("if {test} {{ discard; }}"));
        assert_eq!(outcome.keep.is_none(), holds, "{test}");
    }
}

#[test]
fn a_wrong_notify_is_refused_at_upload() {
    for wrong in [
        r#""mailto:""#,
        r#""mailto:nobody""#,
        r#":importance "4" "mailto:a@c.test""#,
    ] {
        let source = format!("{REQUIRE} notify {wrong};");
        assert!(Script::compile(source.as_bytes(), true).is_err(), "{wrong}");
    }
}
