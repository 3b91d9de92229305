//! One store on a disk that lies, checked against a model.
//!
//! ```text
//!  workload --> subject (faulty disk) <--+-- patches, lost log, seeds -- witness (honest disk)
//!      |            | leads or follows   |                                  ^
//!      +------> history: the one true log, and the model after each record -+ committed records
//! ```
//!
//! The simulation plays the rest of the cluster: it commits, cuts, elects and repairs. `world.rs`
//! has the loop. The promises are held in `queries.rs` and `transactions.rs` (no wrong read),
//! `evidence.rs` (no false alarm), `audit.rs` (a full check is exact), and `crash.rs` and `lone.rs`
//! (what survives). The first words of a failure say which kind of promise was broken.

mod audit;
mod crash;
mod device;
mod evidence;
pub(crate) mod format;
mod history;
mod honest;
mod jobs;
mod lone;
mod model;
mod paths;
mod queries;
mod repair;
mod roles;
mod swarm;
mod transactions;
mod world;

use crate::Simulation;
use crate::chance::Random;
pub use paths::Path;

pub type Totals = crate::Totals<Path>;

pub const SIMULATION: Simulation<Totals> = Simulation {
    example: "store",
    body: world::run,
};
