//! UIDVALIDITYs across timelines, whatever the clocks say.

use candor_store::Epoch;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::*;
use crate::account::directory;
use crate::*;

#[derive(Clone, Copy, Debug)]
enum Event {
    Clock(u64),
    AddAgain,
    Create(u8),
    Delete(u8),
    Timeline(Epoch),
}

/// Returns the UIDVALIDITYs of Ann's folders at the end.
fn replay(events: &[Event]) -> Vec<u32> {
    let mut lone = Lone::new(CACHE_BYTES);
    lone.must(BOB, create_accounts([BOB]));
    for &event in events {
        match event {
            Event::Clock(unix_seconds) => lone.unix_seconds = unix_seconds,
            Event::AddAgain => {
                _ = lone.change(ANN, Change::DeleteAccount);
                lone.must(ANN, create_accounts([ANN]));
            }
            Event::Create(name) => _ = lone.change(ANN, create_folder(&name.to_string())),
            Event::Delete(name) => _ = lone.change(ANN, delete_folder(&name.to_string())),
            Event::Timeline(epoch) => lone.lead_in(epoch),
        }
    }
    lone.must(ANN, create_accounts([ANN]));
    let names = lone.folder_names();
    names.iter().map(|name| lone.validity(name).0).collect()
}

/// Each timeline goes back to any point of any earlier one.
#[test]
fn every_timeline_shows_higher_values_than_all_before_it_under_any_clocks() {
    for seed in 0..12 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut histories, mut epoch, mut highest) = (vec![Vec::new()], Epoch(1), 0);
        for timeline in 0..5 {
            let mut events = histories[random.random_range(0..histories.len())].clone();
            events.truncate(random.random_range(0..=events.len()));
            let mut clock = || [0, 1_700_000_000, 3_000_000_000][random.random_range(0..3)];
            if timeline > 0 {
                epoch = epoch.next_timeline(clock()).unwrap();
                events.push(Event::Timeline(epoch));
            }
            events.push(Event::Clock(clock()));
            let first = replay(&events);
            events.extend((0..8).map(|_| match random.random_range(0..5) {
                0 => Event::AddAgain,
                1 => Event::Delete(random.random_range(0..3)),
                _ => Event::Create(random.random_range(0..3)),
            }));
            let shown = [first, replay(&events)].concat();
            assert!(
                shown.iter().all(|&it| it > highest),
                "seed {seed}: {events:?}"
            );
            highest = shown.into_iter().max().unwrap();
            histories.push(events);
        }
    }
}

/// A database at level 2, whose accounts an earlier release added at that time. Ann's is the last.
fn with_unstamped_accounts(added_at: u64) -> Lone {
    let mut lone = Lone::new(CACHE_BYTES);
    lone.unix_seconds = added_at;
    let others = (0..300).map(|it| format!("a{it}@example.org"));
    lone.must(ANN, create_accounts(others.chain([ANN.into()])));
    let aged = lone.write(|pages| {
        for address in directory::list(pages, None)? {
            let mut listing = directory::require(pages, &address)?;
            listing.validity_stamp = None;
            directory::put(pages, &address, &listing)?;
        }
        crate::schema::level::set(pages, 2)
    });
    aged.unwrap();
    lone
}

/// No value that is shown may change by it.
fn finish_upgrade(lone: &mut Lone) {
    let before = lone.validity(INBOX);
    lone.cluster_level = Some(LEVEL);
    lone.must(ANN, Change::RaiseLevel { to: LEVEL });
    lone.tidy();
    assert_eq!(lone.validity(INBOX), before);
}

#[test]
fn an_account_of_level_1_still_counts_from_the_timelines_first_epoch() {
    let mut lone = with_unstamped_accounts(1_700_000_000);
    assert_eq!(lone.validity(INBOX).0, 1_700_000_000);
    lone.lead_in(Epoch(1_710_000_000));
    assert_eq!(lone.validity(INBOX).0, 1_710_000_000);
    finish_upgrade(&mut lone);
    lone.lead_in(Epoch(1_720_000_000));
    assert!(lone.validity(INBOX).0 > 1_710_000_000);
}

#[test]
fn a_new_timeline_raises_the_uid_validity_of_an_account_that_a_fast_clock_added_at_level_1() {
    let mut lone = with_unstamped_accounts(3_000_000_000);
    finish_upgrade(&mut lone);
    let before = lone.validity(INBOX).0;
    lone.lead_in(Epoch(1_710_000_000));
    assert!(lone.validity(INBOX).0 > before, "its UIDVALIDITY fell");
}

#[test]
fn going_back_to_before_the_upgrade_raises_the_uid_validity_that_a_fast_clock_gave() {
    for ahead_days in [1, 49, 7 * 365] {
        let added_at = ADDED_AT + ahead_days * 86_400;
        let [mut upgraded, mut restored] = [added_at; 2].map(with_unstamped_accounts);
        finish_upgrade(&mut upgraded);
        restored.lead_in(Epoch(9).next_timeline(ADDED_AT + 60).unwrap());
        assert!(
            restored.validity(INBOX).0 > upgraded.validity(INBOX).0,
            "{ahead_days} days"
        );
    }
}

#[test]
fn an_account_of_level_1_whose_deletion_is_undone_is_above_the_one_that_followed_it() {
    let [mut given_up, mut kept] = [1_710_000_000, 1_720_000_000].map(|epoch| {
        let mut lone = with_unstamped_accounts(1_700_000_000);
        finish_upgrade(&mut lone);
        lone.lead_in(Epoch(epoch));
        lone
    });
    given_up.must(ANN, Change::DeleteAccount);
    given_up.must(ANN, create_accounts([ANN]));
    assert!(kept.validity(INBOX).0 > given_up.validity(INBOX).0);
}

const ADDED_AT: u64 = 1_700_000_000;

/// Restores the states in turn, a minute apart. No restore knows of those before it.
fn assert_each_restore_raises(states: &[fn(&mut Lone)]) {
    for age_seconds in [0, 86_400, 20 * 365 * 86_400] {
        let mut highest = ADDED_AT as u32;
        for (minute, reach) in (0..).zip(states) {
            let mut lone = with_unstamped_accounts(ADDED_AT);
            reach(&mut lone);
            let now = ADDED_AT + age_seconds + 60 * minute;
            lone.lead_in(Epoch(9).next_timeline(now).unwrap());
            let shown = lone.validity(INBOX).0;
            assert!(shown > highest, "restore {minute}: {highest}, then {shown}");
            highest = shown;
        }
    }
}

#[test]
fn restores_to_either_side_of_the_upgrade_raise_the_uid_validity() {
    assert_each_restore_raises(&[finish_upgrade, |_| (), finish_upgrade, |_| ()]);
}

#[test]
fn restores_to_either_side_of_an_old_accounts_deletion_raise_the_uid_validity() {
    fn add_again(lone: &mut Lone) {
        finish_upgrade(lone);
        for _ in 0..2 {
            lone.must(ANN, Change::DeleteAccount);
            lone.must(ANN, create_accounts([ANN]));
        }
    }
    assert_each_restore_raises(&[add_again, finish_upgrade, add_again, |_| (), add_again]);
}

#[test]
fn the_upgrades_mark_covers_a_clock_that_was_decades_ahead() {
    let [mut upgraded, mut restored] = [3_000_000_000; 2].map(with_unstamped_accounts);
    let Ok(Answer::ValiditySurvey(survey)) =
        upgraded.ask(ANN, Query::ValiditySurvey { after: None })
    else {
        panic!("there is no survey");
    };
    finish_upgrade(&mut upgraded);
    let first = Epoch(9).next_timeline(ADDED_AT).unwrap();
    upgraded.lead_in(first);
    restored.lead_in(first.next_timeline(ADDED_AT).unwrap());
    restored.raise_above(survey.highest);
    assert!(restored.validity(INBOX).0 > upgraded.validity(INBOX).0);
}

#[test]
fn any_mark_raises_an_account_above_a_predecessor_of_level_1() {
    let (mut old, mut new) = (
        with_unstamped_accounts(1_500_000_000),
        Lone::new(CACHE_BYTES),
    );
    new.unix_seconds = 1_500_000_100;
    new.must(ANN, create_accounts([ANN]));
    let first = Epoch(9).next_timeline(ADDED_AT).unwrap();
    old.lead_in(first);
    new.lead_in(first.next_timeline(ADDED_AT).unwrap());
    new.raise_above(ValidityMark(1_500_000_100));
    assert!(new.validity(INBOX).0 > old.validity(INBOX).0);
}
