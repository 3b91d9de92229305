//! Seeded simulations. A seed decides everything about a run, so any failure can be repeated.
//!
//! A broken promise is a panic, like one in the product itself. [`Simulation::run`] turns either
//! into a [`Failure`] that names the seed.

mod chance;
pub mod cluster;
pub mod growth;
mod runner;
pub mod store;
mod totals;

pub use runner::{Failure, Simulation};
pub use totals::{Paths, Totals};

/// For every test and example. The system's allocator is slow with buffers that are aligned for
/// direct I/O.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
