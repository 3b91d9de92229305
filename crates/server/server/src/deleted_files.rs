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
/// A crash takes the mail of a truncated log. One call a copy tells of that.
const GLANCE_EVERY: Duration = Duration::from_millis(250);
/// A hung disk must not keep the process from ending.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
const PUT_BACK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct DeletedFiles {
    pub disk: Arc<FileDisk>,
    pub databases: ListDatabases,
}

/// A cluster can be given more.
type ListDatabases = Arc<dyn Fn() -> Vec<DatabaseId> + Send + Sync>;

impl DeletedFiles {
    pub fn databases_of(layout: candor_cluster::Layout) -> ListDatabases {
        Arc::new(move || layout.database_ids().collect())
    }

    fn affected(&self) -> impl Iterator<Item = DatabaseId> {
        ((self.databases)().into_iter()).filter(|&it| self.disk.misses_files(it))
    }

    /// Never returns. A checkpoint misses a deleted file, and the copy gets it back as it opens again.
    pub async fn keep_looking(self, host: Host) {
        let is_harmed = |disk: &FileDisk, it| disk.misses_files(it) || disk.has_truncated_log(it);
        let look = async {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                checkpoint(&host, self.find(is_harmed).await).await;
            }
        };
        tokio::join!(
            look,
            self.keep_glancing(|it| host.copies().save_truncated_log(it))
        );
    }

    async fn keep_glancing(&self, save: impl Fn(DatabaseId)) {
        // A log counts as truncated until its next write, which may be far off.
        let (mut known, mut told) = (Vec::new(), 0);
        loop {
            tokio::time::sleep(GLANCE_EVERY).await;
            if std::mem::replace(&mut told, self.disk.truncations_told()) != told {
                known.clear();
            }
            let found = self.find(FileDisk::has_truncated_log).await;
            (found.iter().filter(|it| !known.contains(*it))).for_each(|&it| save(it));
            known = found;
        }
    }

    /// For a process that is about to end.
    pub async fn save_truncated(&self, host: &Host) {
        let look = tokio::time::timeout(LOOK_TIMEOUT, self.find(FileDisk::has_truncated_log));
        let found = look.await.unwrap_or_default();
        found
            .iter()
            .for_each(|&it| host.copies().save_truncated_log(it));
        checkpoint(host, found).await;
    }

    async fn find(&self, is_wanted: fn(&FileDisk, DatabaseId) -> bool) -> Vec<DatabaseId> {
        let Self { disk, databases } = self.clone();
        let look =
            move || Vec::from_iter(databases().into_iter().filter(|&it| is_wanted(&disk, it)));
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
    join_all((databases.into_iter()).map(|it| host.peers().chore(host.me(), it, chore))).await;
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests {
    use std::cell::RefCell;

    use candor_disk::{BLOCK_BYTES, Buffer, Disk, FileId, FileKind};
    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_truncated_log_is_noticed_soon_and_once_each_time() {
        let folder = tempfile::tempdir().unwrap();
        let (database, kind) = (DatabaseId(0), FileKind::Log);
        let files = DeletedFiles {
            disk: FileDisk::open(folder.path()).unwrap().into(),
            databases: Arc::new(move || vec![database]),
        };
        let (log, data) = (FileId { database, kind }, Buffer::zeroed(BLOCK_BYTES));
        let data = [Arc::new(data)];
        let write_and_truncate = || {
            files.disk.write(log, 0, &data).unwrap();
            std::fs::write(folder.path().join(log.to_string()), "").unwrap();
        };
        write_and_truncate();
        let (start, saved_at_ms) = (Instant::now(), RefCell::new(Vec::new()));
        let save = |_| {
            saved_at_ms.borrow_mut().push(start.elapsed().as_millis());
            if saved_at_ms.borrow().len() == 1 {
                files.disk.write(log, 0, &data).unwrap_err();
                write_and_truncate();
            }
        };
        _ = timeout(Duration::from_secs(1), files.keep_glancing(save)).await;
        assert_eq!(saved_at_ms.take(), [250, 500]);
    }
}
