//! Every promise holds in every scenario, and every broken rule breaks one.

use std::sync::{Mutex, PoisonError};

use candor_model::Mutation::*;
use candor_model::Promise::*;
use candor_model::added::*;
use candor_model::scenarios::*;
use candor_model::stopping::*;
use candor_model::{Promise, Report, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One at a time, since each uses several cores.
fn search(scenario: &Scenario, promises: &[Promise]) -> Report {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    let report = scenario.search(promises);
    println!("{}: {report}", scenario.name);
    report
}

#[track_caller]
fn assert_holds(scenario: Scenario) {
    assert!(search(&scenario, &Promise::ALL).is_clean());
}

#[track_caller]
fn assert_breaks(promise: Promise, scenario: Scenario) {
    assert!(search(&scenario, &[promise]).broken.is_some());
}

#[test]
fn promises_hold_through_a_clean_stop() {
    assert_holds(CLEAN_STOP_AND_LIAR);
    assert_holds(CLEAN_STOP_AND_RESTORE);
}

#[test]
fn word_of_a_clean_stop_must_name_the_last_commit() {
    assert_breaks(OneHistory, CLEAN_STOP_AND_LIAR.mutated(CommitAfterStop));
    assert_breaks(OneHistory, CLEAN_STOP_AND_LIAR.mutated(StopWithoutPosition));
}

#[test]
fn promises_hold_through_two_failovers_and_a_restart() {
    assert_holds(TWO_FAILOVERS_AND_RESTART);
}

#[test]
fn promises_hold_through_an_acker_change_and_a_liar() {
    assert_holds(ACKER_CHANGE_AND_LIAR);
}

#[test]
fn promises_hold_through_a_late_swap_and_a_liar() {
    assert_holds(LATE_SWAP_AND_LIAR);
}

#[test]
fn promises_hold_through_a_late_message_and_a_liar() {
    assert_holds(LATE_MESSAGE_AND_LIAR);
}

#[test]
fn promises_hold_through_a_power_cut_and_a_liar() {
    assert_holds(POWER_CUT_AND_LIAR);
}

#[test]
fn promises_hold_through_two_liars_in_turn() {
    assert_holds(TWO_LIARS_IN_TURN);
}

#[test]
fn promises_hold_through_two_liars_and_an_answering_third() {
    assert_holds(TWO_LIARS_AND_ANSWERING_THIRD);
}

#[test]
fn promises_hold_through_two_liars_and_noted_commits() {
    assert_holds(TWO_LIARS_AND_NOTED_COMMITS);
}

#[test]
fn promises_hold_through_a_restore_and_three_restarts() {
    assert_holds(RESTORE_AND_THREE_RESTARTS);
}

#[test]
fn promises_hold_through_a_restore_and_two_failovers() {
    assert_holds(RESTORE_AND_TWO_FAILOVERS);
}

#[test]
fn promises_hold_through_a_restore_and_an_acker_change() {
    assert_holds(RESTORE_AND_ACKER_CHANGE);
}

#[test]
fn promises_hold_through_a_restore_and_a_late_swap() {
    assert_holds(RESTORE_AND_LATE_SWAP);
}

#[test]
fn promises_hold_through_a_restore_and_a_liar_in_turn() {
    assert_holds(RESTORE_AND_LIAR_IN_TURN);
}

#[test]
fn promises_hold_through_a_move_and_a_liar() {
    assert_holds(MOVE_AND_LIAR);
}

#[test]
fn promises_hold_through_a_move_mail_and_a_liar() {
    assert_holds(MOVE_MAIL_AND_LIAR);
}

#[test]
fn promises_hold_through_a_move_and_a_restore() {
    assert_holds(MOVE_AND_RESTORE);
    assert_holds(MOVE_MAIL_AND_RESTORE);
}

#[test]
fn promises_hold_through_twins_and_a_failover() {
    assert_holds(TWINS_AND_FAILOVER);
}

#[test]
fn promises_hold_through_two_new_folders() {
    assert_holds(TWO_NEW_FOLDERS);
}

#[test]
fn claiming_by_name_lets_twins_win_one_epoch() {
    assert_breaks(OneLeaderAnEpoch, TWINS_AND_FAILOVER.mutated(ClaimByName));
}

#[test]
fn counting_an_acker_by_name_loses_mail() {
    assert_breaks(OneHistory, TWINS_AND_FAILOVER.mutated(CountByName));
}

#[test]
fn trusting_by_name_loses_mail() {
    assert_breaks(OneHistory, TWINS_AND_FAILOVER.mutated(TrustByName));
}

#[test]
fn taking_the_answers_of_two_new_folders_loses_mail() {
    assert_breaks(OneHistory, TWO_NEW_FOLDERS.mutated(IgnoreNewFolders));
}

#[test]
fn promises_hold_through_lost_frames_and_a_restart() {
    assert_holds(LOST_FRAMES_AND_RESTART);
}

#[test]
fn promises_hold_through_a_full_coordinator_and_a_liar() {
    assert_holds(FULL_COORDINATOR_AND_LIAR);
}

#[test]
fn saying_closed_only_once_leaves_passives_waiting_for_good() {
    assert_breaks(
        ServiceResumes,
        LOST_FRAMES_AND_RESTART.mutated(ClosedSentOnce),
    );
}

#[test]
fn dropping_an_acker_while_the_coordinator_is_full_stops_mail() {
    assert_breaks(
        MailNeedsNoWrites,
        FULL_COORDINATOR_AND_LIAR.mutated(DropAckerAfterRead),
    );
}

#[test]
fn promises_hold_through_read_errors() {
    assert_holds(READ_ERRORS_AND_NEW_FOLDER);
    assert_holds(READ_ERRORS_TWICE);
}

#[test]
fn ending_a_log_at_a_read_error_loses_mail() {
    for scenario in [READ_ERRORS_AND_NEW_FOLDER, READ_ERRORS_TWICE] {
        assert_breaks(OneHistory, scenario.mutated(IgnoreReadErrors));
    }
}

#[test]
fn acknowledging_before_a_passive_loses_mail() {
    assert_breaks(
        OneHistory,
        TWO_FAILOVERS_AND_RESTART.mutated(AckBeforePassive),
    );
}

#[test]
fn acknowledging_before_the_sync_loses_mail() {
    assert_breaks(OneHistory, POWER_CUT_AND_LIAR.mutated(AckBeforeSync));
}

#[test]
fn trusting_a_restarted_disk_loses_mail() {
    assert_breaks(
        OneHistory,
        ACKER_CHANGE_AND_LIAR.mutated(TrustRestartedDisk),
    );
}

#[test]
fn taking_the_epoch_from_the_disk_loses_mail() {
    // The swap that names a restarted acker is a second defence, so it is taken out too.
    let by_name = Scenario {
        tells_instances_apart: false,
        ..ACKER_CHANGE_AND_LIAR
    };
    assert_holds(by_name.clone());
    assert_breaks(OneHistory, by_name.mutated(EpochFromDisk));
}

#[test]
fn reading_without_proof_goes_back_in_time() {
    assert_breaks(
        NoStaleRead,
        TWO_FAILOVERS_AND_RESTART.mutated(ReadWithoutProof),
    );
}

#[test]
fn counting_a_leaving_acker_loses_mail() {
    assert_breaks(OneHistory, ACKER_CHANGE_AND_LIAR.mutated(CountLeavingAcker));
}

#[test]
fn dropping_an_acker_before_the_other_has_everything_loses_mail() {
    assert_breaks(OneHistory, ACKER_CHANGE_AND_LIAR.mutated(DropAckerEarly));
}

#[test]
fn forgetting_an_unanswered_swap_loses_mail() {
    assert_breaks(OneHistory, LATE_SWAP_AND_LIAR.mutated(ForgetUnansweredSwap));
}

#[test]
fn ignoring_a_restore_leaves_the_coordinator_wrong_for_good() {
    assert_breaks(
        ServiceResumes,
        RESTORE_AND_THREE_RESTARTS.mutated(IgnoreRollback),
    );
}

#[test]
fn ranking_an_empty_epoch_first_loses_mail() {
    assert_breaks(
        OneHistory,
        RESTORE_AND_TWO_FAILOVERS.mutated(RankEmptyEpochs),
    );
}

#[test]
fn cutting_a_better_log_before_publishing_loses_mail() {
    // The loss shows when the next active takes over.
    assert_breaks(
        ServiceResumes,
        RESTORE_AND_THREE_RESTARTS.mutated(CutBeforePublishing),
    );
}

#[test]
fn cutting_at_a_hole_loses_mail() {
    assert_breaks(OneHistory, TWO_LIARS_AND_ANSWERING_THIRD.mutated(CutAtHole));
}

#[test]
fn ignoring_the_noted_commit_loses_mail() {
    assert_breaks(
        OneHistory,
        TWO_LIARS_AND_NOTED_COMMITS.mutated(IgnoreNotedCommit),
    );
}

#[test]
fn the_commit_position_at_the_drop_of_an_acker_keeps_its_mail_from_two_liars() {
    assert_holds(TWO_LIARS_AND_DROPPED_ACKER);
    let scenario = TWO_LIARS_AND_DROPPED_ACKER.mutated(IgnoreCommitAtDrop);
    assert_breaks(OneHistory, scenario);
}

#[test]
fn keeping_a_diverged_tail_leaves_a_copy_out() {
    assert_breaks(
        ServiceResumes,
        TWO_FAILOVERS_AND_RESTART.mutated(KeepDivergedTail),
    );
}

#[test]
fn dropping_the_old_copy_before_the_new_is_verified_leaves_two() {
    assert_breaks(ThreeWholeCopies, MOVE_AND_LIAR.mutated(DropCopyUnverified));
}

#[test]
fn dropping_the_only_acker_that_has_every_commit_loses_some() {
    assert_breaks(
        OneHistory,
        MOVE_MAIL_AND_LIAR.mutated(DropCopyWithLastCommits),
    );
}

#[test]
fn finishing_a_move_that_is_not_saved_loses_commits() {
    assert_breaks(OneHistory, MOVE_AND_RESTORE.mutated(FinishMoveUnsaved));
}

#[test]
fn marking_an_acker_on_the_old_copies_alone_during_a_move_loses_commits() {
    assert_breaks(OneHistory, MOVE_AND_RESTORE.mutated(MoveWithoutJointMarks));
}

#[test]
fn promises_hold_through_a_cancelled_move_and_a_restore() {
    assert_holds(CANCEL_AND_RESTORE);
}

#[test]
fn promises_hold_through_a_move_that_ends_with_two_copies_absent() {
    assert_holds(REBUILD_MAIL_AND_LIAR);
}

#[test]
fn counting_the_old_copy_again_after_a_failed_finish_loses_commits() {
    assert_breaks(OneHistory, MOVE_MAIL_AND_RESTORE.mutated(KeepLeavingMark));
}

#[test]
fn cancelling_a_closing_move_without_the_new_copies_loses_commits() {
    assert_breaks(
        OneHistory,
        CANCEL_AND_RESTORE.mutated(ReopenMoveWithoutProof),
    );
}

#[test]
fn finishing_a_move_after_a_failed_cancel_loses_commits() {
    assert_breaks(OneHistory, CANCEL_AND_RESTORE.mutated(FinishAfterReopening));
}

#[test]
fn promises_hold_through_a_restore_and_a_move_with_two_copies_absent() {
    assert_holds(REBUILD_AND_RESTORE);
}

#[test]
fn believing_a_restore_forks_a_move_that_ends_with_two_copies_absent() {
    assert_breaks(OneHistory, REBUILD_AND_RESTORE.mutated(BelieveRestore));
}

#[test]
fn promises_hold_through_an_unseen_restore_and_then_a_move_with_two_copies_absent() {
    assert_holds(REBUILD_AFTER_UNSEEN_RESTORE);
}

/// A known issue: the two old copies fail over.
#[test]
fn an_unseen_restore_that_undoes_a_lone_move_forks_the_database() {
    let scenario = Scenario {
        keeps_lone_moves: false,
        ..REBUILD_AFTER_UNSEEN_RESTORE
    };
    assert_breaks(OneHistory, scenario);
}

#[test]
fn ignoring_a_broken_watch_lets_a_deposed_active_move_alone() {
    assert_breaks(
        OneHistory,
        REBUILD_AFTER_UNSEEN_RESTORE.mutated(IgnoreBrokenWatch),
    );
}

#[test]
fn promises_hold_through_a_restore_and_a_liar_at_once() {
    assert_holds(RESTORE_AND_LIAR_AT_ONCE);
}

/// The liar forgets the very failover that the coordinator forgot.
#[test]
fn believing_a_restore_beside_a_liar_loses_mail() {
    for promise in [OneHistory, NoStaleRead] {
        assert_breaks(promise, RESTORE_AND_LIAR_AT_ONCE.mutated(BelieveRestore));
    }
}

#[test]
fn putting_a_record_back_without_proof_loses_mail() {
    for scenario in [REBUILD_AND_RESTORE, RESTORE_AND_LIAR_AT_ONCE] {
        assert_breaks(OneHistory, scenario.mutated(PutBackWithoutProof));
    }
}

#[test]
fn a_cluster_from_an_archive_does_not_begin_anew_in_empty_folders() {
    assert_holds(FROM_ARCHIVE_AND_NEW_FOLDERS);
    assert_breaks(
        OneHistory,
        FROM_ARCHIVE_AND_NEW_FOLDERS.mutated(BeginRestoredAnew),
    );
}

#[test]
fn an_added_database_may_start_without_a_copy_until_it_has_started() {
    assert_holds(ADDED_DATABASE_AND_LIAR);
    assert_breaks(
        OneHistory,
        ADDED_DATABASE_AND_LIAR.mutated(StartWithoutCopyAfterMail),
    );
}
