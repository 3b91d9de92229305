//! Each node's part as a stand-in, which is the product's own code on files in memory, and the notes
//! that actives ask for.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use candor_replica::{FromStandIn, Input, NodeId, NodeInfo, NotedCommit, StandIn, ToStandIn};

use candor_store::Record;
use candor_store::sabotage::Sabotage;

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
    /// What has come of the notes that this process's copy asked for.
    highest_note: NotedCommit,
    has_had_failed_note: bool,
}

impl Desk {
    pub fn new(files: &Arc<Mutex<Files>>, swarm: &Swarm) -> Self {
        Self {
            stand_in: StandIn::new(files.clone(), swarm.config.identity, FILE_BYTES),
            waiting: Vec::new(),
            is_writing: false,
            highest_note: NotedCommit::default(),
            has_had_failed_note: false,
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
        let desk = &mut self.process(node).desk;
        let mut requests = std::mem::take(&mut desk.waiting);
        let sent = requests
            .iter_mut()
            .flat_map(|it| it.1.records_mut().to_vec());
        let sent = Vec::from_iter(sent);
        let handled = desk.stand_in.handle(requests);
        desk.is_writing = false;
        let files = self.nodes[node].device.stand_in_files();
        // Each file is searched from its end, where a new record is.
        for mut bytes in sent {
            let has_it = |file: &Vec<u8>| {
                file.windows(bytes.len())
                    .rev()
                    .step_by(8)
                    .any(|it| *it == bytes)
            };
            if files.iter().any(has_it)
                && let Ok(record) = Record::take(&mut bytes, self.swarm.config.identity)
            {
                self.logs.note_on_stand_in(node, record.end());
                self.totals.hit(Path::StandInSaved);
            }
        }
        drop(files);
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

    /// The commit rule (I6), judged by what the disks and the coordinator have really done.
    pub(super) fn check_replies(&mut self, node: NodeId) {
        let confirmed = self.process(node).confirmed.take();
        let Some((position, replica)) = confirmed.zip(self.nodes[node].replica()) else {
            return;
        };
        self.logs.inspect(node, replica, self.now);
        let timeline = replica.store().committed_timeline();
        let disks = self.logs.disks_with(timeline, position);
        let has_three_nodes = self.machines().len() == 3;
        let desk = &self.process(node).desk;
        let note = (desk.highest_note.timeline, desk.highest_note.position);
        assert!(
            disks.is_none_or(|it| it >= 3)
                || note >= (timeline, position)
                || (has_three_nodes && desk.has_had_failed_note)
                || Sabotage::NoThirdParty.is_on()
                || Sabotage::AckBeforePassive.is_on(),
            "early reply: node {node} confirmed the log up to {position}, on {disks:?} disks and without a note"
        );
    }

    /// The note lands first, and its answer comes later.
    pub(super) fn write_note(&mut self, run: Run, writer: NodeId, commit: NotedCommit) {
        let is_asked = writer == run.node
            || (self.ping_transit(run.node, writer).is_some() && self.nodes[writer].is_awake());
        let is_saved = is_asked && (!self.tells_third_parties() || self.try_note(writer, commit));
        self.totals.add(Path::CommitNoted, is_saved.into());
        let process = self.process(run.node);
        process.desk.has_had_failed_note |= !is_saved;
        if is_saved {
            process.desk.highest_note = process.desk.highest_note.max(commit);
        }
        let time = if is_asked { NOTE_TIME } else { NOTE_TIMEOUT };
        let answer = Local::Input(Input::Noted(writer, commit, is_saved));
        self.after(time, Event::Local(run, answer));
    }
}
