use proptest::prelude::*;

use super::*;

#[test]
fn quotas_are_read_in_dovecots_units() {
    let text = "# users\n\nann:x\r\n\
        b@b.test:x:1:1::/home/b::userdb_mail=maildir:~ userdb_quota_rule=*:storage=100\n\
        c:x::::::userdb_quota_rule=*:messages=9:bytes=2G userdb_quota_rule2=Trash:storage=+1M\n\
        d:x::::::userdb_quota_storage_size=5M\n\
        e:x::::::userdb_quota_rule=*:storage=0";
    let defaults = Defaults {
        scheme: Some("PLAIN".into()),
        domain: Some("a.test".into()),
    };
    let text = Text::decode(text.as_bytes());
    let file = PasswdFile::parse(&text, &defaults);
    assert_eq!(file.bad_lines, []);
    let found = Vec::from_iter(
        file.entries
            .iter()
            .map(|it| (it.address.as_str(), it.quota_bytes)),
    );
    let expected = [
        ("ann@a.test", None),
        ("b@b.test", Some(100 << 10)),
        ("c@a.test", Some(2 << 30)),
        ("d@a.test", Some(5 << 20)),
        ("e@a.test", None),
    ];
    assert_eq!(found, expected);
    assert_eq!(
        file.ignored,
        ["messages", "userdb_mail", "userdb_quota_rule2"].into()
    );
}

#[test]
fn every_bad_line_is_named() {
    let text = b"a@x:{PLAIN}p\nA@x:{PLAIN}q\nb:{PLAIN}p\nc@x:\nd@x:{PLAIN}\xe9\n\
        e@x:{PLAIN}p::::::nologin=y\n\
        f@x:{PLAIN}p::::::userdb_quota_rule=*:storage=99999999T\n\
        g@x:{PLAIN}p:::::userdb_quota_rule=*:storage=1G\n";
    let text = Text::decode(text);
    let file = PasswdFile::parse(&text, &Defaults::default());
    let problems = [
        Problem::Repeated,
        BadAddress.into(),
        BadPassword::Malformed.into(),
        Flaw::Encoding.into(),
        Problem::Restricted("nologin"),
        Problem::Quota,
        Problem::Quota,
    ];
    let expected = (2..)
        .zip(problems)
        .map(|(number, problem)| BadLine { number, problem });
    assert_eq!(file.bad_lines, Vec::from_iter(expected));
    assert_eq!(file.entries.len(), 1);
}

#[test]
fn a_restriction_with_a_suffix_is_still_a_restriction() {
    let text = b"a@x:{PLAIN}p::::::allow_nets:protected=10.0.0.0/8";
    let text = Text::decode(text);
    let file = PasswdFile::parse(&text, &Defaults::default());
    let problems = Vec::from_iter(file.bad_lines.into_iter().map(|it| it.problem));
    assert_eq!(problems, [Problem::Restricted("allow_nets")]);
}

#[test]
fn two_lines_that_have_run_together_are_refused() {
    for (between, user) in [("", "b@x"), (" ", "b"), ("\t", "b@x")] {
        let text = format!("a@x:{{PLAIN}}p::::::{between}{user}:{{PLAIN}}secret::::::");
        let text = Text::decode(text.as_bytes());
        let file = PasswdFile::parse(&text, &Defaults::default());
        assert_eq!(file.bad_lines[0].problem, Problem::ExtraField);
        assert!(file.entries.is_empty() && file.ignored.is_empty());
    }
}

#[test]
fn a_unit_that_a_space_has_cut_off_makes_a_bad_line() {
    for quota in [
        "userdb_quota_rule=*:storage=1 G",
        "userdb_quota_storage_size=10 MB",
    ] {
        let line = format!("a@x:{{PLAIN}}p::::::{quota}");
        let text = Text::decode(line.as_bytes());
        let file = PasswdFile::parse(&text, &Defaults::default());
        assert_eq!(file.bad_lines[0].problem, Problem::Quota);
    }
}

const LINE: &str = r"[a-cé]{1,3}(@[xÉ])?:(\{(PLAIN|SHA|é)(\.B64)?\})?hunter22(:{6}|:{0,8})(( |:|=|\*:|é|[0-9]{1,21}|[kGB]|storage=|bytes=|nologin|userdb_quota_rule=\*:|userdb_quota_storage_size=)){0,8}\r?";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_line_is_taken_or_named_and_no_complaint_shows_its_password(
        lines in prop::collection::vec(LINE, 0..8),
        scheme in prop::option::of("PLAIN|CRYPT|[{}.é]{0,3}"),
        domain in prop::option::of("[x@é]{0,2}"),
    ) {
        let text = lines.join("\n");
        let text = Text::decode(text.as_bytes());
        let file = PasswdFile::parse(&text, &Defaults { scheme, domain });
        prop_assert_eq!(file.entries.len() + file.bad_lines.len(), lines.len());
        for complaint in file.bad_lines.iter().map(ToString::to_string) {
            prop_assert!(!complaint.contains("hunter22"));
        }
        prop_assert!(file.ignored.iter().all(|name| !name.contains("hunter22")));
    }
}
