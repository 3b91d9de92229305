//! A pass accounts for every file and directory of a Maildir, or refuses it.

use std::fs;

use candor_transfer::{Excluded, Omitted, Survey};

use super::*;

const LIST: &str = "3 V70 N1\n";

/// A name that ends in a slash is an empty directory. Each file has the text of a list of UIDs.
async fn survey_of(entries: &[&str], excluded: &[&str]) -> candor_transfer::Result<Survey> {
    let root = tempfile::tempdir().unwrap();
    for entry in entries {
        let (entry, text) = entry.split_once('=').unwrap_or((entry, LIST));
        let (directory, file) = entry.rsplit_once('/').unwrap_or(("", entry));
        fs::create_dir_all(root.path().join(directory)).unwrap();
        if !file.is_empty() {
            fs::write(root.path().join(entry), text).unwrap();
        }
    }
    let mut source = MaildirSource::new(root.path().into());
    source.excluded = Excluded(excluded.iter().map(|&it| it.into()).collect());
    source.survey().await
}

fn gravest(survey: &Survey) -> Option<Omitted> {
    survey.left_out.iter().map(|it| it.kind).max()
}

#[tokio::test]
async fn a_file_or_directory_that_is_not_understood_is_named_until_it_is_excluded() {
    for (entry, named, excluded) in [
        ("Sent.mbox", "Sent.mbox", "Sent.mbox"),
        ("subs", "subs", "subs"),
        ("courier-invoices", "courier-invoices", "courier-invoices"),
        ("courier/1.a", "courier/1.a", "courier"),
        ("temp.2019", "temp.2019", "temp.2019"),
        (".Old/notes", ".Old/notes", "notes"),
        (".Old/saved/1.a", ".Old/saved/1.a", ".Old/saved"),
        ("cur/2019/1.a", "cur/2019", "cur/2019"),
        ("new/Mails/cur/1.a", "new/Mails", "new/Mails"),
        (".Old/tmp/Mails/cur/1.a", ".Old/tmp/Mails", ".Old/tmp/Mails"),
    ] {
        let entries = ["cur/1.a", ".Old/cur/2.b", ".Old/maildirfolder=", entry];
        let survey = survey_of(&entries, &[]).await.unwrap();
        assert_eq!(gravest(&survey), Some(Omitted::Content), "{entry}");
        assert!(survey.left_out.iter().all(|it| it.what.contains(named)));
        let survey = survey_of(&entries, &[excluded]).await.unwrap();
        assert_eq!(gravest(&survey), Some(Omitted::Unwanted), "{entry}");
        assert_eq!(survey.folders.len(), 2);
    }
}

#[tokio::test]
async fn what_servers_keep_for_themselves_is_not_reported() {
    let entries = [
        "cur/1.a",
        "tmp/2.b",
        "empty=",
        "maildirsize",
        "dovecot.index.cache",
        "dovecot-uidlist.lock",
        ".dovecot.lda-dupes",
        "courierimapkeywords/:list",
        "courierimaphieracl/",
        ".dovecot.lda-dupes.locks/",
        "temp.host.4711.0a1b2c3d",
        "xapian-indexes/db/iamglass",
        "sieve/tmp/",
        "sieve/main.sieve",
        "..DOVECOT-TrasH/cur/3.c",
    ];
    assert_eq!(gravest(&survey_of(&entries, &[]).await.unwrap()), None);
}

#[tokio::test]
async fn an_empty_cur_at_the_top_is_not_taken_for_an_inbox_that_is_elsewhere() {
    let entries = ["cur/", "Inbox/cur/1.a", "Inbox/dovecot-uidlist"];
    let survey = survey_of(&entries, &[]).await.unwrap();
    let folders = survey
        .folders
        .iter()
        .map(|it| (&*it.name, &*it.source_name));
    assert_eq!(Vec::from_iter(folders), [(INBOX, "Inbox")]);
    assert_eq!(gravest(&survey), None);

    let entries = ["cur/", ".Sent/cur/1.a", ".Sent/dovecot-uidlist"];
    let survey = survey_of(&entries, &[]).await.unwrap();
    assert_eq!(gravest(&survey), Some(Omitted::Content));
}

#[tokio::test]
async fn folders_that_all_keep_their_mail_a_level_down_are_refused_or_doubted() {
    let work = ["Work/Mails/cur/1.a", "Work/Mails/dovecot-uidlist"];
    let entries = [&work[..], &["cur/", "INBOX/Mails/cur/2.b"]].concat();
    let error = survey_of(&entries, &[]).await.unwrap_err();
    assert!(error.to_string().contains("DIRNAME="), "{error}");
    for (subscriptions, expected) in [("Work", Some(Omitted::Identity)), ("Work/Mails", None)] {
        let subscriptions = format!("subscriptions={subscriptions}\n");
        let entries = [&work[..], &["cur/2.b", &subscriptions]].concat();
        assert_eq!(gravest(&survey_of(&entries, &[]).await.unwrap()), expected);
    }
}

#[tokio::test]
async fn a_name_that_another_setting_would_read_otherwise_is_doubted() {
    for (inbox, folder, is_doubted) in [
        ("cur/1.a", ".a%2eb/cur/2.b", true),
        ("cur/1.a", ".a^5eb/cur/2.b", true),
        ("cur/1.a", ".100%/cur/2.b", false),
        ("cur/1.a", ".Classe-2e/cur/2.b", false),
        ("INBOX/cur/1.a", "a.b/cur/2.b", true),
        ("cur/1.a", "a.b/cur/2.b", false),
    ] {
        let survey = survey_of(&[inbox, folder], &[]).await.unwrap();
        let expected = is_doubted.then_some(Omitted::Identity);
        assert_eq!(gravest(&survey), expected, "{folder}");
    }
}
