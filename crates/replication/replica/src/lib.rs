//! One copy's part in replication, failover and repair (I6 to I8).
//!
//! [`Replica`] wraps a store. Like the store it is a state machine: inputs and the time go in,
//! actions come out. Messages may be lost, delayed, repeated or reordered; that costs only time.
//! It knows nothing of what the pages hold.

mod active;
mod assignment;
mod bridge;
mod catch_up_budget;
mod chores;
mod context;
mod coordinator;
mod disk_waits;
mod dismissed;
mod failover;
mod guarantors;
mod health;
mod history;
mod identity;
mod interface;
mod invariant;
mod joining;
mod message;
mod passive;
mod placement;
mod removal;
mod repair;
mod replica;
mod roles;
mod sites;
mod space;
mod stand_in;
mod standing;
mod status;
mod succession;
mod vouch;
mod witnesses;

/// The decisions of a failover, as pure functions, so that a model checker can search with them.
pub mod decisions {
    pub use crate::failover::{Evidence, Fenced, Heard, Holdings, Permit};
    pub use crate::failover::{claim, judge_copies, outdates, outranks};
    pub use crate::stand_in::Holding;
    pub use crate::standing::{Standing, common_end};
    pub use crate::vouch::Tally;
}

pub use assignment::{Assignment, NodeId};
pub use chores::{Chore, ChoreId, ChoreReport};
pub use coordinator::{CoordinatorReply, CoordinatorRequest, NotedCommit};
pub use failover::{CleanStop, Stopping};
pub use failover::{Confirmed, STAND_IN_QUORUM, SavedCommit, stand_ins};
pub use failover::{Force, Loss, WaitReason, Waiting};
pub use guarantors::Guarantors;
pub use health::{
    Evidence, Health, HealthActions, HealthMessage, LogWrite, PacketCounts, Suspicion, Symptom,
};
pub use history::EpochHistory;
pub use identity::{DataFolderId, InstanceId, Member};
pub use interface::{Action, Input, Notice, PATROL, Proof, SetAsidePages, TICK};
pub use message::{Message, Witness};
pub use placement::{Move, MoveOrder, MoveRefusal, Placement};
pub use removal::{Clearance, Contents, OpeningPlan, OtherFolder, ReadFiles, SpareProof, Verdict};
pub use repair::{
    Incident, LyingSpell, Pacer, RepairCounts, RepairSettings, RepairSource, SourceFailure,
};
pub use replica::{Holders, Replica};
pub use sites::{SITES_LEVEL, SiteId, Sites};
pub use space::{Fullness, NoRoom, Room, SpaceGauge, SpaceReport};
pub use stand_in::{FILES as STAND_IN_FILES, LOG_FILES as STAND_IN_LOG_FILES};
pub use stand_in::{FromStandIn, Handled, NodeInfo, StandIn, StandInFiles, ToStandIn};
pub use stand_in::{LevelSixAnswer, LevelSixRequest};
pub use stand_in::{STAND_IN_BASE_BYTES, THREE_DISK_LEVEL, records_of_own_epoch, stand_in_room};
pub use status::{CopyStatus, KeptLog, KeptLogAlarm, PassiveStatus, RoleName, TwoDisks};
pub use vouch::{Ballot, Stance, Voter};
pub use vouch::{Enrolment, NodeMemory, NotRestored, Poll, Seen, Vote, VoteBatch, Voters, Watched};
pub use witnesses::Witnesses;
