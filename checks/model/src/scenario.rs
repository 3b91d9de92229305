//! The bounds of one search.

use crate::Sight;

/// How often each thing may still happen. All else may happen any number of times, and any
/// message may be lost and any copy be paused or cut off for free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub deliveries: u8,
    /// Of a new epoch, by any copy at any time.
    pub claims: u8,
    /// An acker is added or dropped.
    pub acker_changes: u8,
    /// With an honest disk.
    pub restarts: u8,
    /// A restart with an old or empty disk, a lost tail or a hole.
    pub lies: u8,
    /// A message between copies is held, and arrives at any later time.
    pub delays: u8,
    /// The same for a request to the coordinator, or its answer.
    pub coordinator_delays: u8,
    /// The coordinator goes back to any earlier record.
    pub restores: u8,
    /// A second process of a node starts, and the first runs on.
    pub twins: u8,
    /// A node restarts in an empty folder, and its own is kept.
    pub new_folders: u8,
    /// Such a node restarts in its other folder.
    pub remounts: u8,
    /// A restart that cannot read part of the log.
    pub misreads: u8,
    /// An active stops, and leaves word of that.
    pub stops: u8,
}

impl Budget {
    pub const NONE: Self = Self {
        deliveries: 0,
        claims: 0,
        acker_changes: 0,
        restarts: 0,
        lies: 0,
        delays: 0,
        coordinator_delays: 0,
        restores: 0,
        twins: 0,
        new_folders: 0,
        remounts: 0,
        misreads: 0,
        stops: 0,
    };
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub budget: Budget,
    /// A passive is sent all that it lacks at once, and learns of commits only from the entries.
    /// No answer between copies is lost. That leaves room for more faults.
    pub is_coarse: bool,
    /// A disk may lie, or the coordinator be restored, before the last such harm is made good.
    /// Then less is promised: see `World::excuse`.
    pub liars_overlap: bool,
    /// A copy that is given time to answer does so.
    pub third_answers: bool,
    /// Nodes note their commit positions in the coordinator.
    pub notes_commits: bool,
    pub moves_a_copy: bool,
    pub cancels_the_move: bool,
    /// Any node saves any placement at any time. Without this, all but one old copy save together
    /// that the move is closing, and the leaving copy alone that it has finished. Before an unseen
    /// restore, an active that may move alone may also be the only old copy to save it.
    pub saves_one_by_one: bool,
    /// The active may take any two copies for absent, and end the move without them.
    pub moves_with_two_absent: bool,
    /// No restore goes back to before a move that has ended so.
    pub keeps_lone_moves: bool,
    /// A restart makes a new instance, which counts only after a swap, as in the product. Without
    /// this it counts at once. That allows more, and takes about a tenth of the states.
    pub tells_instances_apart: bool,
    /// A restore is noticed, as one of etcd is, and its record is doubted. It takes a budget of one.
    pub notices_restores: bool,
    /// A swap that was sent before a restore may be applied after it.
    pub swaps_outlive_restores: bool,
    /// While service resumes, frames are lost, and the copy that stays away has closed, not died.
    pub loses_frames: bool,
    /// At any moment the coordinator may stop taking writes, and go on answering reads.
    pub coordinator_fills: bool,
    /// The search starts before the first activation of a cluster that was restored from an archive.
    pub is_from_archive: bool,
    /// The same for an empty database that a growth has added.
    pub is_added: bool,
    pub mutation: Option<Mutation>,
    /// What the search must come across, or it has shown nothing.
    pub sights: &'static [Sight],
}

/// One rule broken on purpose. The search must find what that costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    AckBeforePassive,
    AckBeforeSync,
    TrustRestartedDisk,
    /// A restarted copy does not take the epoch from the coordinator.
    EpochFromDisk,
    ReadWithoutProof,
    /// An acker counts until the coordinator confirms that it is dropped.
    CountLeavingAcker,
    /// An acker is dropped although the other lacks some commits.
    DropAckerEarly,
    /// An acker's removal is begun without a trial write.
    DropAckerAfterRead,
    /// A copy that closes says so once.
    ClosedSentOnce,
    /// A swap that is not answered is taken to have failed.
    ForgetUnansweredSwap,
    /// Nobody compares the coordinator's record with what the copies have seen.
    IgnoreRollback,
    /// A restore that could be noticed is not.
    BelieveRestore,
    /// An active ends a move alone, though a restore may have hidden its successor from it.
    IgnoreBrokenWatch,
    /// An active puts its record back without the word of an acker that counts, or of every copy.
    PutBackWithoutProof,
    /// An unpublished epoch with only its opening record outranks older ones.
    RankEmptyEpochs,
    /// An active that is not published yet cuts logs that are better than its own.
    CutBeforePublishing,
    /// A log ends at its first hole, and what lies beyond says nothing.
    CutAtHole,
    IgnoreNotedCommit,
    /// A failover passes over a dropped acker, whatever was committed when it was dropped.
    IgnoreCommitAtDrop,
    /// A passive never cuts a tail that its leader lacks.
    KeepDivergedTail,
    /// The old copy goes before the new one has verified its pages.
    DropCopyUnverified,
    /// The old copy goes although no other acker has all the commits.
    DropCopyWithLastCommits,
    /// The move finishes before the copies have saved that it is closing.
    FinishMoveUnsaved,
    /// The old copy counts again as soon as the swap that finishes the move has failed.
    KeepLeavingMark,
    /// A closing move is given up without asking the new copies.
    ReopenMoveWithoutProof,
    /// An active whose swap to give up closing has failed may finish the move after all.
    FinishAfterReopening,
    /// During a move, an opening record or an acker's mark needs only two of the old copies.
    MoveWithoutJointMarks,
    /// A claim names its node alone, so twins can both win one.
    ClaimByName,
    /// An acker counts whichever process acknowledges for it.
    CountByName,
    /// Any trusted process of a node vouches for all that the node acknowledged.
    TrustByName,
    /// Two new folders are an answer like any other.
    IgnoreNewFolders,
    /// A log ends where it cannot be read.
    IgnoreReadErrors,
    /// A restored cluster takes three empty folders for a new database.
    BeginRestoredAnew,
    /// An added database is told to start without a copy, though it has started already.
    StartWithoutCopyAfterMail,
    /// An active goes on committing after it has left word of its stop.
    CommitAfterStop,
    /// That word is taken to cover any log of its epoch.
    StopWithoutPosition,
}

impl Scenario {
    pub const PLAIN: Self = Self {
        name: "",
        budget: Budget::NONE,
        is_coarse: false,
        liars_overlap: false,
        third_answers: false,
        notes_commits: false,
        moves_a_copy: false,
        cancels_the_move: false,
        saves_one_by_one: false,
        moves_with_two_absent: false,
        keeps_lone_moves: false,
        tells_instances_apart: false,
        notices_restores: false,
        swaps_outlive_restores: false,
        loses_frames: false,
        coordinator_fills: false,
        is_from_archive: false,
        is_added: false,
        mutation: None,
        sights: &[],
    };

    pub fn mutated(self, mutation: Mutation) -> Self {
        Self {
            mutation: Some(mutation),
            ..self
        }
    }

    pub(crate) fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}
