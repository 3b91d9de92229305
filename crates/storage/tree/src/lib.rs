//! B+trees, free space and large values on checked pages.
//!
//! Everything here is a plain function over the pages of one job, and keeps no state of its own.
//! A page of zeros is a valid empty leaf, bitmap or summary, so a new database needs no formatting.
//!
//! A change that fails may be half made. The caller must pass the error up, so that the whole
//! transaction is thrown away.

mod btree;
mod error;
pub mod space;
mod step;
pub mod value;

pub use btree::{
    Cursor, Deleted, Entry, Finder, Key, KeyRange, Leaf, MAX_KEY_BYTES, MAX_VALUE_BYTES, Stretch,
    Tree, join,
};
pub use error::TreeError;
pub use step::{MAX_STEP, Progress};
