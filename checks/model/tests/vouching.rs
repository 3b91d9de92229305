//! The nodes vouch for a coordinator that may go back unseen.

use candor_model::vouching::{
    FAILOVER_AFTER_A_BREAK, Mutation, NO_FORK, REBUILD_AFTER_A_BREAK, Record, Side, Step, Vouching,
};
use stateright::{Checker, HasDiscoveries, Model};

const FOUR: Vouching = Vouching {
    nodes: 4,
    restarts: 2,
    may_replace_disk: false,
    is_waived: false,
    vouched_for: None,
    has_archive: false,
    mutation: None,
};
const FIVE: Vouching = Vouching { nodes: 5, ..FOUR };
const WAIVED: Vouching = Vouching {
    is_waived: true,
    ..FIVE
};
const NEW_DISK: Vouching = Vouching {
    restarts: 1,
    may_replace_disk: true,
    ..FIVE
};

fn search(model: Vouching) -> impl Checker<Vouching> {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
    checker.spawn_dfs().join()
}

#[test]
fn the_two_sides_never_both_take_mail_and_each_goes_on_after_a_break() {
    // Of four nodes, the active and the new one are no majority.
    for (model, rebuilds) in [
        (FOUR, false),
        (FIVE, true),
        (WAIVED, false),
        (NEW_DISK, true),
    ] {
        let checker = search(model);
        println!("{} states", checker.unique_state_count());
        checker.assert_no_discovery(NO_FORK);
        checker.assert_any_discovery(FAILOVER_AFTER_A_BREAK);
        assert_eq!(checker.discovery(REBUILD_AFTER_A_BREAK).is_some(), rebuilds);
    }
}

#[test]
fn each_rule_is_needed() {
    for (model, mutation) in [
        (FIVE, Mutation::FailoverNeedsNoQuorum),
        (FIVE, Mutation::RebuildNeedsNoQuorum),
        (FOUR, Mutation::HalfIsEnough),
        (FOUR, Mutation::WatchShowsNothing),
        (FOUR, Mutation::NoWriteAfterVotes),
        (NEW_DISK, Mutation::NewDiskVotesAtOnce),
        (WAIVED, Mutation::WaiverIsBroken),
    ] {
        let mutation = Some(mutation);
        let checker = search(Vouching { mutation, ..model });
        assert!(checker.discovery(NO_FORK).is_some(), "{mutation:?}");
    }
}

#[test]
fn after_an_operators_word_only_the_archive_prevents_a_fork() {
    for vouched_for in [Side::Active, Side::Passives].map(Some) {
        for has_archive in [false, true] {
            let checker = search(Vouching {
                restarts: 1,
                vouched_for,
                has_archive,
                ..FIVE
            });
            assert_eq!(checker.discovery(NO_FORK).is_none(), has_archive);
        }
    }
}

/// Two nodes go on: of four by their unbroken watch, and of five on an operator's word. The coordinator
/// forgets that. For all the others it is as if it had merely restarted, so no rule can tell the two apart.
#[test]
fn the_other_nodes_cannot_tell_a_forgotten_step_from_a_restart_of_the_coordinator() {
    use Step::*;
    for (side, pair) in [(Side::Active, [0, 3]), (Side::Passives, [1, 2])] {
        for model in [
            FOUR,
            Vouching {
                vouched_for: Some(side),
                ..FIVE
            },
        ] {
            let run = |steps: &[Step]| {
                let step = |world, &step| model.next_state(&world, step).unwrap_or(world);
                let steps = steps.iter().chain([&Restart(Record::First)]);
                steps.fold(model.init_states().remove(0), step)
            };
            let [one, other] = pair.map(|it| Poll(side, it));
            let forgotten = run(&[
                Swap(side),
                one,
                other,
                Watch(side),
                Rewrite,
                Watch(side),
                Decide(side),
                Swap(side),
            ]);
            assert!(forgotten.has_gone_on(side));
            let rest = Vec::from_iter((0..model.nodes).filter(|it| !pair.contains(it)));
            assert_eq!(
                forgotten.as_seen_by(side.other(), &rest),
                run(&[]).as_seen_by(side.other(), &rest)
            );
        }
    }
}
