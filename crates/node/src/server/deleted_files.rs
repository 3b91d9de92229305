//! A log that has been deleted lasts only as long as the process, so it is put back soon, and at a stop.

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

    /// Never returns. A checkpoint misses the file, and the copy gets it back as it opens again.
    pub async fn keep_looking(self, host: Host) {
        let checkpoint = Chore {
            through: Position(0),
            verify: false,
        };
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let files = self.clone();
            let look = tokio::task::spawn_blocking(move || Vec::from_iter(files.affected()));
            let affected = look.await.into_iter().flatten();
            join_all(affected.map(|it| host.chore(host.me(), it, checkpoint))).await;
        }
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
