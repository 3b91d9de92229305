//! A model of one database's replication and failover, searched exhaustively within small bounds.
//!
//! Who may activate, which log wins, where two logs part and what a claim says are decided by the
//! product's own functions (`product`). The exchanges around them are restated, function by
//! function, from `candor-replica`. There is no clock: any timeout may strike at any moment.
//! [`kept_log`], [`lost_maps`], [`moved_copy`] and [`hostile_bodies`] are small models of storage,
//! and [`vouching`] and [`deposed_active`] are of a coordinator that goes back unseen. [`three_disks`] and [`two_epochs`] are of the commit rule,
//! and [`lone_copy`] is of the loss of one of two sites.
//! `journal/model.md` lists what is assumed, and the results.

mod ackers;
pub mod added;
pub mod confirmations;
mod coordinator;
mod copy;
pub mod deposed_active;
mod disk;
mod failover;
mod faults;
pub mod forked_pages;
pub mod handovers;
pub mod hostile_bodies;
mod identity;
pub mod kept_log;
mod log;
pub mod lone_copy;
mod lost_frames;
pub mod lost_maps;
pub mod moved_copy;
mod moving;
mod network;
mod product;
mod properties;
mod read_errors;
mod record;
mod reduction;
mod replication;
mod restored;
mod resumption;
mod scenario;
pub mod scenarios;
mod search;
mod steps;
pub mod stopping;
pub mod third_parties;
pub mod three_disks;
pub mod two_epochs;
pub mod vouching;
pub mod witnessed_reads;
mod world;

pub use properties::{Promise, Sight};
pub use scenario::{Budget, Mutation, Scenario};
pub use search::Report;
