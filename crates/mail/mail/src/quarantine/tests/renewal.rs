//! Pages that all mailboxes share, and that hold no mail, are made anew.

use super::*;

fn expunge(trio: &mut Trio, who: &str, folder: FolderId, uid: u32) -> Result<Answer, Refusal> {
    trio.change(who, add(folder, set(uid..=uid), Flags::DELETED))?;
    trio.change(who, Change::Expunge { folder, uids: None })
}

fn wait_until_healed(trio: &mut Trio) {
    trio.run_until(|trio| trio.owners().is_empty() && trio.pending_pages() == 0);
}

/// Returns their calls, once the receipts are on the disks.
fn leave_receipts(trio: &mut Trio, count: usize) -> Vec<Call> {
    let mut calls = Vec::new();
    for _ in 0..count {
        let mut call = trio.new_call(ANN, Operation::Change(Change::SetQuota { bytes: None }));
        call.id.run = u64::from_be_bytes(*b"this run");
        trio.call(call.clone()).unwrap();
        calls.push(call);
    }
    trio.restart();
    calls
}

fn leaf_with_receipt(trio: &Trio, Call { id, .. }: &Call) -> PageId {
    let leaf = trio.page_with(&[id.run.to_be_bytes(), id.number.to_be_bytes()].concat());
    assert_ne!(leaf, RECEIPTS);
    leaf
}

#[test]
fn mail_is_read_and_nobody_is_blamed_while_a_page_that_every_change_needs_is_lost() {
    for (page, owner) in [(SUMMARY, Owner::SpaceSummary), (RECEIPTS, Owner::Receipts)] {
        let (mut trio, inbox) = with_mail();
        trio.lose(&[page]);
        assert_eq!(trio.change(ANN, letter(b'd')), TRY_AGAIN);
        let asked = trio.now;
        assert_eq!(trio.change(ANN, letter(b'd')), TRY_AGAIN);
        assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
        assert_eq!((trio.owners(), trio.now), (vec![Some(owner)], asked));
        assert_eq!(
            trio.ask(ANN, Query::Quarantined),
            Ok(Answer::Quarantined(false))
        );
        trio.run_for(SECOND);
        trio.change(ANN, letter(b'd')).unwrap();
    }
}

#[test]
fn a_lost_summary_is_worked_out_again_with_its_free_space() {
    let (mut trio, inbox) = with_mail();
    let freed = trio.body_page(b'b');
    expunge(&mut trio, ANN, inbox, 2).unwrap();
    trio.lose(&[SUMMARY]);
    assert_eq!(trio.change(BOB, letter(b'd')), TRY_AGAIN);
    wait_until_healed(&mut trio);
    trio.change(BOB, letter(b'd')).unwrap();
    trio.change(BOB, letter(b'e')).unwrap();
    trio.restart();
    assert_eq!(trio.body_page(b'd'), freed);
    assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
    for (uid, mark) in (1..).zip(*b"cde") {
        assert_eq!(trio.read_later(BOB, inbox, uid), body(mark));
    }
}

#[test]
fn mail_for_accounts_that_were_given_up_still_waits_once_the_receipts_are_lost() {
    let (mut trio, _) = with_mail();
    trio.lose(&[DIRECTORY]);
    trio.scrub_until_named(1);
    trio.run_for(600 * SECOND);
    let (page, from) = (DIRECTORY, String::new());
    (trio.change(BOB, Change::GiveUpAccounts { page, from })).unwrap();
    trio.lose(&[RECEIPTS]);
    assert_eq!(trio.change(ANN, create_accounts([ANN])), TRY_AGAIN);
    trio.run_for(5 * SECOND);
    trio.change(ANN, create_accounts([ANN])).unwrap();
    let answer = trio.ask(BOB, Query::Recipient);
    assert_eq!(answer, Err(Refusal::AccountsInDoubt));
}

#[test]
fn lost_receipts_stop_no_new_change_and_let_no_old_one_happen_twice() {
    let (mut trio, _) = with_mail();
    let first = trio.new_call(ANN, Operation::Change(letter(b'd')));
    let mut retry = first.clone();
    retry.id.is_retry = true;
    trio.call(retry.clone()).unwrap();
    for round in 1..=2 {
        let old = trio.new_call(BOB, Operation::Change(letter(b'e')));
        trio.call(old.clone()).unwrap();
        trio.lose(&[RECEIPTS]);
        assert_eq!(trio.change(BOB, letter(b'f')), TRY_AGAIN);
        wait_until_healed(&mut trio);
        trio.change(BOB, letter(b'f')).unwrap();
        // The first sending of a call may be the last to arrive.
        for late in [first.clone(), retry.clone(), old] {
            assert!(matches!(trio.call(late), Err(Refusal::NewEra(_))));
        }
        assert_eq!((trio.messages(ANN), trio.messages(BOB)), (3, 1 + 2 * round));
    }
}

#[test]
fn a_lost_leaf_of_the_receipts_starts_a_new_era_too() {
    let (mut trio, _) = with_mail();
    let last = leave_receipts(&mut trio, 1000).pop().unwrap();
    trio.lose(&[leaf_with_receipt(&trio, &last)]);
    assert_eq!(trio.call(last.clone()), TRY_AGAIN);
    wait_until_healed(&mut trio);
    assert!(matches!(trio.call(last), Err(Refusal::NewEra(_))));
    trio.change(ANN, letter(b'd')).unwrap();
}

#[test]
fn a_lost_bitmap_awaits_a_source_and_then_counts_its_pages_as_taken() {
    for lost in [&[BITMAP][..], &[BITMAP, SUMMARY]] {
        let (mut trio, inbox) = with_mail();
        expunge(&mut trio, ANN, inbox, 2).unwrap();
        trio.lose(lost);
        trio.scrub_until_named(lost.len());
        trio.run_for(50 * SECOND);
        assert_eq!(expunge(&mut trio, BOB, inbox, 1), TRY_AGAIN);
        wait_until_healed(&mut trio);
        expunge(&mut trio, BOB, inbox, 1).unwrap();
        for (uid, mark) in (2..).zip(*b"def") {
            trio.change(BOB, letter(mark)).unwrap();
            assert_eq!(trio.read_later(BOB, inbox, uid), body(mark));
        }
        assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
    }
}

#[test]
fn lost_drafts_cost_only_the_uploads_that_were_under_way() {
    let (mut trio, inbox) = with_mail();
    trio.change(ANN, upload(0)).unwrap();
    trio.lose(&[DRAFTS]);
    assert_eq!(trio.change(BOB, upload(0)), TRY_AGAIN);
    trio.run_for(50 * SECOND);
    wait_until_healed(&mut trio);
    assert_eq!(trio.change(ANN, upload(1)), TRY_AGAIN);
    assert_eq!(trio.change(ANN, append_uploaded(2)), TRY_AGAIN);
    trio.change(BOB, upload(0)).unwrap();
    trio.change(BOB, append_uploaded(1)).unwrap();
    let first_piece = Answer::Content(Packed::plain(text(0, PIECE_BYTES)));
    assert!(trio.read_later(BOB, inbox, 2) == Ok(first_piece));
}

/// `NewEra` would tell the sender that its one sending did nothing, and it would send it again.
#[test]
fn a_long_change_that_loses_its_receipt_is_not_invited_to_happen_again() {
    let (mut trio, inbox) = with_mail();
    let double = || copy(inbox, set(EVERY), INBOX, false);
    for _ in 0..10 {
        trio.change(ANN, double()).unwrap();
    }
    let middle = leave_receipts(&mut trio, 3000).swap_remove(1500);
    trio.lose(&[leaf_with_receipt(&trio, &middle)]);
    // This brings into memory all that the change needs to begin.
    trio.change(ANN, double()).unwrap();
    assert_eq!(trio.call(middle), TRY_AGAIN);
    trio.run_until(|trio| trio.owners() == [Some(Owner::Receipts)]);

    let before = trio.messages(ANN);
    let call = trio.new_call(ANN, Operation::Change(double()));
    let answer = trio.call_and_freeze(call, SECOND);
    assert_eq!(trio.messages(ANN), 2 * before);
    assert_eq!(answer, Err(Refusal::InDoubt));
}
