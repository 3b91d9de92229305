//! Accounts, folders and messages on replicated pages.
//!
//! `api` is what a session may ask, `request` answers it as jobs over pages, and [`Database`] runs
//! those jobs on a replica. This crate knows no wire protocol, and of a message's inside only its Message-ID.

mod account;
mod api;
mod database;
mod folder;
mod handover;
mod invariants;
mod job;
mod long_change;
mod message;
mod offline;
mod outbox;
mod quarantine;
mod request;
mod retention;
mod scan;
mod schema;
mod summaries;
mod tails;
#[cfg(any(test, feature = "testing"))]
mod testing;
#[cfg(test)]
mod tests;
mod transfer;
mod withdrawal;

pub use api::*;
pub use candor_tree::space::next_free_pages;
pub use database::{
    Clock, Database, HasGrown, NodeShares, Output, Ticket, change_bytes, reply_bytes,
};
pub use folder::skips::{SKIPPED_UIDS, may_have_skipped};
pub use folder::validity::{LIFT_STEP_SECONDS, lift as uid_validity_lift};
pub use invariants::{BrokenInvariant, Leaks, check_invariants};
pub use job::Stride;
pub use offline::{LongChange, Offline, OrderMarks, Unanswered};
pub use quarantine::{LostPage, MAX_REPORTED, Owner, QuarantineReport, QuarantinedMailbox};
pub use retention::undone_holds::UndoneHolds;
#[cfg(feature = "testing")]
pub use schema::fuzzing::read_as_every_record;
pub use schema::level::{LEVEL, LOWEST_SERVED_LEVEL, LOWEST_WRITTEN_LEVEL, is_too_old_to_serve};
#[cfg(any(test, feature = "testing"))]
pub use testing::LocalMail;
