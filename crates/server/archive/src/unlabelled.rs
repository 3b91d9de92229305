//! How a node knew its archive before archives had labels. It is read once, at the upgrade.

use serde::Deserialize;

use crate::error::damage;
use crate::{History, Result, UnixMs};

/// The nodes of a new cluster all wrote its description, each with its own time.
const BUCKET_TOLERANCE_MS: u64 = 60_000;
/// In a folder they agreed on one.
const FOLDER_TOLERANCE_MS: u64 = 100;

/// When the history began, by the archive that the node had.
#[derive(Clone, Copy, Deserialize)]
pub struct Beginning {
    time: UnixMs,
    #[serde(default)]
    visit: Option<Visit>,
    /// Whether another node found the same folder.
    #[serde(default)]
    is_seen: Option<bool>,
}

/// An object that the node left in the last copy of the folder that it saw.
#[derive(Clone, Copy, Deserialize)]
struct Visit {
    name: u64,
}

impl History {
    /// Whether the URL leads to the archive that the node had.
    pub async fn began_as(&self, known: Beginning) -> Result<bool> {
        let Some((_, began)) = self.described().await? else {
            return Ok(false);
        };
        if let Some(Visit { name }) = known.visit {
            let object = format!("{}/visits/{name:016x}", self.description().name());
            if damage(self.bucket().written_at(&object).await)?.is_err() {
                return Ok(false);
            }
        }
        let tolerance_ms = match self.bucket().is_folder() {
            true => FOLDER_TOLERANCE_MS,
            false => BUCKET_TOLERANCE_MS,
        };
        Ok(began.0.abs_diff(known.time.0) <= tolerance_ms && known.is_seen != Some(false))
    }
}
