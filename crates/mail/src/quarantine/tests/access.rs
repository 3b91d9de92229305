//! A quarantine never keeps the operator from ending access.

use super::*;

fn quarantine_ann(loses_root: bool) -> (Trio, FolderId) {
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

// Known issue, expected to fail: a tree with a lost page is never freed, so its copies stay "repairing".
#[test]
#[should_panic(expected = "the page is still awaited")]
fn a_lost_page_of_a_deleted_accounts_tree_is_forgotten() {
    let (mut trio, _) = quarantine_ann(true);
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(600 * SECOND);
    let left = (trio.owners(), trio.pending_pages());
    assert_eq!(left, (vec![], 0), "the page is still awaited");
}
