//! The small models of storage: each promise holds, and each broken rule breaks it.

use std::fmt::Debug;
use std::hash::Hash;

use candor_model::confirmations::{self, Confirmations, NO_NEEDLESS_WAIT, NO_SILENT_LOSS};
use candor_model::forked_pages::{self, ForkedPages, NO_MISSED_PAGE, NO_WRONG_PAGE};
use candor_model::hostile_bodies::{self, HostileBodies, NO_BODY_IS_A_RECORD};
use candor_model::kept_log::{self, KeptLog, PAGE_HAS_A_SOURCE};
use candor_model::lost_maps::{self, A_START_FINDS_ALL, LostMaps};
use candor_model::moved_copy::{self, ALL_IS_MENDED, MovedCopy, PAGE_OUTLIVES_THE_OLD_COPY};
use candor_model::third_parties::{self, ThirdParties};
use candor_model::three_disks::{self, ThreeDisks};
use candor_model::two_epochs::{self, TwoEpochs};
use candor_model::witnessed_reads::{self, NO_STALE_READ, WitnessedReads};
use stateright::{Checker, HasDiscoveries, Model};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough for every record, so that no alarm for room excuses a loss.
const AMPLE_BUDGET: u32 = 4;

#[track_caller]
fn assert_holds<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[track_caller]
fn assert_breaks<M>(promise: &'static str, model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let until = HasDiscoveries::AnyOf([promise].into());
    let checker = model.checker().finish_when(until).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(promise).into_actions());
}

#[track_caller]
fn assert_loses_a_page(budget: u32, mutation: kept_log::Mutation) {
    let mutation = Some(mutation);
    assert_breaks(
        PAGE_HAS_A_SOURCE,
        KeptLog {
            page_changes: 1,
            budget,
            mutation,
        },
    );
}

#[track_caller]
fn assert_takes_a_forgery(mutation: hostile_bodies::Mutation) {
    let mutation = Some(mutation);
    assert_breaks(NO_BODY_IS_A_RECORD, HostileBodies { mutation });
}

#[test]
fn a_page_keeps_a_source_whatever_the_budget() {
    for budget in [1, AMPLE_BUDGET] {
        assert_holds(KeptLog {
            page_changes: 1,
            budget,
            mutation: None,
        });
    }
}

/// Its states are too many to visit them all. Each broken rule below shows within this many steps.
#[test]
fn a_page_that_is_changed_twice_keeps_a_source_for_sixteen_steps() {
    let model = KeptLog {
        page_changes: 2,
        budget: AMPLE_BUDGET,
        mutation: None,
    };
    let checker = model
        .checker()
        .threads(2)
        .target_max_depth(17)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_no_discovery(PAGE_HAS_A_SOURCE);
}

#[test]
fn recycling_after_some_tries_loses_a_page() {
    assert_loses_a_page(AMPLE_BUDGET, kept_log::Mutation::RecycleAfterTries);
}

#[test]
fn zeroing_log_that_is_still_needed_loses_a_page() {
    assert_loses_a_page(AMPLE_BUDGET, kept_log::Mutation::ZeroUnread);
    assert_loses_a_page(AMPLE_BUDGET, kept_log::Mutation::ZeroBesideUnsoundCopy);
}

#[test]
fn keeping_no_log_as_a_precaution_loses_a_page() {
    assert_loses_a_page(AMPLE_BUDGET, kept_log::Mutation::NoPrecaution);
}

#[test]
fn not_reading_a_seed_back_loses_a_page() {
    assert_loses_a_page(AMPLE_BUDGET, kept_log::Mutation::SeedNotReadBack);
}

#[test]
fn discarding_the_ring_for_a_seed_loses_a_page() {
    assert_loses_a_page(AMPLE_BUDGET, kept_log::Mutation::SeedDiscardsRing);
}

#[test]
fn a_start_finds_every_record_whichever_writes_of_the_map_are_lost() {
    use lost_maps::Mutation::*;
    assert_holds(LostMaps { mutation: None });
    for mutation in [NoMapReadBack, RecycleAfterTries, NoRollingThroughSegments].map(Some) {
        assert_breaks(A_START_FINDS_ALL, LostMaps { mutation });
    }
}

#[test]
fn a_moved_copy_supplies_its_page_and_goes_once_two_others_have_read_it() {
    use moved_copy::Mutation::*;
    assert_holds(MovedCopy { mutation: None });
    for mutation in [NothingPendingMeansWhole, OneWholeCopyIsEnough].map(Some) {
        assert_breaks(PAGE_OUTLIVES_THE_OLD_COPY, MovedCopy { mutation });
    }
    for mutation in [OldCopyIsNotAsked, WaitForEveryCopy].map(Some) {
        assert_breaks(ALL_IS_MENDED, MovedCopy { mutation });
    }
}

#[test]
fn no_body_passes_for_a_record() {
    assert_holds(HostileBodies { mutation: None });
}

#[test]
fn without_the_secret_a_body_passes_for_a_record() {
    assert_takes_a_forgery(hostile_bodies::Mutation::NoSecret);
}

#[test]
fn a_tag_that_ignores_its_place_can_be_used_again() {
    assert_takes_a_forgery(hostile_bodies::Mutation::TagIgnoresPlace);
}

#[test]
fn repair_takes_the_right_page_of_a_fork_and_no_other() {
    assert_holds(ForkedPages { mutation: None });
}

#[test]
fn each_rule_for_the_pages_of_a_fork_is_needed() {
    use forked_pages::Mutation::{NeedRoot, NoFingerprintCheck, TrustLastSharedEpoch};
    for (promise, mutation) in [
        (NO_WRONG_PAGE, NoFingerprintCheck),
        (NO_WRONG_PAGE, TrustLastSharedEpoch),
        (NO_MISSED_PAGE, NeedRoot),
    ] {
        let mutation = Some(mutation);
        assert_breaks(promise, ForkedPages { mutation });
    }
}

#[test]
fn a_forgotten_commit_that_a_node_has_confirmed_makes_the_database_wait() {
    assert_holds(Confirmations { mutation: None });
}

#[test]
fn each_rule_for_confirmations_is_needed() {
    use confirmations::Mutation::{IgnoreTimeline, KeepLastReply, NeverAsk};
    for (promise, mutation) in [
        (NO_SILENT_LOSS, NeverAsk),
        (NO_SILENT_LOSS, KeepLastReply),
        (NO_NEEDLESS_WAIT, IgnoreTimeline),
    ] {
        let mutation = Some(mutation);
        assert_breaks(promise, Confirmations { mutation });
    }
}

#[test]
fn a_read_that_its_asker_proves_is_never_stale() {
    use witnessed_reads::Mutation::*;
    assert_holds(WitnessedReads { mutation: None });
    for mutation in [ReuseWitness, AcceptAnySession, NameDroppedAcker].map(Some) {
        assert_breaks(NO_STALE_READ, WitnessedReads { mutation });
    }
}

#[test]
fn a_third_party_hears_of_each_commit_before_its_client() {
    use third_parties::Mutation::*;
    let model = |has_stand_ins, is_third_an_acker, mutation| ThirdParties {
        has_stand_ins,
        is_third_an_acker,
        mutation,
    };
    let assert_loses = |model| assert_breaks(third_parties::NO_SILENT_LOSS, model);
    for has_stand_ins in [false, true] {
        assert_holds(model(has_stand_ins, false, None));
        assert_holds(model(has_stand_ins, true, None));
        for mutation in [
            LinkIsEnough,
            TwoNodesAreEnough,
            SlowCoordinatorIsSkipped,
            MemoryIsEnough,
            SilentThirdIsSkipped,
        ] {
            assert_loses(model(has_stand_ins, true, Some(mutation)));
        }
    }
    for mutation in [DroppedAckerIsEnough, OneStandInSaves, OneStandInTells] {
        assert_loses(model(true, false, Some(mutation)));
    }
}

/// Once with two changes of the record, once with a move, and once with a coordinator that goes back.
fn three_disk_models(mutation: Option<three_disks::Mutation>) -> [ThreeDisks; 3] {
    [(2, false, false), (1, true, false), (1, false, true)].map(
        |(swaps, moves_a_copy, restores_coordinator)| ThreeDisks {
            records: 2,
            swaps,
            moves_a_copy,
            restores_coordinator,
            asks_unnamed_node: false,
            sites: [0; 5],
            node_with_files: None,
            mutation,
            verdicts: Default::default(),
        },
    )
}

#[test]
fn a_reply_on_three_disks_outlasts_two_that_forget() {
    three_disk_models(None).into_iter().for_each(assert_holds);
}

#[test]
fn each_weaker_commit_rule_is_caught() {
    use three_disks::Mutation::*;
    use three_disks::{NO_OPERATOR, NO_SILENT_LOSS, POWER_CUT_IS_HARMLESS};
    for (promise, mutation) in [
        (NO_SILENT_LOSS, TwoDisksWillDo),
        (POWER_CUT_IS_HARMLESS, NoteAheadOfCommit),
        (NO_OPERATOR, CommitOnTwoDisks),
        (NO_SILENT_LOSS, UnnamedDiskCounts),
        (NO_SILENT_LOSS, LeavingDiskCounts),
        (NO_SILENT_LOSS, DropWithoutCommit),
        (NO_SILENT_LOSS, StandInSkipsRecords),
        (NO_SILENT_LOSS, ReleaseOnTwoCopies),
        (NO_SILENT_LOSS, SilentStandInIsSkipped),
        (NO_OPERATOR, OnlyNamedNodesAreAsked),
        (NO_OPERATOR, FullStandInDropsLog),
        (NO_OPERATOR, GapStaysOpen),
    ] {
        let [model, ..] = three_disk_models(Some(mutation));
        assert_breaks(promise, model);
    }
}

#[test]
fn an_unnamed_node_counts_once_a_note_or_a_named_one_has_the_position() {
    let model = |mutation| {
        let [model, ..] = three_disk_models(mutation);
        ThreeDisks {
            records: 1,
            swaps: 1,
            asks_unnamed_node: true,
            ..model
        }
    };
    assert_holds(model(None));
    let mutation = three_disks::Mutation::UnnamedWithoutTrace;
    assert_breaks(three_disks::NO_SILENT_LOSS, model(Some(mutation)));
}

/// The active shares its site with an acker and a stand-in. The third copy may move within the other.
fn two_site_models(mutation: Option<three_disks::Mutation>) -> [ThreeDisks; 2] {
    let [swapping, moving, _] = three_disk_models(mutation);
    let sites = [0, 0, 1, 0, 1];
    [swapping, moving].map(|it| ThreeDisks { sites, ..it })
}

#[test]
fn a_reply_in_two_sites_outlasts_the_loss_of_either() {
    use three_disks::Mutation::*;
    two_site_models(None).into_iter().for_each(assert_holds);
    for mutation in [
        OneSiteWillDo,
        NoteStandsForSecondSite,
        ReleaseOnTwoCopies,
        StandInSkipsRecords,
    ] {
        let [model, _] = two_site_models(Some(mutation));
        assert_breaks(three_disks::SITE_MAY_BE_LOST, model);
    }
}

#[test]
fn a_lone_copy_goes_on_with_all_mail_and_stops_the_old_active() {
    use candor_model::lone_copy::{LoneCopy, Mutation::*, NO_SILENT_LOSS, NO_STALE_READ};
    let model = |serves_alone, mutation| LoneCopy {
        serves_alone,
        records: 2,
        swaps: if serves_alone { 1 } else { 3 },
        mutation,
    };
    assert_holds(model(false, None));
    assert_holds(model(true, None));
    for (promise, serves_alone, mutation) in [
        (NO_SILENT_LOSS, false, AnyProcessCounts),
        (NO_STALE_READ, true, AnyProcessCounts),
        (NO_SILENT_LOSS, false, ProposalIsIgnored),
        (NO_SILENT_LOSS, false, SwapWithoutCommit),
        (NO_STALE_READ, false, AnyAckerProvesRead),
        (NO_SILENT_LOSS, false, RestartIsOverlooked),
        (NO_SILENT_LOSS, true, OneStandInWillDo),
    ] {
        assert_breaks(promise, model(serves_alone, Some(mutation)));
    }
}

#[test]
fn a_file_outside_the_copies_outlasts_three_that_forget() {
    use three_disks::Mutation::*;
    use three_disks::{ACKER, ACTIVE, NO_SILENT_LOSS, POWER_CUT_IS_HARMLESS, THREE_COPIES_FORGET};
    let model = |node, mutation| {
        let [model, ..] = three_disk_models(mutation);
        ThreeDisks {
            // No swap takes the first acker off.
            swaps: (node == ACTIVE).into(),
            node_with_files: Some(node),
            ..model
        }
    };
    assert_holds(model(ACTIVE, None));
    assert_holds(model(ACKER, None));
    for (promise, node, mutation) in [
        (THREE_COPIES_FORGET, ACTIVE, CopiesAreEnough),
        (THREE_COPIES_FORGET, ACTIVE, ReleaseWithoutPosition),
        (THREE_COPIES_FORGET, ACTIVE, EvictWithoutTrace),
        (POWER_CUT_IS_HARMLESS, ACTIVE, OwnFilesHaveOnlyPosition),
        (NO_SILENT_LOSS, ACKER, AckersFilesAreAThirdDisk),
        (THREE_COPIES_FORGET, ACKER, AckersFilesAreNotHeard),
    ] {
        assert_breaks(promise, model(node, Some(mutation)));
    }
}

#[test]
fn the_commit_rule_holds_across_a_failover() {
    let model = |mutation| TwoEpochs {
        records: 1,
        mutation,
    };
    assert_holds(model(None));
    let mutation = two_epochs::Mutation::AdoptedTailIsNotSecured;
    assert_breaks(two_epochs::NO_OPERATOR, model(Some(mutation)));
}
