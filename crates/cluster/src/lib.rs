//! Links between nodes, and the coordinator.

mod links;

pub use links::{Lane, LinkHandler, LinkSettings, Links, MAX_FRAME_BYTES, Secret};
