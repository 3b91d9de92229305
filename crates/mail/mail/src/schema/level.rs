//! A database's *level* says which kinds of record may be written to its pages. It lies in those
//! pages, so it fails over, forks and is restored with the mail. docs/design/formats.md lists the levels.
//!
//! Only writers ask for it. Records of lower levels stay until they change, so a reader takes what it finds.

use candor_store::{ReadPages, WritePages};
use candor_tree::{KeyRange, Tree};

use super::records;
use crate::job::{Result, Stop};

/// The highest level that this build reads and writes.
pub const LEVEL: u64 = 6;
/// The lowest that it writes. It reads every level.
pub const LOWEST_WRITTEN_LEVEL: u64 = 2;
/// The tree of receipts, which every change reads anyway.
const TREE: Tree = Tree::fixed(1);
const KEY: &[u8] = &[7];

/// A database of level 1 records none, and is written like one of the lowest level.
pub(crate) fn of(pages: &mut dyn ReadPages) -> Result<u64> {
    Ok(records::get(pages, TREE, KEY)?.unwrap_or(LOWEST_WRITTEN_LEVEL))
}

/// Whether records of that level may be written.
pub(crate) fn allows(pages: &mut dyn ReadPages, level: u64) -> Result<bool> {
    Ok(of(pages)? >= level)
}

/// Before a change. A database that is below its cluster follows it, as after a forcing or the loss
/// of this page. Outside a cluster, one that has never changed starts at this build's level.
pub(crate) fn enter(pages: &mut dyn WritePages, cluster_level: Option<u64>) -> Result<()> {
    let found = records::get(pages, TREE, KEY)?;
    let level = match found.max(cluster_level) {
        None if records::keys(pages, TREE, KeyRange::all(), 1)?.is_empty() => LEVEL,
        known => known.unwrap_or(0).max(LOWEST_WRITTEN_LEVEL),
    };
    check(level)?;
    match found == Some(level) {
        true => Ok(()),
        false => set(pages, level),
    }
}

/// It never goes down.
pub(crate) fn raise(pages: &mut dyn WritePages, level: u64) -> Result<()> {
    check(level)?;
    match allows(pages, level)? {
        true => Ok(()),
        false => set(pages, level),
    }
}

pub(crate) fn set(pages: &mut dyn WritePages, level: u64) -> Result<()> {
    records::put(pages, TREE, KEY, &level)
}

fn check(level: u64) -> Result<()> {
    match level <= LEVEL {
        true => Ok(()),
        false => Err(Stop::Broken(format!(
            "the database needs format level {level}, and this build writes up to level {LEVEL}; \
             upgrade this node"
        ))),
    }
}
