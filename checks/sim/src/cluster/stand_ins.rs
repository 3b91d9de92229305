//! Each node's part as a stand-in, which is the product's own code on files in memory, and the notes
//! that actives ask for.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use candor_replica::{FromStandIn, Input, NodeId, NodeInfo, NotedCommit, StandIn, ToStandIn};

use super::Path;
use super::process::Local;
use super::swarm::Swarm;
use super::world::{Cluster, Event, Run};

const NOTE_TIME: Duration = Duration::from_millis(4);
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
const TRY_HUNG_DISK_EVERY: Duration = Duration::from_millis(50);
/// Small, so that a copy that stays away fills both files.
const FILE_BYTES: u64 = 1 << 20;

pub(super) type Files = [Vec<u8>; 2];

/// The stand-in of one process.
pub(super) struct Desk {
    stand_in: StandIn<Arc<Mutex<Files>>>,
    /// Requests take effect only when the disk has done the write, so a crash before that loses them.
    waiting: Vec<(NodeId, ToStandIn)>,
    is_writing: bool,
}

impl Desk {
    pub fn new(files: &Arc<Mutex<Files>>, swarm: &Swarm) -> Self {
        Self {
            stand_in: StandIn::new(files.clone(), swarm.config.identity, FILE_BYTES),
            waiting: Vec::new(),
            is_writing: false,
        }
    }
}

impl Cluster {
    pub(super) fn node_infos(&self) -> Arc<[NodeInfo]> {
        let info = |&id: &NodeId| NodeInfo {
            id,
            rack: id.0,
            is_draining: false,
        };
        self.machines().iter().map(info).collect()
    }

    /// What the node's files as a stand-in take up.
    pub fn stand_in_bytes(&self, node: NodeId) -> usize {
        let files = self.nodes[node].device.stand_in_files();
        files.iter().map(Vec::len).sum()
    }

    /// As if another program had deleted those files.
    pub fn empty_stand_in(&mut self, node: NodeId) {
        let machine = &mut self.nodes[node];
        machine.device.stand_in = Arc::default();
        if let Some(process) = &mut machine.process {
            process.desk = Desk::new(&machine.device.stand_in, &self.swarm);
        }
    }

    pub(super) fn ask_stand_in(&mut self, from: NodeId, to: NodeId, request: ToStandIn) {
        self.transmit(from, to, Local::ToStandIn(from, request));
    }

    pub(super) fn take_as_stand_in(&mut self, node: NodeId, request: (NodeId, ToStandIn)) {
        let time = self.nodes[node].device.small_write_time();
        let desk = &mut self.process(node).desk;
        desk.waiting.push(request);
        if !std::mem::replace(&mut desk.is_writing, true) {
            self.tell(node, time.unwrap_or_default(), Local::StandInWrite);
        }
    }

    pub(super) fn work_as_stand_in(&mut self, node: NodeId) {
        if self.nodes[node].device.small_write_time().is_none() {
            return self.tell(node, TRY_HUNG_DISK_EVERY, Local::StandInWrite);
        }
        let before = self.stand_in_bytes(node);
        let desk = &mut self.process(node).desk;
        let handled = desk.stand_in.handle(std::mem::take(&mut desk.waiting));
        desk.is_writing = false;
        let has_saved = self.stand_in_bytes(node) > before;
        self.totals.add(Path::StandInSaved, has_saved.into());
        for (asker, answer) in handled.answers {
            self.answer_as_stand_in(node, asker, answer);
        }
    }

    fn answer_as_stand_in(&mut self, node: NodeId, to: NodeId, answer: FromStandIn) {
        self.transmit(node, to, Local::Input(Input::StandIn(node, answer)));
    }

    pub(super) fn patrol_as_stand_in(&mut self, node: NodeId) {
        let question = self.process(node).desk.stand_in.question_for_active();
        if let Some((question, active)) = question.zip(self.active())
            && self.stand_in_bytes(node) > 0
        {
            self.answer_as_stand_in(node, active, question);
        }
    }

    /// The note lands first, and its answer comes later.
    pub(super) fn write_note(&mut self, run: Run, writer: NodeId, commit: NotedCommit) {
        let is_asked = writer == run.node
            || (self.ping_transit(run.node, writer).is_some() && self.nodes[writer].is_awake());
        let is_saved = is_asked && (!self.tells_third_parties() || self.try_note(writer, commit));
        self.totals.add(Path::CommitNoted, is_saved.into());
        let time = if is_asked { NOTE_TIME } else { NOTE_TIMEOUT };
        let answer = Local::Input(Input::Noted(writer, commit, is_saved));
        self.after(time, Event::Local(run, answer));
    }
}
