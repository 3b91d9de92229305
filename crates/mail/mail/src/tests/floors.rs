//! A timeline's floor raises UIDVALIDITYs while they are read.

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_store::Epoch;

use super::support::*;
use crate::account::{directory, graveyard};
use crate::request::receipts;
use crate::*;

const MARK: ValidityMark = ValidityMark(3_000_000_000);

impl Lone {
    fn step_of_timeline(&mut self, step: TimelineStep) {
        self.must(BOB, Change::Timeline(self.time().timeline, step));
    }

    /// Returns the floor.
    fn force_and_open(&mut self, mark: ValidityMark) -> u32 {
        self.force(1);
        let order_bytes = None;
        self.step_of_timeline(TimelineStep::Open { mark, order_bytes });
        mark.floor_in(self.time().timeline).0
    }

    fn timeline_report(&mut self, piece: u32) -> TimelineReport {
        match self.ask(BOB, Query::Timeline { piece: Some(piece) }) {
            Ok(Answer::Timeline(report)) => report,
            other => panic!("{other:?}"),
        }
    }

    fn appended_validity(&mut self) -> UidValidity {
        let call = self.pinned_call(ANN, append(message(10)));
        match self.call(&call).unwrap().answer {
            Answer::Appended { uid_validity, .. } => uid_validity,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn opening_and_confirming_write_to_no_account_and_raise_them_all() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer("Low", UidValidity(7));
    lone.must(ANN, create_folder("Work"));
    let pages = [directory::TREE.root(), lone.tree(ANN).unwrap().root()];
    let versions = |lone: &Lone| pages.map(|it| lone.store.version(it));
    let before = versions(&lone);
    let floor = lone.force_and_open(MARK);
    lone.must(BOB, Change::ConfirmAccounts);
    for name in [INBOX, "Low", "Work"] {
        assert!(lone.validity(name).0 > floor, "{name}");
    }
    assert!(lone.open(BOB, INBOX).folder.uid_validity.0 > floor);
    assert_eq!((versions(&lone), lone.tree(BOB)), (before, None));
}

#[test]
fn a_raised_value_outlasts_changes_a_rename_a_second_opening_and_a_move() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Work"));
    lone.force_and_open(MARK);
    let raised = lone.validity(INBOX);
    let mut target = Lone::receiving();
    lone.copy_ann_to(&mut target);
    assert_eq!(target.validity(INBOX), raised);
    target.must(ANN, create_folder("New"));
    assert!(target.validity("New").0 > raised.0);

    let (mark, order_bytes) = (ValidityMark(MARK.0 + 1_000_000), None);
    lone.step_of_timeline(TimelineStep::Open { mark, order_bytes });
    assert_eq!(lone.appended_validity(), raised);
    let work = lone.validity("Work");
    for (from, to) in [("Work", "Play"), ("Play", "Work")] {
        lone.must(ANN, rename(from, to));
        assert_eq!((lone.validity(to), lone.validity(INBOX)), (work, raised));
    }
}

#[test]
fn either_copy_of_the_record_is_enough() {
    for tree in [receipts::TREE, graveyard::TREE] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.force_and_open(MARK);
        let raised = lone.validity(INBOX);
        assert!(lone.write(|pages| Ok(tree.delete(pages, &[40])?)).unwrap());
        assert_eq!(lone.validity(INBOX), raised);
    }
}

/// Raised folders share one value, so this is where two could be taken for each other.
#[test]
fn a_name_shows_a_higher_value_whenever_it_has_another_folder() {
    const NAMES: [&str; 4] = ["a", "b", "c", "d"];
    for seed in 0..40_u64 {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.transfer("a", UidValidity(7));
        lone.must(ANN, create_folder("b"));
        lone.must(ANN, create_folder("c"));
        let mut shown = BTreeMap::<_, (Epoch, FolderId, u32)>::new();
        for step in 0..30_u64 {
            let draw = twox_hash::XxHash3_64::oneshot_with_seed(seed, &step.to_le_bytes()) as usize;
            let [one, other] = [draw >> 8, draw >> 16].map(|it| NAMES[it % NAMES.len()]);
            match draw % 12 {
                _ if step == 0 => _ = lone.force_and_open(MARK),
                // The cluster has lost its mark.
                0 => _ = lone.force_and_open(ValidityMark(0)),
                1 | 2 => _ = lone.change(ANN, create_folder(one)),
                3 | 4 => _ = lone.change(ANN, delete_folder(one)),
                _ => _ = lone.change(ANN, rename(one, other)),
            }
            for name in lone.folder_names() {
                let folder = lone.open(ANN, &name).folder;
                let now = (lone.time().timeline, folder.id, folder.uid_validity.0);
                let before = shown.insert(name.clone(), now);
                let is_right = before.is_none_or(|it| it == now || it.2 < now.2);
                assert!(is_right, "seed {seed}, {name}: {before:?}, then {now:?}");
            }
        }
    }
}

#[test]
fn the_next_account_of_an_address_is_above_the_raised_one_also_after_a_move() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.force_and_open(MARK);
    let (raised, mut target) = (lone.validity(INBOX).0, Lone::receiving());
    lone.copy_ann_to(&mut target);
    for database in [&mut lone, &mut target] {
        let Ok(Answer::ShownValidities(shown)) = database.ask(ANN, Query::ShownValidities) else {
            panic!("no answer");
        };
        assert!(shown.by_any_account.0 >= raised);
        database.must(ANN, Change::DeleteAccount);
        database.must(ANN, create_accounts([ANN]));
        assert!(database.validity(INBOX).0 > raised);
    }
}

#[test]
fn only_a_migration_on_the_operators_word_stays_below_the_floor_and_only_in_its_timeline() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let floor = lone.force_and_open(MARK);
    lone.transfer("Vouched", UidValidity(7));
    lone.transfer("Other", UidValidity(8));
    assert_eq!(lone.validity("Vouched"), UidValidity(7));
    assert!(lone.validity("Other").0 > floor);
    let floor = lone.force_and_open(MARK);
    assert!(lone.validity("Vouched").0 > floor);
}

#[test]
fn an_account_that_takes_a_name_is_above_a_holder_that_the_same_floor_has_raised() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.force_and_open(MARK);
    let above = lone.validity(INBOX);
    lone.must(ANN, Change::EditNames(NameEdit::Renumber { above }));
    assert!(lone.validity(INBOX).0 > above.0);
}

#[test]
fn the_undone_orders_outlast_a_forcing_and_go_with_the_confirmation() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let orders = text(1, ORDERS_PIECE_BYTES + 5000);
    lone.force(1);
    assert!(!lone.timeline_report(0).is_open);
    for (chunk, piece) in orders.chunks(ORDERS_PIECE_BYTES).zip(0..) {
        let bytes = Bytes::copy_from_slice(chunk);
        lone.step_of_timeline(TimelineStep::KeepOrders { piece, bytes });
    }
    let (mark, order_bytes) = (MARK, Some(orders.len() as u64));
    lone.step_of_timeline(TimelineStep::Open { mark, order_bytes });
    lone.force_and_open(MARK);
    let [first, last] = [0, 1].map(|it| lone.timeline_report(it));
    assert_eq!(first.order_bytes, order_bytes);
    assert_eq!([first.orders, last.orders].concat(), orders);
    lone.must(BOB, Change::ConfirmAccounts);
    assert_eq!(lone.timeline_report(0).order_bytes, None);
    let rows = lone.read(|pages| {
        let all = candor_tree::KeyRange::prefix(&[41]);
        crate::schema::records::keys(pages, graveyard::TREE, all, 1)
    });
    assert_eq!(rows.unwrap().len(), 0);
}

#[test]
fn mail_that_comes_beside_a_long_change_from_before_the_forcing_has_the_raised_value() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(folder, 8500);
    lone.must(ANN, add(folder, set(EVERY), Flags::DELETED));
    let expunge = Operation::Change(Change::Expunge { folder, uids: None });
    let call = lone.new_call(ANN, expunge);
    assert_eq!(lone.attempt(&call).unwrap(), None);
    let floor = lone.force_and_open(MARK);
    let call = lone.pinned_call(ANN, append(message(10)));
    match lone.attempt(&call).unwrap().map(|it| it.answer) {
        Some(Answer::Appended { uid_validity, .. }) => assert_eq!(uid_validity.0, floor + 1),
        other => panic!("{other:?}"),
    }
}
