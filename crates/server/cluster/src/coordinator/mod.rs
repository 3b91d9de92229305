//! The coordinator: who is active for each database, and in which epoch.
//!
//! [`Coordinator`] holds all the logic. Under it lies a small key-value store (`backend`), which
//! is either etcd or [`BuiltInCoordinator`]. What is stored there is described in `records`.

mod archive;
mod backend;
mod begun_orders;
mod built_in;
mod client;
mod cold_stores;
mod domains;
mod error;
mod etcd;
mod fleet;
mod health;
mod nodes;
mod order_rules;
mod queue;
pub(crate) mod records;
mod restores;
mod safeguards;
mod stamps;
mod upkeep;
mod watching;

pub use archive::{ArchiveRecord, ArchivedEnd};
pub use backend::CoordinatorAddress;
pub use begun_orders::{BegunOrder, OrderOutcome};
pub use built_in::BuiltInCoordinator;
pub use client::Coordinator;
pub use domains::{DomainClaim, DomainLimits, DomainRecord};
pub use error::CoordinatorError;
pub use fleet::{Orders, PlannerLease};
pub use order_rules::{Forcing, PresentAccount, Story, nodes_to_save_on};
pub use restores::LastSeen;
pub use restores::UnbrokenRun;
pub use safeguards::{Commit, EVERY_ACCOUNT, Holder, Safeguard, SafeguardNote, Safeguards};
