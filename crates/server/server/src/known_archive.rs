//! Which archive the node had. After a restart, nothing else tells it from a bare mount point.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use candor_archive::{Beginning, History};
use candor_config::data_folder::{read_checked, write_checked};
use tokio::task::spawn_blocking;

const FILE: &str = "known-archive";
const NEXT_FILE: &str = "known-archive.new";
const RETRY_AFTER: Duration = Duration::from_secs(30);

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
            let save = move || replace(&folder, &serde_json::to_string(&kept)?);
            if let Ok(Err(error)) = spawn_blocking(save).await {
                tracing::warn!(%error, "cannot write {FILE} in the data folder");
                tokio::time::sleep(RETRY_AFTER).await;
                known.mark_changed();
            }
        }
    });
    Ok(())
}

/// Never in place: all nodes write at the moment when the archive goes, and may lose power then.
fn replace(folder: &Path, body: &str) -> io::Result<()> {
    write_checked(folder, NEXT_FILE, body)?;
    std::fs::rename(folder.join(NEXT_FILE), folder.join(FILE))?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_old_file_stays_whole_until_the_new_one_is() {
        let folder = tempfile::tempdir().unwrap();
        let (path, old) = (folder.path().join(FILE), folder.path().join("old"));
        replace(folder.path(), "old").unwrap();
        std::fs::hard_link(&path, &old).unwrap();
        replace(folder.path(), "new").unwrap();
        assert_eq!(read_checked(&old).unwrap().unwrap(), "old");
        assert_eq!(read_checked(&path).unwrap().unwrap(), "new");
    }
}
