//! Raises a database's format level before a change is written to it.

use candor_store::WritePages;
use candor_tree::KeyRange;

use super::receipts;
use crate::account::stamping;
use crate::folder::conversion;
use crate::job::Result;
use crate::schema::level::{self, LEVEL, LOWEST_WRITTEN_LEVEL};
use crate::schema::records;

/// From this level on, every account has a stamp for its UIDVALIDITYs.
const STAMPED_LEVEL: u64 = 3;

/// A database that is below its cluster follows it, as after a forcing or the loss of the level's
/// page. Outside a cluster, one that has never changed starts at this build's level.
pub(crate) fn follow(pages: &mut dyn WritePages, cluster_level: Option<u64>) -> Result<()> {
    let level = match level::recorded(pages)?.max(cluster_level) {
        None if records::keys(pages, receipts::TREE, KeyRange::all(), 1)?.is_empty() => LEVEL,
        known => known.unwrap_or(0),
    };
    raise(pages, level)
}

/// The level never goes down, and never stays below the lowest that is written.
pub(super) fn raise(pages: &mut dyn WritePages, wanted: u64) -> Result<()> {
    let found = level::of(pages)?;
    let level = wanted.max(found).max(LOWEST_WRITTEN_LEVEL);
    level::require_known(level)?;
    if found < STAMPED_LEVEL {
        stamping::begin(pages)?;
    }
    if found < LOWEST_WRITTEN_LEVEL {
        conversion::begin(pages)?;
    }
    match found < level {
        true => level::set(pages, level),
        false => Ok(()),
    }
}
