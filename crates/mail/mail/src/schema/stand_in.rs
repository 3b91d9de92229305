//! The record of a folder that a restore has made again.

use super::records::Record;
use super::tagged::record;
use crate::FolderId;

record! {
    /// Its key names the folder that was restored.
    struct StandIn {
        1 => folder: FolderId,
    }
}

impl Record for StandIn {}
