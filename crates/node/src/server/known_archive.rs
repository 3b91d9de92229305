//! Which archive the node had. After a restart, nothing else tells it from a bare mount point.

use std::path::PathBuf;

use candor_archive::{Beginning, History};
use tokio::task::spawn_blocking;

use super::data_folder::{read_checked, write_checked};

const FILE: &str = "known-archive";

/// Reads the data folder's file, and keeps it up to date. One for another URL does not count. If it
/// is lost, the other copies still know.
pub async fn keep(history: &History, folder: PathBuf) -> anyhow::Result<()> {
    let place = format!(
        "{} {}",
        history.bucket().url(),
        history.description().name()
    );
    let path = folder.join(FILE);
    let text = spawn_blocking(move || read_checked(&path)).await?;
    let kept: Option<(String, Beginning)> =
        (text.ok().flatten()).and_then(|it| serde_json::from_str(&it).ok());
    let mut known = history.recall(kept.filter(|it| it.0 == place).map(|it| it.1));
    tokio::spawn(async move {
        while known.changed().await.is_ok() {
            let kept = (place.clone(), *known.borrow_and_update());
            let folder = folder.clone();
            let save = move || write_checked(&folder, FILE, &serde_json::to_string(&kept)?);
            if let Ok(Err(error)) = spawn_blocking(save).await {
                tracing::warn!(%error, "cannot write {FILE} in the data folder");
            }
        }
    });
    Ok(())
}
