use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use candor_cluster::{
    Coordinator, Layout, LinkSettings, Links, PeerTls, Roster, Secret, StorageSecret,
};
use candor_disk::DatabaseId;
use candor_mail::{
    Address, Answer, Clock, Database, NodeShares, Operation, Query, Refusal, Reply, Request,
};
use candor_replica::{
    Assignment, Chore, ChoreReport, CoordinatorReply, CoordinatorRequest, DataFolderId, Health,
    Input, NodeId, RepairSettings,
};
use candor_router::Route;
use candor_store::{PageCache, Position};
use parking_lot::RwLock;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

use crate::admission::SharedAdmission;
use crate::clock::{self, Clocks};
use crate::copies::Copies;
use crate::copy::Work;
use crate::incidents::{IncidentExtract, Recorder};
use crate::node_numbers::{self, NodeNumbers};
use crate::node_report::NodeReport;
use crate::peers::OpenQuestions;
use crate::peers::detours::Order;
use crate::placements::Placements;
use crate::push::Debts;
use crate::restoring::{RestoreSource, Restoring};
use crate::router::{AlwaysWaiting, SharedRoute};
use crate::volume::{self, AttachDisk, Volumes};
use crate::wire::{Question, Response};
use crate::{background, health, members, moving, push, vouching};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_PATIENCE: Duration = Duration::from_secs(1);
const INCIDENTS_PATIENCE: Duration = Duration::from_secs(5);
/// A copy gives up a chore that is stuck. This only bounds the wait for a response that got lost.
pub(crate) const CHORE_PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// Says which data folder lies at the node's path now, or why it must not be used. It may block.
pub type IdentifyFolder = Arc<dyn Fn() -> Result<DataFolderId, String> + Send + Sync>;

pub struct HostSettings {
    pub me: NodeId,
    pub layout: Layout,
    pub peers: BTreeMap<NodeId, String>,
    pub secret: Secret,
    pub keyring: candor_cluster::Keyring,
    pub storage_secret: StorageSecret,
    pub tls: Option<PeerTls>,
    pub cache_bytes: usize,
    /// Run by the disk's threads between requests, to give back memory that only they can.
    pub tidy_up: fn(),
    pub repair: RepairSettings,
    pub return_space: bool,
    /// Holds the node's own files, and its disks.
    pub data_folder: PathBuf,
    /// Asked at each opening of a copy, since a disk can be mounted or unmounted under a node.
    pub identify_folder: IdentifyFolder,
    /// For how long a disk may be at fault before its copies go to the others.
    pub retire_disk_after: Duration,
    /// Until it admits this process, the copies do not ask the coordinator, and so do nothing.
    pub roster: Roster,
    /// The format level that the data folder has recorded.
    pub level: u64,
    pub restore: Option<RestoreSource>,
}

/// A running node, less its listeners. It lives as long as the process.
#[derive(Clone)]
pub struct Host(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    me: NodeId,
    layout: Layout,
    pub return_space: bool,
    pub nodes: RwLock<Arc<[NodeId]>>,
    pub storage_secret: StorageSecret,
    started: Instant,
    pub identify_folder: IdentifyFolder,
    pub runtime: Handle,
    pub volumes: Volumes,
    pub cache: Arc<PageCache>,
    pub health: Health,
    pub shares: NodeShares,
    pub admission: Arc<SharedAdmission>,
    pub clocks: Clocks,
    pub node_numbers: NodeNumbers,
    pub level: crate::level::KnownLevel,
    pub notes: crate::safeguards::Notes,
    pub redirect_waits: Notify,
    pub recorder: Recorder,
    pub archive: std::sync::OnceLock<crate::archive::Archive>,
    pub restoring: Option<Arc<Restoring>>,
    pub links: Links,
    pub coordinator: Coordinator,
    pub validities: parking_lot::Mutex<crate::validities::KnownMarks>,
    pub default_folders: parking_lot::Mutex<Vec<candor_mail::DefaultFolder>>,
    pub roster: Roster,
    pub copies: Copies,
    pub placements: Placements,
    pub memory: vouching::Memory,
    pub stand_ins: crate::stand_in::StandIns,
    pub commit_notes: crate::commit_notes::CommitNotes,
    pub level_five: crate::level_five::LevelFive,
    pub routes: crate::per_database::PerDatabase<SharedRoute>,
    /// Random, and part of each call's id.
    run: u64,
    pub slots: crate::slots::SlotHints,
    pub questions: OpenQuestions,
    pub keeper: OnceLock<crate::Keeper>,
    pub admin_answerer: OnceLock<crate::admin_questions::AdminAnswerer>,
    pub debts: Debts,
    pub foreign_copies: AtomicUsize,
    /// A majority has told this process who was removed.
    pub has_heard_members: AtomicBool,
    pub fatal: watch::Sender<Option<String>>,
}

impl Host {
    /// Returns at once. The copies open in the background.
    pub fn start(
        settings: HostSettings,
        attach: AttachDisk,
        peer_listener: TcpListener,
        coordinator: Coordinator,
    ) -> io::Result<Self> {
        let HostSettings {
            me,
            layout,
            mut peers,
            ..
        } = settings;
        let nodes: BTreeSet<_> = (layout.nodes.iter().chain(peers.keys()).copied()).collect();
        let nodes: Arc<[_]> = nodes.into_iter().collect();
        peers.remove(&me);
        let volumes = Volumes::open(&settings.data_folder, attach, settings.tidy_up)?;
        if settings.restore.is_some() && !volumes.is_single() {
            return Err(io::Error::other(volume::DiskRefusal::Restoring));
        }
        let (run, pacer) = (crate::random(), volumes.first().pacer.clone());
        pacer.health().start(me, &nodes, Duration::ZERO);
        let restoring = settings.restore.map(|source| {
            let own = (layout.database_ids()).filter(|&id| layout.copies(id).contains(&me));
            Restoring::start(source, &settings.data_folder, own.collect())
        });
        let host = Self(Arc::new(Shared {
            return_space: settings.return_space,
            me,
            storage_secret: settings.storage_secret,
            started: Instant::now(),
            identify_folder: settings.identify_folder,
            runtime: Handle::current(),
            volumes,
            cache: PageCache::new(settings.cache_bytes),
            health: pacer.health(),
            shares: NodeShares::default(),
            admission: SharedAdmission::start(),
            clocks: Clocks::default(),
            node_numbers: NodeNumbers::default(),
            level: Default::default(),
            notes: crate::safeguards::Notes::new(&settings.data_folder),
            redirect_waits: Notify::new(),
            recorder: Recorder::start(me, &settings.data_folder),
            archive: Default::default(),
            restoring: restoring.transpose()?,
            links: Links::new(LinkSettings {
                me,
                peers,
                secret: settings.secret,
                keyring: settings.keyring,
                tls: settings.tls,
                roster: settings.roster.clone(),
                fingerprint: layout.fingerprint(),
            }),
            coordinator,
            validities: Default::default(),
            default_folders: Default::default(),
            roster: settings.roster,
            copies: Copies::default(),
            memory: Default::default(),
            stand_ins: crate::stand_in::StandIns::new(&settings.data_folder),
            commit_notes: Default::default(),
            level_five: Default::default(),
            placements: Placements::new(&settings.data_folder),
            routes: Default::default(),
            run,
            slots: Default::default(),
            questions: OpenQuestions::new(&nodes),
            nodes: RwLock::new(nodes),
            keeper: OnceLock::new(),
            admin_answerer: OnceLock::new(),
            debts: Debts::default(),
            has_heard_members: AtomicBool::new(false),
            foreign_copies: AtomicUsize::new(0),
            fatal: watch::Sender::new(None),
            layout,
        }));
        host.0.level.learn(settings.level);
        host.set_repair_settings(settings.repair);
        host.0
            .volumes
            .all()
            .iter()
            .for_each(|it| host.watch_volume(it));
        let databases = host.attend_databases_from(0);
        tokio::spawn(crate::slots::attend_added_databases(
            host.clone(),
            databases,
        ));
        host.0.links.start(peer_listener, Arc::new(host.clone()));
        tokio::spawn(vouching::keep_saving(host.clone(), settings.data_folder));
        tokio::spawn(crate::level::keep(host.clone()));
        tokio::spawn(crate::safeguards::keep(host.clone()));
        tokio::spawn(vouching::enrol(host.clone()));
        tokio::spawn(moving::find_moved_copies(host.clone()));
        tokio::spawn(host.0.coordinator.clone().keep_up());
        tokio::spawn(background::recheck_coordinator(host.clone()));
        tokio::spawn(background::look_for_restores(host.clone()));
        tokio::spawn(background::watch_assignments(host.clone()));
        tokio::spawn(background::patrol(host.clone()));
        tokio::spawn(health::watch(host.clone()));
        tokio::spawn(crate::stepping_down::yield_while_cut_off(host.clone()));
        tokio::spawn(clock::read_other_clocks(host.clone()));
        tokio::spawn(volume::keep_relocating(
            host.clone(),
            settings.retire_disk_after,
        ));
        tokio::spawn(background::note_commits(host.clone()));
        tokio::spawn(crate::commit_notes::keep_writing(host.clone()));
        tokio::spawn(crate::stand_in::keep_up(host.clone()));
        tokio::spawn(members::ask_about_removals(host.clone()));
        tokio::spawn(node_numbers::keep_census(host.clone()));
        tokio::spawn(push::settle_debts(host.clone()));
        Ok(host)
    }

    pub fn me(&self) -> NodeId {
        self.0.me
    }

    /// So that the next reads reach the disk.
    pub fn drop_page_cache(&self) {
        self.0.cache.clear();
    }

    pub fn layout(&self) -> &Layout {
        &self.0.layout
    }

    /// Whether a copy here knows of a commit, which takes other nodes with the same layout.
    pub fn has_commit(&self) -> bool {
        let has_commit = |it: &Database| it.replica().store().known_commit() > Position::START;
        (self.0.copies.values()).any(|copy| copy.inspect(has_commit) == Ok(true))
    }

    pub fn copy_count(&self) -> usize {
        self.0.copies.len()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        node == self.me() || self.0.links.is_up(node)
    }

    /// The coordinator's record, as last seen.
    pub fn assignment(&self, database: DatabaseId) -> Option<Assignment> {
        let route = self.find_route(database)?;
        route.read(|route| route.assignment().cloned())
    }

    pub async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        self.call_for(request, AlwaysWaiting).await
    }

    /// The calls that this node has made for its clients and its operator since it started.
    pub fn calls(&self) -> u64 {
        self.0.routes.values().map(SharedRoute::calls).sum()
    }

    /// The database's next few accounts. None means the end.
    pub async fn accounts(
        &self,
        database: DatabaseId,
        after: Option<Address>,
    ) -> Result<Vec<Address>, Refusal> {
        let query = Operation::Query(Query::Accounts { after });
        match self.ask_database(database, query).await? {
            Answer::Accounts(accounts) => Ok(accounts),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// For what concerns no one account.
    pub async fn ask_database(
        &self,
        database: DatabaseId,
        operation: Operation,
    ) -> Result<Answer, Refusal> {
        let request = Request {
            account: Address::anyone(),
            incarnation: None,
            operation,
            watch: None,
        };
        self.ask_only(database, request).await
    }

    /// Whether or not the account is in that database.
    pub async fn ask_only(
        &self,
        database: DatabaseId,
        request: Request,
    ) -> Result<Answer, Refusal> {
        if database.0 >= self.layout().database_count() {
            return Err(Refusal::Invalid(format!("there is no database {database}")));
        }
        Ok(self
            .drive_call(database, &request, false, &mut AlwaysWaiting)
            .await?
            .answer)
    }

    pub async fn report(&self, node: NodeId) -> Option<NodeReport> {
        match tokio::time::timeout(REPORT_PATIENCE, self.ask(node, Question::Report)).await {
            Ok(Response::Report(report)) => Some(report),
            _ => None,
        }
    }

    pub async fn incidents(&self, node: NodeId, limit: usize) -> Option<IncidentExtract> {
        let asking = self.ask(node, Question::Incidents { limit });
        match tokio::time::timeout(INCIDENTS_PATIENCE, asking).await {
            Ok(Response::Incidents(extract)) => Some(extract),
            _ => None,
        }
    }

    /// The faults that this node could not record since it started.
    pub fn incidents_dropped(&self) -> u64 {
        self.0.recorder.dropped()
    }

    pub async fn chore(
        &self,
        node: NodeId,
        database: DatabaseId,
        chore: Chore,
    ) -> Option<ChoreReport> {
        let asking = self.ask_for_chore(node, database, chore);
        match tokio::time::timeout(CHORE_PATIENCE, asking).await {
            Ok(Response::Chore(report)) => Some(report),
            _ => None,
        }
    }

    /// Has this node's copy save from memory what its log has lost. Nothing waits for that.
    pub fn save_truncated_log(&self, database: DatabaseId) {
        self.drive(database, [Work::Input(Input::LogTruncated)]);
    }

    /// Only asks. The status shows whether it happened.
    pub fn switchover(&self, database: DatabaseId, to: NodeId) {
        let route = self.find_route(database);
        match route.map(|route| route.read(Route::active)) {
            Some(active) if active == self.me() => {
                self.drive(database, [Work::Input(Input::Switchover { to })]);
            }
            Some(active) => self.send_order(active, database, Order::Switchover(to)),
            None => {}
        }
    }

    /// Ends, with the reason, if the node must not go on.
    pub async fn fatal(&self) -> String {
        let mut fatal = self.0.fatal.subscribe();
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
        let admission = self.0.roster.await_admission();
        tokio::time::timeout(ADMISSION_TIMEOUT, admission)
            .await
            .ok()?;
        self.0.coordinator.ask(database, request).await.ok()
    }

    pub(crate) fn route(&self, database: DatabaseId) -> &SharedRoute {
        self.find_route(database).expect("the database is known")
    }

    pub(crate) fn find_route(&self, database: DatabaseId) -> Option<&SharedRoute> {
        let make = || {
            SharedRoute::new(Route::new(
                self.me(),
                self.0.run,
                self.layout().copies(database),
            ))
        };
        (database.0 < self.layout().database_count())
            .then(|| self.0.routes.get_or_init(database, make))
    }

    pub(crate) fn now(&self) -> Clock {
        Clock {
            monotonic: self.0.started.elapsed(),
            // It only seeds numbers, which cannot wait for clocks to agree.
            unix_seconds: self.agreed_unix_seconds().unwrap_or_else(|| {
                let since = SystemTime::UNIX_EPOCH.elapsed();
                since.map_or(0, |it| it.as_secs())
            }),
        }
    }
}
