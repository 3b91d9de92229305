//! The nodes vouch for a coordinator that may go back unseen.

use candor_model::vouching::{
    FAILOVER_AFTER_A_BREAK, Mutation, NO_FORK, REBUILD_AFTER_A_BREAK, Vouching,
};
use stateright::{Checker, HasDiscoveries, Model};

const FOUR: Vouching = Vouching {
    nodes: 4,
    restarts: 2,
    may_replace_disk: false,
    is_waived: false,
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
