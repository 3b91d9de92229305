//! The built-in coordinator's keys and values.
//!
//! Commands run in batches, and nothing of a batch is told to anyone until it is on disk. That
//! goes for reads and watches too, or they could show a value that a crash then takes back.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::task::spawn_blocking;

use super::file::{self, Contents, TableFile};
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{Entry, Swap, Transaction, Values};

pub const BATCH_COMMANDS: usize = 256;
/// A watcher that falls further behind is cut off, and lists everything again.
const WATCH_BACKLOG: usize = 1024;

pub enum Command {
    Transact(Transaction, oneshot::Sender<Values>),
    ListAndWatch(String, oneshot::Sender<Listing>),
}

pub struct Listing {
    pub entries: Vec<Entry>,
    /// Every later change, under any prefix.
    pub changes: broadcast::Receiver<Entry>,
}

pub struct Table {
    file: Arc<TableFile>,
    contents: Contents,
    writes: u64,
    changes: broadcast::Sender<Entry>,
}

impl Table {
    pub async fn open(path: PathBuf) -> Result<Self, CoordinatorError> {
        let opened = spawn_blocking(|| TableFile::open(path)).await;
        let (file, contents, writes) = opened.map_err(CoordinatorError::unavailable)??;
        Ok(Self {
            file: Arc::new(file),
            contents,
            writes,
            changes: broadcast::Sender::new(WATCH_BACKLOG),
        })
    }

    /// A failed write ends it, since it is then unknown what the file holds.
    pub async fn run(
        mut self,
        mut commands: mpsc::Receiver<Command>,
    ) -> Result<Infallible, CoordinatorError> {
        let mut batch = Vec::new();
        while commands.recv_many(&mut batch, BATCH_COMMANDS).await > 0 {
            self.run_batch(std::mem::take(&mut batch)).await?;
        }
        Err(CoordinatorError::unavailable("it has stopped listening"))
    }

    async fn run_batch(&mut self, batch: Vec<Command>) -> Result<(), CoordinatorError> {
        let (mut changed, mut answers, mut watchers) = (Vec::new(), Vec::new(), Vec::new());
        for command in batch {
            match command {
                Command::Transact(Transaction { swap, gets }, reply) => {
                    changed.extend(swap.and_then(|swap| self.swap(swap)));
                    let values = gets.iter().map(|key| self.contents.get(key).cloned());
                    answers.push((reply, values.collect()));
                }
                Command::ListAndWatch(prefix, reply) => watchers.push((prefix, reply)),
            }
        }
        if !changed.is_empty() {
            self.writes += 1;
            let (file, bytes) = (self.file.clone(), file::encode(&self.contents, self.writes));
            let replaced = spawn_blocking(move || file.replace(&bytes)).await;
            replaced.map_err(CoordinatorError::unavailable)??;
        }
        // A send fails only if nobody is waiting any more.
        for entry in changed {
            let _ = self.changes.send(entry);
        }
        for (reply, values) in answers {
            let _ = reply.send(values);
        }
        for (prefix, reply) in watchers {
            let _ = reply.send(self.list(&prefix));
        }
        Ok(())
    }

    fn swap(&mut self, Swap { key, expected, new }: Swap) -> Option<Entry> {
        if self.contents.get(&key) != expected.as_ref() {
            return None;
        }
        self.contents.insert(key.clone(), new.clone());
        Some(Entry { key, value: new })
    }

    fn list(&self, prefix: &str) -> Listing {
        let from_prefix = self.contents.range(prefix.to_owned()..);
        let entries = from_prefix
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, value)| Entry {
                key: key.clone(),
                value: value.clone(),
            });
        Listing {
            entries: entries.collect(),
            changes: self.changes.subscribe(),
        }
    }
}
