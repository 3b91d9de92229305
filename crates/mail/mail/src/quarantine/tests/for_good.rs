//! Pages that no source will ever have.

use super::*;

const GRAVEYARD: PageId = PageId(5);
/// By then every copy has told the active that it has tried all it can.
pub(super) const AWAIT_DENIALS: Duration = Duration::from_secs(10);

pub(super) fn give_up(uid: u32) -> Change {
    let (folder, uid) = (INBOX.into(), Uid(uid));
    Change::GiveUp { folder, uid }
}

#[test]
fn a_mailbox_takes_mail_again_once_its_lost_message_is_given_up() {
    let (mut trio, folder) = with_mail();
    trio.lose(&[trio.body_page(b'a')]);
    trio.scrub_until_named(1);
    assert_eq!(trio.quarantined(), [ANN]);
    trio.run_for(600 * SECOND);
    _ = trio.change(ANN, add(folder, set(1..=1), Flags::DELETED));
    _ = trio.change(ANN, Change::Expunge { folder, uids: None });
    assert_eq!(trio.quarantined(), [ANN], "only the operator gives it up");
    assert!(matches!(
        trio.change(ANN, give_up(2)),
        Err(Refusal::Invalid(_))
    ));
    trio.change(ANN, give_up(1)).unwrap();
    trio.run_for(10 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    assert_eq!(trio.read(ANN, folder, 1), Err(Refusal::NoSuchMessage));
    assert_eq!(trio.read(ANN, folder, 2), body(b'b'));
    let saved = trio.change(ANN, letter(b'd'));
    assert!(saved.is_ok(), "the mailbox is still read-only: {saved:?}");
}

#[test]
fn a_long_message_is_given_up_with_its_last_copy_even_across_a_crash() {
    let (mut trio, folder) = with_mail();
    trio.change(BOB, upload(0)).unwrap();
    trio.change(BOB, upload(1)).unwrap();
    let Ok(Answer::Appended { uid, .. }) = trio.change(BOB, append_uploaded(2)) else {
        panic!("not saved");
    };
    trio.change(BOB, copy(folder, set(uid.0..=uid.0), INBOX, false))
        .unwrap();
    trio.restart();
    trio.lose(&[trio.page_with(&text(1, 600))]);
    trio.scrub_until_named(1);
    trio.run_for(AWAIT_DENIALS);
    trio.change(BOB, give_up(uid.0)).unwrap();
    trio.run_for(SECOND);
    assert_eq!(trio.quarantined(), [BOB]);
    trio.begin_and_crash(BOB, give_up(uid.0 + 1));
    trio.change(BOB, letter(b'd')).unwrap();
    assert_eq!(trio.messages(BOB), 2);
    trio.run_for(10 * SECOND);
    assert_eq!(trio.owners(), []);
}

/// Only a passive has the page, and that is away.
fn hide_the_last_source(trio: &mut Trio, page: PageId) -> NodeId {
    let images = trio.lose(&[page]);
    let away = NodeId((trio.active_node().0 + 1) % 3);
    trio.kill(away);
    trio.write_page(away, page, &images[0]);
    trio.scrub_until_named(1);
    away
}

#[test]
fn nothing_is_given_up_before_every_copy_has_answered() {
    let (page, from) = (DIRECTORY, String::new());
    for change in [give_up(1), Change::GiveUpAccounts { page, from }] {
        let (mut trio, inbox) = with_mail();
        let page = match change {
            Change::GiveUp { .. } => trio.body_page(b'a'),
            _ => DIRECTORY,
        };
        let away = hide_the_last_source(&mut trio, page);
        assert_eq!(trio.change(ANN, change.clone()), TRY_AGAIN);
        trio.link(away);
        trio.run_for(20 * SECOND);
        assert_eq!(trio.change(ANN, change), TRY_AGAIN);
        trio.restart();
        assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
    }
}

#[test]
fn nothing_is_given_up_for_a_read_error() {
    for step in 0..2 {
        let (mut trio, inbox) = with_mail();
        let page = trio.body_page(b'a');
        let images = trio.lose(&[page]);
        let holder = NodeId((trio.active_node().0 + step) % 3);
        trio.write_page(holder, page, &images[0]);
        trio.set_unreadable(holder, Some(page));
        trio.scrub_until_named(1);
        trio.run_for(20 * SECOND);
        assert_eq!(trio.change(ANN, give_up(1)), TRY_AGAIN);
        trio.set_unreadable(holder, None);
        trio.run_until(|trio| trio.quarantined().is_empty());
        assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
    }
}

#[test]
fn nothing_is_given_up_while_a_copy_has_yet_to_replay_the_page() {
    let (mut trio, inbox) = with_mail();
    trio.laggard = Some(NodeId((trio.active_node().0 + 1) % 3));
    trio.change(ANN, create_accounts(["new@example.org"]))
        .unwrap();
    trio.lose(&[DIRECTORY]);
    trio.scrub_until_named(1);
    trio.run_for(20 * SECOND);
    let (page, from) = (DIRECTORY, String::new());
    assert_eq!(
        trio.change(ANN, Change::GiveUpAccounts { page, from }),
        TRY_AGAIN
    );
    trio.laggard = None;
    trio.restart();
    trio.run_until(|trio| trio.pending_pages() == 0);
    assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
}

/// As when a source of its text returns just after the export has passed it over.
#[test]
fn a_message_that_has_lost_only_its_structure_is_not_given_up() {
    let (mut trio, _) = with_mail();
    let structure = vec![b's'; BODY_BYTES].into();
    let message = NewMessage {
        structure,
        ..message(10)
    };
    let Ok(Answer::Appended { uid, .. }) = trio.change(BOB, append(message)) else {
        panic!("not saved");
    };
    trio.restart();
    trio.lose(&[trio.body_page(b's')]);
    trio.scrub_until_named(1);
    trio.run_for(AWAIT_DENIALS);
    let answer = trio.change(BOB, give_up(uid.0));
    assert!(matches!(answer, Err(Refusal::Invalid(_))), "{answer:?}");
}

#[test]
fn no_node_is_cut_out_while_a_copy_is_away() {
    let (mut trio, _) = with_mail();
    trio.change(BOB, Change::DeleteAccount).unwrap();
    hide_the_last_source(&mut trio, GRAVEYARD);
    trio.run_for(320 * SECOND);
    assert_eq!(trio.owners(), [Some(Owner::Graveyard)]);
}

#[test]
fn a_mailbox_takes_mail_again_if_a_stopped_expunge_takes_its_lost_message() {
    let (mut trio, folder) = with_mail();
    for _ in 0..12 {
        trio.change(ANN, copy(folder, set(2..=u32::MAX), INBOX, false))
            .unwrap();
    }
    trio.change(ANN, upload(0)).unwrap();
    let Ok(Answer::Appended { uid, .. }) = trio.change(ANN, append_uploaded(1)) else {
        panic!("not saved");
    };
    trio.change(ANN, add(folder, set(2..=u32::MAX), Flags::DELETED))
        .unwrap();
    trio.restart();
    trio.lose(&[trio.page_with(&text(0, 600))]);
    trio.begin_and_crash(ANN, Change::Expunge { folder, uids: None });
    trio.scrub_until_named(1);
    trio.restart();
    trio.scrub_until_named(1);
    assert_eq!(trio.ask(ANN, Query::Usage), TRY_AGAIN);
    trio.change(ANN, give_up(uid.0)).unwrap();
    trio.run_for(10 * SECOND);
    assert_eq!((trio.owners(), trio.messages(ANN)), (vec![], 1));
}

#[test]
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

/// As after a migration, the deleted account's UIDVALIDITY is far ahead of the clock.
#[test]
fn no_uid_validity_comes_back_after_the_graveyard_is_lost() {
    const SOURCE: UidValidity = UidValidity(3_000_000_000);
    let fill = |trio: &mut Trio, validity| {
        let step = Step::Begin {
            name: "Old".into(),
            seen: None,
            uid_validity: validity,
            is_validity_shared: false,
            is_vouched_for: false,
        };
        let transfer = TransferId(1);
        trio.change(BOB, Change::Transfer { transfer, step })
            .unwrap();
        let names = vec!["Old".into()];
        match trio.ask(BOB, Query::Origins { names }) {
            Ok(Answer::Origins(origins)) => origins[0].folder.uid_validity,
            other => panic!("{other:?}"),
        }
    };
    let losses = [&[GRAVEYARD][..], &[GRAVEYARD, RECEIPTS]];
    for (lost, has_skipped) in losses.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut trio, _) = with_mail();
        // The first folder after the restart skips some ids.
        let (name, uses) = ("First".into(), Default::default());
        if has_skipped {
            trio.change(BOB, Change::CreateFolder { name, uses })
                .unwrap();
        }
        assert_eq!(fill(&mut trio, SOURCE), SOURCE);
        trio.change(BOB, Change::DeleteAccount).unwrap();
        trio.lose(lost);
        trio.scrubs = true;
        trio.run_until(|trio| trio.owners().contains(&Some(Owner::Graveyard)));
        trio.scrubs = false;
        trio.run_for(320 * SECOND);
        trio.change(BOB, create_accounts([BOB])).unwrap();
        let Ok(Answer::Appended { uid_validity, .. }) = trio.change(BOB, letter(b'd')) else {
            panic!("no mail is taken");
        };
        assert!(uid_validity.0 > SOURCE.0);
        let Ok(Answer::Slots(report)) = trio.ask(BOB, Query::Slots) else {
            panic!("the count of skips is not told");
        };
        let skipped =
            crate::account::graveyard::IDS_OF_UNRECORDED_NAMES + 128 * report.skips as u32;
        match lost.len() {
            // The highest is known. The folder "Old" had the id after it.
            1 => assert_eq!(uid_validity.0, SOURCE.0 + 2 + skipped),
            // Above all that a transfer can have brought.
            _ => assert!(uid_validity.0 > 13 << 28, "{uid_validity:?}"),
        }
        assert!(fill(&mut trio, SOURCE).0 > SOURCE.0);
    }
}

#[test]
fn the_accounts_of_a_lost_directory_page_can_be_given_up_and_made_again() {
    let (mut trio, inbox) = with_mail();
    let give_up = Change::GiveUpAccounts {
        page: DIRECTORY,
        from: String::new(),
    };
    assert!(matches!(
        trio.change(BOB, give_up.clone()),
        Err(Refusal::Invalid(_))
    ));
    trio.lose(&[trio.body_page(b'a')]);
    trio.scrub_until_named(1);
    trio.lose(&[DIRECTORY]);
    trio.scrub_until_named(2);
    trio.run_for(600 * SECOND);
    assert_eq!(trio.ask(BOB, Query::Recipient), TRY_AGAIN);

    trio.change(BOB, give_up).unwrap();
    assert_eq!(
        trio.ask(BOB, Query::Recipient),
        Err(Refusal::AccountsInDoubt)
    );
    trio.change(ANN, create_accounts([ANN])).unwrap();
    let Ok(Answer::Appended { uid_validity, .. }) = trio.change(ANN, letter(b'd')) else {
        panic!("no mail is taken");
    };
    assert!(uid_validity.0 > inbox.0.max(3 << 30));
    trio.change(BOB, Change::ConfirmAccounts).unwrap();
    assert_eq!(trio.ask(BOB, Query::Recipient), Err(Refusal::NoSuchAccount));
    trio.run_for(320 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
}

/// The list of drafts still leads into that tree, where a branch has become an empty leaf.
#[test]
fn space_is_freed_after_a_given_up_account_has_had_an_upload_under_a_lost_branch() {
    let (mut trio, _) = with_mail();
    for _ in 0..6000 {
        trio.change(ANN, append(message(2000))).unwrap();
    }
    let pages = (7..trio.active().replica().store().page_count()).map(PageId);
    trio.change(ANN, upload(0)).unwrap();
    trio.restart();
    let level = |page| trio.read_page(page)[PAGE_BYTES - candor_store::PAYLOAD_BYTES];
    let branches = Vec::from_iter(pages.filter(|&it| level(it) == 1));
    assert!(branches.len() > 1);
    trio.lose(&[&branches[..], &[DIRECTORY]].concat());
    trio.scrub_until_named(branches.len() + 1);
    trio.run_for(AWAIT_DENIALS);
    let (page, from) = (DIRECTORY, String::new());
    trio.change(BOB, Change::GiveUpAccounts { page, from })
        .unwrap();
    trio.run_for(320 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.run_for(UPLOAD_LEASE + 10 * SECOND);
    trio.change(ANN, letter(b'd')).unwrap();
    trio.run_for(SECOND);
}

#[test]
fn a_graveyard_that_has_lost_all_its_leaves_goes_on() {
    let (mut trio, inbox) = with_mail();
    let names = Vec::from_iter((0..900).map(|it| format!("gone{it:03}@example.org")));
    for names in names.chunks(100) {
        trio.change(ANN, create_accounts(names)).unwrap();
    }
    for name in &names {
        trio.change(name, Change::DeleteAccount).unwrap();
    }
    trio.restart();
    let pages = (7..trio.active().replica().store().page_count()).map(PageId);
    let is_leaf = |&page: &PageId| {
        let image = trio.read_page(page);
        let keys = image[..PAGE_BYTES].windows(5);
        keys.filter(|it| *it == b"\x02gone").count() > 5
    };
    let leaves = Vec::from_iter(pages.filter(is_leaf));
    assert!(leaves.len() > 1);
    trio.lose(&leaves);
    trio.scrub_until_named(leaves.len());
    trio.run_for(320 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    trio.change(ANN, create_accounts(&names[..1])).unwrap();
    trio.change(&names[0], Change::DeleteAccount).unwrap();
    assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
}

/// Returns the page, and where its range begins.
fn lose_listing(trio: &mut Trio, who: &str) -> (PageId, String) {
    trio.restart();
    let page = trio.page_with(who.as_bytes());
    trio.lose(&[page]);
    trio.scrub_until_named(1);
    trio.run_for(AWAIT_DENIALS);
    match trio.owners().remove(0) {
        Some(Owner::Directory { from, .. }) => (page, from),
        other => panic!("{other:?}"),
    }
}

/// The tree parts two leaves by the shortest key that will do, which may end within a letter.
#[test]
fn accounts_are_given_up_though_their_range_begins_within_a_letter() {
    let mut trio = Trio::new();
    let letters = ('\u{4e00}'..).step_by(64).take(320);
    let names = Vec::from_iter(letters.map(|it| format!("{it}{0}@{0}.{0}.org", "a".repeat(60))));
    for names in names.chunks(100) {
        trio.change(ANN, create_accounts(names)).unwrap();
    }
    let (page, from) = lose_listing(&mut trio, &names[160]);
    trio.change(ANN, Change::GiveUpAccounts { page, from })
        .unwrap();
    assert_eq!(
        trio.ask(&names[160], Query::Account),
        Err(Refusal::NoSuchAccount)
    );
    trio.ask(&names[0], Query::Account).unwrap();
    trio.ask(&names[319], Query::Account).unwrap();
}

#[test]
fn a_given_up_account_is_not_restored_with_the_password_of_an_earlier_deletion() {
    let (mut trio, _) = with_mail();
    let Ok(Answer::Account(first, was)) = trio.ask(ANN, Query::Account) else {
        panic!("no account");
    };
    let locked = Account {
        password_hash: "none".into(),
        ..first
    };
    let revive = Change::ReviveAccount { was, locked };
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.change(ANN, revive.clone()).unwrap();
    trio.change(ANN, Change::SetPassword { hash: "new".into() })
        .unwrap();
    let (page, from) = lose_listing(&mut trio, ANN);
    trio.change(ANN, Change::GiveUpAccounts { page, from })
        .unwrap();
    assert_eq!(
        trio.change(ANN, revive),
        Ok(Answer::Revival(Revival::MadeLocked))
    );
    let Ok(Answer::Access(account, access, _)) = trio.ask(ANN, Query::Access) else {
        panic!("no account");
    };
    assert!(account.password_hash == "none" && access.is_suspended);
}

#[test]
fn a_lost_page_of_an_upload_that_the_drafts_have_forgotten_holds_no_mailbox() {
    let (mut trio, _) = with_mail();
    trio.change(ANN, upload(0)).unwrap();
    trio.lose(&[DRAFTS]);
    trio.scrub_until_named(1);
    trio.run_for(70 * SECOND);
    trio.lose(&[trio.page_with(&text(0, 600))]);
    trio.scrub_until_named(1);
    trio.run_for(10 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    trio.change(ANN, letter(b'd')).unwrap();
}
