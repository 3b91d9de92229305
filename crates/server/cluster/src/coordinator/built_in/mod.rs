//! The backend for `candor dev`: one process and one file. It is durable, but not replicated.

mod client;
mod file;
mod server;
mod table;
mod wire;

pub use client::{Client, Watch};
pub use server::BuiltInCoordinator;
