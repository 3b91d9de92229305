//! Requests and replies. They travel between nodes, and each is bounded in size.

mod access;
mod address;
mod batch;
mod filters;
mod handover;
mod hidden;
mod names;
mod namespace;
mod outbox;
mod reply;
mod request;
mod salvage;
mod slots;
mod summaries;
mod transfer;
mod values;

pub use access::*;
pub use address::*;
pub use batch::*;
pub use candor_pack::{Block, Packed};
pub use filters::*;
pub use handover::*;
pub use hidden::*;
pub use names::*;
pub use namespace::*;
pub use outbox::*;
pub use reply::*;
pub use request::*;
pub use salvage::*;
pub use slots::*;
pub use summaries::*;
pub use transfer::*;
pub use values::*;
