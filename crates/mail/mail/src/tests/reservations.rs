//! Every disk goes back as far as the coordinator's last note lets it, and no UIDVALIDITY comes again.

use super::support::*;
use crate::*;

fn with_skips(skips: u64) -> Lone {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.skips = skips;
    lone
}

fn highest_validity(lone: &mut Lone, names: &[String]) -> u32 {
    let describe = |name: &String| match lone.ask(
        ANN,
        Query::Folders {
            names: vec![name.clone()],
        },
    ) {
        Ok(Answer::Folders(found)) => found.first().map(|it| it.uid_validity.0),
        other => panic!("{other:?}"),
    };
    names.iter().filter_map(describe).max().unwrap_or(0)
}

/// Runs `history` until it needs one note more than it is given, for each number of notes. The database that
/// forgets it is the same history with one note fewer, which has stopped just after saving that reservation.
fn assert_nothing_comes_again(names: &[String], history: impl Fn(&mut Lone) -> Option<()>) {
    for skips in [0, 1, 255, 256, 300] {
        let run = |notes| {
            let mut lone = with_skips(skips);
            lone.notes_left = notes;
            (history(&mut lone).is_some(), lone)
        };
        let mut kept = with_skips(skips);
        for notes in 0.. {
            let (is_done, mut forgotten) = run(notes);
            (kept.skips, kept.notes_left) = (skips + 1, u64::MAX);
            kept.must(ANN, create_folder("Next"));
            assert!(
                kept.validity("Next").0 > highest_validity(&mut forgotten, names),
                "the UIDVALIDITY came again, with {skips} skips and {notes} notes"
            );
            if is_done {
                break;
            }
            kept = forgotten;
        }
    }
}

fn numbered(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|it| format!("{prefix}{it}")).collect()
}

fn create_all(lone: &mut Lone, names: &[String]) -> Option<()> {
    (names.iter()).try_for_each(|it| lone.change(ANN, create_folder(it)).ok().map(drop))
}

#[test]
fn no_folder_gets_the_validity_of_one_of_very_many_that_were_forgotten() {
    let names = numbered("Work ", 300);
    assert_nothing_comes_again(&names, |lone| create_all(lone, &names));
}

#[test]
fn nor_that_of_one_of_many_parents_that_a_create_made() {
    let names = Vec::from_iter((0..10).map(|it| format!("{it}{}", "/a".repeat(20))));
    assert_nothing_comes_again(&names, |lone| create_all(lone, &names));
}

#[test]
fn nor_one_that_a_rename_of_many_folders_gave_out() {
    let (old, new) = (numbered("Old/", 150), numbered("New/", 150));
    assert_nothing_comes_again(&new, |lone| {
        create_all(lone, &old)?;
        create_all(lone, &new)?;
        lone.change(ANN, rename("New", "Gone")).ok()?;
        lone.change(ANN, rename("Old", "New")).ok().map(drop)
    });
}

#[test]
fn nor_one_that_followed_a_migration_or_a_change_of_the_login_name() {
    let (names, high) = (numbered("Work ", 2), UidValidity(2_000_000_000));
    assert_nothing_comes_again(&names, |lone| {
        lone.begin(TransferId(1), "Old", high).ok()?;
        create_all(lone, &names)
    });
    assert_nothing_comes_again(&[INBOX.into()], |lone| {
        let renumber = Change::EditNames(NameEdit::Renumber { above: high });
        lone.change(ANN, renumber).ok().map(drop)
    });
}

#[test]
fn an_account_that_is_deleted_and_added_once_more_is_above_its_forgotten_successor() {
    // Another account may be added first, which spends the skip of the count for new accounts.
    for (is_moved, adds_another) in [(false, false), (false, true), (true, false), (true, true)] {
        let [forgotten, later] = [0, 1].map(|skips| {
            let mut lone = with_skips(0);
            lone.transfer("Old", UidValidity(2_000_000_000));
            if is_moved {
                let mut target = Lone::receiving();
                lone.copy_ann_to(&mut target);
                lone = target;
            }
            lone.skips += skips;
            if adds_another {
                lone.must(ANN, create_accounts(["eve@example.org"]));
            }
            lone.must(ANN, Change::DeleteAccount);
            lone.must(ANN, create_accounts([ANN]));
            lone.validity(INBOX).0
        });
        assert_eq!(later, forgotten + 128, "{is_moved}, {adds_another}");
    }
}

#[test]
fn only_every_129th_folder_needs_the_coordinator() {
    let mut lone = with_skips(0);
    lone.notes_left = 1;
    assert_eq!(create_all(&mut lone, &numbered("Work ", 257)), Some(()));
    assert_eq!(
        lone.change(ANN, create_folder("More")),
        Err(Refusal::Unavailable)
    );
}

// Known issue, expected to fail: a coordinator that goes back as well loses its note of the reservation.
#[test]
#[should_panic(expected = "the UIDVALIDITY came again")]
fn no_validity_comes_again_if_the_coordinator_forgets_too() {
    let (mut forgotten, mut kept) = (with_skips(0), with_skips(1));
    let names = numbered("Work ", 300);
    create_all(&mut forgotten, &names).unwrap();
    kept.must(ANN, create_folder("Next"));
    let is_higher = kept.validity("Next").0 > highest_validity(&mut forgotten, &names);
    assert!(is_higher, "the UIDVALIDITY came again");
}
