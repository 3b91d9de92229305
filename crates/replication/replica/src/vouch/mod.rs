//! The nodes vouch for the coordinator, whose files may have gone back unseen:
//! `journal/the-nodes-vouch-for-etcd.md`.
//!
//! Two steps can leave copies behind that know nothing of them: an activation without the running
//! active, and a move that the active finishes alone. Each waits until a quorum of the nodes has
//! saved its record, and has told what it had seen. So the later of two such steps learns of the other.
//!
//! - `seen`: what a node keeps of one database's record.
//! - `memory`: all that a node keeps, and how a new disk comes to vote.
//! - `voter`: when a running node votes, and what its vote tells.
//! - `rule`: what is a quorum, and what follows from its answers.
//! - `batch`: how one node's votes for many databases travel.
//! - `quorum`: a copy's questions, and the votes so far. `roles` says when it asks.

mod batch;
mod memory;
mod quorum;
mod roles;
mod rule;
mod seen;
mod voter;

pub use batch::VoteBatch;
pub use memory::{Enrolment, NodeMemory};
pub(crate) use quorum::Quorum;
pub use quorum::{NotRestored, Poll, Vote, Voters, Watched};
pub use rule::{Tally, judge_with_votes};
pub use seen::Seen;
pub use voter::{Ballot, Stance, Voter};
