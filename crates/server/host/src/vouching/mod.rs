//! A node's memory of the coordinator's records: it saves that, and votes from it. The rules are in
//! `candor_replica`. A cluster that has never had more than three nodes needs no votes, and saves nothing.

mod enrolling;
mod files;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Input, NodeId, NodeMemory, Poll, Seen, Voters};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;

use crate::Host;
use crate::copy::Work;
use crate::wire::Frame;
pub(crate) use enrolling::enrol;
use files::MemoryFiles;

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Memory {
    live: Mutex<NodeMemory>,
    /// What the disk has. `None` until it has been read.
    saved: watch::Sender<Option<NodeMemory>>,
    /// The last poll of each copy, while it waits for the disk.
    polls: Mutex<BTreeMap<(NodeId, DatabaseId), Poll>>,
    /// The memory or the set of nodes has changed.
    pub changed: Notify,
    /// Each copy holds a receiver until it has first been opened, or has failed to be.
    pub openings: watch::Sender<()>,
}

impl Memory {
    pub fn note(&self, database: DatabaseId, seen: &Seen) {
        if self.live.lock().note(database, seen) {
            self.changed.notify_one();
        }
    }

    async fn await_saved(&self, is_there: impl Fn(&NodeMemory) -> bool) {
        let mut saved = self.saved.subscribe();
        drop(
            saved
                .wait_for(|it| it.as_ref().is_some_and(&is_there))
                .await,
        );
    }

    pub async fn await_loaded(&self) {
        self.await_saved(|_| true).await;
    }
}

impl Host {
    pub(crate) fn voters(&self) -> Voters {
        let (present, removed) = (self.nodes(), self.0.roster.removed());
        (self.0.memory.live.lock()).voters(&self.layout().nodes, &present, removed)
    }

    fn uses_memory(&self) -> bool {
        self.nodes().len() > self.layout().copies(DatabaseId(0)).len()
            || !self.0.memory.live.lock().enrolled.is_empty()
    }

    /// It is called under the copy's lock.
    pub(crate) fn send_poll(&self, node: NodeId, database: DatabaseId, poll: Poll) {
        if node == self.me() {
            let host = self.clone();
            (self.0.runtime).spawn(async move { host.take_poll(node, database, poll) });
        } else {
            self.send(node, Frame::Poll(database, poll));
        }
    }

    pub(crate) fn take_poll(&self, asker: NodeId, database: DatabaseId, poll: Poll) {
        if database.0 < self.layout().databases {
            let memory = &self.0.memory;
            memory.note(database, &poll.seen);
            memory.polls.lock().insert((asker, database), poll);
            self.answer_polls([(asker, database)]);
        }
    }

    fn answer_polls(&self, polls: impl IntoIterator<Item = (NodeId, DatabaseId)>) {
        let (memory, voters) = (&self.0.memory, self.voters());
        for key @ (asker, database) in polls {
            let mut waiting = memory.polls.lock();
            let vote = (waiting.get(&key).zip(memory.saved.borrow().as_ref()))
                .and_then(|(poll, saved)| saved.vote(database, poll, &voters));
            let Some(vote) = vote else { continue };
            waiting.remove(&key);
            drop(waiting);
            match asker == self.me() {
                true => self.drive(database, [Work::Input(Input::Vote(asker, vote))]),
                false => _ = self.send(asker, Frame::Vote(database, vote)),
            }
        }
    }
}

/// One write covers all that has come meanwhile. A node whose disk hangs or fails gives no new vote.
pub(crate) async fn keep_saving(host: Host, folder: PathBuf) {
    let Ok((mut files, loaded)) = spawn_blocking(move || MemoryFiles::load(&folder)).await else {
        return;
    };
    let (memory, mut told, mut has_warned) = (&host.0.memory, Voters::default(), false);
    {
        let mut live = memory.live.lock();
        live.merge(&loaded);
        live.may_vote = loaded.may_vote;
    }
    memory.saved.send_replace(Some(loaded));
    loop {
        let voters = host.voters();
        if voters != told {
            host.tell_copies(|| Input::Voters(voters.clone()));
            told = voters;
        }
        let waiting = Vec::from_iter(memory.polls.lock().keys().copied());
        host.answer_polls(waiting);
        let live = memory.live.lock().clone();
        if !host.uses_memory() || memory.saved.borrow().as_ref() == Some(&live) {
            memory.changed.notified().await;
            continue;
        }
        let identify_folder = host.0.identify_folder.clone();
        let saving = spawn_blocking(move || {
            let save = |_| candor_ring::urgently(|| files.save(&live)).map_err(|it| it.to_string());
            (identify_folder().and_then(save).map(|()| live), files)
        });
        let Ok((outcome, returned)) = saving.await else {
            return;
        };
        files = returned;
        match outcome {
            Ok(saved) => (_, has_warned) = (memory.saved.send_replace(Some(saved)), false),
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot save what this node has seen of the coordinator");
                }
                tokio::time::sleep(SAVE_AGAIN_AFTER).await;
            }
        }
    }
}
