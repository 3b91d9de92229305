//! Accounts, folders and messages on replicated pages.
//!
//! `api` is what a session may ask, `model` answers it as jobs over pages, and [`Database`] runs
//! those jobs on a replica. This crate knows no wire protocol, and never looks inside a message.

mod api;
mod database;
mod model;
mod offline;
mod quarantine;
#[cfg(any(test, feature = "testing"))]
mod testing;

pub use api::*;
pub use candor_tree::space::next_free_pages;
pub use database::{Clock, Database, NodeShares, Output, Ticket};
pub use model::{BrokenInvariant, Leaks, SKIPPED_UIDS, Stride, check_invariants, may_have_skipped};
pub use offline::{Offline, Unanswered};
pub use quarantine::{LostPage, MAX_REPORTED, Owner, QuarantineReport, QuarantinedMailbox};
#[cfg(any(test, feature = "testing"))]
pub use testing::LocalMail;
