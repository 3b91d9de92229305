//! A file for each command, or family of commands.

pub mod append;
pub mod copy;
pub mod expunge;
pub mod fetch;
pub mod folders;
pub mod id;
pub mod idle;
pub mod list;
pub mod login;
pub mod quota;
mod resync;
pub mod search;
pub mod select;
pub mod status;
pub mod store;
