//! A recent write of this node's to the archive. After a restart, it tells an older copy of the
//! archive, such as the files that a move has left under a mount point.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use candor_archive::{Beginning, History, Saved};
use candor_config::Config;
use candor_config::data_folder::{read_checked, write_checked};
use tokio::task::spawn_blocking;

const FILE: &str = "known-archive";
const NEXT_FILE: &str = "known-archive.new";
const WRITE_EVERY: Duration = Duration::from_secs(60);

/// Reads the data folder's file, and keeps it up to date. If it is lost, the coordinator still knows
/// how far the log had got. Returns what a release without labels left there, if for this URL.
pub async fn keep(
    history: &History,
    config: &Config,
    folder: PathBuf,
) -> anyhow::Result<Option<Beginning>> {
    let path = folder.join(FILE);
    let text = spawn_blocking(move || read_checked(&path)).await?;
    let is_unread = text.is_err();
    if is_unread {
        tracing::warn!(
            "{FILE} is left as it is until the next start. If it stays unreadable, remove it"
        );
    }
    let text = text.ok().flatten().unwrap_or_default();
    let kept: Option<Saved> = serde_json::from_str(&text).ok();
    let address = (config.cluster.members.get(&config.node)).map_or("", |it| &it.peer);
    let runs_at = format!("{address} {}", folder.display());
    let mut saved = history.recall(config.node.0, runs_at, kept);
    let looking = history.clone();
    tokio::spawn(async move { looking.note_first_folder().await });
    tokio::spawn(async move {
        while !is_unread && saved.changed().await.is_ok() {
            let Some(saved) = *saved.borrow_and_update() else {
                continue;
            };
            let folder = folder.clone();
            let save = move || replace(&folder, &serde_json::to_string(&saved)?);
            if let Ok(Err(error)) = spawn_blocking(save).await {
                tracing::warn!(%error, "cannot write {FILE} in the data folder");
            }
            tokio::time::sleep(WRITE_EVERY).await;
        }
    });
    let place = format!(
        "{} {}",
        history.bucket().url(),
        history.description().name()
    );
    let unlabelled: Option<(String, Beginning)> = serde_json::from_str(&text).ok();
    Ok(unlabelled.filter(|it| it.0 == place).map(|it| it.1))
}

/// Never in place: the power may go.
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
