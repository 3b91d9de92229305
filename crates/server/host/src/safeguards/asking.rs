//! What nodes ask each other about their notes of orders, from level 6 on.

use std::time::Duration;

use bytes::Bytes;
use candor_cluster::Safeguards;
use candor_disk::DatabaseId;
use candor_replica::NodeId;
use candor_store::LogPoint;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::NotesFile;
use crate::Host;
use crate::peers::Asker;
use crate::wire::{Question, Response};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Notes travel as JSON, as they are stored. A node that cannot tell answers `Response::Nothing`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// Answered once they are on the node's disk.
    Keep(Bytes),
    /// Those that the coordinator has yet to take.
    Unsaved,
    /// What a restore has undone, if the node has that.
    UndoneByRestore,
}

impl Host {
    pub(crate) fn answer_about_notes(&self, database: DatabaseId, ask: Ask, asker: Asker) {
        let host = self.clone();
        self.0.runtime.spawn(async move {
            let notes = host.own_notes(database, ask).await;
            let json = notes.map(|it| serde_json::to_vec(&it).expect("notes can be encoded"));
            let response = json.map_or(Response::Nothing, |it| Response::Notes(it.into()));
            host.respond(asker, response);
        });
    }

    async fn own_notes(&self, database: DatabaseId, ask: Ask) -> Option<Option<Safeguards>> {
        match ask {
            Ask::Keep(json) => {
                self.merge_unsaved(database, &serde_json::from_slice(&json).ok()?);
                self.write_unsaved().await.ok().map(|()| None)
            }
            // Its data folder may be new, and the notes have gone with the old one.
            Ask::Unsaved if self.has_empty_copy(database) => None,
            Ask::Unsaved => {
                self.read_unsaved().await.ok()?;
                Some(Some(self.unsaved_safeguards(database)))
            }
            Ask::UndoneByRestore => Some(self.own_undone_by_restore(database).await),
        }
    }

    pub(super) async fn own_undone_by_restore(&self, database: DatabaseId) -> Option<Safeguards> {
        let file = NotesFile::UndoneByRestore.read(&self.0.notes.data_folder);
        file.await.ok()?.remove(&database)
    }

    fn has_empty_copy(&self, database: DatabaseId) -> bool {
        let end =
            (self.0.copies.get(&database)).map(|it| it.inspect(|it| it.replica().store().end()));
        matches!(end, Some(Ok(LogPoint::GENESIS)))
    }

    /// The answers of the first `enough` nodes that give one.
    pub(super) async fn ask_about_notes(
        &self,
        nodes: &[NodeId],
        enough: usize,
        database: DatabaseId,
        ask: Ask,
    ) -> Vec<Option<Safeguards>> {
        let (mut asked, mut answers) = (FuturesUnordered::new(), Vec::new());
        for &node in nodes {
            let question = Question::Notes(database, ask.clone());
            asked.push(timeout(ANSWER_TIMEOUT, self.ask(node, question)));
        }
        while answers.len() < enough
            && let Some(response) = asked.next().await
        {
            if let Ok(Response::Notes(json)) = response {
                answers.extend(serde_json::from_slice::<Option<Safeguards>>(&json).ok());
            }
        }
        answers
    }
}
