//! What every job over pages needs: ways to stop, to bound its work, and to tell the time.

pub(crate) mod bad_records;
pub(crate) mod meter;
pub(crate) mod misses;
pub(crate) mod stop;
pub(crate) mod time;

pub use meter::Stride;
pub(crate) use stop::{Result, Stop};
pub(crate) use time::Time;
