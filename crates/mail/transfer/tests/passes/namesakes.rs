//! Folders that would have one name here, and that their UIDVALIDITY does not tell apart.

use std::fs;

use candor_transfer::{Error, Excluded};

use crate::maildirs::Maildir;
use crate::*;

const NAMESAKES: [&str; 3] = [".a_b", ".a&AAk-b", ".a&AAo-b"];

fn add(maildir: &Maildir, place: usize) {
    let (name, uid) = (NAMESAKES[place], place + 1);
    let list = format!("3 V70 N9\n{uid} :{uid}.c\n");
    maildir.put(&format!("{name}/dovecot-uidlist"), list.as_bytes());
    maildir.put(&format!("{name}/cur/{uid}.c:2,"), name.as_bytes());
}

fn make_unreadable(maildir: &Maildir, place: usize) {
    fs::remove_dir_all(maildir.path(NAMESAKES[place]).join("cur")).unwrap();
}

#[tokio::test]
async fn none_is_changed_until_all_can_be_read() {
    for away in 0..NAMESAKES.len() {
        let (maildir, target) = (Maildir::new(), Store::new());
        (0..NAMESAKES.len()).for_each(|it| add(&maildir, it));
        pass(&mut maildir.source(), &target).await.unwrap();
        let before = target.listings().await;
        make_unreadable(&maildir, away);
        let outcome = pass(&mut maildir.source(), &target).await;
        assert_eq!(target.listings().await, before, "{away}");
        assert!(matches!(outcome, Err(Error::Clashes(_))), "{away}");
        add(&maildir, away);
        pass(&mut maildir.source(), &target).await.unwrap();
    }
}

#[tokio::test]
async fn a_new_one_does_not_take_the_place_of_one_that_cannot_be_read() {
    let (maildir, target) = (Maildir::new(), Store::new());
    add(&maildir, 0);
    pass(&mut maildir.source(), &target).await.unwrap();
    let before = target.listings().await;
    add(&maildir, 1);
    make_unreadable(&maildir, 0);
    let outcome = pass(&mut maildir.source(), &target).await;
    assert_eq!(target.listings().await, before);
    assert!(matches!(outcome, Err(Error::Clashes(_))));
}

#[tokio::test]
async fn one_that_is_read_only_later_leaves_the_mail_of_the_other_in_sight() {
    let (maildir, target) = (Maildir::new(), Store::new());
    (0..2).for_each(|it| add(&maildir, it));
    make_unreadable(&maildir, 0);
    pass(&mut maildir.source(), &target).await.unwrap();
    add(&maildir, 0);
    pass(&mut maildir.source(), &target).await.unwrap();
    let listings = target.listings().await;
    let copies = listings.iter().filter(|it| it.0.starts_with("a_b"));
    let uids = copies.flat_map(|it| &it.1.messages).map(|it| it.uid.0);
    assert_eq!(Vec::from_iter(uids), [1, 2]);
}

async fn pass_without(maildir: &Maildir, place: usize, target: &Store) -> Result<Outcome> {
    let mut source = maildir.source();
    source.excluded = Excluded(vec![NAMESAKES[place].into()]);
    pass(&mut source, target).await
}

/// Gives a folder the UIDs 1 and 2.
fn add_two(maildir: &Maildir, place: usize, contents: [&str; 2]) {
    let name = NAMESAKES[place];
    let list = b"3 V70 N9\n1 :1.c\n2 :2.c\n";
    maildir.put(&format!("{name}/dovecot-uidlist"), list);
    for (uid, content) in (1..).zip(contents) {
        maildir.put(&format!("{name}/cur/{uid}.c:2,"), content.as_bytes());
    }
}

fn expunge_second(maildir: &Maildir, place: usize) {
    fs::remove_file(maildir.path(NAMESAKES[place]).join("cur/2.c:2,")).unwrap();
}

#[tokio::test]
async fn a_new_one_does_not_take_the_place_of_one_that_is_excluded() {
    let changes: [fn(&Maildir); 5] = [
        |it| add(it, 1),
        |it| {
            add(it, 1);
            make_unreadable(it, 0);
            fs::remove_file(it.path(".a_b/dovecot-uidlist")).unwrap();
        },
        |it| add_two(it, 1, ["one", "owt"]),
        |it| {
            add_two(it, 1, ["one", "two"]);
            expunge_second(it, 1);
        },
        |it| {
            add(it, 1);
            make_unreadable(it, 0);
        },
    ];
    for (case, change) in changes.iter().enumerate() {
        let (maildir, target) = (Maildir::new(), Store::new());
        add_two(&maildir, 0, ["one", "two"]);
        pass(&mut maildir.source(), &target).await.unwrap();
        let before = target.listings().await;
        change(&maildir);
        let outcome = pass_without(&maildir, 0, &target).await;
        assert!(target.listings().await == before, "{case}: {outcome:?}");
        assert!(outcome.unwrap_err().to_string().contains("rename"));

        fs::rename(maildir.path(NAMESAKES[1]), maildir.path(".c")).unwrap();
        let outcome = pass_without(&maildir, 0, &target).await.unwrap();
        assert!(outcome.hidden == 0 && outcome.copied > 0, "{case}");
    }
}

#[tokio::test]
async fn one_catches_up_while_the_other_is_excluded_from_the_start() {
    for (copied, excluded) in [(0, 1), (1, 0)] {
        let (maildir, target) = (Maildir::new(), Store::new());
        add_two(&maildir, copied, ["one", "two"]);
        add_two(&maildir, excluded, ["one", "owt"]);
        for expected in [4, 0] {
            let outcome = pass_without(&maildir, excluded, &target).await.unwrap();
            assert_eq!((outcome.copied, outcome.hidden), (expected, 0));
        }
        expunge_second(&maildir, copied);
        let outcome = pass_without(&maildir, excluded, &target).await.unwrap();
        assert_eq!((outcome.copied, outcome.expunged), (0, 1));
    }
}
