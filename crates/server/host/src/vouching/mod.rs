//! Gives a node's [`Voter`] its files, its links and the archive.
//! A cluster that has never had more than three nodes needs no votes, and saves no memory.

mod archived;
mod enrolling;
pub(crate) mod files;
mod last_seen;
mod outbox;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Ballot, Input, NodeId, Poll, Seen, Stance, VoteBatch, Voter, Voters};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;

use crate::archive::Archiving;
use crate::copies::Copies;
use crate::copy::Work;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::wire::Frame;
pub(crate) use enrolling::enrol;
use files::MemoryFiles;

/// From this format level on, every node understands [`Frame::VoteBatch`].
const VOTE_BATCH_LEVEL: u64 = 7;
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Remembers the coordinator's records, and votes on claims.
pub(crate) struct Votes {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub copies: Arc<Copies>,
    pub archiving: Arc<Archiving>,
    pub memory: Memory,
}

#[derive(Default)]
pub(crate) struct Memory {
    voter: Mutex<Voter>,
    /// The disk has been read, or has taken a save.
    saves: watch::Sender<()>,
    outbox: outbox::Outbox,

    /// Why the last save failed, if it did.
    save_error: Mutex<Option<String>>,
    /// The memory or the set of nodes has changed.
    changed: Arc<Notify>,
    /// Each copy holds a receiver until it has first been opened, or has failed to be.
    pub openings: watch::Sender<()>,
}

impl Memory {
    pub fn new(changed: Arc<Notify>) -> Self {
        Self {
            changed,
            ..Self::default()
        }
    }

    pub fn note(&self, database: DatabaseId, seen: &Seen) {
        if self.voter.lock().note(database, seen) {
            self.changed.notify_one();
        }
    }

    /// Tries again after each save.
    async fn await_answer<T>(&self, answer: impl Fn(&mut Voter) -> Option<T>) -> T {
        let mut saves = self.saves.subscribe();
        loop {
            if let Some(it) = answer(&mut self.voter.lock()) {
                return it;
            }
            self.changed.notify_one();
            saves.changed().await.expect("the sender is in here");
        }
    }

    pub async fn await_loaded(&self) {
        self.await_answer(|it| it.saved().map(drop)).await;
    }
}

impl Votes {
    pub(crate) fn voters(&self) -> Voters {
        let (present, removed) = (self.node.nodes(), self.node.roster.removed());
        (self.memory.voter.lock().known()).voters(&self.node.layout().nodes, &present, removed)
    }

    pub(crate) fn why_no_vote(&self) -> Option<String> {
        let memory = &self.memory;
        if let Some(error) = &*memory.save_error.lock() {
            return Some(format!(
                "it cannot save memory-a and memory-b in its data folder ({error}); check that disk"
            ));
        }
        let may_vote = memory.voter.lock().saved().map(|it| it.may_vote);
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
        self.node.nodes().len() > self.node.layout().copies(DatabaseId(0)).len()
            || !self.memory.voter.lock().known().enrolled.is_empty()
    }

    pub(crate) fn take_polls(self: &Arc<Self>, asker: NodeId, mut polls: Vec<(DatabaseId, Poll)>) {
        polls.retain(|(database, _)| database.0 < self.node.layout().database_count());
        for (database, poll) in polls {
            if self.memory.voter.lock().take_poll(asker, database, poll) {
                self.memory.changed.notify_one();
            }
        }
        self.answer_polls(asker, &self.voters());
    }

    fn stance(&self, asker: NodeId, database: DatabaseId, poll: &Poll) -> Stance {
        let (copy, is_own) = (self.copies.get(&database), asker == self.node.me());
        // Read first, or a copy that opens in between would be neither opening nor open.
        let is_opening = !self.memory.openings.is_closed();
        let stance =
            copy.and_then(|it| it.inspect(|it| Stance::of(it.replica(), is_own, poll)).ok());
        stance.unwrap_or_else(|| Stance::without_open_copy(is_opening, poll))
    }

    /// Those that the disk covers by now, in one frame.
    fn answer_polls(self: &Arc<Self>, asker: NodeId, voters: &Voters) {
        let (covered, mut votes) = (self.memory.voter.lock().take_covered(asker), Vec::new());
        for (database, poll) in covered {
            let stance = self.stance(asker, database, &poll);
            let connection = (self.archiving.archive())
                .map(|_| *self.node.coordinator.connections_made().borrow());
            let ballot =
                (self.memory.voter.lock()).vote((database, &poll), voters, stance, connection);
            match ballot {
                Ballot::Vote(vote) if asker == self.node.me() => {
                    self.copies
                        .drive(database, [Work::Input(Input::Vote(asker, vote))]);
                }
                Ballot::Vote(vote) => votes.push((database, vote)),
                Ballot::AskArchive => self.ask_archive(database),
                Ballot::None => {}
            }
        }
        if !votes.is_empty() {
            let frame = match self.node.level() >= VOTE_BATCH_LEVEL {
                true => Frame::VoteBatch(VoteBatch::new(voters, votes)),
                false => Frame::Votes(votes),
            };
            self.peers.send(asker, frame);
        }
    }
}

/// One write covers all that has come meanwhile. A node whose disk hangs or fails gives no new vote.
pub(crate) async fn keep_saving(votes: Arc<Votes>, folder: PathBuf) {
    tokio::spawn(outbox::keep_sending(votes.clone()));
    tokio::spawn(last_seen::keep_saving(votes.node.clone(), folder.clone()));
    let Ok((mut files, loaded)) = spawn_blocking(move || MemoryFiles::load(&folder)).await else {
        return;
    };
    let (memory, mut told) = (&votes.memory, Voters::default());
    memory.voter.lock().load(loaded);
    memory.saves.send_replace(());
    loop {
        let voters = votes.voters();
        if voters != told {
            votes.copies.tell_copies(|| Input::Voters(voters.clone()));
            told = voters;
        }
        let askers = memory.voter.lock().askers();
        askers
            .into_iter()
            .for_each(|asker| votes.answer_polls(asker, &told));
        let unsaved = memory.voter.lock().unsaved();
        let Some(live) = unsaved.filter(|_| votes.uses_memory()) else {
            memory.changed.notified().await;
            continue;
        };
        let identify_folder = votes.node.identify_folder.clone();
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
            Ok(saved) => {
                memory.voter.lock().note_saved(saved);
                memory.saves.send_replace(());
            }
            Err(error) => {
                if last_error.is_none() {
                    tracing::warn!(%error, "cannot save what this node has seen of the coordinator");
                }
                tokio::time::sleep(SAVE_AGAIN_AFTER).await;
            }
        }
    }
}
