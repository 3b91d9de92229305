//! Makes messages smaller, in blocks that can be read on their own.
//!
//! A message is packed once, on the node that takes it from the client, and unpacked on the node that
//! serves a reader. Links, log, pages and cache carry packed bytes, and no database works on them.
//!
//! Any bytes can be packed, none ever grow, and all come back exactly.

mod block;
mod compression;
mod layout;
mod packer;
mod runs;

pub use block::Unreadable;
pub use layout::{Block, Packed, Span, unpacked_bytes};
pub use packer::{Packer, pack};
