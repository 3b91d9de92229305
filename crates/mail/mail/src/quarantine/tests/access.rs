//! A quarantine never keeps the operator from ending access.

use super::*;

pub(super) fn quarantine_ann(loses_root: bool) -> (Trio, FolderId) {
    let (mut trio, inbox) = with_mail();
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    trio.read(ANN, inbox, 1).unwrap_err();
    if loses_root {
        let [Some(Owner::Mailbox { root, .. })] = trio.owners()[..] else {
            panic!("no owner");
        };
        trio.restart_with(&[page], &images[0]);
        trio.lose(&[root]);
        trio.read(ANN, inbox, 1).unwrap_err();
    }
    trio.run_for(SECOND);
    assert_eq!(trio.quarantined(), [ANN]);
    (trio, inbox)
}

#[test]
fn a_quarantined_account_can_be_suspended_and_given_a_new_password_but_not_late() {
    for loses_root in [false, true] {
        let (mut trio, _) = quarantine_ann(loses_root);
        let password = |hash: &str| Change::SetPassword { hash: hash.into() };
        let late = trio.new_call(ANN, Operation::Change(password("old")));
        trio.change(ANN, password("new")).unwrap();
        trio.change(ANN, Change::EditAccess(AccessEdit::Suspend))
            .unwrap();
        assert!(matches!(trio.send(late), Err(Refusal::Overtaken(..))));
        let Ok(Answer::Access(account, access, _)) = trio.ask(ANN, Query::Access) else {
            panic!("no account");
        };
        assert!(account.password_hash == "new" && access.is_suspended);
        assert_eq!(trio.quarantined(), [ANN]);
    }
}

#[test]
fn a_quarantined_account_can_be_deleted_and_its_address_then_takes_mail_again() {
    for (loses_root, crashes) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut trio, old_inbox) = quarantine_ann(loses_root);
        match crashes {
            true => trio.begin_and_crash(ANN, Change::DeleteAccount),
            false => _ = trio.change(ANN, Change::DeleteAccount).unwrap(),
        }
        assert_eq!(
            trio.change(ANN, create_accounts([ANN])),
            Ok(Answer::Created(1))
        );
        let Ok(Answer::Appended { uid_validity, .. }) = trio.change(ANN, letter(b'd')) else {
            panic!("it is still read-only");
        };
        assert!(uid_validity.0 > old_inbox.0);
        trio.run_for(3 * SECOND);
        let left = Vec::from_iter(loses_root.then_some(Some(Owner::DeletedMail)));
        assert_eq!(trio.owners(), left);
    }
}

#[test]
fn a_lost_page_of_a_deleted_accounts_tree_is_forgotten() {
    let (mut trio, _) = quarantine_ann(true);
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(600 * SECOND);
    let left = (trio.owners(), trio.pending_pages());
    assert_eq!(left, (vec![], 0), "the page is still awaited");
}

#[test]
fn a_lost_leaf_is_cut_out_of_a_deleted_account_and_a_lost_page_under_it_is_forgotten() {
    let (mut trio, inbox) = with_mail();
    for _ in 0..400 {
        trio.change(ANN, append(message(200))).unwrap();
    }
    let needle = NewMessage {
        structure: b"needle"[..].into(),
        last_piece: vec![b'n'; candor_store::PAYLOAD_BYTES].into(),
        ..message(0)
    };
    trio.change(ANN, append(needle)).unwrap();
    // These push it out of the head.
    for _ in 0..60 {
        trio.change(ANN, append(message(200))).unwrap();
    }
    trio.restart();
    let (leaf, hidden) = (trio.page_with(b"needle"), trio.body_page(b'n'));
    let freed = trio.body_page(b'a');
    trio.lose(&[leaf, hidden]);
    trio.scrub_until_named(2);
    // While its mailbox lives, a source of the leaf would bring the page under it back into use.
    trio.run_for(4000 * SECOND);
    assert_eq!(trio.pending_pages(), 6);
    assert!(trio.owners().contains(&Some(Owner::Hidden)));

    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(320 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    assert_eq!(trio.read(BOB, inbox, 1), body(b'c'));
    for _ in 0..30 {
        trio.change(BOB, letter(b'z')).unwrap();
    }
    trio.restart();
    assert_eq!(trio.read_page(freed)[1000], b'z');
}
