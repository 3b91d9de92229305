//! The backend for real clusters: etcd's v3 API, over gRPC.

mod client;
mod compaction;
mod messages;
mod rpc;
mod watch;

pub use client::Client;
pub use watch::Watch;
