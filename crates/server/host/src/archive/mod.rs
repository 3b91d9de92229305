//! Joins a node's copies to the archive. All of its work runs on threads of its own, and holds a
//! copy's lock only to look, so an archive that is down or slow delays no mail.

mod domains;
mod foreign;
mod live;
mod marks;
mod ownership;
mod partners;
mod searching;
mod stall_notes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use candor_archive::{
    ArchiveError, Archiver, Beginning, Chore, ForeignLog, History, Settings, Status, Timings,
    UnixMs, Verification,
};
use candor_cluster::ArchivedEnd;
use candor_disk::DatabaseId;
use candor_replica::NodeId;
use candor_store::{Epoch, Identity, Lsn, Position, Store};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;

use crate::copies::Copies;
use crate::node_state::NodeState;
use crate::peers::Asker;
use crate::peers::Peers;
use crate::peers::detours::Passed;
use crate::volume::Volumes;
use crate::wire::{Question, Response};
pub use domains::{KEEPER_OF_LIMITS, archived_domain_limits};
use live::Live;
pub use ownership::TakeoverError;
use partners::{Partners, Standing, follow_partners};

const THREADS: usize = 2;
const MAX_BLOCKING_THREADS: usize = 64;
const FOLLOW_COPIES_EVERY: Duration = Duration::from_secs(1);
const UPDATE_KEPT_LOG_EVERY: Duration = Duration::from_millis(100);
const FOLLOW_HISTORIES_EVERY: Duration = Duration::from_secs(30);
/// Searches for pages, by all the node's copies together.
const MAX_SEARCHES: usize = 128;
/// Flushes and verifications that other nodes wait for.
const MAX_ORDERS: usize = 256;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A forcing is then refused, unless it is to go without the archive's word.
const TIMELINE_TIMEOUT: Duration = Duration::from_secs(5);
const COUNT_REMNANTS_EVERY: Duration = Duration::from_secs(120);
const RELIEF_TIMEOUT: Duration = Duration::from_secs(10);
/// The uploader gives up when it is stuck. This only bounds the wait for a lost response.
pub(crate) const ORDER_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// This node's work on the archive, if it has one.
pub struct Archiving {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
    pub(crate) volumes: Arc<Volumes>,
    pub(crate) archive: OnceLock<Archive>,
}

pub(crate) struct Archive {
    history: History,
    runtime: Handle,
    archivers: Mutex<BTreeMap<DatabaseId, Arc<Archiver<Live>>>>,
    partners: RwLock<Partners>,
    searches: Arc<Semaphore>,
    orders: Arc<Semaphore>,
    /// The archive that the node had under a release without labels.
    unlabelled: Option<Beginning>,
    reading_record: tokio::sync::Mutex<()>,
    /// What this node has put in the coordinator, and when.
    recorded_ends: Mutex<BTreeMap<DatabaseId, (Instant, ArchivedEnd)>>,
    foreign_logs: Mutex<BTreeMap<DatabaseId, ForeignLog>>,
    /// The id of the archive that this node has told of the cluster's legal holds.
    holds_noted_in: Mutex<Option<u64>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Ask {
    Status,
    /// All that was saved before that time lies before that position.
    Flush(DatabaseId, Lsn, Option<UnixMs>),
    /// With a position that the active has applied.
    SetForeignObjectsAside(DatabaseId, Position),
    Verify(DatabaseId),
    /// Committed log of that timeline, for an uploader whose own has a hole.
    Log(DatabaseId, Epoch, Position),
    Standing,
    /// The coordinator's record of the archive has changed.
    ReadRecord,
    FindProbe(u64),
    Timings(DatabaseId, Position, Position),
    Relieve(DatabaseId, Epoch, Position),
    /// Level 7.
    LastMarks,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Told {
    Status(BTreeMap<DatabaseId, Status>),
    Flushed,
    Verified(Verification),
    Log(Vec<Bytes>),
    Failed(String),
    Standing(Standing),
    Found(bool),
    SetAside(u64),
    Timings(Timings),
    Relieved(Position),
    LastMarks(candor_archive::Saved),
}

impl NodeState {
    pub fn identity(&self, database: DatabaseId) -> Identity {
        self.storage_secret.identity(self.layout(), database)
    }
}

impl Archiving {
    /// Call it once, straight after `Host::start`. `unlabelled` is the archive that the node had
    /// under a release without labels.
    pub fn start_archiving(
        self: &Arc<Self>,
        history: History,
        settings: Settings,
        unlabelled: Option<Beginning>,
    ) -> io::Result<()> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREADS)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("archive")
            .enable_all()
            .build()?;
        let archive = self.archive.get_or_init(|| Archive {
            history,
            runtime: runtime.handle().clone(),
            archivers: Mutex::default(),
            partners: RwLock::default(),
            searches: Arc::new(Semaphore::new(MAX_SEARCHES)),
            orders: Arc::new(Semaphore::new(MAX_ORDERS)),
            unlabelled,
            reading_record: Default::default(),
            recorded_ends: Mutex::default(),
            foreign_logs: Mutex::default(),
            holds_noted_in: Mutex::default(),
        });
        // Like the host, it lives as long as the process.
        std::mem::forget(runtime);
        self.volumes.each_pacer(|it| it.use_archive());
        // Until the archive has been asked, log that was kept for it stays.
        for id in self.node.layout().database_ids() {
            self.volumes.keep_log_for_archive(id, Some(Position(0)));
        }
        archive.runtime.spawn(follow_copies(self.clone(), settings));
        archive.runtime.spawn(follow_partners(self.clone()));
        let (runtime, history) = (&archive.runtime, || archive.history.clone());
        runtime.spawn(follow_histories(history()));
        runtime.spawn(domains::keep_noting_domains(self.clone()));
        runtime.spawn(marks::keep_saving_marks(self.clone()));
        runtime.spawn(ownership::follow_record(self.clone(), history()));
        runtime.spawn(ownership::follow_secret(history()));
        Ok(())
    }

    /// With the runtime on which to use it.
    pub fn archive(&self) -> Option<(&History, &Handle)> {
        (self.archive.get()).map(|archive| (&archive.history, &archive.runtime))
    }

    /// The last that the archive has, or zero without an archive. `None` if it does not tell in time.
    pub async fn archived_timeline(&self, database: DatabaseId) -> Option<Epoch> {
        match self.archive() {
            Some((history, runtime)) => last_timeline(history.clone(), runtime, database).await,
            None => Some(Epoch(0)),
        }
    }

    /// The copy has been at work since `began`.
    pub(crate) fn note_commits(&self, database: DatabaseId, store: &Store, began: Duration) {
        let archive = self.archive.get();
        if let Some(archiver) = archive.and_then(|it| it.archivers.lock().get(&database).cloned()) {
            archiver.note_commits(store, self.node.now().monotonic.saturating_sub(began));
        }
    }

    /// Of the databases that this node uploads.
    pub fn own_archive_status(&self) -> BTreeMap<DatabaseId, Status> {
        let archivers = self.archive.get().map(|it| it.archivers.lock().clone());
        let archivers = archivers.into_iter().flatten();
        (archivers.filter_map(|(id, archiver)| Some((id, archiver.status()?)))).collect()
    }

    pub async fn archive_status(&self, node: NodeId) -> BTreeMap<DatabaseId, Status> {
        match self.ask_archiver(node, Ask::Status, STATUS_TIMEOUT).await {
            Some(Told::Status(status)) => status,
            _ => BTreeMap::new(),
        }
    }

    /// `None` if that node is not the uploader, or stops being it.
    pub async fn flush_archive(
        &self,
        node: NodeId,
        database: DatabaseId,
        through: Lsn,
        asked_at: Option<UnixMs>,
    ) -> Option<Result<(), String>> {
        let flush = Ask::Flush(database, through, asked_at);
        match self.ask_archiver(node, flush, ORDER_TIMEOUT).await? {
            Told::Flushed => Some(Ok(())),
            Told::Failed(problem) => Some(Err(problem)),
            _ => None,
        }
    }

    /// The same. Returns how many there were.
    pub async fn set_foreign_objects_aside(
        &self,
        node: NodeId,
        database: DatabaseId,
        applied: Position,
    ) -> Option<Result<u64, String>> {
        let ask = Ask::SetForeignObjectsAside(database, applied);
        match self.ask_archiver(node, ask, ORDER_TIMEOUT).await? {
            Told::SetAside(objects) => Some(Ok(objects)),
            Told::Failed(problem) => Some(Err(problem)),
            _ => None,
        }
    }

    /// The same.
    pub async fn verify_archive(
        &self,
        node: NodeId,
        database: DatabaseId,
    ) -> Option<Result<Verification, String>> {
        match (self.ask_archiver(node, Ask::Verify(database), ORDER_TIMEOUT)).await? {
            Told::Verified(verification) => Some(Ok(verification)),
            Told::Failed(problem) => Some(Err(problem)),
            _ => None,
        }
    }

    async fn ask_archiver(&self, node: NodeId, ask: Ask, timeout: Duration) -> Option<Told> {
        let asking = async {
            match ask {
                Ask::Status | Ask::Flush(..) | Ask::SetForeignObjectsAside(..) | Ask::Verify(_)
                    if !self.peers.is_up(node) =>
                {
                    self.peers
                        .ask_through_others(node, Passed::Archive(ask))
                        .await
                }
                _ => self.peers.ask(node, Question::Archive(ask)).await,
            }
        };
        match tokio::time::timeout(timeout, asking).await {
            Ok(Response::Archive(told)) => Some(told),
            _ => None,
        }
    }

    pub(crate) fn answer_about_archive(self: &Arc<Self>, ask: Ask, asker: Asker) {
        let Some(archive) = self.archive.get() else {
            let response = match ask {
                Ask::Standing => Response::Archive(Told::Standing(self.standing_aside())),
                _ => Response::Nothing,
            };
            return self.peers.respond(asker, response);
        };
        let Ok(room) = archive.orders.clone().try_acquire_owned() else {
            return self.peers.respond(asker, Response::Nothing);
        };
        let archiving = self.clone();
        archive.runtime.spawn(async move {
            let told = archiving.carry_out(ask).await;
            archiving
                .peers
                .respond(asker, told.map_or(Response::Nothing, Response::Archive));
            drop(room);
        });
    }

    async fn carry_out(self: &Arc<Self>, ask: Ask) -> Option<Told> {
        let archiver = |id| self.archive.get()?.archivers.lock().get(&id).cloned();
        let outcome = match ask {
            Ask::Status => Ok(Told::Status(self.own_archive_status())),
            Ask::LastMarks => Ok(Told::LastMarks(self.archive.get()?.history.last_saved()?)),
            Ask::Standing => Ok(Told::Standing(self.standing(self.archive.get()?))),
            Ask::ReadRecord => {
                _ = self.read_ownership(&self.archive.get()?.history).await;
                return None;
            }
            Ask::FindProbe(probe) => {
                let found = self.archive.get()?.history.finds_probe(probe).await;
                Ok(Told::Found(found.unwrap_or(false)))
            }
            Ask::Flush(id, through, asked_at) => {
                let (archive, archiver) = (self.archive.get()?, archiver(id)?);
                let flush = async {
                    archiver.flush(through).await?;
                    if let Some(it) = self.foreign_databases(&archive.history, id).await?.next() {
                        return Err(ArchiveError::ForeignDatabase(DatabaseId(it)));
                    }
                    if let Some((time, (timeline, _))) = asked_at.zip(archiver.archived()) {
                        archiver.note_saved(time, (timeline, through.position));
                    }
                    self.save_marks(archive, Some(id)).await?;
                    let noted = archive.history.note_new_histories().await;
                    archive.history.note_chore(Chore::NewHistories, &noted);
                    Ok(Told::Flushed)
                };
                flush.await
            }
            Ask::SetForeignObjectsAside(id, applied) => {
                let (history, archiver) = (&self.archive.get()?.history, archiver(id)?);
                let set_aside = async {
                    let added = self.foreign_databases(history, id).await?;
                    let objects = history.set_databases_aside(added).await?;
                    Ok(objects + archiver.set_foreign_objects_aside(applied).await?)
                };
                set_aside.await.map(Told::SetAside)
            }
            Ask::Timings(id, start, end) => Ok(Told::Timings(archiver(id)?.timings(start..end))),
            Ask::Relieve(id, timeline, from) => {
                let archiver = archiver(id)?;
                let relief = tokio::time::timeout(RELIEF_TIMEOUT, archiver.relieve(timeline, from));
                relief.await.ok()?.map(Told::Relieved)
            }
            Ask::Verify(id) => {
                let verified = archiver(id)?.verify().await;
                verified.map(Told::Verified)
            }
            Ask::Log(id, timeline, from) => {
                let records = Live::new(self, id).lend_log(timeline, from).await;
                Ok(Told::Log(records))
            }
        };
        match outcome {
            Ok(told) => Some(told),
            Err(ArchiveError::NotUploading) => None,
            Err(error) => Some(Told::Failed(error.to_string())),
        }
    }
}

/// The caller's runtime keeps the time, since a hung mount can stop the archive's.
async fn last_timeline(history: History, runtime: &Handle, database: DatabaseId) -> Option<Epoch> {
    let mut listing =
        runtime.spawn(async move { history.newest_archived_timeline(database).await });
    let listed = tokio::time::timeout(TIMELINE_TIMEOUT, &mut listing).await;
    listing.abort();
    listed.ok()?.ok()?.ok()
}

async fn follow_histories(history: History) {
    let mut counted: Option<Instant> = None;
    loop {
        history.note_chore(Chore::NewHistories, &history.note_new_histories().await);
        if counted.is_none_or(|it| it.elapsed() > COUNT_REMNANTS_EVERY)
            && history.note_chore(Chore::Remnants, &history.count_remnants().await)
        {
            counted = Some(Instant::now());
        }
        tokio::time::sleep(FOLLOW_HISTORIES_EVERY).await;
    }
}

async fn run_archiver(
    archiving: Arc<Archiving>,
    database: DatabaseId,
    archiver: Arc<Archiver<Live>>,
) {
    let keep_log = async {
        loop {
            (archiving.volumes).keep_log_for_archive(database, archiver.keeps_log_from());
            tokio::time::sleep(UPDATE_KEPT_LOG_EVERY).await;
        }
    };
    tokio::select! {
        never = archiver.run() => match never {},
        () = keep_log => {}
    }
}

/// Gives each of the node's copies an archiver.
async fn follow_copies(archiving: Arc<Archiving>, settings: Settings) {
    let archive = archiving.archive.get().expect("it has just been set");
    let mut tasks = BTreeMap::new();
    loop {
        for id in archiving.node.layout().database_ids() {
            match (archiving.copies.contains_key(&id), tasks.contains_key(&id)) {
                (true, false) => {
                    let (history, live) = (archive.history.clone(), Live::new(&archiving, id));
                    let archiver =
                        Archiver::new(history, id, archiving.node.identity(id), live, settings);
                    let archiver = Arc::new(archiver);
                    archive.archivers.lock().insert(id, archiver.clone());
                    tasks.insert(
                        id,
                        tokio::spawn(run_archiver(archiving.clone(), id, archiver)),
                    );
                }
                (false, true) => {
                    archive.archivers.lock().remove(&id);
                    tasks.remove(&id).expect("just seen").abort();
                }
                _ => {}
            }
        }
        tokio::time::sleep(FOLLOW_COPIES_EVERY).await;
    }
}
