//! A new cluster's nodes restore their own copies from an archive, and open each once it is whole.
//!
//! A database's first node reads the archive once, and writes all three copies from memory. Each is
//! *staged* apart from the node's other files, and *sealed* when whole. The first node puts its copy
//! in place only when all three are sealed, and the others follow it. A restore begins only while
//! all three nodes wait for it, so a disk that comes back with its plan replaces no mail.

mod remote;
mod staging;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use candor_archive::{ArchiveError, Bucket, History, Key, RestoreBounds, UnixMs};
use candor_cluster::{Safeguards, ValidityMarks};
use candor_disk::{DatabaseId, Disk};
use candor_mail::LIFT_STEP_SECONDS;
use candor_replica::NodeId;
use candor_store::{Config, LogPoint};
use futures_util::future::{LocalBoxFuture, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::copies::Copies;
use crate::copy::HostedCopy;
use crate::node_state::NodeState;
use crate::peers::Asker;
use crate::peers::Peers;
use crate::safeguards::OrderNotes;
use crate::safeguards::{FindUndone, RestoredCopy};
use crate::wire::{Question, Response};
use remote::RemoteDisk;
use staging::{Order, Outcome, Staging};

const TIMELINES_TIMEOUT: Duration = Duration::from_secs(15);
const THREADS: usize = 4;
/// For each node. One takes up to 200 MiB of memory.
const DATABASES_AT_ONCE: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(250);
const STAGE_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// A damaged archive is read again no more often than this.
const LAST_RETRY: Duration = Duration::from_secs(600);

/// Restores this node's copies from an archive, if it was started with a plan.
pub(crate) struct Restores {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub copies: Arc<Copies>,
    pub order_notes: Arc<OrderNotes>,
    pub restoring: Option<Arc<Restoring>>,
}

/// The copies that a restore has just written, and that nobody has opened yet.
pub struct NewCopies<'a> {
    pub history: &'a History,
    pub at: UnixMs,
    pub disks: &'a [&'a dyn Disk],
    pub config: Config,
    pub has_lost_pages: bool,
}

/// It may refuse or amend the copies, and returns lines for the operator.
type Settle = fn(NewCopies<'_>) -> LocalBoxFuture<'_, Result<Vec<String>, ArchiveError>>;

pub struct RestoreSource {
    pub url: String,
    pub key: Key,
    pub history: String,
    pub at: UnixMs,
    pub bounds: RestoreBounds,
    pub accepts_loss: bool,
    pub settle_work_under_way: Settle,
    pub find_undone: FindUndone,
    pub left_empty: BTreeSet<DatabaseId>,
    /// It is deleted once the node has all its copies.
    pub plan_file: PathBuf,
}

pub(crate) struct Restoring {
    source: RestoreSource,
    history: OnceCell<History>,
    runtime: Handle,
    staging: Staging,
    turns: Semaphore,
    unfinished: Mutex<BTreeSet<DatabaseId>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    Stage,
    /// With the random id of the attempt that it belongs to.
    Order(u64, Order),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Told {
    Stage(Stage),
    Done(Result<Outcome, String>),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// The node runs an empty copy, since it has no plan.
    Unplanned,
    Waiting,
    InPlace,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Node(#[from] io::Error),
}

impl Restoring {
    pub fn is_unfinished(&self) -> bool {
        !self.unfinished.lock().is_empty()
    }

    pub fn start(
        source: RestoreSource,
        data_folder: &Path,
        databases: BTreeSet<DatabaseId>,
    ) -> io::Result<Arc<Self>> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREADS)
            .thread_name("restore")
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        // Like the host, it lives as long as the process.
        std::mem::forget(runtime);
        Ok(Arc::new(Self {
            source,
            history: OnceCell::new(),
            runtime: handle,
            staging: Staging::new(data_folder),
            turns: Semaphore::new(DATABASES_AT_ONCE),
            unfinished: Mutex::new(databases),
        }))
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let restoring = self.clone();
        let done = self.runtime.spawn_blocking(move || work(&restoring)).await;
        done.expect("its runtime never stops")
    }

    /// Returns once the copy may be opened.
    pub async fn await_copy(self: &Arc<Self>, restores: &Arc<Restores>, copy: &HostedCopy) {
        let id = copy.id;
        if !self.unfinished.lock().contains(&id) {
            return;
        }
        let mut retry = FIRST_RETRY;
        while let Err(failure) = self.obtain(restores, copy).await {
            tracing::warn!("database {id}: its restore failed, and is tried again: {failure}");
            copy.close(format!("its restore failed, and is tried again: {failure}"));
            retry = match failure {
                // A bare mount point has no history.
                Failure::Node(_)
                | Failure::Archive(
                    ArchiveError::Disk(_)
                    | ArchiveError::Unavailable { .. }
                    | ArchiveError::WhichHistory { .. },
                ) => FIRST_RETRY,
                Failure::Archive(_) => (retry * 8).min(LAST_RETRY),
            };
            sleep(retry).await;
        }
        self.blocking(move |it| it.note_finished(id)).await;
    }

    async fn obtain(
        self: &Arc<Self>,
        restores: &Arc<Restores>,
        copy: &HostedCopy,
    ) -> Result<(), Failure> {
        let id = copy.id;
        if !self.blocking(move |it| it.staging.expect(id)).await? {
            return Ok(());
        }
        let nodes = restores.node.layout().copies(id);
        let others = Vec::from_iter(nodes.iter().copied().filter(|&it| it != restores.node.me()));
        let mut shown = String::new();
        loop {
            let stages = join_all(others.iter().map(|&it| restores.restore_stage(it, id))).await;
            // The restore may have ended long ago, and the other copies have moved since.
            let later = restores
                .node
                .copies(id)
                .into_iter()
                .filter(|it| !nodes.contains(it) && *it != restores.node.me());
            let later = join_all(later.map(|it| restores.restore_stage(it, id))).await;
            if stages
                .iter()
                .chain(&later)
                .any(|it| *it == Some(Stage::InPlace))
            {
                break;
            }
            let unready = (others.iter().zip(stages)).find(|it| it.1 != Some(Stage::Waiting));
            let state = match unready {
                Some((node, None)) => format!("its restore waits for node {node}"),
                Some((node, _)) => format!("node {node} has started without the restore's plan"),
                None => format!("node {} is restoring it", nodes[0]),
            };
            if state != shown {
                copy.close(state.clone());
                shown = state;
            }
            if unready.is_none() && nodes[0] == restores.node.me() {
                self.lead(restores, id, nodes).await?;
                break;
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(self.blocking(move |it| it.staging.put_in_place(id)).await?)
    }

    async fn lead(
        self: &Arc<Self>,
        restores: &Arc<Restores>,
        id: DatabaseId,
        nodes: Vec<NodeId>,
    ) -> Result<(), Failure> {
        let (turn, restores) = (self.turns.acquire().await, restores.clone());
        let began = Instant::now();
        let written = self.blocking(move |it| it.write_copies(&restores, id, &nodes));
        let report = written.await?;
        drop(turn);
        let seconds = began.elapsed().as_secs_f32();
        for line in report {
            tracing::info!(seconds, "database {id} is restored: {line}");
        }
        if let Some(history) = self.history.get() {
            history.await_later_step().await;
        }
        Ok(())
    }

    /// Returns the lines of a report.
    fn write_copies(
        &self,
        restores: &Arc<Restores>,
        id: DatabaseId,
        nodes: &[NodeId],
    ) -> Result<Vec<String>, Failure> {
        let source = &self.source;
        let history = self.history.get_or_try_init(async || {
            let (bucket, key) = (Bucket::open_with_backoff(&source.url)?, source.key.clone());
            let history = History::choose(bucket, key, Some(&source.history), source.at).await?;
            history.set_bounds(source.bounds.clone());
            // The source may have been forced on since the plan. But no database waits for another's part of the archive.
            let pinning = tokio::time::timeout(TIMELINES_TIMEOUT, history.pin_timeline_floor());
            if !matches!(pinning.await, Ok(Ok(()))) {
                tracing::warn!(
                    "some timelines cannot be listed, so the restore goes by those in its plan"
                );
            }
            Ok::<_, ArchiveError>(history)
        });
        let history = self.runtime.block_on(history)?;
        history.reserve_timelines_for(restores.node.layout().cluster_id, LIFT_STEP_SECONDS);
        let attempt = crate::random();
        let begin = |&node| RemoteDisk::begin(&restores.peers, node, id, attempt);
        let copies = nodes.iter().map(begin).collect::<io::Result<Vec<_>>>()?;
        let disks = Vec::from_iter(copies.iter().map(|it| it as &dyn Disk));
        let archived =
            (restores.node.storage_secret).identity_in(history.description().cluster_id, id);
        let config = restores.node.store_config(id);
        let restore = history.restore(archived, source.at, source.accepts_loss, config, &disks);
        let (mut report, mut undone) = if source.left_empty.contains(&id) {
            self.runtime.block_on(history.leave_empty(config, &disks))?;
            let why = "it is empty, since the archive has nothing of it for that time";
            (vec![why.to_owned()], Safeguards::default())
        } else {
            let restored = self.runtime.block_on(restore)?;
            let settled = self
                .runtime
                .block_on((source.settle_work_under_way)(NewCopies {
                    history,
                    at: source.at,
                    disks: &disks,
                    config,
                    has_lost_pages: !restored.lost_pages.is_empty(),
                }))?;
            let ends_early = source.at != UnixMs::LATEST
                || restored.cut_short_by.is_some()
                || !source.left_empty.is_empty();
            let copy = RestoredCopy {
                history,
                at: source.at,
                ends_early,
                disk: disks[0],
                config,
            };
            let found = self.runtime.block_on((source.find_undone)(copy))?;
            (
                [restored.report(), settled, found.report].concat(),
                found.orders,
            )
        };
        if id == crate::KEEPER_OF_LIMITS {
            let (limits, lost) = (self.runtime).block_on(crate::archived_domain_limits(history))?;
            undone.domain_limits = limits;
            report.extend(lost);
        }
        let validities =
            ValidityMarks::after_restore(&self.runtime.block_on(history.validity_notes())?);
        // Before the seals, so that the database never serves without them.
        let note = || {
            restores
                .node
                .runtime
                .block_on(
                    restores
                        .order_notes
                        .note_restore(id, undone.clone(), validities),
                )
        };
        while let Err(error) = note() {
            tracing::warn!("database {id}: its restore waits for the coordinator: {error}");
            std::thread::sleep(STAGE_TIMEOUT);
        }
        let undone = match undone.notes.is_empty() {
            true => Vec::new(),
            false => serde_json::to_vec(&undone).map_err(io::Error::from)?,
        };
        copies.iter().try_for_each(|it| it.seal(&undone))?;
        Ok(report)
    }

    fn obey(
        &self,
        restores: &Arc<Restores>,
        id: DatabaseId,
        attempt: u64,
        order: Order,
    ) -> io::Result<Outcome> {
        if let Order::Seal = order
            && let Some(undone) = self.staging.take_undone(id, attempt)
        {
            let undone = serde_json::from_slice(&undone)?;
            self.runtime
                .block_on(restores.order_notes.keep_restore(id, undone))?;
        }
        self.staging.obey(id, attempt, order)
    }

    fn note_finished(&self, id: DatabaseId) {
        let mut unfinished = self.unfinished.lock();
        if unfinished.remove(&id) && unfinished.is_empty() {
            drop(unfinished);
            // A plan that stays does no harm: the next start finds the copies, and tries again.
            _ = std::fs::remove_file(&self.source.plan_file);
            self.staging.tidy();
            tracing::info!("this node's part of the restore is done");
        }
    }
}

impl Restores {
    async fn restore_stage(&self, node: NodeId, id: DatabaseId) -> Option<Stage> {
        let question = self.peers.ask(node, Question::Restore(id, Ask::Stage));
        match timeout(STAGE_TIMEOUT, question).await {
            Ok(Response::Restore(Told::Stage(stage))) => Some(stage),
            _ => None,
        }
    }

    fn own_restore_stage(&self, id: DatabaseId) -> Option<Stage> {
        if (self.restoring.as_ref()).is_some_and(|it| it.staging.expects(id)) {
            return Some(Stage::Waiting);
        }
        let end = (self.copies.get(&id)?).inspect(|it| it.replica().store().end());
        Some(match end.ok()? == LogPoint::GENESIS {
            true => Stage::Unplanned,
            false => Stage::InPlace,
        })
    }

    pub(crate) fn answer_about_restore(self: &Arc<Self>, id: DatabaseId, ask: Ask, asker: Asker) {
        match (ask, self.restoring.clone()) {
            (Ask::Stage, _) => {
                let told = self.own_restore_stage(id).map(Told::Stage);
                self.peers
                    .respond(asker, told.map_or(Response::Nothing, Response::Restore));
            }
            (Ask::Order(..), None) => self.peers.respond(asker, Response::Nothing),
            (Ask::Order(attempt, order), Some(restoring)) => {
                let restores = self.clone();
                restoring.runtime.clone().spawn_blocking(move || {
                    let done = restoring.obey(&restores, id, attempt, order);
                    let told = Told::Done(done.map_err(|error| error.to_string()));
                    restores.peers.respond(asker, Response::Restore(told));
                });
            }
        }
    }
}
