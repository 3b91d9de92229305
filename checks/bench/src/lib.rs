//! Benchmarks from the outside. They know only LMTP, IMAP and the admin API, and check every answer.
//!
//! - [`load`] and [`mixes`] work against any mail server.
//! - [`admin`], [`cliff`], [`cluster`], [`folders`], [`idle`], [`logins`], [`pressure`], [`refill`], [`sick_server`] and [`storm`] are about Candor.

pub mod admin;
pub mod bottleneck;
pub mod cliff;
pub mod cluster;
pub mod cores;
pub mod folders;
pub mod idle;
pub mod load;
pub mod logins;
pub mod mixes;
pub mod pressure;
pub mod refill;
pub mod scale;
pub mod sick_server;
pub mod spread;
pub mod storm;
pub mod wide;
