//! The lasting record of each fault.
//!
//! A copy only puts what it found in a queue, and never waits. One thread does all the rest. If the
//! disk holds that thread up, records are counted and dropped: mail matters more than its diary.

mod files;
mod lies;
mod record;
#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests;

use crate::node_state::NodeState;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_replica::{Incident, NodeId};
use candor_store::Finding;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use files::{Bounds, RecordFiles};
pub(crate) use lies::{keep_spell, recall_spell};
use record::{DiskPaths, Origin};
pub use record::{IncidentRecord, RefusedSource};

/// In one answer, which has to fit in a frame.
pub const MAX_INCIDENTS: usize = 20_000;

const FOLDER: &str = "incidents";
/// Room for about half a million records.
const BOUNDS: Bounds = Bounds {
    files: 40,
    file_bytes: 4 << 20,
};
/// Ten seconds of a storm that brings 400,000 in a minute.
const QUEUE_ENTRIES: usize = 1 << 16;
const BATCH_ENTRIES: usize = 4096;
/// While the writer rests, a copy has nobody to wake.
const REST: Duration = Duration::from_millis(10);
/// The log needs the same disk for its own syncs.
const SYNC_EVERY: Duration = Duration::from_secs(1);

/// The newest part of one node's record.
#[derive(Debug, Serialize, Deserialize)]
pub struct IncidentExtract {
    /// Newest first.
    pub records: Vec<IncidentRecord>,
    /// Lines among them that the disk has spoilt.
    pub garbled: u64,
    /// Faults since the node started that could not be recorded.
    pub dropped: u64,
}

type Reply = Box<dyn FnOnce(Option<IncidentExtract>) + Send>;

enum Entry {
    Incident(Timestamp, Box<Incident>),
    Finding(Timestamp, Box<Finding>),
    DataLoss(Timestamp, DatabaseId, &'static str, String),
    /// In the same queue, so that a reader sees all that was found before it asked.
    Read(usize, Reply),
}

pub(crate) struct Recorder {
    /// Boxed, since all its slots take memory from the start.
    queue: SyncSender<Box<Entry>>,
    dropped: Arc<AtomicU64>,
    pages_repaired: AtomicU64,
    disks: DiskPaths,
}

struct Writer {
    origin: Origin,
    files: RecordFiles,
    dropped: Arc<AtomicU64>,
    unsynced_since: Option<Instant>,
    is_failing: bool,
}

impl Recorder {
    pub fn start(node: NodeId, data_folder: &Path) -> Self {
        let (queue, entries) = mpsc::sync_channel(QUEUE_ENTRIES);
        let dropped = Arc::<AtomicU64>::default();
        let disk = data_folder.to_string_lossy().into_owned();
        let disks = DiskPaths::default();
        let writer = Writer {
            origin: Origin {
                node,
                disk,
                disks: disks.clone(),
            },
            files: RecordFiles::new(data_folder.join(FOLDER), BOUNDS),
            dropped: dropped.clone(),
            unsynced_since: None,
            is_failing: false,
        };
        (std::thread::Builder::new().name("incidents".into()))
            .spawn(move || writer.run(&entries))
            .expect("a starting node can have another thread");
        Self {
            queue,
            dropped,
            pages_repaired: AtomicU64::default(),
            disks,
        }
    }

    /// The disk to blame for that copy's faults from now on.
    pub fn note_disk(&self, database: DatabaseId, path: &Path) {
        self.disks
            .lock()
            .insert(database, path.to_string_lossy().into_owned());
    }

    pub fn incident(&self, incident: Box<Incident>) {
        let is_repaired = incident.source.is_some() && !incident.is_given_up;
        (self.pages_repaired).fetch_add(is_repaired.into(), Ordering::Relaxed);
        self.push(Entry::Incident(Timestamp::now(), incident));
    }

    pub fn finding(&self, finding: Finding) {
        self.push(Entry::Finding(Timestamp::now(), Box::new(finding)));
    }

    /// For a database that has given up changes, or is about to.
    pub fn data_loss(&self, database: DatabaseId, kind: &'static str, detail: String) {
        self.push(Entry::DataLoss(Timestamp::now(), database, kind, detail));
    }

    /// The reply is `None` if the queue is full.
    pub fn read(&self, limit: usize, reply: impl FnOnce(Option<IncidentExtract>) + Send + 'static) {
        self.push(Entry::Read(limit.min(MAX_INCIDENTS), Box::new(reply)));
    }

    pub fn dropped(&self) -> u64 {
        self.dropped.load(Ordering::Relaxed)
    }

    fn push(&self, entry: Entry) {
        use mpsc::TrySendError::{Disconnected, Full};
        if let Err(Full(entry) | Disconnected(entry)) = self.queue.try_send(Box::new(entry)) {
            match *entry {
                Entry::Read(_, reply) => reply(None),
                _ => drop(self.dropped.fetch_add(1, Ordering::Relaxed)),
            }
        }
    }
}

impl NodeState {
    /// Since the node started, also in the copies that it no longer has.
    pub fn pages_repaired(&self) -> u64 {
        self.recorder.pages_repaired.load(Ordering::Relaxed)
    }
}

impl Writer {
    fn run(mut self, entries: &Receiver<Box<Entry>>) {
        loop {
            match entries.recv_timeout(SYNC_EVERY) {
                Ok(first) => {
                    let batch = std::iter::once(first)
                        .chain(entries.try_iter())
                        .map(|it| *it);
                    if self.take(batch.take(BATCH_ENTRIES)) < BATCH_ENTRIES {
                        std::thread::sleep(REST);
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if (self.unsynced_since.take_if(|at| at.elapsed() >= SYNC_EVERY)).is_some()
                && let Err(error) = self.files.sync()
            {
                self.complain(&error);
            }
        }
    }

    /// Returns how many there were.
    fn take(&mut self, batch: impl Iterator<Item = Entry>) -> usize {
        let (mut records, mut count) = (Vec::new(), 0);
        for entry in batch {
            count += 1;
            match entry {
                Entry::Incident(time, it) => records.push(self.origin.incident(time, &it)),
                Entry::Finding(time, it) => records.push(self.origin.finding(time, &it)),
                Entry::DataLoss(time, database, kind, detail) => {
                    self.write(&std::mem::take(&mut records));
                    self.write(&[self.origin.data_loss(time, database, kind, detail)]);
                    if let Err(error) = self.files.sync() {
                        self.complain(&error);
                    }
                }
                Entry::Read(limit, reply) => {
                    self.write(&std::mem::take(&mut records));
                    let (records, garbled) = self.files.newest(limit);
                    reply(Some(IncidentExtract {
                        records,
                        garbled,
                        dropped: self.dropped.load(Ordering::Relaxed),
                    }));
                }
            }
        }
        self.write(&records);
        count
    }

    fn write(&mut self, records: &[IncidentRecord]) {
        if records.is_empty() {
            return;
        }
        self.unsynced_since.get_or_insert_with(Instant::now);
        match self.files.append(records) {
            Ok(()) => self.is_failing = false,
            Err(error) => {
                (self.dropped).fetch_add(records.len() as u64, Ordering::Relaxed);
                self.complain(&error);
            }
        }
    }

    fn complain(&mut self, error: &std::io::Error) {
        if !std::mem::replace(&mut self.is_failing, true) {
            tracing::warn!(%error, "cannot write the record of faults; repair goes on without it");
        }
    }
}
