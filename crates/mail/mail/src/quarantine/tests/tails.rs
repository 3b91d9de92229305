//! The loss of a page that tails share.

use super::for_good::{AWAIT_DENIALS, give_up};
use super::*;

/// Ann's second shared page has the end of her message 2, all of 3, and the start of 4.
fn with_shared_page() -> (Trio, FolderId, PageId) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    for mark in 1..=16 {
        trio.change(ANN, letter(mark)).unwrap();
    }
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    trio.run_for(SECOND);
    trio.restart();
    let page = trio.body_page(3);
    assert_eq!(page, trio.page_with(&[[3; 99], [4; 99]].concat()));
    (trio, inbox.id, page)
}

fn expunge(trio: &mut Trio, folder: FolderId, uids: UidSet) {
    trio.change(ANN, add(folder, uids, Flags::DELETED)).unwrap();
    let uids = None;
    trio.change(ANN, Change::Expunge { folder, uids }).unwrap();
}

fn assert_only_those_are_gone(trio: &mut Trio, inbox: FolderId) {
    trio.run_for(320 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    for uid in [1].into_iter().chain(5..=16) {
        assert_eq!(trio.read(ANN, inbox, uid), body(uid as u8));
    }
}

#[test]
fn its_mailbox_is_held_until_each_of_its_messages_is_given_up() {
    let (mut trio, inbox, page) = with_shared_page();
    trio.lose(&[page]);
    trio.scrub_until_named(1);
    trio.run_for(AWAIT_DENIALS);
    let whole = trio.change(ANN, give_up(5));
    assert!(matches!(whole, Err(Refusal::Invalid(_))));
    for uid in 2..=4 {
        assert_eq!(trio.quarantined(), [ANN]);
        assert_eq!(trio.read(ANN, inbox, uid), TRY_AGAIN);
        trio.change(ANN, give_up(uid)).unwrap();
    }
    trio.restart();
    trio.change(ANN, letter(17)).unwrap();
    assert_only_those_are_gone(&mut trio, inbox);
}

#[test]
fn it_holds_no_mailbox_if_its_messages_have_been_expunged() {
    let (mut trio, inbox, page) = with_shared_page();
    (2..=4).for_each(|uid| expunge(&mut trio, inbox, set(uid..=uid)));
    trio.lose(&[page]);
    trio.scrub_until_named(1);
    assert_eq!(trio.owners(), [Some(Owner::DeletedMail)]);
    trio.change(ANN, letter(17)).unwrap();
    assert_only_those_are_gone(&mut trio, inbox);
}

#[test]
fn an_expunged_tail_is_erased_whatever_becomes_of_the_worklist() {
    for lost_at in [None, Some("before"), Some("after")] {
        let (mut trio, inbox, _) = with_shared_page();
        if lost_at == Some("before") {
            trio.lose(&[account::graveyard::TREE.root()]);
        }
        expunge(&mut trio, inbox, set(3..=3));
        match lost_at {
            Some("after") => _ = trio.lose(&[account::graveyard::TREE.root()]),
            _ => trio.restart(),
        }
        trio.scrubs = true;
        trio.run_for(700 * SECOND);
        trio.restart();
        for page in (0..trio.active().replica().store().page_count()).map(PageId) {
            let image = trio.read_page(page);
            assert!(!image.windows(99).any(|it| it == [3; 99]), "{lost_at:?}");
        }
        for uid in [2, 4] {
            assert_eq!(trio.read(ANN, inbox, uid), body(uid as u8));
        }
    }
}
