//! What the copies of one database say to each other.
//!
//! Any message may be lost on a link that stays up, so no state depends on one that is sent once.
//! Each is repeated while its reason lasts, or answers one that is: see `journal/lost-frames.md`.

use std::time::Duration;

use bytes::Bytes;
use candor_store::{Epoch, EpochId, MapPart, PageId, Position};
use serde::{Deserialize, Serialize};

use crate::standing::Standing;
use crate::{EpochHistory, FromStandIn, InstanceId, NodeId, Placement, ToStandIn};

/// One attempt to follow. The passive picks it at random, so nothing that was meant for an earlier
/// attempt, or for an earlier run of the process, is taken for part of this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session(pub(crate) u64);

/// A passive's word that it was in this session, and so had promised no later epoch, at some moment
/// after a client asked. That is all that the echo of a probe says, and it can travel with the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub(crate) node: NodeId,
    pub(crate) session: Session,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The sender follows no one. Repeated for as long as that is so.
    Leaderless(Standing),
    /// The sender's copy has stopped, or has not started yet. Its node repeats this for as long as
    /// that is so: see [`crate::Replica::is_absent`].
    Closed,
    /// The preferred copy asks the active for a [`Self::TakeOver`].
    AskToLead {
        epoch: Epoch,
    },
    /// The active asks the receiver to replace it.
    TakeOver {
        epoch: Epoch,
        /// The receiver is to become the preferred copy too.
        is_preferred: bool,
    },
    /// Here and below, `claimant` is the instance that claimed the epoch. A message is addressed to
    /// a node, so it may reach another.
    Fence {
        epoch: Epoch,
        claimant: InstanceId,
    },
    Fenced {
        epoch: Epoch,
        claimant: InstanceId,
        standing: Standing,
    },
    /// The sender will never obey the receiver in this epoch. It has promised a later one, or
    /// this one to another copy, which takes a restored coordinator.
    Superseded {
        epoch: Epoch,
    },
    /// The coordinator has shown the sender an older record than it had seen before, or the
    /// receiver is behind with a move. Repeated while that is so.
    CoordinatorBehind,
    /// The answer: the sender will read the record.
    WillCheckCoordinator,
    FetchLog {
        from: Position,
    },
    /// No records means that the sender cannot produce the one at `from`.
    Log {
        from: Position,
        records: Vec<Bytes>,
    },

    Lead {
        epoch: Epoch,
        claimant: InstanceId,
    },
    Follow {
        epoch: Epoch,
        claimant: InstanceId,
        session: Session,
        standing: Standing,
        /// It has found that its committed log is not the receiver's, though the epochs agree.
        diverged: bool,
    },
    /// The receiver holds changes that the database does not. Repeated for as long as that is so.
    Diverged {
        session: Session,
        remedy: Remedy,
    },
    /// The two logs agree up to `at`. Cut there; appends follow.
    Resume {
        session: Session,
        at: Position,
    },
    Append(Append),
    Ack(Ack),
    /// The sender is not in this session, or has missed a part of it.
    Lost {
        session: Session,
    },
    Seed {
        session: Session,
        index: u32,
        part: MapPart,
        /// The sender cannot supply every page that its map names.
        lacks_pages: bool,
    },
    SeedTaken {
        session: Session,
        index: u32,
    },

    /// `through` is how far the source must have applied the log to have the wanted versions.
    /// `epochs` are theirs. A source that has one under another id is of a fork, and gives nothing.
    FetchPages {
        id: u64,
        pages: Vec<PageId>,
        through: Position,
        epochs: Vec<EpochId>,
    },
    Pages(Pages),
    /// Like `FetchLog` and `Log`, but to fill a hole in log that is applied already.
    FetchOldLog {
        from: Position,
        epochs: Vec<EpochId>,
    },
    OldLog {
        from: Position,
        records: Vec<Bytes>,
        /// The next record boundary that the sender knows. If its log starts later, that is where.
        boundary: Position,
    },
    /// For a record that a rebuild lacks. It may lie in a segment. Silence means no.
    FetchKeptRecord {
        at: Position,
        epochs: Vec<EpochId>,
    },
    KeptRecord(Bytes),

    /// The active's unrepairable pages, as a digest. The joining copy is told at every patrol.
    LostPages(u64),
    /// The record no longer names the sender, which asks at every patrol whether it can be spared.
    Dismissed {
        ticket: u64,
        history: EpochHistory,
        has_pages: bool,
    },
    /// An answer: the sender has read every page right since it first saw the ticket.
    Whole {
        ticket: u64,
    },
    /// Another, from an active that lacks pages, to a copy that cannot read its own yet.
    Kept(EpochHistory),
    /// The record does not name the sender, but this later placement does. The active is told at
    /// every patrol.
    Undone(Placement),
    /// Answers a leaderless copy that does not know that it, or another, has been replaced.
    Replaced(Placement),

    /// From format level 7 on: a candidate's question for a stand-in that it does not reach, and the answer.
    ToStandIn(NodeId, ToStandIn),
    FromStandIn(NodeId, FromStandIn),
}

/// The answer to a request for pages. The source has checked them, and the receiver checks again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pages {
    pub(crate) id: u64,
    /// In the order asked for. None at all means that the source could not look.
    pub(crate) images: Vec<Option<Bytes>>,
    /// Those that the source lacks, but may yet get: from its disk, a log or the archive.
    pub(crate) undecided: Vec<PageId>,
    /// The source node's replication lag, by which the receiver paces itself.
    pub(crate) lag: Duration,
    /// How far the request's epoch ids prove that the two logs are the same.
    pub(crate) proven_end: Position,
}

/// What a leader asks of a copy that has diverged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remedy {
    /// The leader lacks pages, which that copy may be the last to have.
    SupplyPages,
    SetAside,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub(crate) session: Session,
    pub(crate) from: Position,
    pub(crate) records: Vec<Bytes>,
    pub(crate) commit: Position,
    /// Every passive has the log up to here. The receiver keeps the rest in memory: it may have to
    /// feed the others next, and its disk may have lost what it acknowledged.
    pub(crate) everywhere: Position,
    /// The other two copies are sound and have the log up to here, or it is zero (I9).
    pub(crate) sound_through: Position,
    /// The end of the sender's log, once it is the published active. Reaching it earns trust.
    pub(crate) published_end: Option<Position>,
    /// Echoed at once, which proves that the passive had promised no later epoch by then.
    pub(crate) probe: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub(crate) session: Session,
    pub(crate) durable: Position,
    pub(crate) probe: u64,
    /// The passive has caught up in this session, and so is trusted.
    pub(crate) caught_up: bool,
    pub(crate) disk_works: bool,
    pub(crate) disk_wait: crate::disk_waits::DiskWait,
    pub(crate) disk_lies: bool,
    pub(crate) room: crate::Room,
    pub(crate) is_sound: bool,
    /// It was seeded, and has yet to get its pages.
    pub(crate) is_filling: bool,
    /// It is joining, and has read every page back during the move with this `move_begun_in`.
    pub(crate) verified_for: Option<u64>,
    /// It did so before it knew that the log which it had caught up with was committed.
    pub(crate) is_verified_short: bool,
    /// The number of the placement that its node has saved.
    pub(crate) placement: u64,
}

impl Message {
    /// The records that it carries for the log's end.
    pub fn records_mut(&mut self) -> &mut [Bytes] {
        match self {
            Self::Append(Append { records, .. }) | Self::Log { records, .. } => records,
            _ => &mut [],
        }
    }

    /// Repair traffic, which must never share a queue or a connection with the log.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::FetchPages { .. }
                | Self::Pages { .. }
                | Self::FetchOldLog { .. }
                | Self::OldLog { .. }
                | Self::FetchKeptRecord { .. }
                | Self::KeptRecord(_)
                | Self::Seed { .. }
        )
    }
}
