//! What goes with every query and change.

use candor_replica::NodeId;
use candor_store::{Epoch, Position};
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// For requests about a whole database, [`Address::anyone`].
    pub account: Address,
    /// If present and no longer current, the answer is `NoSuchAccount`, `PasswordChanged`,
    /// `Suspended`, `Kicked` or `NewTimeline`.
    pub incarnation: Option<Incarnation>,
    pub operation: Operation,
    /// Asks for the news of one folder as well, as it is just after the operation.
    pub watch: Option<Watch>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Query(Query),
    /// All or nothing, as any other request sees it, however many messages it touches.
    Change(Change),
}

impl Operation {
    pub fn controls_access(&self) -> bool {
        matches!(self, Self::Change(change) if change.controls_access())
    }
}

/// What a session already knows of its selected folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    pub folder: FolderId,
    pub uid_next: Uid,
    /// It knows every change up to this one. Changes are ordered by MODSEQ, then by UID.
    pub known: (ModSeq, Uid),
    /// The new messages that no session has claimed become recent for this caller alone.
    pub claims_recent: bool,
    /// It also knows the changes up to this MODSEQ of the messages below this UID.
    pub round: Option<(ModSeq, Uid)>,
}

/// A request on its way to a database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub id: CallId,
    pub request: Request,
}

/// Lets a change be sent again after a failover, and still happen only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId {
    pub origin: NodeId,
    /// Random for each run of the origin's process.
    pub run: u64,
    /// Rises with each change that the run sends to this database. A retry keeps its number.
    pub number: u64,
    /// The origin has had its answer to every change below this number, or has given up on it.
    /// So their receipts can go, and a late copy of one must not be applied.
    pub settled_below: u64,
    /// An earlier copy of the call may still be on its way.
    pub is_retry: bool,
    /// The database's era as the origin knew it when it first sent the change. A retry keeps it.
    pub era: Era,
    /// The latest that the origin had seen while its client still waited. A destructive change
    /// touches nothing that was saved after this.
    pub seen: CommitPoint,
    /// If this sending follows [`Refusal::Overtaken`] directly, the hold that it named.
    pub hold: Option<HoldId>,
}

/// Names one time that an active kept other changes out of a mailbox. It is unique in its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldId(pub u64);

impl HoldId {
    /// No hold has this number. A sending that names it will not wait again behind a long change.
    pub const LAST_SENDING: Self = Self(u64::MAX);
}

/// How far an active had committed its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitPoint {
    pub epoch: Epoch,
    pub position: Position,
}

/// A database starts a later era whenever it has lost its receipts. It takes no change of another
/// era, since it may have made that change already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);
