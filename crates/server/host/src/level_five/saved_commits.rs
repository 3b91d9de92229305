//! A node's part as a third party: it saves the commit positions that actives tell it, and tells
//! them to activations.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use candor_disk::DatabaseId;
use candor_replica::THREE_DISK_LEVEL;
use candor_router::THIRD_PARTY_DISK_TIMEOUT;
use candor_store::{Epoch, Lsn};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

use super::LevelFive;
use super::commit_files::CommitFiles;
use crate::peers::Asker;
use crate::wire::{Question, Response};

enum Ask {
    Save(BTreeMap<DatabaseId, Lsn>),
    /// With the epoch that the asker has claimed.
    Tell(DatabaseId, Epoch),
}

/// The questions that wait for the disk.
#[derive(Default)]
pub(super) struct SavedCommits {
    waiting: Mutex<Vec<(Ask, Asker)>>,
    has_come: Notify,
    busy_since: Mutex<Option<Instant>>,
}

impl LevelFive {
    pub(crate) fn save_commits(&self, commits: BTreeMap<DatabaseId, Lsn>, asker: Asker) {
        // Should the disk fail, this process still knows.
        for (&database, &commit) in &commits {
            match self.node.find_route(database) {
                Some(route) => route.update(|it| it.note_confirmed(commit)),
                None => return self.peers.respond(asker, Response::Nothing),
            }
        }
        self.ask_commit_files(Ask::Save(commits), asker);
    }

    pub(crate) fn tell_saved_commit(&self, database: DatabaseId, claimed: Epoch, asker: Asker) {
        self.ask_commit_files(Ask::Tell(database, claimed), asker);
    }

    fn ask_commit_files(&self, ask: Ask, asker: Asker) {
        let queue = &self.saved_commits;
        let busy_since = *queue.busy_since.lock();
        if busy_since.is_some_and(|it| it.elapsed() >= THIRD_PARTY_DISK_TIMEOUT) {
            return self.peers.respond(asker, Response::Nothing);
        }
        queue.waiting.lock().push((ask, asker));
        queue.has_come.notify_one();
    }
}

/// One write covers all that has come meanwhile.
pub(crate) async fn keep_answering(level_five: Arc<LevelFive>, folder: PathBuf) {
    let (queue, mut has_failed) = (&level_five.saved_commits, false);
    let mut files = CommitFiles::new(folder);
    tokio::spawn(take_room(level_five.clone()));
    loop {
        let asked = std::mem::take(&mut *queue.waiting.lock());
        if asked.is_empty() {
            queue.has_come.notified().await;
            continue;
        }
        let identify_folder = level_five.node.identify_folder.clone();
        *queue.busy_since.lock() = Some(Instant::now());
        let working = spawn_blocking(move || {
            let saves = Vec::from_iter(asked.iter().filter_map(|(ask, _)| match ask {
                Ask::Save(commits) => Some(commits),
                Ask::Tell(..) => None,
            }));
            let mut outcome = files.read_once(|| identify_folder().map(drop));
            let is_read = outcome.is_ok();
            if is_read && !saves.is_empty() {
                let commits = saves.into_iter().flatten().map(|(&id, &it)| (id, it));
                outcome = candor_ring::urgently(|| files.save(commits));
            }
            (files, asked, is_read, outcome)
        });
        let Ok((returned, asked, is_read, outcome)) = working.await else {
            return;
        };
        (files, *queue.busy_since.lock()) = (returned, None);
        if let Some(error) = outcome.as_ref().err().filter(|_| !has_failed) {
            tracing::warn!(%error, "cannot keep commit positions in commits-a and commits-b");
        }
        has_failed = outcome.is_err();
        for (ask, asker) in asked {
            let response = match ask {
                Ask::Save(_) if !has_failed => Response::Echo,
                Ask::Tell(database, claimed) if is_read => {
                    Response::Confirmed(files.get(database).before(claimed))
                }
                _ => Response::Nothing,
            };
            level_five.peers.respond(asker, response);
        }
    }
}

/// Writes both files once, so that they can still be overwritten when the disk is full.
async fn take_room(level_five: Arc<LevelFive>) {
    level_five.node.roster.await_admission().await;
    _ = level_five
        .node
        .level_rises()
        .wait_for(|()| level_five.node.level() > 0)
        .await;
    for _ in (0..2).filter(|_| level_five.node.level() < THREE_DISK_LEVEL) {
        level_five
            .peers
            .ask(level_five.node.me(), Question::Remember(BTreeMap::new()))
            .await;
    }
}
