//! Decides where copies and actives belong: `docs/operating/fleet.md` and `journal/placement.md`.
//!
//! Everything here is a pure function, and nothing bears on what is safe. A database's active
//! carries out each move, and drops the old copy only once the new one is verified.

mod actives;
mod added;
mod first;
mod fleet;
mod plan;
mod rebalance;
mod refusals;
mod sites;
mod swaps;
mod tally;

pub use added::place_new;
pub use first::{ROUNDS, first_placement, first_placement_in_rounds};
pub use fleet::{COPIES, Database, Fleet, Health, Node, Policy, RackId};
pub use plan::{ABSENT_TARGET_TIMEOUT, Obstacle, Plan, PlannedMove, Reason, plan};
pub use refusals::{DrainRefusal, StopRisk, check_drain, stop_risks};
pub use sites::{Crowding, Spread};
pub use tally::MAX_PARTNERS;
