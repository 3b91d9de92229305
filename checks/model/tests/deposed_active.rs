//! No copy may go on with a new folder and without saved mail, after the coordinator has gone back unseen.

use candor_model::deposed_active::{
    DeposedActive, GOES_ON, GOES_ON_BESIDE_NEW_FOLDER, Mutation, NO_LOSS,
};
use stateright::{Checker, Model};

const MODEL: DeposedActive = DeposedActive {
    writes: 5,
    restarts: 0,
    replaces_before_mail: false,
    keeps_folder: false,
    has_five_nodes: false,
    late_swap_among: 0,
    mutation: None,
};

fn loses_mail(model: DeposedActive) -> bool {
    let checker = model.checker().spawn_bfs().join();
    checker.assert_any_discovery(GOES_ON);
    checker.assert_any_discovery(GOES_ON_BESIDE_NEW_FOLDER);
    let loss = checker.discovery(NO_LOSS).map(|it| it.into_actions());
    println!(
        "{model:?}: {} states, {loss:?}",
        checker.unique_state_count()
    );
    loss.is_some()
}

#[test]
fn the_later_mail_is_kept() {
    for (writes, restarts, replaces_before_mail) in [(4, 0, true), (4, 1, false), (5, 0, false)] {
        assert!(!loses_mail(DeposedActive {
            writes,
            restarts,
            replaces_before_mail,
            ..MODEL
        }));
    }
}

#[test]
fn it_is_kept_if_the_emptied_folder_keeps_its_id() {
    let model = DeposedActive {
        writes: 4,
        restarts: 1,
        keeps_folder: true,
        ..MODEL
    };
    assert!(!loses_mail(model));
    for mutation in [
        Mutation::FeedsEmptiedCopyUnconfirmed,
        Mutation::PartialRefillLeavesNoMark,
    ]
    .map(Some)
    {
        assert!(loses_mail(DeposedActive { mutation, ..model }));
    }
}

#[test]
fn it_is_kept_if_a_swap_gets_no_answer_and_lands_late() {
    assert!(!loses_mail(DeposedActive {
        writes: 4,
        late_swap_among: 4,
        ..MODEL
    }));
}

#[test]
fn a_late_swap_is_no_sign_of_life() {
    let model = DeposedActive {
        late_swap_among: 1,
        ..MODEL
    };
    assert!(!loses_mail(model));
    let mutation = Some(Mutation::AnyWriteProvesWatch);
    assert!(loses_mail(DeposedActive { mutation, ..model }));
}

#[test]
fn it_is_kept_among_five_nodes_whose_majority_missed_the_failover() {
    assert!(!loses_mail(DeposedActive {
        writes: 4,
        restarts: 1,
        has_five_nodes: true,
        ..MODEL
    }));
}

#[test]
fn each_rule_is_needed() {
    use Mutation::*;
    for mutation in [
        UnknownFolderCounts,
        OtherFolderCounts,
        NamesUnknownFolderUnconfirmed,
        NamesOtherFolderUnconfirmed,
        OwnWriteProvesWatch,
        NewFolderProvesWatch,
        IgnoresBrokenWatch,
    ]
    .map(Some)
    {
        assert!(loses_mail(DeposedActive { mutation, ..MODEL }));
    }
}
