//! Small LMTP and IMAP clients, and messages that can be made again from a seed to check an answer.
//! They work against any mail server. The benchmarks and `candor drill` use them.

mod connection;
pub mod imap;
pub mod letter;
pub mod lmtp;
pub mod message;
mod quick_ack;

pub use connection::{Stream, connect};
pub use quick_ack::QuickAck;
