//! A deleted file may last only as long as the process, and the mail of a truncated log does. So both
//! are looked for often, and at a stop.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use candor_disk::{DatabaseId, FileDisk};
use candor_host::Host;
use candor_replica::Chore;
use candor_store::Position;
use futures_util::future::join_all;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A hung disk must not keep the process from ending.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
const PUT_BACK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct DeletedFiles {
    pub disk: Arc<FileDisk>,
    pub databases: Vec<DatabaseId>,
}

impl DeletedFiles {
    fn affected(&self) -> impl Iterator<Item = DatabaseId> {
        (self.databases.iter().copied()).filter(|&it| self.disk.misses_files(it))
    }

    /// Never returns. A checkpoint misses a deleted file, and the copy gets it back as it opens again.
    pub async fn keep_looking(self, host: Host) {
        let is_harmed = |disk: &FileDisk, it| disk.misses_files(it) || disk.has_truncated_log(it);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            checkpoint(&host, self.find(is_harmed).await).await;
        }
    }

    /// For a process that is about to end.
    pub async fn save_truncated(&self, host: &Host) {
        let look = tokio::time::timeout(LOOK_TIMEOUT, self.find(FileDisk::has_truncated_log));
        checkpoint(host, look.await.unwrap_or_default()).await;
    }

    async fn find(&self, is_wanted: fn(&FileDisk, DatabaseId) -> bool) -> Vec<DatabaseId> {
        let Self { disk, databases } = self.clone();
        let look = move || Vec::from_iter(databases.into_iter().filter(|&it| is_wanted(&disk, it)));
        tokio::task::spawn_blocking(look).await.unwrap_or_default()
    }

    /// For a process that acknowledges no more mail.
    pub fn put_back(self) {
        let (found, progress) = mpsc::channel();
        _ = std::thread::Builder::new().spawn(move || {
            for database in self.affected() {
                _ = found.send(());
                self.disk.close(database);
            }
        });
        let mut patience = LOOK_TIMEOUT;
        while progress.recv_timeout(patience).is_ok() {
            patience = PUT_BACK_TIMEOUT;
        }
    }
}

async fn checkpoint(host: &Host, databases: Vec<DatabaseId>) {
    let chore = Chore {
        through: Position(0),
        verify: false,
    };
    join_all((databases.into_iter()).map(|it| host.chore(host.me(), it, chore))).await;
}
