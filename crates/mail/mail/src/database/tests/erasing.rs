use std::time::Duration;

use bytes::Bytes;
use candor_replica::{Input, NodeId};
use candor_store::{PAYLOAD_BYTES, PageId};

use super::SECOND;
use crate::database::eraser::{FIRST_ROUND_AFTER, REST_BETWEEN_ROUNDS};
use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::{Answer, Change, Flags, FolderId, INBOX, NewMessage, Query};

const PRIVATE: &[u8] = b"a private line. ";
const OTHER: &[u8] = b"some other line ";
const MINUTE: Duration = Duration::from_secs(60);

/// In a leaf, in one chunk, and in several.
const SIZES: [usize; 3] = [400, 40_000, 600_000];

fn deliver(trio: &mut Trio, who: &str, line: &[u8], bytes: usize) {
    let message = NewMessage {
        last_piece: Bytes::from(line.repeat(bytes / line.len())),
        ..message(0)
    };
    trio.change(who, append(message)).unwrap();
}

fn with_mail() -> Trio {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    // Enough small ones to split leaves.
    for bytes in SIZES.into_iter().chain([1500; 40]) {
        deliver(&mut trio, ANN, PRIVATE, bytes);
        deliver(&mut trio, BOB, OTHER, bytes);
    }
    trio
}

fn inbox(trio: &mut Trio, who: &str) -> FolderId {
    match trio.ask(who, Query::Folder { name: INBOX.into() }) {
        Ok(Answer::Folder(folder)) => folder.id,
        other => panic!("{other:?}"),
    }
}

fn expunge_all(trio: &mut Trio, who: &str) {
    let folder = inbox(trio, who);
    let marking = add(folder, set(EVERY), Flags::DELETED);
    trio.change(who, marking).unwrap();
    let uids = None;
    trio.change(who, Change::Expunge { folder, uids }).unwrap();
}

/// Reads the disk after a restart, which also makes the active forget what it had left to blank.
fn pages_with(trio: &mut Trio, line: &[u8]) -> usize {
    trio.restart();
    let count = trio.active().replica().store().page_count();
    let holds = |page: &u32| {
        let image = trio.read_page(PageId(*page));
        image.windows(line.len()).any(|window| window == line)
    };
    (0..count).filter(holds).count()
}

fn serve_for(trio: &mut Trio, time: Duration) {
    let end = trio.now + time;
    while trio.now < end {
        trio.now += SECOND;
        // Each patrol also scrubs.
        if trio.now.as_secs().is_multiple_of(30) {
            trio.tell_active(Input::Patrol);
        }
        trio.tick_active();
    }
}

#[test]
fn a_deleted_accounts_pages_are_blanked_at_once_and_no_others() {
    let mut trio = with_mail();
    let others = pages_with(&mut trio, OTHER);
    assert!(pages_with(&mut trio, PRIVATE) > 40);
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(3 * SECOND);
    assert_eq!(pages_with(&mut trio, PRIVATE), 0);
    assert_eq!(pages_with(&mut trio, OTHER), others);
}

#[test]
fn the_next_active_blanks_what_was_freed_before_it() {
    let mut trio = with_mail();
    expunge_all(&mut trio, ANN);
    trio.run_for(3 * SECOND);
    assert!(pages_with(&mut trio, PRIVATE) > 0);
    let others = pages_with(&mut trio, OTHER);
    serve_for(&mut trio, FIRST_ROUND_AFTER + MINUTE);
    assert_eq!(pages_with(&mut trio, PRIVATE), 0);
    assert_eq!(pages_with(&mut trio, OTHER), others);

    let end = trio.active().replica().store().end();
    serve_for(&mut trio, FIRST_ROUND_AFTER + MINUTE);
    assert_eq!(trio.active().replica().store().end(), end);
}

fn switch_over(trio: &mut Trio) {
    let to = NodeId(trio.active_node().0 % 2 + 1);
    trio.tell_active(Input::Switchover { to });
    trio.run_for(SECOND);
    assert_eq!(trio.active_node(), to);
}

#[test]
fn actives_that_keep_changing_blank_expunged_mail() {
    let mut trio = with_mail();
    expunge_all(&mut trio, ANN);
    for _ in 0..8 {
        serve_for(&mut trio, FIRST_ROUND_AFTER / 3);
        switch_over(&mut trio);
    }
    assert_eq!(pages_with(&mut trio, PRIVATE), 0);
}

#[test]
fn the_next_active_goes_on_blanking_a_deleted_account_at_once() {
    let mut trio = with_mail();
    (0..30).for_each(|_| deliver(&mut trio, ANN, PRIVATE, 600_000));
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(SECOND);
    assert!(pages_with(&mut trio, PRIVATE) > 0);
    serve_for(&mut trio, MINUTE);
    assert_eq!(pages_with(&mut trio, PRIVATE), 0);
}

#[test]
fn a_blank_page_that_is_used_and_freed_again_is_blanked_again() {
    for rounds_in_use in [0, 1] {
        let mut trio = with_mail();
        expunge_all(&mut trio, BOB);
        expunge_all(&mut trio, ANN);
        serve_for(&mut trio, FIRST_ROUND_AFTER + MINUTE);
        deliver(&mut trio, ANN, PRIVATE, 600_000);
        serve_for(&mut trio, rounds_in_use * (REST_BETWEEN_ROUNDS + MINUTE));
        expunge_all(&mut trio, ANN);
        serve_for(&mut trio, REST_BETWEEN_ROUNDS + MINUTE);
        assert_eq!(pages_with(&mut trio, PRIVATE), 0);
    }
}

#[test]
fn a_page_that_new_mail_takes_before_its_turn_is_left_alone() {
    let mut trio = with_mail();
    (0..20).for_each(|_| deliver(&mut trio, ANN, PRIVATE, 600_000));
    let others = pages_with(&mut trio, OTHER);
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(SECOND);
    (0..20).for_each(|_| deliver(&mut trio, BOB, OTHER, 37 * PAYLOAD_BYTES));
    trio.run_for(10 * SECOND);
    assert_eq!(pages_with(&mut trio, PRIVATE), 0);
    assert!(pages_with(&mut trio, OTHER) >= others + 20 * 37);
}
