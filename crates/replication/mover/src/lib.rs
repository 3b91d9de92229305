//! Moves slots between databases, and finishes or undoes what was interrupted:
//! docs/design/handovers.md.
//!
//! A mover remembers nothing and decides nothing: each of its steps is a call that the database
//! refuses if it is out of date. So it may die at any point, and two at once only hinder each other.
//! It owns no socket or clock. The server and the simulator give it [`Databases`].

mod attempt;
mod copying;
mod deleted;
mod evening;
mod mover;
mod ownerless;
mod plan;
pub mod repair;

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, AttemptId, Refusal, Request, SlotRange};
use candor_store::Epoch;

pub use evening::SlotMove;
pub use mover::Mover;
pub use ownerless::OWNERLESS_LOOK_INTERVAL;
pub use plan::{Scope, SlotPlan};

pub trait Databases: Sync {
    fn count(&self) -> u32;

    /// The slots that the cluster's layout gives it. A database that was added has none.
    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange>;

    /// Absent if some database was added without one. Any database may then have any slot.
    fn slot_plan(&self) -> Option<SlotPlan>;

    /// A change runs once at most, and across failovers.
    fn call(
        &self,
        database: DatabaseId,
        request: Request,
    ) -> impl Future<Output = Result<Answer, Refusal>> + Send;

    /// Succeeds once its three copies and any archive have all that it had saved at the call.
    fn secure(&self, database: DatabaseId) -> impl Future<Output = Result<(), String>> + Send;

    /// From its success on, the database waits for an operator if all its disks forget anything
    /// that it had saved at the call.
    fn note_commit(&self, database: DatabaseId) -> impl Future<Output = Result<(), String>> + Send;

    /// From its success on, any database that is forced on begins a timeline above this one.
    fn raise_forcings_above(
        &self,
        timeline: Epoch,
    ) -> impl Future<Output = Result<(), String>> + Send;

    fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Send;

    fn new_attempt(&self) -> AttemptId;
}

/// Whatever it is, the mover can be run again.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum MoveError {
    #[error("database {0} may lack accounts. Add them, and run `candor database confirm-accounts`")]
    AccountsInDoubt(DatabaseId),
    #[error("database {0}: {1}")]
    Refused(DatabaseId, Refusal),
    #[error("database {0} gave an answer that makes no sense")]
    OddAnswer(DatabaseId),
    #[error("an account of database {0} is in the middle of a long change")]
    LongChange(DatabaseId),
    #[error("database {0} is not complete on its three copies and in any archive: {1}")]
    NotSecure(DatabaseId, String),
    #[error("the mailbox {1} of database {0} is in quarantine")]
    Quarantined(DatabaseId, Address),
    #[error("the coordinator takes no writes: {0}")]
    NoCoordinator(String),
    #[error("the databases' slots keep changing")]
    Restless,
    #[error("database {0} failed over, or its accounts changed faster than they could be copied")]
    TooBusy(DatabaseId),
}

/// A quarantine is reported only if nothing else went wrong.
fn worse(one: Result<(), MoveError>, other: Result<(), MoveError>) -> Result<(), MoveError> {
    match one {
        Err(MoveError::Quarantined(..)) => other.and(one),
        _ => one.and(other),
    }
}
