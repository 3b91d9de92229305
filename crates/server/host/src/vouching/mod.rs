//! A node's memory of the coordinator's records: it saves that, and votes from it. The rules are in
//! `candor_replica`. A cluster that has never had more than three nodes needs no votes, and saves no memory.

mod archived;
mod enrolling;
pub(crate) mod files;
mod last_seen;
mod outbox;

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
    polls: Mutex<BTreeMap<NodeId, BTreeMap<DatabaseId, Poll>>>,
    outbox: outbox::Outbox,
    archive_checks: archived::ArchiveChecks,
    /// Why the last save failed, if it did.
    save_error: Mutex<Option<String>>,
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

    pub(crate) fn why_no_vote(&self) -> Option<String> {
        let memory = &self.0.memory;
        if let Some(error) = &*memory.save_error.lock() {
            return Some(format!(
                "it cannot save memory-a and memory-b in its data folder ({error}); check that disk"
            ));
        }
        let may_vote = memory.saved.borrow().as_ref().map(|it| it.may_vote);
        let why = match may_vote {
            Some(true) => return None,
            Some(false) => {
                "its data folder is new, and has yet to hear the coordinator and most other nodes"
            }
            None => "it has yet to read its data folder",
        };
        self.uses_memory().then(|| why.to_owned())
    }

    fn uses_memory(&self) -> bool {
        self.nodes().len() > self.layout().copies(DatabaseId(0)).len()
            || !self.0.memory.live.lock().enrolled.is_empty()
    }

    pub(crate) fn take_polls(&self, asker: NodeId, mut polls: Vec<(DatabaseId, Poll)>) {
        let memory = &self.0.memory;
        polls.retain(|(database, _)| database.0 < self.layout().database_count());
        polls
            .iter()
            .for_each(|(database, poll)| memory.note(*database, &poll.seen));
        memory.polls.lock().entry(asker).or_default().extend(polls);
        self.answer_polls(asker, &self.voters());
    }

    /// See [`candor_replica::Replica::contests`]. A copy that has yet to open may do so too.
    fn may_contest(&self, database: DatabaseId, claim: &Seen) -> bool {
        let copy = self.0.copies.get(&database);
        let verdict = copy.and_then(|it| it.inspect(|it| it.replica().contests(claim)).ok());
        verdict
            .unwrap_or_else(|| claim.has_forgotten_forcing() && !self.0.memory.openings.is_closed())
    }

    /// Those that the disk covers by now, in one frame.
    fn answer_polls(&self, asker: NodeId, voters: &Voters) {
        let (memory, mut votes) = (&self.0.memory, Vec::new());
        if let Some(waiting) = memory.polls.lock().get_mut(&asker)
            && let Some(saved) = &*memory.saved.borrow()
        {
            waiting.retain(|&database, poll| {
                let vote = saved.vote(database, poll, voters);
                vote.map(|it| votes.push((database, it, poll.seen.clone())))
                    .is_none()
            });
        }
        votes.retain(|(database, _, claim)| !self.may_contest(*database, claim));
        let votes = Vec::from_iter(votes.into_iter().map(|(database, it, _)| (database, it)));
        if asker == self.me() {
            for (database, vote) in votes.into_iter().filter(|it| !self.awaits_archive(it.0)) {
                self.drive(database, [Work::Input(Input::Vote(asker, vote))]);
            }
        } else if !votes.is_empty() {
            self.send(asker, Frame::Votes(votes));
        }
    }
}

/// One write covers all that has come meanwhile. A node whose disk hangs or fails gives no new vote.
pub(crate) async fn keep_saving(host: Host, folder: PathBuf) {
    tokio::spawn(outbox::keep_sending(host.clone()));
    tokio::spawn(last_seen::keep_saving(host.clone(), folder.clone()));
    tokio::spawn(crate::level_five::keep_answering(
        host.clone(),
        folder.clone(),
    ));
    let Ok((mut files, loaded)) = spawn_blocking(move || MemoryFiles::load(&folder)).await else {
        return;
    };
    let (memory, mut told) = (&host.0.memory, Voters::default());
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
        let askers = Vec::from_iter(memory.polls.lock().keys().copied());
        askers
            .into_iter()
            .for_each(|asker| host.answer_polls(asker, &told));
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
        let last_error = std::mem::replace(
            &mut *memory.save_error.lock(),
            outcome.as_ref().err().cloned(),
        );
        match outcome {
            Ok(saved) => _ = memory.saved.send_replace(Some(saved)),
            Err(error) => {
                if last_error.is_none() {
                    tracing::warn!(%error, "cannot save what this node has seen of the coordinator");
                }
                tokio::time::sleep(SAVE_AGAIN_AFTER).await;
            }
        }
    }
}
