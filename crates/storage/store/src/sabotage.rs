//! Switches that break the product on purpose, to show that the tests would notice.
//! Without the `sabotage` feature, which only tests enable, every switch is a constant `false`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// A whole page in its own place is accepted, whatever its version.
    NoVersionCheck,
    /// A source hands out a page that it found stale, and the receiver takes any version.
    NoPatchCheck,
    /// A page from the archive is taken for the version that was asked for.
    NoArchiveCheck,
    /// A page's version is taken to name its content in every history.
    NoFingerprintCheck,
    /// A commit needs only the active's own disk.
    AckBeforePassive,
    /// Every copy counts a log write as durable, and never syncs it.
    AckBeforeSync,
    /// The same, but only for the writes that go through io_uring.
    NoRingSync,
    /// A copy is trusted from its start, which makes failover plain two-of-three voting.
    TrustRestartedDisk,
    /// The active answers reads without asking whether it still is the active.
    ReadWithoutProof,
    /// A node accepts a read on the word of an acker that has since followed another active.
    AcceptAnySession,
    /// The active writes a transaction's pages to their places before it has committed.
    FlushUncommitted,
    /// A change that is sent again gets a new id.
    RetryWithoutId,
    /// Commit positions that a forced activation gave up still count in later failovers.
    CommitsOutliveTimeline,
    /// A diverged copy is set aside on any leader's word, and never read again.
    SetAsideAtOnce,
    /// A forced activation leaves UIDVALIDITY as it was.
    KeepUidValidity,
    /// A migration keeps a UIDVALIDITY that no mark covers, as release 0.4.0 did.
    KeepHighValidities,
    /// A copy that stops says so once, and its node does not repeat that.
    ClosedSentOnce,
    /// The active begins to drop an acker once the coordinator has answered a read.
    DropAckerAfterRead,
    /// An acker goes on counting after it has been dropped.
    CountDroppedAcker,
    /// A destructive change runs whatever has been saved since its sender last looked.
    RunLateChanges,
    /// Deleting a folder leaves its bytes counted against the quota.
    KeepDeletedUsage,
    /// A large value's pages are not freed with it.
    LeakBodyPages,
    /// A page from the disk is taken as it comes. The benchmarks learn from this what checking costs.
    NoPageCheck,
    /// For benchmarks: a new copy claims 200 GB, and holes pass for its pages. See [`crate::thin`].
    ThinCopies,
    /// A rebuild will not start from an image that is torn or has rotted.
    NoRottenBase,
    /// The ring recycles the log of a page that was never read back right.
    RecycleLastSource,
    /// No log is kept for the sake of a copy that is away.
    NoPrecaution,
    /// The log is recycled without its pages being read back. It is for the benchmarks too.
    NoReadBack,
    /// The log is recycled without the map and the root being read back.
    NoMapReadBack,
    /// Recovery replays the ring alone.
    NoRollingThroughSegments,
    /// Passives note no commit positions in the coordinator.
    OnlyActiveNotes,
    /// A failover takes no heed of the commit positions that lagging copies were told.
    ForgetToldCommit,
    /// An activation does not ask the nodes what they have confirmed to clients.
    IgnoreConfirmations,
    /// A change is confirmed though only the two nodes that hold it know of it.
    NoThirdParty,
    /// A record's timeline is taken to be later than every lower one.
    OrderTimelinesByNumber,
    /// A node that is told of a commit keeps that only in memory.
    ThirdPartySavesNothing,
    /// A dropped acker's node will do as the third party, though no activation waits for it.
    TellDroppedAcker,
    /// A stand-in says that it has saved records, and writes nothing.
    StandInSavesNothing,
    /// An activation takes no log from the stand-ins.
    IgnoreStandIns,
    /// An activation does not wait for a stand-in that is down.
    SkipSilentStandIn,
    /// Mail goes on with two disks and no note, however many nodes the cluster has.
    TwoDisksWillDo,
    /// A commit needs no second site.
    OneSiteWillDo,
    /// A read needs no echo from a guarantor.
    AnyAckerProvesRead,
    /// The record that drops an acker does not say what was committed.
    DropAckerWithoutCommit,
    /// UIDs and MODSEQs go on without a gap, though no trusted copy vouched for the log's end.
    NoUidSkip,
    /// A start does not look for pages from beyond the log.
    IgnoreNewPages,
    /// Tags are made with a key of zeros, which any sender of mail can use too.
    NoSecret,
    /// Every process of a node passes for the same one, in claims, promises and acknowledgements.
    IdentifyByName,
    /// A failover takes the answers of two new data folders like any others.
    IgnoreNewFolders,
    /// A cluster from an archive takes three empty folders for a new database.
    BeginRestoredAnew,
    /// A copy promises an epoch to each leader that asks for it.
    PromiseTwice,
    /// The first log write after a start reads its first block, and takes a failed read for zeros.
    ZeroUnreadableBlock,
    /// What cannot be read at start, or for a peer, is at once taken to be gone.
    ReadErrorMeansGone,
    /// A restore of the coordinator goes unnoticed.
    BelieveRestore,
    /// An active moves copies alone, though its watch on the coordinator has broken.
    IgnoreBrokenWatch,
    /// A passive takes a write of its former leader for a sign of life, though it may have been held back.
    AnyWriteProvesWatch,
    /// A copy that is partly refilled passes for one that was never emptied.
    NoRefillMark,
    /// No copy asks the other nodes what they remember of the coordinator's record.
    NoNodeVouches,
    /// A move finishes as soon as its new copy is trusted.
    FinishMoveUnverified,
    /// A copy is deleted on any record that lacks it, even one from a backup.
    DeleteOnOldRecord,
    /// A copy that has moved is deleted before the others have read their pages.
    DeleteLastSource,
    /// A copy's files are deleted though another folder has been mounted since they were judged.
    DeleteInAnyFolder,
    /// A node's vote leaves out what it knows and has not saved yet.
    VoteFromDiskAlone,
    /// A new timeline leaves the placement's number as it was, like the release before.
    KeepPlacementNumber,
    /// A reply does not wait for the checkpoint that stands in for a missing twin.
    ReplyWithoutTwin,
    /// A reply needs no file outside the copies' folders, and no passive writes its twin.
    OnlyCopiesHaveCommits,
}

impl Sabotage {
    /// The fingerprint would catch what the switches for the other checks of a page let through.
    pub(crate) fn ignores_fingerprints() -> bool {
        Self::NoFingerprintCheck.is_on()
            || Self::NoVersionCheck.is_on()
            || Self::NoPatchCheck.is_on()
            || Self::NoArchiveCheck.is_on()
    }
}

#[cfg(not(feature = "sabotage"))]
impl Sabotage {
    #[inline(always)]
    pub const fn is_on(self) -> bool {
        false
    }
}

#[cfg(feature = "sabotage")]
mod switches {
    use std::cell::Cell;
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::Sabotage;

    thread_local!(static ON_THREAD: Cell<Option<Sabotage>> = const { Cell::new(None) });
    static IN_PROCESS: [AtomicBool; 256] = [const { AtomicBool::new(false) }; 256];

    impl Sabotage {
        pub const NAMES: [(&str, Self); 21] = [
            ("no-version-check", Self::NoVersionCheck),
            ("no-patch-check", Self::NoPatchCheck),
            ("no-archive-check", Self::NoArchiveCheck),
            ("ack-before-passive", Self::AckBeforePassive),
            ("ack-before-sync", Self::AckBeforeSync),
            ("no-ring-sync", Self::NoRingSync),
            ("trust-restarted-disk", Self::TrustRestartedDisk),
            ("read-without-proof", Self::ReadWithoutProof),
            ("flush-uncommitted", Self::FlushUncommitted),
            ("retry-without-id", Self::RetryWithoutId),
            ("run-late-changes", Self::RunLateChanges),
            ("no-page-check", Self::NoPageCheck),
            ("thin-copies", Self::ThinCopies),
            ("no-uid-skip", Self::NoUidSkip),
            ("no-rotten-base", Self::NoRottenBase),
            ("recycle-last-source", Self::RecycleLastSource),
            ("no-precaution", Self::NoPrecaution),
            ("no-read-back", Self::NoReadBack),
            ("no-secret", Self::NoSecret),
            ("zero-unreadable-block", Self::ZeroUnreadableBlock),
            ("read-error-means-gone", Self::ReadErrorMeansGone),
        ];

        /// Applies to the calling thread alone, so other tests in the process are not affected.
        pub fn set(sabotage: Option<Self>) {
            ON_THREAD.set(sabotage);
        }

        /// Applies to every thread, for good.
        pub fn set_for_process(self) {
            IN_PROCESS[self as usize].store(true, Ordering::Relaxed);
        }

        #[inline]
        pub fn is_on(self) -> bool {
            ON_THREAD.get() == Some(self) || IN_PROCESS[self as usize].load(Ordering::Relaxed)
        }
    }
}
