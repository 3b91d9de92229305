//! Moves slots between databases, and finishes or undoes what was interrupted:
//! docs/design/handovers.md.
//!
//! A mover remembers nothing and decides nothing: each of its steps is a call that the database
//! refuses if it is out of date. So it may die at any point, and two at once only hinder each other.
//! It owns no socket or clock. The server and the simulator give it [`Databases`].

mod attempt;
mod copying;
mod evening;
mod mover;
pub mod repair;

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Answer, AttemptId, Refusal, Request, SlotRange};
use candor_store::Epoch;

pub use evening::{SlotMove, moves_to_even};
pub use mover::Mover;

pub trait Databases: Sync {
    fn count(&self) -> u32;

    /// The slots that the cluster's layout gives it. A database that was added has none.
    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange>;

    /// A change runs once at most, and across failovers.
    fn call(
        &self,
        database: DatabaseId,
        request: Request,
    ) -> impl Future<Output = Result<Answer, Refusal>> + Send;

    /// Succeeds once its three copies and any archive have all that it had saved at the call.
    fn secure(&self, database: DatabaseId) -> impl Future<Output = Result<(), String>> + Send;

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
    #[error("the coordinator takes no writes: {0}")]
    NoCoordinator(String),
    #[error("the databases' slots keep changing")]
    Restless,
}
