//! What a comparison with Pigeonhole can't show: errors, bounds, and what is sent.

use candor_sieve::{Error, Message, Outcome, Problem, Script};

const LETTER: &str = "From: Bob <bob@b.test>\r\nTo: ann@a.test\r\nSubject: =?utf-8?q?caf=C3=A9?=\r\nMessage-ID: <1@b>\r\n\r\nHello\r\n";

fn run(script: &str, sender: &str, content: &str) -> Result<Outcome, Error> {
    let message = Message {
        sender,
        recipient: "ann@a.test",
        account: "ann@a.test",
        delimiters: "+",
        trace: b"Delivered-To: ann@a.test\r\n",
        content: content.as_bytes(),
        ..Message::default()
    };
    Script::compile(script.as_bytes(), true)
        .unwrap()
        .run(&message, 1_000_000)
}

fn is_only_kept(outcome: Result<Outcome, Error>) -> bool {
    outcome.is_ok_and(|it| it.has_loop && it.redirects.is_empty() && it.keep.is_some())
}

#[test]
fn a_wrong_script_is_refused_with_its_line() {
    let deep = format!("\nif {} true {{}}", "not ".repeat(20_000));
    for (script, line, words) in [
        ("keep;\nfileinto \"a\";", 2, "require \"fileinto\""),
        ("keep;\n\nrequire \"body\";", 3, "before all"),
        ("require \"editheader\";", 1, "not supported"),
        ("/* a\nb */ if true {\nkeep;", 2, "never closed"),
        ("#\nif header :is :contains \"a\" \"b\" {}", 2, ":contains"),
        ("if true {} else {}\nelse {}", 2, "must follow"),
        ("keep\nkeep;", 1, "';'"),
        ("\n\nif size :over 99999999999G {}", 3, "too large"),
        (
            "require \"reject\"; reject text:\na\n.\n;\nfoo;",
            5,
            "no such command",
        ),
        ("\nredirect \"a@b\";", 2, "no relay"),
        ("require \"vacation\";", 1, "no relay"),
        ("\n\0", 2, "NUL"),
        (&deep, 2, "nest"),
    ] {
        let error = Script::compile(script.as_bytes(), false).unwrap_err();
        assert!(
            error.line == line && error.to_string().contains(words),
            "{script:.80}: {error}"
        );
    }
}

#[test]
fn a_run_is_bounded() {
    let subject = format!("Subject: {}\r\n\r\n", "a".repeat(10_000));
    let slow = format!(
        "if header :matches \"subject\" \"*{}b\" {{ discard; }}",
        "a".repeat(5000)
    );
    assert_eq!(
        run(&slow, "", &subject).unwrap_err().problem,
        Problem::TooCostly
    );
    let doubling = "set \"a\" \"x${a}${a}\";".repeat(40);
    let script = format!("require [\"variables\", \"fileinto\"]; {doubling} fileinto \"${{a}}\";");
    assert_eq!(
        run(&script, "", LETTER).unwrap().filings[0].folder.len(),
        4096
    );
    let many: String = (0..5)
        .map(|it| format!("redirect \"u{it}@b.test\";\n"))
        .collect();
    assert_eq!(run(&many, "", LETTER).unwrap_err().line, 5);
}

#[test]
fn a_redirect_neither_loops_nor_injects() {
    let script = "redirect \"Cy <cy@c.test>\";";
    assert_eq!(run(script, "", LETTER).unwrap().redirects, ["cy@c.test"]);
    assert!(is_only_kept(run(
        script,
        "",
        &format!("Delivered-To: ann@a.test\r\n{LETTER}")
    )));
    let script =
        "require \"variables\"; if header :matches \"subject\" \"*\" { redirect \"${1}\"; }";
    assert!(run(script, "", "Subject: =?utf-8?q?a@b>=0D=0ADATA?=\r\n\r\n").is_err());
}

#[test]
fn a_delimiter_in_the_accounts_own_name_begins_no_detail() {
    let script = r#"require ["envelope", "subaddress", "variables", "fileinto"];
        if envelope :user :matches "to" "*" { set "user" "${1}"; }
        if envelope :detail :matches "to" "*" { set "detail" "/${1}"; }
        fileinto "${user}${detail}";"#;
    let script = Script::compile(script.as_bytes(), false).unwrap();
    for (recipient, expected) in [
        ("ann-marie@a.test", "ann-marie"),
        ("Ann-Marie+lists-x@a.test", "Ann-Marie/lists-x"),
        ("ann-marie-@a.test", "ann-marie/"),
        ("ann-maries@a.test", "ann/maries"),
        ("ann-mariä@a.test", "ann/mariä"),
    ] {
        let message = Message {
            recipient,
            account: "ann-marie@a.test",
            delimiters: "+-",
            ..Message::default()
        };
        let outcome = script.run(&message, 1_000_000).unwrap();
        assert_eq!(outcome.filings[0].folder, expected);
    }
}

#[test]
fn the_mail_servers_own_note_of_this_delivery_is_no_loop() {
    let note = "Delivered-To: ann+x@a.test\r\n";
    let by_postfix = "Received: from b\r\n\tby a (Postfix) with ESMTP id 1\r\n";
    let by_candor = "Received: from a\r\n\tby c with LMTPS\r\n\tfor <ann+x@a.test>\r\n";
    for (fields, is_loop) in [
        (&[note, "X-Spam: no\r\n", by_postfix][..], false),
        (&[by_postfix, note, by_candor], true),
        (&[note, by_postfix, note, by_candor], true),
        // A relay may leave no `Received`.
        (&[note, by_candor, by_postfix], true),
        (&[note, note, by_postfix], true),
    ] {
        let outcome = run(r#"redirect "a@c";"#, "", &(fields.concat() + LETTER));
        assert_eq!(
            outcome.as_ref().unwrap().redirects.is_empty(),
            is_loop,
            "{fields:?}"
        );
        assert_eq!(is_only_kept(outcome), is_loop, "{fields:?}");
    }
}

#[test]
fn mail_is_not_redirected_to_where_the_mail_server_would_bounce_it() {
    let noted = "Delivered-To: ann@a.test\r\nReceived: by a (Postfix) with ESMTP\r\n";
    let earlier = format!("Delivered-To: bob@a.test\r\n{LETTER}");
    for (note, to, is_sent) in [
        (noted, "Bob@a.test", false),
        (noted, "ann@a.test", false),
        (noted, "cy@a.test", true),
        ("", "bob@a.test", true),
    ] {
        let outcome = run(&format!("redirect {to:?};"), "", &[note, &earlier].concat());
        assert_eq!(
            outcome.as_ref().unwrap().redirects == [to],
            is_sent,
            "{note}{to}"
        );
        assert_eq!(!is_only_kept(outcome), is_sent, "{note}{to}");
    }
}

// Known issue, expected to fail: only the mail server knows that this alias leads back to Bob.
#[test]
#[should_panic(expected = "it will bounce")]
fn mail_is_not_redirected_to_an_alias_for_which_the_mail_server_would_bounce_it() {
    let noted = "Delivered-To: ann@a.test\r\nReceived: by a (Postfix) with ESMTP\r\n";
    let content = format!("{noted}Delivered-To: bob@a.test\r\n{LETTER}");
    let outcome = run(r#"redirect "robert@a.test";"#, "", &content);
    assert!(is_only_kept(outcome), "it will bounce");
}

#[test]
fn a_redirect_that_would_bounce_cancels_no_other() {
    let noted = "Delivered-To: ann@a.test\r\nReceived: by a (Postfix) with ESMTP\r\n";
    let content = format!("{noted}Delivered-To: bob@a.test\r\n{LETTER}");
    let outcome = run(
        r#"redirect "bob@a.test"; redirect "cy@a.test";"#,
        "",
        &content,
    );
    let outcome = outcome.unwrap();
    assert_eq!(outcome.redirects, ["cy@a.test"]);
    assert!(outcome.has_loop && outcome.keep.is_some());
}

#[test]
fn a_delivery_that_the_mail_server_noted_too_counts_once() {
    let after = |earlier: &[&str]| {
        let fields = (earlier.iter()).map(|it| format!("Delivered-To: {it}@a.test\r\n").repeat(2));
        let content = String::from_iter(fields) + LETTER;
        run(r#"redirect "a@c"; redirect "b@c";"#, "", &content)
    };
    assert!(!after(&["bob", "cy", "di"]).unwrap().has_loop);
    assert!(after(&["bob", "cy", "di", "ed"]).unwrap().has_loop);
}

#[test]
fn redirects_do_not_multiply() {
    let after = |earlier: &[&str], script| {
        let fields = String::from_iter(earlier.iter().map(|it| format!("Delivered-To: {it}\r\n")));
        run(script, "", &(fields + LETTER)).map(|it| it.redirects.len())
    };
    let (one, two) = (r#"redirect "a@c";"#, r#"redirect "a@c"; redirect "b@c";"#);
    assert_eq!(after(&["Ann+x@a.test"], one), Ok(0));
    assert_eq!(after(&[r#""ann+x y"@a.test"#], one), Ok(0));
    let others = ["anne@a.test", "ann+x@b.test", "bob@a.test", "cy@a.test"];
    assert_eq!(after(&others[..3], two), Ok(2));
    assert_eq!(after(&others, one), Ok(1));
    assert_eq!(after(&others, two), Ok(1));
}

#[test]
fn vacation_answers_only_personal_mail_from_people() {
    let respond = |sender, content: &str| {
        run("require \"vacation\"; vacation \"Away\";", sender, content)
            .unwrap()
            .response
    };
    let response = respond("bob@b.test", LETTER).unwrap();
    assert_eq!(
        (response.to.as_str(), response.seconds),
        ("bob@b.test", 7 * 86_400)
    );
    for line in [
        "Subject: =?utf-8?B?QXV0bzogY2Fmw6k=?=\r\n",
        "In-Reply-To: <1@b>\r\n",
        "\r\n\r\nAway",
    ] {
        assert!(response.message.contains(line), "{}", response.message);
    }
    for sender in [
        "",
        "MAILER-DAEMON@b.test",
        "list-request@b.test",
        "ann@a.test",
    ] {
        assert_eq!(respond(sender, LETTER), None);
    }
    for field in [
        "Auto-Submitted: auto-replied",
        "Precedence: bulk",
        "List-Id: <l>",
    ] {
        assert_eq!(respond("bob@b.test", &format!("{field}\r\n{LETTER}")), None);
    }
    assert_eq!(respond("bob@b.test", &LETTER.replace("ann@", "all@")), None);
}

#[test]
fn work_on_a_hostile_message_is_charged() {
    let levels = (0..98)
        .map(|it| format!("Content-Type: multipart/mixed; boundary={it:02}\r\n\r\n--{it:02}\r\n"));
    let nested =
        String::from_iter(levels) + "Content-Type: image/png\r\n\r\n" + &"--zz\r\n".repeat(20_000);
    let name = "n".repeat(1000);
    for (test, content) in [
        ("body :contains \"x\"".into(), nested),
        (
            "header \"a\" \"x\"".into(),
            format!(
                "a: {}{}\r\n\r\n",
                "=?a?q?x".repeat(2000),
                "?= ".repeat(2000)
            ),
        ),
        (
            format!("exists \"{name}\""),
            format!("{name}: x\r\n").repeat(1000),
        ),
        ("true".into(), "a:\r\n".repeat(100_000)),
    ] {
        let error = run(&format!("require \"body\"; if {test} {{}}"), "", &content).unwrap_err();
        assert_eq!(error.problem, Problem::TooCostly, "{test:.20}");
    }
}

#[test]
fn an_outcome_is_small() {
    let (name, many) = ("x".repeat(4000), "${a}".repeat(32));
    let script = format!(
        "require [\"variables\", \"fileinto\"]; set \"a\" \"{name}\"; fileinto \"{many}\";"
    );
    assert!(run(&script, "", LETTER).is_err());
}

#[test]
fn no_test_answers_for_a_part_of_the_message() {
    let keeps = |test: &str, content: &str| {
        let script = format!("require \"body\"; if not {test} {{ discard; }}");
        let outcome = run(&script, "", content).map_err(|it| it.problem);
        assert_ne!(outcome, Err(Problem::TooCostly));
        outcome.map(|it| it.keep.is_some()).ok()
    };
    let to = format!("To: {}ann@a.test\r\n\r\n", "a@b,".repeat(2500));
    assert_eq!(keeps("address \"to\" \"ann@a.test\"", &to), Some(true));

    let start = |parameters: usize| {
        let parameters = "; a=b".repeat(parameters);
        format!("Content-Type: multipart/mixed{parameters}; boundary=b\r\n\r\n")
    };
    let (other, last) = (
        "--b\r\n\r\n",
        "--b\r\nContent-Type: a/b\r\n\r\nword\r\n--b--\r\n",
    );
    let deep = "Content-Type: message/rfc822\r\n\r\n".repeat(100);
    for (before, answer) in [
        (start(127) + &other.repeat(100), Some(true)),
        (start(0) + &other.repeat(3500), Some(true)),
        (start(0) + &other.repeat(8000), None),
        (start(128), None),
        (deep + &start(0), Some(true)),
    ] {
        let test = "body :content \"a/b\" :contains \"word\"";
        assert_eq!(keeps(test, &(before + last)), answer);
    }
}

#[test]
fn a_folds_tab_is_a_space_and_the_text_of_html_is_what_is_shown() {
    let (subject, body) = ("header :contains \"subject\"", "body :text :contains");
    let html = |inside| format!("Content-Type: text/html\r\n\r\n{inside}");
    for (test, content, is_met) in [
        (subject, "Subject: a\r\n\tb\r\n\r\n".into(), true),
        (subject, "Subject: a\tb\r\n\r\n".into(), false),
        (body, html("<STYLE x>a b</STYLE>"), false),
        (body, html("<script>1<2>a b</script>"), false),
        (body, html("a <style>x</style><styles>b"), true),
        (body, html("<!-- <style> -->a b"), true),
        (body, html("<i title='> <style>'>a b"), true),
        (body, html("<!--[if mso]><p>a b</p><![endif]-->"), false),
        (body, html("<!-->1 < 2 <i it's>a b"), true),
        (body, html("<i title='x>a b"), false),
        (body, html("<td>a</td><td>b</td>"), true),
        (
            body,
            "Content-Type: application/xhtml+xml; charset=utf-16le\r\n\r\na\0 \0b\0".into(),
            true,
        ),
        (
            body,
            "Content-Type: application/xhtml+xml\r\n\r\na <i>b</i>".into(),
            true,
        ),
    ] {
        let script = format!("require \"body\"; if {test} \"a b\" {{ discard; }}");
        let outcome = run(&script, "", &content).unwrap();
        assert_eq!(outcome.keep.is_none(), is_met, "{content}");
    }
}

fn responds(arguments: &str, fields: &str) -> bool {
    let script = format!(r#"require "vacation"; vacation {arguments} "Away";"#);
    let outcome = run(&script, "bob@b.test", &format!("{fields}\r\n\r\n"));
    outcome.unwrap().response.is_some()
}

#[test]
fn only_a_fields_keyword_decides_whether_mail_is_automatic() {
    for (field, is_answered) in [
        ("Auto-Submitted: auto-replied; by=post.no", false),
        ("Auto-Submitted: (no) auto-generated, no", false),
        ("Auto-Submitted: (by hand) No; why=x", true),
        ("Precedence: normal (not bulk)", true),
        ("Precedence: (a) Bulk", false),
        ("X-Auto-Response-Suppress: DR, AutoReply", false),
        ("X-Auto-Response-Suppress: DR (that is all, oof)", true),
    ] {
        let fields = format!("To: ann@a.test\r\n{field}");
        assert_eq!(responds("", &fields), is_answered, "{field}");
    }
}

#[test]
fn a_vacations_addresses_may_be_written_as_in_a_header() {
    for alias in ["Sales <s@c.test>", " s@c.test (us)", "x@c.test, S@C.test"] {
        let arguments = format!(":addresses {alias:?}");
        assert!(responds(&arguments, "Cc: s@c.test"), "{alias}");
        assert!(!responds(&arguments, "Cc: t@c.test"), "{alias}");
    }
    assert!(!responds(
        r#":addresses "Bob <bob@b.test>""#,
        "To: ann@a.test"
    ));
}

#[test]
fn every_wildcard_has_a_match_variable() {
    let script = r#"require ["variables", "fileinto"];
        if string :matches "abcdefghijkl" "???????????*" {
            fileinto "${9}${10}${012}${13}${99999999999999999999}";
        }"#;
    assert_eq!(run(script, "", LETTER).unwrap().filings[0].folder, "ijl");
}

#[test]
fn a_script_may_begin_with_a_byte_order_mark() {
    assert_eq!(run("\u{feff}discard;", "", LETTER), Ok(Outcome::default()));
}
