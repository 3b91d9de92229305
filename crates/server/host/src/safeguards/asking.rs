//! What nodes ask each other about their notes of orders.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_cluster::Safeguards;
use candor_disk::DatabaseId;
use candor_mail::OPERATORS_WORD_LEVEL;
use candor_replica::NodeId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::NotesFile;
use super::OrderNotes;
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

impl OrderNotes {
    pub(crate) fn answer_about_notes(
        self: &Arc<Self>,
        database: DatabaseId,
        ask: Ask,
        asker: Asker,
    ) {
        let order_notes = self.clone();
        self.node.runtime.spawn(async move {
            let json = order_notes.own_notes(database, ask).await;
            let response = json.map_or(Response::Nothing, |it| Response::Notes(it.into()));
            order_notes.peers.respond(asker, response);
        });
    }

    async fn own_notes(&self, database: DatabaseId, ask: Ask) -> Option<Vec<u8>> {
        let json = match ask {
            Ask::Keep(json) => {
                self.merge_unsaved(database, &serde_json::from_slice(&json).ok()?);
                serde_json::to_vec(&self.write_unsaved().await.ok()?)
            }
            Ask::Unsaved => {
                self.read_unsaved().await.ok()?;
                let mut unsaved = self.unsaved_safeguards(database);
                // That level notes no aliases, and release 0.5.0 would let users in on the word of this list.
                if self.node.level() < OPERATORS_WORD_LEVEL {
                    unsaved.merge(&Safeguards::unknown());
                }
                serde_json::to_vec(&unsaved)
            }
            Ask::UndoneByRestore => serde_json::to_vec(&self.own_undone_by_restore(database).await),
        };
        Some(json.expect("notes can be encoded"))
    }

    pub(super) async fn own_undone_by_restore(&self, database: DatabaseId) -> Option<Safeguards> {
        let file = NotesFile::UndoneByRestore.read(&self.notes.data_folder);
        file.await.ok()?.remove(&database)
    }

    /// The answers of the first `enough` nodes that give one.
    pub(super) async fn ask_about_notes<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        enough: usize,
        database: DatabaseId,
        ask: Ask,
    ) -> Vec<T> {
        let (mut asked, mut answers) = (FuturesUnordered::new(), Vec::new());
        for &node in nodes {
            let question = Question::Notes(database, ask.clone());
            asked.push(timeout(ANSWER_TIMEOUT, self.peers.ask(node, question)));
        }
        while answers.len() < enough
            && let Some(response) = asked.next().await
        {
            if let Ok(Response::Notes(json)) = response {
                answers.extend(serde_json::from_slice::<T>(&json).ok());
            }
        }
        answers
    }
}
