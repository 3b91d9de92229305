//! A deposed active must not go on with a new folder, after the coordinator has gone back unseen.

use candor_model::deposed_active::{DeposedActive, GOES_ON, Mutation, NO_LOSS};
use stateright::{Checker, Model};

const TWO_ACKERS: DeposedActive = DeposedActive {
    holder_is_acker: true,
    holder_may_die: true,
    active_may_restart: true,
    mutations: &[],
};
const ONE_ACKER: DeposedActive = DeposedActive {
    holder_is_acker: false,
    active_may_restart: false,
    ..TWO_ACKERS
};

fn loses_mail(model: DeposedActive) -> bool {
    let checker = model.checker().spawn_bfs().join();
    checker.assert_any_discovery(GOES_ON);
    let loss = checker.discovery(NO_LOSS).map(|it| it.into_actions());
    println!(
        "{model:?}: {} states, {loss:?}",
        checker.unique_state_count()
    );
    loss.is_some()
}

#[test]
fn the_later_mail_is_kept() {
    assert!(!loses_mail(TWO_ACKERS));
    assert!(!loses_mail(ONE_ACKER));
}

#[test]
fn each_rule_is_needed() {
    for (model, mutations) in [
        (TWO_ACKERS, &[Mutation::ForgetsThatItWasSuperseded]),
        (TWO_ACKERS, &[Mutation::NewFolderCountsForCleanStop]),
        (ONE_ACKER, &[Mutation::HandsOverToNewFolder]),
        (ONE_ACKER, &[Mutation::RaisesVersion]),
    ] {
        assert!(loses_mail(DeposedActive { mutations, ..model }));
    }
}

#[test]
fn two_rules_back_up_the_promise() {
    use Mutation::*;
    let keeps_running = DeposedActive {
        active_may_restart: false,
        ..TWO_ACKERS
    };
    let holder_stays = DeposedActive {
        holder_may_die: false,
        ..ONE_ACKER
    };
    for (model, mutations) in [
        (keeps_running, &[RaisesVersion, StaysTrusted]),
        (holder_stays, &[RaisesVersion, OnlyActiveAwaitsThirdCopy]),
    ] {
        assert!(!loses_mail(DeposedActive {
            mutations: &[RaisesVersion],
            ..model
        }));
        assert!(loses_mail(DeposedActive { mutations, ..model }));
    }
}

/// `docs/operating/fleet.md` lists this limit.
#[test]
fn with_one_acker_a_restart_loses_mail() {
    assert!(loses_mail(DeposedActive {
        active_may_restart: true,
        ..ONE_ACKER
    }));
}
