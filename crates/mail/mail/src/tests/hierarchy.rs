//! Deleting, renaming, subscribing and listing.

use candor_store::MAX_JOB_PAGES;
use candor_tree::{KeyRange, Progress};

use super::support::*;
use crate::folder::names::{MAX_LIST_BYTES, MAX_NAMES};
use crate::job::Stop;
use crate::job::meter::Meter;
use crate::request;
use crate::*;

fn with_folders(names: &[&str]) -> (Lone, FolderId) {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    for name in names {
        lone.must(ANN, create_folder(name));
    }
    (lone, inbox)
}

fn subscribe(name: &str) -> Change {
    Change::Subscribe { name: name.into() }
}

fn usage(lone: &mut Lone) -> (u64, u64) {
    match lone.ask(ANN, Query::Usage) {
        Ok(Answer::Usage {
            messages, bytes, ..
        }) => (messages, bytes),
        other => panic!("{other:?}"),
    }
}

fn is_invalid(result: Result<Answer, Refusal>) -> bool {
    matches!(result, Err(Refusal::Invalid(_)))
}

#[test]
fn a_deleted_parent_leaves_its_children_and_goes_with_the_last() {
    let (mut lone, _) = with_folders(&["a/b", "a b"]);
    lone.must(ANN, delete_folder("a"));
    lone.must(ANN, create_folder("a/c"));
    assert_eq!(lone.folder_names(), [INBOX, "a/b", "a/c", "a b"]);
    let again = |lone: &mut Lone| lone.change(ANN, delete_folder("a"));
    assert_eq!(again(&mut lone), Err(Refusal::OnlyParent));
    lone.must(ANN, delete_folder("a/b"));
    lone.must(ANN, delete_folder("a/c"));
    assert_eq!(again(&mut lone), Err(Refusal::NoSuchFolder));
    assert!(is_invalid(lone.change(ANN, delete_folder("inbox"))));
}

#[test]
fn deleting_frees_the_quota_and_all_but_the_bodies_that_have_copies() {
    let (mut lone, inbox) = with_folders(&["old"]);
    let old = lone.open(ANN, "old");
    lone.must(ANN, upload(0));
    lone.must(ANN, append_uploaded(1));
    for size in [100_000, 200_000] {
        let flags = flags(0, &[&"k".repeat(10_000)]);
        let new = message(size);
        lone.must(ANN, append(NewMessage { flags, ..new }));
    }
    lone.must(ANN, copy(inbox, set(1..=2), "old", true));
    lone.must(ANN, copy(inbox, set(3..=3), "old", false));
    let deleted = lone.must(ANN, delete_folder("old"));
    assert_eq!(deleted, Answer::FolderDeleted(old.folder.id));
    assert_eq!(lone.news(ANN, old.watch), News::FolderGone);
    assert_eq!(usage(&mut lone), (1, 200_000));
    lone.tidy();
    assert!(lone.content(ANN, inbox, 3, 0) == text(0, 200_000));
    lone.expunge(ANN, inbox, set(EVERY));
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn a_deleted_folder_leaves_only_the_key_of_its_uidvalidity() {
    let (mut lone, inbox) = with_folders(&[]);
    lone.fill(inbox, 3);
    let tree = lone.tree(ANN).unwrap();
    let all_keys = |lone: &mut Lone| {
        let keys = lone
            .read(|pages| crate::schema::records::keys(pages, tree, KeyRange::all(), usize::MAX));
        keys.unwrap()
    };
    // The first deletion makes the records of the account's past, and of that name's.
    lone.must(ANN, create_folder("new"));
    lone.must(ANN, copy(inbox, set(EVERY), "new", false));
    lone.must(ANN, delete_folder("new"));
    let mut expected = all_keys(&mut lone);
    lone.must(ANN, create_folder("new"));
    lone.must(ANN, copy(inbox, set(EVERY), "new", false));
    let new = lone.open(ANN, "new").folder.id;
    lone.expunge(ANN, new, set(1..=1));
    let marks = flags(Flags::DELETED, &["word"]);
    lone.must(ANN, store(new, set(2..=2), FlagEdit::Add, marks));
    lone.must(ANN, delete_folder("new"));
    expected.push([&[crate::schema::keys::VALIDITIES], &new.0.to_be_bytes()[..]].concat());
    expected.sort();
    assert_eq!(all_keys(&mut lone), expected);
}

#[test]
fn a_name_that_is_used_again_has_another_uid_validity() {
    let (mut lone, _) = with_folders(&["b", "a"]);
    let mut seen = Vec::new();
    for changes in [
        vec![],
        vec![delete_folder("a"), create_folder("a")],
        vec![rename("a", "c"), create_folder("a")],
        vec![delete_folder("a"), rename("b", "a")],
        vec![delete_folder("a"), rename(INBOX, "a")],
        vec![delete_folder("a"), rename("c", "a/c")],
    ] {
        for change in changes {
            lone.must(ANN, change);
            lone.restart(CACHE_BYTES);
            lone.unix_seconds -= 1;
        }
        let validity = lone.open(ANN, "a").folder.uid_validity;
        assert!(!seen.contains(&validity));
        seen.push(validity);
    }
}

#[test]
fn renaming_takes_the_children_and_the_watchers_along() {
    let (mut lone, inbox) = with_folders(&["a/b/c", "a b", "ab"]);
    lone.fill(inbox, 2);
    let before = lone.open(ANN, "a/b");
    lone.must(ANN, subscribe("a/b"));
    lone.must(ANN, rename("a", "x/y"));
    let expected = [INBOX, "a b", "ab", "x", "x/y", "x/y/b", "x/y/b/c"];
    assert_eq!(lone.folder_names(), expected);
    assert_eq!(lone.open(ANN, "x/y/b").watch, before.watch);
    lone.must(ANN, copy(inbox, set(EVERY), "x/y/b", false));
    assert_eq!(lone.changes(ANN, before.watch).added, set(1..=2));
    let subscribed = lone.names(ANN).into_iter().filter(|it| it.is_subscribed);
    assert!(subscribed.map(|it| it.name).eq(["a/b"]));

    lone.must(ANN, delete_folder("x/y"));
    lone.must(ANN, rename("x/y", "z"));
    assert_eq!(lone.folder_names()[3..], ["x", "z/b", "z/b/c"]);
}

#[test]
fn a_rename_that_is_refused_changes_nothing() {
    let long = format!("a/{}", "n".repeat(MAX_NAME_BYTES - 2));
    let deep = ["d"; MAX_LEVELS].join("/");
    let (mut lone, _) = with_folders(&[&long, &deep, "p/q"]);
    lone.must(ANN, delete_folder("p"));
    let before = lone.names(ANN);
    let mut attempt = |from, to| lone.change(ANN, rename(from, to));
    assert_eq!(attempt("missing", "b"), Err(Refusal::NoSuchFolder));
    for taken in ["a", "d", "p", "Inbox"] {
        assert_eq!(attempt("a", taken), Err(Refusal::FolderExists));
        assert_eq!(attempt(INBOX, taken), Err(Refusal::FolderExists));
    }
    for bad in ["a/b", "", "b//c", "b\0"] {
        assert!(is_invalid(attempt("a", bad)), "{bad}");
    }
    assert!(is_over_limit(attempt("a", "aa")));
    assert!(is_over_limit(attempt("d", "e/d")));
    assert_eq!(attempt("p\0q", "b"), Err(Refusal::NoSuchFolder));
    assert_eq!(lone.names(ANN), before);
}

#[test]
fn renaming_inbox_moves_only_its_messages() {
    let (mut lone, inbox) = with_folders(&["INBOX/child"]);
    lone.fill(inbox, 3000);
    lone.must(ANN, Change::SetQuota { bytes: Some(1) });
    let before = lone.open(ANN, INBOX);
    assert_eq!(lone.must(ANN, rename("inbox", "INBOX/old")), Answer::Done);
    assert_eq!(lone.folder_names(), [INBOX, "INBOX/child", "INBOX/old"]);
    let after = lone.open(ANN, INBOX).folder;
    assert_eq!(
        (after.id, after.uid_next, after.messages),
        (inbox, Uid(3001), 0)
    );
    let expunged = lone.changes(ANN, before.watch).expunged;
    assert_eq!(expunged, Expunged::These(before.uids));
    assert_eq!(lone.open(ANN, "INBOX/old").uids, set(1..=3000));

    lone.must(BOB, rename(INBOX, "empty"));
    assert_eq!(lone.open(BOB, "empty").folder.messages, 0);
}

#[test]
fn a_folder_that_goes_amid_an_upload_or_a_long_copy_loses_nothing_else() {
    let (mut lone, inbox) = with_folders(&["old"]);
    lone.fill(inbox, 3000);
    lone.must(ANN, upload(0));
    let long = Operation::Change(copy(inbox, set(EVERY), "old", false));
    let mut call = lone.new_call(ANN, long);
    call.id.run += 1;
    assert_eq!(lone.attempt(&call).unwrap(), None);
    let delete = lone.new_call(ANN, Operation::Change(delete_folder("old")));
    assert!(matches!(lone.attempt(&delete), Err(Stop::Unfinished)));
    lone.call(&delete).unwrap();
    let copied = lone.call(&call).unwrap().answer;
    assert!(matches!(copied, Answer::Copied { source, .. } if source.len() == 3000));
    assert_eq!(usage(&mut lone), (3000, 30_000));

    let mut finish = append_uploaded(1);
    if let Change::Append { folder, .. } = &mut finish {
        *folder = "old".into();
    }
    assert_eq!(lone.change(ANN, finish.clone()), Err(Refusal::NoSuchFolder));
    lone.must(ANN, create_folder("old"));
    lone.must(ANN, finish);
    assert_eq!(usage(&mut lone).0, 3001);
}

#[test]
fn a_quarantined_mailbox_keeps_its_folders() {
    let (mut lone, _) = with_folders(&["a"]);
    for change in [delete_folder("a"), rename("a", "b"), subscribe("a")] {
        let call = lone.new_call(ANN, Operation::Change(change.clone()));
        let now = lone.time();
        let result =
            lone.write(|pages| request::change(pages, &call, &change, now, Stride::USUAL, true));
        assert!(matches!(result, Err(Stop::Refused(Refusal::Unavailable))));
    }
}

#[test]
fn every_spelling_of_a_name_means_the_same_folder() {
    let (mut lone, _) = with_folders(&["cafe\u{301}"]);
    assert_eq!(lone.folder_names(), [INBOX, "caf\u{e9}"]);
    let again = lone.change(ANN, create_folder("caf\u{e9}"));
    assert_eq!(again, Err(Refusal::FolderExists));
    lone.must(ANN, delete_folder("cafe\u{301}"));
    assert!(is_invalid(lone.change(ANN, create_folder("\u{feff}a"))));
}

#[test]
fn the_oldest_usual_name_has_a_use_until_a_folder_is_created_for_it() {
    let (mut lone, _) = with_folders(&["sent items", "Sent", "a/Trash", "Spam"]);
    let uses = |lone: &mut Lone| {
        let special = lone.names(ANN).into_iter();
        let special = special.filter(|it| it.uses != Uses::NONE);
        special.map(|it| (it.name, it.uses)).collect::<Vec<_>>()
    };
    let sent = ("sent items".into(), Uses::SENT);
    assert_eq!(uses(&mut lone), [("Spam".into(), Uses::JUNK), sent]);
    let (name, both) = ("b".into(), Uses::SENT.with(Uses::JUNK));
    lone.must(ANN, Change::CreateFolder { name, uses: both });
    lone.must(ANN, rename("b", "Drafts"));
    assert_eq!(uses(&mut lone), [("Drafts".into(), both)]);
}

#[test]
fn names_are_limited_in_bytes_and_a_rename_counts() {
    let (mut lone, _) = with_folders(&["p"]);
    let name = |number: u64| format!("p/{number:0498}");
    let count = MAX_LIST_BYTES / 500;
    for number in 0..count {
        lone.must(ANN, create_folder(&name(number)));
        lone.must(ANN, subscribe(&name(number)));
    }
    lone.must(ANN, subscribe(&name(0)));
    assert!(is_over_limit(lone.change(ANN, subscribe(&name(count)))));
    assert!(is_over_limit(lone.change(ANN, create_folder(&name(count)))));
    assert!(is_over_limit(lone.change(ANN, rename("p", "pp"))));
    for number in 0..2 {
        lone.must(ANN, delete_folder(&name(number)));
    }
    lone.must(ANN, rename("p", "pp"));
    for _ in 0..2 {
        lone.must(ANN, Change::Unsubscribe { name: name(0) });
    }
    lone.must(ANN, subscribe(&name(count)));
    assert!(is_over_limit(lone.change(ANN, subscribe(&name(0)))));
}

#[test]
fn the_most_names_are_renamed_in_steps_and_listed_by_one_small_job() {
    let (mut lone, _) = with_folders(&["p"]);
    let name = |parent: &str, number: u64| format!("{parent}/{:050}", number * 7919 % 10_007);
    for number in 0..MAX_NAMES {
        lone.must(ANN, subscribe(&name("s", number)));
        let created = lone.change(ANN, create_folder(&name("p", number)));
        assert_eq!(created.is_ok(), number < MAX_NAMES - 2);
    }
    assert!(is_over_limit(lone.change(ANN, subscribe("x"))));
    assert!(is_over_limit(lone.change(ANN, rename("p", "x/p"))));

    let call = lone.new_call(ANN, Operation::Change(rename("p", "q")));
    assert_eq!(lone.attempt(&call).unwrap(), None);
    assert_eq!(lone.resume(ANN), Progress::More);
    lone.restart(64 << 10);
    let listing = lone.new_call(ANN, Operation::Query(ALL_NAMES));
    assert!(matches!(lone.attempt(&listing), Err(Stop::Unfinished)));
    let names = lone.folder_names();
    assert_eq!(names.len() as u64, MAX_NAMES);
    assert!(names[1..].iter().all(|name| name.starts_with('q')));
    assert_eq!(lone.call(&call).unwrap().answer, Answer::Done);

    let cost = lone.read(|pages| {
        let meter = &mut Meter::new(pages);
        let reply = request::query(
            meter,
            &listing.request,
            &ALL_NAMES,
            Default::default(),
            0,
            false,
        )?;
        Ok((meter.touched_and_written().0, reply))
    });
    let (pages, reply) = cost.unwrap();
    assert!(pages <= MAX_JOB_PAGES / 8, "{pages}");
    assert!(postcard::to_stdvec(&reply).unwrap().len() < PIECE_BYTES / 8 * 9);
}

#[test]
fn a_usual_name_gives_no_use_once_it_is_told_to_have_none() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let (name, uses) = (|| "Spam".to_owned(), Uses::NONE);
    lone.must(ANN, Change::CreateFolder { name: name(), uses });
    let answer = lone.change(ANN, Change::SetUses { name: name(), uses });
    assert_eq!(
        (answer.is_ok(), lone.names(ANN)[1].uses),
        (true, Uses::NONE)
    );
}

#[test]
fn a_use_that_is_taken_from_one_folder_makes_no_other_expire() {
    for (name, new_uses) in [("Trash", Uses::NONE), ("Corbeille", Uses::ARCHIVE)] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        for (name, uses) in [
            ("Deleted Items".into(), Uses::NONE),
            (name.into(), Uses::TRASH),
        ] {
            lone.must(ANN, Change::CreateFolder { name, uses });
        }
        let (name, uses) = (name.into(), new_uses);
        let answer = lone.change(ANN, Change::SetUses { name, uses });
        let other = lone
            .names(ANN)
            .into_iter()
            .find(|it| it.name == "Deleted Items");
        assert_eq!((answer.is_ok(), other.unwrap().uses), (true, Uses::NONE));
    }
}
