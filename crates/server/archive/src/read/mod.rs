//! Getting things out of the archive. It needs no running copy.

mod audit;
mod bounds;
mod branches;
mod caches;
mod choice;
mod find;
mod landmarks;
mod point;
mod reservations;
mod restore;
mod snapshot;
mod tails;

pub use audit::Audit;
pub(crate) use audit::Defects;
pub use bounds::RestoreBounds;
pub use branches::{Lineage, Shared};
pub(crate) use caches::Caches;
pub(crate) use choice::{Served, When};
pub use find::OwnLog;
pub(crate) use reservations::Reserver;
pub use restore::Restored;
#[cfg(test)]
pub(crate) use restore::new_timeline;
pub use snapshot::Snapshot;
