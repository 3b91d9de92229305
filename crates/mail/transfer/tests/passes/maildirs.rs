//! What a Maildir may hold, and what makes a pass refuse it.

use std::fs;
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::PathBuf;

use candor_transfer::Excluded;

use super::*;

/// INBOX and Old, with a message each.
pub struct Maildir(tempfile::TempDir);

impl Maildir {
    pub fn new() -> Self {
        let maildir = Self(tempfile::tempdir().unwrap());
        maildir.put("cur/1.a:2,", b"one\n");
        maildir.put(".Old/cur/2.b:2,", b"two\n");
        maildir
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn put(&self, name: &str, content: &[u8]) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), content).unwrap();
    }

    fn deliver(&self, base: &str, unix_seconds: u64, content: &[u8]) {
        let name = format!("new/{base}");
        self.put(&name, content);
        let date = std::time::UNIX_EPOCH + std::time::Duration::from_secs(unix_seconds);
        let file = fs::File::open(self.path(&name)).unwrap();
        file.set_modified(date).unwrap();
    }

    pub fn source(&self) -> MaildirSource {
        MaildirSource::new(self.path(""))
    }

    async fn assert_refused(&self, target: &Store, why: &str) {
        let error = pass(&mut self.source(), target).await.unwrap_err();
        assert!(error.to_string().contains(why), "{error}");
    }
}

#[tokio::test]
async fn a_maildir_may_have_files_that_dovecot_has_not_seen_but_none_that_are_packed() {
    let directory = tempfile::tempdir().unwrap();
    let put = |name: &str, content: &[u8]| {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    };
    put(
        "dovecot-uidlist",
        b"3 V77 N2 Gab\n4 W9 :1.a\n6 :1.gone\n7 :unfinished",
    );
    put("dovecot-keywords", b"1 $Junk\n2 no)atom\n99 far\n");
    put("cur/1.a:2,Sbcz", b"a\nb\r\n");
    put("new/2.b", b"c\n");
    put("Work/2019/cur/3.c:2,", b"");
    let (mut source, target) = (MaildirSource::new(directory.path().into()), Store::new());
    assert_eq!(pass(&mut source, &target).await.unwrap().copied, 3);
    let [(_, inbox), (name, _)] = &target.listings().await[..] else {
        panic!("there are not two folders");
    };
    assert_eq!(
        (&name[..], inbox.uid_validity.0, inbox.uid_next.0),
        ("Work/2019", 77, 8)
    );
    let found = inbox
        .messages
        .iter()
        .map(|it| (it.uid.0, it.bytes, it.flags.keywords.concat()));
    assert_eq!(
        Vec::from_iter(found),
        [(4, 6, "$Junk".into()), (7, 3, "".into())]
    );

    // A new date alone is taken over, but another message under a known UID takes a fresh copy.
    for (content, seconds, copied) in [(b"c\n", 5, 0), (b"d\n", 6, 2)] {
        put("new/2.b", content);
        let file = std::fs::File::open(directory.path().join("new/2.b")).unwrap();
        let date = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
        file.set_modified(date).unwrap();
        let outcome = pass(&mut source, &target).await.unwrap();
        let found = compare(&mut source, &mut target.account(), &outcome, EXACT).await;
        assert_eq!(
            (outcome.copied, found.unwrap().differences.len()),
            (copied, 0)
        );
    }

    assert_ne!(target.listings().await[0].1.uid_validity.0, 77);

    put("new/4.d", b"\x1f\x8b\x08\0");
    let error = pass(&mut source, &target).await.unwrap_err();
    assert!(error.to_string().contains("compressed"), "{error}");
    put("dovecot-uidlist", b"3 V77 N2\n4 :a\n4 :b\n");
    let error = pass(&mut source, &target).await.unwrap_err();
    assert!(error.to_string().contains("line 3"), "{error}");
}

#[tokio::test]
async fn new_files_get_their_uids_in_dovecots_order() {
    let (maildir, target) = (Maildir::new(), Store::new());
    maildir.put("new/9.I3M5.mx", b"a");
    maildir.put("new/10.I2M90.mx", b"bb");
    maildir.put("new/10.I1M700.mx", b"ccc");
    pass(&mut maildir.source(), &target).await.unwrap();
    let inbox = target.listings().await.remove(0).1.messages;
    assert!(inbox.iter().map(|it| it.bytes).eq([5, 1, 2, 3]));
}

/// The two look the same. `b` comes before the first pass or after it, and the user deletes `a`.
#[tokio::test]
async fn a_uid_that_was_guessed_wrong_is_noticed_though_date_and_size_agree() {
    for is_late in [false, true] {
        let (maildir, target) = (Maildir::new(), Store::new());
        let deliver = |name: &str| {
            maildir.put(name, name.as_bytes());
            let file = fs::File::open(maildir.path(name)).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        };
        maildir.put("dovecot-uidlist", b"3 V7 N2\n1 :1.a\n");
        deliver("new/5.a");
        if !is_late {
            deliver("new/5.b");
        }
        pass(&mut maildir.source(), &target).await.unwrap();
        deliver("new/5.b");
        fs::remove_file(maildir.path("new/5.a")).unwrap();
        maildir.put("dovecot-uidlist", b"3 V7 N4\n1 :1.a\n2 :5.b\n");
        let outcome = pass(&mut maildir.source(), &target).await.unwrap();
        let found = compare(
            &mut maildir.source(),
            &mut target.account(),
            &outcome,
            EXACT,
        )
        .await;
        assert_eq!((outcome.copied, found.unwrap().differences.len()), (2, 0));
    }
}

/// `5.a` is late, and shifts the others. The user deletes `5.b`, whose date would have shown that.
#[tokio::test]
async fn a_uid_that_was_guessed_wrong_is_noticed_though_the_next_one_is_expunged() {
    let (maildir, target) = (Maildir::new(), Store::new());
    maildir.put("dovecot-uidlist", b"3 V7 N2\n1 :1.a\n");
    maildir.deliver("5.b", 5, b"b");
    maildir.deliver("6.c", 6, b"c");
    pass(&mut maildir.source(), &target).await.unwrap();
    maildir.deliver("5.a", 5, b"a");
    fs::remove_file(maildir.path("new/5.b")).unwrap();
    maildir.put("dovecot-uidlist", b"3 V7 N5\n1 :1.a\n2 :5.a\n4 :6.c\n");
    let outcome = pass(&mut maildir.source(), &target).await.unwrap();
    let (mut source, mut copy) = (maildir.source(), target.account());
    let found = compare(&mut source, &mut copy, &outcome, EXACT).await;
    assert_eq!(found.unwrap().differences.len(), 0);
}

/// One pass reads the file, and the other gets what IMAP makes of it.
#[tokio::test]
async fn a_message_is_the_same_though_imap_replaces_its_nul() {
    for [first, later] in [[0, 0x80], [0x80, 0]] {
        let (maildir, target) = (Maildir::new(), Store::new());
        maildir.deliver("5.a", 5, &[b'a', first]);
        pass(&mut maildir.source(), &target).await.unwrap();
        maildir.deliver("5.a", 5, &[b'a', later]);
        maildir.deliver("6.b", 6, b"b");
        let outcome = pass(&mut maildir.source(), &target).await.unwrap();
        assert_eq!(outcome.copied, 1);
    }
}

#[tokio::test]
async fn messages_that_look_alike_are_not_asked_for_one_by_one() {
    let (maildir, target) = (Maildir::new(), Store::new());
    for name in (100..300).map(|it| format!("{it}.a")) {
        maildir.deliver(&name, 0, name.as_bytes());
    }
    pass(&mut maildir.source(), &target).await.unwrap();
    target.calls.store(0, Relaxed);
    pass(&mut maildir.source(), &target).await.unwrap();
    assert!(target.calls.load(Relaxed) < 50, "{:?}", target.calls);
}

/// Passes over a server, and then over its files. Returns the folders as that leaves them.
async fn server_and_then_files(server: &Store) -> (Outcome, Vec<(String, Listing)>) {
    let (directory, target) = (tempfile::tempdir().unwrap(), Store::new());
    let path = directory.path().join("Maildir");
    pass(&mut server.account(), &target).await.unwrap();
    (export(&mut server.account(), &path, &Progress::default()).await).unwrap();
    let mut files = MaildirSource::new(path);
    let outcome = pass(&mut files, &target).await.unwrap();
    let found = compare(
        &mut files,
        &mut target.account(),
        &outcome,
        Strictness::default(),
    )
    .await;
    assert!(found.unwrap().differences.is_empty());
    assert_eq!(pass(&mut files, &target).await.unwrap().updated, 0);
    (outcome, target.listings().await)
}

#[tokio::test]
async fn keywords_that_a_maildir_cannot_name_are_reported_and_not_removed() {
    for count in [25, 30] {
        let server = Store::new();
        (0..count).for_each(|it| server.append(INBOX, 0, vec![format!("k{it}")]));
        let (outcome, folders) = server_and_then_files(&server).await;
        let kinds = Vec::from_iter(outcome.left_out.iter().map(|it| it.kind));
        assert_eq!(kinds, vec![candor_transfer::Omitted::Content; count / 26]);
        assert!((folders[0].1.messages.iter()).all(|it| it.flags.keywords.len() == 1));
    }
}

#[tokio::test]
async fn a_pass_over_the_files_raises_the_modseqs_that_came_from_their_server() {
    let server = Store::new();
    server.append(INBOX, 0, Vec::new());
    let (name, uses) = ("Empty".into(), Uses::NONE);
    server.change(Change::CreateFolder { name, uses });
    for (_, folder) in server_and_then_files(&server).await.1 {
        assert!(folder.highest_modseq >= Some(ModSeq(1 << 40)));
        assert!(folder.messages.iter().all(|it| it.modseq.0 >= 1 << 40));
    }
}

#[tokio::test]
async fn so_it_does_if_those_were_nearly_as_high_as_its_own_but_only_once() {
    let (server, target) = (Store::new(), Store::new());
    server.append(INBOX, 0, Vec::new());
    let directory = tempfile::tempdir().unwrap();
    let (path, progress) = (directory.path().join("Maildir"), &Progress::default());
    (export(&mut server.account(), &path, progress).await).unwrap();
    pass(&mut server.account(), &target).await.unwrap();
    let servers = target.listings().await[0].1.messages[0].modseq.0;
    for (first_modseq, updated) in [(servers + 1, 1), (servers + 100, 0)] {
        let pass = MigrationPass {
            may_replace: false,
            may_delete: false,
            is_vouched_for: false,
            renumbers_high_validities: false,
            asks_pop3: false,
            first_modseq: ModSeq(first_modseq),
            progress,
        };
        let (mut files, account) = (MaildirSource::new(path.clone()), target.account());
        assert_eq!(
            pass.run(&mut files, &account).await.unwrap().updated,
            updated
        );
    }
}

#[tokio::test]
async fn no_link_leads_out_of_a_maildir() {
    let other = Maildir::new();
    for (link, target) in [
        ("cur/3.c:2,", "cur/1.a:2,"),
        ("new", "cur"),
        (".Other", ".Old"),
        ("subscriptions", "cur/1.a:2,"),
    ] {
        let own = Maildir::new();
        symlink(other.path(target), own.path(link)).unwrap();
        if matches!(link, "new" | "subscriptions") {
            own.assert_refused(&Store::new(), "symbolic link").await;
            continue;
        }
        let outcome = pass(&mut own.source(), &Store::new()).await.unwrap();
        let mut lacking = outcome
            .left_out
            .iter()
            .filter(|it| it.kind == candor_transfer::Omitted::Content);
        assert!(lacking.any(|it| it.what.contains("symbolic link")));
        assert_eq!(outcome.copied, 2, "only its own");
    }

    let own = Maildir::new();
    symlink(other.path("cur/1.a:2,"), own.path(".dovecot.sieve")).unwrap();
    pass(&mut own.source(), &Store::new()).await.unwrap();
    symlink(other.path(""), own.path("tmp")).unwrap();
    let mut linked = MaildirSource::new(own.path("tmp"));
    linked.survey().await.expect("the operator's own link");
    // Only root can give a file away.
    if lchown(own.path("tmp"), Some(65534), None).is_ok() {
        linked.survey().await.expect_err("a user's link");
        let file = own.path("cur/1.a:2,");
        lchown(&file, Some(65534), None).unwrap();
        fs::set_permissions(file, fs::Permissions::from_mode(0o600)).unwrap();
        own.assert_refused(&Store::new(), "another user").await;
    }
}

#[tokio::test]
async fn a_folder_whose_volume_is_away_stays_here() {
    let (maildir, target) = (Maildir::new(), Store::new());
    pass(&mut maildir.source(), &target).await.unwrap();
    let before = target.listings().await;
    fs::remove_dir_all(maildir.path(".Old/cur")).unwrap();
    let outcome = pass(&mut maildir.source(), &target).await.unwrap();
    assert!(
        outcome
            .left_out
            .iter()
            .any(|it| it.what.contains("neither cur"))
    );
    fs::remove_dir(maildir.path(".Old")).unwrap();
    symlink(maildir.path("unmounted"), maildir.path(".Old")).unwrap();
    let outcome = pass(&mut maildir.source(), &target).await.unwrap();
    assert!(
        outcome
            .left_out
            .iter()
            .any(|it| it.kind == candor_transfer::Omitted::Content && it.what.contains(".Old"))
    );
    assert_eq!(target.listings().await, before);
}

#[tokio::test]
async fn the_folders_under_a_volume_that_is_away_stay_too() {
    let (maildir, target) = (Maildir::new(), Store::new());
    maildir.put("Archive/2019/cur/3.c:2,", b"three\n");
    pass(&mut maildir.source(), &target).await.unwrap();
    let before = target.listings().await;
    fs::remove_dir_all(maildir.path("Archive/2019")).unwrap();
    pass(&mut maildir.source(), &target).await.unwrap();
    assert_eq!(target.listings().await, before);
}

#[tokio::test]
async fn files_that_would_arrive_wrong_or_not_at_all_are_refused() {
    for (name, content, why) in [
        ("cur/1.a:2,S", "other\n", "same base name"),
        ("cur/3.c:2,a", "three\n", "no dovecot-keywords"),
        ("cur/3.c:2,", "BZh61AY&SY", "compressed"),
        ("cur/3.c,S=9:2,", "three\n", "cut off"),
        ("cur/3.c,W=9:2,", "three\n", "cut off"),
    ] {
        let maildir = Maildir::new();
        maildir.put(name, content.as_bytes());
        maildir.assert_refused(&Store::new(), why).await;
        let mut source = maildir.source();
        source.has_inexact_sizes = true;
        let outcome = pass(&mut source, &Store::new()).await;
        assert_eq!(outcome.is_ok(), why == "cut off");
    }
}

#[tokio::test]
async fn an_excluded_folder_stays_as_an_earlier_pass_left_it() {
    let (maildir, target) = (Maildir::new(), Store::new());
    maildir.put("subscriptions", b"Old\n");
    pass(&mut maildir.source(), &target).await.unwrap();
    let before = target.listings().await;
    for name in ["Old", ".Old"] {
        let mut source = maildir.source();
        source.excluded = Excluded(vec![name.into()]);
        pass(&mut source, &target).await.unwrap();
        assert_eq!(target.listings().await, before);
        let survey = target.account().survey().await.unwrap();
        assert!(survey.subscriptions.contains("Old"));
    }
}

#[tokio::test]
async fn an_export_spells_names_as_dovecots_plugin_does() {
    let (source, directory) = (Store::new(), tempfile::tempdir().unwrap());
    for name in ["~Old/~x~", "R\\D"] {
        let (name, uses) = (name.into(), Uses::NONE);
        source.change(Change::CreateFolder { name, uses });
    }
    let (root, progress) = (directory.path().join("m"), Progress::default());
    export(&mut source.account(), &root, &progress)
        .await
        .unwrap();
    for name in [r".\7eOld.\7ex~", r".R\5cD"] {
        assert!(root.join(name).is_dir(), "{name}");
    }
}

#[tokio::test]
async fn an_export_shortens_names_that_no_directory_can_have_and_says_so() {
    let (source, directory) = (Store::new(), tempfile::tempdir().unwrap());
    for end in ["a", "b"] {
        let (name, uses) = ("я".repeat(100) + end, Uses::NONE);
        source.change(Change::CreateFolder { name, uses });
    }
    let (root, progress) = (directory.path().join("m"), Progress::default());
    let outcome = export(&mut source.account(), &root, &progress).await;
    assert_eq!(outcome.unwrap().left_out.len(), 2);
    let survey = MaildirSource::new(root).survey().await.unwrap();
    let shortened = survey.folders.iter().filter(|it| it.name.starts_with('я'));
    assert_eq!(shortened.count(), 2);
}

#[tokio::test]
async fn a_file_keeps_its_uid_though_its_line_has_no_end_or_spaces_after_the_name() {
    for end in ["\n", "", "  \n", " \t"] {
        let (maildir, target) = (Maildir::new(), Store::new());
        maildir.deliver("5.b ", 5, b"its name ends in a space");
        maildir.deliver("6.c", 6, b"c");
        let list = format!("3 V7 N2\n3 :5.b \n8 :1.a{end}");
        maildir.put("dovecot-uidlist", list.as_bytes());
        pass(&mut maildir.source(), &target).await.unwrap();
        let inbox = target.listings().await.remove(0).1.messages;
        let found = Vec::from_iter(inbox.iter().map(|it| (it.uid.0, it.bytes)));
        assert_eq!(found, [(3, 24), (8, 5), (9, 1)], "{end:?}");
    }
}

#[tokio::test]
async fn a_message_that_has_become_a_link_stays_here() {
    let (maildir, target) = (Maildir::new(), Store::new());
    maildir.put("cur/3.c:2,", b"three\n");
    pass(&mut maildir.source(), &target).await.unwrap();
    let before = target.listings().await;
    fs::rename(maildir.path("cur/3.c:2,"), maildir.path("cold")).unwrap();
    symlink(maildir.path("cold"), maildir.path("cur/3.c:2,")).unwrap();
    pass(&mut maildir.source(), &target).await.unwrap();
    assert_eq!(target.listings().await, before);
}

#[tokio::test]
async fn either_of_two_namesakes_stays_here_while_it_cannot_be_read() {
    for away in [".a&AAk-b", ".a_b"] {
        let (maildir, target) = (Maildir::new(), Store::new());
        for (name, list) in [(".a&AAk-b", b"3 V70 N1\n"), (".a_b", b"3 V80 N1\n")] {
            maildir.put(&format!("{name}/dovecot-uidlist"), list);
            maildir.put(&format!("{name}/cur/3.c:2,"), list);
        }
        pass(&mut maildir.source(), &target).await.unwrap();
        let before = target.listings().await;
        fs::remove_dir_all(maildir.path(away).join("cur")).unwrap();
        let outcome = pass(&mut maildir.source(), &target).await;
        assert_eq!(target.listings().await, before, "{away}");
        assert_eq!(outcome.is_err(), away == ".a_b");
    }
}
