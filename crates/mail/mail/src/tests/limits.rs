//! Bounds on what an account can make the store hold, and changes on a disk without room.

use candor_store::PAGE_BYTES;
use candor_tree::{Progress, space};

use super::support::*;
use crate::message::uploads::KEPT_SECONDS;
use crate::*;

const MIB: u64 = 1 << 20;

fn with_quota(bytes: u64) -> (Lone, FolderId) {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, Change::SetQuota { bytes: Some(bytes) });
    (lone, inbox)
}

fn allocated_bytes(lone: &mut Lone) -> u64 {
    u64::from(lone.allocated()) * PAGE_BYTES as u64
}

fn keyword(bytes: usize) -> Flags {
    flags(0, &[&"k".repeat(bytes)])
}

fn piece_of(upload: u8) -> Change {
    Change::Upload {
        upload: UploadId([upload; 16]),
        offset: 0,
        piece: text(upload, PIECE_BYTES),
        mail_bytes: PIECE_BYTES as u64,
    }
}

/// Doubles the INBOX until that is refused, and then adds single copies until that is too.
fn copy_until_over_limit(lone: &mut Lone, inbox: FolderId) {
    let first = lone.open(ANN, INBOX).uids.min().unwrap();
    for uids in [EVERY, first..=first] {
        let mut results =
            (0..30_000).map(|_| lone.change(ANN, copy(inbox, set(uids.clone()), INBOX, false)));
        assert!(is_over_limit(results.find(Result::is_err).unwrap()));
    }
}

fn assert_can_flag_move_and_delete(lone: &mut Lone, inbox: FolderId) {
    let usual = flags(Flags::SEEN, &["$Junk", "$Forwarded"]);
    lone.must(ANN, store(inbox, set(EVERY), FlagEdit::Add, usual));
    lone.must(ANN, create_folder("Trash"));
    lone.must(ANN, copy(inbox, set(EVERY), "Trash", true));
    let trash = lone.open(ANN, "Trash").folder.id;
    lone.expunge(ANN, trash, set(1..=3));
    lone.must(ANN, delete_folder("Trash"));
}

#[test]
fn keywords_structures_and_entries_are_bounded_by_the_quota() {
    for (keyword_bytes, structure_bytes) in [(32_000, 0), (3_100, 0), (1, 200_000), (1, 0)] {
        let (mut lone, inbox) = with_quota(MIB);
        let tiny = NewMessage {
            flags: keyword(keyword_bytes),
            structure: text(1, structure_bytes),
            ..message(1)
        };
        lone.must(ANN, append(tiny.clone()));
        copy_until_over_limit(&mut lone, inbox);
        assert!(is_over_limit(lone.change(ANN, append(tiny.clone()))));
        let batch = lone.spool(ANN, INBOX, &[tiny.clone(), tiny.clone()]);
        assert!(is_over_limit(lone.change(ANN, batch)));
        assert!(allocated_bytes(&mut lone) < 8 * MIB);
        let messages = lone.open(ANN, INBOX).uids.len();
        let usage = Answer::Usage {
            messages,
            bytes: messages,
        };
        assert_eq!(lone.ask(ANN, Query::Usage), Ok(usage));

        assert_can_flag_move_and_delete(&mut lone, inbox);
        lone.must(ANN, append(tiny));
        copy_until_over_limit(&mut lone, inbox);
        assert_eq!(lone.open(ANN, INBOX).uids.len(), messages);
    }
}

#[test]
fn keywords_that_are_stored_later_count_too_and_a_refusal_sets_none() {
    let (mut lone, inbox) = with_quota(MIB);
    lone.fill(inbox, 3000);
    for edit in [FlagEdit::Add, FlagEdit::Replace] {
        let before = lone.open(ANN, INBOX).folder.highest_modseq;
        assert!(is_over_limit(
            lone.change(ANN, store(inbox, set(EVERY), edit, keyword(30_000)))
        ));
        assert_eq!(lone.open(ANN, INBOX).folder.highest_modseq, before);
        for _ in 0..3 {
            lone.must(ANN, store(inbox, set(1..=100), edit, keyword(30_000)));
            lone.must(
                ANN,
                store(inbox, set(EVERY), FlagEdit::Remove, keyword(30_000)),
            );
        }
    }
}

#[test]
fn folders_do_not_keep_the_keywords_of_mail_that_has_passed_through() {
    let (mut lone, inbox) = with_quota(MIB);
    lone.must(ANN, append(message(1)));
    for name in (0..400).map(|number| format!("f{number}")) {
        lone.must(ANN, create_folder(&name));
        lone.must(ANN, copy(inbox, set(1..=1), &name, false));
        let folder = lone.open(ANN, &name).folder.id;
        for edit in [FlagEdit::Add, FlagEdit::Remove] {
            lone.must(ANN, store(folder, set(1..=1), edit, keyword(16_000)));
        }
    }
    assert!(allocated_bytes(&mut lone) < 3 * MIB);

    // With no room to remember an expunge, a session is told what is left instead.
    let watch = lone.open(ANN, INBOX).watch;
    lone.expunge(ANN, inbox, set(1..=1));
    assert_eq!(
        lone.changes(ANN, watch).expunged,
        Expunged::AllBut(UidSet::new())
    );
}

#[test]
fn open_uploads_share_a_bound_and_give_it_back_when_they_end_or_expire() {
    let (mut lone, _) = with_quota(2 * MIB);
    (0..10).for_each(|upload| _ = lone.must(ANN, piece_of(upload)));
    assert_eq!(lone.change(ANN, piece_of(10)), Err(Refusal::Unavailable));
    lone.must(BOB, piece_of(10));
    lone.must(ANN, piece_of(9));
    let upload = UploadId([9; 16]);
    lone.must(ANN, Change::AbandonUpload { upload });
    lone.must(ANN, piece_of(10));

    let upload = UploadId([0; 16]);
    for _ in 0..3 {
        lone.served_seconds += KEPT_SECONDS / 2;
        lone.must(ANN, Change::RenewUpload { upload });
        lone.tidy();
    }
    assert!(allocated_bytes(&mut lone) < 2 * MIB);
    lone.must(ANN, piece_of(11));
    let uploaded = Some((upload, PIECE_BYTES as u64));
    lone.must(
        ANN,
        append(NewMessage {
            uploaded,
            ..message(1)
        }),
    );
}

#[test]
fn without_room_to_grow_new_mail_takes_only_free_pages_however_scattered() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    (0..400).for_each(|_| _ = lone.must(ANN, append(message(10_000))));
    lone.store.limit_growth(Some(0), false);
    assert_eq!(
        lone.change(ANN, append(message(50_000))),
        Err(Refusal::NoRoom)
    );
    assert_eq!(lone.change(ANN, upload(0)), Err(Refusal::NoRoom));

    lone.expunge(ANN, inbox, (1..=400).step_by(40).collect());
    let high_water = |lone: &mut Lone| {
        lone.read(|pages| Ok(space::usage(pages)?))
            .unwrap()
            .high_water
    };
    let before = high_water(&mut lone);
    let taken = (0..10).take_while(|_| lone.change(ANN, append(message(50_000))).is_ok());
    assert_eq!(taken.count(), 2);
    assert_eq!(high_water(&mut lone), before);
}

#[test]
fn a_long_change_that_finds_no_room_leaves_its_mailbox_open_and_unchanged() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 100);
    lone.stride = Stride::SHORTEST;
    lone.store.limit_growth(Some(10_000), false);
    let before = lone.open(ANN, INBOX);
    for change in [
        copy(inbox, set(EVERY), INBOX, false),
        store(inbox, set(EVERY), FlagEdit::Add, keyword(500)),
    ] {
        assert_eq!(lone.change(ANN, change), Err(Refusal::FoundNoRoom));
        assert_eq!(lone.open(ANN, INBOX), before);
    }
    lone.store.limit_growth(None, false);
    assert_eq!(lone.change(ANN, append(message(1))), Err(Refusal::NoRoom));
    assert_can_flag_move_and_delete(&mut lone, inbox);
    lone.must(ANN, Change::DeleteAccount);
}

/// Takes Ann's change as far as the first step that can no longer be refused.
fn begin_applying(lone: &mut Lone, change: Change) -> Call {
    let call = lone.new_call(ANN, Operation::Change(change));
    assert_eq!(lone.attempt(&call).unwrap(), None);
    let before = lone.allocated();
    while lone.allocated() < before + 10 {
        assert_eq!(lone.resume(ANN), Progress::More);
    }
    call
}

#[test]
fn the_space_that_a_long_change_will_take_is_given_to_no_other_change() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 200);
    let call = begin_applying(
        &mut lone,
        store(inbox, set(EVERY), FlagEdit::Add, keyword(30_000)),
    );
    lone.restart(CACHE_BYTES);
    lone.store.limit_growth(Some(4 * MIB), false);
    assert_eq!(lone.change(BOB, piece_of(0)), Err(Refusal::NoRoom));
    lone.call(&call).unwrap();
    lone.must(BOB, piece_of(0));
}

#[test]
fn a_large_change_pauses_on_a_full_disk_until_deleting_makes_room() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 200);
    (0..20).for_each(|_| _ = lone.must(BOB, append(message(500_000))));
    let call = begin_applying(
        &mut lone,
        store(inbox, set(EVERY), FlagEdit::Add, keyword(30_000)),
    );
    lone.store.limit_growth(None, false);
    let before = lone.allocated();
    assert_eq!(lone.call(&call), Err(Refusal::NoRoom));
    assert_eq!(lone.allocated(), before);

    let bobs = lone.open(BOB, INBOX).folder.id;
    lone.expunge(BOB, bobs, set(EVERY));
    lone.tidy();
    assert_eq!(lone.open(ANN, INBOX).uids.len(), 200);
    assert!(lone.allocated() > 400);
}

#[test]
fn an_account_that_never_had_mail_takes_no_page_of_a_full_disk() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.store.limit_growth(None, false);
    let subscribe = Change::Subscribe { name: INBOX.into() };
    for change in [create_folder("Trash"), subscribe] {
        assert_eq!(lone.change(BOB, change), Err(Refusal::NoRoom));
    }
    assert!(lone.tree(BOB).is_none());
}

#[test]
fn an_account_can_add_only_a_few_names_and_keywords_to_a_full_disk() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 3000);
    lone.store.limit_growth(None, false);
    let before = allocated_bytes(&mut lone);
    for edit in [FlagEdit::Add, FlagEdit::Replace] {
        let change = store(inbox, set(1..=10), edit, keyword(120));
        assert_eq!(lone.change(ANN, change), Err(Refusal::NoRoom));
    }
    assert_can_flag_move_and_delete(&mut lone, inbox);

    let subscribe = |name: &str| Change::Subscribe { name: name.into() };
    for add in [create_folder, subscribe] {
        let mut results = (0..1000).map(|number| lone.change(ANN, add(&format!("f/{number}"))));
        assert_eq!(results.find(Result::is_err), Some(Err(Refusal::NoRoom)));
    }
    let longer = rename("f", &"f".repeat(900));
    assert_eq!(lone.change(ANN, longer), Err(Refusal::NoRoom));
    lone.must(ANN, rename("f", "g"));
    assert!(allocated_bytes(&mut lone) < before + MIB / 4);
}

#[test]
fn marking_mail_as_deleted_takes_no_space_when_its_modseq_gains_a_digit() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 30_000);
    for edit in [FlagEdit::Add, FlagEdit::Remove].repeat(100) {
        let seen = flags(Flags::SEEN, &[]);
        lone.must(ANN, store(inbox, set(1..=1), edit, seen));
    }
    let before = lone.allocated();
    lone.must(ANN, add(inbox, set(EVERY), Flags::DELETED));
    assert!(lone.allocated() < before + before / 10);
}
