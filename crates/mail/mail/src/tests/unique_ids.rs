//! Two histories that know nothing of each other must not give one id to two things.

use std::collections::BTreeSet;

use candor_store::Epoch;

use super::support::*;
use super::transfers::KEPT;
use crate::folder::vacated::MAX_KEYED;
use crate::*;

const VERY_HIGH: UidValidity = UidValidity(4_000_000_000);

impl Lone {
    /// Begins the timeline that so many forcings lead to. Those before it have left no trace.
    pub(super) fn force(&mut self, times: usize) {
        let next = |epoch: Epoch, _| epoch.next_timeline(self.unix_seconds).unwrap();
        self.lead_in((0..times).fold(self.time().epoch, next));
    }

    pub(super) fn raise_above(&mut self, mark: ValidityMark) -> Answer {
        let floor = mark.floor_in(self.time().timeline);
        self.must(ANN, Change::EditNames(NameEdit::RaiseAbove { floor }))
    }

    fn survey(&mut self) -> ValiditySurvey {
        match self.ask(ANN, Query::ValiditySurvey { after: None }) {
            Ok(Answer::ValiditySurvey(survey)) => survey,
            other => panic!("{other:?}"),
        }
    }

    fn floor_of(&mut self, name: &str) -> Option<UidValidity> {
        match self.ask(name, Query::ShownValidities) {
            Ok(Answer::ShownValidities(shown)) => shown.by_earlier_holders,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn an_account_gets_no_id_of_one_whose_creation_was_forgotten() {
    for is_first in [false, true] {
        let (mut ids, mut validities) = (BTreeSet::new(), BTreeSet::new());
        for skips in 0..3 {
            let mut lone = Lone::new(CACHE_BYTES);
            if !is_first {
                lone.must(BOB, create_accounts([BOB]));
            }
            lone.skips = skips;
            lone.must(ANN, create_accounts([ANN]));
            lone.must(ANN, create_folder("Work"));
            for name in [INBOX, "Work"] {
                assert!(ids.insert(lone.folder_object_id(name)), "{name}");
                assert!(validities.insert(lone.validity(name).0), "{name}");
            }
        }
    }
}

#[test]
fn a_salted_id_outlasts_the_first_change_a_new_use_a_rename_and_a_move() {
    let (mut lone, mut target) = (Lone::new(CACHE_BYTES), Lone::receiving());
    lone.skips = 1;
    lone.must(ANN, create_accounts([ANN]));
    let inbox = lone.folder_object_id(INBOX);
    lone.skips = 2;
    lone.must(ANN, create_folder("a"));
    let folder = lone.folder_object_id("a");
    lone.skips = 3;
    let (name, uses) = ("a".into(), Uses::usual_for("Trash"));
    lone.must(ANN, Change::SetUses { name, uses });
    lone.must(ANN, rename("a", "b"));
    lone.copy_ann_to(&mut target);
    assert_eq!(
        [INBOX, "b"].map(|it| target.folder_object_id(it)),
        [inbox, folder]
    );
}

#[test]
fn each_step_skips_further_however_many_are_due() {
    for due in [255, 256, 1024, 5000, 40_000] {
        let [forgotten, later] = [due, due + 1].map(|skips| {
            let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
            lone.skips = skips;
            lone.must(ANN, create_folder("Work"));
            (lone.validity("Work").0, lone.open(ANN, INBOX).next_uid.0)
        });
        assert!(later.0 > forgotten.0, "{due}: the UIDVALIDITY came again");
        assert!(later.1 > forgotten.1 + 30_000, "{due}: the UID came again");
    }
}

#[test]
fn four_large_skips_leave_a_folder_below_the_next_timeline() {
    let [mut given_up, mut kept] = [1, 2].map(|times| {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.force(times);
        lone
    });
    for name in ["a", "b", "c", "d"] {
        given_up.skips += 5000;
        given_up.must(ANN, create_folder(name));
    }
    kept.must(ANN, create_folder("d"));
    assert!(kept.validity("d").0 > given_up.validity("d").0);
}

#[test]
fn an_account_that_takes_a_name_does_not_get_the_values_of_a_forgotten_rename() {
    let [forgotten, later] = [0, 1].map(|skips| {
        let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
        lone.skips = skips;
        let above = UidValidity(inbox.0);
        lone.must(ANN, Change::EditNames(NameEdit::Renumber { above }));
        lone.validity(INBOX).0
    });
    assert!(later > forgotten);
}

#[test]
fn a_very_high_value_that_an_earlier_release_kept_changes_when_its_account_takes_a_name() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer_keeping(INBOX, VERY_HIGH);
    assert_eq!(lone.validity(INBOX), VERY_HIGH);
    // The name's last holder may have had the same value, which no floor covers.
    let above = UidValidity(inbox.0);
    lone.must(ANN, Change::EditNames(NameEdit::Renumber { above }));
    assert_ne!(lone.validity(INBOX), VERY_HIGH);
}

#[test]
fn a_repeated_create_names_its_own_folder_though_another_has_its_name_by_now() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.skips = 1;
    let mut call = lone.new_call(ANN, Operation::Change(create_folder("Work")));
    call.id.run = 1;
    lone.call(&call).unwrap();
    let own = lone.folder_object_id("Work");
    lone.must(ANN, delete_folder("Work"));
    lone.must(ANN, create_folder("Work"));
    match (
        lone.call(&call).unwrap().answer,
        lone.ask(ANN, Query::Account),
    ) {
        (Answer::FolderCreated(id, salt), Ok(Answer::Account(_, login))) => {
            assert_eq!(login.new_folder_object_id(&address(ANN), id, salt), own)
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn very_high_values_rise_and_none_comes_again_in_the_next_account() {
    for used in [0, MAX_KEYED] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.use_up_names(0..used);
        let mut seen = BTreeSet::new();
        for _ in 0..2 {
            lone.transfer_keeping("Work", VERY_HIGH);
            let mut last = lone.validity("Work").0;
            assert_eq!(last, VERY_HIGH.0);
            lone.must(ANN, create_folder("Play"));
            for taking in [
                create_folder("Work"),
                rename("Play", "Work"),
                create_folder("Work/a"),
            ] {
                lone.must(ANN, delete_folder("Work"));
                lone.must(ANN, taking);
                let before = std::mem::replace(&mut last, lone.validity("Work").0);
                assert!(last > before && seen.insert(last), "{before}, then {last}");
            }
            lone.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))
                .unwrap();
            lone.must(ANN, Change::DeleteAccount);
            lone.must(ANN, create_accounts([ANN]));
        }
    }
}

#[test]
fn a_very_high_value_that_a_forcing_has_wrapped_around_raises_no_folder() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer_keeping("Work", UidValidity(4_200_000_000));
    lone.must(ANN, create_folder("Play"));
    lone.force(1);
    let own = lone.validity("Play");
    lone.must(ANN, delete_folder("Work"));
    lone.must(ANN, rename("Play", "Work"));
    assert_eq!(lone.validity("Work"), own);
}

#[test]
fn a_name_that_had_the_highest_value_of_all_can_still_be_used() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer_keeping("Work", UidValidity(u32::MAX));
    lone.must(ANN, delete_folder("Work"));
    lone.must(ANN, create_folder("Work"));
    assert_ne!(lone.validity("Work").0, u32::MAX);
}

#[test]
fn a_migration_that_is_repeated_after_each_forcing_gets_higher_values_each_time() {
    for source in [1_750_000_000, 2_500_000_000, 3 << 30].map(UidValidity) {
        let mut highest = 0;
        for forcings in 0..3 {
            let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
            if forcings > 0 {
                lone.force(forcings);
            }
            lone.transfer(INBOX, source);
            lone.must(ANN, create_folder("Work"));
            let [inbox, work] = [INBOX, "Work"].map(|it| lone.validity(it).0);
            assert!(inbox > highest && work > inbox, "{highest}, then {inbox}");
            highest = work;
        }
    }
}

#[test]
fn a_name_whose_account_a_forcing_undid_has_a_floor() {
    for earlier_forcings in [0, 1] {
        let [mut given_up, mut kept] = [0, 1].map(|more| {
            let mut lone = Lone::new(CACHE_BYTES);
            lone.must(BOB, create_accounts([BOB]));
            if earlier_forcings + more > 0 {
                lone.force(earlier_forcings + more);
            }
            lone
        });
        given_up.must(ANN, create_accounts([ANN]));
        given_up.must(ANN, create_folder("Work"));
        let floor = kept.floor_of(ANN).expect("the name has no floor");
        assert!(floor.0 >= given_up.validity("Work").0);
        // An account that went through the same forcing need not be renumbered.
        assert!(kept.open(BOB, INBOX).folder.uid_validity.0 > floor.0);
    }
}

#[test]
fn a_new_account_is_above_one_of_another_database_that_gave_up_its_name_at_level_4() {
    let (mut earlier_holder, _) = Lone::with_accounts(CACHE_BYTES);
    earlier_holder.transfer("Old", KEPT);
    earlier_holder.must(ANN, create_folder("Work"));
    let mut lone = Lone::new(CACHE_BYTES);
    lone.must(BOB, create_accounts([BOB]));
    // Level 4 kept no count of the skips that its ids had heeded.
    (lone.write(|it| Ok(account::graveyard::TREE.delete(it, &[0, 0])?))).unwrap();
    lone.must(ANN, create_accounts([ANN]));
    assert!(lone.validity(INBOX).0 > earlier_holder.validity("Work").0);
}

#[test]
fn a_name_that_may_have_been_freed_at_level_4_has_a_floor() {
    let set_name = |name: &str, version| {
        let name = Some(address(name));
        Change::EditNames(NameEdit::SetName { name, version })
    };
    for freeing in [set_name("later@example.org", 1), Change::DeleteAccount] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.must(ANN, create_folder("Work"));
        let shown = lone.validity("Work").0;
        if !matches!(freeing, Change::DeleteAccount) {
            lone.must(ANN, set_name("freed@example.org", 0));
        }
        assert_eq!(lone.survey().of_freed_names, 0);
        lone.must(ANN, freeing);
        assert!(lone.survey().of_freed_names >= shown);
    }
}

#[test]
fn a_skip_gives_no_floor_to_a_name_that_nobody_has_had() {
    let mut lone = Lone::new(CACHE_BYTES);
    lone.must(BOB, create_accounts([BOB]));
    lone.skips = 1;
    assert_eq!(lone.floor_of(ANN), None);
}

#[test]
fn a_forcing_that_undoes_a_migration_with_a_far_higher_value_raises_it() {
    assert_rises_after_undoing(UidValidity(3_000_000_000), Lone::transfer);
}

#[test]
fn a_forcing_that_undoes_a_migration_with_a_value_in_the_last_quarter_raises_it() {
    for source in [(3 << 30) + 1, VERY_HIGH.0, u32::MAX] {
        assert_rises_after_undoing(UidValidity(source), Lone::transfer);
    }
}

// A known issue, expected to fail: no mark covers such a value.
#[test]
#[should_panic(expected = "the UIDVALIDITY fell")]
fn a_value_in_the_last_quarter_that_an_earlier_release_kept_rises_too() {
    assert_rises_after_undoing(VERY_HIGH, Lone::transfer_keeping);
}

fn assert_rises_after_undoing<T>(
    source: UidValidity,
    transfer: fn(&mut Lone, &str, UidValidity) -> T,
) {
    let (mut given_up, _) = Lone::with_accounts(CACHE_BYTES);
    let mark = (given_up.survey().highest).max(ValidityMark::of_source(source));
    transfer(&mut given_up, INBOX, source);
    let mut highest = given_up.validity(INBOX).0;
    for forcings in 1..4 {
        let (mut kept, _) = Lone::with_accounts(CACHE_BYTES);
        kept.force(forcings);
        kept.raise_above(mark);
        assert!(kept.validity(INBOX).0 > highest, "the UIDVALIDITY fell");
        kept.must(ANN, create_folder("Work"));
        highest = kept.validity("Work").0;
    }
}

#[test]
fn raising_again_changes_nothing_not_even_a_value_that_was_migrated_since() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer_keeping("High", UidValidity(3_900_000_000));
    lone.force(1);
    let (mark, high) = (ValidityMark(3_000_000_000), lone.validity("High"));
    assert_eq!(lone.raise_above(mark), Answer::Created(1));
    let step = Step::Begin {
        name: "Low".into(),
        seen: None,
        uid_validity: UidValidity(7),
        is_validity_shared: false,
        is_vouched_for: true,
    };
    let transfer = TransferId(99);
    lone.must(ANN, Change::Transfer { transfer, step });
    assert_eq!(lone.raise_above(mark), Answer::Created(0));
    assert_eq!(lone.validity("High"), high);
}
