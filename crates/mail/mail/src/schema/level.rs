//! A database's *level* says which kinds of record its pages may hold. It lies in those pages, so
//! it fails over, forks and is restored with the mail.
//!
//! | level | records |
//! |---|---|
//! | 1 | Without tags. Such a database records no level |
//! | 2 | Tagged. Those of level 1 stay as they are until they change |

use candor_store::WritePages;
use candor_tree::Tree;

use super::records;
use crate::job::{Result, Stop};

/// The level that this build writes. It reads every lower one.
pub const LEVEL: u64 = 2;
/// The tree of receipts, which every change reads anyway.
const TREE: Tree = Tree::fixed(1);
const KEY: &[u8] = &[7];

/// Before a change. Records this build's level, and refuses a database of a higher one.
pub(crate) fn enter(pages: &mut dyn WritePages) -> Result<()> {
    match records::get(pages, TREE, KEY)?.unwrap_or(1) {
        LEVEL => Ok(()),
        ..LEVEL => records::put(pages, TREE, KEY, &LEVEL),
        found => Err(Stop::Broken(format!(
            "the database is at format level {found}, and this build writes level {LEVEL}; \
             upgrade this node"
        ))),
    }
}
