//! Pages that no source will ever have.

use super::*;

const GRAVEYARD: PageId = PageId(5);

// Known issue, expected to fail: nothing gives the page up, not even deleting its message.
#[test]
#[should_panic(expected = "the mailbox is still read-only")]
fn a_mailbox_takes_mail_again_once_its_lost_message_is_given_up() {
    let (mut trio, folder) = with_mail();
    trio.lose(&[trio.body_page(b'a')]);
    trio.scrub_until_named(1);
    assert_eq!(trio.quarantined(), [ANN]);
    trio.run_for(600 * SECOND);
    _ = trio.change(ANN, add(folder, set(1..=1), Flags::DELETED));
    _ = trio.change(ANN, Change::Expunge { folder, uids: None });
    trio.run_for(10 * SECOND);
    let saved = trio.change(ANN, letter(b'd'));
    assert!(saved.is_ok(), "the mailbox is still read-only: {saved:?}");
}

// Known issue, expected to fail: unlike most shared pages, the graveyard is never made anew.
#[test]
#[should_panic(expected = "accounts can be neither created nor deleted")]
fn accounts_are_created_and_deleted_though_the_graveyard_is_lost() {
    let (mut trio, _) = with_mail();
    trio.change(BOB, Change::DeleteAccount).unwrap();
    trio.lose(&[GRAVEYARD]);
    trio.scrub_until_named(1);
    assert_eq!(trio.owners(), [Some(Owner::Graveyard)]);
    trio.run_for(600 * SECOND);
    let created = trio.change(ANN, create_accounts(["new@example.org"]));
    let deleted = trio.change(ANN, Change::DeleteAccount);
    assert!(
        created.is_ok() || deleted.is_ok(),
        "accounts can be neither created nor deleted: {created:?}, {deleted:?}"
    );
    created.and(deleted).unwrap();
}
