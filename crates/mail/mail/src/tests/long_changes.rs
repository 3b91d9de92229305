use candor_tree::Progress;

use super::support::*;
use crate::job::Stop;
use crate::*;

fn begin(lone: &mut Lone, change: Change) -> Call {
    let call = lone.new_call(ANN, Operation::Change(change));
    assert_eq!(lone.attempt(&call).unwrap(), None);
    call
}

/// Runs the change to its end, in steps that each log less than 1 MiB.
fn finish(lone: &mut Lone, change: Change) -> Answer {
    let may_be_one_step = matches!(change, Change::Store { .. });
    let (call, start) = (
        lone.new_call(ANN, Operation::Change(change)),
        lone.store.end().position,
    );
    assert!(lone.attempt(&call).unwrap().is_none() || may_be_one_step);
    assert!(lone.store.end().position - start < 1 << 20);
    loop {
        let start = lone.store.end().position;
        let progress = lone.resume(ANN);
        assert!(lone.store.end().position - start < 1 << 20);
        if progress == Progress::Done {
            return lone.attempt(&call).unwrap().unwrap().answer;
        }
    }
}

#[test]
fn a_hundred_thousand_messages_are_copied_flagged_moved_and_expunged() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Trash"));
    lone.fill(inbox, 100_000);
    let Opened { folder, watch, .. } = lone.open(ANN, "Trash");
    let copied = Answer::Copied {
        uid_validity: folder.uid_validity,
        source: set(1..=100_000),
        first: Uid(1),
    };
    assert_eq!(
        finish(&mut lone, copy(inbox, set(EVERY), "Trash", false)),
        copied
    );
    let changes = lone.changes(ANN, watch);
    assert!(changes.complete && changes.flags.is_empty() && changes.added == set(1..=100_000));

    let (mut watch, mut told) = (changes.watch, Vec::new());
    let since = watch.known.0;
    finish(
        &mut lone,
        add(folder.id, set(50_001..=u32::MAX), Flags::SEEN),
    );
    loop {
        let changes = lone.changes(ANN, watch);
        assert!(changes.flags.len() <= 4096);
        told.extend(changes.flags.iter().map(|(uid, ..)| uid.0));
        watch = changes.watch;
        if changes.complete {
            break;
        }
    }
    assert!(told.into_iter().eq(50_001..=100_000));
    let changed = lone.fetch(ANN, list(folder.id, set(EVERY), since, 0));
    assert!(changed.iter().map(|it| it.uid.0).eq(50_001..=100_000));

    finish(&mut lone, copy(inbox, set(EVERY), "Trash", true));
    assert_eq!(lone.open(ANN, "Trash").folder.unseen, 150_000);
    finish(&mut lone, add(folder.id, set(EVERY), Flags::DELETED));
    let (folder, uids) = (folder.id, None);
    finish(&mut lone, Change::Expunge { folder, uids });
    let (messages, bytes) = (0, 0);
    assert_eq!(
        lone.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn a_folder_of_a_hundred_thousand_messages_is_deleted_in_short_steps() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 100_000);
    assert_eq!(finish(&mut lone, rename(INBOX, "old")), Answer::Done);
    let old = lone.open(ANN, "old").folder;
    assert_eq!(old.messages, 100_000);
    let deleted = finish(&mut lone, delete_folder("old"));
    assert_eq!(deleted, Answer::FolderDeleted(old.id));
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn nobody_sees_half_a_change_and_a_later_active_finishes_it() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 200_000);
    let call = begin(&mut lone, add(inbox, set(EVERY), Flags::SEEN));
    assert_eq!(lone.resume(ANN), Progress::More);
    lone.restart(CACHE_BYTES);

    let mut attempt = |who, operation| {
        let mut other = lone.new_call(who, operation);
        other.id.run += 1;
        lone.attempt(&other)
    };
    for operation in [
        Operation::Query(Query::Usage),
        Operation::Query(Query::Marked { folder: inbox }),
        Operation::Change(add(inbox, set(1..=1), Flags::DRAFT)),
        Operation::Change(Change::SetQuota { bytes: None }),
    ] {
        assert!(matches!(attempt(ANN, operation), Err(Stop::Unfinished)));
    }
    attempt(ANN, Operation::Query(Query::Account)).unwrap();
    attempt(ANN, Operation::Change(upload(0))).unwrap();
    attempt(BOB, Operation::Change(append(message(1)))).unwrap();
    assert!(matches!(lone.attempt(&call), Err(Stop::Unfinished)));

    let folder = lone.open(ANN, INBOX).folder;
    assert_eq!(folder.unseen, 0);
    let (modseq, conflicts) = (folder.highest_modseq, UidSet::new());
    let answer = lone.attempt(&call).unwrap().unwrap().answer;
    let modseq = Some(modseq);
    assert_eq!(answer, Answer::Stored { modseq, conflicts });
}

#[test]
fn a_long_change_that_its_last_message_refuses_changes_nothing() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 5_000);
    let long = |letter: &str| flags(0, &[&letter.repeat(20_000)]);
    lone.must(
        ANN,
        store(inbox, set(5_000..=5_000), FlagEdit::Add, long("a")),
    );
    let before = lone.open(ANN, INBOX);

    let call = begin(
        &mut lone,
        store(inbox, set(EVERY), FlagEdit::Add, long("b")),
    );
    assert!(is_over_limit(lone.call(&call)));
    let bytes = Some(99_999);
    lone.must(ANN, Change::SetQuota { bytes });
    let call = begin(&mut lone, copy(inbox, set(EVERY), INBOX, false));
    assert_eq!(lone.call(&call), Err(Refusal::OverQuota));
    assert_eq!(lone.open(ANN, INBOX), before);
    finish(&mut lone, copy(inbox, set(2..=u32::MAX), INBOX, false));
}

#[test]
fn steps_are_shorter_when_messages_are_costly() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 300);
    let long = flags(0, &[&"k".repeat(32_000)]);
    finish(&mut lone, store(inbox, set(EVERY), FlagEdit::Add, long));
    finish(&mut lone, copy(inbox, set(EVERY), INBOX, true));
    assert_eq!(
        lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), 0)).len(),
        300
    );
}
