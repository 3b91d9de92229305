//! A database's *level* says which kinds of record may be written to its pages. It lies in those
//! pages, so it fails over, forks and is restored with the mail. docs/design/formats.md lists the levels.
//!
//! Only writers ask for it. Records of lower levels stay until they change, so a reader takes what it finds.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use super::records;
use crate::job::{Result, Stop};

/// The highest level that this build reads and writes.
pub const LEVEL: u64 = 7;
/// The lowest at which it serves mail. It reads every level.
pub const LOWEST_SERVED_LEVEL: u64 = 6;
/// The lowest that it writes, as it does while it raises an older cluster.
pub const LOWEST_WRITTEN_LEVEL: u64 = 5;
/// The tree of receipts, which every change reads anyway.
const TREE: Tree = Tree::fixed(1);
const KEY: &[u8] = &[7];

/// For a cluster's level. Zero stands for one that is not known yet.
pub fn is_too_old_to_serve(level: u64) -> bool {
    (1..LOWEST_SERVED_LEVEL).contains(&level)
}

pub(crate) fn recorded(pages: &mut dyn ReadPages) -> Result<Option<u64>> {
    records::get(pages, TREE, KEY)
}

/// A database of level 1 records none.
pub(crate) fn of(pages: &mut dyn ReadPages) -> Result<u64> {
    Ok(recorded(pages)?.unwrap_or(1))
}

/// Whether records of that level may be written.
pub(crate) fn allows(pages: &mut dyn ReadPages, level: u64) -> Result<bool> {
    Ok(of(pages)? >= level)
}

pub(crate) fn set(pages: &mut dyn WritePages, level: u64) -> Result<()> {
    records::put(pages, TREE, KEY, &level)
}

pub(crate) fn require_known(level: u64) -> Result<()> {
    match level <= LEVEL {
        true => Ok(()),
        false => Err(Stop::Broken(format!(
            "the database needs format level {level}, and this build writes up to level {LEVEL}; \
             upgrade this node"
        ))),
    }
}
