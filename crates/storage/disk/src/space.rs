use std::path::Path;

use serde::{Deserialize, Serialize};

/// The size of a disk, and how much of it this process may still take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl DiskSpace {
    /// Of the file system that holds `folder`, or that will hold it once it is made.
    pub fn of_folder(folder: &Path) -> Option<Self> {
        let existing = folder.ancestors().find(|folder| folder.exists())?;
        let about = rustix::fs::statvfs(existing).ok()?;
        // Some FUSE file systems, and a tmpfs without a limit, report a size of zero.
        (about.f_blocks > 0).then_some(Self {
            total_bytes: about.f_blocks.saturating_mul(about.f_frsize),
            free_bytes: about.f_bavail.saturating_mul(about.f_frsize),
        })
    }
}
