//! More work than is fair, or than can be done: one greedy account, or too many modest ones.

mod greed;
pub mod neighbours;
pub mod overload;
pub(crate) mod people;
pub(crate) mod target;
