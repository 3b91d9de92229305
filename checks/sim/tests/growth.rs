//! Several databases, between which the real mover hands slots over.

use std::ops::ControlFlow;

use candor_sim::growth::{Counts, FORGETFUL_GROWTH, GROWTH, SLOW_GROWTH};

const SEEDS: u64 = 60;

fn run(seed: u64) {
    GROWTH.run_many(seed..seed + 1, 1, |result| {
        result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
}

#[test]
fn an_abandoned_inflow_of_other_slots_holds_up_no_settling() {
    [6495, 6573].into_iter().for_each(run);
}

#[test]
fn released_slots_get_an_owner_though_no_mover_is_left() {
    [5276, 5494].into_iter().for_each(run);
}

#[test]
fn each_account_has_one_database_after_disks_have_forgotten_handovers() {
    FORGETFUL_GROWTH.run_many(0..24, 4, |result| {
        result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
}

#[test]
fn no_change_fails_beside_accounts_that_take_long_to_copy() {
    SLOW_GROWTH.run_many(0..8, 4, |result| {
        result.unwrap_or_else(|failure| panic!("{failure}"));
        ControlFlow::Continue(())
    });
}

#[test]
fn no_user_notices_a_move_and_each_account_has_one_database_after_any_forcing() {
    let mut runs = Vec::new();
    GROWTH.run_many(0..SEEDS, 4, |result| {
        runs.push(result.unwrap_or_else(|failure| panic!("{failure}")));
        ControlFlow::Continue(())
    });
    let runs_with = |count: fn(&Counts) -> u64| runs.iter().filter(|it| count(it) > 0).count();
    assert!(runs_with(|it| it.forwarded_calls) >= 30);
    assert!(runs_with(|it| it.mover_deaths) >= 20);
    assert!(runs_with(|it| it.set_back_while_moving) >= 10);
    assert!(runs_with(|it| it.settled_without_all) >= 10);
    assert!(runs_with(|it| it.raised_validities) >= 20);
}
