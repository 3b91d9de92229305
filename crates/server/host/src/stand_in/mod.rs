//! Runs this node's part as a stand-in. The rules are in [`candor_replica::StandIn`].

mod files;
mod space;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::{DatabaseId, DiskSpace};
use candor_replica::{
    FromStandIn, Input, InstanceId, NodeId, NodeInfo, STAND_IN_BASE_BYTES, StandIn, ToStandIn,
    records_of_own_epoch, stand_in_room,
};
use candor_router::Route;
use candor_store::OtherFile;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::copies::Copies;
use crate::copy::Work;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::volume::Volumes;
use crate::wire::Frame;
use files::Files;
pub(crate) use space::watch_data_folder;

const ASK_ACTIVE_EVERY: Duration = Duration::from_secs(1);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// What may wait for the disk, for all databases together. More is dropped, and its sender repeats it.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// What a request counts for, beside its records.
const REQUEST_BYTES: usize = 256;
/// The disk is measured again once a database's files have changed by this much.
const MEASURE_EVERY_BYTES: u64 = 512 << 10;

/// Saves log records for this node's actives, and for those whose passives are late.
pub struct StandIns {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
    volumes: Arc<Volumes>,
    state: Mutex<State>,
    /// As [`StandIns::describe_nodes`] was last told.
    described: Mutex<BTreeMap<NodeId, NodeInfo>>,
}

#[derive(Default)]
struct State {
    by_database: BTreeMap<DatabaseId, Desk>,
    waiting_bytes: usize,
    /// The sum of the workers' `measured_bytes`.
    held_bytes: u64,
    /// Set while the data folder's disk is nearly full, if it is none of the mail disks.
    short_disk: Option<DiskSpace>,
}

/// One database's stand-in, and the requests that wait for it.
struct Desk {
    /// `None` while a thread works with it.
    idle: Option<Worker>,
    /// While a thread works with it: the question for the active is due.
    owes_question: bool,
    waiting: Vec<(NodeId, ToStandIn)>,
    waiting_bytes: usize,
}

struct Worker {
    stand_in: StandIn<Files>,
    has_failed: bool,
    is_out_of_room: bool,
    /// What its files had when its room was last worked out.
    measured_bytes: u64,
}

impl StandIns {
    pub(crate) fn new(
        node: Arc<NodeState>,
        peers: Arc<Peers>,
        copies: Arc<Copies>,
        volumes: Arc<Volumes>,
    ) -> Self {
        Self {
            node,
            peers,
            copies,
            volumes,
            state: Default::default(),
            described: Default::default(),
        }
    }

    /// Tells the actives of the nodes' racks, sites and drains, by which they choose their stand-ins.
    pub fn describe_nodes(&self, nodes: Vec<NodeInfo>) {
        *self.described.lock() = nodes.into_iter().map(|it| (it.id, it)).collect();
        let nodes = self.node_infos();
        (self.node.health).set_sites(candor_replica::Sites::of(&nodes));
        self.copies.tell_copies(|| Input::Nodes(nodes.clone()));
    }

    /// Which site each node is in.
    pub fn sites(&self) -> candor_replica::Sites {
        candor_replica::Sites::of(&self.node_infos())
    }

    /// Those whose record, as last seen, names that node as a stand-in.
    pub fn databases_with_stand_in(&self, node: NodeId) -> Vec<DatabaseId> {
        let names_node = |route: &Route| {
            let named = route.assignment().and_then(|it| it.stand_ins.as_deref());
            named.is_some_and(|it| it.contains(&node))
        };
        let databases = self.node.layout().database_ids();
        databases
            .filter(|&id| self.node.route(id).read(names_node))
            .collect()
    }

    /// For the opening of this node's copy. It blocks when it is called.
    pub(crate) fn own_files(&self, database: DatabaseId) -> Box<OtherFile> {
        let (files, identity) = (
            Mutex::new(self.files(database)),
            self.node.identity(database),
        );
        Box::new(move |epoch, range| {
            records_of_own_epoch(&mut *files.lock(), identity, epoch, range)
        })
    }

    fn files(&self, database: DatabaseId) -> Files {
        let config = self.node.store_config(database);
        Files::new(&self.node.data_folder, self.volumes.clone(), config)
    }

    /// The databases whose log is still in its files after a wait for their release.
    pub async fn lasting_log(&self) -> io::Result<Vec<DatabaseId>> {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        loop {
            let folder = self.node.data_folder.clone();
            let listing = spawn_blocking(move || files::databases_with_records(&folder));
            let databases = timeout(RELEASE_TIMEOUT, listing).await???;
            if databases.is_empty() || Instant::now() >= deadline {
                return Ok(databases);
            }
            sleep(ASK_ACTIVE_EVERY / 10).await;
        }
    }

    /// A node that has not been described yet is a rack of its own.
    pub(crate) fn node_infos(&self) -> Arc<[NodeInfo]> {
        let described = self.described.lock();
        let info = |&id: &NodeId| match described.get(&id) {
            Some(info) => info.clone(),
            None => NodeInfo::alone(id),
        };
        self.node.nodes().iter().map(info).collect()
    }

    /// It is called under the copy's lock.
    pub(crate) fn ask_stand_in(
        self: &Arc<Self>,
        node: NodeId,
        database: DatabaseId,
        request: ToStandIn,
    ) {
        match node == self.node.me() {
            true => self.take_as_stand_in(database, Some((node, request))),
            false => _ = self.peers.send(node, Frame::ToStandIn(database, request)),
        }
    }

    /// Without a request, it only has the files read, and fitted to their room.
    pub(crate) fn take_as_stand_in(
        self: &Arc<Self>,
        database: DatabaseId,
        request: Option<(NodeId, ToStandIn)>,
    ) {
        let state = &mut *self.state.lock();
        if database.0 >= self.node.layout().database_count()
            || state.waiting_bytes >= MAX_WAITING_BYTES
        {
            return;
        }
        let desk = state.by_database.entry(database).or_insert_with(|| {
            let worker = Worker {
                stand_in: StandIn::new(
                    self.files(database),
                    self.node.identity(database),
                    InstanceId(crate::random()),
                ),
                has_failed: false,
                is_out_of_room: false,
                measured_bytes: 0,
            };
            Desk {
                idle: Some(worker),
                owes_question: false,
                waiting: Vec::new(),
                waiting_bytes: 0,
            }
        });
        if let Some((asker, mut request)) = request {
            let records = request.records_mut().iter().map(|it| it.len());
            let bytes = REQUEST_BYTES + records.sum::<usize>();
            desk.waiting.push((asker, request));
            desk.waiting_bytes += bytes;
            state.waiting_bytes += bytes;
        }
        if let Some(worker) = desk.idle.take() {
            let stand_ins = self.clone();
            (self.node.runtime)
                .spawn_blocking(move || stand_ins.work_as_stand_in(database, worker));
        }
    }

    /// Blocks until no request waits. One write covers all that has come meanwhile.
    fn work_as_stand_in(self: &Arc<Self>, database: DatabaseId, mut worker: Worker) {
        let state = &self.state;
        loop {
            let mut requests = state.lock().take_requests(database);
            requests.retain(|(asker, it)| {
                !it.is_release() || *asker == self.node.me() || !self.may_copy_need_files(database)
            });
            let error = self.handle(database, &mut worker, requests).err();
            if let Some(error) = error.as_ref().filter(|_| !worker.has_failed) {
                tracing::warn!(
                    "database {database}: this node cannot use its files in stand-in/ ({error}). \
                     Another node or the coordinator takes its place; check that disk"
                );
            }
            worker.has_failed = error.is_some();
            if std::mem::take(&mut state.lock().desk(database).owes_question) {
                self.ask_active(database, worker.stand_in.question_for_active());
            }
            let mut state = state.lock();
            let desk = state.desk(database);
            if desk.waiting.is_empty() {
                desk.idle = Some(worker);
                return;
            }
        }
    }

    /// Each answer names its data folder, so that a bare mount point cannot pass for files that hold nothing.
    fn handle(
        self: &Arc<Self>,
        database: DatabaseId,
        worker: &mut Worker,
        requests: Vec<(NodeId, ToStandIn)>,
    ) -> Result<(), String> {
        let folder = (self.node.identify_folder)()?;
        worker.stand_in.set_folder(folder);
        self.measure_room(worker, requests.is_empty());
        let reads_files =
            worker.stand_in.has_unread_files() || requests.iter().any(|it| it.1.is_inquiry());
        let handled = candor_ring::urgently(|| worker.stand_in.handle(requests));
        if reads_files && (self.node.identify_folder)() != Ok(folder) {
            worker.stand_in.forget_files();
            return Err("its data folder was replaced while they were read".into());
        }
        worker.note_room(database, handled.has_dropped_log);
        for (asker, answer) in handled.answers {
            self.answer_as_stand_in(asker, database, answer);
        }
        handled.error.map_or(Ok(()), |it| Err(it.to_string()))
    }

    /// A former active's copy may lack the end of its own log until it has opened. After a forcing, that
    /// is mail to put back.
    fn may_copy_need_files(&self, database: DatabaseId) -> bool {
        self.copies.get(&database).is_some_and(|copy| {
            (copy.inspect(|it| it.replica().store().relies_on_other_file())).unwrap_or(true)
        })
    }

    /// It blocks. A disk that does not tell its size leaves the room as it is.
    fn measure_room(&self, worker: &mut Worker, is_due: bool) {
        let own_bytes = worker.stand_in.held_bytes();
        if !is_due && own_bytes.abs_diff(worker.measured_bytes) < MEASURE_EVERY_BYTES {
            return;
        }
        let all_bytes = {
            let mut state = self.state.lock();
            state.held_bytes -= std::mem::replace(&mut worker.measured_bytes, own_bytes);
            state.held_bytes += own_bytes;
            state.held_bytes
        };
        if let Some(disk) = DiskSpace::of_folder(&self.node.data_folder) {
            let percent = self.volumes.first().pacer.settings().kept_log_percent;
            (worker.stand_in).set_room(stand_in_room(disk, percent, all_bytes, own_bytes));
        }
    }

    fn ask_active(self: &Arc<Self>, database: DatabaseId, question: Option<FromStandIn>) {
        if let Some(question) = question {
            let active = self.node.route(database).read(Route::active);
            self.answer_as_stand_in(active, database, question);
        }
    }

    fn answer_as_stand_in(self: &Arc<Self>, to: NodeId, database: DatabaseId, answer: FromStandIn) {
        if to != self.node.me() {
            self.peers.send(to, Frame::FromStandIn(database, answer));
        } else if let Some(copy) = self.copies.get(&database) {
            copy.post(self.copies.clone(), Work::Input(Input::StandIn(to, answer)));
        }
    }
}

impl Worker {
    /// It warns once, until the files have been emptied.
    fn note_room(&mut self, database: DatabaseId, is_out_of_room: bool) {
        if is_out_of_room && !self.is_out_of_room {
            tracing::warn!(
                "database {database}: no node has room for all the log that this one should keep in \
                 stand-in/, so older mail is on fewer disks. Bring back or replace the copy that is out"
            );
        }
        self.is_out_of_room =
            (self.is_out_of_room || is_out_of_room) && self.stand_in.held_bytes() > 0;
    }
}

impl State {
    /// Those that must give way if the disk fills, and those that have shrunk since they were measured.
    fn databases_to_measure(&self) -> Vec<DatabaseId> {
        let is_due = |worker: &Worker| {
            let bytes = worker.stand_in.held_bytes();
            worker.stand_in.needs_upkeep()
                || bytes > STAND_IN_BASE_BYTES
                || bytes + MEASURE_EVERY_BYTES <= worker.measured_bytes
        };
        let desks = self.by_database.iter();
        let due = desks.filter(|(_, desk)| desk.idle.as_ref().is_some_and(is_due));
        due.map(|(&id, _)| id).collect()
    }

    fn desk(&mut self, database: DatabaseId) -> &mut Desk {
        (self.by_database.get_mut(&database)).expect("a desk is never removed")
    }

    fn take_requests(&mut self, database: DatabaseId) -> Vec<(NodeId, ToStandIn)> {
        self.waiting_bytes -= std::mem::take(&mut self.desk(database).waiting_bytes);
        std::mem::take(&mut self.desk(database).waiting)
    }

    /// A desk that is busy sends its own, after its write.
    fn questions_for_actives(&mut self) -> Vec<(DatabaseId, Option<FromStandIn>)> {
        let question = |desk: &mut Desk| {
            desk.owes_question = desk.idle.is_none();
            desk.idle.as_mut()?.stand_in.question_for_active()
        };
        let desks = self.by_database.iter_mut();
        desks.map(|(&id, it)| (id, question(it))).collect()
    }
}

/// Asks the actives whether the records can go, and keeps the copies' list of the nodes current.
pub(crate) async fn keep_up(stand_ins: Arc<StandIns>) {
    let (mut is_listed, mut told) = (false, Arc::from([]));
    let mut listed_in = None;
    loop {
        // A disk that has been mounted may have files of any database.
        let folder_id = stand_ins.volumes.last_data_folder();
        is_listed &= std::mem::replace(&mut listed_in, folder_id) == folder_id;
        let nodes = stand_ins.node_infos();
        if nodes != told {
            stand_ins.copies.tell_copies(|| Input::Nodes(nodes.clone()));
            told = nodes;
        }
        if !is_listed {
            let folder = stand_ins.node.data_folder.clone();
            if let Ok(Ok(found)) =
                spawn_blocking(move || files::databases_with_records(&folder)).await
            {
                // One that was added to the cluster may not be known yet.
                is_listed = found
                    .iter()
                    .all(|it| it.0 < stand_ins.node.layout().database_count());
                (found.into_iter()).for_each(|it| stand_ins.take_as_stand_in(it, None));
            }
        }
        let questions = stand_ins.state.lock().questions_for_actives();
        for (database, question) in questions {
            stand_ins.ask_active(database, question);
        }
        let due = stand_ins.state.lock().databases_to_measure();
        (due.into_iter()).for_each(|it| stand_ins.take_as_stand_in(it, None));
        candor_cluster::sleep_aligned(ASK_ACTIVE_EVERY).await;
    }
}
