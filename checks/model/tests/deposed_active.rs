//! A deposed active must not go on with a new folder, after the coordinator has gone back unseen.

use candor_model::deposed_active::{DeposedActive, GOES_ON, Mutation, NO_LOSS};
use stateright::{Checker, Model};

const TWO_ACKERS: DeposedActive = DeposedActive {
    holder_is_acker: true,
    holder_may_die: true,
    active_may_restart: true,
    answers_may_lag: false,
    mutation: None,
};
const ONE_ACKER: DeposedActive = DeposedActive {
    holder_is_acker: false,
    active_may_restart: false,
    ..TWO_ACKERS
};
const LATE_ANSWERS: DeposedActive = DeposedActive {
    answers_may_lag: true,
    active_may_restart: false,
    ..TWO_ACKERS
};
const STEADY_HOLDER: DeposedActive = DeposedActive {
    holder_may_die: false,
    answers_may_lag: true,
    ..ONE_ACKER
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
fn the_later_mail_is_kept_and_each_rule_is_needed() {
    for (model, mutation) in [
        (TWO_ACKERS, Mutation::ForgetsThatItWasSuperseded),
        (TWO_ACKERS, Mutation::NewFolderCountsForCleanStop),
        (ONE_ACKER, Mutation::HandsOverToNewFolder),
        (LATE_ANSWERS, Mutation::StaysTrusted),
        (STEADY_HOLDER, Mutation::OnlyActiveAwaitsThirdCopy),
    ] {
        let mutation = Some(mutation);
        assert!(!loses_mail(model));
        assert!(loses_mail(DeposedActive { mutation, ..model }));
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

/// It lists this one too: the swap takes the version that was to show the restore.
#[test]
fn being_superseded_during_a_swap_can_lose_mail() {
    for model in [ONE_ACKER, TWO_ACKERS] {
        assert!(loses_mail(DeposedActive {
            answers_may_lag: true,
            ..model
        }));
    }
}
