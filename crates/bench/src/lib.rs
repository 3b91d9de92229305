//! Benchmarks from the outside. They know only LMTP, IMAP and the admin API, and check every answer.
//!
//! - [`lmtp`], [`imap`] and [`message`] work against any mail server, and so does [`load`].
//! - [`admin`], [`cluster`] and [`storm`] are about Candor.

pub mod admin;
pub mod bottleneck;
pub mod cluster;
mod connection;
pub mod imap;
pub mod lmtp;
pub mod load;
pub mod message;
pub mod storm;
