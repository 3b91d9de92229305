//! Decides whether a database may take changes that add data.

use std::sync::Arc;

use candor_disk::DiskSpace;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Why changes that add data get "try again". Reading, deleting and repair go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoRoom {
    #[error("the disk is nearly full")]
    DiskFull,
}

/// The space on one disk. All the copies on that disk share one.
#[derive(Clone, Default)]
pub struct SpaceGauge(Arc<Mutex<Option<DiskSpace>>>);

impl SpaceGauge {
    /// Call it at least every [`crate::PATROL`].
    pub fn note_sample(&self, space: Option<DiskSpace>) {
        *self.0.lock() = space;
    }

    /// The last sample, if the disk tells its size.
    pub fn disk(&self) -> Option<DiskSpace> {
        *self.0.lock()
    }

    /// How much more may be stored before new mail is refused.
    pub fn spare_bytes(&self) -> Option<u64> {
        let disk = self.disk()?;
        Some(disk.free_bytes.saturating_sub(disk.total_bytes / 100))
    }
}
