//! Each kind of long change, met between any two of its steps by each thing that can come there.

use candor_replica::NodeId;
use candor_tree::{KeyRange, Progress};

use super::support::*;
use crate::invariants;
use crate::message::uploads::KEPT_SECONDS;
use crate::request::receipts::{BOOKING, TREE};
use crate::schema::records;
use crate::*;

const OLD: &str = "old";
const BYTES: usize = 20_000;

#[derive(Clone, Copy, Debug)]
enum Long {
    Delete,
    Rename,
    RenameInbox,
    Batch,
}

#[derive(Clone, Copy, Debug)]
enum Intruder {
    Upload,
    AgedFailover,
    NewPassword,
    NewOwner,
}

/// INBOX and `OLD` share three messages, of which the first has an upload.
fn with_mail() -> Lone {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, upload(0));
    lone.must(ANN, append_uploaded(1));
    (0..2).for_each(|_| _ = lone.must(ANN, append(message(BYTES))));
    for name in ["old/a", "old/b"] {
        lone.must(ANN, create_folder(name));
    }
    lone.must(ANN, copy(inbox, set(EVERY), OLD, false));
    lone.stride = Stride::SHORTEST;
    lone
}

/// With the number of messages that each folder holds afterwards.
fn prepare(lone: &mut Lone, long: Long) -> (Change, &'static [(&'static str, u32)]) {
    match long {
        Long::Delete => (
            delete_folder(OLD),
            &[(INBOX, 3), ("old/a", 0), ("old/b", 0)],
        ),
        Long::Rename => (
            rename(OLD, "new"),
            &[(INBOX, 3), ("new", 3), ("new/a", 0), ("new/b", 0)],
        ),
        Long::RenameInbox => (
            rename(INBOX, "new"),
            &[(INBOX, 0), ("new", 3), (OLD, 3), ("old/a", 0), ("old/b", 0)],
        ),
        Long::Batch => (
            lone.spool(ANN, OLD, &[BYTES, PIECE_BYTES, BYTES].map(message)),
            &[(INBOX, 3), (OLD, 6), ("old/a", 0), ("old/b", 0)],
        ),
    }
}

/// False if the change has fewer steps.
fn cross(long: Long, intruder: Intruder, steps: usize) -> bool {
    let mut lone = with_mail();
    let Ok(Answer::Account(_, login)) = lone.ask(ANN, Query::Account) else {
        panic!("no account");
    };
    let (change, mut expected) = prepare(&mut lone, long);
    let mut call = lone.new_call(ANN, Operation::Change(change));
    call.request.incarnation = Some(login);
    // From a node of its own, since a later call from the same one says that it was given up.
    call.id.origin = NodeId(7);
    assert_eq!(lone.attempt(&call).unwrap(), None);
    if (0..steps).any(|_| lone.resume(ANN) == Progress::Done) {
        return false;
    }
    match intruder {
        Intruder::Upload => {
            // Late copies, of calls about an upload that messages have, and a stray piece.
            lone.must(ANN, upload(0));
            lone.must(ANN, Change::AbandonUpload { upload: UPLOAD });
            let (upload, offset, piece) = (UploadId([8; 16]), 0, text(8, 300_000));
            lone.must(
                ANN,
                Change::Upload {
                    upload,
                    offset,
                    piece,
                    mail_bytes: 0,
                },
            );
        }
        Intruder::AgedFailover => {
            lone.restart(CACHE_BYTES);
            lone.served_seconds += 2 * KEPT_SECONDS;
        }
        Intruder::NewPassword => _ = lone.must(ANN, Change::SetPassword { hash: "new".into() }),
        Intruder::NewOwner => {
            lone.must(ANN, Change::DeleteAccount);
            lone.must(ANN, create_accounts([ANN]));
            expected = &[(INBOX, 0)];
        }
    }
    lone.tidy();
    let answer = lone.call(&call);
    let refusal = matches!(intruder, Intruder::NewOwner).then_some(&Refusal::NoSuchAccount);
    assert_eq!(answer.as_ref().err(), refusal);
    assert_eq!(lone.call(&call), answer);

    assert_eq!(
        lone.folder_names(),
        Vec::from_iter(expected.iter().map(|it| it.0))
    );
    let uploaded = [text(0, PIECE_BYTES), text(0, 10)].concat();
    for &(name, count) in expected {
        let Opened { folder, uids, .. } = lone.open(ANN, name);
        assert_eq!(uids, set(1..=count), "{name}");
        for uid in uids {
            let sent = match uid {
                1 => uploaded.clone().into(),
                5 => text(0, PIECE_BYTES),
                _ => text(0, BYTES),
            };
            assert!(lone.content(ANN, folder.id, uid, 0) == sent, "{name} {uid}");
        }
        match name {
            INBOX => lone.expunge(ANN, folder.id, set(EVERY)),
            _ => _ = lone.must(ANN, delete_folder(name)),
        }
    }
    let (messages, bytes) = (0, 0);
    assert_eq!(
        lone.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    lone.served_seconds += 2 * KEPT_SECONDS;
    lone.tidy();
    assert_eq!(lone.allocated(), u32::from(lone.tree(ANN).is_some()));
    true
}

#[test]
fn a_long_change_happens_once_and_leaks_nothing_whatever_comes_between_its_steps() {
    use Intruder::*;
    for long in [Long::Delete, Long::Rename, Long::RenameInbox, Long::Batch] {
        for intruder in [Upload, AgedFailover, NewPassword, NewOwner] {
            println!("{long:?}, {intruder:?}");
            let crossed = (0..).take_while(|&steps| cross(long, intruder, steps));
            assert!(crossed.count() >= 2);
        }
    }
}

#[test]
fn an_account_that_is_deleted_amid_a_change_of_messages_leaves_no_page_and_no_booking() {
    let changes: [fn(FolderId) -> Change; 3] = [
        |inbox| copy(inbox, set(EVERY), OLD, false),
        |inbox| copy(inbox, set(EVERY), OLD, true),
        |inbox| {
            store(
                inbox,
                set(EVERY),
                FlagEdit::Add,
                flags(0, &[&"k".repeat(30_000)]),
            )
        },
    ];
    let cross = |change: fn(FolderId) -> Change, steps| {
        let mut lone = with_mail();
        let inbox = lone.open(ANN, INBOX).folder.id;
        let call = lone.new_call(ANN, Operation::Change(change(inbox)));
        assert_eq!(lone.attempt(&call).unwrap(), None);
        if (0..steps).any(|_| lone.resume(ANN) == Progress::Done) {
            return false;
        }
        lone.must(ANN, Change::DeleteAccount);
        for _ in 0..2 {
            (lone.read(|pages| invariants::check(pages, Leaks::Forbidden))).unwrap();
            lone.tidy();
        }
        assert_eq!(lone.allocated(), 0);
        let booked = lone.read(|pages| records::keys(pages, TREE, KeyRange::prefix(&[BOOKING]), 1));
        assert!(booked.unwrap().is_empty());
        true
    };
    for change in changes {
        assert!((0..).take_while(|&steps| cross(change, steps)).count() >= 2);
    }
}

/// Each folder's name with its messages' flags and sizes, and how many messages a hold has kept.
fn mail_of(lone: &mut Lone) -> (Vec<(String, Flags, u64)>, usize) {
    let mut mail = Vec::new();
    for name in lone.folder_names() {
        let folder = lone.open(ANN, &name).folder.id;
        let messages = lone.fetch(ANN, list(folder, set(EVERY), ModSeq(0), 0));
        mail.extend(
            messages
                .into_iter()
                .map(|it| (name.clone(), it.flags, it.bytes)),
        );
    }
    (mail, lone.all_hidden(ANN).len())
}

#[test]
fn a_long_change_that_is_resumed_at_the_next_level_ends_as_if_nothing_had_come_between() {
    let changes: [fn(FolderId) -> Change; 7] = [
        |inbox| copy(inbox, set(EVERY), OLD, false),
        |inbox| copy(inbox, set(EVERY), OLD, true),
        |inbox| {
            store(
                inbox,
                set(EVERY),
                FlagEdit::Add,
                flags(0, &[&"k".repeat(300)]),
            )
        },
        |folder| Change::Expunge { folder, uids: None },
        |_| delete_folder(OLD),
        |_| rename(OLD, "new"),
        |_| rename(INBOX, "new"),
    ];
    // `None` if the change has fewer steps.
    let run = |(is_old, is_held), change: fn(FolderId) -> Change, cut_after: Option<usize>| {
        let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
        lone.write(|it| schema::level::set(it, LEVEL - 1)).unwrap();
        lone.fill(inbox, 4);
        for name in ["old/a", "old/b"] {
            lone.must(ANN, create_folder(name));
        }
        lone.must(ANN, copy(inbox, set(EVERY), OLD, false));
        lone.must(ANN, add(inbox, set(EVERY), Flags::DELETED));
        if is_held {
            lone.must(ANN, super::retention::hold());
        }
        if is_old {
            lone.age();
        }
        lone.stride = Stride::SHORTEST;
        let mut call = lone.new_call(ANN, Operation::Change(change(inbox)));
        call.id.origin = NodeId(7);
        if let Some(steps) = cut_after {
            assert_eq!(lone.attempt(&call).unwrap(), None);
            if (0..steps).any(|_| lone.resume(ANN) == Progress::Done) {
                return None;
            }
            lone.restart(CACHE_BYTES);
            lone.must(BOB, Change::RaiseLevel { to: LEVEL });
            lone.tidy();
        }
        lone.call(&call).unwrap();
        lone.tidy();
        (lone.read(|pages| invariants::check(pages, Leaks::Forbidden))).unwrap();
        Some(mail_of(&mut lone))
    };
    for kind in [(true, false), (false, false), (false, true)] {
        for (number, change) in changes.into_iter().enumerate() {
            println!("old and held: {kind:?}, change {number}");
            let expected = run(kind, change, None).unwrap();
            let ends = (0..).map_while(|steps| run(kind, change, Some(steps)));
            assert!(ends.inspect(|it| assert_eq!(*it, expected)).count() >= 2);
        }
    }
}
