use candor_store::{JobId, WritePages};
use candor_tree::Tree;

use super::support::*;
use crate::schema::{FolderState, keys, records};
use crate::schema::{Origin, SourceValidity};
use crate::*;

fn deliver(lone: &mut Lone) -> u32 {
    match lone.must(ANN, append(message(10))) {
        Answer::Appended { uid, .. } => uid.0,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_folder_skips_once_for_each_step_and_only_when_it_changes() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    assert_eq!(deliver(&mut lone), 1);
    let before = lone.open(ANN, INBOX).folder;
    lone.skips = 2;
    lone.must(ANN, add(inbox, set(EVERY), 0));
    assert_eq!(lone.open(ANN, INBOX).folder, before);

    lone.must(ANN, add(inbox, set(EVERY), Flags::SEEN));
    let after = lone.open(ANN, INBOX).folder;
    assert_eq!(after.uid_next, before.uid_next);
    assert!(after.highest_modseq.0 > before.highest_modseq.0 + 1_000_000);
    assert_eq!(deliver(&mut lone), 2 * SKIPPED_UIDS + 2);
    assert_eq!(deliver(&mut lone), 2 * SKIPPED_UIDS + 3);
    let modseq = lone.open(ANN, INBOX).folder.highest_modseq;
    assert_eq!(modseq.0, after.highest_modseq.0 + 2);
    lone.skips = 3;
    assert_eq!(deliver(&mut lone), 3 * SKIPPED_UIDS + 4);
}

#[test]
fn a_long_change_keeps_the_uids_that_it_began_with() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Trash"));
    lone.fill(inbox, 10_000);
    lone.skips = 1;
    let change = copy(inbox, set(EVERY), "Trash", false);
    let call = lone.new_call(ANN, Operation::Change(change));
    assert_eq!(lone.attempt(&call).unwrap(), None);
    lone.skips = 2;
    let answer = lone.call(&call).unwrap().answer;
    let first = SKIPPED_UIDS + 1;
    assert!(matches!(answer, Answer::Copied { first: it, .. } if it.0 == first));
    assert_eq!(lone.open(ANN, "Trash").uids, set(first..=first + 9_999));
}

#[test]
fn a_message_that_a_restore_puts_back_skips_too() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.skips = 1;
    let (transfer, folder, message) = (TransferId(1), INBOX.into(), message(10));
    for step in [Step::BeginRestore, Step::PutBack { folder, message }] {
        lone.must(ANN, Change::Transfer { transfer, step });
    }
    assert_eq!(lone.open(ANN, INBOX).uids.min(), Some(SKIPPED_UIDS + 1));
}

#[test]
fn skips_never_use_up_a_folders_uids() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.skips = 1 << 20;
    assert_eq!(deliver(&mut lone), (3 << 30) - 1);
    assert_eq!(deliver(&mut lone), 3 << 30);
}

#[test]
fn a_folder_is_stored_with_its_skips_whatever_its_origin_has() {
    let source = SourceValidity {
        validity: UidValidity(7),
        is_kept: true,
    };
    let origin = |source| Origin {
        has_own_modseqs: false,
        has_source_modseqs: false,
        validity: UidValidity(7),
        is_validity_shared: false,
        transfer: TransferId(1),
        phase: Phase::Whole,
        uid_next: Uid(1),
        modseq: ModSeq(1),
        is_renamed: false,
        source,
    };
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    for origin in [None, Some(origin(None)), Some(origin(Some(source)))] {
        let mut folder = FolderState::new(inbox).heeding(3).unwrap();
        folder.origin = origin;
        let job = |pages: &mut dyn WritePages| {
            let tree = Tree::create(pages)?;
            folder.save(pages, tree)?;
            records::require::<FolderState>(pages, tree, &keys::folder(inbox))
        };
        assert_eq!(lone.store.write(JobId(1), job).unwrap(), folder);
    }
}
