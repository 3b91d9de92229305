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
    lone.cluster_level = Some(3);
    lone.must(ANN, Change::RaiseLevel { to: 3 });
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
