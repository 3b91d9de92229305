//! No client sees more UIDs than a skip passes over, beyond those that the coordinator knows of.

use super::*;
use crate::FolderId;
use crate::folder::skips::SKIPPED_UIDS;

fn inbox(trio: &mut Trio) -> crate::Folder {
    let names = vec![INBOX.into()];
    match trio.ask(ANN, Query::Folders { names }) {
        Ok(Answer::Folders(mut folders)) => folders.remove(0),
        other => panic!("{other:?}"),
    }
}

fn copy_all(inbox: FolderId, messages: u32) -> crate::Change {
    copy(inbox, set(1..=messages), INBOX, false)
}

fn with_messages(doublings: u32, fails_notes: bool) -> (Trio, FolderId) {
    let mut trio = Trio::new();
    trio.set_level(crate::LEVEL);
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    trio.fails_notes = fails_notes;
    let id = inbox(&mut trio).id;
    for doubling in 0..doublings {
        trio.change(ANN, copy_all(id, 1 << doubling)).unwrap();
    }
    (trio, id)
}

#[test]
fn without_the_coordinator_a_folder_takes_mail_until_a_skip_would_not_cover_it() {
    let (mut trio, id) = with_messages(15, true);
    let call = trio.new_call(ANN, Operation::Change(copy_all(id, 1 << 15)));
    trio.submit_and_run(&[&call]);
    trio.run_for(2 * SECOND);
    assert_eq!(trio.take_answer(&call), None);
    trio.change(ANN, append(message(10))).unwrap();
    assert!(inbox(&mut trio).uid_next.0 <= SKIPPED_UIDS);

    trio.fails_notes = false;
    trio.run_for(5 * SECOND);
    assert!(matches!(trio.take_answer(&call), Some(Ok(_))));
}

#[test]
fn a_copy_of_more_than_a_skip_begins_and_is_shown_only_with_a_note() {
    let (mut trio, id) = with_messages(16, false);
    let log_end = |it: &Trio| it.active().replica().store().end().position;
    trio.run_for(5 * SECOND);
    trio.change(ANN, append(message(10))).unwrap();
    trio.fails_notes = true;
    let call = trio.new_call(ANN, Operation::Change(copy_all(id, 1 << 16)));
    trio.submit_and_run(&[&call]);
    trio.run_for(2 * SECOND);
    assert_eq!(inbox(&mut trio).messages, (1 << 16) + 1);

    let before = log_end(&trio);
    trio.fails_notes = false;
    // The next call has the failed note tried again.
    trio.now += SECOND;
    let other = trio.new_call(BOB, Operation::Query(Query::Account));
    trio.submit_and_run(&[&other]);
    trio.settle_until(|it| log_end(it) > before);
    trio.fails_notes = true;
    let names = vec![INBOX.into()];
    let read = trio.new_call(ANN, Operation::Query(Query::Folders { names }));
    trio.submit_and_run(&[&read]);
    trio.run_for(SECOND);
    assert_eq!(
        (trio.take_answer(&call), trio.take_answer(&read)),
        (None, None)
    );

    trio.fails_notes = false;
    trio.run_for(SECOND);
    assert!(matches!(trio.take_answer(&read), Some(Ok(_))));
}
