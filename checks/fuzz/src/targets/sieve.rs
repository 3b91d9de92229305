//! A Sieve script, and after a NUL the message that it runs on.

use candor_sieve::{Folder, Message, Script, ScriptName, SpamScale};

pub fn run(input: &[u8]) {
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let (source, content) = (
        parts.next().unwrap_or_default(),
        parts.next().unwrap_or_default(),
    );
    let lines = 1..=1 + memchr::memchr_iter(b'\n', source).count() as u32;
    let message = Message {
        flags: &[],
        sender: "bob@b.test",
        recipient: "ann+x@a.test",
        account: "ann@a.test",
        delimiters: "+",
        trace: b"Delivered-To: ann+x@a.test\r\n",
        content,
        bytes: content.len() as u64,
        spell_folder: None,
        personal_names: None,
        folders: &[Folder {
            name: "Junk".into(),
            uses: vec!["\\Junk"],
        }],
        namesakes: &[],
        aliases: Some(&[]),
        unix_seconds: 1_800_000_000,
        included: &[(
            ScriptName::Personal("self".into()),
            Script::compile(source, true).map(Into::into),
        )],
        duplicates: &["\0<1@b>".into()],
        spam_scale: Some(&SpamScale {
            header: "message-id".into(),
            max_score: 5.0,
        }),
    };
    match Script::compile(source, true).and_then(|script| script.run(&message, 1_000_000)) {
        Err(error) => assert!(lines.contains(&error.line), "{error}"),
        Ok(outcome) => {
            let is_odd = |it: char| it.is_ascii_control() || " <>".contains(it);
            assert!(!outcome.redirects.iter().any(|it| it.contains(is_odd)));
            for it in &outcome.notifications {
                assert!(!it.to.contains(is_odd));
                let header = it.message.split("\r\n\r\n").next().unwrap_or_default();
                assert!(!header.to_ascii_lowercase().contains("\nbcc:"));
            }
            let is_saved = outcome.keep.is_some() || !outcome.filings.is_empty();
            assert!(outcome.rejection.is_none() || !is_saved);
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let message = "From: B <b@b.test>\r\nTo: ann@a.test\r\nSubject: [l] =?utf-8?q?=C3=A9?=\r\nMessage-ID: <1@b>\r\n\
        Content-Type: multipart/mixed; boundary=b\r\n\r\np\r\n--b\r\nContent-Type: text/html\r\n\r\n<b>x</b>\r\n--b--\r\n";
    let scripts = [
        r#"require ["enotify", "variables"]; if header :matches "subject" "*" { set :encodeurl "s" "${1}"; }
           if allof (valid_notify_method "mailto:a@c.test", notify_method_capability "mailto:?to=a@c.test" "online" "maybe")
           { notify :from "É <a@a.test>" :importance "1" "mailto:a@c.test,b%40c.test?cc=c@c.test&subject=${s}&body=%0A"; }"#,
        r#"require ["regex", "variables", "body"]; if header :regex "subject" ["^\\[([[:alpha:]]+|x{2,3})] [^a-c]?\\b(.*)$"]
           { set :quoteregex "a" "${1}"; if body :regex "${a}|\\<p\\s" { discard; } }"#,
        r#"require ["date", "index", "relational", "spamtestplus", "duplicate"]; if anyof (date :index 1 :last :originalzone "date" "julian" "1",
           currentdate :zone "-0130" :value "ge" "iso8601" "2999", spamtest :percent "3", duplicate :seconds 9 :last) { stop; }"#,
        r#"require ["include", "variables", "ihave", "encoded-character"]; global "g"; set "global.h" "${hex:41}${unicode:e9}${g}";
           include :once "self"; include :optional :global "x"; if ihave "other" { other; } elsif ihave "copy" { return; } error "no";"#,
        r#"require ["fileinto", "variables", "mailbox"]; if header :matches "subject" "[*] ?*" {
           set :upperfirst :quotewildcard "a" "${1}é"; fileinto :create "L/${a}"; stop; } else { discard; }"#,
        r#"require ["body", "imap4flags"]; if anyof (body :content ["", "text/html"] :contains "y", body :raw "",
           not body :matches "*x") { addflag ["\\Seen a"]; } if hasflag "a" { removeflag "a"; keep :flags "b"; }"#,
        r#"require ["envelope", "subaddress", "relational", "copy", "comparator-i;ascii-numeric"]; /* c */
           if allof (envelope :detail "to" "x", size :under 1K, exists "to",
           address :count "ge" :comparator "i;ascii-numeric" "from" "1") { redirect :copy "c@c.test"; }"#,
        "require \"vacation\"; vacation :days 3 :from \"É <a@a.test>\" :addresses [\"x@y\"] text: # c\r\n..é\r\n.\r\n;",
        r#"require ["special-use", "fileinto", "reject", "mailbox"]; if mailboxexists "a" { reject "no"; }
           elsif specialuse_exists "Junk" "\\Junk" { fileinto :specialuse "\\Junk" "Spam"; }"#,
    ];
    Vec::from(scripts.map(|script| format!("{script}\0{message}").into_bytes()))
}
