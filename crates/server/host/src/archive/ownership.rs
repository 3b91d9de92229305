//! Keeps the coordinator's record of the archive and the archive's label the same.

use std::sync::Arc;
use std::time::Duration;

use candor_archive::{ArchiveError, Chore, History, Label, Mismatch, Ownership, Takeover};
use candor_cluster::{ArchiveRecord, Coordinator, CoordinatorError};
use futures_util::future::join_all;

use super::Archiving;
use super::{Ask, Told};
use crate::node_state::NodeState;

const READ_RECORD_EVERY: Duration = Duration::from_secs(2);
/// Until the coordinator has answered once.
const READ_RECORD_AT_FIRST_EVERY: Duration = Duration::from_millis(200);
const NODE_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum TakeoverError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Coordinator(#[from] CoordinatorError),
    #[error("another node has changed the archive's record meanwhile. Run this again")]
    Raced,
}

impl NodeState {
    /// On the node's runtime: a connection's work stays where it was made, failovers share it, and
    /// a hung mount can stop the archive's runtime.
    pub(super) async fn with_coordinator<
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    >(
        &self,
        call: impl FnOnce(Coordinator) -> F,
    ) -> T {
        match self.runtime.spawn(call(self.coordinator.clone())).await {
            Ok(outcome) => outcome,
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Archiving {
    /// Also returns the coordinator's generation.
    pub(super) async fn read_ownership(
        &self,
        history: &History,
    ) -> Result<(Option<ArchiveRecord>, u64), CoordinatorError> {
        let archive = self.archive.get().expect("it has a history");
        // An answer must not overtake a later one.
        let _turn = archive.reading_record.lock().await;
        let (record, generation) = self
            .node
            .with_coordinator(async |it| it.archive().await)
            .await?;
        history.set_ownership(ownership(record, generation));
        Ok((record, generation))
    }

    /// Makes what lies at the URL the cluster's archive, as far as `takeover` allows that.
    pub async fn take_over_archive(
        &self,
        history: &History,
        takeover: Takeover,
    ) -> Result<(), TakeoverError> {
        let (old, generation) = self.read_ownership(history).await?;
        let is_unfinished = old.is_some_and(|it| it.is_unfinished);
        let plan = history.plan(takeover, ownership(old, generation), is_unfinished);
        let Some(label @ Label { id, claim }) = plan.await? else {
            return Ok(());
        };
        let known = self.archive.get().and_then(|it| it.unlabelled);
        if let Some(known) = known.filter(|_| takeover == Takeover::Upgrade)
            && !history.began_as(known).await?
        {
            return Err(history.mismatch(Mismatch::Unlabelled).into());
        }
        if matches!(takeover, Takeover::Begin | Takeover::BeginAnew) {
            history.bucket().check_for_uploads().await?;
        }
        self.check_that_archive_is_shared(history).await?;
        let new = |is_unfinished| ArchiveRecord {
            id,
            claim,
            generation,
            is_unfinished,
        };
        // The record comes first, so that of two nodes only one draws the label.
        let swap = |old, new| {
            self.node
                .with_coordinator(async move |it| it.swap_archive(old, new).await)
        };
        if !swap(old, new(true)).await? {
            return Err(TakeoverError::Raced);
        }
        history.write_label(label).await?;
        if !swap(Some(new(true)), new(false)).await? {
            return Err(TakeoverError::Raced);
        }
        tracing::info!(
            "the archive at {} is this cluster's",
            history.bucket().url()
        );
        self.ask_all_archivers(|| Ask::ReadRecord).await;
        Ok(())
    }

    /// To one node, a mount point without its share looks just like the share.
    async fn check_that_archive_is_shared(&self, history: &History) -> Result<(), ArchiveError> {
        if !history.bucket().is_folder() {
            return Ok(());
        }
        let probe = history.write_probe().await?;
        let answers = self.ask_all_archivers(|| Ask::FindProbe(probe)).await;
        history.remove_probe(probe).await?;
        let finders = answers.iter().filter(|it| matches!(it, Told::Found(true)));
        let finders = finders.count();
        match finders > 1 && finders > answers.len() / 2 {
            true => Ok(()),
            false => Err(history.mismatch(Mismatch::NotShared)),
        }
    }

    /// This node too.
    async fn ask_all_archivers(&self, ask: impl Fn() -> Ask) -> Vec<Told> {
        let nodes = self.node.nodes();
        let up = nodes.iter().filter(|&&it| self.peers.is_up(it));
        let answers = join_all(up.map(|&it| self.ask_archiver(it, ask(), NODE_ANSWER_TIMEOUT)));
        answers.await.into_iter().flatten().collect()
    }
}

fn ownership(record: Option<ArchiveRecord>, generation: u64) -> Ownership {
    let Some(record @ ArchiveRecord { id, claim, .. }) = record else {
        return Ownership::NoArchive;
    };
    match record.generation == generation {
        true => Ownership::Owner(Label { id, claim }),
        false => Ownership::Lapsed(Label { id, claim }),
    }
}

/// While the coordinator is away, its last word holds.
pub(super) async fn follow_record(archiving: Arc<Archiving>, history: History) {
    loop {
        _ = archiving.read_ownership(&history).await;
        let pause = match history.ownership() {
            Ownership::Unknown => READ_RECORD_AT_FIRST_EVERY,
            _ => READ_RECORD_EVERY,
        };
        tokio::time::sleep(pause).await;
    }
}

pub(super) async fn follow_secret(history: History) {
    let mut ownership = history.watch_ownership();
    while !history.note_chore(Chore::Secret, &history.follow_secret().await) {
        _ = tokio::time::timeout(READ_RECORD_EVERY, ownership.changed()).await;
    }
}
