//! Runs this node's part as a stand-in. The rules are in [`candor_replica::StandIn`].

mod files;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{
    FromStandIn, Input, NodeId, NodeInfo, STAND_IN_FILE_BYTES, StandIn, ToStandIn,
};
use candor_router::Route;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::Host;
use crate::copy::Work;
use crate::wire::Frame;
use files::Files;

const ASK_ACTIVE_EVERY: Duration = Duration::from_secs(1);
/// What may wait for the disk, for all databases together. More is dropped, and its sender repeats it.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// What a request counts for, beside its records.
const REQUEST_BYTES: usize = 256;

pub(crate) struct StandIns {
    data_folder: PathBuf,
    state: Mutex<State>,
    /// As [`Host::describe_nodes`] was last told.
    described: Mutex<BTreeMap<NodeId, NodeInfo>>,
}

#[derive(Default)]
struct State {
    by_database: BTreeMap<DatabaseId, Desk>,
    waiting_bytes: usize,
}

/// One database's stand-in, and the requests that wait for it.
struct Desk {
    /// `None` while a thread works with it.
    idle: Option<Worker>,
    waiting: Vec<(NodeId, ToStandIn)>,
    waiting_bytes: usize,
}

struct Worker {
    stand_in: StandIn<Files>,
    has_failed: bool,
}

impl StandIns {
    pub fn new(data_folder: &Path) -> Self {
        Self {
            data_folder: data_folder.to_owned(),
            state: Mutex::default(),
            described: Mutex::default(),
        }
    }
}

impl Host {
    /// Tells the actives of the nodes' racks and drains, by which they choose their stand-ins.
    pub fn describe_nodes(&self, nodes: Vec<NodeInfo>) {
        *self.0.stand_ins.described.lock() = nodes.into_iter().map(|it| (it.id, it)).collect();
        let nodes = self.node_infos();
        self.tell_copies(|| Input::Nodes(nodes.clone()));
    }

    /// Those whose record, as last seen, names that node as a stand-in.
    pub fn databases_with_stand_in(&self, node: NodeId) -> Vec<DatabaseId> {
        let names_node = |route: &Route| {
            let named = route.assignment().and_then(|it| it.stand_ins.as_deref());
            named.is_some_and(|it| it.contains(&node))
        };
        let databases = self.layout().database_ids();
        databases
            .filter(|&id| self.route(id).read(names_node))
            .collect()
    }

    /// A node that has not been described yet is a rack of its own.
    pub(crate) fn node_infos(&self) -> Arc<[NodeInfo]> {
        let described = self.0.stand_ins.described.lock();
        let info = |&id: &NodeId| match described.get(&id) {
            Some(info) => info.clone(),
            None => NodeInfo {
                id,
                rack: u32::MAX - id.0,
                is_draining: false,
            },
        };
        self.nodes().iter().map(info).collect()
    }

    /// It is called under the copy's lock.
    pub(crate) fn ask_stand_in(&self, node: NodeId, database: DatabaseId, request: ToStandIn) {
        match node == self.me() {
            true => self.take_as_stand_in(database, Some((node, request))),
            false => _ = self.send(node, Frame::ToStandIn(database, request)),
        }
    }

    /// Without a request, it only has the files read.
    pub(crate) fn take_as_stand_in(
        &self,
        database: DatabaseId,
        request: Option<(NodeId, ToStandIn)>,
    ) {
        let stand_ins = &self.0.stand_ins;
        let state = &mut *stand_ins.state.lock();
        if database.0 >= self.layout().database_count() || state.waiting_bytes >= MAX_WAITING_BYTES
        {
            return;
        }
        let desk = state.by_database.entry(database).or_insert_with(|| {
            let files = Files::new(&stand_ins.data_folder, database);
            let worker = Worker {
                stand_in: StandIn::new(files, self.identity(database), STAND_IN_FILE_BYTES),
                has_failed: false,
            };
            Desk {
                idle: Some(worker),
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
            let host = self.clone();
            (self.0.runtime).spawn_blocking(move || host.work_as_stand_in(database, worker));
        }
    }

    /// Blocks until no request waits. One write covers all that has come meanwhile.
    fn work_as_stand_in(&self, database: DatabaseId, mut worker: Worker) {
        let state = &self.0.stand_ins.state;
        loop {
            let requests = state.lock().take_requests(database);
            // A bare mount point must not pass for files that hold nothing.
            let error = match (self.0.identify_folder)() {
                Ok(_) => {
                    let handled = candor_ring::urgently(|| worker.stand_in.handle(requests));
                    for (asker, answer) in handled.answers {
                        self.answer_as_stand_in(asker, database, answer);
                    }
                    handled.error.map(|it| it.to_string())
                }
                Err(error) => Some(error),
            };
            if let Some(error) = error.as_ref().filter(|_| !worker.has_failed) {
                tracing::warn!(
                    "database {database}: this node cannot use its files in stand-in/ ({error}). \
                     Another node or the coordinator takes its place; check that disk"
                );
            }
            worker.has_failed = error.is_some();
            let mut state = state.lock();
            let desk = state.desk(database);
            if desk.waiting.is_empty() {
                desk.idle = Some(worker);
                return;
            }
        }
    }

    fn answer_as_stand_in(&self, to: NodeId, database: DatabaseId, answer: FromStandIn) {
        if to != self.me() {
            self.send(to, Frame::FromStandIn(database, answer));
        } else if let Some(copy) = self.0.copies.get(&database) {
            copy.post(self.clone(), Work::Input(Input::StandIn(to, answer)));
        }
    }
}

impl State {
    fn desk(&mut self, database: DatabaseId) -> &mut Desk {
        (self.by_database.get_mut(&database)).expect("a desk is never removed")
    }

    fn take_requests(&mut self, database: DatabaseId) -> Vec<(NodeId, ToStandIn)> {
        self.waiting_bytes -= std::mem::take(&mut self.desk(database).waiting_bytes);
        std::mem::take(&mut self.desk(database).waiting)
    }

    fn questions_for_actives(&self) -> Vec<(DatabaseId, FromStandIn)> {
        let question = |desk: &Desk| desk.idle.as_ref()?.stand_in.question_for_active();
        let desks = self.by_database.iter();
        desks
            .filter_map(|(&id, it)| Some((id, question(it)?)))
            .collect()
    }
}

/// Asks the actives whether the records can go, and keeps the copies' list of the nodes current.
pub(crate) async fn keep_up(host: Host) {
    let (mut is_listed, mut told) = (false, Arc::from([]));
    loop {
        let nodes = host.node_infos();
        if nodes != told {
            host.tell_copies(|| Input::Nodes(nodes.clone()));
            told = nodes;
        }
        if !is_listed {
            let folder = host.0.stand_ins.data_folder.clone();
            if let Ok(Ok(found)) =
                spawn_blocking(move || files::databases_with_records(&folder)).await
            {
                // One that was added to the cluster may not be known yet.
                is_listed = found.iter().all(|it| it.0 < host.layout().database_count());
                (found.into_iter()).for_each(|it| host.take_as_stand_in(it, None));
            }
        }
        let questions = host.0.stand_ins.state.lock().questions_for_actives();
        for (database, question) in questions {
            let active = host.route(database).read(Route::active);
            host.answer_as_stand_in(active, database, question);
        }
        candor_cluster::sleep_aligned(ASK_ACTIVE_EVERY).await;
    }
}
