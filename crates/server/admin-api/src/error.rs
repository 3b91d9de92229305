//! Failures, as a status code and `{"error": "..."}`.

use axum::Json;
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytesize::ByteSize;
use candor_cluster::CoordinatorError;
use candor_disk::DatabaseId;
use candor_login::BadPassword;
use candor_mail::{Address, BadAddress, Refusal};
use candor_operations::OperationError;
use candor_replica::{MoveRefusal, NodeId};
use serde::de::DeserializeOwned;

use super::faults::FaultError;

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error("the admin token is missing or wrong")]
    BadToken,
    #[error(
        "only the operator's token adds nodes or tokens, and this is {0}'s. Put admin.token \
         beside --config or --ca-key, or give it as CANDOR_TOKEN"
    )]
    NotOperator(String),
    #[error("this needs the role {needed}, and the token's is {held}")]
    BeyondRole {
        needed: &'static str,
        held: &'static str,
    },
    #[error("this token manages only the accounts of {0}")]
    OutsideDomain(String),
    #[error("a token for one domain cannot {0}; ask the operator")]
    NotForDomain(&'static str),
    #[error("a token for one domain can be made once `candor upgrade finish` has run")]
    DomainTokenTooEarly,
    #[error(
        "the coordinator or most nodes do not answer, so this token may have been revoked. Try again, or use the operator's token"
    )]
    TokenUnchecked,
    #[error(
        "too few nodes have saved the revocation, so a restore of etcd could undo it. Repeat this once half of the nodes are up"
    )]
    RevocationUnsaved,
    #[error(
        "node {0} is removed, but nodes {1:?} have not saved that, and may still trust it. Start them, or remove them too. Then repeat this"
    )]
    RemovalUnsaved(NodeId, Vec<u32>),
    #[error(
        "no limit was set. The cluster's first one needs every node, and nodes {0:?} did not answer. Start them, or remove them. Then repeat this"
    )]
    FirstLimitUnsaved(Vec<u32>),
    #[error(
        "the order is in force, but etcd is away, so a forcing of database {0} could undo it unseen. Repeat it once etcd is back. A repeat that finds nothing left to delete or revoke confirms it too"
    )]
    OrderUnnoted(DatabaseId),
    #[error(
        "a rename needs etcd, which took no note of it. The new name is only an alias so far. Repeat this once etcd is back"
    )]
    RenameUnnoted,
    #[error(
        "the order is in force, but the archive lacks it, so a restore could undo it unseen. Repeat it once `candor archive flush` succeeds. A repeat that finds nothing left to delete or revoke confirms it too"
    )]
    OrderUnarchived,
    #[error(
        "{0} was not deleted. It has been a login name, and the archive lacks the rename, so a restore could give it to two accounts. Try again once `candor archive flush` succeeds"
    )]
    NameUnarchived(candor_mail::Address),
    #[error(
        "the withdrawal {order} was undone, and cannot be repeated for {account}: {reason}. Suspend \
         that account until it can. Then confirm again"
    )]
    UndoneWithdrawal {
        order: String,
        account: Address,
        reason: String,
    },
    #[error(
        "the {order} of {alias} was undone, and that address is now an alias of {account}. Give \
         that account the order, or delete the alias. Then confirm again"
    )]
    UndoneOrderOfAlias {
        order: String,
        alias: Address,
        account: Address,
    },
    #[error(
        "ended {}, but {} did not answer. {}",
        crate::words::count(*ended, "session"),
        crate::words::name_nodes(unanswered),
        if *is_saved {
            "Sessions there may stay connected, but can read and change nothing more"
        } else {
            "Sessions there may go on, so repeat this, or suspend the account"
        }
    )]
    KickIncomplete {
        ended: u64,
        unanswered: Vec<NodeId>,
        /// The account's database refuses the sessions that are left.
        is_saved: bool,
    },
    #[error(
        "the script is off, but the {0} messages in the outbox will still be sent. Until `candor upgrade finish`, only `candor user suspend` stops those"
    )]
    OutboxNotStopped(usize),
    #[error("the request's sender shows no sign of life, so nothing was changed")]
    SenderSilent,
    #[error("the request's body did not arrive within {0} s")]
    SlowBody(u64),
    #[error("the request's body is over {0} bytes long, or was cut off")]
    LongBody(usize),
    #[error("a token named {0} exists already; revoke it first")]
    TokenExists(String),
    #[error("no token has that name")]
    NoSuchToken,
    #[error("{0}")]
    BadRequest(String),
    #[error(transparent)]
    BadAddress(#[from] BadAddress),
    #[error(transparent)]
    BadPassword(#[from] BadPassword),
    #[error("there is no database {0}")]
    NoSuchDatabase(u32),
    #[error(transparent)]
    MayLackDatabases(#[from] crate::status::MayLackDatabases),
    #[error("node {0} has not yet heard where every database's copies are; try again")]
    LacksRecords(NodeId),
    #[error("there is no node {0}")]
    NoSuchNode(NodeId),
    #[error("there is no site {0:?}")]
    NoSuchSite(String),
    #[error(transparent)]
    Coordinator(#[from] CoordinatorError),
    #[error("{0} exists already")]
    UserExists(Address),
    #[error(
        "a forcing or a restore may have undone a legal hold. Place any that `candor hold list` \
         lacks, and run `candor database confirm-accounts`. Nothing was deleted"
    )]
    HoldInDoubt,
    #[error(transparent)]
    Name(#[from] crate::names::NameError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("database {0} is not online; see `candor status`")]
    Offline(DatabaseId),
    #[error("the mailbox of {0} does not answer, so the totals are not known; see `candor status`")]
    UsageUnknown(Address),
    #[error("the copy on node {0} could not write out its pages; see `candor status`")]
    CheckpointFailed(NodeId),
    #[error("{0}; nothing was moved")]
    NoSuccessor(String),
    #[error("node {0} has not taken over yet, and may still do so; see `candor status`")]
    SwitchoverUnfinished(NodeId),
    #[error("node {0} is not recorded as preferred yet, and may still be; see `candor status`")]
    PreferenceUnrecorded(NodeId),
    #[error("database {0}: {1}")]
    Move(DatabaseId, MoveRefusal),
    #[error("node {0} is down, so it cannot take a copy. Nothing was changed")]
    TargetDown(NodeId),
    #[error("node {node} has {spare} to spare, and the copy needs {needed}. Nothing was changed")]
    TargetFull {
        node: NodeId,
        spare: ByteSize,
        needed: ByteSize,
    },
    #[error("node {0} cannot be drained: {1}. Nothing was changed")]
    CannotDrain(NodeId, candor_planner::DrainRefusal),
    #[error("{0}. Nothing was changed")]
    Misplaced(String),
    #[error("node {node}, disk {disk}: {why}")]
    Disk {
        node: NodeId,
        disk: candor_host::DiskNumber,
        why: String,
    },
    #[error("the upgrade cannot finish: {0}. Nothing was changed")]
    CannotFinishUpgrade(String),

    #[error(
        "the level is raised, but database {0} has lost a page, so some of its addresses could not be \
         read. The recipient map may miss rare spellings of those. Run this again once `candor status` \
         shows no lost page"
    )]
    SpellingsUnsaved(DatabaseId),

    #[error(
        "node {0} was not started with faulty disks, so it takes no faults. For a test, use \
         `candor dev --faulty-disks`, or `faulty_disks = true` in the node's configuration"
    )]
    HonestDisk(NodeId),
    #[error("this node has no archive; see [archive] in its configuration")]
    NoArchive,
    #[error("{0}")]
    Archive(String),
    #[error("{0}")]
    ArchiveRefused(String),
    #[error(transparent)]
    Fault(#[from] FaultError),
    /// One that has no variant of its own here.
    #[error(transparent)]
    Operation(OperationError),
}

impl From<OperationError> for ApiError {
    fn from(error: OperationError) -> Self {
        match error {
            OperationError::BadRequest(why) => Self::BadRequest(why),
            OperationError::BadAddress(it) => it.into(),
            OperationError::Coordinator(it) => it.into(),
            OperationError::Refused(it) => it.into(),
            OperationError::Offline(database) => Self::Offline(database),
            OperationError::NoArchive => Self::NoArchive,
            OperationError::Archive(why) => Self::Archive(why),
            OperationError::Directory(error) => match error.downcast() {
                Ok(own) => *own,
                Err(other) => Self::Operation(OperationError::Directory(other)),
            },
            other => Self::Operation(other),
        }
    }
}

impl From<ApiError> for OperationError {
    fn from(error: ApiError) -> Self {
        Self::Directory(Box::new(error))
    }
}

impl From<candor_archive::ArchiveError> for ApiError {
    fn from(error: candor_archive::ArchiveError) -> Self {
        Self::Archive(error.to_string())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = match &self {
            Self::BadToken => StatusCode::UNAUTHORIZED,
            Self::NotOperator(_)
            | Self::BeyondRole { .. }
            | Self::OutsideDomain(_)
            | Self::NotForDomain(_) => StatusCode::FORBIDDEN,
            Self::TokenUnchecked | Self::SenderSilent | Self::UsageUnknown(_) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Self::SlowBody(_) => StatusCode::REQUEST_TIMEOUT,
            Self::LongBody(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::TokenExists(_) | Self::DomainTokenTooEarly => StatusCode::CONFLICT,
            Self::NoSuchToken => StatusCode::NOT_FOUND,
            Self::Name(error) => error.status(),
            Self::Operation(OperationError::CannotForce(_) | OperationError::CannotGrow(_)) => {
                StatusCode::CONFLICT
            }
            Self::Operation(OperationError::NoAccountThen) => StatusCode::NOT_FOUND,
            Self::Operation(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::NoSuchDatabase(_)
            | Self::NoSuchNode(_)
            | Self::NoSuchSite(_)
            | Self::Refused(Refusal::NoSuchAccount) => StatusCode::NOT_FOUND,
            Self::Move(_, MoveRefusal::NotRecorded) => StatusCode::SERVICE_UNAVAILABLE,
            Self::UserExists(_)
            | Self::HoldInDoubt
            | Self::OutboxNotStopped(_)
            | Self::UndoneOrderOfAlias { .. }
            | Self::UndoneWithdrawal { .. }
            | Self::Move(..)
            | Self::TargetDown(_)
            | Self::TargetFull { .. }
            | Self::NoSuccessor(_)
            | Self::CannotDrain(..)
            | Self::Misplaced(_)
            | Self::CannotFinishUpgrade(_)
            | Self::SpellingsUnsaved(_)
            | Self::Disk { .. }
            | Self::HonestDisk(_) => StatusCode::CONFLICT,
            Self::Fault(FaultError::Disk(_)) | Self::Coordinator(_) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Self::NoArchive | Self::ArchiveRefused(_) => StatusCode::CONFLICT,
            Self::Archive(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Fault(_) => StatusCode::BAD_REQUEST,
            Self::Refused(refusal) if refusal.is_temporary() => StatusCode::SERVICE_UNAVAILABLE,
            Self::BadRequest(_) | Self::BadAddress(_) | Self::BadPassword(_) | Self::Refused(_) => {
                StatusCode::BAD_REQUEST
            }
            Self::Offline(_)
            | Self::LacksRecords(_)
            | Self::MayLackDatabases(_)
            | Self::CheckpointFailed(_)
            | Self::SwitchoverUnfinished(_)
            | Self::PreferenceUnrecorded(_)
            | Self::RevocationUnsaved
            | Self::KickIncomplete { .. }
            | Self::OrderUnnoted(_)
            | Self::FirstLimitUnsaved(_)
            | Self::RenameUnnoted
            | Self::OrderUnarchived
            | Self::NameUnarchived(_)
            | Self::RemovalUnsaved(..) => StatusCode::SERVICE_UNAVAILABLE,
        };
        let body = serde_json::json!({ "error": self.to_string() });
        (code, Json(body)).into_response()
    }
}

/// Needs no content type, so a plain `curl -d` works. No body is the same as `{}`.
pub fn parse_body<T: DeserializeOwned>(body: &Bytes) -> Result<T, ApiError> {
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body })
        .map_err(|error| ApiError::BadRequest(format!("bad JSON body: {error}")))
}
