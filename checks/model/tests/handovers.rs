//! The model of handovers: each promise holds, and each broken rule breaks one.

use candor_model::handovers::{Budget, Handovers, Mutation};
use candor_model::handovers::{NO_MAIL_IS_LEFT_BEHIND, ONE_OWNER_AT_MOST};
use stateright::{Checker, HasDiscoveries, Model};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn model([moves, repairs, forcings, failovers]: [u8; 4], mutation: Option<Mutation>) -> Handovers {
    let deliveries = 1;
    let budget = Budget {
        moves,
        repairs,
        forcings,
        deliveries,
        failovers,
    };
    Handovers {
        budget,
        disks_forget: false,
        mutation,
    }
}

fn forgetful(budget: [u8; 4], mutation: Option<Mutation>) -> Handovers {
    Handovers {
        disks_forget: true,
        ..model(budget, mutation)
    }
}

#[track_caller]
fn search(budget: [u8; 4]) {
    search_in(model(budget, None));
}

#[track_caller]
fn search_in(model: Handovers) {
    let budget = model.budget;
    let checker = model.checker().threads(2);
    let checker = checker
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn rival_movers_and_failovers_leave_one_owner_with_all_the_mail() {
    search([3, 1, 0, 1]);
}

#[test]
fn setting_back_any_database_at_any_moment_leaves_one_owner() {
    search([2, 2, 1, 0]);
}

#[test]
fn setting_back_both_sides_leaves_one_owner() {
    search([1, 2, 2, 0]);
}

#[test]
fn disks_that_forget_on_either_side_leave_one_owner() {
    for budget in [[2, 2, 1, 0], [1, 2, 2, 0]] {
        search_in(forgetful(budget, None));
    }
}

#[test]
fn a_database_must_compare_its_slots_after_each_time_that_it_may_have_forgotten() {
    for (mutation, budget) in [
        (Mutation::ServeAfterForgetting, [1, 0, 1, 0]),
        (Mutation::SettleAtAnySkips, [1, 2, 2, 0]),
    ] {
        let until = HasDiscoveries::AnyOf([ONE_OWNER_AT_MOST].into());
        let checker = forgetful(budget, Some(mutation))
            .checker()
            .finish_when(until);
        checker
            .spawn_dfs()
            .join()
            .assert_any_discovery(ONE_OWNER_AT_MOST);
    }
}

#[test]
#[ignore = "it takes minutes"]
fn a_deeper_search_finds_nothing_either() {
    for budget in [[2, 3, 1, 0], [1, 3, 2, 0], [2, 2, 2, 0]] {
        search(budget);
    }
}

#[test]
fn each_broken_rule_breaks_a_promise() {
    for (mutation, budget, promise) in [
        (
            Mutation::ServeWithoutComparing,
            [1, 0, 1, 0],
            ONE_OWNER_AT_MOST,
        ),
        (
            Mutation::SettleBesideAnInflow,
            [1, 1, 1, 0],
            ONE_OWNER_AT_MOST,
        ),
        (Mutation::TrustOneReading, [2, 2, 1, 0], ONE_OWNER_AT_MOST),
        (
            Mutation::CopyOnlyWhileOpen,
            [1, 0, 0, 0],
            NO_MAIL_IS_LEFT_BEHIND,
        ),
        (
            Mutation::RecoverWithoutConfirming,
            [1, 3, 2, 0],
            ONE_OWNER_AT_MOST,
        ),
    ] {
        let until = HasDiscoveries::AnyOf([promise].into());
        let checker = model(budget, Some(mutation))
            .checker()
            .finish_when(until)
            .target_state_count(2_000_000);
        checker.spawn_dfs().join().assert_any_discovery(promise);
    }
}
