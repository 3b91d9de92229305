//! The lowest part of a node. It reaches no other node, and no copy.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, SystemTime};

use candor_cluster::{Coordinator, Layout, Roster, StorageSecret};
use candor_disk::DatabaseId;
use candor_mail::Clock;
use candor_replica::{
    Assignment, CoordinatorReply, CoordinatorRequest, DataFolderId, Health, NodeId,
};
use candor_router::Route;
use candor_store::Config;
use candor_store::sabotage::Sabotage;
use candor_threads::Pool;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

use crate::clock::Clocks;
use crate::incidents::Recorder;
use crate::level::KnownLevel;
use crate::per_database::PerDatabase;
use crate::router::SharedRoute;
use crate::validities::KnownMarks;

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

/// Says which data folder lies at the node's path now, or why it must not be used. It may block.
pub type IdentifyFolder = Arc<dyn Fn() -> Result<DataFolderId, String> + Send + Sync>;

/// What this node is, and what it knows of its cluster: members, records, the level and the time.
pub struct NodeState {
    pub(crate) me: NodeId,
    pub(crate) layout: Layout,
    pub(crate) data_folder: PathBuf,
    pub(crate) identify_folder: IdentifyFolder,
    pub(crate) storage_secret: StorageSecret,
    pub(crate) started: Instant,
    /// For small tasks that mostly wait. It is that of `pool`'s first thread.
    pub(crate) runtime: Handle,
    /// For links and copies.
    pub(crate) pool: Pool,
    pub(crate) sessions: Pool,
    pub(crate) nodes: RwLock<Arc<[NodeId]>>,
    /// A node has joined or left. `vouching` waits for this.
    pub(crate) members_changed: Arc<Notify>,
    pub(crate) roster: Roster,
    /// A majority has told this process who was removed.
    pub(crate) has_heard_members: AtomicBool,
    pub(crate) removals_since_boot: crate::removals_since_boot::RemovalsSinceBoot,
    pub(crate) coordinator: Coordinator,
    pub(crate) routes: PerDatabase<SharedRoute>,
    /// Random, and part of each call's id.
    pub(crate) run: u64,
    pub(crate) health: Health,
    pub(crate) clocks: Clocks,
    pub(crate) level: KnownLevel,
    pub(crate) validities: Mutex<KnownMarks>,
    pub(crate) recorder: Recorder,
    pub(crate) fatal: watch::Sender<Option<String>>,
}

/// How long work that is ready waits for a thread these days.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    pub sessions: Duration,
    /// And links.
    pub copies: Duration,
}

impl NodeState {
    pub fn lag(&self) -> Lag {
        Lag {
            sessions: self.sessions.lag(),
            copies: self.pool.lag(),
        }
    }

    pub fn me(&self) -> NodeId {
        self.me
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// The coordinator's record, as last seen.
    pub fn assignment(&self, database: DatabaseId) -> Option<Assignment> {
        let route = self.find_route(database)?;
        route.read(|route| route.assignment().cloned())
    }

    /// The faults that this node could not record since it started.
    pub fn incidents_dropped(&self) -> u64 {
        self.recorder.dropped()
    }

    /// Ends, with the reason, if the node must not go on.
    pub async fn fatal(&self) -> String {
        let mut fatal = self.fatal.subscribe();
        let reason = fatal.wait_for(Option::is_some).await;
        reason
            .ok()
            .and_then(|reason| reason.clone())
            .unwrap_or_default()
    }

    pub(crate) async fn ask_coordinator(
        &self,
        database: DatabaseId,
        request: CoordinatorRequest,
    ) -> Option<CoordinatorReply> {
        let admission = self.roster.await_admission();
        tokio::time::timeout(ADMISSION_TIMEOUT, admission)
            .await
            .ok()?;
        self.coordinator.ask(database, request).await.ok()
    }

    pub(crate) fn route(&self, database: DatabaseId) -> &SharedRoute {
        self.find_route(database).expect("the database is known")
    }

    pub(crate) fn find_route(&self, database: DatabaseId) -> Option<&SharedRoute> {
        let make = || {
            SharedRoute::new(Route::new(
                self.me(),
                self.run,
                self.layout().copies(database),
            ))
        };
        (database.0 < self.layout().database_count())
            .then(|| self.routes.get_or_init(database, make))
    }

    pub(crate) fn now(&self) -> Clock {
        Clock {
            monotonic: self.started.elapsed(),
            // It only seeds numbers, which cannot wait for clocks to agree.
            unix_seconds: self.agreed_unix_seconds().unwrap_or_else(|| {
                let since = SystemTime::UNIX_EPOCH.elapsed();
                since.map_or(0, |it| it.as_secs())
            }),
        }
    }

    pub(crate) fn store_config(&self, database: DatabaseId) -> Config {
        Config {
            log_bytes: self.layout().log_bytes,
            next_free_pages: Some(candor_mail::next_free_pages),
            has_twin: true,
            reads_back: !Sabotage::NoReadBack.is_on(),
            ..Config::new(
                database,
                self.storage_secret.identity(self.layout(), database),
            )
        }
    }
}
