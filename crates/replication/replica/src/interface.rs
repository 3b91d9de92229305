//! What goes into a replica, and what comes out.

use std::time::Duration;

use bytes::Bytes;
use candor_disk::{Buffer, DiskError, Outcome, Request};
use candor_store::{
    Epoch, Finding, IoId, JobId, Lsn, PageFault, PageId, Position, ReadId, StoreError, WantedPages,
};

use crate::{
    Chore, ChoreId, ChoreReport, CoordinatorReply, CoordinatorRequest, Evidence, Force, Incident,
    KeptLogAlarm, Message, Move, MoveOrder, NodeId, NotRestored, Placement, Poll, Vote, Voters,
    Watched,
};

/// How often a replica that wants ticks should get one.
pub const TICK: Duration = Duration::from_millis(50);

/// How often every replica should get `Input::Patrol`.
pub const PATROL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub enum Input {
    Tick,
    /// Moves the scrubber on, and passes on what the node's other copies have found out about the disk.
    Patrol,
    Io(IoId, Result<Outcome, DiskError>),
    Message(NodeId, Message),
    /// The link to a node works both ways. At start, all links count as down.
    PeerUp(NodeId),
    /// The node has fallen silent, or the link to it broke. A restart always shows as this.
    PeerDown(NodeId),
    /// The one answer to the last `Action::Coordinator`: `None` if it failed or timed out.
    /// The answer to an earlier one must be dropped.
    Coordinator(Option<CoordinatorReply>),
    /// The coordinator's record was seen with this version.
    AssignmentSeen {
        version: u64,
    },
    Watched(Watched),
    NotRestored(NotRestored),
    /// As the node knows them. A new replica must get this before it hears from the coordinator.
    Voters(Voters),
    /// A node's answer to an `Action::Poll`.
    Vote(NodeId, Vote),
    /// The coordinator is in reach again, and may hold anything or nothing.
    CoordinatorBack,
    /// Hands the database over to another copy, which becomes the preferred one. Only the active
    /// acts on it.
    Switchover {
        to: NodeId,
    },
    /// The node is about to stop, or lacks the coordinator, so an active hands over.
    /// The preferred copy stays the same.
    StepDown,
    Stop(crate::Stopping),
    /// Records the preferred copy, which takes over in its own time. Only the active acts on it.
    Prefer(NodeId),
    /// [`crate::Health`] names other suspects.
    HealthChanged,
    /// Another program has truncated the log's file, and no write has met that yet.
    LogTruncated,
    /// Activates a database that waits. Every copy that answers should get the order.
    Force(Force),
    Chore(ChoreId, Chore),
    /// Only the active acts on it. The coordinator's record shows whether it did.
    Move(MoveOrder),
    /// The node has synced this to its disk. A new replica must hear of the last one before it
    /// hears from the coordinator.
    PlacementSaved(Placement),
    /// Stops the copy with `StoreError::Moved`. See [`crate::Assignment::dismisses`].
    Dismiss,
    /// What the archive had, if anything. A second answer may bring what came too late for the first.
    /// Then the pages that it was searched for, unless the search has failed or not ended.
    Archived(ReadId, Vec<(PageId, Bytes)>, Vec<PageId>),
    SetAside(ReadId, SetAsidePages),
    /// The answer to an `Action::AskForConfirmed`.
    Confirmed(Epoch, crate::Confirmed),
    /// All of the cluster's. A new replica must get this before it hears from the coordinator.
    Nodes(std::sync::Arc<[crate::NodeInfo]>),
    StandIn(NodeId, crate::FromStandIn),
    /// The answer to an `Action::Note`, with whether the coordinator has the note.
    Noted(NodeId, crate::NotedCommit, bool),
}

/// What [`candor_store::SetAsideCopy::find`] gave, for each copy of the database that the node has set aside.
#[derive(Debug, Default)]
pub struct SetAsidePages {
    pub images: Vec<(PageId, Buffer)>,
    /// So they may hold more.
    pub has_read_error: bool,
}

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "an action is carried out at once"
)]
pub enum Action {
    Io(IoId, Request),
    Send(NodeId, Message),
    Coordinator(CoordinatorRequest),
    /// For that node's [`crate::NodeMemory`]. It may be this node, and the poll may be lost.
    Poll(NodeId, Poll),
    /// These versions of pages. It must get an `Input::Archived` within a few seconds.
    FetchArchived(ReadId, Vec<(PageId, Lsn)>),
    /// It must get an `Input::SetAside`.
    FetchSetAside(ReadId, Box<WantedPages>),
    /// It must get an `Input::Confirmed` with that epoch within a few seconds.
    AskForConfirmed(Epoch),
    /// For that node's [`crate::StandIn`]. It may be this node, and the request may be lost.
    AskStandIn(NodeId, crate::ToStandIn),
    /// That node, which may be this one, is to note the position in the coordinator. It must get an
    /// `Input::Noted` within a few seconds.
    Note(NodeId, crate::NotedCommit),
    /// An interrupted job is worth running again.
    Ready(JobId),
    /// `None` if the copy could not do it.
    ChoreDone(ChoreId, Option<ChoreReport>),
    Notice(Notice),
    /// Call [`crate::SpaceGauge::sample`] soon.
    SampleSpace,
    /// For the lasting record of faults.
    Incident(Box<Incident>),
    /// The copy has stopped. Open it again, as a new replica, once its I/O has ended. After
    /// `StoreError::Diverged`, set its files aside first.
    Failed(StoreError),
}

/// A request for evidence that this copy was still the active at some moment after it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Proof(pub(crate) u64);

/// Something that an operator may want to find in the log.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Notice {
    #[error("claimed epoch {0}, and is fencing the other copies")]
    Claimed(Epoch),
    #[error("active in epoch {0}")]
    Published(Epoch),
    #[error("gave up epoch {epoch}: {reason}")]
    SteppedDown { epoch: Epoch, reason: &'static str },
    #[error("the ackers are now nodes {:?}", .0.iter().map(|node| node.0).collect::<Vec<_>>())]
    Ackers(Vec<NodeId>),
    #[error("caught up with node {0}, and is trusted")]
    Trusted(NodeId),
    #[error("cut {bytes} bytes of log at {at}, which were never committed")]
    Cut { at: Position, bytes: u64 },
    #[error("node {0} is too far behind for the log, and is being seeded")]
    Seeding(NodeId),
    #[error(
        "the copy on node {0} holds changes that the database does not have. It will be set aside \
         and seeded afresh, once that is safe"
    )]
    Diverged(NodeId),
    #[error("the coordinator has gone back to version {found} from {expected}, or was restored")]
    CoordinatorWentBack { found: u64, expected: u64 },
    #[error("{0}. This copy keeps trying, and mail flows while two others work")]
    DiskTrouble(String),
    #[error("its disk takes writes again")]
    DiskWorksAgain,
    #[error(
        "its disk is bad, slow or full, or it cannot reach the coordinator; asking node {0} to take over"
    )]
    HandingOver(NodeId),
    #[error("this node is stopping; asking node {0} to take over")]
    HandingOverToStop(NodeId),
    #[error("taking over from node {0}: {1}")]
    TakingOverFromSuspect(NodeId, Evidence),
    #[error("taking over from node {0}, since this copy is the preferred one")]
    TakingBack(NodeId),
    #[error("taking over from node {0}, whose site is far")]
    TakingOverFromFarSite(NodeId),
    #[error("its copy on node {} is moving to node {}", .0.leaving, .0.joining)]
    MoveBegun(Move),
    #[error("its copy on node {} has moved to node {}", .0.leaving, .0.joining)]
    MoveFinished(Move),
    #[error("its copy on node {} is no longer moving to node {}", .0.leaving, .0.joining)]
    MoveCancelled(Move),
    #[error("keeping log beyond the ring, until three copies have its pages for certain")]
    KeepingLog,
    #[error(transparent)]
    KeptLog(KeptLogAlarm),
    #[error(transparent)]
    Fault(PageFault),
    #[error(transparent)]
    Finding(Finding),
}

impl Notice {
    pub fn is_trouble(&self) -> bool {
        !matches!(
            self,
            Self::Claimed(_)
                | Self::Published(_)
                | Self::SteppedDown { .. }
                | Self::Ackers(_)
                | Self::Trusted(_)
                | Self::Cut { .. }
                | Self::Seeding(_)
                | Self::DiskWorksAgain
                | Self::TakingBack(_)
                | Self::TakingOverFromFarSite(_)
                | Self::KeepingLog
                | Self::MoveBegun(_)
                | Self::MoveFinished(_)
                | Self::MoveCancelled(_)
        )
    }
}
