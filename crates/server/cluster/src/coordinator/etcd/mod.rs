//! The backend for real clusters: etcd's v3 API, over gRPC.

mod client;
mod compaction;
mod elections;
mod endpoints;
mod messages;
mod rpc;
mod vote;
mod watch;

pub use client::Client;
pub use compaction::Compaction;
pub use watch::Watch;
