use std::collections::BTreeMap;

use candor_mail::{Account, InternalDate, Query, Request, Uid, UidSet, UidValidity, Uses};
use candor_mail::{Flags, FolderId, INBOX, ListedName, LocalMail, ModSeq, NewMessage, Operation};
use candor_mail::{Redirect, SendingId, Step, TransferId};

use super::reader::{Inventory, Places};
use super::*;

/// One folder, with one message of that size.
fn inventory(name: &str, bytes: u64) -> Inventory {
    let (id, uid) = (FolderId(7), Uid(1));
    let folder = Folder {
        id,
        name: name.into(),
        uid_validity: UidValidity(7),
        uid_next: Uid(2),
        highest_modseq: ModSeq(2),
        messages: 1,
        unseen: 1,
        deleted: 0,
        recent: 0,
        bytes,
    };
    let date = InternalDate {
        unix_seconds: 1,
        zone_minutes: 0,
    };
    let message = Message {
        unfiled: None,
        precedes_long_change: false,
        folder: id,
        uid,
        flags: None,
        date,
        bytes,
    };
    Inventory {
        names: Vec::new(),
        folders: vec![folder],
        messages: [((id.0, uid), message)].into(),
        shared: Places::new(),
        reused: Places::new(),
    }
}

#[test]
fn folders_with_mail_and_their_parents_are_made_before_empty_ones() {
    let old = inventory("", 100);
    let folders = [(4, "A"), (5, "B"), (6, "B/A"), (7, "B/Mail")].map(|(id, name)| Folder {
        id: FolderId(id),
        name: name.into(),
        ..old.folders[0].clone()
    });
    let ordered = those_with_mail_first(&folders, &Vec::from_iter(old.messages.values()));
    let names = Vec::from_iter(ordered.iter().map(|it| &it.name));
    assert_eq!(names, ["B", "B/Mail", "A", "B/A"]);
}

fn with_uses(folders: &[(u32, &str, Uses)]) -> Inventory {
    let mut all = inventory("", 100);
    let model = all.folders.remove(0);
    for &(id, name, uses) in folders {
        all.folders.push(Folder {
            id: FolderId(id),
            name: name.into(),
            ..model.clone()
        });
        all.names.push(ListedName {
            name: name.into(),
            is_folder: true,
            is_subscribed: false,
            uses,
        });
    }
    all
}

#[test]
fn a_folder_does_not_get_back_a_use_that_another_has_now() {
    let both = Uses::TRASH.with(Uses::JUNK);
    let old = with_uses(&[(7, "Bin", both)]);
    let beside = |uses| {
        uses_of(
            &old.folders[0],
            &old,
            &with_uses(&[(8, "New", uses)]),
            false,
        )
    };
    assert_eq!(beside(Uses::SENT), both);
    assert_eq!(beside(Uses::TRASH), Uses::JUNK);
    assert_eq!(beside(both), Uses::NONE);
}

#[test]
fn a_folder_gets_back_a_use_that_another_had_all_along() {
    let old = with_uses(&[(7, "Sent", Uses::SENT), (8, "Sent Messages", Uses::SENT)]);
    for (id, name) in [(8, "Sent Messages"), (8, "Renamed"), (9, "Sent Messages")] {
        let present = with_uses(&[(id, name, Uses::SENT)]);
        assert_eq!(uses_of(&old.folders[0], &old, &present, false), Uses::SENT);
    }
}

#[test]
fn a_folder_gets_back_a_use_that_another_has_taken_over_by_its_name_alone() {
    for (name, uses) in [("Sent", Uses::SENT), ("Chosen", Uses::NONE)] {
        let old = with_uses(&[(7, "Gesendet", Uses::SENT), (8, name, Uses::NONE)]);
        let present = with_uses(&[(8, name, Uses::SENT)]);
        assert_eq!(uses_of(&old.folders[0], &old, &present, false), uses);
    }
}

#[test]
fn a_folder_that_got_the_id_of_an_undone_one_is_not_taken_for_it() {
    let old = inventory("Contracts", 100);
    let is_found = |present, is_same_timeline| {
        find_again(&old.folders[0], &old, &present, is_same_timeline).is_some()
    };
    assert!(!is_found(inventory("Rubbish", 200), false));
    assert!(is_found(inventory("Renamed", 100), false));
    assert!(is_found(inventory("Renamed", 200), true));
}

/// An account with these folders beside INBOX, and one message in that.
struct Mailbox(LocalMail);

impl Mailbox {
    fn new(folders: &[&str]) -> Self {
        let mailbox = Self(LocalMail::new());
        let account = Account {
            password_hash: "hash".into(),
            quota_bytes: None,
        };
        mailbox.change(Change::CreateAccounts(vec![(Self::address(), account)]));
        for &name in folders {
            let (name, uses) = (name.into(), Uses::NONE);
            mailbox.change(Change::CreateFolder { name, uses });
        }
        let (folder, message) = (INBOX.into(), Self::message());
        mailbox.change(Change::Append { folder, message });
        mailbox
    }

    fn message() -> NewMessage {
        NewMessage {
            prefix: Bytes::new(),
            uploaded: None,
            last_piece: "mail".into(),
            blocks: Vec::new(),
            structure: Bytes::new(),
            flags: Flags::default(),
            date: InternalDate {
                unix_seconds: 1,
                zone_minutes: 0,
            },
        }
    }

    fn address() -> Address {
        "ann@example.test".parse().unwrap()
    }

    fn ask(&self, operation: Operation) -> Answer {
        self.try_to_ask(operation).unwrap()
    }

    fn try_to_ask(&self, operation: Operation) -> Result<Answer, Refusal> {
        let request = Request {
            account: Self::address(),
            incarnation: None,
            operation,
            watch: None,
        };
        Ok(self.0.call(request)?.answer)
    }

    fn change(&self, change: Change) {
        self.ask(Operation::Change(change));
    }

    fn query(&self, query: Query) -> Answer {
        self.ask(Operation::Query(query))
    }

    fn id(&self, name: &str) -> FolderId {
        match self.query(Query::Folder { name: name.into() }) {
            Answer::Folder(folder) => folder.id,
            _ => panic!("no folder"),
        }
    }

    fn copy(&self, from: &str, to: &str, remove: bool) {
        let (folder, uids, to) = (self.id(from), UidSet::from_iter(1..100), to.into());
        self.change(Change::Copy {
            folder,
            uids,
            to,
            remove,
        });
    }
}

#[tokio::test]
async fn a_message_that_is_moved_while_the_account_is_listed_is_found() {
    let mailbox = Mailbox::new(&["A", "B", "C"]);
    mailbox.copy(INBOX, "C", true);
    let mut moves = vec![("B", "A"), ("C", "B")];
    let mut answer = |query: Query| {
        if let Query::Messages { folder, .. } = query
            && let Some((from, to)) = moves.pop_if(|it| mailbox.id(it.0) == folder)
        {
            mailbox.copy(from, to, true);
        }
        Ok(mailbox.query(query))
    };
    let found = Reader::Local(&mut answer)
        .inventory(Places::new())
        .await
        .unwrap();
    assert!(found.messages.keys().eq([&(mailbox.id("A").0, Uid(1))]));
}

#[tokio::test]
async fn a_message_that_is_moved_after_its_folder_was_listed_counts_once() {
    let mailbox = Mailbox::new(&["A"]);
    let mut is_moved = false;
    let mut answer = |query: Query| {
        let answer = mailbox.query(query);
        if matches!(answer, Answer::Messages { .. }) && !std::mem::replace(&mut is_moved, true) {
            mailbox.copy(INBOX, "A", true);
        }
        Ok(answer)
    };
    let found = Reader::Local(&mut answer)
        .inventory(Places::new())
        .await
        .unwrap();
    assert!(found.messages.keys().eq([&(mailbox.id("A").0, Uid(1))]));
}

#[tokio::test]
async fn of_two_copies_that_one_is_gone_which_an_earlier_run_did_not_put_back() {
    for (put_back, gone) in [("Archive", "Work"), ("Work", "Archive")] {
        let [then, now] = [(); 2].map(|()| Mailbox::new(&["Work", "Archive"]));
        for folder in ["Work", "Archive"] {
            then.copy(INBOX, folder, false);
            now.copy(INBOX, folder, true);
            now.copy(folder, INBOX, true);
        }
        now.copy(INBOX, put_back, true);
        let (mut ask_then, mut ask_now) = (|it| Ok(then.query(it)), |it| Ok(now.query(it)));
        let (mut past, mut live) = (Reader::Local(&mut ask_then), Reader::Local(&mut ask_now));
        let (mut old, present) = (
            past.inventory(Places::new()).await.unwrap(),
            live.inventory(Places::new()).await.unwrap(),
        );
        old.messages.retain(|_, it| it.folder != then.id(INBOX));
        let homes = BTreeMap::from_iter(old.folders.iter().map(|it| (it.id.0, it.id.0)));
        let found = find_gone((&mut past, &old), (&mut live, &present), &homes).await;
        assert!(
            found
                .unwrap()
                .iter()
                .map(|it| it.folder)
                .eq([then.id(gone)])
        );
    }
}

#[tokio::test]
async fn a_message_that_is_moved_just_before_it_is_compared_is_found_again() {
    let [then, now] = [(); 2].map(|()| Mailbox::new(&["A", "B", "C", "Lost"]));
    then.copy(INBOX, "Lost", false);
    now.copy(INBOX, "A", true);
    let mut moves = vec![("B", "C"), ("A", "B")];
    let mut ask_now = |query: Query| {
        if let Some((from, to)) = moves.pop_if(|_| matches!(query, Query::Content { .. })) {
            now.copy(from, to, true);
        }
        now.try_to_ask(Operation::Query(query))
    };
    let mut ask_then = |it| Ok(then.query(it));
    let (mut past, mut live) = (Reader::Local(&mut ask_then), Reader::Local(&mut ask_now));
    let (old, present) = inventories(&mut past, &mut live, false).await.unwrap();
    let homes = BTreeMap::from_iter(old.folders.iter().map(|it| (it.id.0, it.id.0)));
    let gone = find_gone((&mut past, &old), (&mut live, &present), &homes).await;
    assert!((gone.unwrap().iter().map(|it| it.folder)).eq([then.id("Lost")]));
    assert!(moves.is_empty());
}

#[tokio::test]
async fn two_messages_with_one_uid_size_and_second_are_told_apart_by_their_bytes() {
    let [then, now] = ["ours", "hers"].map(|text| {
        let (mailbox, folder) = (Mailbox::new(&[]), INBOX.into());
        let message = NewMessage {
            last_piece: text.into(),
            ..Mailbox::message()
        };
        mailbox.change(Change::Append { folder, message });
        mailbox
    });
    let (mut ask_then, mut ask_now) = (|it| Ok(then.query(it)), |it| Ok(now.query(it)));
    let (mut past, mut live) = (Reader::Local(&mut ask_then), Reader::Local(&mut ask_now));
    let found = shared_places::shared_places(&mut past, &mut live, true).await;
    let ((shared, reused), inbox) = (found.unwrap(), then.id(INBOX).0);
    assert!(!shared[&inbox].contains(2) && reused[&inbox].contains(2));
}

/// Whether `find_gone` finds the message of `then`, which `now` has and moves twice just as it is read.
async fn is_gone_while_it_moves(
    then: Mailbox,
    find_gone: impl AsyncFn(&mut Reader<'_>, &Inventory, &mut Reader<'_>, &Inventory) -> usize,
) -> bool {
    let now = Mailbox::new(&["A", "B"]);
    let mut moves = vec![("A", "B"), (INBOX, "A")];
    let mut ask_now = |query: Query| {
        if let Some((from, to)) = moves.pop_if(|_| matches!(query, Query::Content { .. })) {
            now.copy(from, to, true);
        }
        now.try_to_ask(Operation::Query(query))
    };
    let mut ask_then = |it| Ok(then.query(it));
    let (mut past, mut live) = (Reader::Local(&mut ask_then), Reader::Local(&mut ask_now));
    let old = past.inventory(Places::new()).await.unwrap();
    let present = live.inventory(Places::new()).await.unwrap();
    let gone = find_gone(&mut past, &old, &mut live, &present).await;
    assert!(moves.is_empty());
    gone > 0
}

#[tokio::test]
async fn hidden_mail_is_found_in_a_folder_though_it_moves() {
    let then = Mailbox::new(&[]);
    let step = |step| {
        let transfer = TransferId(1);
        then.change(Change::Transfer { transfer, step })
    };
    step(Step::Begin {
        name: "Old".into(),
        seen: None,
        uid_validity: UidValidity(7),
        is_validity_shared: false,
        is_vouched_for: true,
    });
    let names = vec!["Old".into()];
    let Answer::Origins(origins) = then.query(Query::Origins { names }) else {
        panic!("no folder");
    };
    let (folder, messages) = (
        origins[0].folder.id,
        vec![(Uid(1), ModSeq(2), Mailbox::message())],
    );
    step(Step::Add { folder, messages });
    let (name, uids) = ("Old".into(), vec![Uid(1)]);
    step(Step::Hide { folder, name, uids });
    step(Step::Finish {
        folder,
        uid_next: Uid(2),
        highest_modseq: ModSeq(3),
        has_own_modseqs: false,
    });
    let (folder, uids) = (then.id(INBOX), UidSet::from_iter([1]));
    then.change(Change::Remove { folder, uids });
    let is_gone = is_gone_while_it_moves(then, async |then, old, now, present| {
        (hidden::find_gone((then, old), (now, present))
            .await
            .unwrap())
        .len()
    });
    assert!(!is_gone.await);
}

#[tokio::test]
async fn mail_of_the_outbox_is_found_in_a_folder_though_it_moves() {
    let then = Mailbox::new(&[]);
    let redirect = Redirect {
        id: SendingId([1; 16]),
        cause: [1; 16],
        sender: String::new(),
        to: "far@example.test".into(),
        since_unix_seconds: None,
    };
    then.change(Change::File {
        filings: Vec::new(),
        redirects: vec![redirect],
        message: Mailbox::message(),
    });
    let is_gone = is_gone_while_it_moves(then, async |then, _, now, present| {
        (outbox::find_gone(then, (now, present)).await.unwrap()).len()
    });
    assert!(!is_gone.await);
}
